# An hour's count included water that is not watched then

An independent model that tested the clients found it. A gate spanned a daytime camera's lane and a radar's empty water. For 03:30 each part read 0, and the whole 29.9 [9.4, 58].

**Cause.** One test, whether any of the question's water was watched at that hour, switched all its cells on or off.

**Fix.** Each cell counts by the share of its own part in the answer that is watched then (`sample.InView`). Sixteen of the draws that count are asked. The cell's centre would not do:
a night camera can watch one end or one side of a radar's long cell. At most 2,048 places are asked for a question, so a vast one is judged more coarsely. The whole now reads 0 [0, 1.1].

A grid blanks unwatched water by its own cells, and takes these shares for traffic that is finer than those.

**Test.** `questions/test_uneven_water.py`.

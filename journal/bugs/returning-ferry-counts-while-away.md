# A ferry that came back within ten minutes counted for its time out of sight

An independent model that tested the answers found it. The cause and the fix are in [what a row stands for](../what-a-row-stands-for.md).

**Test.** `tests/model/test_looks.py`, `test_a_ferry_that_comes_back_does_not_count_while_it_was_away`.

# Scraps could cost a piece the stamp of a listed pattern (partly open)

Reading the code showed it; 224 ids of real runs did not. A piece kept its six oldest stamps, and five scraps of two vessels filled those places. Stamps of pieces that had adopted an id, or had four vessels, now come first.

A body is bounded and merges are not, so some id must go in the end: now the seventh listed one that merges into one piece. Spare records as an overflow would move that limit to about 300 a stream, at a cost in every body. That was not built.

**Test.** `tests/model/test_ids.py`, `test_scraps_that_a_piece_takes_in_never_cost_it_the_stamp_of_a_pattern`. The rest is in `test_open_faults.py`.

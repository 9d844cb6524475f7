# A clock reset to 1970 made 823 vessels of 20

An independent model that tested the answers found it. The start of the watch was moved below zero and clipped. The stream's time now goes on, and the rows get an offset. See [Rows in any order, on any clock](../order-and-clocks.md).

**Test.** `test_a_clock_that_is_wrong_for_a_while_changes_nothing` in `tests/model/test_arrival.py`.

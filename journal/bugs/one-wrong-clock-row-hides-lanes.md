# One row an hour ahead put a busy lane to sleep

An independent model that tested the answers found it. A batch's latest row set the stream's time. Its bulk now does. See [Rows in any order, on any clock](../order-and-clocks.md).

**Test.** `test_a_minority_with_a_wrong_clock_changes_no_other_lane` in `tests/model/test_arrival.py`.

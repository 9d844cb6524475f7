# One row a year ahead stopped the fleet's time

An independent model that tested the answers found it. Closed lanes stayed active, and a relieved one doubled. That time was a maximum; it is now the median of the streams that are going on. See [Rows in any order, on any clock](../order-and-clocks.md).

**Test.** `test_a_silent_stream_that_is_dated_ahead_sets_nobodys_time` in `tests/model/test_watching.py`.

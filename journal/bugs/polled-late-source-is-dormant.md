# A source that was polled every ten minutes, and late, went dormant

An independent model that read the [books of time](../books-of-time.md) found it. Strides of over five minutes never counted as keeping step, since thin files would. Beside another run at the same craft, or real time, a quarter of an hour now does. Such a run also counts as present for as long between its batches.

**Test.** `tests/model/test_clocks.py`, `test_a_source_that_is_polled_seldom_and_late_beside_a_live_one_is_present`.

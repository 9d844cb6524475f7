# A log that 0.5.0 had fed doubled from another account

An independent model that tested the feed's fixes found it. 2,100 for 1,200.

**Cause.** An old mark is only a sum, and the log is now read otherwise.

**Fix.** A log in the hours of such a mark is refused unless it matches. Another boat's log of those hours then needs `--as-new`.

**Test.** `test_a_log_of_the_hours_of_a_mark_of_0_5_0_that_it_cannot_match_is_refused`.

# Two files of different days, sent at once, got one date

It was a known issue. Files of like density keep step, and so passed for two live sensors. [The rule for full batches](file-gives-streams-a-lag.md) mends it.
On a grid of 192 pairs (2 or 30 days apart, three densities, one or two craft), 24 had a date over ten minutes off, and now none has.

**Test.** `tests/model/test_clocks.py`, `test_two_files_of_different_days_that_are_sent_at_once_keep_their_dates`.

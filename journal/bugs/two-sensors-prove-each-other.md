# Two sensors that started together were dated a day early

An independent model that read the [books of time](../books-of-time.md) found it, and they had caused it. Each was slight beside yesterday's run, and each then proved the other by keeping step. A run that is itself in doubt is now no witness.

**Test.** `tests/model/test_clocks.py`, `test_two_sensors_that_start_together_after_a_day_off_keep_their_dates`.

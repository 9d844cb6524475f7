# A clock that began behind left its dates when it was put right

The seeded mixes found it. A stream that began an hour or 56 years behind stated that lag, but once its clock was right, the leap was taken for an outage, and `first_seen` stayed wrong.
A run that has kept that lag for most of its life now moves up when a new one lands on the fleet's time.

**Test.** `tests/model/test_clocks.py`, `test_a_clock_that_began_behind_and_is_put_right_leaves_no_wrong_date`.

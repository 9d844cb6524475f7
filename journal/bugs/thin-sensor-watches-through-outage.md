# A thin sensor watched through the outage of a busy one

The seeded mixes found it. A second sensor on another clock has its own book. With few vessels in sight, it took the craft's outage for empty water, and so thinned every lane.
A gap is now watched only if all the runs that were sending beside it saw their vessels leave.

The same search showed that a batch of under eight rows kept one that was days off, which then joined two clocks in one book. Such a batch now has a fence too, of 15 minutes more.

**Tests.** `test_a_thin_sensor_on_another_clock_does_not_watch_through_the_outage_of_both` in `tests/model/test_clocks.py`, and
`test_one_wrong_row_in_a_small_batch_changes_nothing` in `test_odd_sensors.py`.

# A stray plot made far water read as empty

An independent model that tried unusual batches found it. One far row in 4,000, from a sensor without a watch, made a day's watched water 435 km², for 2. The map said `unwatched` there.

**Cause.** The tally kept its own box around all rows, and lacked the map's rule for a box that is too large for one sensor.

**Fix.** It takes the learner's box. One of over 10 km is watched only within a kilometre of traffic. That day now has 9 km², since the learner's box has squares of 1,024 m.

**Test.** `history/test_what_was_seen.py`, `test_a_stray_plot_does_not_make_far_water_watched`.

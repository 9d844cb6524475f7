# Two sensors of one craft without a watch added up

The mend for [sensors of several craft](../telling-repeats-from-shares.md) left it: a lane of 10 read 20.

**Cause.** All such callers of a craft are one source with one watch, and each id paid for its own seconds.

**Fix, cost and what is left.** See [twin tracks](../twin-tracks.md).

**Test.** `test_sensors_of_one_craft_that_state_no_watch_count_each_vessel_once`, in `tests/model/test_repeats.py`.

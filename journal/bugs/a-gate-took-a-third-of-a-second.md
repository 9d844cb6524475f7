# A gate took a third of a second, and twenty stalled their craft

An independent model that tested `feed` found it, on New York's week. Release 0.7.0 took 0.04 s. **It is mended in part.**

**Cause.** A gate asked for the watch at 64 points of each crossing, and at 16 of each cell.

**Fix.** It asks at 6 of each, and at the rest only where those differ. On busy cores, the median of 143 gates fell from 0.26 s of processor time to 0.15.

**Cost.** A gap in the watch, or a camera, that fits between two of those points is overlooked.

**Test.** `test_a_gate_in_watched_water_asks_for_the_watch_of_few_points`, in `tests/questions/test_uneven_water.py`.

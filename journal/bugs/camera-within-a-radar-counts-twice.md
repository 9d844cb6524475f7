# Zones under a camera within a radar's water read 1.6 to 1.9 for 1

An independent model that tested the answers found it.

**Cause.** The radar's large cells were spread evenly, also over the water for which the camera's cells already stood.

**Fix.** Gates and zones spread a cell along its course by its own stream's share of the watch, in 16 slices. They read 0.97 to 1.05. A question that cuts over 256 cells is not sliced, to bound its cost.

**Left.** Two sensors of one craft share their cells, so nothing parts them.

**Test.** `tests/questions/test_gates.py`, `test_a_camera_within_a_radars_water_adds_no_vessels`.

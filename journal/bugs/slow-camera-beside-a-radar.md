# A slow camera's lane was not listed if its craft also had a radar

An independent model that tested the answers found it. The cause and the fix are in [what a row stands for](../what-a-row-stands-for.md).

**Test.** `tests/model/test_looks.py`, `test_a_slow_camera_lists_its_lane_beside_a_fast_radar`.

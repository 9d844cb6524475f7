# A gate under a small camera read 17 for 60

An independent model that tested the answers found it.

**Cause.** A gate counts the vessels within a minute's sailing, and took unwatched water for empty.

**Fix.** Each count is divided by the watched share of that sailing. At a rim, where one side is unseen, the other stands alone. It reads 62.

**Test.** `tests/questions/test_gates.py`, `test_the_unwatched_water_beside_a_small_camera_is_not_empty`.

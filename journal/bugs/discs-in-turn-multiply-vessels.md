# A camera that looked at four discs in turn gave 80 vessels for 20

An independent model that tested the answers found it. The cause and the fix are in [what a row stands for](../what-a-row-stands-for.md).

**Test.** `tests/model/test_looks.py`, `test_a_camera_that_looks_at_discs_in_turn_pays_only_for_each_turn`.

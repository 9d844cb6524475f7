# A second file, after a craft was added, gave 10,859 vessels for 60

An independent model that tested the operator's tools found it.

**Cause.** The new craft had rows and no stays. Such a cell's exposure was taken at its very centre, and that lay in a crack between two sectors' rounded polygons. It then got one second.

**Fix.** The sampled exposure stands unless the centre has one.

**Test.** `tests/model/test_watched_once.py`, `test_its_lane_may_lie_in_the_crack_between_the_waters_of_two_others`.

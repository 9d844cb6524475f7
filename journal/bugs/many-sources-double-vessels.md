# With 80 cameras on one craft, 32 gates read double

An independent model that tested the answers found it.

**Cause.** A stream kept 64 stays, so those of different cameras merged, and their exposure was smeared.

**Fix.** Each source after the first adds a stay, up to 512 sources, if the squares leave room. Beyond 127 different outlines a polygon is kept as a disc of its area, since a body has no room for more corners.

**Cost.** A craft that gives every flight a new source now keeps up to 575 stays, where it kept 64. Over 512 sources still share stays.

**Test.** `tests/model/test_watched_once.py`, `test_a_craft_keeps_the_waters_of_many_cameras_apart`.

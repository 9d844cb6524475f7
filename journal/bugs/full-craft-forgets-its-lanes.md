# A craft with too many pieces read its old water as empty

An independent model that tested the core found it. A patrol that had seen over 180 pieces gave up the oldest, whose rows went to the component that is only counted. Their watched time stayed.

**Fix.** They become traffic in no pattern, and keep their cells. So zones, gates and density stay right, though the lane is no longer listed.

**Cost.** Such a craft's body keeps more cells, up to the same limit of 4,096.

**Test.** `tests/model/test_left_water.py`, `test_a_craft_that_has_no_room_for_more_pieces_keeps_the_vessels_of_the_oldest`.

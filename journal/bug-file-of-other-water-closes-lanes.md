# A craft that has moved still watches its old water (open)

An independent model that tested files and clocks found it. Two files of two waters went to the same craft. The first lane went dormant, and both read half. A body states one watch for all its pieces.

A watch for each piece was considered. A body could state it through `usual`, but not for silence, and the origin cannot tell water that it has left from water that has emptied: both give no rows. Only distance could, and a far row must not count as a move. It was not built.

**Test.** `tests/model/test_open_faults.py`, `test_a_craft_that_has_moved_to_other_water_no_longer_watches_the_first`.

# Two copies of the folder split the roster

Found by an independent model that tested the operator's tools. Two digests for good, or a dropped key that worked
again.

**Cause.** Rosters were ordered by version alone.

**Fix.** [Craft follow the join of both.](../rival-rosters.md)

**Test.** `test_no_roster_of_another_copy_brings_a_dropped_key_back` in `tests/admin/test_restoring.py`, and
`test_rosters_of_two_folders_both_hold_at_every_craft` in `tests/replication/test_hand_over.py`.

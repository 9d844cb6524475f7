# `add` from a restored folder gave two craft one identity

Found by a review. By reading: the craft in reach had not heard of the last `add`.

**Cause.** A folder could not tell that it was a copy.

**Fix.** `fleet.json` holds the change time of a file beside it, which no copy keeps. A copy adds nothing until over
half the fleet is heard. Asking for all would stop any fleet with a craft off, so an `add` that only a cut-off minority
has heard of can still be missed.

**Test.** `test_a_restored_folder_adds_no_craft_while_half_the_fleet_is_out_of_reach` in
`tests/admin/test_restoring.py`.

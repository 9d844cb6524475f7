# `add` from a restored folder gave two craft one identity

Found by a review. By reading: the craft in reach had not heard of the last `add`.

**Cause.** A folder could not tell that it was a copy.

**Fix.** `fleet.json` holds the change time of a file beside it, which no copy keeps. A copy adds nothing until over
half the fleet is heard. Asking for all would stop any fleet with a craft off, so an `add` that only a cut-off minority
has heard of can still be missed.

So can one that another copy makes at the same moment. Ids that cannot collide would take more than the 16 bits that every key has, and a
reservation at a majority would stop `add` in any partition. A collision is therefore settled when it shows. Each `add` draws a nonce, since both
copies pick the same default name. The newer roster's craft keeps the id. The other stops, for good and with the cause, and its folder is
refused. Until then the two are two copies of one craft, which is one bad disk. The winning folder used to be refused for good as well, if
the other had also retired a craft.

**Test.** `test_a_restored_folder_adds_no_craft_while_half_the_fleet_is_out_of_reach`,
`test_of_copies_that_give_one_id_to_two_craft_one_goes_on_and_one_is_told` and the one after it, in `tests/admin/test_restoring.py`.

# Added craft did not become keepers, and nothing said why

An independent model that tested long lives added three craft to a fleet of three, of which one was off. The two older craft saved nothing, and their refusal did not name the one that was off.

An independent reader checked our argument for the wait, and found that it holds only where the origin's own bundle lacks the keeper. So a craft now saves with any that are older than itself:
see `test_an_added_craft_saves_with_all_that_its_bundle_lists_and_awaits_them_after_a_lost_disk`.

For the older craft the wait stays. Counting added craft as sponsors, or only two sponsors, lets a read lack its craft's own batch after two lost disks: [the argument](../details/promises.md#the-waits) is short,
and `tests/replication/mutants.py` has both changes with the scenario that they fail. The refusal now names the craft to start or retire, and the manual states the condition.
`test_a_craft_names_the_one_that_must_hear_of_added_craft_before_those_can_keep` in `tests/replication/test_keepers.py` checks which craft is named.

# Mirrors went to the wrong neighbours, ten seconds apart

An independent model that tested the radios found two cases at 15% loss. Two neighbours that were heard but did not hear left a craft at 279 of 409 batches. And a
bridge that returned to a group of eleven took 56 to 86 s.

A craft asks one neighbour at a time for a snapshot of its vector. The turn went to the first in its table, who might never answer, and on any lossy channel turns were 10 s apart.

Now it asks nobody whose list lacks it. The turn goes to whoever has waited longest, with a head start for one that no mirrored neighbour hears: that may be the only
way to its side. Turns are 10 s apart only on a full channel, and never for such a neighbour. A craft far behind used to fetch no mirror at all on a full channel; now it does so at that pace.

On real craft the two cases now take 4 and 7 s. The tests are `test_neighbours_that_do_not_hear_a_craft_do_not_starve_its_bridge` and
`test_a_returning_bridge_on_a_lossy_radio_soon_mirrors_the_far_side` in `tests/replication/test_tangles.py`. [The cost.](../spreading-on-any-links.md#what-it-costs)

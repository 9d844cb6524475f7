# A patrol's return undid its settling, and spent one neighbour's duty

Found by the benchmark of 300 real patrols with `--duty 2.8`, which trailed by a minute and ended with five digests.
A craft that returned saved before it had heard that its keepers had settled its head, and so undid that at every craft. It also asked one neighbour for its whole backlog.
Neighbours now tell it of the settling at once, and it asks whoever has lately sent least. That costs a byte in every frame. [Patrols, and a duty that counts by the hour](../patrols-and-the-duty.md) has the figures.
`test_a_craft_that_returns_goes_on_from_what_its_keepers_have_settled` in `tests/replication/test_settling.py` and
`test_the_neighbours_of_a_craft_that_returns_share_its_backlog` in `test_catching_up.py` show it.

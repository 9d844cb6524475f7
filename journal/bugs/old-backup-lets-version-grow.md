# An old backup let `version` grow

An independent model that tested long lives restored a craft from a backup that was 5,600 feeds old. Each later boot added an entry to `version`, and the craft refused its own first token.

The backup's head needed a page that no craft had kept, so it stayed aside, and `Writer._beside` finished no round beside it.
[Wards now keep every page](../pages-for-good.md), and a head whose page is lost holds up no round.
`test_pages_outlive_any_number_of_disks_that_are_lost_in_turn` in `tests/replication/test_pages.py` shows the cause.

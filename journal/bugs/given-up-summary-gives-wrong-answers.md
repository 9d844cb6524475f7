# A craft that had given up a summary answered wrongly

An independent model that tested saving took a page from every disk. A craft that had counted the older head then answered an earlier token with 4 rows of 1,202.
It also went on stating 562 batches, where others with the same digest had 2.

`Views` assumed that readings only rise. It passed its last four tokens unchecked, and never removed a craft's entry from `finished`.
We made the assumption true: such a craft now [refuses reads](../pages-for-good.md#what-a-read-does-meanwhile). The entry is removed too.
The cost is that craft's reads, until its data folder is emptied. That takes three bad disks, or a page that 0.7.0 had already deleted.

`test_a_craft_that_has_shown_a_head_whose_page_is_lost_refuses_reads_and_says_why` in `tests/replication/test_pages.py` shows it, with
`test_a_snapshot_has_nothing_of_a_craft_s_earlier_readings` in `tests/node/test_views.py`.

# One lost disk uncounted all that its craft had ever saved

An independent model that tested long lives saved 150,000 batches on as many feeds, took the craft's disk, and saved 700 more while its keepers were off. All five craft then counted 700.

Three things met. No disk kept over 512 pages. Wards were chosen among retired craft too, so with 35 of those 5,600 batches sufficed.
And a comparison opened the deepest page first, so it needed the old history's very first page, although the two shared no round.

Wards are now craft that serve, and keep every page. The page with the latest round is opened first. See [pages for good](../pages-for-good.md), and in `tests/replication/test_pages.py`
`test_pages_outlive_any_number_of_disks_that_are_lost_in_turn` and `test_a_history_whose_rounds_all_follow_another_s_needs_none_of_its_pages`.

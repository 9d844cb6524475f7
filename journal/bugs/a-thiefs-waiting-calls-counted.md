# A thief's calls counted after the craft had heard

Found by an independent model that tried the keys of an earlier release. A craft that had been off took eight calls with a stolen craft's sensor key, heard of the theft a second later, and then saved all eight.

**Cause.** The key was checked when the call came. The batch then waited for keepers, and the craft that could keep it were those that brought the news.

**Fix.** A waiting batch carries a test of its key, which is made when it is folded. That covers dropped keys too. A batch that is folded before the news may already be on three disks, and [must count](../what-no-key-can-do.md).

**Test.** `test_calls_that_wait_at_a_craft_which_was_off_count_for_nothing_once_it_hears`, in `tests/admin/test_thieves.py`.

# Three full disks kept a fork from being mended

An independent model that tested the core filled the disks of the three craft whose turn it was. After 90 s, 655 of 1,680 saved rows were still in `other`. Release 0.7.0 does the same.

**Cause.** The menders were the first three craft that are heard, whether or not they can write. A card said that a disk was slow only after a commit had ended.

**Fix.** A card also says so when a commit is 5 s overdue, and such craft come last.

**Test.** `test_a_fork_is_mended_although_the_first_three_menders_have_full_disks` in `tests/replication/test_bad_disks.py`.

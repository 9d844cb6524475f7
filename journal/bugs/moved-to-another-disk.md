# A folder that was moved to another disk passed for a removed one

An independent model that tested the store's changes gave the lead. `mv` between disks copies and removes. The running craft wrote its ledger anew at the old path, and went on.
Started again on the new path, it lacked all that it had confirmed since.

**Fix.** A removed file may have moved if its folder is gone too, or if another program has read it. The craft then still writes its ledger anew, in case it was only removed. But it confirms nothing more, and says why.
So `rm -rf` of a running craft's folder now costs a restart, and so does emptying a folder of which a backup was taken.

Refusing after every removal was rejected, since two emptied keepers of three craft would stop all saves. inotify would see every read, but a user has 128 instances, and a lab fleet 300 craft.

**Left.** On a disk that is mounted with `noatime`, moving only the folder's contents still passes for emptying it. What is confirmed between the copying and the removal is only at the old path.
The moved folder is known for a copy, so either is one bad disk.

**Test.** `node/test_failing_disks.py`, `test_nothing_is_confirmed_after_a_move_to_another_disk`.

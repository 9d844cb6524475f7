# A move off a `noatime` disk passed for emptying

It was found by reading. A running craft tells a move of its files from their removal by the time of their last read. Without that, it went on confirming batches into the old folder, which the next boot would not use.

**Fix.** After each reading, the craft sets that time back, since `relatime` dates only some reads. It also tries whether the disk dates reads at all, and if not, takes every removal for a move.

**Cost.** On such a disk, a craft whose ledger is removed writes it anew, but saves nothing until it is started again. Its log says so.

**Test.** `test_nor_after_a_move_whose_reads_the_disk_would_not_date` in `tests/node/test_failing_disks.py`.

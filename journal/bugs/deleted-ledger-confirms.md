# A keeper confirmed batches into a deleted file

An independent model that tested failing disks found it. Two running keepers' folders were emptied. After the loss of the third disk, 13 of 120 saved batches counted.

**Cause.** A deleted file takes every write and fsync, and nothing checked its name.

**Fix.** Each commit checks the names, and the ledger is written anew from memory. [The account](../a-ledger-written-anew.md) has the rules, the options and the costs.

**Test.** `node/test_failing_disks.py`, `test_files_that_are_removed_under_it_are_written_anew`, and `node/test_damage.py`.

# A copy that was written over the same files was not noticed

We knew of one from the last 10 s before a crash. An independent model showed one of any age, with `rsync -a --inplace --delete`: a read had 100 of its own 600 rows.

**Fix.** See [Telling a copy](../a-restore-and-its-era.md#telling-a-copy). The times are only compared for equality with those of the last boot, since a clock may step back.
A marker that was renamed at each batch would have made every running `cp` fail on a vanished file, so 64 are removed at once.

We first went by the ledger's own files. Another independent model showed that `tar --atime-preserve` then made every craft a copy. It skips empty files, so those are used.

**Cost.** An empty file for each batch.

**Tests.** `tests/node/test_place.py`.

The script for an upgrade from 0.2.0 then showed that a migration's own commit made the ledger seem behind its folder, so upgraded craft saved nothing. The names are now taken from before the opening.
It also showed an older fault: a crashed craft of 0.2.0 has written only to SQLite's log, so its installed database looked put back. The log now counts.

## After a power cut

The empty files are not synced, so a cut may take the last 5 s of them. A copy from those seconds, put back by `rsync -a --inplace`, then left no trace. We had listed that ourselves.

**Fix.** The ledger notes the machine's boot until it is closed. If the machine has gone down under it, and the journal in use has had its time set back while the boot's empty file is untouched, it is a copy.
The folder is synced at the first save of each lap, since a copy from an earlier lap names another journal.

**Cost.** `tar --atime-preserve` between a craft's last commit and its start after a power cut makes a needless roll call.

**Left.** An independent model dropped unsynced writes on a loop device, and showed that `cp -a` still goes unnoticed. It leaves the same times as `chown -R`, which some containers run at each start.
Taking that for a copy would stop a fleet's saves after each power cut, until all are up.

**Test.** `test_a_copy_is_noticed_although_a_power_cut_took_the_last_names`. It imitates the cut; no machine was switched off.

# A fault of the feeder's own disk doubled rows, or stopped every later feeder

An independent model that tested failing disks found all three.

| How it showed | Cause | Fix |
|---|---|---|
| After a failed `fsync`, 30,000 rows counted as 31,200 | Only the first waiter got the error. Linux had marked the pages clean, so the next sync succeeded, and its calls went out | One failure fails every later flush. The log is then not copied into the database |
| One flipped bit in a killed feeder's log: 150 reports counted as 300 | SQLite takes a bad frame for the log's end, and so undid the record of what was sent | A file's ledger has no such log. A backlog has a mark beside it, which shows the rollback |
| One bad sector in an old backlog ended every later live feeder | Only its opening was guarded | Each record has a checksum. The heir writes the backlog anew from those that are sound, and says so |

**Why two ways.** A rollback journal holds nothing that was committed, so it is exact. But each commit then waits for the disk, and a live row would wait in memory behind it.
So a backlog keeps its log. After a rollback it gives up all that may have gone out, reports those rows as `unknown`, and sends the rest. What was heard after the bad frame and not yet sent is lost.
A second copy of the backlog would keep that too, at twice the wear of a card. It was not built.

**Cost.** A file's commit takes three syncs, for one; calls that wait together still share it. A backlog writes one more page for each sync, and 11 more bytes for each entry. The format is 4, which 0.7.0 refuses.

**Left.** A flipped bit in the feed or the number of a call in doubt is not noticed. A backlog whose first page or label is damaged stays where it is, with a warning.

**Tests.** `tests/feeder/test_bad_disks.py`. `test_an_earlier_releases_files_are_not_counted_again_and_its_backlog_goes_out` opens what the real 0.7.0 wrote.

# A ledger that is written anew

An independent model that tested failing disks lost saved batches in three ways, though no disk had lost a byte. It also found two stalls. All came from one rule:
whatever went wrong with the ledger was either tried again for ever, or was damage, and damage was a lost disk. That is safe while faults are independent.
On shared storage they hit all three copies at once.

## The rules now

1. **The page cache is not believed.** A boot syncs each file, drops it from the cache, and only then reads it.
2. **A failed read is no damage until it lasts.** Each page is tried for 4 s. Then a fresh file is written and read back, and the page is tried once more.
   If that probe fails, the boot ends with an error and has changed nothing.
3. **A boot mends what it can** ([how](mending-a-ledger.md)). **A journal that stays damaged is an old copy.** The craft keeps the database and every commit before the damage. The core already handles old copies, and the storms have them, so no rule of replication changed.
   The seal now has a checksum for each earlier lap, so a damaged lap costs only its own records, which are steps heard from others.
4. **A running craft has every record in memory, and never reads its files to go on.** Before and after each commit it checks their names, sizes and times. When idle it does so every 2 s,
   and once a day it reads them as a boot would. If they are gone or damaged, or four writes in a row have failed, it writes a whole new database.
   If they were moved, or another ledger has their place, it writes nothing more and says why. If they [may have gone to another disk](bugs/moved-to-another-disk.md), it does both.
5. **There is one way to replace the files.** The new database is synced under the name `ledger.next`. Whoever opens the folder and finds that name sets the old files aside, and renames it.
   A renewal, a boot after damage and a boot after a crash in either are all that code.
6. **A write that has not returned after 5 s has failed,** for the log, the metrics and `/healthz`.

## What lost

|Option|Why not|
|---|---|
|Write the last commit again at each boot|It puts a confirmed commit at risk of tearing. Dropping the cache needs no write|
|Begin a new lap at each boot|That needs a transaction, and so room, which a full disk lacks|
|On a failed write, turn to the database or another journal|It mends one kind of file. The bad sector would come back with a later lap, and one in the database would stay|
|On deleted files, start again as a lost disk|If all three folders go, every batch goes, though three processes still had it|
|Rebuild from the open descriptors, to save memory|SQLite cannot read behind a rollback that fails, which is just the case of a bad sector|
|Never go on after a read error|One worn sector would keep a craft from saving for good|

## What the first version broke

An independent model that tested this change lost batches in three ways that 0.7.0 did not, and in one that it did.

|Fault on all three disks|Counted|The wrong guess|
|---|---|---|
|The real volume is mounted after the boot, or a backup is moved in|0 of 60|That memory is always better than what lies at the path|
|The folder is renamed or unmounted, and later comes back|11 of 60|That the next boot would find the new folder at the old path|
|A rename works, but reports an error|51 of 120|That a failed call has done nothing|
|The database is emptied in place|0 of 60|That a file with the same inode is the same file|

So only files with no name left, or with damage, are written anew. Starting again at once on a replaced ledger was rejected too: a restore may be half done.

## Results

|Case|0.7.0|Now|
|---|---|---|
|A failed fsync on three disks, and two restarts|63 of 113 batches|113|
|The same with SIGTERM|3 of 63|63|
|One failed read at three boots|0 of 60|60|
|Two keepers' folders emptied, and then the third disk lost|13 of 120|120|
|One sector takes no write|No saves in 50 s|30 of 30, twice|
|A hung fsync|`/healthz` 200|503|

## Costs

The store keeps a reference to each record, most of which the core and the learner hold anyway. A commit makes eleven more calls of `stat`. A boot that meets a bad sector takes 4 s longer for each such file.
The daily reading holds up commits while it reads at most 64 MiB and the database. The format is 7.

## Left

- `ledger.damaged*` is never read again. So a database of which over 32 pages fail for 4 s, while a new file on the same disk works, is a lost disk even if it can be read later.
- Heirs and relays do not yet use the driver's judgement of a disk.

# Knowing another ledger's file by what it watched

**Problem.** Up to 0.6.0 each run of `feed` left a mark with most craft ([how](feed-ledger.md)), so that a second account or machine would send only a file's new rows. That was a second
replicated store, with its own majority, disk and gossip: 800 lines. No file could be fed on the small side of a partition. And it still had open cases, since a mark is too small to tell an excerpt from other rows.

The brief promises that batches count once, and says nothing of files. What users lose by a doubled file is a right map. With stated watching they no longer lose it: a second ledger is a second
sensor, whose rows and watched time both add.

| Option | Why not, or why |
|---|---|
| Keep the marks | See above |
| Nothing: let another ledger double the rows | Densities hold, but `measurements` doubles and the margins narrow, on a mistake that is easy to make |
| **Refuse rows that lie in another file's stays** | The bodies already hold hours, water and source. It needs one read, and no majority |

The price is that a grown file from another ledger is refused where it used to be continued, and that two ledgers which race both send. The read takes a sample of up to 2,500 rows: evenly by number,
evenly by time, and ever more densely towards both ends, since that is where a following file overlaps.

**A ledger must not state an hour twice.** Craft unite one source's watching only within a stream, and a grown file has other sectors. So the ledger keeps each batch's watch, and a new batch states
only the share of its hours and water that is new. That also makes one AIS file for each vessel add up. For radars it would be wrong, since two logs of one hour show the same vessels. So a radar's file that
overlaps another by a tenth becomes a source of its own, and so does a file fed `--again`.

**Two first rules were wrong,** as a test from outside showed. One hull for a whole file made the water between two receivers 30 km apart watched and empty, and put a lane there to sleep. And an outage was
told only by the vessels that fell silent, so one row dated ten hours early made those hours watched: 2.9 vessels for 32. Now each group of rows has a hull, and vessels that appear together end an outage too.

**Rolling exports.** The ledger noted the key of every row that it knew only by its fingerprint, so that later lines could date it anew: 16 bytes for each row of the window at each run. One record of
the version now says the same: all rows of this text are saved. A limit is left, as before. If a log is rolled *and* later dated anew, a moored vessel's new rows can be taken for its old ones, for as many seconds as the dates moved.

**Restores.** The marks showed a restore. Now the ledger asks about the last call of each feed that holds rows of the file. It follows a lost one back through all its batches, also those of
other files. Otherwise resending calls 4 to 6 for one file would make the lost calls 1 to 3 of another look saved. A lost batch goes out under its old call. If the file has only part of its rows, that part does, and
the rest are new to the ledger; these would count twice if the lost history came back. Storing every batch's rows would end that, at three and a half times the ledger's size. Two pending calls of a craft that is off were at first taken for the sign of a restore, as in 0.6.0. With chained boots no other craft speaks for any call of its last boot, so that
refused every grown file while one craft was off. It is now a warning.

**SQLite's log.** Before 3.51.3, SQLite can corrupt a write-ahead log when one process writes while another checkpoints, and runs share a ledger. Each transaction now holds a file lock, and with it the checkpoint that follows its commit.
This rests on the bug's description: it was not reproduced. A rollback journal would do too, at three syncs a commit for one.

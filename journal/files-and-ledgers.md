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
only the hours and water that are new. That also makes one AIS file for each vessel add up. For radars it would be wrong, since two logs of one hour show the same vessels. So a radar's file of
the same hours as another becomes a source of its own, and so does a file fed `--again`.

**Two first rules were wrong,** as a test from outside showed. One hull for a whole file made the water between two receivers 30 km apart watched and empty, and put a lane there to sleep. And an outage was
told only by the vessels that fell silent, so one row dated ten hours early made those hours watched: 2.9 vessels for 32. Now each group of rows has a hull, and vessels that appear together end an outage too.

**Rolling exports.** The ledger noted the key of every row that it knew only by its fingerprint, so that later lines could date it anew: 16 bytes for each row of the window at each run. One record of
the version now says the same: all rows of this text are saved. A limit is left, as before. If a log is rolled *and* later dated anew, a moored vessel's new rows can be taken for its old ones, for as many seconds as the dates moved.

## Restores

The marks showed a restore. Their first replacement asked about the last call of each feed, and followed a lost one back. It lost rows in two ways. Only a craft itself speaks for the calls of its last boot, so one that was off
could either stop every grown file, or be passed over with a warning while 600 rows of 1,000 were missing. And a file with part of a lost batch sent that part under the old call, and the rest later under a new one.

| Option | Why not, or why |
|---|---|
| Refuse while a craft is off | A third of a fleet of drones always is |
| Refuse a file that has only part of a lost batch | A rolling export always has one at its edge, and the older file is gone |
| Ask with a read's token | It needs an operator's key, and a craft that lacks its own token stops answering until all others have been up |
| **Keep each batch's body and token, and ask any craft which tokens it lacks** | The ledger grows by 56 bytes a row of New York, for 21 |

A lost batch is then nothing special: it is in doubt, and is repeated as any such call is. A wrong "lacking", from a craft that lags, costs only a repeat. The state `lost`, the walk back through a feed, and both messages went.
One trap was found by reading: a lost batch that gives up its old call must stay in the ledger, or the record that its version was saved hides it for good.

Old ledgers have neither body nor token. One call without rows fetches a token for a whole feed, and a lost batch is rebuilt from a file that has it whole.

## Runs that shared a ledger

Runs used to share a ledger, each with a lock file, planned batches that kept others off their rows, and the burial of dead runs. SQLite before 3.51.3 can corrupt a log that two processes write, so each transaction needed one more lock.
Now a run has the ledger to itself, and the next waits. Two files are no longer fed at once from one account, but each run already uses every craft.


## Thinned files

A craft lets a row stand for two minutes, so a file with a report every three read two thirds of its vessels. Only the feed sees the whole file, so it now weighs the rows where the usual interval is 90 s or more.
Other files are left to the craft, as before. A test from outside then fed a table of one report a minute, and after it the full one: 79 vessels for 60. The new rows lay within time that saved rows already stood for, and now stand for none.


## Files that add up to one

New York's week in files of three hours read a sixth high on the map, and two files that overlapped in part read 20 to 70% high. One aim covers both: a ledger's files should state what one file of all their rows would.

**Short files.** An ideal estimator, which divides each row by its exact stated exposure, gave 1.24 of the truth, so the model was not at fault. Nor were outages, which cost 0.3%. A day's file had a hull of 1,200 km², and a night's
as little as 9. So the quiet hours were missing from most of the water. A file now also watches the water that its ledger stated for the nearest hours, unless it has enough vessels under way there to show its own extent:

| Enough vessels | Files of 30 min | 1 h | 3 h | 12 h |
|---|---|---|---|---|
| Any, as before | 2.05 | 1.56 | 1.24 | 1.03 |
| 20 | 1.21 | 1.15 | 1.10 | 1.03 |
| 30 | 1.11 | 1.09 | 1.07 | 1.03 |
| **50** | 1.04 | 1.03 | 1.03 | 1.01 |
| Never | 1.03 | 1.03 | 1.03 | 1.01 |

`wakemap score --ahead` then misses the next half hour by 2.95 vessels, for 3.75 before. 0.6.0 gave 3.24, but the truth is weighed by the model's own rule for long gaps, which has changed since, so the two may not compare.

What is left is the first night, before any file has shown the water. "Never" was not taken, since a busy file that is cropped to half a harbour would empty the other half. A *small* cropped file then did so, which
[its edge](#a-cropped-file-shows-its-edge) mostly mends. All the water that a ledger ever stated was not taken either: a patrol boat's day at its berth would inherit every patrol.

**Overlaps** had three causes. A hull that was half stated was given half the seconds, all over; now the difference of the polygons goes in batches of its own, cut up where it has a hole. The second receiver's rows paid
again for vessels that the first had paid for; now they are set against the saved rows of every file, which the ledger keeps anyway. With both mended, a cropped file and then the whole still read 35.2 for 32. The second file had
other sectors, so a craft met a vessel again and paid for a gap that another craft had filled. Where hours have saved rows, the feed now weighs each row. The three cases read 31.8, 32.2 and 40.2, for 32, 32 and 40.

A file that grows also gains water, which is then stated for its earlier hours. Once for each earlier run, that took 1,559 empty batches for a day of New York in 42 runs. Joining times whose new water is alike leaves 153, and 11.5 vessels for the 11.6 of one run.

## A cropped file shows its edge

It seemed that nothing in its rows could tell a small cropped file from a quiet night. But a cropped file's vessels appear and vanish under way at its hull, well within the ledger's water.
The table has New York's files of 30 minutes, one hour and three hours that have under fifty vessels under way, whole or cropped to a random square of 2 to 12 km.

| Taken for cropped if | Whole files | Cropped files |
|---|---|---|
| Three vessels head out of the hull, or come from beyond it, at any row | 30 to 40% | 62 to 72% |
| They are also a third of all | 0 to 2% | 62 to 72% |
| **The same, by each vessel's first and last row only**, on other hours and squares | 0 of 361 | 158 of 318; 139 of the 165 with five vessels or more |

The last spares a ferry whose berth is at the hull. Series of short files still read 1.03 to 1.04. A cropped file with fewer such vessels empties the rest, as before.

## The scan before the first row

Each row stands for the time since its vessel's last, and a first row for a usual interval. The watch began at the first row, so n scans stood for n intervals and watched n - 1. Where vessels report in turn,
the first rows fill that interval themselves, which is why New York never showed it. On a lane of 32 vessels:

| Fed as | Read | Cause | Now |
|---|---|---|---|
| Files of five minutes, with a scan a minute | 40 | The missing interval | The watch begins earlier by the longest watched gap, at most a usual interval. So it does after an outage |
| Files of one scan | 23,638 | A second for each row, over a millisecond | The rows of a lone scan stand for its watch |
| Each vessel's first report in six minutes | 372 | The median gap between any two rows was a second, so each bin's end passed for an outage | An outage is measured by a vessel's own interval |
| A full hour, then a thinned file of that hour and the next | 17.8 | The saved rows set the usual interval | Each file has its own |
| Files of five minutes, whose vessels report in turn every six | 22.5, and 0.1 after the changes above | No file shows the interval | It is taken from the rows saved just before. An hour reads 29.5, as its first file still weighs next to nothing |

## A file with no vessel twice

Such a file stated minutes of watch, and its rows stood for a second each. Up to 90 s they stood for all of it, which was a guess at the interval. Now it is one scan: it watched its last second, and each row stands for that.
Alone it gives its count of vessels, which is low if it is shorter than their interval. Beside any file that shows the interval it weighs nothing. A file that grows keeps that start, or the second run would state the unpaid minutes after all.

On the lane of 32, eleven kinds of series of an hour read 31.7 to 32.1. Four files of each vessel's last report read 22, and are now within 10% after each.

## Voyages in a thinned file

Thinned to ten minutes, the estuary's week read 1.60 of its vessel time. A gap of up to 25 minutes was paid in full, though the ferry lay at its berth. And a voyage's first row paid a whole interval, though in fixed bins it comes at the very start.
The table has vessel time under way over that of the whole file, with no model. Each cell has the first report of each bin, the last, and one ten minutes after the vessel's last.

| A row stands for | Estuary | New York | Straight lanes |
|---|---|---|---|
| Its gap, up to 2.5 intervals, as before | 1.60, 1.22, 1.63 | 1.12, 1.11, 1.14 | 1.17, 1.16, 1.14 |
| Distance over speed | 0.96, 0.72, 1.05 | 0.79, 0.78, 0.77 | 1.16, 1.15, 1.13 |
| One interval at most | 1.31, 1.00, 1.27 | 1.06, 1.05, 1.08 | 1.17, 1.16, 1.14 |
| A late row begins a voyage unless it made its speed good, and stands for no more than the gap after it | 1.13, 0.94, 1.32 | 1.08, 1.08, 1.11 | 1.02, 1.15, 1.14 |
| **The same, unless its velocity is within 30% of its last** (a third was kept) | 1.10, 0.90, 1.28 | 1.06, 1.07, 1.10 | 1.02, 1.15, 1.14 |

**Distance over speed was the expected cure, and is wrong:** in ten minutes real vessels turn. Another estuary read 1.17 with the fourth rule, and within 15% with the fifth.
The third kind of thinning is left. Its rows look like scans that meet a voyage at random, and those do need a whole interval.

## Fewer vessels at a cropped file's edge

These are other squares of the same hours of New York. Of the 316 cropped files, 294 have a vessel under way.

| Taken for cropped if so many cross its edge | Whole files, of 361 | Cropped files | A series of hours reads |
|---|---|---|---|
| Three, and a third, as before | 0 | 161 | 1.02 |
| Two, and a third | 0 | 199 | 1.02 |
| A third | 2 | 232 | 1.02 |
| A tenth | 2 | 249 | 1.03 |
| **Over a quarter, and a vessel has gone after 2.5 intervals or two minutes, not five minutes** | 2 | 242 | 1.03 |

No rule was found for an excerpt whose vessels stay within it. Leaving the rest unwatched for every small file would bring back the 1.24 to 2.05 of short series, which are the commoner input.

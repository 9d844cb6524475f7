# What a station lacks

## The problem

In 0.9.0 a station read each member's archive from a cursor, believed the files that it had derived, and knew only of the batches that it had heard of. Testers showed what follows. A day beyond a broken link was whole with 0 passages of 24. A lost archive kept its cursors, and never filled again. One flipped bit made a day read 402 for 139. And `missing` was both too sure and too long: it listed every day on radios, and a year of it took 11.5 MB a reply.

[The tallies' own entry](daily-tallies.md) has the first design. This one has the station's side of its replacement.

## Heard since

A day is whole only if every craft has been heard since it ended. That needs a day for each craft that is out of reach.

| The day is | Verdict |
|---|---|
| That of its last news, by the station's clock | Right for live rows. But a craft that is fed a recording of 2024 was heard long after those days ended, so the tester's own case stayed wrong |
| That of its newest row | Right for a recording. But a craft that has been idle for a month would reopen the month whenever it recharged, and one row of next year would close every day |
| Neither, while fewer than three craft are out of reach, since nothing can then be saved | Sound for saved batches. But a lone boat beyond the radios has a backlog, and its operator expects to see it named |
| **The clock's day always, and the rows' day while three are out of reach** | Chosen |

A craft counts as idle after an hour without a batch, and the fleet's newest rows then stand in for its own. No row counts as later than the news that brought it. A craft that is added gets the day on which the station learned of it.
A craft that was never heard, or is retired and has not handed over, is listed only from the day on which two others were unheard too. Otherwise one spare in a cupboard, or one sunk craft, would keep every day open in a fleet of which a third is always off.
So in such a fleet a day is whole once each craft has flown after midnight. That was tested on a stand-in for the core, and not on 300 real craft.

News counts only once it is fresh, because a new station is given the last cards of dead craft too. So for about four seconds after its start, a station lists every craft.

Two histories remain that no station can tell apart: three craft that are off, and the same three being fed an old file beyond a broken link. The manual says so.

An unheard craft's `rows` cannot be known. We give 200 a second for the day. A 0 would have misled a program that tolerates a few missing rows, and a null would have broken one that adds them up.

## Asking by positions

| A station names | Verdict |
|---|---|
| How far it has read each member | That was the cursor: a second record of what a disk holds |
| Tallies, by their hashes | A draft has no lasting name, 0.9.0's tallies are named in no summary, and a list of a year's names is 4 kB for each craft |
| What it has, as chains of tallies | A fork's tally can lie inside a chain that does not hold it |
| **The positions that the summary counts and no tally has, as spans** | Chosen. It is worked out from the two things that the station really holds, and a year's backlog is one span |

The lists of boots are long, so the spans of old rounds are worked out again only when their counts change. A tally is admitted only after a look at those lists, whatever its age.

The craft itself is asked first, then the stations, then everyone. A member is asked for the same span again after 10 s, and then after twice as long each time, up to a day. So batches from before 0.9.0, which nobody will ever have, cost next to nothing.
On radios, a call to *anyone* is answered in one short part by each holder. The relays pass on only the first, and the station then calls that holder by name. Relays of 0.9.0 pass such a call on unchanged.

**A wrong guess.** We took it that any tally of the same positions would do. Two stations then differed for good, 35.74 against 35.73 an hour, because one had asked a keeper while the craft restarted, and a keeper's draft is rounded. Three things mended that. A craft is passed over only after three failures. A rough tally stays wanted of its craft and of other stations. And of equal covers, the exact one counts.
Two stations can still differ in the last digit if a craft of 0.9.0 added the same batches up twice.

**Beside 0.9.0.** The spans are a further field of the old request, which 0.9.0 ignores. It pages by its cursor, which our station holds in memory and for one opening of its archive. An old station names no spans, so our craft gives it its own tallies in order, with the last position as the cursor. The cursors' table is gone.
The cost is that a station which restarts beside craft of 0.9.0 reads their archives from the start, and an old station reads each upgraded craft from the start. On radios that delays days until both are upgraded.

**Not done.** The radios' budget is still 25 bytes a second. Ended days now come before drafts, but a fleet of 300 was not measured again, and still needs a day or more. A holder also sends a fork's parts beside the whole tally, which wastes air after a lost disk.

## The list

Programs read `missing` as one entry for each craft and day. Ranges alone would have made such a program take every day of a range but its first for whole. So a list stays as it was up to 1,000 entries, and only then becomes ranges. The periods of a long reply share 1,000 entries, and in the end one entry stands for all craft. Whether a period's list is empty, and the sum of its rows, mean the same in every form.

| Twenty questions about a year by day, 300 craft lacking | 0.9.0, as its tester measured | Now |
|---|---|---|
| A reply | 11.5 MB | 0.2 MB |
| The longest wait for a status | 9 to 11 s | 0.4 s |
| The station's peak | 680 to 790 MB | 126 MB |

## The cache

| A table is checked | Verdict |
|---|---|
| As a whole, at each read | A gate would read 514 MB for a year |
| Once for each process | A block that goes bad later is served, and a mapped file's bad sector kills the process |
| **By a running checksum at each row of the grid** | Chosen. A place reads and checks only the rows that it spans |

A table has only the squares that hold anything, so a garbled date costs 4 kB and not 1.7 MB. Its name has the release, so an upgrade makes all again. Making a table still takes dense arrays, so a day of one row costs tens of milliseconds, once.
A brief has a checksum of its row's derived columns. Those of 0.9.0 have none, so the path that mends a damaged row is also the migration. That admits each tally anew, which also removes any draft that 0.9.0 had admitted unchecked.

`benchmarks/past_year.py --days 90 --recorded 3 --every 60` ran once for each release, on four shared cores at a load of 40 to 50. Its 300 craft are copies of three, so its tables are far sparser than a real fleet's.

| 90 days of 300 patrols | 0.9.0 | Now |
|---|---|---|
| Taking the tallies in | 26 s | 25 s |
| The tables | 143 MB | 11 MB |
| A gate or a zone, in all or by day | 0.03 to 0.18 s | 0.03 to 0.27 s |
| The whole area | 0.5 to 0.7 s | 1.1 to 1.7 s |
| The same, by day | 1.4 to 1.7 s | 2.6 to 2.8 s |
| 10,000 cells, in all or by month | 0.6 to 1.3 s | 0.8 to 1.4 s |

**The whole area takes twice as long.** Of about 6 ms more for each day, 2 are the checked read, and 4 the new rule that a range is the sum of its days.
Each draft still makes the station read all of its craft's briefs again.

The station's side grew by about 1,100 lines, though the cursors went. The aim was none.

## In the checks

The stations of `tests/history/test_storms.py` now get only the spans that they name, and their lists are checked with the summary's dates. `wakemap chaos past-days` takes the disks of a craft, of its keeper and of the station under load. Its checker requires each saved day to be watched once or listed, and in the end none listed. The other scenarios have no station.

# A trial of past days, reads and the feeder's claims

A tester who wrote none of them tried three designs on real craft, from the manual, with scripts of its own. The code was that of 2098fd83 to 9fbecac7.
The source was read only to explain a result, and to count held reviews. All craft were on direct links, on five cores of a busy machine, so no time here is a benchmark. Each case ran once.

No fault lost a saved batch or counted a row twice. Three answers were wrong. The two of past days were [mended and tried again](#after-the-mend), and the third is open.

## What did not hold

### A lane near the edge of a watch read up to 4.7 times too high

It first showed after a discard. Four craft were fed a day of two straight lanes, and one was discarded. A gate on the edge of its sector then gave 112 passages for 30, with a margin of 68 to 280 and nothing `missing`.

The discard only made the edge. A square that was watched in part of its *area* was scaled up as if it had been watched for part of the *time*. So one sensor is enough, with no fault.
These are gates over a lane of 12 vessels an hour, all of which were seen. The lane lies 25 m inside its square, and is 40 m wide.

| The stated watch | Answer | Margin |
|---|---|---|
| A polygon that ends 30 m from the lane's middle | 56.5 | 41.0 to 91.5 |
| The same, 100 m from it | 24.8 | 18.1 to 40.1 |
| A disc that ends 50 m from it | 41.3 | 28.0 to 69.3 |
| A river 80 m wide | 51.9 | 30.3 to 115.3 |
| The first polygon, and a second sensor that sees all the water | 21.5 | 16.1 to 27.0 |

The margin missed in 7 of 21 such cases, for gates and zones alike. It held for a patrol, and for two watches that meet. The test is in `tests/history/test_open_edges.py`.

### The day before a file read as watched and empty

A file's watch begins one report before its first row. For a daily file, that is the last seconds of the day before. That day then had 0.01 `hours` and no `note`, and `export --by day` painted it as empty water and not grey.
Its gate's margin was honest, at 0 to 205 an hour. A sensor that states no watch did the same. The test is in the same file.

### Ten lanes in one craft's water unlisted one another

One craft saw two straight lanes at a time in a disc of 2.6 km radius, and every four minutes a new lane replaced the older. Nine were listed, each with its rows. With the tenth, the list was empty and all rows were in `other`, also after settling.
Counts stayed exact, and the zone had its 16 vessels. Release 0.8.0 does the same, and so do craft that nobody reads.

The likely cause is in `model/fuse/listing.py`. Its first round takes all of a craft's other lanes for the crowd, and if no lane passes then, no later round differs.
That was read, and not tried. It proved right, and [is mended](../what-is-listed.md#ten-lanes-unlisted-one-another).

## After the mend

The edges, the discards and the four daily files ran again on 30284012. All 21 margins held, and the gates at edges read 12.1 to 13.1 for 12. The discards' margins held too, and no day before a file was watched.

The mend widened margins where nothing had been wrong. For a clean file on four craft, a gate's low edge fell from 49 to 29 for 60 passages, and a zone's from 35 to 0 for 68 vessel-hours.
Watches that were stated now get the cause `guessed_watch` at their edges, whose remedy in the manual is to state a watch.

## Past days

Each fleet had four craft and New York's time zone, and those with faults of disks had two stations. A rate hides a batch that counts twice, since its watch doubles too.
So two runs gave each craft its own lane and a stated watch, and compared `watched_s` with the seconds that were sent.

| Tried | Result |
|---|---|
| Four daily files out of order, with a day of 23 hours | Every margin held. Zones were within 4% of the true vessel time. Gates read from 3% low to 18% high, perhaps because every vessel reported at the same places. |
| A day of 25 hours, and a daylight watch of 12 | `hours` and `watched_s` were exact. |
| `gate`, `zone`, four formats of `export`, and the Python client | All answered. A craft that is no station gave 400, and named the stations. |
| 17 odd queries, with bad, swapped, absent and far dates | Each got a clear 400, or an answer. An empty range got a `note`, and `export` refused it. |
| `kill -9` of a craft in the middle of a day | Nothing lacked. |
| A craft restored from a backup, or overwritten by an older copy | Two hours that no station had fetched were lacking, and `missing` had exactly their 720 rows. |
| A craft's disk lost while an earlier day was fed | That day was in `missing`, and a later one was whole. |
| A station's disk lost or restored, `history.days/` deleted, and a craft's `history.db` deleted | Everything came back. Meanwhile the empty station listed what it lacked. |
| A discard, and a late one of a craft that was off | Its days went, and its later day counted. |
| A file fed again, with and without `--again` | The answers did not change. After a discard, `--again` brought the day back. |

The two stations' answers were equal at every check, except while one was fetching after a lost disk.

## Reads

Of 36 craft with batches, six saved a batch a second, with changing lanes. Two of those were read five times a second, and watched. Each fault began just after the craft had held a review.

| Run | Faults | Reviews held | Replies | Events |
|---|---|---|---|---|
| 1 | A kill, a pause of 12 s, and discards of the craft itself and of another | 185 | 794 | 403 |
| 2 | All 34 others paused for 13 s, a kill with a batch pending, a restore, and a lost disk | 153 | 830 | 359 |

Every reply had its craft's saved batches and every earlier event, and no version fell. Patterns and `other` summed to `measurements`, which matched the version exactly.
Tokens held in both directions between craft. After settling, all 36 gave one digest and equal answers, with the exact count.

The same batches were also sent to a fleet that was read and to one that was not. The three craft that were compared had the same patterns, to the row.

## The feeder's claims

A live feeder read a pipe while its craft was killed for over a minute, and its folder was copied 8 s into that. Six runs crossed one or two craft with three sequels:
the copy started after the feeder had ended, the same after a `kill -9` and restart of the feeder, or the copy started beside it while the craft was still off.

All six ended with exactly the rows that were given, 740 to 750. Each copy set its 40 rows aside and said why. Each waiting feeder named the craft that it could not reach, and the second craft took over within 30 s.

## Where the manual or a message misled

- "A rate times `hours` is the number of passages" is true only of the hours that were watched. After a restore it gave 118 of a day's 160, and only `missing` says so.
- "Watched, in whole or in part" reads as if a glimpse counted as an hour. It counts as its seconds.
- A day that nobody watched has the margin `[0, 0]`, even when all its rows are `missing`. A program that reads only margins takes that for certainly empty.
- One lost disk makes `whole=true` fail for good on all that craft's earlier days, even those that the stations have whole. The manual says so, but a user may not expect it.
- Feeding a file again does not bring back a day that went with a disk, since its rows were saved. The manual names no way to do that but a discard.
- A feeder that reads a table from a pipe ends with "Read live NMEA".

## Not tried

Radios, partitions, power cuts, retired craft, upgraded fleets, and real AIS files. Nor were two copies of a backlog raced at the same instant.

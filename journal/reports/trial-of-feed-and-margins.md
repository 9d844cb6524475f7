# A trial of `feed` and of margins

A model that wrote none of this code used it for half an hour as the manual says, on fleets of three real craft. It compared the fleet's count with the rows that it had made.
The machine was busy, with a load of up to 90 on 32 cores. Each case ran once, unless this says otherwise.

## Rows

| Case | Result |
|---|---|
| A real hour of New York by `zcat`, `cat`, `<(...)`, `<` and as a file | 7,910 rows, once. A packed pipe is refused with its cause |
| Slow pipes of real rows, cut in mid-line, with three kills | Exact |
| `tail -n +1 -f` with nine kills at random moments | **561 rows for 490.** Exact since the fix, for a log and for a table |
| The same on a log that began half an hour ago, with five kills | Exact |
| A named pipe whose lines come in halves, with nine kills | Exact for a table, and for sentences with and without times |
| Live UDP, then its log: whole, its start, its end, piped, and from another ledger | All refused, with the hours |
| Then files of the day before, of the minutes just before, and of the time after | All saved once |
| A ledger that is copied or moved | It knows its rows, and refuses the hours that its copy has added |
| A ledger and a killed feeder's backlog of 0.8.0 | Exact. A grown file adds only its new rows, and the live log is refused |
| A copy of that backlog, put back after it was sent | Set aside |
| A copy of a backlog whose command had sent no batch yet | Set aside and named, though it was never sent. The manual promised more, and is corrected |
| `tail -n +1 -f` on a log of two minutes, across the upgrade from 0.8.0 | **515 rows for 365.** Open |
| Six samples of real formats, and 400 crops of the two real files by box, time and vessel | Five crops were refused. No row of theirs has a course |

## Margins

Lanes had vessels at random times, at 5 m/s. The truth is the mean number under way over the whole run. Each zone was 1,400 m wide, around a lane of about 240 m.

| Sensors | Truth | All time |
|---|---|---|
| One without a watch | 9.6 | 9.6 in [3.5, 12.5] |
| Two, each on half of the lane | 10.5 | 10.4 in [3.9, 13.5] |
| Two that overlap | 10.1 | 10.1 in [3.7, 18.5] |
| Two on the same water | 6.6 | 6.6 in [2.3, 32.2] |
| Two of one craft, unnamed | 5.7 | 11.4 in [4.2, 14.6] |
| An AIS file | 7.9 | 7.8 in [6.1, 13.8] |
| A radar's file | 7.8 | 7.8 in [6.1, 16.3] |
| A sparse AIS file | 0.4 | 0.4 in [0.2, 1.5] |
| A file with an hour's outage | 8.2 | 8.6 in [5.0, 23.0] |
| Hourly files | 3.7 | 3.7 in [2.8, 8.0] |
| A live radar, after two minutes | 8 | 8.1 in [2.0, 46.9] |
| The same after a minute's standby | 8 | 8.1 in [2.9, 33.8] |

All twelve margins hold the truth. Ten of the present's twelve do too, and two miss it narrowly: [2.5, 10.4] for 10.5, and a low end just above the sparse file's 0.4.
That truth is not the present's own, so those may be no misses.

The margins are honest, but say far less than the figures know. Eleven figures are within 5%, while a margin's top is 2.3 to 23 times its bottom. A zone that is wider than a file's rows pays for its unwatched edges.

## Faults

| Fault | Cause | State |
|---|---|---|
| `tail` doubles rows if a feeder is killed in its first second | The next feeder made that spool live from its first byte, without comparing it with the live one before | Fixed |
| A restart loses a cut frame of MAVLink | A byte that is a comma or a tab made the frame pass for a table's line that was given up. The test met one only at some times of day | Fixed. The test passes for all 256 values of a byte |
| A dead owner vouches for reports | [Proved, and the first fix was not enough](../bugs/a-stale-watch-vouches.md) | Fixed |
| A stopping feeder sends its last rows though an owner has them | Rows on trial were read only after the wait for the owners. Waiting for them too was not enough, since their span then ended later still | Fixed by reading them first. The test failed in 3 runs of 6, and now in none of 15 |
| Two heirs both send one backlog | [They now take turns](../a-backlogs-next-calls.md#two-heirs) | Fixed, and tested on a scripted craft with the real turns |
| A clone of a feeder that runs on, while both are held up | The original takes no turn | Open |
| A pipe repeats rows of the last 15 minutes that another ledger, or 0.8.0, has sent live | Such a pipe is live at once, and only a file is compared with the fleet's live water | Open. The best lead is to ask the craft about a pipe's first rows, as for a file |

A wrong gateway's first reports and repeated silences were not worked on.

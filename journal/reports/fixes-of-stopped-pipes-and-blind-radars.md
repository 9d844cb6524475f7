# Fixes of stopped pipes and blind radars

An independent model tested the fixes of `feed` and `discard` from df8bb7a7 to 58200fe8, on real fleets of three or four craft. "Before" is df8bb7a7, and 0.7.0 was not compared.
**Three fixes harmed input that had worked, and one older bug kept saved rows off the map.** All were mended within the hour, and tried again. No row was doubled that was not doubled before.

## Finds

| # | What happens | Before, and control | Cause | After its mend |
|---|---|---|---|---|
| 1 | Ctrl-C does not abort a piped file whose writer takes 3 s to exit. **101,832 of 259,200 rows are sent, with exit 0.** A radar's file also has a part sent, with exit 1. | None is sent, nor if the writer exits at once | 41171001: the silent last second passes for a live source. | None is sent (cdd7f103) |
| 2 | A live writer is stopped with its feeder in the first second, and all 40 rows are lost, with exit 1 (one run). | Not run before. All are saved if the stop comes after 3 s | A pipe that ends passes for a file. | All are saved (cdd7f103) |
| 3 | A patrol's log has its first fix after 40 minutes. **1,007 of 2,869 rows count in `other`,** and a lane is gone (one run). | 30 rows, and the gate reads 53 for 60. With all fixes it reads 59 | a0495b8b: rows without a fix lie outside the smaller disc. | 30 rows, and 53 (deee5de7) |
| 4 | A live radar has fixes every 30 s, or none for the last 24 s of each passage. **A thin lane reads 76 and 67,** as only a fifth of its time is watched. Every passage ended in the gap, which is the worst case. | 16 and 14. With all fixes it reads 18 | dce1a764: the radar stayed blind after the fix was back. | 16 and 15 (deee5de7) |
| 5 | A restored craft saves, and its discard returns. After its next restart, even a clean one, **its first batch counts in `other` for good** (4 of 4). | The same before. It passes if `keys` comes before the saves | The call that puts rows back has no rows and no watch, and `Packed.batch` divided by its rows on replay. | All are on the map, through two stops and two kills (02337357) |

Finds 1 and 2 break the promises for a file that is checked whole and for a stopped feeder, 3 and 5 that saved rows reach the map, and 4 that counts do not depend on how long a craft looked.

## Still open

- **New, and narrow.** Ctrl-C before a piped file has given 512 kB sends that part, and exits 0: 5,093 of 259,200 rows, in 2 runs of 2. Before, none was sent. Feeding it again doubled nothing. This is the price of mending find 2.
- **As before** (one run). With `--range-m`, a radar whose position comes from another host, without `--join-senders`, has all its targets skipped, and yet watches empty water for 419 s of 420. The feeder does warn.
  So the manual's "watches nothing while its targets cannot be placed" says too much.

## What held

- **Stopped pipes.** A named pipe's feeder was stopped 32 times within 1.6 s of its start, by either signal and sometimes twice. Lines of AIS or of a table were cut anywhere, and four times the craft was paused. All 1,324 rows counted once.
- **Plotters.** Repeats counted once when they were late, had no times, filled in for lost sentences, or outlasted the radar. Logs that the older code had fed, and a cut log, sent nothing again.
  Late repeats without times double their rows and not their vessels, as the account says. Two real radars keep their rows, and add up as before.
- **Files' watches,** on a lane of 60 an hour. A sensor that is off at both ends of a log gives 60, and 62 if the log grows, where it gave 34 and 36. Outages of 200 s give 61 from a growing file and 60 from a slow pipe, where they gave 47 and 37.
  Sparse fixes in traffic, and AIS that loses 85% of its reports, read as before.
- **Discards,** one run each. The fast clock and the blank craft are mended. Good rows stayed after a late discard and a lost disk, after a blank craft's discard, after two restores, and after an upgrade from 0.7.0. A withheld discard took effect when its craft returned.

## Verdicts on the tests

- The test of a pipe's first second waits for events and not for times, and its racing case is not strict. It ran as expected 5 times of 5 beside three fleets on three cores. The other new tests use no real clock, by reading.
- One case in `test_watching.py` now expects a gap of 200 s to be an outage. That is the fix itself, with the same tolerance and two new cases beside it.
- The test of a late first fix checked only a lane that was passed with fixes, and so missed find 3.

## Leads left

- A heading that is lost for the last 34 s of each passage gave 11 for 18, with all the time watched. It was not compared with the older code.
- Only read: `--dry-run` that is stopped in a pipe's first second prints none of what it took.
- Not run: the discard of 0.3.0, durations in a watch, plotters on a live source or with reused numbers, and radios.

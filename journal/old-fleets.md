# Measuring a fleet that is already old

**Problem.** A fleet spends its life old, and every benchmark was two minutes old. With age a step
shrinks, and a whole grows. In sixteen sectors of `fields12`, in bytes:

| Age | Step | Empty steps | Fine step | Whole | Difference over ten minutes |
|---|---|---|---|---|---|
| 1 to 2 minutes | 6.4 | 75% | 71 | 931 at 12 minutes | 926 |
| A day | 0.6 | 94% | 11 | 2,374 | 148 |

A day of true batches takes four minutes of one core for each craft: 20 hours for the fleet.

## Options

One sector after two hours, against a batch of 200 rows every second:

| Each vessel is measured every | Scans in a batch | Cells | Whole, B | Time to fold, s |
|---|---|---|---|---|
| 1 s: the truth | 1 | 110 | 1,191 | 17.7 |
| 5 s | 12 | 109 | 1,165 | 1.0 |
| 10 s | 1 | 110 | 1,234 | 3.4 |
| **10 s** | **6** | 114 | 1,241 | 1.0 |
| 20 s | 1 | 430 | 4,068 | 2.3 |
| 20 s | 3 | 491 | 4,598 | 1.1 |

Our first try was one scan a minute, since rows weigh as much as their gaps. It gave wholes of 19 to
21 kB after a day, fourteen times too large: somewhere between 10 and 20 s, tracks stop looking
straight. The cost of a fold is in its batches and not in its rows, so a batch holds a minute.

After a whole day, two sectors had wholes of 3,095 and 1,276 B this way, and 1,270 and 1,486 B with
a batch every second. So single sectors stray far, and the mean may be too large. That errs on the
hard side for a heal. No id is adopted while ageing, so adoptions come during the run.

## Giving the bodies to real craft

`bench --age` writes each craft's ledger and checkpoint through the production classes, with the
nearest three as keepers. The fleet then boots as after a power cut, and each craft claims its stream.
Feeding the day through the API would have needed no such knowledge, but would take an hour.

A first run at 300 craft ended in no figure. A fleet that holds back states no totals, so the oracle
began from zero and waited for sums that could never match. It is now given those of the aged bodies.

## Later

The cause of the large wholes was no wandering of tracks: [cells split by chance](what-a-patrol-costs.md). A standing day-old whole now takes 1,490 B, as the two true days did.

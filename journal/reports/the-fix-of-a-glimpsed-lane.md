# The fix of a glimpsed lane

An independent model tested 3fe7ccdb, which leaves scraps out of the passes that a group needs. It used real fleets of four craft, and the model alone for leads.
"Before" is df8bb7a7. **The change cures the lane that it was made for, but it also moves the listing both ways.** Neither find is in 0.7.0.
It was then replaced by a2e94cf1, which has neither: see [the last section](#the-second-fix). Until there, "now" is 3fe7ccdb.

## Finds

Each was sent through the Python client to a fresh fleet, settled, and read with `period=all` and for the present. The totals were exact.

| What is sent | Now | Before, and 0.7.0 |
|---|---|---|
| The first 49 minutes of New York's hour, a quarter of the area to each craft | A pattern of 9 rows, which are 8 of one vessel and 1 of another (2 of 2) | Not listed |
| Its first 22 minutes, at one craft | A pattern of 15 rows: a piece of 13, and two lone rows (2 of 2) | Not listed |
| Six vessels of like course that a busy craft saw twice each in two hours, and two rows of a seventh at a fresh craft | A pattern of 14 rows. None without the last two rows | Not listed |
| A lane of 8 km and 165 rows, of which seven vessels each sail about half in over two hours. A second, busy craft adds 18 rows of them | No pattern, also with another seed. Listed without the 18 rows | Listed, with all 183 rows |

**1. Too few vessels are listed,** where the manual says that it takes about six. A scrap no longer raises `needed`, but still gives its evidence, track and length.
A lone AIS row counts as four to six vessels there, by its passes. So one young vessel sets the bar for a group that is mostly scraps.
On the model alone, 7 of 240 maps of New York's hour differ, one for each minute on four grids. All have extra patterns, of 9 to 33 rows, and at the hour's end the lists are the same.

**2. A glimpse unlists a thin, ripe lane.** A scrap is presumed to need 3 passes, and a ripe piece needs 4. Leaving the scrap out raises their mean from 3.5 to 4.
The glimpse also takes the lane's passes just below 4, probably through its length. Only lanes near that bar are hit: 58 of 176 that were made to lie there, on the model alone.

## A narrower rule

Leave the scraps out only if the group's other pieces have six vessels and twice `FEW_ROWS` rows, and take the lower of that `needed` and the old one.
This was tried on the model alone, on the cases that led to it, and not with the suite.

| | Before | Now | Narrower |
|---|---|---|---|
| Splits of the young lane that lose rows, of 70 | 10 | 0 | 0 |
| Those maps of New York with extra patterns, of 5 | 0 | 5 | 0 |
| Sets of glimpses that are listed, of 30 | 0 | 17 | 0 |
| Thin lanes that are not listed, of 40 | 8 | 21 | 8 |

## What held

- **The test that failed now and then** passed twice as it is, and nine times with one craft starting up to 8 s late and the lane beginning up to 2 s before its craft's kill. Five of those nine split the lane between two craft, and each listed its 160 rows.
- **150 splits of that lane,** on the model alone: among up to four craft, by scan and by vessel, in and out of order, as single scans and as whole backlogs. All its rows were listed each time. The old rule failed 19.
- **Clutter and vessels on courses of their own.** The old and the new rule gave the same lists in 110 maps with false returns, and in 97 worlds of vessels with uniform courses. Some of those with hundreds of brief tracks list chance patterns under both.

## Verdicts

- The new test is sound, and has no clock or chance in it. Two of its eight cases fail under the old rule: `[45-1]` and `[45-2]`. No other test was changed.
- The old failure should not return by that test's timing. Its 160 rows would need nine pieces for all to be scraps, and any other piece is about a minute old, so it needs next to no passes.
- The comment on `scrap` says that `travel_m` is only presumed. It is only a floor: a scrap that is two hours old has its own, which is now dropped too.

## Leads left

- New York's week, and the measured figures for patterns, were not compared under the two rules.
- In disorder a ripe piece needs 8 passes and a scrap 3, so the second find may reach further in a harbour. New York's hour did not show it.
- Only settled maps were compared, not those of coarse bodies.

## The second fix

a2e94cf1 lists a group if it passes with its scraps, or without them. **It cures the lane and both finds, and nothing that is new with it was found wrong.**

**What is still wrong, as it was before.** A young lane that needs its scraps to pass is still unlisted by them.
One craft has six of its eight vessels for 20 s, and a busy craft has two scans of the other two. No pattern is listed. If the second craft is idle, all 124 rows are.
So it is with five and three. Both were shown once on a real fleet, now and before. On the model alone, five scans are enough.
The test that failed should not meet this, since each of its scans has all eight vessels.

| Check | Result |
|---|---|
| The four cases above, on real fleets | The same patterns as before 3fe7ccdb |
| Four splits on real fleets, two of them 152 and 8 | All 160 rows listed. Before, no pattern |
| The test that failed, with craft 1 starting late | 6 of 6 pass, each with the lane at two craft |
| 206 splits, on the model alone | None loses a row. The old rule fails 23 |
| 165 sets of glimpses, 196 thin lanes, 217 worlds of brief tracks, and 240 maps of New York's hour, likewise | The same lists as the old rule |
| New York's first two days on 4 and 25 squares, from fine and coarse bodies, likewise | 21 of 348 maps have extra patterns, of 51 to 222 rows, and none lacks one. The six that were opened each have a piece of six vessels or more, and at most one scrap, of one row |

- By reading, it cannot unlist what the old rule listed: the first reading is the old rule, and more listed groups only thin the crowd.
- Its comment says a little more than it does. A scrap still counts in its stream's crowd and in the grouping.
- Its new test has no clock or chance in it, and all three cases fail under 3fe7ccdb.
- The measured figures for patterns were not run again. On many craft, New York's may have moved slightly.

# Three rules for guessed watches, and the rest in the margin

## The problem

A count is vessel time over watched time. Where no sensor states its watch, the reader must guess it. By 0.8.0 those guesses had grown to turns, kin, reliefs, refuted lulls, sampled sightings and strengths, and each mend had opened another case. 35 rows of the known issues were wrong counts.

The sweep could not see most of them, since all its sensors stated their watch. Nor had anyone run the plainest case: craft that state no watch, in sectors that overlap. It read 1.5 times the vessels after 400 s, and 58 for 40 on real craft. The sightings that should have shown the overlap were too few.

## The options

A design study measured these, on 120 seeds of the sweep from 170000. The figures are the answers that are over a quarter off.

| Reader | All time | The present | `at` |
|---|---|---|---|
| 0.8.0 | 0.7% | 2.4% | 2.4% |
| No watch is ever merged or rounded | 0.6% | 2.4% | 1.5% |
| Each cell carries the watched time at its own rows | 0.1% | 1.9% | 1.9% |
| 0.8.0, without weighing kinds of sensor | 0.6% | 1.3% | 1.8% |
| **Three rules** | 0.6% | 1.3% | 2.0% |

**A cell with its own watched time** was the favourite, and the wrong guess. It gained nothing on patrols, and by their causes it could reach only seven of the 35 rows. Most of the others are two histories that give the same rows: a dead station or a closed lane, one lane seen twice or tugs with barges. No exact bookkeeping decides those. A raster of exposure would have cost 1.4 bytes a second in a patrol's first hour, for as little.

**Believing every clock** saved 416 lines. But 19 of 30 mixes with a wrong clock were then misread, for 6, and seven fell outside their margins. [The patch](patches/believe-every-clock.patch) has it.

**Dropping the rule for a fleet's outage** made thin traffic read under a third, so it stayed.

## The choice

The figure follows three rules, which [the manual](../docs/model.md) states. What the deleted guesses tried to decide is now a *reading*, and the margin holds every reading. The promise is the margin. Bodies did not change.

On 120 seeds from 172000 with sensors that say less, answers that were over a quarter off and outside their margin fell from 2.5% to 0.6%. Overlapping sectors read 0.997 for 1.557, and discs 1.017 for 1.476. The study's first margins held only 91%, until they allowed for a day's silence and for each source alone.

These readings were added afterwards, each for a case that missed.

| Reading | The miss |
|---|---|
| A caller that says nothing is two sensors | 20 for 10, and the worst seed of 56. It takes the low edge of a plain fleet from 0.77 to 0.39, which is the dearest of these. [Pairing tracks](twin-tracks.md) had failed, and nothing else in a batch names its sensor |
| A mover that says nothing has 1.75 times its vessels | Busy points' margins held 90% for all time and 77% for the present. A factor of 1.5 gave 99% and 89% |
| A point at the rim of a guessed watch had less of it | Such patrols' margins held 91% on the test's two seeds. They now hold 98% on eight fresh ones |
| A radar that may be in standby watched only while it had traffic, less a pause a day | Nightly standby gave 10.7 to 24.7, for 30 |
| A relief and the caller before it watched each other's boxes | A lane that opened after the relief gave 8.0 to 26.5, for 6.7 |
| In one hour of the day, the guessed watch was the only one | A sparse night's file read 14 times too high |
| AIS has heard what another sensor has in no pattern | 1.35 to 1.45, on seed 121162. We first took it for too great a discount, and halving that changed nothing. A slow radar's half of the lane was unlisted, so it was weighed as traffic that AIS cannot hear |

On 200 fresh seeds from 175000, 0.9% of answers were wrong. The third and the last of those readings came after that run, from other seeds, and made it 0.8%. [Accuracy](../docs/accuracy.md) has the table.
In the harbours whose sensors all state their watch, zones' and gates' median widths are within 0.5% of what 0.8.0's reader gives on the same bodies.

## What it costs

**Craft that share a lane's vessels out, and state no watch, read half.** That was 15 tests, which now assert the margin. None was won back, and these ways were weighed but not run.

- The sightings could stay, with the opposite default. That is the deleted guess again, with its 190 lines and its bytes.
- Two streams' cells are nearly equal if they saw the same vessels. But regular traffic that is dealt out in turn is just as equal, and a published weight may lag by more than the difference.
- The busiest source could stand for all. That mends three or four of the 15, and lets any glimpse raise a long watch.

**A relief no longer watches lanes outside its own box.** Of six such tests, two were won back: a relief watches its small box for the caller before it, as a point's `watched_s` already said. Without that, a closed lane stayed active for good. The other four assert the margin. One stored body of 0.6.0 reads 3.6 for a closed lane, where that release read 2.5.

**Margins are wide where watches are guessed:** about twice the truth, for 0.6 to 1.4. [Later work](what-rows-show-of-a-watch.md) dropped the histories that the rows refute.

## Rims and cracks

The first version probed each cell at least 57 m from its middle, so that rounding could not put all its probes outside its own water. A glimpse of one vessel near a rim then had a probe that only the glimpse had watched, and the harmonic mean counted it whole. An old lane rose by 11%, for 5.5% in 0.8.0.
Such a widened probe is now ignored if it has under a fifth of the others' watch, and rims are seen across the edges of tiles. All twelve lanes of that test rise by under 5%. The two changes were not scored apart.

Rounding leaves a hairline between two sectors, which was "not watched" in mid-lane. A point now counts as watched if the points 28 m to either side are.

## The time of a read

These are milliseconds of processor time for the pattern list of 300 craft, after a second's changes, without the join. Each was run three times in turn with 0.8.0, on a busy machine. The margins' time is that of the first read of a map.

| Fleet | 0.8.0 | Now | Its margins | The whole read with a point: 0.8.0; now |
|---|---|---|---|---|
| Patrols, an hour old | 417 to 527 | 139 to 166 | 11 to 12 | 527 to 657; 268 to 314 |
| Standing, with watches | 124 to 141 | 76 to 84 | 10 to 11 | 290 to 314; 251 to 275 |
| Standing, without | 52 to 55 | 78 to 83 | 41 to 42 | 220 to 231; **292 to 301** |

The last row is a loss. The figures that follow are single runs under a profiler. The first version took 397 ms there, and 116 more for margins. Grouping the points that the same stations see, before any other work, took that to 104 and 52 with equal answers. What is left is spread evenly over some twenty steps.
Most of the patrols' gain is from no longer looking for cracks among all streams' stays. For standing craft, testing all outlines in one pass, and sorting few points into no tiles, took the list from 211 to about 85, and keeping a stream's geometry while its water stays the same took off about ten more.

In a fleet's first 40 s the join dominates. There `benchmarks/fuse_cost.py` gives 157 ms for 165 among standing craft, and 39 for 42 among patrols, in one run each, with margins only on the new side.

# Counting vessels, however they were observed

Testers found some sixty ways in which 0.7.0 miscounted traffic with no fault at all. [A row's weight](what-a-row-stands-for.md) and [each route's hours](each-routes-hours.md) have the two main changes. This entry has the scores of the whole.

## The latest scores

Nothing was tuned on these seeds. **The sweep meets its aim on the 200 from 161000, but no change since the next section's miss was aimed at it.** So the difference is the seeds'.

| When | Fair answers | Over a quarter off | Median error | Margins that hold | Over a quarter off, of both sets of seeds |
|---|---|---|---|---|---|
| All time | 2,207 | 0.4% | 2.6% | 99.6% | 0.9% |
| The present | 1,029 | 1.4% | 5.8% | 100% | 2.5% |
| `at` | 5,196 | 2.1% | 3.8% | 99.8% | 2.6% |

The worst seeds are 161042 and 161124, with six such answers each.

| Beside 0.7.0, once each | 0.7.0 | Now |
|---|---|---|
| 29 standing kinds, seeds 161000 to 161002: exact worlds of 87; RMSE; a step | 79; 0.133; 3.2 B | 79; 0.133; 3.2 B |
| `radar`, the only kind that is over 0.001 worse: exact worlds; RMSE | 2; 0.122 | 3; **0.125** |
| Its worst world, 161002: RMSE; `vessels` | 0.126; 0.74 | **0.164**; 0.80 |
| `harbour`: exact worlds; RMSE | 2; 0.485 | **1**; 0.476 |
| Worlds whose `vessels` is within a tenth, of 75 | 72 | 73 |
| `patrol`, `overlap` and `roam`, all exact: density's error over the counter's | 1.47, 1.19, 1.77 | **1.55**, **1.22**, 1.40 |
| Their RMSE | 0.155, 0.096, 0.130 | 0.154, 0.096, 0.132 |

The last two rows are of six craft for 3,000 s, on seed 161000. `harbour` has now lost an exact world on both sets of seeds, though it gained one on twelve earlier seeds. Neither it nor `radar` was traced. New York was not scored again.
The sweep and 52 of the standing worlds ran before the two last fixes, which are of discards. Six of those worlds and twelve of the sweep's seeds were run again after them, and gave the same figures.

After the fixes of [the listing](bugs/a-glimpse-unlisted-a-young-lane.md) and [of rims](bugs/a-young-lane-at-a-rim-reads-high.md), we scored the seeds from 162000 in the same way.

| | 0.7.0 | Now |
|---|---|---|
| 29 standing kinds, three seeds: exact worlds of 87; RMSE | 78; 0.135 | 78; **0.136** |
| [`radar`](bugs/noisy-radars-lose-their-tracks.md): RMSE | 0.144 | **0.198** |
| `patrol`, `overlap` and `roam`, all exact: density's error over the counter's | 1.50, 1.71, 1.56 | **1.54, 1.72, 1.60** |
| The sweep, 100 seeds: over a quarter off for all time, the present and `at` | | 0.4%, 2.6%, 2.8% |

## The third sweep

**The sweep misses its aim of 3% on 200 fresh seeds from 160000.** Over a quarter off are 1.4% of 2,110 answers for all time, 3.6% of 1,003 for the present, and 3.1% of 5,076 with `at`. Margins hold 98.5% or more.
Its 16 worst seeds are as bad when the same bodies are fused by the code of the next section, so that section's figures were partly luck. Most of those seeds have a patrol. They were not traced.

| Beside 0.7.0, once each | 0.7.0 | Now |
|---|---|---|
| 29 standing kinds, seeds 160000 to 160002: exact worlds of 87; RMSE; a step | 79; 0.141; 3.3 B | **78**; 0.141; 3.3 B |
| RMSE of `radar`, the only kind that is over 0.002 worse; of `untracked` | 0.156; 0.110 | **0.178**; 0.104 |
| `harbour`: exact worlds; RMSE | 3; 0.322 | 2; 0.324 |
| Worlds whose `vessels` is within a tenth, of 75 | 71 | 73 |
| `patrol`, `overlap` and `roam`, 12 craft, all exact: density's error over the counter's | 1.63, 1.65, 1.76 | 1.47, 1.50, 1.37 |
| New York, split 160000. Gates: median error; bias; margins that hold | 10.2%; -6.1%; 87% | 10.6%; -6.4%; 87% |
| Zones: the same | 3.3%; +2.7%; 99% | 2.8%; +2.5%; 99% |
| Forecasts at 10 and 20 minutes | 644 and 1,446 m | 615 and 1,468 m |

All were scored at 083c38e0, so before [twin tracks](twin-tracks.md) and two other rules for sensors without a watch were taken back or narrowed. The sweep's bodies were learned at b8c5def5. The error of `radar` was not traced either.

## The second sweep

These follow [the mends for `at`](each-routes-hours.md#bringing-at-under-3). The sweep is `python benchmarks/counting.py 121000 200`, and nothing was tuned on those seeds. Its bodies were learned before the mend for late scans, and before turns were kept to crowds.

| When | Fair answers | Over a quarter off | Median error | Margins that hold |
|---|---|---|---|---|
| All time | 2,260 | 0.6% | 2.5% | 99.5% |
| The present | 1,004 | 1.5% | 5.1% | 99.8% |
| `at` | 5,486 | 2.6% | 4.1% | 99.9% |

Release 0.7.0 ran on the seeds whose sensors all stand. Its figures are in brackets.

| When | Width, one sensor (48 seeds) | Over a quarter off | Width, up to three (82 seeds) |
|---|---|---|---|
| All time | 0.44 (0.44) | 0% (10%) | **0.46** (0.44) |
| The present | 1.00 (1.03) | 0% (9%) | 1.01 (1.01) |
| `at` | 1.39 (1.38) | 1.5% (53%) | 1.40 (1.54) |

Several sensors' margins are wider on purpose, since 0.7.0 took each one's passes for new vessels.

| Beside 0.7.0, once each | 0.7.0 | Now |
|---|---|---|
| 29 standing kinds, seeds 121001 to 121003: exact worlds; RMSE; a step | 82; 0.130; 3.2 B | 82; 0.130; 3.2 B |
| RMSE of `harbour`, the only kind that is over 0.001 worse | 0.408 | **0.442** |
| `vessels` of `radar`; of `untracked` | 0.80 to 0.92; 0.93 | 0.84 to 0.94; 0.97 |
| `patrol`, `overlap` and `roam`, seed 121001, all exact: RMSE | 0.083, 0.068, 0.095 | 0.083, 0.068, 0.094 |
| Their density's error, over the counter's | 1.29, 1.46, 1.46 | 1.30, 1.49, 1.35 |
| New York, split 121000. Gates: median error; bias; margins that hold | 9.7%; -6.2%; 94% | 9.6%; -6.4%; 94% |
| Zones: the same | 3.5%; +3.1%; 98% | 3.4%; +2.7%; 98% |
| Forecasts at 10 and 20 minutes | 721 and 1,523 m | 738 and 1,504 m |
| On busy cores: a fold; a warm fuse in `patrol` | 4.1 ms; 29 ms | 4.6 ms; **64 ms** |

## The first sweep

`python benchmarks/counting.py 120000 200` draws two or three lanes with timetables, moored vessels, and one to three sensors of any kind, pace, water, movement, shift and order. It runs for hours or for days, with restarts.
An answer is *fair* if a central count of the same batches is within a tenth. The aim was that at most 3% of those be over a quarter off, and that 93% of margins hold. Nothing was tuned on these seeds. **The aim is missed for `at`, and just missed for the present.**

| When | Fair answers | Over a quarter off | Median error | Margins that hold |
|---|---|---|---|---|
| All time | 2,190 | 1.7% | 2.8% | 98.6% |
| The present | 1,040 | **3.3%** | 5.6% | 100.0% |
| `at` | 5,025 | **6.5%** | 5.0% | 99.6% |

Release 0.7.0 ran on the first 30 of them. A width is the median margin, over the truth, of all sensors. Those that stand were not taken apart.

| When | Over a quarter off, 0.7.0 | Now | Margins that hold, 0.7.0 | Now | Width, 0.7.0 | Now |
|---|---|---|---|---|---|---|
| All time | 15.8% | 3.1% | 84.5% | 97.3% | 0.49 | 0.47 |
| The present | 13.0% | 0.9% | 98.3% | 100% | 1.07 | 1.02 |
| `at` | 75.3% | 7.6% | 81.4% | 100% | 1.94 | 1.41 |

The four worst seeds for all time had AIS on a shift beside a radar, and 120006 was worse than in 0.7.0. Hours with next to no vessels had made the radar seem to miss four in five. The hours may now only explain a difference away.
The same bodies then give 0.6%, 2.6% and **4.5%**, and over 99% of margins hold. Those figures are no longer of fresh seeds.

Every sensor of the sweep states its watch, and every vessel has AIS.

## Beside 0.7.0

`benchmarks/kinds.py` ran the 29 kinds whose craft stand, on one seed, 120000. Both have 28 exact worlds, an RMSE of 0.129 m/s, and steps of 3.3 B. No kind's RMSE differs by over 0.002. The kinds that move were not run.

`wakemap score --file FILE --gates --forecast --seed 120000` ran on New York's week, once each, on busy cores.

| | 0.7.0 | Now |
|---|---|---|
| Gates: median error; bias; margins that hold | 9.9%; -4.3%; 91% | 10.0%; -5.0%; 92% |
| Zones: the same | 3.3%; +2.8%; 97% | 3.0%; +2.5%; 99% |
| Forecasts: median error at 20 minutes; in the 90% region | 1,725 m; 90% | 1,726 m; 90% |
| Seconds for 1,000 forecasts | 0.61 | **2.11** |

All these scores predate the change for [crowded lanes](bugs/radar-counts-too-few.md) and the mends below.

## What the changes broke

An independent model that read them found six new bugs on real craft. Each has a test in `tests/model/`.

| What happened | Cause | Mend |
|---|---|---|
| With 460 sources of squares, all later rows went to `other` | A stay for each source overflowed the body | They get only the room that squares leave |
| Six boats after a quiet watch read 5.95 for 0.67 | One full scan was believed to be a long look | Only up to 30 s, and of a source with no known gap |
| Seconds that were stated of two overlapping sets of squares counted twice | Time was new to each set | It is new to each square |
| After an upgrade, a day's watch was spread over the night | Old stays have no timetable | They start from their stream's hours |
| A moving radar that followed one target at 1 Hz read 6 for 60 | That target set how soon a vessel counts as missed | It is at least the batch's watch, up to 30 s, as it was |
| After 200 days, a day sensor without a watch read 90 for 24 | Its merged days were spread evenly | Their gaps lie where its stream's do |

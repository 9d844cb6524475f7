# Counting vessels, however they were observed

Testers found some sixty ways in which 0.7.0 miscounted traffic with no fault at all. [A row's weight](what-a-row-stands-for.md) and [each route's hours](each-routes-hours.md) have the two main changes. This entry has the scores of the whole.

## The sweep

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

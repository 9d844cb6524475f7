# Which patterns are offered at a point, and where none is

**Problem.** In `uneven` the RMSE was up to 8.6 times the central GP's, and a handful of rows in 28,000
made all of the excess: the vessel's own pattern was not offered, so it was held against another, 4 to
12 m/s away. Listing those rows showed two causes.

| Cause | Nearest cell of its own | True share |
|---|---|---|
| A thin field crosses a dense lane, and falls under the least share of 0.001 | 200 to 700 m | 0.001 to 0.009 |
| A young, broad field has a gap between its tracks, where the footprints' tails are tiny | 1.5 to 3.2 km | 0.02 to 1 |

The second is a wrong answer, not a cut-off: a pattern with a tenth of the traffic was given none.

## Options

Each was scored on the same stored bodies: 12 worlds of 300 craft on seeds 1 to 4, and five New York
runs. RMSE is the geometric mean over worlds, and *nats* the mean log density of a fresh row.

| Option | RMSE, m/s | Nats | Candidates a point in New York |
|---|---|---|---|
| As released | 0.131 | -1.879 | 8.6 |
| Least share 0.0001 | 0.115 | -1.878 | 11.4 |
| Least share 0.00001 | 0.102 | -1.878 | 13.5 |
| 0.0001, and footprints that reach one cell further | 0.112 | -1.870 | 11.8 |
| 0.001, and an even density from the 4,096 m nodes | 0.113 | -1.868 | 8.6 |
| 0.0001, and an even density from the 2,048 m nodes | 0.114 | -1.872 | 11.5 |
| 0.0001, and an even density from the 4,096 m nodes | 0.101 | -1.868 | 11.6 |
| **The same, three times as strong** | 0.101 | -1.861 | 11.7 |
| That density, 0.001, but any share where the pattern has a cell close by | 0.103 | -1.861 | 11.3 |

A lower cut-off alone mends the score and not the answer: the log density stays where it was. The even
density mends both. It is the window's mean density, times a share that follows how well the pattern
fills the window, which the nodes already measured to blur the footprints.

At first it was added to the footprints, which would count a broad pattern twice against a lane. As a
mixture, the shares' total variation from the true ones was 0.077 with none, 0.067 with at most 40%,
and 0.062 with 70%, over 17 worlds. 85% gained no more.

## Result

The released learner and join, with the released posterior and then that of 5bb7cbb. Seeds 301 and 303
took no part in the choice.

| RMSE, m/s | Before | After |
|---|---|---|
| `uneven`, 301 and 303 | 0.422, 0.386 | 0.058, 0.082 |
| `rare`, 301 and 303 | 0.123, 0.161 | 0.066, 0.161 |
| `harbour`, 301 | 0.265 | 0.123 |
| `fields`, `fields12`, `clutter`, 301 | 0.194, 0.154, 0.106 | 0.157, 0.145, 0.083 |
| `lanes`, `mixed`, `narrow`, 301 | 0.066, 0.097, 0.096 | The same |

| Mean | 11 worlds above | 24 worlds on seeds 1 to 6 |
|---|---|---|
| Nats | -1.649 to -1.625 | -1.715 to -1.701 |
| Shares' total variation | 0.081 to 0.060 | 0.080 to 0.065 |
| Coverage of `cov`, of `mean_cov` | 0.959, 0.992: unchanged | 0.961, 0.993: unchanged |
| New York's nats, over 2 and 5 runs | -4.336 to -4.335 | -4.508 to -4.505 |

Two of the 35 worlds got worse: `forks` on seed 1, from 0.070 to 0.079, and `uneven` on seed 6, from
0.321 to 0.346. Probably a pattern is now offered at the edge of its data, where a neighbour that
shares its course was the better guess. New York's lists are 38% longer, by candidates under 0.001.

## Land

A craft may be given a coastline to draw. Masking answers by it was weighed, and not built.

- The file is an option of one craft. Equal digests promise equal answers, and a digest covers only the
  summaries. The coastline would have to be fixed when the fleet is made, like its area, and could
  never be corrected.
- A coarse coastline puts berths and creeks on land, so it would remove answers where vessels were
  measured. It may also be lines, which have no inside.

What the data can say is where no vessel has been. The edge of known water was a distance from a
centroid, and a limit on the footprint's quadratic form. New York at 30 craft, seed 1; 405 km² lie
within 300 m of some report of the week:

| Edge | Form | Answered, km² | Of that, over 1 km from any report | Test rows with no answer | Nats |
|---|---|---|---|---|---|
| 300 m + 1.25 cells, as released | 40 | 849 | 118 | 0.6% | -4.608 |
| **The same** | **10** | 796 | 88 | 0.8% | -4.605 |
| The same | 5 | 731 | 58 | 1.4% | -4.595 |
| 200 m + 1 cell | 5 | 648 | 15 | 1.8% | -4.591 |
| 150 m + 0.75 cell | 5 | 555 | 0 | 2.5% | -4.585 |

The log density rises as the edge comes in, so the answers out there were worse than the score's
background. So 200 m + 1 cell was tried (00f457e): at 300 craft it left at most 0.12% of a world's rows
unanswered. That was the wrong test. With 20 craft over 40 km, tracks are sparse, and it left 3.5 to 5%
of `lanes` and `fields12` unanswered, against 0.6 to 1.6% before and a target of 2%. A lone track beside
a shore looks just like one in open water. Only the form's limit of 10 was kept, which costs those
worlds 0.1% at most. Land near traffic still gets answers.

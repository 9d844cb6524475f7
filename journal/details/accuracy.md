# Accuracy: the method, and the runs behind the manual

[The manual](../../docs/accuracy.md) has the main figures. These are single runs with no network unless they say otherwise, on seeds outside the fit.

```sh
python benchmarks/kinds.py now.jsonl --seed 114101 --seed 114102 --seed 114103    # every kind
wakemap score offsets biased --seed 9501
wakemap score birth --fleet --real-time    # real craft, asked over HTTP
wakemap score --file new_york_2020-12-01_to_07.csv.gz --centre -74.033,40.64 --craft 30 \
    --seed 901 --daily --waterway Narrows -74.0447,40.6066
```

`--help` lists the kinds of world. `--file` needs the `dev` extra.

## Worlds

The first command, on 29 kinds at 30 craft for 200 s. The manual has [a later run](../swaps-and-slices.md#scored-for-the-release), on other seeds.

| Exact sets of 87 | RMSE, m/s, geometric mean | ARI | cov 0.92 to 0.98 | mean 0.85 or more | Step, B |
|---|---|---|---|---|---|
| 79 | 0.133 | 0.979 | 79 | 87 | 3.3 |

That misses the target of 80 exact sets. Of the 757 true patterns, 743 were matched. No world of `many` was exact. The count moves by about five with the seeds.
Of the 75 worlds whose counts are scored, 70 have `vessels` within 10% of the truth. It is 15 to 20% low in all three of `slow`, and 12% low in one each of `untracked` and `radar`.
Density's error is 1.02 times [a central counter's](#craft-that-move) at the median, and 1.47 at most.
With `--kind patrol --kind overlap --kind roam`, whose craft move, all nine sets of seeds 81201 to 81203 were exact in an earlier run, and the RMSE was 0.121 m/s.

In the second (on 0.5.0), 300 craft run for 300 s, and vessels or sensors keep their errors. The RMSE is 0.157 and
0.103 m/s (central: 0.088 and 0.083), and *mean* is 0.98 and 0.99.

Lanes that open at once were listed in 2 to 7 s (on 0.5.0). Wrong sets have [known causes](model.md#limits).

About 4,000 fresh vessels are each measured seven times in two minutes: a *pass*. It goes to the
pattern whose candidates make it likeliest.

| Figure | Meaning |
|---|---|
| Exact set | Each true pattern has its own listed partner, with 80% recall and precision, and no other is listed. Passes that the true fields cannot decide are left out |
| ARI | The adjusted Rand index of the passes' patterns |
| RMSE | The error in the mean velocity. *Central* is a Gaussian process for each pattern, fitted to all rows with their true labels and tuned against the truth |
| cov, mean | The shares of measured velocities, and of true means, within their 95% regions |

## Craft that move

```sh
wakemap score patrol overlap roam --fleet --craft 30 --seconds 4500 --set scan_s=5 --no-central \
    --seed 61201 --seed 61202 --seed 61203
```

Craft fly at 15 m/s from a dock to a sector, patrol it, and return. A cycle lasts 4,500 s, of which they are off for a third.
In `patrol` each keeps its sector and sees 1.8 km. In `overlap` it sees 3.5 km, and in `roam` it has a new sector at each sortie.

These are single runs of 30 real craft on 12.6 km square, on seeds that nothing was tuned on. Each sensor scans once in five
seconds. The targets are `vessels` within 10% of the truth, and a density whose error is at most 1.5 times a central counter's. Misses are bold.

| World, seed | Exact set | RMSE, m/s | `vessels` over the truth | The same, now | Density's error | The counter's | Ratio |
|---|---|---|---|---|---|---|---|
| `patrol`, 61201 | yes | 0.053 | 0.99 | 0.98 | 0.12 | 0.10 | 1.15 |
| `patrol`, 61202 | yes | 0.056 | 0.99 | 1.01 | 0.12 | 0.10 | 1.25 |
| `patrol`, 61203 | yes | 0.067 | 0.99 | 0.97 | 0.10 | 0.09 | 1.12 |
| `overlap`, 61201 | yes | 0.094 | 0.99 | 0.99 | 0.11 | 0.08 | 1.37 |
| `overlap`, 61202 | yes | 0.060 | 0.98 | 0.96 | 0.14 | 0.10 | 1.38 |
| `overlap`, 61203 | yes | 0.060 | 0.98 | 1.00 | 0.11 | 0.07 | **1.53** |
| `roam`, 61201 | yes | 0.095 | 0.99 | 1.00 | 0.10 | 0.09 | 1.20 |
| `roam`, 61202 | yes | 0.050 | 1.01 | 1.01 | 0.12 | 0.12 | 0.94 |
| `roam`, 61203 | yes | 0.073 | 1.00 | 1.00 | 0.11 | 0.08 | 1.26 |

The table predates the present weight of a track's first row, which took a tenth off the ratio in the one world that was run both ways. With it, and without `--fleet`, `overlap` gives 1.19, 1.18 and 1.23 on seeds 111101 to 111103, once settled.
The newest runs, of seeds 114101 and 114102, are without `--fleet` and not settled. `vessels` is 1.00 to 1.01 of the truth. The ratios are 1.43 and 1.24 for `patrol`, 1.45 and 1.20 for `overlap`, and **1.65** and 1.39 for `roam`, whose second set was **not exact**.

The truth is the density that the vessels keep to on average, in the water that some craft has seen. The counter is told where every
vessel in sight is, and divides by watched time in squares of 500 m. An error is the RMS over those squares, over the mean density, with `period=all`.
The counter's error falls as a run goes on, and the map's smoothing stays, so the ratio is higher in a longer run.

`--set silent=0.5` has half of the sensors say nothing of what they watched, and `--set stated_range=1.2` has all overstate their range by a fifth.

## A file

The fleet learns from 70% of the vessels, and is asked with `period=all`. The New York week is no
unseen test: the [join](../routes.md) was fitted to it, and the parts' constants were set with it in
view. At 30 craft (`--seed 901`, on 0.4.0):

| Fed | Listed | Stays | Sails | Apart | Ids kept, days 2 to 7 |
|---|---|---|---|---|---|
| At once | 0.97 | 0.60 | 0.79 | 0.002 | |
| `--daily` | 0.98 | 0.67 | 0.75 | 0.006 | 0.81 to 0.86 |

`benchmarks/routes.py` loads all vessels, and lists 31 to 44 patterns. Identical loads agree, unless overloaded. Against 12 craft,
30 have an adjusted Rand index of 0.62. Of 14 directions of waterways, 12 or 13 are their own pattern.

| Figure | The share of |
|---|---|
| Listed | All track, that is in a pattern |
| Stays | A voyage, that is in its main pattern. A voyage is 2 km or more between stops |
| Sails | That pattern, that the voyage passes within 1 km of |
| Apart | Listed track, that a 1 km gap cuts off from its pattern's main stretch |
| Ids kept | The rows with an id, that have the same one a day later |

On seeds 81201 to 81203, the other vessels' velocities have a mean log density of -4.11 nats at 30 craft. In earlier runs it was **0.41 nats** above the best per-cell Gaussian
mixture's with 30 craft, and **0.42** with 300 (on 0.4.0; seeds 301 to 305, not all unseen). That
yardstick is the best of 1,920 settings on the test rows. Both sides give 1%, and all unanswered rows, to one
mixture of all traffic. [Other harbours](../real-traffic.md#result) gain less.

## Forecasts, matches, gates and zones

`wakemap score --file FILE --forecast --gates` teaches nine real craft 70% of a file's vessels. It asks about the other vessels, and holds gates and zones
against a count of the rows that were taught. These are the means of five such splits of the New York week.

| Forecast, minutes ahead | 2 | 5 | 10 | 20 |
|---|---|---|---|---|
| Median error | 79 m | 277 m | 760 m | 1,778 m |
| Over dead reckoning's | 0.49 | 0.41 | 0.43 | 0.41 |
| Over that of a central search of all the raw rows | 1.12 | 1.44 | 1.73 | 1.88 |

| Figure | Mean | Range of the splits | Target |
|---|---|---|---|
| Error at ten minutes, over dead reckoning's | 0.43 | 0.31 to 0.54 | At most 0.45 |
| True places in the 90% region | 90% | 88 to 93% | 85 to 94% |
| A call for one vessel, on two busy server cores | 9 ms | 7 to 13 ms | 30 ms |
| A call for 1,000 | 0.73 s | 0.53 to 0.95 s | 1 s |
| Ordinary voyages that are ever rarer than 0.01 | 1.4% | 0.3 to 3.2% | At most 3% |
| Real tracks found when they are sailed backwards | 0% | | |
| When twice as fast; 1 km aside; stopped | 27%; 27%; 24% | 16 to 44% | |
| Median error of each direction, at gates with 100 crossings | 10.7% | 9.9 to 11.5% | At most 12% |
| Gates' margins, of 29% each way, that hold the truth | 91% | 88 to 94% | At least 80% |
| Median error of zones with two vessel-hours | 3.9% | 3.3 to 4.5% | At most 10% |
| Zones' margins, of 22% each way, that hold the truth | 99% | 98 to 100% | At least 80% |
| With `--hours`: the error of `at` on held-out days, over the long run's | 0.57 | | At most 0.65 |

**Gates count too few where reports are sparse.** New York's read 6% low. Within 300 m of a berth there, they err by 19% at the median, their margins hold 78% of counts, and one in twenty is wrong by a factor of two and outside its margin.

**That week flatters the forecast.** It has many ferries, and its velocities were derived from the positions before and after. The network was also fitted on a quarter of it.
So `python scripts/fit_questions.py report` asks only about vessels that the fit never asked about, on other days. No second real harbour was at hand.

| At ten minutes | Median error over dead reckoning's | In the 90% region |
|---|---|---|
| The week, three splits | 0.35 to 0.52 | 84 to 93% |
| With velocities from past positions alone | 0.53 | 84% |
| An hour in June, with velocities as broadcast | 0.68 | 91% |
| Five thin maps: a few vessels, one kind of vessel, or an hour or two | 0.57 to 0.84 | 86 to 90% |
| An invented estuary | 0.52 | 90% |
| Simulated lanes and fields | 0.11 to 0.91 | 90 to 99% |
| Vessels on routes that the map never saw, in eight simulated waters | 1.00 to 1.04 | 90 to 100% |

A vessel that runs along a known lane is expected to stay on it. Where a new route does so and then leaves, the median error has been **1.11** of dead reckoning's, and the mean 1.6.

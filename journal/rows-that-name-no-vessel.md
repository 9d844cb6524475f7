# Rows that name no vessel

A row's weight is the time since its vessel's last row, so it depends on knowing the vessel. Four kinds of input hid that: a placeholder for an id, a crowd, a noisy radar, and coarse times.
All figures are vessels over the truth, on straight lanes, unless they say otherwise.

## A placeholder

**The problem.** A tracker gives one number to each plot that it has put on no track. That id paid for a whole vessel of its own, and for several once the tracker had followed it in several places. Meanwhile each true id paid for its gaps.

| Option | Verdict |
|---|---|
| A list of usual placeholders, such as 0 and -1 | It misses the next tracker's, and 0 is also a true id |
| Weigh every row by the tracker's vessel, and ignore ids | It merges a tug and its barge, as [twin tracks](twin-tracks.md) did. Not built |
| **An id that is in two places at once counts as none** | Chosen. It replaces [the rule for two unnamed sensors](bugs/unnamed-sensors-share-ids.md) |

A row without an id goes to the likeliest track of its sensor, and now pays under that track's id if it has one. So a plot that stands in for a vessel's own fills that vessel's gap.
The proof must not condemn a true id. A glitch has one row, a number that is used again does not overlap itself in time, and one vessel can lie at two places on its course if times are coarse or clocks differ.

| Plots with the placeholder | 0.8.0 | Now |
|---|---|---|
| Three in ten, every second | 1.46 | Within 4% |
| Three in ten, every 12 s | 1.66 | Within 4% |
| Eight in ten | 1.41 | Within 4% |
| All | 0.63 | Within 4% |
| Only false returns | 2.66 | Within 4% |

On real craft, 12 vessels read 11.8 to 12.0 with `"none"` and with `-1`. The test found another bug. Eighteen placeholders in a scan that came in parts passed for a clock that stands, and dated the stream nine hours ahead.

**Left.** Until the id has been in two places, it is a second vessel beside the first, just as a barge is. With one plot in ten among five vessels, that took 45 scans and added 130 s of vessel time, once.

## A crowd

**The problem.** A lane of 97 vessels, 90 m wide, read 0.24 under 15 m of noise. [The radar's turn](bugs/radar-counts-too-few.md) would have mended it, but was not found, for two reasons.
It needed six best fits in ten to be a whole number of turns apart, where chance gives one and this lane gives about four. And a row's neighbours lay as near as its own earlier rows, which passed for two plots of one ship.

A turn is now believed if it beats chance, and a known one needs less proof. A repeated plot must also lie nearer than any row does to a place 150 m ahead. Neighbours are as common there, and repeats are not.

| Noise, three seeds | 0.8.0 | Both changes | A known turn is kept, too |
|---|---|---|---|
| 15 m | 0.21 to 0.25 | 1.00 | 0.99 to 1.00 |
| 25 m | 0.18 to 0.22 | 0.60 to 0.69 | 0.98 to 1.00 |

**Not built.** The excess of near pairs over that shifted count would give the rate of reports with no turn at all. By a rough calculation it scatters by 12 to 40% in this lane, since neighbours stay neighbours for minutes.

**Left.** A crowd that is reported at random has no turn. The simulated `radar` worlds are such, and read about 0.9.

## Coarse times

**The problem.** If a radar stamps two scans with one time, each vessel has two rows at once, and those were taken for two vessels.

The same test of repeats finds that. The rows of one time are then spread evenly over its step, in the order in which they came. Two vessels that always lie within the noise of each other give the same rows, and now count as one. A tug 40 m from its barge stays apart.

| Scans; times | 0.8.0 | Now |
|---|---|---|
| 1 s; 2 s | 1.99 | 0.99 |
| 0.25 s; 1 s | 4.0 | 1.01 |
| 2 s; 10 s | 4.8 | 1.01 |
| 2.5 s; a minute | 23.7 | 1.02 |
| 1 s; 2 s, among 100 vessels | 2.0 | 0.97 |

**Wrong guesses.** The test first ran after a batch was followed, so the batch that showed a minute's step still weighed 24 times too much. It probed the newest rows, whose time had as yet only one scan, and so it came and went.
Only the weights were spread at first, and a sensor without a watch then seemed to fail for most of each minute: 1.74.

Rows with ids had a milder form. A repeat weighed 0.02 s, so ten scans in a whole second gave 1.18. It now weighs 0.002 s.

## A noisy radar

**The problem** is [a fixed floor](bugs/noisy-radars-lose-their-tracks.md) under the density that a row must beat. An earlier patch lowered it, and listed more wrong patterns. We took that for chance, and it was not.
These are the shares of rows in confirmed tracks, on 24 sectors of three `radar` worlds, and for lone vessels under 50 and 80 m of noise.

| The floor | True rows | False returns | Lone vessels | Exact worlds of 12, from seed 176002 |
|---|---|---|---|---|
| Fixed, as in 0.8.0 | 0.964 | 0.6% | 0.68, 0.25 | 11 |
| 10 nats under the best fit | 0.993 | **2.5%** | 1.00, 0.85 | **9** |
| The same, but 1 nat over the false returns | 0.992 | 1.0% | 0.99, 0.32 | |
| The same, with 2 nats | 0.989 | 0.7% | 0.94, 0.27 | |
| **With 1.5, and false returns counted only across a row's course** | 0.991 | 0.9% | 1.00, 0.99 | 11 |

The three wrong worlds each listed chains of false returns. The last change matters because a vessel that is not yet confirmed was counted as a false return of its own speed, which kept it unconfirmed.

## Reports at random

A first row pays for both ends of its pass, which add up to two mean gaps. But a short pass cannot hold a long gap: with k pairs of gaps in a pass, the mean that they show is about (k - 1) / k of the true one.
[The earlier fix](bugs/random-reports-count-too-few.md) held that a correction needs each pass's end. It needs only the number of passes, and each shows itself by its first gap.

| One report in, five seeds | 0.8.0 | Now |
|---|---|---|
| 20 s | 1.00 | 1.00 |
| 60 s | 0.94 | 1.03 |
| 100 s | 0.83 | 1.02 |

## Scores and costs

These are of `benchmarks/kinds.py`, on seeds 176000 and 176001 of every kind that stands, and twelve more of `radar`. "Now" has these changes and those of [merges](scans-that-go-to-several-learners.md) and [clocks](clocks-by-their-evidence.md), on the first version of the guessed watches. The join is nearly that of 0.8.0.

| | 0.8.0 | Now |
|---|---|---|
| Exact worlds, of 70 | 65 | 64 |
| RMSE, m/s | 0.136 | 0.133 |
| Of the 14 `radar` worlds: exact; RMSE | 13; 0.167 | 13; 0.146 |
| Coverage of `cov`; of `mean_cov` | 0.96; 0.99 | 0.96; 0.99 |
| Bytes of a step | 3.2 | 3.2 |
| The sweep's answers that are over a quarter off, on 24 seeds: all time; `at`; the present | 0.8%; 2.8%; 0% | 1.2%; 2.7%; 0% |

**That run had a fault, which I first took for chance.** It lost a world of `spread`, and `many` erred by 0.256 for 0.222, though their sensors give ids. The seating shares the tracker's estimate of false returns, so it had changed too,
and a test of twelve crossing lanes showed it. The seating now has its old estimate. `spread`, `many` and `forks` then score exactly as in 0.8.0, and the two `radar` worlds of those seeds are exact and err by 0.147, for 0.161. The other 62 worlds and the sweep were not run again.

A fold was timed in one loop, three times in turn, on busy cores. `fields12` took 5.9 to 6.3 ms before and 5.0 to 6.8 after, and `untracked` 6.0 to 6.7 and 5.6 to 6.8. `radar` took 7.9 to 9.5 and 9.4 to 9.7, so it may cost a tenth more.

**Tests.** `test_placeholders.py`, `test_crowded_lanes.py`, `test_noisy_radar.py` and `test_weights.py`, in `tests/model/`.

## The seating keeps its own count of false returns

Counting false returns only across a row's course was meant for the tracker, but the seating called the same function. It then seated unconfirmed vessels sooner, and sometimes with a parallel lane 470 m away.
Twelve crossing lanes had two joined in 7 of 60 worlds, for 5 in 0.8.0, and one of the new two is a seed of `test_patterns.py`. The seating now counts all courses again, and those two are right.
The scores above were taken before this change.

# Counting at gates and in zones

## The problem

Integrating density times velocity along a line, by hand, erred by -39% to +21% at seven gates in New York, and read low overall.
Counters at the origin would be exact, but only from a gate's creation on, and they would cost radio bytes. So the count comes from the cells.

## Sample vessels

Each cell is replaced by a fixed sample of vessels with its moments. One mechanism then serves both questions, a polygon of any shape needs only a test of containment,
and zones add up to the patterns' `vessels`.

A ferry that reports once a minute leaves rows 600 m apart, so the cells on the line itself are a matter of chance. Each sample therefore sails forwards and backwards, with a triangular weight.
These are median errors of each direction, at 100 random gates, on New York's first four days and on the invented estuary:

| It sails for | New York | Estuary |
|---|---|---|
| 0.1 of its cell | 18.8% | 20.3% |
| 0.3 of its cell | 15.5% | 16.1% |
| 0.6 of its cell | 16.9% | 19.7% |
| 100 m | 16.2% | 16.8% |
| 30 s | 14.8% | 10.3% |
| 70 s | 11.9% | 8.9% |
| 100 s | 13.8% | 8.6% |
| **About 50 s and 0.15 of its cell** | 12.0% | 8.3% |

The first guess, that the cell's size sets the scale, was wrong: the time between reports does. Uniform or normal draws made no difference.

## The bias is in the weights

Every row above reads 9 to 12% low on New York. The metres sailed in a second, by the gap before each report, show why:

| Gap, s | From positions | Speed times the row's weight |
|---|---|---|
| Up to 120 | 70.3 | 67.7 |
| 120 to 180 | 8.1 | 6.6 |
| 180 to 300 | 4.5 | 2.8 |
| 300 to 600 | 5.2 | 2.0 |

A row weighed 120 s at most, so about 7% of the distance never reached the map. The estuary reads 4 to 8% high instead, since a vessel's first row after a stop is paid for 120 s.
A constant factor would pass New York's target and spoil other waters, so there is none. The median error was 12.2% over five splits, and the target of 12% was missed.
With batches that stated no watch it was 10.7%.

These mends were tried, at 200 gates on the first four days. Each cell has the bias, and then the median error. Rows with a star are from before the change of the next section, which alone moves the error by about half a point.

| A row after a gap of 120 to 600 s pays | New York | Estuary |
|---|---|---|
| 120 s | -11.4%, 13.9% | |
| **The distance made good over its speed, if that is more** | -7.8%, 11.9% | |
| That, also if it is less (*) | -10.5%, 13.5% | +0.6%, 5.8% |
| The same, and a track's first row pays the mean gap by length (*) | -6.8%, 11.7% | +4.9%, 7.4% |
| Also if it is less, and a file is weighed before sectors cut its tracks | -7.8%, 10.8% | -0.2%, 4.6% |

The last is the best, and the only one that is right for the right reasons: the second still overpays a vessel that leaves its berth, which offsets the 3% of all distance that is lost at sectors' edges.
It is kept as [a patch](patches/weighing-whole-tracks.patch), after which the rarities need fitting again. The second was chosen, and errs by 10.7% over five splits of the week.

**Why the best was held back.** It made three of the four estuaries in `test_ids.py` keep under 80% of their ids on the third day. A harbour's join has near ties, which any change of weights turns.
On six fresh estuaries, these shares were kept:

| Weights | Join | Ids kept |
|---|---|---|
| 120 s | As it is | 0.83, 0.84, 0.97, 0.89, 0.99, 0.71 |
| The patch | As it is | 0.85, 0.59, 0.74, 0.62, 0.86, 0.73 |
| The patch | [Pieces lean by 30% to those with their adopted id](patches/ids-that-steady-the-join.patch) | 0.97, 0.87, 0.82, 0.97, 0.99, 0.88 |

So one in six fails without the patch too, and that one is pinned. Why the patch is worse on average was not found. The leaning mends it, but the same batches would then no longer give the same patterns, so it was refused.

## Two counts beside a berth

Samples sail on through a berth, so a gate just beyond one counted vessels that never reached it. The count is really the mean of two: of samples about to cross, and of those that just have.
Their geometric mean cut the summed error at berths from 22.8% to 20.6%, but read a point lower everywhere else. The mean, capped at twice the lesser, gave 20.7% and left other gates alone.
Shrinking the cells, or their sideways drift, gained nothing. Sailing for 50 s and 0.07 of a cell gained 0.3 points.

0.35 of the two counts' difference is now a further standard error, and the map's own fell to 10%. At 150 gates within 300 m of New York's berths, margins hold 78% of counts, for about 58% before.
Answers that are wrong by a factor of two and outside their margin fell from 26 to 13, of some 250. Cells are at least 128 m wide, and cannot place a berth more exactly.

A larger share was tried on a later map. With 0.35, 0.7 and 1.5, there were 11, 8 and 3 such answers of 229, but ordinary gates' margins grew from 30% to 38% and 57%, so it stays.
The plainest case is a gate between two berths, where one lane ends and another begins: both counts then agree. With 60 vessels an hour on each, and 100, 200 or 400 m between them, it reads 48, 28 and 8 for none.

## Margins

Wilson's interval for the vessels seen was first widened by a standard error of 11.5%. With 10%, the margins held the truth at 79 to 80% of the tuning gates, which was too close to the target.
On maps of two minutes, of four simulated worlds, they are 75 to 127% each way, and hold the rate of two hours at 94 to 100% of gates. The 25% for the present and for `at` was a guess.
Against counts of two hours in New York, the present's margins held 89 to 100%, at two times. Those of `at` held 86% of gates and 92% of zones on the Friday, from the three days before.
On the Monday, when the file has a third of a weekday's distance, they held only 19% and 28%.

Each day was then asked from the days before it, at 25 gates and eight hours. These shares of counts were held, where five vessels an hour or more were expected:

| Error of `at` | Margin, each way | Wednesday | Thursday | Friday | Saturday, with half the traffic | Sunday, of 9 | Monday, with a third |
|---|---|---|---|---|---|---|---|
| 25% | 53% | 0.83 | 0.83 | 0.78 | 0.50 | 0.89 | 0.16 |
| **35%** | 71% | 0.94 | 0.97 | 0.90 | 0.77 | 1.00 | 0.35 |
| 45% | 90% | 1.00 | 0.98 | 0.98 | 0.93 | 1.00 | 0.76 |

So 25% was too little even for usual days. 45% says next to nothing, and still misses the Monday, which nothing in the earlier days foretells. The choice was made on these same days.

Where nothing was watched, a margin of [0, 0] would say "empty", and a null would break every caller's arithmetic. So it is the same formula for one second of watching.

## A wrong answer that a review found

`watched` came from 400 even probes, and an answer with none watched was zeroed. A zone of 150 km around four small discs then reported no vessels, where there were 237.
The water beside the counted cells is now probed too.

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

A row weighs 120 s at most, so about 7% of the distance never reaches the map. The estuary reads 4 to 8% high instead, since a vessel's first row after a stop is paid for 120 s.
A constant factor would pass New York's target and spoil other waters, so there is none. The median error is 12.2% over five splits, and the target of 12% is missed.
With batches that stated no watch it was 10.7%.

The likely mend is for the learner to pay a long gap by the distance sailed over the speed. That changes every density, and was not tried.

## Margins

Wilson's interval for the vessels seen is widened by a standard error of 11.5%. With 10%, the margins held the truth at 79 to 80% of the tuning gates, which was too close to the target.
On maps of two minutes, of four simulated worlds, they are 75 to 127% each way, and hold the rate of two hours at 94 to 100% of gates. The 25% for the present and for `at` is a guess.

Where nothing was watched, a margin of [0, 0] would say "empty", and a null would break every caller's arithmetic. So it is the same formula for one second of watching.

## A wrong answer that a review found

`watched` came from 400 even probes, and an answer with none watched was zeroed. A zone of 150 km around four small discs then reported no vessels, where there were 237.
The water beside the counted cells is now probed too.

# A learner in Python that stays right for years

**Problem.** In 0.2.0 the origin's evidence, its Wasserstein distance and its tracker's policy were
Cython, and a restart guessed at what the body had held back. The Wasserstein weight could be zero
with no visible effect. And the learner was only right while young: a steady lane grew false
patterns, a noisy radar gave up to 13 times the central error, and New York at 300 craft left a third
of its moving rows stray. [assignment.md](assignment.md) has the design that this one keeps.

**Method.** One wrong join doubles an RMSE, so most choices were made on the learner alone: four
sectors each of 12 kinds and 4 seeds, 240 s. *Impurity* is the share of moving rows, in 10 s windows,
that are not of their piece's main pattern. Long lives are `benchmarks/years.py`. Figures are single
runs on a shared 32-core AMD EPYC. The constants were set by such comparisons, not by a fitting script.

## Seating in numpy

0.2.0 seated one atom at a time, each seeing the last. numpy must take them all at once, so atoms
that move together are reseated up to four times, and two lone atoms may not change places. Each is
scored against its own table and the four nearest. The splits of six tables are one array operation.

The feared loss did not come: impurity is 1.99%, against 2.42%, and the same within 0.2 points on nine
kinds of twelve. `spread` and `radar` gained, and `harbour` lost 0.4. A sweep takes 2.5 ms of CPU, so it
comes every 16 batches, not 8. Sweeping less left the learned spread short of its value after 150 s, so
a young mixture sweeps every 4.

One native loop is left, 184 lines: the tracker, in which each row sees what the last did.

| One batch, ms | The kernel, all of it | numpy row by row, the choice of a track alone |
|---|---|---|
| `fields12`, 200 rows with ids | 0.07 | 4.9 |
| `radar`, 97 rows without | 0.31 | 7.6 |

## Tails, and what the Wasserstein weight is for

With Gaussian pieces, any heavier tail in time has the evidence for a piece of its own. Capping the
evidence at 400 atoms is not enough, since one vessel far enough out opens a piece and others join it.
So the weight now says how much traffic a piece's *tail* would bring to a newcomer, and a newcomer with
less is no flow. Popularity is a share of the sector's traffic, so the rule means the same at any age.

| Weight | Four curved lanes | Impurity | Commit |
|---|---|---|---|
| None | Not run; one straight lane has 3 pieces of six or more vessels in a day, 5 in two | 1.99% | |
| e (1 + W^2 / 2)^-2, times a Gaussian in place | A fifth pattern on day 4 | Not run | 1250294 |
| e (1 + (W^2 + D^2) / 2)^-2 | Four for 8 days | 2.26% | df2beb3 |
| **(1 + W^2 + D^2)^-1.5** | Four for a year | 1.99% | 258a41e |

A vessel that is off course also drifts off the lane, so the tail must be heavy in place too. The
factor e let a piece take in an equal, and so merged a lane with the field that ran with it (`uneven`:
2.7% impure, from 0.1%). It was meant for tides, and did nothing for them.

## Tides

A drift of 30% in speed split a lane into a slow and a fast pattern in four runs of six. A split must
now pay with each velocity blurred along itself by 15%: none in six. That blur in young pieces cost
purity (2.25%), so it grows with a piece's atoms (2.01%). Flows that differ 1.8 times or more are still
parted. Following each piece's speed in time, or testing whether two groups run at the same time, was
considered and not built: a lane that opens in full looks like a step in speed.

## Closed lanes

Twelve lanes, the oldest replaced every two hours, after 100 changes. A closed lane's piece took the
odd vessel of a like lane. That kept it active, and taught it ever longer pauses.

| A piece that has missed 20 arrivals takes | Listed at changes 76 to 100 |
|---|---|
| Any atom that fits it best | 17 to 22 |
| Only what no running piece would take, by 4 nats | 13 to 15 |
| **No single atom. It merges with five that gathered by themselves** | 11 to 14 |

0.2.0 made room by giving up its lightest idle pieces to stray traffic. Now the least popular go, by
their share since birth, and they go to the rows that are only counted.

## A noisy radar

0.2.0 compared a row with a track's last row, and four hits confirmed it. With 30 m and 1 m/s of noise,
false returns were confirmed and entered the pieces. Three changes:

- *A Kalman filter and Sittler's track score,* against the local intensity of false returns.
- *Unconfirmed rows are only counted.* As stray traffic they had widened the regions to cover 99%.
  A thin flow that formed no tracks then lost most of its rows, so those on a common course stay.
- *The sensor's noise is published,* since the join took it for a flow's spread. With ids and no
  clutter, two worlds still had an RMSE of 0.44 and 0.31 m/s; with low noise, 0.12 and 0.15.

On `radar`, impurity fell from 6.1% to 1.3%, and pieces from 10.0 a sector to 5.3.

What failed:

- *Learning the noise from a clipped mean.* Rows of two moored vessels taken for one widen the gates,
  which then take more: 46 m was learned as 495. Clipping each sample at the estimate itself, and
  scaling back, stops at 95.
- *An interval for each track.* It forgave a chain of false returns its long waits.
- *Ending twin tracks* (2136f39). Counts of vessels looked twice too high, but it changed neither
  them nor the impurity.

## New York at 300 craft

Splits 0 and 1 of the week; each line has the same reader before and after.

| Change | Nats | Stray |
|---|---|---|
| The new learner, in which one slow row with an id is a vessel | +0.19 | None, from 34% |
| Manoeuvres no longer pass for noise in the test of a knot | +0.004 | |
| A vessel's first row weighs as much as the others (split 0) | +0.22 | |

The last was the surprise. First rows got the usual gap only from batches in which most rows followed
another. In a small sector there is no such batch, so they weighed 1 s against 70. It was found by
giving every row the same weight. Cutting atoms at 10% in place of 20% gained under 0.01; log alpha of
0 lost as little, and of 6 lost 0.1.

## State

The state is the atoms, their sums by leaf, the tables and the statistics, as arrays in MessagePack.
It is 1.4 MB on `fields12` after 1,000 s, and takes 3 ms to write out. The atoms' sums are 0.7 MB of
that. Single precision would halve them, but a cell that loses nearly all its rows would keep the
rounding error as its variance.

A lost disk counted the vessels in sight again, so three became six, and a listed pattern. For 64
batches a resumed piece now has the greater of the two counts. Resuming every 90 s raised the RMSE by
3 to 23% in four worlds.

## Results

The whole model, without a network.

| Run | 0.2.0 | Now |
|---|---|---|
| 22 kinds, new seeds 31 to 33, 36 craft, at 120 and 300 s: exact sets of 128 | 94 | 106 |
| The same: RMSE, geometric mean, m/s | 0.182 | 0.173 |
| The same: ids that later resolved to nothing | 3 | 10 |
| `radar` at 0.5 m/s and 20 m, seeds 41 to 43: RMSE over the central learner's | 3.3 to 7.5 | 1.0 to 1.3 |
| `radar`, up to 1.2 m/s and 50 m, seeds 1 to 6: the same, geometric mean | 7.1 | 2.1 |
| `radar`: coverage of 95% regions | 0.97 to 0.99 | 0.95 to 0.97 |
| `fold_cost.py fields12 --age 200`: mean and p99, ms | 1.3, 3.3 | 2.8, 7.5 |

In the harsher radar worlds, what is left is mostly two flows joined as one, and two of six list a
false pattern. Two of the six have about twice the central error with a clean sensor too.

One steady lane had one pattern and one id on each of 360 days, and four curved lanes had four (4 hours
of traffic a day, for 360 days). Both runs came before the join was rebuilt; after it, the same held
for 360 days of 3 hours and 30 days of 8.

With twelve lanes replaced in turn, 977 of 1,000 new ones were found (reports each 90 s, no adoption),
and the state stayed under 4.5 MB. Twelve or thirteen were listed only about half of the time. Mostly
it was eleven, and once five. In the one case looked at, two running lanes that met head to tail had
been joined.

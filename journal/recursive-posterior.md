# The posterior in Python, absorbed recursively

**Problem.** 0.2.0's posterior was 1,750 lines of C++-flavoured Cython, built twice, and refitted
from the cells for every query. The design calls for Python, and for GPs that absorb sufficient
statistics. A plain prototype had cost 3% in RMSE and 132 ms a point.

**Chosen.** Two spline GPs for each pattern, of log speed and of the course's unit vector, on one grid
over its own water. No native code. [docs/posterior.md](details/posterior.md) has the equations.

## The field

RMSE over 0.2.0's, as the geometric mean of 27 worlds (20 to 300 craft, 40 s to 40 minutes, seeds 1 and
11 to 14), on 0.2.0's own cells and labels, and on the rows where it offered the vessel's pattern.

| Step | Ratio |
|---|---|
| Up to 600 knots, 256 m apart or more, a ring of spare knots, one MacKay round | 1.041 |
| The same with no MacKay round for speed; with none for course; with two for speed | 1.248; 1.113; 1.048 |
| 300 knots; 1,200 | 0.972; 1.075 |
| Knots 724 m apart or more; the nearest cell's velocity beyond the grid | 0.961 |
| No spare ring | 0.947 |
| A course is new every 100 m, not 230; rougher first guesses | 0.932 |
| Stand-in rows at 1.2 standard deviations, not 1.41 | 0.921 |

I expected finer knots to win, as the old nodes went down to half a cell. They lose: the errors of
cells on one track are shared, and a fine grid takes them for structure.

| Also tried | Ratio | Why not |
|---|---|---|
| A coarse grid for speed and a fine one for course | 0.917 for 0.932 | Two layouts, for 1.5% |
| Third differences in the prior | 0.931 for 0.932 | A wider band for nothing |
| A penalty on change across the flow | 0.960 for 0.961 | Nothing |
| Speed, not its logarithm | 0.962 for 0.961 | It can go negative at a berth |
| Weights by metres of track, not seconds | 0.952 for 0.932 | Fast vessels count for more, which biases speed |
| Two MacKay rounds | 0.928 for 0.932 | Half as many factorisations again |

Those come from a throw-away sparse-matrix prototype. `benchmarks/tune_posterior.py` repeats such a
search on the real code.

**On a new seed,** whole systems side by side (`wakemap score KIND --seed 811 --craft 48 --no-central`,
5f61748 against 289ebe3, 21 kinds): 0.947, and the median 0.963. That includes the new learner and join.
95% regions covered 94.1 to 97.2%, and 94.8 to 97.1% on four `radar` worlds.

Two outliers that I chased (`ragged` 11, 3.5 times; `radar` 821, 1.47 m/s) were each a knot of test
rows at one spot, a kilometre from any cell, whose true velocity is about the reverse of their pattern's.
The posterior offers the pattern there, and the score holds them against it. It looks like an artefact of
the simulator's raster, but I did not confirm that.

## Recursion

Each row √w [φ, y] is rounded to 2⁻¹⁶. Products and sums of such numbers are exact in doubles, so
BLAS may add them in any order, the matrix stays positive semi-definite, and taking a cell out restores
the earlier bits. That holds to about 2 million weighted seconds a square. Beyond, sums are off by 1e-16 of
their size. Integers of 64 bits would be exact for longer, but wrap when they fail.

Pieces are `bytes`, so one set difference finds those that changed. The grid is a function of the
cells, and when its spacing moves the pattern is absorbed afresh. The scales are learned from the
sums for every map, since a remembered scale would be history.

Under other BLAS kernels and with numpy's AVX turned off, four maps gave the same candidates and parts,
and floats within 1e-8.

CPU time in one process, `fields12` at 300 craft after 150 s (21,000 cells), with a fifth of the bodies
changed before each point. The 32-core host had a load of 90, so these are upper bounds.

| | Here | 0.2.0, on a quieter host |
|---|---|---|
| A point on a new map, without the join: median, slowest of 25 | 77, 99 ms | 5 ms |
| The first point, with nothing absorbed | 216 ms | |
| 10,000 points on a grid: solving, and with JSON | 0.30, 0.66 s | 0.06, 0.10 s |

| Lesson | Measured |
|---|---|
| Whole 14 x 14 blocks for each square, then only their 133 useful entries | 34 MB, then 20, for `fields12` |
| 10,000 points in one solve | 47 MB of temporaries. In parts of 20,000 Gaussians it is no slower on a grid; scattered points take half as long again |
| Variances for many points | Takahashi's recursion by blocks, about 1 ms a process. A few points take triangular solves |
| Replies through msgspec, in place of 147 native lines | 0.3 s for 120,000 candidates on a loaded machine, half of it making objects |

Recursion saves less than I hoped. Absorbing is a quarter of a point query. Nearly every pattern of
`fields12` changes between two maps, so its 48 factorisations and numpy's overhead on small arrays
remain.

## The cost of a read

Twenty operators asking five times a second queued for seconds. I replayed the coarse bodies of
`fields12` at 300 craft (seed 0, 52 to 60 s, 14,000 cells), a fifth of the streams at a time, as
`benchmarks/velocity.py` does. The host was shared, so CPU times vary by a quarter between runs.

I had hoped to skip patterns. But all 12 are at every point, with 3% of the weight or more, and each
stream has a piece of each. So the four or so streams with new cells change 92% of the patterns for each read.

**Roofline.** A pattern has 490 knots and a band of 47. LAPACK factors that in 0.16 ms, and takes as
long for a band of 66. The 48 factorisations and their solves are 10 ms a point.

| Change, with answers equal to 1e-12 | Before | After |
|---|---|---|
| Sums and quadratic forms on the 13 entries of a column that can differ from zero; the prior kept with the grid; spreads only at the knots asked for | Fields, profiled: 28 ms | 17 ms |
| One set of rows for all patterns' changed cells, and no loop over squares | Absorbing, profiled: 14 ms | 7 ms |
| Pieces sorted into patterns by numpy | Profiled: 6.5 ms | 4.4 ms |
| Those together, and pulses decoded once: a point on a new map, without the join | 44 to 54 ms | 31 to 34 ms |
| Untracked structs for the matrices of 120,000 candidates: making, encoding, freeing | 0.27 s | 0.15 s |

Solving 10,000 points ten seconds after the last query hardly moved, from 0.28 s to 0.26.

**Fewer knots: not taken.** `MAX_SQUARES = 320` gives these fields knots 2,896 m apart, not 2,048, and
takes a point from 31 ms to 20. It helps smooth fields, but hurts the hardest world more the longer
it runs. Seed 907, except where marked:

| World, craft, seconds | RMSE in m/s at 450 | At 320 |
|---|---|---|
| `fields12`, 300, 60 (seed 0) | 0.243 | 0.242 |
| `fields12`, 300, 150 (seed 0) | 0.140 | 0.142 |
| `fields12`, 300, 300 | 0.157 | 0.163 |
| `fields`, 300, 120 (seed 0) | 0.115 | 0.109 |
| `fields4`, 75, 300 | 0.074 | 0.071 |
| `fields`, 75, 900 | 0.100 | 0.096 |

Nine runs of 30 craft did not change, and New York's log density moved by under 0.001 at 300. A
spacing chosen by the learned roughness might win in both, but needs a solve before the grid exists.

Not built: a local tile for each point. The scales come from the whole pattern, so half the
factorisations would stay, and a query of many points would solve the tiles' margins many times.

## Footprints

Scored as the log density of fresh rows, less 0.2.0's, on the same cells in 28 worlds.

| Footprint | Nats | Fault |
|---|---|---|
| The sharp one that suits real traffic | -0.112 | Chance gaps between a field's tracks become its shares |
| Blurred by two cell sizes where tracks are few | -0.032 | A rare lane is smeared out of the list |
| Blurred so only for patterns that fill their 4 km squares | -0.036 | A young, sparse field passes for a lane: -1.07 |
| **Or their 16 km squares** | +0.001 | |

So there are two footprints: a smooth one for shares, and a sharp one for [parts](real-traffic.md).

# A lane at a common rim read high (partly open)

An independent model found it [among 300 craft](../reports/the-core-among-300-craft.md): five craft watch one disc, and a young lane of 50 reads 56, as in 0.7.0.
[Another](../reports/the-core-with-clients-cut-off.md) showed that old lanes suffer too. After an hour's watch, three scans by a second craft raised lanes of 12 to as much as 17.

**Cause.** A cell's own stream was read exactly at its probes, but all others at the centre of a 256 m pixel. At a rim, that centre may lie outside their water while the probe lies inside. The cell's vessels then count whole a second time.

**Fix.** All streams are read exactly at a probe whose pixel has under three quarters of the watch of one beside it. No body changes. We first kept this as a patch, since it touches ordinary maps and the error seemed small.

| | Before | Now |
|---|---|---|
| A young lane of 50 under five craft | 56.4 | 50.0 |
| The three worst rises after a glimpse, of twelve lanes | 33%, 8%, 6% | 6%, none, none |
| The sweep on the 100 seeds from 162000: over a quarter off for all time, the present and `at` | 0.4%, 2.6%, 2.8% | The same |

**Cost.** The first count of 40 streams on one disc took 35 to 38 ms of processor time, for 22 to 29, in three runs on a busy machine.
With this fix and [that of the listing](a-glimpse-unlisted-a-young-lane.md), `benchmarks/fuse_cost.py --world patrol --craft 60` took 5.4, 5.7 and 5.7 ms a read, for 4.8, 5.1 and 5.7. Those ran in turn on an idle machine.
The first fuse of 300 patrols in one water took **7.2 s for 4.1**, in one run.

**Open.** It sees no neighbour across a tile's edge, and mends only pixels that have too little. In [an independent model's test](../reports/the-fix-of-rims.md), the script that found the glimpse still failed one run of two, by 8%. Two of 50 places rose by over 5%, for nine before.
One of those goes if pixels at a tile's edge are read exactly too, and the other was not traced. Beside a narrow polygon, a lane of 12 reads 13.9, for 15.2 before.

**Tests.** `tests/model/test_rims.py`. That of the glimpse is expected to fail by those 6%, and allows no more than 10%.

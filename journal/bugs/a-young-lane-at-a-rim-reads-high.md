# A young lane at a common rim reads an eighth high

**It is open.** An independent model found it [among 300 craft](../reports/the-core-among-300-craft.md): five craft watch one disc, and a lane of 50 reads 56, as in 0.7.0.

**Cause.** A cell's own stream is read exactly at its probes, but all others at the centre of a 256 m pixel. At a rim, that centre may lie outside their water while the probe lies inside.

**Attempt.** [A patch](../patches/exact-watches-at-rims.patch) reads all streams exactly at a probe whose pixel has under three quarters of the watch of one beside it. That proves the cause.

| | Before | With it |
|---|---|---|
| The test's seed 31 | 56.4 | 50.0 |
| Its seeds 0 to 6 | 49.97 to 50.03 | The same, to two decimals |
| Processor time of the first count of 40 such streams, three runs on a busy machine | 22 to 29 ms | 35 to 38 ms |

The short tests of `test_watching.py` pass with it.

**Why it was not taken.** It changes no body, but it may change the map at every rim, also for ordinary traffic and patrols, and no worlds were scored with it. Its cost among 300 craft was not measured.
It also sees no neighbour across a tile's edge, and mends only pixels that have too little.

**Test.** `tests/model/test_rims.py`, an expected failure.

# A noisy radar without ids loses its tracks

**This is [now mended](../rows-that-name-no-vessel.md#a-noisy-radar).** The rest of this entry is as of 0.8.0.

We found it while asking why `radar` scores worse than in 0.7.0. On seeds 162003 to 162017, 10 of 15 worlds are exact, for 14, and the RMSE is 0.159 m/s, for 0.143. The code of the worlds is unchanged.

**Proved: the tracker is worse.** Take 24 lone vessels, no false returns, and noise of 50 m and 1.2 m/s. Then 0.68 of the rows lie in confirmed tracks (0.49 to 0.69 on twelve seeds), for 1.00 in 0.7.0. At 20 m and 0.5 m/s nothing is lost.

**Cause.** `LOG_UNFOLLOWED`, from [the fix of crowded lanes](radar-counts-too-few.md), is a fixed floor under the density that a row's fit must beat. A noisy track's forecast is hardly denser, so it gains next to nothing from its own rows.
These are the shares of true rows in confirmed tracks, over ten craft and 60 s of a world. The other half of that fix, `_nearest2`, moves them by under 0.005.

| Seed | 162000 | 162015 | 162018 | 162019 | 162020 |
|---|---|---|---|---|---|
| Now | 0.947 | 0.941 | 0.898 | 0.976 | 0.861 |
| Without the floor | 0.987 | 0.986 | 0.975 | 0.993 | 0.978 |

**Not proved: that this is why the worlds score worse.** Here is the RMSE, with a star for a wrong list.

| Seed | 0.7.0 | Now | Without the floor | Nor `_nearest2` |
|---|---|---|---|---|
| 162000 | 0.150 | 0.395 | 0.147* | 0.144 |
| 162009 | 0.197 | 0.231* | 0.334* | 0.190 |
| 162012 | 0.139 | 0.130* | 0.146 | 0.142 |
| 162014 | 0.187 | 0.183* | 0.175 | 0.174 |
| 162015 | 0.150 | 0.378* | 0.204 | 0.151 |
| 162006 | 0.096 | 0.117 | 0.387 | |
| 162018 | 0.108 | 0.101 | | |
| 162019 | 0.127 | 0.182 | 0.115 | |

Undoing both halves mends all of the first five. But they were chosen for being bad, so any change would tend to mend them, and 162006 shows that a large error can also fall by chance. Only the last two are fresh, which is too few.
On 162015, nothing changes without `turn_s`, or if evicted pieces go to `REST` again.

**[A patch](../patches/room-for-noisy-tracks.patch)** keeps the floor 10 nats under the sensor's best fit. The lone vessels then read 1.00, and the four crowded lanes of `test_crowded_lanes.py` 0.95 to 1.00, as now. They read the same with no floor at all, so it may not be needed.
With 7 nats it mended only 162012 of the first five, and little of the lone vessels' loss.

**On more seeds the worlds are no worse, and the patch lists more wrong patterns,** so it was not taken. These are the 26 worlds of seeds 162020 to 162049 that all three had finished when the run's time was up.

| | 0.7.0 | Now | With the patch |
|---|---|---|---|
| Exact worlds | 26 | 26 | **23** |
| RMSE, and its worst | 0.139, 0.214 | 0.135, 0.216 | 0.132, 0.188 |
| `vessels`, over the truth | 0.84 | 0.88 | 0.87 |

With the 18 seeds from 162000, 39 of 44 worlds are exact, for 43 in 0.7.0.

**Test.** `tests/model/test_noisy_radar.py`.

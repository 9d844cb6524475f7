# Twin tracks

**This attempt failed, and was taken back.** [The patch](patches/twin-tracks.patch) has it, and `tests/model/test_known_counts.py` has the bug.

**The problem.** A radar and a receiver of one craft that state no watch see a vessel under two ids, and it counts twice. Nothing in a batch names its sensor.

Doubling the watch would be wrong wherever only one of them sees. So the patch pairs the tracks, and the weigher pays for a pair as for one vessel. Its own rules are unchanged.
Tracks that have come in one batch are of one caller, and are never paired.

**A first draft halved an ordinary lane.** It asked only that a twin be much nearer than the next track of the same caller. One sensor that reports a twentieth of its vessels each second is twenty callers by that rule, and a lane of 77 read 44.
Twins must now lie apart from all other tracks, a verdict against counts double, and a track is judged only when it is new.
The evidence never passed 1, of the 8 that it takes, on seven kinds of world, nor on New York's first rows in batches of two or eight.

These are shares of the truth in the present, after 15 minutes, with batches every second. Before, they were the number of sensors.

| The sensors' ids | Two in step | Every 7 and 20 s | Three |
|---|---|---|---|
| Each has its own | 1.05 | 1.00 | 1.00 |
| The same numbers, for other vessels | 1.06 | 1.00 | 1.11 |
| Only one has any | 1.05 | 1.00 | 1.00 |
| None has any | **2.02** | **1.17** | **3.02** |

The third row needed the rows without ids to have their own tracks and their own noise. With batches of a minute, the twelve read 1.05 to 1.22.

**Cost.** About 0.5 ms for each batch without a watch, on busy cores, and up to 100 kB of the learner's state.

**Left.** In the last row the tracker mixes the sensors' plots of one time, so they pass for one caller. Vessels 60 m apart under 15 m of noise still count twice, since no twin stands out. So do those of sensors that send one row a batch.

**Why it was taken back.** An independent model found three ordinary cases on real craft that 0.7.0 got right.

| Case | It read | Cause |
|---|---|---|
| One sensor reports each vessel in its own phase, and they sail in pairs 60 m apart | 6.8 to 8.0 for 12 | Each phase passes for a caller |
| Two radars use their lowest free number again | A gate of 10.8 for 60 | A twin keeps the older one's id, which a new vessel then gets |
| Two vessels sail 50 m apart for a while, and part | 0 for 5.6 | Twins are never parted |

The last two could be mended. In the first, the rows of a tug and its barge are just those of one vessel under two sensors, one of which has an offset. So a batch must name its caller, as its feed could.

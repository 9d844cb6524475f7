# Twin tracks

**The problem.** A radar and a receiver of one craft that state no watch see a vessel under two ids, and it counted twice. Nothing in a batch names its sensor.

Doubling the watch would be wrong wherever only one of them sees. So `model/learn/twins.py` pairs the tracks, and the weigher pays for a pair as for one vessel. Its own rules are unchanged.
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

# Telling repeated vessels from shared ones

**The problem.** Three sensors that state no watch, and see one lane of 20, gave 61. Their watched times were united, since such callers may have shared the vessels out, and a test requires that those count in full.
An earlier trial concluded that summaries cannot tell the two apart. That was true only of what summaries then held.

| Option | Verdict |
|---|---|
| Always add their times | Halves the vessels of a caller that shares them out, and of files that 0.6.0 was fed |
| Compare their cells | Not built. Shared-out vessels differ only by chance, which falls below the rounding after a few hundred passes |
| Compare ids | Not built. Radars number their own tracks, or give none |
| **Compare a coordinated sample of vessel time** | Chosen |

**The design.** `model/publish/sightings.py` keeps 32 sightings: where one vessel was on a full minute that its row has paid for. All streams rank each minute and 512 m square by the same hash, so they pick the same ones without talking.
Only paid time is sampled, so a match means exactly that a second was counted twice. `model/fuse/present/repeats.py` adds up the log odds of each pair of streams. That takes at least three matches, and so three minutes.

The result is one bit for each pair, and no ratio, since a ratio from 32 samples would err by a fifth. In each cell, the streams are coloured so that none repeats another of its colour. Times are united within a colour, and colours add up.
So two that share the vessels out, beside a third that sees all, count as two sensors.

An even sample of an old stream would hold nothing of a newcomer's first hours. So most of the sample is even in the logarithm of age.

**A flaw of the first draft.** A caller that sees its vessels leave is taken to watch on. While times were united that was harmless. Once they added, a sensor that was switched off in thin traffic halved the other's present: 0.65 for 1.33.
The other's sightings in its water now refute that lull.

**One bit was too little.** An independent model that read the change found three cases that it had made worse. In each, a partial repeat was taken for a whole one. The figures are gates, for a true 60.

| Case | Before | With one bit | Now | Mend |
|---|---|---|---|---|
| 250 m outside the water that both see | 62 | 30 | 54 to 62, all along the lane | A cell's exposure is the harmonic mean over eight points along it |
| The second sensor sees one vessel in ten | 68 | 34 | 61 | Its seconds count by its vessel time over the other's, in the same water and hours |
| Four hours shared out, and then ten minutes repeated | 65 | 33 | 63 | Times add only from the first match to the last, if many sightings beyond should have matched |

For the last, counting only sightings of one square that differ was not enough: sparse shares seldom meet in a square. Its present still reads 88, within its margin.
A lane along the border of two sectors that overlap by 40 m reads 44, and read 88 before; it was not rerun after these mends.

**Costs.** Only streams without a watch pay: 32 rows of two 40-bit numbers, of which at most one changes in a minute.

**Left.** Two streams that share under about a tenth of their water or time have too few sightings in common, and that part still counts twice. So do sensors whose clocks differ by over about ten seconds, unless they share ids.
Two sensors of *one* craft that see the same vessels under different ids, and state no watch, are one stream, and still add up. [An attempt](twin-tracks.md) failed.

**Tests.** `tests/model/test_repeats.py`.

# False plots of a slow tracker listed false lanes

An independent model that tested the limits found it. Trackers scanned every 10 s, and a tenth of their plots were false, each with a new id. The fleet listed 31 and 44 patterns for 6.

**Cause.** A slow sensor may see a vessel too seldom to confirm it, so each of its ids was believed at its first row, and could open a piece.

**Fix.** If over a tenth of such a sensor's ids never come again, a first row counts in `other` until its second comes. Ids from a time when the sensor followed under 40% of its rows are no evidence.

| Tried | Result |
|---|---|
| One row is never a vessel, unless it is AIS | 6 patterns. But it changed every honest slow sensor too, and three tests of near ties failed. Ten minutes of scattered rows also stayed on the map for good, since they lay among the strays, which never fall dormant. |
| Only if many ids never come again, and overdue ones go to `other` | Honest sensors are as they were. Scattered rows still widened a lane's piece by up to a fifth. |
| First rows go to `other` at once | A fault still changed a lane's id, or left rows behind, in 3 of 12 seeds. |
| **And a sensor's outright faults are no evidence** | Those are handled as before: their rows get pieces of their own, which fall dormant. |

The 40% was chosen on that test of ten bad minutes.

**The fix made a bug,** which an independent model that tested feeding found. An honest tracker whose vessels crossed its water in one or two scans read 12.7 an hour for 30.
So rows are now doubted only if most tracks under way have six rows. Its test is in `model/test_described_watches.py`. Fast boats that cross in one scan, among slow ships, may still be doubted.

Of 32 kinds of world with 24 craft on seed 260401, the first rule changed the scores of `slow` alone, by under 0.3%. So did the last, of the 28 runs that we had time for before this guard.

**Left.** A slow tracker with over 60% false plots is believed as before. While first rows are doubted, a past day lacks each vessel's first row.

**Test.** `model/test_slow_sensors.py`, `test_a_false_plot_with_an_id_of_its_own_is_no_vessel`.

The doubt also changed sound files, whose sectors leave some vessels a single row at a craft. In `model/test_rates.py` two estuaries of five then kept under 80% of their ids overnight. So files are never doubted, and a log with false plots reads as in 0.9.0.

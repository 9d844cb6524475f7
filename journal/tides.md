# A tide made two patterns of each lane

**Problem.** A trial of the radios listed 22 to 25 patterns for 12, among 48 patrols that had flown for eight hours in a tide. The kind `tide` had never shown it. Its craft stand, and it is scored after 200 s, in which speeds change by 3%.

## The cause

We recorded patrols in a tide that swings all speeds by 30% either way in three hours, and gave each piece its true flow. On 24 craft the list was right for two hours. At the first ebb it went from 8 to 16 patterns, and from 5 to 10 on another seed.

We had expected the join, since two patrols see one lane at different tides. But nearly every craft had *both* halves: a piece at 1.15 to 1.2 times the lane's mean speed, and one at 0.75 to 0.8 on the same water.
The slow one began at the first ebb. The origin had cut the lane, and the join rightly keeps two speeds on one water apart.

The origin already [blurred speeds by 15%](learning.md#tides) before a split. That was tried on a craft that watches all the time, whose piece widens as the speed drifts. A patrol comes back to speeds that are a quarter lower, and finds two separate heaps.
No larger blur can mend that. Ebb and flood are 1.5 to 1.7 times apart, and two flows that are 1.8 times apart must be parted.

## The rule

Only time tells the two cases apart. Two flows send their vessels mixed, and the slices of one take turns. So the recent vessels of two tables are put in order of time, and we count how often one table's vessel follows the other's.
If that happens under half as often as in mixed traffic, the tables are compared at the difference in speed that those neighbours had. The usual evidence then decides, for a split and for a merge (`learn/tide.py`).
After a restart the older table has no recent vessels. Its popularity then says how many turns were missed.

These are `mixed` worlds of patrols, over five hours, with a report every 20 s. The errors are the present's, at 2.5, 3.5 and 5 hours.

| World | True | Most listed: before, now | RMSE before, m/s | Now |
|---|---|---|---|---|
| Seed 177000, 10 craft | 8 | 13, 8 | 0.38, 0.63, 0.46 | 0.26, 0.38, 0.33 |
| 177001, which resume from their bodies at each sortie | 7 | 14, 7 | 0.19, 0.70, 0.19 | 0.27, 0.38, 0.17 |
| 177003, likewise | 5 | 10, 5 | 0.15, 0.27, 0.19 | 0.15, 0.24, 0.14 |
| 179000, likewise, on 16 craft, run once after all choices | 5 | 8, 5 | 0.28, 0.50, 0.29 | 0.17, 0.34, 0.22 |

The list is now right at every half hour of all four, and craft hold a fifth to a third fewer pieces. The first run with 48 patrols was not repeated.

## What failed

- **A limit of 2.5 on the ratio of speeds.** A sensor that gives knots for m/s for ten minutes also takes turns with the true traffic. Its rows were merged into the lane, and left it 3% off two hours later. The limit is now 1.8.
- **Dropping the blur,** which the rule seemed to replace. The lists stayed right, but the errors of the first two worlds were 0.32, 0.39, 0.38 and 0.55, 0.47, 0.32, where they had been 0.26, 0.38, 0.33 and 0.33, 0.46, 0.32. It stays.

We also weighed a factor of speed for each craft, to be taken out of every vessel. That suits the simulated tide, which scales all flows alike. A real current slows one direction and speeds up the other, so it was not built.

## What is left

Two flows on one water, at 1.8 to 2.6 times each other's speed, still mix in such a tide. The slow one at flood is as fast as the other at ebb, so a vessel joins the wrong piece when it is first seated.
An `overtaking` world of ten flows matched 3, 8 and 5 of them at the three times, and now 1, 8 and 5. Without the tide it is exact, before and now. The lead is to seat each vessel by its pieces' speeds *now*, which the pulses already follow.

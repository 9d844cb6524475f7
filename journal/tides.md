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

The list is now right at every half hour of all four, and craft hold a fifth to a third fewer pieces.

## What failed

- **A limit of 2.5 on the ratio of speeds.** A sensor that gives knots for m/s for ten minutes also takes turns with the true traffic. Its rows were merged into the lane, and left it 3% off two hours later. The limit is now 1.8.
- **Dropping the blur,** which the rule seemed to replace. The lists stayed right, but the errors of the first two worlds were 0.32, 0.39, 0.38 and 0.55, 0.47, 0.32, where they had been 0.26, 0.38, 0.33 and 0.33, 0.46, 0.32. It stays.

We also weighed a factor of speed for each craft, to be taken out of every vessel. That suits the simulated tide, which scales all flows alike. A real current slows one direction and speeds up the other, so it was not built.

## Two flows on one water

Two flows on one water, at 1.8 to 2.6 times each other's speed, still mixed in such a tide. The slow one at flood is as fast as the other at ebb, so a vessel joined the wrong piece when it was first seated. Taking turns cannot mend that, since both pieces are then mixed.

The lead was to seat each vessel by its pieces' present speeds. But a piece that has seen a whole tide is 21% wide, so the wrong one would lose by only about three nats. And a patrol comes back to pieces whose present speeds are an hour old.
So the tide is taken out of the *vessels*, and pieces stay as narrow as in still water (`learn/shifts.py`). Every 100 s, the latest vessels on each of eight courses get the one shift of log speed at which they best fit the pieces.
The fit is a mixture over the pieces nearby, and does not use the seats. So a patrol finds the right shift from its first few vessels, however long it was away. Each course has its own shift, which answers the objection to one factor for a craft. Bodies keep the measured speeds.

That alone parted flows of equal traffic. Two more things were needed, and both use a body's `drift`:

- **The join** seated a thin fast flow with a busy slow one in four runs of four, though their pieces were pure. It saw two wide spreads. It now leaves out what the drift explains.
- **A learner that resumes from its body** got wide pieces back, and mixed them in four runs of four. It now narrows them likewise.

`drift` reads 0.16 for a true 0.21 at a standing craft, and 0.08 at a patrol. So three times it is taken out, down to a spread of 8%.

These runs were made once, on eight fresh seeds from 183600. One craft sees a flow of 4 m/s and a faster one for six hours, in a tide of 30%. A run is right if it lists just those two.

| The faster flow, m/s | Vessels an hour | The craft | Right before | Now |
|---|---|---|---|---|
| 6.4 | 60 and 60 | Stands | 0 | 8 |
| 7.5 | 60 and 60 | Stands | 0 | 8 |
| 9.2 | 60 and 60 | Stands | 4 | 8 |
| 7.5 | 100 and 15 | Stands | 6 | 8 |
| 7.5 | 60 and 60 | Looks for 25 minutes in 68 | 2 | 8 |
| 7.5 | 60 and 60 | That, and resumes from its body each time | 4 | 7 |
| 7.5 | 15 and 15 | Stands | 0 | 7 |
| 7.5 | 5 and 5 | Stands | 2 | 6 |

Most of the 18 that were right before had the faster flow's speed 10 to 20% too high. Now 60 of 64 are right. Three of the misses are of thin traffic, which seldom has the three vessels in five minutes that show a shift.
Eight patrols in an `overtaking` world of eight flows matched 8, 5, 8, 8 and 2 of them at five hours. With shifts they matched all eight each time.

**The run of 48 patrols** was repeated at last, on a new world (seed 183300), since the first one's seed was not kept. It has eleven flows, and a twelfth that opens after six hours. At all 16 half hours the list had just the flows that ran. After eight hours it was exact, with an RMSE of 0.18 m/s.

**The cost** was measured by folding each batch with shifts and without, in turn. With a batch a second, a fold takes 0.3% longer. With batches of a minute it takes 4% longer, since every second one has an estimate.
In still water the bodies have the same bytes. In a tide they have up to 0.5% fewer.

### What failed

- **A limit on how fast the shift may change,** to keep out a sensor that begins to give knots. A lane that stepped from 4.5 to 7.5 m/s then opened a second piece, and in one run of three a second pattern. The limit of 1.8 on a step does that job alone.
- **Shifts in a harbour.** An invented estuary has no tide, but its mix of fast and slow vessels gave 6% of its atoms a shift. Ids then moved, and the test of their rate failed, at 0.84 for 0.85. There is now no shift where courses spread by over 0.09 radians. The join blurs speeds by 38% there, so it could not part such flows anyway.
- **An estimate at every seating** took 8% of a fold, in batches of a minute.

The blur and the taking of turns stay, for traffic that shows no shift and for absorbed bodies. Removing them was not tried.

# Holding velocities to positions

## The problem

Wrong velocities stay on the map until a `discard`, so `feed` should refuse them. The check in 0.7.0 let many through ([the finds](bugs/wrong-velocities-only-warned.md)).
But a stricter check may refuse sound files, and a log has no option that overrules it. So each change was held against inputs that must pass.

## The rules

- **A leg's length goes by the vessel's pace** over the next two minutes, from 15 to 600 s. Ending a leg as soon as it reaches 30 m was rejected unbuilt: that picks the fixes that err ahead, and so biases the speed.
- **Legs join fixes, and not rows.** Rows that repeat a place are left out, and degrees of two or three decimals need legs of eight steps. Fixes are thinned to one in 2 s and gathered to 50,000, so legs span a file's blocks.
- **Positions are believed if the vessel sails on:** the next leg is alike, as are over a quarter of that vessel's. Jitter does not do that. Such legs refuse a steady factor, whether or not it has a name.
- **AIS and other rows are judged apart,** since either could hide in the other's majority.
- **Each ten minutes, and each of eight directions, is judged too,** if three quarters of its vessels miss by 14%. That takes three vessels, or five in AIS, where one bad transponder is ordinary.
  A direction is that of a vessel's whole passage. Single legs would be sorted by their own noise.
- **Without tracks,** a row should lead to a later one of like velocity. The table is refused if mended axes lead five times as many, and over 15%.
  In 76 excerpts of New York that ratio is at most 0.25, and at least 6.3 once the axes are swapped.
- **Live, a verdict lapses with its evidence,** and no row waits for over 45 s.

## False refusals

| Inputs that are right | 0.7.0 | Now |
|---|---|---|
| New York's AIS, cut by ten minutes, by hours and by vessels (1,549 excerpts) | 0 | 0 |
| 1,500 random radars: 1 to 20 targets, 0 to 10 m/s, 2 to 40 m of noise, 30 s to 20 minutes | 17 | 8 |

All eight are two minutes long or less. These are single runs, with one seed.

## Wrong guesses

- Steps of 1e-20 degree passed for rounding to two decimals, which left a due-east lane without legs.
- Without tracks, 70% of the rows had at first to lead to a later one. In real traffic only a fifth do, so nothing was caught.
- A mistake was named if undoing it mended the median leg. Jitter along one axis meets that half the time. Where the positions are in doubt, it must now mend 70%.

## What is left

The speeds of a table without tracks are not checked: in a lane, any speed leads to some vessel. One wrong vessel among right ones is saved. A live fault that begins later is sent until it shows.

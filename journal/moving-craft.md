# Craft that move, in the lab

**The problem.** Every simulated craft stood still and saw exactly its own sector, and no score looked at `vessels` or density. So
0.6.0 passed every test, and was wrong by half for the fleet that the brief describes.

## The worlds

A craft's position is a pure function of time, so a radio channel can ask for it too, and a process that simulates some craft
agrees with one that simulates others. A sortie flies from a dock through random places of a sector, and comes back by the same way.
Retracing was chosen over a tour that heads home in time, because it gives an exact speed and an exact landing with no search. The
cycles of 4,500 s are evenly staggered, so a third are off, and of 300 one lands every 15 s.

A vessel that leaves sight and comes back keeps its track id, as with AIS or a camera that reads names. That is the harder case: a
row's weight is the gap since its track's last row, and that gap was not watched. Reports come at random, not at fixed intervals,
which turned out to matter as well.

The other 29 kinds give the same rows as before, which was checked by a hash over all of them against 0.6.0. Their sensors state
their sectors as polygons. An irregular sector is traced by 360 rays and cut down to 32 corners, and differs from the true one by
under 3% of its area.

## The truth was wrong at first

The first central counter found 1.43 times the true number of vessels, which a counter cannot do. The fault was in the lab's own
`density`. Beside a lane, `across` leaps to its far value within one raster cell, and the interpolation leaves thin spikes there,
up to 100,000 times the lane's own density. Some patterns integrated to 0.2, and some to 2.9. The score's truth now leaves the
spikes out, and the counter finds 0.99 to 1.00.

The spikes also take a share of a lane's entries. In `roam` with seed 7102, 99% of one lane's vessels first enter at a false spot,
and 13 of its 179 sit there at any time. Three of the 87 usual worlds have such a lane. Mending it changes every world's rows, so it
waits until the comparison with 0.6.0 is over. `test_vessels_enter_on_their_lane` is expected to fail.

## The yardstick

The counter is told where every vessel in sight is, once, and divides by watched time in squares of 500 m. Its only error is the chance
of which vessels came by, so that falls for as long as the run lasts, while a smoother's bias stays. The ratio therefore depends on the
square and on the run's length. Both were fixed before the new model was scored: 500 m, and one whole cycle.

## Where the error was

With measured watching, `vessels` came to 0.95 and the density's error to 1.9 to 2.3 times the counter's. The watched time was right
to a few percent in every square. The rest was found on stored bodies of 16 craft, by changing one thing at a time. Each figure is
the error over the counter's, from fine bodies.

| | `patrol` | `roam` | `overlap` | `patrol`, 900 s | Standing, `mixed` | Standing, `narrow` |
|---|---|---|---|---|---|---|
| Measured watching | 1.84 | 1.46 | 2.05 | 1.14 | 1.22 | 2.43 |
| A track may be missed 7 times, not 4 | 1.77 | 1.40 | 1.82 | 1.13 | | |
| Cores, without that | 1.42 | 1.34 | 1.79 | 1.14 | 1.06 | 1.58 |
| Both | 1.37 | 1.31 | 1.56 | 1.13 | | |
| And divided point by point | 1.08 | 0.99 | 1.37 | 1.01 | 1.06 | 1.55 |

**Missed scans.** A gap of over four usual ones was taken for time out of sight. Random reports spend 9% of their time in such gaps.
Over five rates of reporting, the weights came to 0.90 to 0.99 of the true vessel time with 4, to 0.99 to 1.04 with 8, and to 1.02 to 1.13 with
no limit. A vessel that is reported every 100 s reads 0.5 to 0.6 with any limit.
My first guess was the weight of a track's first row, which for random reports should be the length-biased gap. It gained only 1 to 4
points, and overshot together with the longer limit. Judging by how deep inside the disc the vessel is gained 0 to 5.

**Cores.** A footprint is a Student's t with two degrees of freedom, stretched along the lane. That suits the question of which pattern a vessel
belongs to, but as a density it widens lanes, and smears them past their ends: the area's rim read 30% low. Gaussians of any width gained about
a sixth. A box along the lane gained a quarter to a third, since traffic is even along it. `exp(-u^6)` did as well as a box of error
functions, with one exponential. On a straight lane, the ripple along its middle fell from 18-21% to 6-13%. On New York's next half hour, the places gained 0.085
nats a row, and the error in vessels went from 2.87 to 2.96. Weights still come from the footprints, so no velocity or pattern changed.

**Point by point.** A cell is a kilometre wide, and at the rim of a patrol its watched time falls severalfold across it. Its rows, and so its
moments, lean towards the side that was watched most. The density is now scaled by the cell's watched time over the point's, within a
factor of two. Half of that correction, as a square root, gave 1.15, 1.04 and 1.45. It applies only where radar alone has watched the cell,
because elsewhere the cell's exposure is not a plain sum.

**Within the square.** Those cores still ignored what is known for certain: a cell's rows lie in its square. An oblique lane is cut into triangles and slivers, whose
boxes overlap and leave gaps. The density of greatest entropy on a square, for given moments, is the exponential of a quadratic, and a straight Gaussian lane is just that. Thirty craft, one cycle:

| Error over the counter's | `overlap` 7101 | `overlap` 7103 | `patrol` 7103 | `roam` 7103 |
|---|---|---|---|---|
| Boxes along the lane | 2.38 | 2.13 | 1.67 | 1.84 |
| The same, cut to the square and scaled up | 3.07 | 2.85 | 1.83 | 2.23 |
| Greatest entropy, 25 steps on 20 x 20 points | 1.47 | 1.45 | 1.16 | 1.19 |
| Six steps on 16 x 16 | 1.65 | 2.23 | 1.32 | 1.74 |
| With those points only where the rows reach | 11.50 | 1.48 | 1.16 | 1.21 |
| Held near its Gaussian by a ridge | 1.53 | 1.46 | 1.15 | 1.17 |
| **And blurred by a vessel's length, in five steps** | 1.48 | 1.44 | 1.14 | 1.15 |

I expected broad fields to gain most, since Gaussians ripple there. They gained nothing: their detail is chance, which smoothing helps. They keep half of their footprints.
The 11.5 fell with less blur, so it probably came from cells whose variance was more than their box could hold. Their fits would grow spikes at the edges.

The scorer of the next half hour summed density on a regular grid of 200 m. A lane of 55 m passed between two rows of it, and its true density would have summed to 0.56. The points are now staggered.

## On real craft

Thirty craft ran one cycle, by the command in [the manual](../docs/accuracy.md#craft-that-move). Each pair is 0.6.0's model, sent the same
rows without a watch, and then the new one.

| World, seed | `vessels` over the truth | The same, now | Density's error over the counter's | Velocity's RMSE, m/s |
|---|---|---|---|---|
| `patrol`, 7101 † | 1.49; 0.99 | 1.64; 0.99 | 11.9; 1.63 | 0.087; 0.088 |
| `patrol`, 7102 | 1.38; 0.99 | 1.17; 0.99 | 6.7; 1.48 | 0.102; 0.101 |
| `patrol`, 7103 | 1.43; 1.00 | 1.63; 0.99 | 11.3; 1.72 | 0.059; 0.059 |
| `overlap`, 7101 † | 4.48; 0.98 | 4.90; 0.96 | 95.0; 2.65 | 0.056; 0.057 |
| `overlap`, 7102 | 4.44; 0.98 | 3.72; 0.99 | 78.2; 1.77 | 0.102; 0.104 |
| `overlap`, 7103 | 4.40; 0.99 | 4.88; 0.98 | 71.3; 1.88 | 0.071; 0.073 |
| `roam`, 7101 † | 1.31; 0.97 | 1.51; 0.95 | 10.1; 1.61 | 0.054; 0.054 |
| `roam`, 7102 | 1.48; 0.97 | 1.49; 0.96 | 5.3; 0.81 | 0.312; 0.314 |
| `roam`, 7103 | 1.31; 1.00 | 1.26; 1.00 | 10.4; 1.88 | 0.072; 0.071 |

† These ran before the division point by point. A round of three takes ten minutes on four cores, and they were not repeated.

`vessels` meet the target everywhere. Density missed it in four of the six runs with boxes for cores. After a whole cycle the counter's error is small, and the map's
smoothing stays. Both models list the same patterns, and both fail `roam` 7102 by its false entry. Velocities were never the fault.

With cores within their squares, on seeds 61201 to 61203, the ratios were 1.15, 1.25 and 1.12 for `patrol`, 1.37, 1.38 and **1.53** for `overlap`, and 1.20, 0.94 and 1.26 for `roam`.
`vessels` were 0.98 to 1.01 of the truth. In `overlap` the map sums to about 2.5% less than the counter, much of it at the area's rim. Offline, scaling that away gained 0.02 to 0.07.

**The missing 2.5%** was not the density's fault. I suspected the footprints' tails, but giving the cores nearly all the mass left the sum at 0.973 and the ratio at 1.49, for 1.48. The cells themselves were 2% short.
These sensors miss up to four scans in five. A track's gaps add up to its span, and its first row got the mean gap. But the times before the first row and after the last add up to the mean gap *by length*,
since a moment falls into a long gap more often. So each pass lost about 8 s, where it began, and all lanes begin at the rim. With that weight, `overlap` 7101 went from 1.48 to 1.34, and its cells from 0.981 to 1.000.
AIS keeps the plain mean, since there the long gaps are those of other vessels. Less blur, a shorter reach and more steps of the fit each lost on some world.

Offline, the fresh seeds 111101 to 111103 then gave 1.19, 1.18 and 1.23 once settled, and 1.37, 1.33 and 1.38 from gossip. They were not run without the change, nor on real craft.

Other sensors were tried offline, on 12 patrolling craft for 2,000 s, with one seed.

| Sensors | `vessels` over the truth | Density's error (the counter's is 0.22) | RMSE, m/s | Within the 95% region |
|---|---|---|---|---|
| State their watch | 1.00 | 0.24 | 0.104 | 0.97 |
| State a range a fifth too short | 1.02 | 0.22 | 0.108 | **0.88** |
| A fifth too long | 1.01 | 0.24 | 0.104 | 0.97 |
| Half say nothing | 0.97 | **0.36** | 0.114 | 0.97 |
| All say nothing | 0.96 | 0.26 | 0.104 | 0.97 |
| Stand, and see their whole sectors | 0.98 | 0.20 (the counter's 0.14) | 0.100 | 0.97 |

Why a short range narrows the velocities' regions is not known.

## The ratio of 1.65

`roam` with seed 114101 was scored from gossip, while its craft still sent. The same run gives 1.22 once settled. With the fine cells' weights in the gossiped bodies it gives 1.40, with their shapes 1.60, and with both 1.31.
Coarse bodies that are sent afresh give 1.46. So the excess is the price of the radio: about half is rounding, and half the dead-band. A narrower band would cost bytes, and was not tried.

On real craft, `overlap` 117101 gave 1.67 although its inputs had stopped. The map erred by 0.103, as usual, and the counter by only 0.062. It was not traced further.

# Forecasting where a vessel will be

## The problem

A watch officer's first question of a motion map is where a vessel will be in ten minutes. With 0.6.0 that took a hand-written loop over
`/v1/velocity`, which erred by 1,360 m at the median on New York, against 1,613 m for dead reckoning. The target was 0.45 of dead reckoning's error,
with honest regions, no new bytes on the radio, and one answer at all craft that have one digest.

Ratios below are the median error at ten minutes over dead reckoning's.

## What a prototype had shown

| Design | Median error, m |
|---|---|
| Dead reckoning | 1,757 |
| A constant rate of turn | 1,975 |
| Courses drawn from the traffic nearby, after CLiFF-LHMP | 1,580 |
| Particles that sail from cell to cell, with 56 fitted numbers for weights and widths | 791 |
| A central chain of raw rows, which remembers only place and velocity | About 600 |
| A central search for the most alike raw rows | 371 |

Taking one idea away from the particles gave 994 m without the geometric median, 846 without the piece's acceleration, 838 without mixing in dead reckoning,
829 without earlier reports, 809 without the vessel's own pace, and 808 without stops. A posterior over patterns, staying in one piece, and a pull to the lane's centre gained nothing.
Publishing dwell times, measured accelerations or displacements gained at most 1% with 300 craft, since a small sector cannot remember a route. So nothing new is published.

## Keeping the test honest

There is one real harbour, and its splits by vessel share vessels with each other. So vessels with even numbers in the first four days are for fitting,
the same vessels in the last three days are for choosing between fits, and odd vessels in those last days are for the report. The fit also has thin maps, velocities without foresight,
noisy and single reports, vessels at rest, and invented traffic.

The separation is not perfect. The first table below was scored on all held-out vessels. Three changes followed a look at the report: the cases of strangers were
given more weight, three signs were added for them, and the ellipses were widened.

## What was tried

Each row adds to the one before. The ratio is the mean of three splits of the week, and June is an hour of velocities as broadcast.

| Design | Week | June | Nats per km² |
|---|---|---|---|
| The prototype, for comparison | 0.449 | 0.79 | |
| Particles alone, with nearly its settings | 0.470 | 1.11 | |
| 34 settings searched by CMA-ES, in 630 trials | 0.468 | 1.02 | |
| A linear rule gives each particle its own weight and ellipse | 0.478 | 0.75 | -2.24 |
| **A network of 16 hidden units does** | 0.420 | 0.63 | -1.93 |
| It also sees where the particle lies against the track's course, and against its last changes | 0.394 | 0.64 | -1.87 |
| 32 hidden units | 0.389 | 0.63 | -1.82 |

So the particles need only propose, and the gain is in judging them. The network has about 2,000 numbers that nobody can read. That is its price.
In exchange it replaces separate rules for weights, three kinds of width and trust in the map. It sees no place or direction.

The search tried a cell's own slope of speed within tracks, a preference for pieces of the vessel's cruising speed, a preference for the last piece, a blur that grows with the cell or the speed,
and drawing cells by flux. None mattered, and all were dropped. It found that a vessel keeps its pace for good, and that cells should draw by about the root of their vessel time.

**A wrong guess: tune the particles by a proper score, and then fit the network.** The energy score of unweighted particles improved from -0.535 to -0.556, by blurring places over 462 m.
The weighed forecast got worse, probably since that blur did the hedging that the network does better. The search was deleted. These are on the days for choosing, and differences of 0.01 are noise:

| Particles | 24 units | 40 units, and twice the real questions |
|---|---|---|
| As searched | 0.389 | 0.379 |
| As before the search, with a blur of 180 m | 0.375 | 0.378 |
| Those, with a blur of 110 m | 0.381 | |
| With more stops | 0.384 | |
| With a stricter fit of speed | 0.374 | |
| **With more rudder and bend, and less sheer** | 0.360 | **0.352** |
| With still more of that | 0.374 | |

**Strangers.** Vessels on routes that the map never saw were at first forecast 15% worse than by dead reckoning, where they crossed tidy lanes. With more of them in the fit, and signs for how far the
vessel's course is from the cell's, that was 6% at ten minutes and 7% at twenty. The prototype has 26%.

That one world flattered it. In eleven more, the worst horizon was up to 14% worse, and up to 79% for vessels that sail straight, where dead reckoning is nearly exact and any pull from a lane shows. Two changes were tried on those worlds and the days for choosing:

| Change | Week | Strangers in six worlds | Strangers on straight lines and arcs |
|---|---|---|---|
| None | 0.379 | 1.02 to 1.14 | 1.24 to 1.79 |
| Keep to dead reckoning unless the mixture promises a gain of 3 to 10% | 0.383 | 1.01 to 1.14 | 1.03 to 1.09 |
| Of 10 to 30% | 0.395 | 1.00 to 1.09 | 1.00 to 1.07 |
| Fit on more strangers, straight ones too | 0.382 | 1.01 to 1.11 | 1.01 to 1.03 |
| That, and a gain of 5 to 20% | 0.391 | 1.00 to 1.04, and one 1.11 | 1.00 to 1.01 |

Both are kept, with a gain of 4 to 15%. That first fit had mostly straight strangers, and its 90% regions held only 75% of those that turn, so the last fit has as many of each kind.
The report's eight cases of strangers are now within 1.04 at every horizon. No setting mended the one world at 1.11, where the map is sure of some vessels, presumably since their route runs along a known lane.
A straight route that touches a known bend shows it plainly: 1.17, 1.27 and 1.48 of dead reckoning's error at two, five and ten minutes. Where they touch, its vessels look just like the lane's.
Means are up to 1.6 of dead reckoning's, as a few vessels are sent round bends. The price on the five splits of the week is 0.43 for 0.41, and 0.08 nats. The tables below are from before this.

**Paths.** The 34 guesses are merged into at most eight paths, which loses 0.17 nats on the week. Merging by width as well as by place won back only 0.05, and was not kept.
Regions of 90% held as little as 82% of unseen traffic, so variances are now 1.2 times those fitted. In simulated worlds they are too wide, and hold up to 100%.

## The result

| The report's vessels and days | Prototype | Now | Now, from the present's map |
|---|---|---|---|
| Three splits, 9 craft | 0.55, 0.60, 0.43 | 0.42, 0.49, 0.33 | 0.43, 0.49, 0.33 |
| 300 craft | 0.54 | 0.45 | 0.45 |
| Velocities from past positions alone | 0.55 | 0.52 | 0.52 |
| June | 0.76 | 0.63 | 0.64 |
| A map of 15% of the vessels | 0.60 | 0.54 | 0.54 |

The third row gains least. So part of the gain on the week probably comes from its velocities, which know the next position.

1,000 vessels take 0.65 s of CPU: 0.30 s to sail, of which 0.14 s gathers the cells' columns, and 0.12 s to turn arrays into the reply's lists. No native code was needed.
A call is cut into hundreds, so other reads get their turn. A new map of 10,000 cells takes 10 ms to prepare, and its shortlists grow to 14 MB.
The replies for 1,000 vessels were the same bytes with numpy's wider SIMD code off and another BLAS kernel. ARM was not tried.

## A route that leaves a lane

The aim was never to be over 5% worse than dead reckoning. A new route that touches a lane misses it, so two more things were tried.

**Judge the map by the vessel's own track.** Forecast from its oldest report to its last, and divide that error by dead reckoning's. Then lean to dead reckoning as this ratio rises through a range.
Figures are at ten minutes.

| Range | The straight route that touches a bend | The week's days for fitting | The invented estuary |
|---|---|---|---|
| **None** | 1.48 | 0.42 | 0.45 |
| 1.5 to 2.5 | 1.36 | 0.42 | 0.45 |
| 1 to 1.5 | 1.26 | 0.43 | 0.45 |
| 0.9 to 1.1 | 1.17 | 0.58 | 0.61 |

None reaches 1.05, and each needs a second forecast for every vessel, where 1,000 already take 0.7 of their second. It was not kept.

**No forecaster can meet both aims on every route.** Take a lane that runs straight for 4 km and then bends by a radian in the next 4, and a new route that shares the first half and keeps straight.
On that half, the two kinds of vessel have the same distribution of reports, and the map is the same, so any forecaster gives both the same answers. It can only choose how far to go from dead reckoning towards the lane.
With 1,000 questions of each kind, over the whole length:

| Share of the way from dead reckoning to our forecast | The lane's vessels, at ten minutes | The new route's, at its worst horizon |
|---|---|---|
| 0.05 | 0.95 | 1.04 |
| 0.1 | 0.93 | 1.36 |
| 0.55 | 0.52 | 5.7 |
| **1** | 0.25 | 10.4 |

So a gain of more than about 5% on the lane costs such a route over 5%. This case is also far worse than the 48% above: 4.5 times dead reckoning's error at ten minutes, since that is nearly exact on a straight line.
The forecast is right to follow the lane, which all vessels that it knows have done. The bound of 5% can hold only for traffic that is like the map's, or that crosses it.

The regions stay honest for the straight route that touches a bend. At ten minutes, 86% of its vessels lie in their 90% regions, and 99% in those of 95%.

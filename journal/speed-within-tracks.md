# The posterior: local nodes, and the slope of speed within tracks

**Problem.** A point query follows a change of 60 summaries, so it cannot afford a heavy fleet-wide
solve. Yet the error must be within 1.5 times that of a central GP, from 100 m lanes to broad fields.

All figures are RMSE in m/s after 300 s, with true labels and 300 craft.

| Model | `fields12` | `fields4` | `lanes` | `narrow` |
|---|---|---|---|---|
| Central GP, tuned against the truth | 0.111 | 0.089 | 0.049 | 0.095 |
| Quadratic nodes from coarse to fine (a13f120) | 0.229 | | 0.079 | 0.183 |
| The same, constants searched (8b1b77f) | 0.181 | 0.165 | 0.051 | 0.118 |
| With slopes within tracks and a spline trend, unsearched | 0.128 | 0.092 | 0.039 | 0.083 |
| Final (68191c0) | 0.107 | 0.092 | 0.034 | 0.091 |

**Speed and heading, not vx and vy.** Heading is measured precisely and bends quickly. Speed is noisy
and smooth. Apart, each gets its own scale. Heading's error was soon 0.02 m/s, and speed's 0.18.

**The wall.** Searching the nodes' constants for `fields12` alone reached only 0.176. A dense Matérn GP
on the same cells, tuned for each pattern against the truth, gave about 0.16, and a noise kernel
along streamlines added nothing. So the information was missing from the cells. The central GP knows
that a fast vessel stays fast, and reads the field's gradient from each track. In a cell's pooled
moments that gradient is drowned by vessels that have crossed only part of it: giving the pooled slope
more weight made things worse.

**The test before building.** Simulated within-track slopes, added to the dense GP:

| Pattern | Means only | With slopes | 8 km windows | 5 km windows |
|---|---|---|---|---|
| `fields12`, 0 | 0.221 | 0.129 | 0.156 | 0.196 |
| `fields4`, 1 | 0.190 | 0.083 | 0.100 | 0.117 |

Slopes halve the error, but only if the fit reaches far: they tie a streamline together, and the means
then pool along it. So speed got one spline GP for each pattern, and the nodes kept the rest.

**The price.** About 1.3 B a batch at equal rounding, and most of a point query's time. Knots at
2,048, 2,560 and 3,200 m gave 0.127, 0.129 and 0.137 on `fields12`, and 0.092, 0.100 and 0.129 on
`fields4`. One probe vector in place of the exact trace saves two inversions, at no cost that showed.
Remembering trends between queries was not built: with twelve fields, most patterns have a changed
cell after a fifth of a second.

**Why Cython.** Ten thousand points on twelve fields are 120,000 candidates and about 12,000 node fits,
each a dozen 6 x 6 factorisations on a list of cells of its own. [The cost of a query](query-cost.md)
has the times, and those of the trend in numpy.

**Constants** came from CMA-ES on seeds 1 and 2 of eight kinds of world, together with New York splits
0 to 4, and were then rounded. So the New York figures are not held out from that search. The loss was
log RMSE, log density, coverage and the number of nodes.

**Wrong guesses.**

- The coarsest node began with a variance of speed², which a small amplitude never wore down.
  `mean_cov` was 5 (m/s)² in the middle of a busy lane, and the search "fixed" it with large amplitudes.
- `mean_cov` was calibrated at 300 craft, and covered 93 to 96% after an hour. In worlds of 20 craft,
  with the real learner, it covered 70 to 94%: what was left was bias. A floor of 1% of the spread gave
  81 to 100%, and 2% gave 91 to 100%; it is 1.5%. A floor in proportion to speed did less.
- Shares from footprints alone were noisy in broad fields: -3.97 nats a row on `fields12`. Blurring by
  the pattern's own breadth, which the nodes measure anyway, gave -3.59 and leaves lanes sharp.

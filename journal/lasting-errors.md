# Errors that last: learning a field's noise between cells

**Problem.** In 0.3.0, where vessels keep an offset of 6% and 3°, or each sensor a bias of 0.1 m/s, the
95% regions held the true mean at 67 to 79% of points. No kind of world had those errors alone, so
`offsets` and `biased` were added.

Splitting the error showed the cause. In `offsets` it was 0.13 m/s along the course and 0.31 across it.
A course was taken to be new every 100 m, with the noise of the rows' scatter. That suits a radar's
noise and weaving, which average out. An offset does not, so the field followed single vessels, and
learned three times the true roughness.

## Options

All were scored on stored bodies, so that only the posterior differs. RMSE is the geometric mean of
about 30 worlds on seeds 1 and 2, on rows whose pattern was matched.

| Option | RMSE, m/s | Worst coverage of the mean |
|---|---|---|
| 0.3.0 | 0.145 | 0.67 |
| The course's noise from residuals between cells, with five of MacKay's rounds | 0.136 | 0.89 |
| The same in one round, from a guess of 800 m | 0.138 | 0.90 |
| Knots twice as far apart in broad fields, three rounds | 0.132 | 0.89 |
| **One rule for speed, course and slopes, one round** (with two more worlds, which lower it by 2%) | 0.129 | 0.91 |

A longer fixed length for the course mends `offsets` too, but at 1,500 m it costs `narrow` a fifth.

The one rule is s² = 5 × residual / rows. Residuals cannot show what neighbouring cells share, and the 5
stands for that: from 4 to 7 the RMSE moves by under 1%.

| Also tried | Result |
|---|---|
| Cells' slopes of course along the flow as observations, as for speed | 10% less across in `biased`, 7% more in `offsets`, nothing overall |
| Two rounds; six | 1.4%; 0.5% less, for 1.5 and 3.5 times the factorisations |
| Overshooting MacKay's step towards smoothness | 5% less in smooth worlds, 8% more across in all |
| A range in proportion to the knots' spacing | 0.3% less in worlds, 3% more in New York's speeds |
| No allowance for a pattern's age and its cells' lagging weights in the first guess | 13% more in a fleet's first minute. With one round the guess matters |

## A wrong stop

By then `biased` matched 0.2.0, and I took it as done. But so had 0.3.0's error there, where the report
had it a fifth worse, so my world could not be the reported one. With fields three times as smooth, the new
posterior was still 7 to 15% behind 0.2.0. A sector's bias is then the roughest thing in the data. It leaves no
residual, since the field follows it, and is learned as roughness.

So a bias of 0.12 m/s is now *assumed*, and added to the residuals. First guesses also follow the
pattern: the course's roughness falls with the square of the knots' spacing, and speed's is its own variation
over 2.5 km. The last took New York's mean error of speed from 2.08 to 1.82 m/s (split 0, 30 craft).

| RMSE, m/s; coverage of the mean | 0.2.0 | 0.3.0 | Now |
|---|---|---|---|
| `offsets`, 300 craft, 300 s, seed 1 | 0.189; 0.95 | 0.213; 0.67 | 0.153; 0.97 |
| `biased`, seed 1 | 0.110; 0.86 | 0.109; 0.79 | 0.098; 0.97 |
| Seed 2 | 0.142; 0.84 | 0.130; 0.69 | 0.130; 0.97 |
| Seed 3 | 0.105; 0.85 | 0.107; 0.75 | 0.098; 1.00 |
| Smooth `offsets`, 100 craft | 0.121; 0.98 | 0.187; 0.75 | 0.114; 1.00 |
| Smooth and biased, vessels all alike | 0.062; 0.97 | 0.069; 0.91 | 0.062; 1.00 |
| The same, vessels 4% apart | 0.088; 0.94 | 0.095; 0.86 | 0.088; 0.98 |

These seeds were tuned on; [the manual](../docs/accuracy.md) has fresh ones. The assumed bias costs clean
worlds 2% across the course, and up to 0.006 m/s after 25 minutes. It also makes `mean_cov` cautious there.

Not built: estimating each sensor's bias from the water that it shares with others. That could beat a
central learner, but every estimate would change every cell, which undoes the recursion.

## No faster than was measured

A present correction of e¹⁴ gave nine million m/s, which is [the present's](the-present.md) to bound. But
slopes alone also gave parts of 31 m/s from rows of 17. Cells do not keep their fastest row, yet some row
was at least as fast as a cell's root mean square. The highest of those now caps a pattern's means.

The mean of a log-normal speed had used the whole pattern's variance. That gave a steady ferry up to 29 knots
for 25, because of tugs and berths elsewhere on its route. It now uses the variance at the place.

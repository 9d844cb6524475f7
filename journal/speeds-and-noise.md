# Speeds that nobody sailed, and sensors of mixed quality

A reader who held the map of the New York week against the file found four things. All figures are offline, on that week at 12 craft, and
*nats* is the mean log density of unseen vessels over splits 901 to 903 at 30 craft. It was -4.200, and is now -4.194.

## 7% of the Narrows passed 30 knots, for 0.4%

Fast ferries do 25 to 28 knots there, among ships at 10. Such speeds have a ceiling and a long tail downwards, and a Gaussian has neither.
Half of the excess came from the tail for "another kind of vessel", whose deviation is 1.3 times the core's speed. The rest came from cells that
hold both kinds.

| Tried | Over 25 kn (29% in the file) | Over 30 kn (0.4%) | Nats |
|---|---|---|---|
| Nothing | 22% | 6.9% | -4.209 |
| Narrow each part along its course, to the fastest cell around | 20% | 4.4% | -4.217 |
| And across it | 19% | 2.5% | -4.221 |
| The same, strictly enough | 11% | 0.8% | -4.256 |
| But never below 15 m/s | 16% | 0.6% | -4.203 |
| **Split the part into a faster and a slower one, of the same mean** | 21% | 0.7% | -4.194 |

These start from a map without the broad Gaussian of the next section. We expected the local ceiling to be enough. It loses in slow water,
where a fast boat that was never seen before does turn up. So the ceiling is never under 15 m/s, a constant that was chosen with this harbour
in view. Narrowing alone moves the ferries' weight down to 22 knots; the split keeps it at their speed.

## Moving traffic did 0.0 knots

Every point was given up to 3% of "a vessel unlike any seen there", as a Gaussian around zero. It gained 0.005 nats, and made 9,359 of 15,227
points offer moving traffic that stood still. It is gone. That left 536 points, where strays go both ways. The null candidate now has the velocity
of its heaviest part, and 35 are left under a knot.

## The heaviest pattern passed 30 knots at 247 points

At 228 of them no row within a kilometre was that fast. A field that rises from ships to ferries across a channel goes on rising beyond it, and was held
only by the pattern's fastest cell anywhere. It is now held by the fastest cell around the point: 12 points are left, each beside a faster row.
With 5% of headroom, 46 were still wrong. The 87 simulated worlds do not notice: their error is 0.1465 m/s with the cap, and 0.1458 without.

## Half the vessels are noisy

One noise was learned for each craft. Rows of a second sensor, at 2 m/s, then looked like turns. Each began an atom of one row, which weighs a whole vessel, and
those opened dozens of pieces on random courses. Being barely seen, they counted as young, so they reached 17 km and linked to their like in other sectors. The chain was then seated at one lane.

| Change, each on top of the last | Margin; 0.7 kn with good rows alone | Pieces of one lane | Joins far away |
|---|---|---|---|
| None | 5.3 kn | 13 to 34 | Yes |
| A noise for each track, and its velocities smoothed down to the craft's | 2.5 | 3 to 5 | In 1 of 2 harder seeds |
| Its filter starts afresh when that noise is found | 2.2 | 3 to 7 | The same |
| A few rows in well-watched water are ripe, and so reach little | 2.2 | 3 to 7 | In none of 12 |

A track's noise is told from its turns by the sign: noise undoes itself, so successive changes of velocity have a negative product. What is left of the margin is the filter's
own error. `cov` is of a measured velocity, so a craft whose rows are mostly noisy still has wide margins.

Subtracting the noise's variance from the cells would have kept their first moments exact. But the error of that subtraction, 0.15 (m/s)² in a cell of 700 rows, is five times the
true variance.

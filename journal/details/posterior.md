# From cells to answers, rule by rule

[The manual](../../docs/model.md) has the outline. The code is in `model/fuse/posterior/` and `questions/`.

## A pattern's field

Each pattern has two Gaussian processes: of log speed, and of the course's unit vector. Each is
f(x) = level + φ(x)ᵀβ, on quadratic B-splines that cover only the pattern's water. Knots lie at least
0.7 cells apart, or twice that in a broad field, and spread until that water has at most 450 squares.

    β ~ N(0, r² Q⁻¹)        Q discretises (κ² − Δ)², a Matérn prior; κ = 1 / 5 km
    A = Σ w φφᵀ / s² + Q / r²
    b = Σ w φ (y − level) / s²
    f(x) ~ N(level + φᵀA⁻¹b, φᵀA⁻¹φ)

A cell stands in as four rows, at the ends of its two axes, weighted by its vessel time. Its slope of
speed *within* tracks is free of vessels' own paces, and observes the derivative of f. A tide that
hastens all vessels adds to every slope. That haste is believed in part from -0.5 nats, and wholly from 2.
Its mean is taken out of the slopes, and its doubt is added to that of f.

One of MacKay's updates learns the roughness r and the noise s. Vessels and sensors keep their errors,
so s comes from how far whole cells lie from the field, plus an assumed bias of 0.12 m/s.

`mean_cov` is the variance of f, plus 1.5% of the spread and (0.04 m/s)². `cov` adds the local
spread of vessels. No long-run mean is faster than the fastest cell around the point, or its pattern's fastest.
The present multiplies speed by the pulses' correction, and adds its variance. A correction needs no
evidence of its own if most patterns' pulses show a change. Without one, a pattern whose rows are under
ten minutes old on average is carried on by its haste. A pattern whose speed has drifted gets more
variance the longer its pieces have gone unseen, since the tide has gone on meanwhile.

## Recursion

A craft keeps each pattern's Σ wφφᵀ, Σ wφy and Σ wy², of a fixed size. It adds new cells, and subtracts
those that they replace. Rows are rounded to 2⁻¹⁶
first, so history, like the processor, changes at most an answer's last digits. Only the changed
patterns at a point are solved, by banded Cholesky factorisation. `tests/dense_model.py` is the dense fit.

## Weights and density

A cell's *footprint* is a Student's t density of its vessels, drawn out along the flow,
and wider where tracks are few or the pattern is broad. It ends at 600 m plus one to five cell
sizes, and within 1 km past the last cell of a lane whose vessels have had time to sail that far. A `weight` is one pattern's share of the footprints. Shares
under 0.0001 are left out.

A footprint's long tails would make a busy lane too wide. So in `density`, a cell of n tracks has only 1 / (1 + n) of its
footprint, and one in a broad field half of the remainder too. The rest is its *core*: the density of greatest entropy that lies within
the cell's square and has its mean and covariance. That is the exponential of a quadratic, and is fitted by five steps of Newton's method.

The null candidate is offered where moving traffic is in no pattern. Such traffic often goes both ways, so the candidate has the
velocity of its heaviest part, and its `cov` is the spread of all its parts about that.

## Parts

No smooth field describes vessels that berth, turn and differ widely in speed. In such *untidy*
water, told by strays, misfit and sharp bends, up to 95% of the weight goes to `parts`, straight from cells:

1. Each cell gives its velocity at the point, weighted by its footprint.
2. Cells are pooled by pattern and by eight sectors of course.
3. Where a pattern runs the other way, and for strays, each pool is mirrored at odds of up to 0.5,
   for vessels that come back.
4. Each gets heavy tails in speed and course, as up to two more Gaussians.
5. Vessels sail at their top speed or below it. So a Gaussian that reaches past the fastest cell around, and past 15 m/s,
   becomes a faster and a slower one that do not.

Those odds fall as a point sees more passes. Weights follow the parts; `vx`, `vy` and `cov` stay the
field's.

## Known water

A point has answers within a margin beyond two standard deviations of some cell. The margin is 700 m
beside a lone track, and shrinks towards 300 m as the track nearby grows past 200 km. Inside the polygons
of `wakemap init --coastline` it is nil. Lines, and the default rough shoreline, are only drawn.

## Flow lines

Flow lines follow a pattern's field from its busiest cells. A line ends where it leaves the footprints of the cells whose
course is within 30 degrees of its own, since a field also goes on where no vessel has. Its ends are then cut back to within 1.7 standard deviations
of some cell's rows. A cell is one Gaussian, so its middle can lie on an island between two channels. If the fleet's coastline has that island, the cell seeds a line in the water on either side,
and bears none out ashore. Without a coastline, a line can run along the island, unless the origin has [cut the cell](../gaps-in-cells.md).
So each line has a margin. For one vertex and one cell, that is the root mean square distance of the cell's rows to the side of the vertex, with any distance beyond the cell's end, and a thirty-second of its size for rounding.
A vertex takes its best cell, and a line its worst vertex.

## Limits

- Without a coastline, land up to a kilometre from thin traffic has answers.
- A sensor's bias and a vessel's offset of course are allowed for, not removed.
- A pattern has one course at each place. One that crosses itself gets a wide `cov` there.

## Forecasts, gates and zones

A forecast and a match take a [batch's columns](../../docs/api.md#writing), in any order of rows: up to 10,000 rows of 1,000 vessels.
Nothing is stored or learned from them. Without `track`, each row is a vessel, and `t` may be left out.
The craft uses each track's last report, and up to four from the ten minutes before, at least 25 s apart.
The reply's `vessels` has an entry for each track, in order of first appearance.

For each vessel, 32 particles sail in steps of 40 s. At each step a particle draws one of the [cells](statistics.md) ahead, by its traffic
and by how well it suits, and steers towards that cell's velocity at the vessel's own pace. A slow one may stop, and later turn back.
A network of 40 hidden units then gives each particle a weight and an ellipse, from such signs as how steady the track was and how well the cells fitted.
No sign names a place. `scripts/fit_questions.py` fits these numbers, on New York and on invented traffic.

`wakemap match FILE` lists each voyage of a file that is ever rarer than 0.01, the rarest first. A voyage ends after ten minutes of rest or silence.

The margin is that of a Poisson count of the vessels seen, with the map's own standard error: 10% for `period=all`, 25% for the present, and 35% with `at`.
The last suits a usual day. In New York it held 90 to 97% of gates' counts on three weekdays, but only 35% on a day when two thirds of the traffic stayed away.

A gate counts the traffic within about a minute's sailing of its line, since reports may be that far apart. It counts those that are about to cross and those that just have,
and gives their mean, but at most twice the lesser. The two differ beside a berth, a sharp bend or the edge of the watched water, and the margin widens with their difference. Draw it across the traffic: along a lane, noise in the velocities passes for crossings.

# Which pattern a row belongs to

A craft must place each track at once, in about 2 ms, in bounded state, and with few second
thoughts: every move is re-sent to the whole fleet. `docs/model.md` has the equations. Figures are
single runs on a shared machine. "Purity" is the adjusted Rand index that the craft's pieces would
reach if each were given its best true label.

[learning.md](learning.md) has what changed after 0.2.0.

## What was read

Only abstracts and reference pages were at hand. Joseph, Doshi-Velez, Huang and Roy (Autonomous
Robots 31(4), 2011) assign whole trajectories to Gaussian-process flow fields under a
Dirichlet-process prior. Chen, Liu, Liu, Miller and How (predictive modelling of pedestrian motion
patterns) report that the GP likelihood alone gives unintuitive groups, and model each pattern's
region too; so a piece here has a density over place. The bnpy demos show birth and merge moves on
summed statistics. POT documents the closed form of the Wasserstein distance between Gaussians.

## Small pieces, not whole patterns

The obvious unit at the origin is "this pattern, within my sector", as a GP on cells. It needs a
neighbour search and a solve for each prediction, and it cannot tell a fork from a smooth field. It
was not built. A GP with a linear kernel has a marginal likelihood in closed form, from 15 sums. So
seating, splitting and merging are all one function applied to a sum, at any scale. A curved lane or
a large sector simply takes more pieces, and the join puts them together.

The first run, untuned (bfb120b), had a purity of 0.95 over 69 small worlds of 23 kinds.

**Wrong guess: that craft must regroup against the fleet's map.** Twelve overlapping fields give a
sector only four vessels each, which looked too few. An interface for a background review was built
into the craft (gone in 30f2a1d). But at 300 craft the pieces were 0.99 pure after 120 s without it,
and forcing the true label on every piece moved the RMSE from 0.288 to 0.285 m/s. Tracks carry enough
by themselves, once their length is used.

## What went wrong

**Forgetting.** Settled atoms must stop counting in a table's popularity, or no new flow can compete.
At first all their moments faded (bfb120b). On the New York week, faded tables drifted and merged
into harbour-wide blobs, and 46 to 59% of moving rows were in no pattern with 3 craft. Now only the
popularity fades, in a sixteenth column. With bounds on the learned spread and a looser test of
course, made in the same step, that share fell to 2 to 12% (0c84c78).

**Clutter is not even.** Against an even background, hot spots of false returns were cut into wedges
by course, and listed: 12 patterns for 7. A local rate from *all* nearby rows would hide a real lane
under its own rows. So it is taken from the rows that run across the one in question.

That held for five minutes and not for an hour, which listed 26 patterns for 5: a table born by
chance keeps collecting. Rows without a track now found nothing where the sensor plainly tracks, and
stray rows count against a listing (26243e3).

**The sector's size.** It is estimated from the atoms, so two parallel lanes defined a small sector
that "one field" filled perfectly. Doubling the estimate raised exact counts from 12 to 14 of 18 lab
worlds, and from 214 to 222 of 264 plain scenes.

**Noise from slow reports.** New York's rows are a minute apart and differ by manoeuvres. Taken as
noise, that kept berthing and sailing in one atom. Discounting it by the interval gained 0.04 to 0.14
nats of predictive density. A discount five times stronger gained no more on average, and listed 75
to 95 patterns in place of 55 to 85.

**Tiny sectors, unsolved.** Shared out among 300 craft, the New York week leaves 34% of moving rows
stray, and scores 0.24 nats below 30 craft. Short tracks look like the cause. But confirming a named
track at its second slow report gained only 0.02 nats, and was dropped.

## Native code

Following tracks and seating atoms are sequential: each step sees the one before, so numpy cannot
batch them. At full load on 12 fields, a batch makes 19,000 comparisons of a row with a track, in
0.06 ms, and 700 of an atom with a table, in 0.08 ms. No Python version of either loop was timed; at a
microsecond a comparison, the first alone would take 19 ms. The rest of the fold is numpy.

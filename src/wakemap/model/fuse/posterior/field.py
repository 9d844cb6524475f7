"""One pattern's velocity field: Gaussian processes of log speed and of the course's unit vector.

Each is f(x) = level + phi(x)^T beta. For rows of noise s^2 / w, and a field of roughness r,

    beta ~ N(0, r^2 Q^-1)                                 the Matern prior
    A = sum w phi phi^T / s^2 + Q / r^2                   the posterior's precision
    b = sum w phi (y - level) / s^2
    f(x) ~ N(level + phi^T A^-1 b,  phi^T A^-1 phi)

The sums are the pattern's `equations`, so no cell is read here. The noise is learned from how far
whole cells lie from the field. Scatter within them would not do: some of it averages out in
seconds, as a radar's noise, and some never, as a vessel's own pace or a sensor's bias.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from wakemap.area import Floats
from wakemap.model.fuse import cells as stored
from wakemap.model.fuse.posterior import splines
from wakemap.model.fuse.posterior.equations import Equations
from wakemap.model.settings import posterior as settings


class Velocity(NamedTuple):
    """A field at n points. Variances are along and across the course, relative to speed^2."""

    speed: Floats  # (n,)
    course: Floats  # (n, 2)
    doubt: Floats  # (n, 2), the variance of the estimate
    spread: Floats  # (n, 2), that of one vessel about the field
    misfit: Floats  # (n,), as in `settings.TIDY`


class Observed(NamedTuple):
    """Rows of one kind, less the level, as sums over all n knots."""

    gram: Floats  # (entries,): sum w phi phi^T
    moments: Floats  # (k, n): sum w y phi^T
    squares: float  # sum w |y|^2
    rows: float
    noise: float
    """A first guess at s^2."""
    alike: float
    """How many rows share an error."""
    hidden: float
    """The part of sum w |error|^2 that the field follows, so that no residual shows it."""

    def residual(self, beta: Floats, pairs: Floats) -> float:
        """sum w |y - phi^T beta|^2, given `Grid.pairs` of beta (k, n)."""
        return max(float(self.squares - 2 * np.vdot(beta, self.moments) + self.gram @ pairs), 0)

    def learned(self, residual: float) -> float:
        """s^2, for which the guess counts as one row."""
        return (self.alike * (residual + self.hidden) + self.noise) / (self.rows + 1)


class Haste(NamedTuple):
    """The sums of w h d phi, w h^2 and w h y over the `slope_rows`."""

    moments: Floats
    squares: float
    products: float


class Process:
    """The posterior of one Gaussian process, with its scales learned by one of MacKay's updates."""

    def __init__(
        self, grid: splines.Grid, roughness: float, *kinds: Observed, haste: Haste | None = None
    ) -> None:
        def solve(noises: list[float], roughness: float) -> None:
            precision, b = grid.prior * (1 / roughness), np.zeros_like(kinds[0].moments)
            for kind, noise in zip(kinds, noises, strict=True):
                precision += kind.gram * (1 / noise)
                b += kind.moments / noise
            self.factor, self.roughness = splines.Cholesky(grid.band(precision)), roughness
            self.beta = self.factor.solve(b)

        solve([kind.noise + kind.learned(0) for kind in kinds], roughness**2)
        self.haste, self.tilt = (0.0, 0.0), np.zeros(grid.size)
        """The mean and variance of a in `_steadied`, and what each unit takes from the weights."""
        if haste:
            kinds = kinds[0], self._steadied(kinds[1], haste)
        # The data determine g = tr(I - A^-1 Q / r^2) of the weights, and tr M is about p^T M p for
        # random signs p (Hutchinson). Then r^2 = beta^T Q beta / g, and s^2 = residual / rows.
        held = self.factor.solve(grid.prior_probe) @ grid.probe / self.roughness
        self.free, pairs = max(grid.size - float(held), 0), grid.pairs(self.beta)
        noises = [kind.learned(kind.residual(self.beta, pairs)) for kind in kinds]
        solve(noises, (float(grid.prior @ pairs) + self.roughness) / (self.free + 1))

    def _steadied(self, slopes: Observed, haste: Haste) -> Observed:
        """In a tide all vessels gather speed, which within a track looks like a slope of the field.
        The values tell the two apart. So slopes are y = d phi^T beta + a h, where a ~ N(0, 1) or
        a = 0, as the evidence says. Takes the mean of a out of them, and out of the weights."""
        noise = slopes.noise + slopes.learned(0)
        tilt = self.factor.solve(haste.moments / noise)
        precision = 1 + max(haste.squares - np.vdot(haste.moments, tilt), 0) / noise
        a = (haste.products - np.vdot(haste.moments, self.beta)) / noise / precision
        nats = (a * a * precision - math.log(precision)) / 2
        if not (belief := float(np.interp(nats, settings.HASTE_NATS, (0, 1)))):
            return slopes
        variance, a = belief / precision + belief * (1 - belief) * a * a, belief * a
        self.haste, self.tilt = (float(a), float(variance)), tilt[0]
        self.beta -= a * tilt
        squares = slopes.squares + a * (a * haste.squares - 2 * haste.products)
        return slopes._replace(moments=slopes.moments - a * haste.moments, squares=squares)


class Field:
    """The posterior, given the normal equations and how long the pattern has been watched."""

    def __init__(self, equations: Equations, age_s: float, fuller: float) -> None:
        """`fuller` scales the cells' weight: see `Present.trust`."""
        self.grid = grid = equations.grid
        values, slopes = equations.values, equations.slopes
        # The splines sum to one, so the equations also hold sum w phi, sum w and sum w y.
        gram, moments = grid.entries(values.gram), grid.total(values.moments)
        weights = grid.times(gram, np.ones(grid.size))
        seconds = float(weights.sum())
        level = moments.sum(axis=1) / seconds
        moments -= level[:, None] * weights
        *totals, _, _, rows = values.totals()
        squares = totals - seconds * level**2

        # A vessel keeps its error this long, at first guess. A young pattern has no long track.
        usual_m_s, alike = math.exp(level[0]), settings.ALIKE
        same_s = min(settings.SAME_M / usual_m_s, age_s)
        noises = np.square(settings.SPREADS) * same_s
        hidden = seconds * (settings.BIAS_M_S / usual_m_s) ** 2
        speeds, courses = (
            Observed(gram, moments[k], squares[k].sum(), rows, noise / fuller, alike, hidden)
            for k, noise in zip((slice(0, 1), slice(1, 3)), noises, strict=True)
        )
        gram, moments = grid.entries(slopes.gram), grid.total(slopes.moments)
        square, hasty, both, count = slopes.totals()
        sloped = Observed(gram, moments[:1], square, count, alike, 1, 0)
        haste = Haste(moments[1:], hasty, (both - square - hasty) / 2)
        bend = math.sqrt(squares[0] / seconds + settings.SPREADS[0] ** 2) / settings.SPEED_BEND_M
        speed = Process(grid, bend, speeds, sloped, haste=haste)
        course = Process(grid, settings.COURSE_BEND_M / grid.spacing_m**2, courses)
        self.processes = speed, course
        beta = np.concatenate([speed.beta, course.beta]).T + level

        # How vessels differ from the field, between cells and within them. At each knot that is
        # the mean of the squares around, shrunk towards the whole pattern's.
        own = beta.take(grid.knots, axis=0)
        explained = (own * (2 * values.moments - splines.unpacked(values.gram) @ own)).sum(axis=1)
        log_speed, east, north = np.maximum(values.squares[:, :3] - explained, 0).T
        sums = np.array([log_speed, east + north, *values.squares.T[3:5]])
        usual = (sums.sum(axis=1) + np.r_[0, 0, noises]) / (seconds + same_s)
        sums = np.vstack([sums, values.gram @ splines.TWICE])
        local = np.array([np.bincount(grid.knots.ravel(), each.repeat(9)) for each in sums])
        trust_s = settings.SPREAD_TRUST_S
        between, within = np.split((local[:4].T + trust_s * usual) / (local[4:].T + trust_s), 2, 1)
        # A field lies nearer to its own cells than to the next vessels.
        unseen = between * (1 + np.minimum(np.array([speed.free, course.free]) / (rows / 4), 1))
        beta[:, 0] += unseen[:, 0] / 2  # The mean of a log-normal speed.
        misfit, (a, variance) = between[:, 0] * course.roughness, speed.haste
        self.table = np.column_stack([beta, unseen + within, misfit, speed.tilt * variance**0.5])
        self.haste = settings.HASTE_PER_S * a, settings.HASTE_PER_S**2 * variance
        """How fast the log of all its vessels' speeds has changed: the mean, and the variance."""


def velocities(fields: Sequence[tuple[Field, slice]], xy: Floats) -> Velocity:
    """At (n, 2) points, a slice of which is each field's. Few steps are for one field alone."""
    spacing_m, (centres, doubt, roughness) = np.empty((len(xy), 1)), np.empty((3, len(xy), 2))
    square, found = np.empty(len(xy), np.int64), np.empty((len(xy), 1, 7))
    for field, own in fields:
        spacing_m[own] = field.grid.spacing_m
    keys = splines.square_of(place := xy / spacing_m, 1)
    for field, own in fields:
        square[own], centres[own] = field.grid.locate(keys[own], place[own])
    place = place - centres + 0.5
    phi = splines.basis(within := np.minimum(np.maximum(place, 0), 1)).copy()
    for field, own in fields:
        knots, its = field.grid.knots, phi[own]
        found[own] = its[:, None] @ field.table.take(knots.take(square[own], axis=0), axis=0)
        for kind, process in enumerate(field.processes):
            doubt[own, kind] = process.factor.variances(knots, square[own], its)
            roughness[own, kind] = process.roughness
    # Beyond its grid a field is taken to stay as it is, with the prior's doubt about that.
    doubt += roughness * (np.hypot(*(place - within).T)[:, None] * spacing_m) ** 2
    doubt[:, 0] += (found := found[:, 0])[:, 6] ** 2
    speed, course = np.exp(found[:, 0].clip(-3, 5)), stored.polar(found[:, 1:3])[1]
    misfit = 1000**0.5 * found[:, 5] ** 0.25
    return Velocity(speed, course, np.minimum(doubt, 1), found[:, 3:5], misfit)

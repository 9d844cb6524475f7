"""One pattern's velocity field: Gaussian processes of log speed and of the course's unit vector.

Each is f(x) = level + phi(x)^T beta. For rows of noise s^2 / w, and a field of roughness r,

    beta ~ N(0, r^2 Q^-1)                                 the Matern prior
    A = sum w phi phi^T / s^2 + Q / r^2                   the posterior's precision
    b = sum w phi (y - level) / s^2
    f(x) ~ N(level + phi^T A^-1 b,  phi^T A^-1 phi)

The sums are the pattern's `equations`, so no cell is read here.
"""

import math
from functools import cached_property
from typing import NamedTuple

import numpy as np

from wakemap.area import Floats
from wakemap.model.fuse.posterior import cells as stored
from wakemap.model.fuse.posterior import splines
from wakemap.model.fuse.posterior.equations import Equations
from wakemap.model.learn.moments import Ints
from wakemap.model.settings import posterior as settings

_SLOPE_GUESS = 4
"""That slopes are as precise as their cells say counts as this many observations."""


class Velocity(NamedTuple):
    """A field at n points. Variances are along and across the course, relative to speed^2."""

    speed: Floats  # (n,)
    course: Floats  # (n, 2)
    doubt: Floats  # (n, 2), the variance of the estimate
    spread: Floats  # (n, 2), that of one vessel about the field
    disorder: Floats  # (n,), as in `settings.TIDY`


class Observed(NamedTuple):
    """Rows of one kind, less the level, as sums over all n knots."""

    gram: Floats  # (entries,): sum w phi phi^T
    moments: Floats  # (k, n): sum w y phi^T
    squares: float  # sum w |y|^2
    observations: float

    def residual(self, beta: Floats, pairs: Floats) -> float:
        """sum w |y - phi^T beta|^2, given `Grid.pairs` of beta (k, n)."""
        return max(float(self.squares - 2 * np.vdot(beta, self.moments) + self.gram @ pairs), 0)


class Process:
    """The posterior of one Gaussian process, with its scales learned by one of MacKay's updates."""

    def __init__(
        self, grid: splines.Grid, guess: settings.Guess, values: Observed, slopes: Observed | None
    ) -> None:
        def solve(noise: float, slope_noise: float, roughness: float) -> None:
            precision = values.gram * (1 / noise) + grid.prior * (1 / roughness)
            b = values.moments / noise
            if slopes:
                precision += slopes.gram * (1 / slope_noise)
                b += slopes.moments / slope_noise
            self.factor, self.roughness = splines.Cholesky(grid.band(precision)), roughness
            self.beta = self.factor.solve(b)

        solve(guess.spread**2, 1, guess.roughness**2)
        # The data determine g = tr(I - A^-1 Q / r^2) of the weights, and tr M is about p^T M p for
        # random signs p (Hutchinson). Then r^2 = beta^T Q beta / g, and s^2 = residual / rows.
        held = self.factor.solve(grid.prior_probe) @ grid.probe / self.roughness
        free, pairs = max(grid.size - float(held), 0), grid.pairs(self.beta)
        bent = float(grid.prior @ pairs)
        noise = (values.residual(self.beta, pairs) + guess.spread**2) / (values.observations + 1)
        slope_noise = 1.0
        if slopes:
            left = max(slopes.observations - free, slopes.observations / 4)
            slope_noise = (slopes.residual(self.beta, pairs) + _SLOPE_GUESS) / (left + _SLOPE_GUESS)
        solve(noise, slope_noise, (guess.undersmooth * bent + self.roughness) / (free + 1))


class Field:
    """The posterior, given the normal equations and how long the pattern has been watched."""

    def __init__(
        self, equations: Equations, age_s: float, fuller: float = 1, steadiness: float = 1
    ) -> None:
        """`fuller` scales the cells' weight, and `steadiness` the slopes': see `Present.trust`."""
        self._grid = grid = equations.grid
        values, slopes = equations.values, equations.slopes
        self._values = values
        # The splines sum to one, so the equations also hold sum w phi, sum w and sum w y.
        gram, moments = grid.entries(values.gram), grid.total(values.moments)
        weights = grid.times(gram, np.ones(grid.size))
        seconds = float(weights.sum())
        level = moments.sum(axis=1) / seconds
        moments -= level[:, None] * weights
        log_speed, east, north, along, across, _ = values.totals()
        squares = np.array([log_speed + along, east + across, north]) - seconds * level**2

        def observed(outputs: slice, same_s: float) -> Observed:
            """`same_s` is the vessel time that makes one observation."""
            w = fuller / same_s
            return Observed(w * gram, w * moments[outputs], w * squares[outputs].sum(), w * seconds)

        usual_m_s = math.exp(level[0])
        # In a young pattern no track is long yet.
        speed_s = min(settings.SAME_SPEED_M, 256 + 2 / 3 * usual_m_s * age_s) / usual_m_s
        course_s = settings.SAME_COURSE_M / usual_m_s
        sloped = Observed(
            steadiness * grid.entries(slopes.gram),
            steadiness * grid.total(slopes.moments),
            *(steadiness * total for total in slopes.totals()),
        )
        speeds, courses = observed(slice(0, 1), speed_s), observed(slice(1, 3), course_s)
        self._speed = speed = Process(grid, settings.SPEED, speeds, sloped)
        self._course = course = Process(grid, settings.COURSE, courses, None)
        self._beta = np.concatenate([speed.beta, course.beta]).T + level

        # How vessels differ from the field in the whole pattern: between cells, and within them.
        left = [
            max(speeds.residual(speed.beta, grid.pairs(speed.beta)) * speed_s / fuller - along, 0),
            max(
                courses.residual(course.beta, grid.pairs(course.beta)) * course_s / fuller - across,
                0,
            ),
            along + speed_s * settings.SPEED.spread**2,
            across + speed_s * settings.COURSE.spread**2,
        ]
        self._usual = np.array(left) / (seconds + speed_s)

    def _table(self, wanted: Ints) -> Floats:
        """(size, 7): each knot's weights, and then those variances there, shrunk towards the
        pattern's own. They come from the squares around, and hold only at the `wanted` knots."""
        grid, near = self._grid, np.zeros(self._grid.size, bool)
        near[wanted] = True
        some = splines.distinct(near.take(grid.knots.ravel()).nonzero()[0] // 9)
        values, knots = self._values.take(some), grid.knots[some]
        own = self._beta.take(knots, axis=0)
        explained = (own * (2 * values.moments - splines.unpacked(values.gram) @ own)).sum(axis=1)
        log_speed, east, north = np.maximum(values.squares[:, :3] - explained, 0).T
        sums = values.gram @ splines.TWICE, log_speed, east + north, *values.squares.T[3:5]
        at, trust_s = knots.ravel(), settings.SPREAD_TRUST_S
        local = np.array([np.bincount(at, s.repeat(9), grid.size) for s in sums])
        spreads = (local[1:] + trust_s * self._usual[:, None]) / (local[0] + trust_s)
        return np.concatenate([self._beta, spreads.T], axis=1)

    @cached_property
    def _whole_table(self) -> Floats:
        return self._table(self._grid.knots)

    def at(self, xy: Floats) -> Velocity:
        square, phi, beyond_m = self._grid.locate(xy)
        knots, both = self._grid.knots, (self._speed, self._course)
        own = knots.take(square, axis=0)
        table = self._table(own) if own.size < self._grid.size else self._whole_table
        found = (phi[:, None] @ table.take(own, axis=0))[:, 0]
        log_speed = found[:, 0] + self._usual[0] / 2  # The mean of a log-normal speed.
        between, within = found[:, 3:5], found[:, 5:]
        # Beyond its grid a field is taken to stay as it is, with the prior's doubt about that.
        doubt = np.array(
            [p.factor.variances(knots, square, phi) + p.roughness * beyond_m**2 for p in both]
        )
        speed, course = np.exp(log_speed.clip(-3, 5)), stored.polar(found[:, 1:3])[1]
        disorder = 1000**0.5 * (between[:, 0] * self._course.roughness) ** 0.25
        return Velocity(speed, course, np.minimum(doubt.T, 1), between + within, disorder)

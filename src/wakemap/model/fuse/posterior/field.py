"""One pattern's velocity field: Gaussian processes of log speed and of the course's unit vector.

Each is f(x) = level + phi(x)^T beta. For rows of noise s^2 / w, and a field of roughness r,

    beta ~ N(0, r^2 Q^-1)                                 the Matern prior
    A = sum w phi phi^T / s^2 + Q / r^2                   the posterior's precision
    b = sum w phi (y - level) / s^2
    f(x) ~ N(level + phi^T A^-1 b,  phi^T A^-1 phi)

The sums are the pattern's `equations`, so no cell is read here.
"""

import math
from typing import NamedTuple

import numpy as np

from wakemap.area import Floats
from wakemap.model.fuse.posterior import cells as stored
from wakemap.model.fuse.posterior import splines
from wakemap.model.fuse.posterior.equations import Equations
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

    gram: Floats  # (n, band): sum w phi phi^T
    moments: Floats  # (n, k): sum w phi y^T
    squares: float  # sum w |y|^2
    observations: float

    def residual(self, beta: Floats) -> float:
        """sum w |y - phi^T beta|^2"""
        explained = beta * (2 * self.moments - splines.times(self.gram, beta))
        return max(self.squares - explained.sum(), 0)


class Process:
    """The posterior of one Gaussian process, with its scales learned by one of MacKay's updates."""

    def __init__(
        self,
        grid: splines.Grid,
        prior: Floats,
        guess: settings.Guess,
        values: Observed,
        slopes: Observed | None,
    ) -> None:
        def solve(noise: float, slope_noise: float, roughness: float) -> None:
            precision, b = values.gram / noise + prior / roughness, values.moments / noise
            if slopes:
                precision += slopes.gram / slope_noise
                b += slopes.moments / slope_noise
            self.factor, self.roughness = splines.Cholesky(precision), roughness
            self.beta = self.factor.solve(b)

        solve(guess.spread**2, 1, guess.roughness**2)
        # The data determine g = tr(I - A^-1 Q / r^2) of the weights, and tr M is about p^T M p for
        # random signs p (Hutchinson). Then r^2 = beta^T Q beta / g, and s^2 = residual / rows.
        held = self.factor.solve(splines.times(prior, grid.probe)) / self.roughness
        free = max(grid.size - (grid.probe * held).sum(), 0)
        bent = (self.beta * splines.times(prior, self.beta)).sum()
        noise = (values.residual(self.beta) + guess.spread**2) / (values.observations + 1)
        slope_noise = 1.0
        if slopes:
            left = max(slopes.observations - free, slopes.observations / 4)
            slope_noise = (slopes.residual(self.beta) + _SLOPE_GUESS) / (left + _SLOPE_GUESS)
        solve(noise, slope_noise, (guess.undersmooth * bent + self.roughness) / (free + 1))


class Field:
    """The posterior, given the normal equations and how long the pattern has been watched."""

    def __init__(
        self, equations: Equations, age_s: float, fuller: float = 1, steadiness: float = 1
    ) -> None:
        """`fuller` scales the cells' weight, and `steadiness` the slopes': see `Present.trust`."""
        self._grid = grid = equations.grid
        values, slopes = equations.values, equations.slopes
        # The splines sum to one, so the equations also hold sum w phi, sum w and sum w y.
        gram, moments = grid.band(values.gram), grid.total(values.moments)
        weights = splines.times(gram, np.ones((grid.size, 1)))
        seconds = weights.sum()
        level = moments.sum(axis=0) / seconds
        moments -= weights * level
        log_speed, east, north, along, across, _ = values.squares.sum(axis=0).tolist()
        squares = np.array([log_speed + along, east + across, north]) - seconds * level**2

        def observed(outputs: slice, same_s: float) -> Observed:
            """`same_s` is the vessel time that makes one observation."""
            same_s /= fuller
            own = moments[:, outputs] / same_s
            return Observed(gram / same_s, own, squares[outputs].sum() / same_s, seconds / same_s)

        usual_m_s = math.exp(level[0])
        # In a young pattern no track is long yet.
        speed_s = min(settings.SAME_SPEED_M, 256 + 2 / 3 * usual_m_s * age_s) / usual_m_s
        course_s = settings.SAME_COURSE_M / usual_m_s
        sloped = Observed(
            steadiness * grid.band(slopes.gram),
            steadiness * grid.total(slopes.moments),
            *steadiness * slopes.squares.sum(axis=0),
        )
        prior = grid.matern(settings.RANGE_M)
        self._speed = Process(grid, prior, settings.SPEED, observed(slice(0, 1), speed_s), sloped)
        self._course = Process(grid, prior, settings.COURSE, observed(slice(1, 3), course_s), None)
        beta = np.hstack([self._speed.beta, self._course.beta]) + level

        # How vessels differ from the field, between cells and within them: the sums of squares in
        # each square, and from those the variances at each knot, shrunk towards the pattern's own.
        own, blocks = beta[grid.knots], splines.unpacked(values.gram)
        explained = np.einsum("sjk,sjk->sk", own, 2 * values.moments - blocks @ own)
        left = (values.squares[:, :3] - explained).clip(0)
        squares = np.column_stack([left[:, 0], left[:, 1] + left[:, 2], values.squares[:, 3:5]])
        guess = np.array([0, 0, settings.SPEED.spread**2, settings.COURSE.spread**2])
        usual = (squares.sum(axis=0) + speed_s * guess) / (seconds + speed_s)
        squares = np.column_stack([values.gram @ splines.TWICE, squares])
        local, trust_s = grid.total(squares[:, None].repeat(9, axis=1)), settings.SPREAD_TRUST_S
        beta[:, 0] += usual[0] / 2  # The mean of a log-normal speed.
        self._table = np.hstack([beta, (local[:, 1:] + trust_s * usual) / (local[:, :1] + trust_s)])

    def at(self, xy: Floats) -> Velocity:
        square, phi, beyond_m = self._grid.locate(xy)
        knots, both = self._grid.knots, (self._speed, self._course)
        found = (phi[:, None] @ self._table.take(knots[square], axis=0))[:, 0]
        log_speed, course, between, within = np.split(found, [1, 3, 5], axis=1)
        # Beyond its grid a field is taken to stay as it is, with the prior's doubt about that.
        doubt = np.column_stack(
            [p.factor.variances(knots, square, phi) + p.roughness * beyond_m**2 for p in both]
        )
        speed, course = np.exp(log_speed[:, 0].clip(-3, 5)), stored.polar(course)[1]
        disorder = 1000**0.5 * (between[:, 0] * self._course.roughness) ** 0.25
        return Velocity(speed, course, doubt.clip(max=1), between + within, disorder)

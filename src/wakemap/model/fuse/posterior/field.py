"""One pattern's velocity field: Gaussian processes of log speed and of the course's unit vector.

Both are sums of splines, f(x) = mean + phi(x)^T beta, so rows (x, y) of weight w enter only through
sum w [phi, y] [phi, y]^T. Those *normal equations* have a fixed size. They absorb a new cell by
addition, and give up a replaced one by subtraction. With noise s^2 and roughness r^2,

    beta ~ N(0, r^2 Q^-1)                                 the Matern prior
    A = sum w phi phi^T / s^2 + Q / r^2                   the posterior's precision
    f(x) ~ N(mean + phi^T A^-1 sum w phi (y - mean) / s^2,  phi^T A^-1 phi)
"""

import math
from collections import Counter
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from wakemap.area import Floats
from wakemap.model.fuse.posterior import cells as stored
from wakemap.model.fuse.posterior import splines
from wakemap.model.fuse.posterior.cells import Cells
from wakemap.model.learn.moments import Ints
from wakemap.model.settings import posterior as settings

# The columns of a row, after its nine splines. A slope's row has only the first.
PHI, SPEED, COURSE, SCATTER = slice(0, 9), slice(9, 10), slice(10, 12), slice(12, 14)
_QUANTUM = 2.0**-16
"""Rows are rounded to this, so sums of their products are exact, and the same in any order."""


def spacing_m(cells: Cells) -> float:
    """The finest of a ladder of knot spacings that the cells deserve and the budget allows."""
    seconds, xy = cells["seconds"].astype(float), cells["mean"][:, :2].astype(float)
    octaves = (seconds * np.log2(settings.KNOT_CELLS * cells["size_m"].astype(float))).sum()
    rung = round(2 * octaves / seconds.sum())
    while True:
        spacing = math.sqrt(2**rung)
        excess = len(splines.distinct(splines.square_of(xy, spacing))) / settings.MAX_SQUARES
        if excess <= 1:
            return spacing
        rung += 1


def mean_rows(cells: Cells, spacing: float) -> tuple[Ints, Floats]:
    """Each cell stands in as four rows, at either end of its two axes. Their squares, and
    sqrt(w) [phi, log speed, course, scatter along, scatter across] as (4 n, 14)."""
    mean, root, seconds = cells["mean"], cells["root"], cells["seconds"]
    axes = settings.SIGMA_POINT * np.moveaxis(root[:, :, :2], 2, 0)
    z = np.concatenate([mean + axes, mean - axes]).reshape(-1, 4)
    speed, course = stored.polar(mean[:, 2:])
    scatter = np.sqrt(stored.along_and_across(course, root[:, 2:, 2:])) / speed
    speed, course = stored.polar(z[:, 2:])
    phi = splines.basis(z[:, :2] / spacing % 1)
    rows = np.column_stack([phi, np.log(speed), course, np.tile(scatter.clip(max=2), 4).T])
    w = np.tile(seconds / (1 + seconds / settings.SATURATION_S) / 4, 4)
    return splines.square_of(z[:, :2], spacing), np.sqrt(w)[:, None] * rows


def slope_rows(cells: Cells, spacing: float) -> tuple[Ints, Floats]:
    """The slope of speed within tracks, which no vessel's own pace disturbs, observes the field's
    derivative along the course. The squares, and sqrt(w) [d phi, slope, 1 / sqrt(w)]: (n, 11)."""
    cells = cells[cells["runs"][:, 0] > 0]
    xy, (information, moment) = cells["mean"][:, :2], cells["runs"].T
    speed, course = stored.polar(cells["mean"][:, 2:])
    phi = splines.basis(xy / spacing % 1, course / spacing)
    root_w = speed / np.sqrt(1 / information + settings.SLOPE_FLOOR**2)
    rows = root_w[:, None] * np.column_stack([phi, moment / information / speed])
    return splines.square_of(xy, spacing), np.column_stack([rows, np.ones(len(rows))])


class Equations:
    """The normal equations of some pieces, by square. They depend on nothing but those pieces."""

    def __init__(self) -> None:
        self._reset(0.0)

    def _reset(self, spacing: float) -> None:
        self._spacing, self._pieces = spacing, Counter[bytes]()
        self._squares, self._rows = np.zeros(0, np.int64), np.zeros(0, np.int64)
        self._sums = [np.zeros((0, 14, 14)), np.zeros((0, 11, 11))]
        self._grid: splines.Grid | None = None

    def fit(self, pieces: Sequence[bytes], cells: Cells, age_s: float) -> "Field":
        """Absorbs the pieces that are new, and gives up those that are gone. `cells` are theirs."""
        wanted, spacing = Counter(pieces), spacing_m(cells)
        gone = self._pieces - wanted
        if spacing != self._spacing or len(gone) > len(wanted) / 2:
            self._reset(spacing)
            gone.clear()
        new = wanted - self._pieces
        self._spacing = 0.0  # An update that fails half way must not be built upon.
        for sign, changed in (1, new), (-1, gone):
            if changed:
                self._add(sign, stored.widened(stored.joined(changed.elements())), spacing)
        self._spacing, self._pieces = spacing, wanted
        if self._grid is None or not self._rows.all():
            self._lay_out(self._squares[self._rows > 0], spacing)
        assert self._grid is not None
        means, slopes = self._on(self._grid.squares)
        return Field(self._grid, means, slopes, age_s)

    def _add(self, sign: int, cells: Cells, spacing: float) -> None:
        both = mean_rows(cells, spacing), slope_rows(cells, spacing)
        squares = np.concatenate([square for square, _ in both])
        every = splines.distinct(np.concatenate([self._squares, squares]))
        if len(every) > len(self._squares):
            self._move(every)
            self._grid = None
        self._rows += sign * np.bincount(every.searchsorted(squares), minlength=len(every))
        for sums, (square, rows) in zip(self._sums, both, strict=True):
            order = square.argsort()
            at, rows = every.searchsorted(square[order]), np.rint(rows[order] / _QUANTUM) * _QUANTUM
            starts, signed = np.flatnonzero(np.diff(at, prepend=-1)), sign * rows.T
            spans = pairwise([*starts.tolist(), len(at)])
            sums[at[starts]] += np.reshape(
                [signed[:, a:b].dot(rows[a:b]) for a, b in spans], (-1, *sums.shape[1:])
            )

    def _lay_out(self, occupied: Ints, spacing: float) -> None:
        self._move(occupied)
        self._grid = splines.Grid(occupied, spacing)

    def _move(self, squares: Ints) -> None:
        self._squares, self._sums, self._rows = (
            squares,
            self._on(squares),
            _taken(self._rows, self._squares, squares),
        )

    def _on(self, squares: Ints) -> list[Floats]:
        return [_taken(sums, self._squares, squares) for sums in self._sums]


def _taken(values: np.ndarray, old: Ints, new: Ints) -> np.ndarray:
    """The values of the `old` squares on the `new` ones, with zeros for any others."""
    taken = np.zeros((len(new), *values.shape[1:]), values.dtype)
    _, source, target = np.intersect1d(old, new, assume_unique=True, return_indices=True)
    taken[target] = values[source]
    return taken


class Velocity(NamedTuple):
    """A field at n points. Variances are along and across the course, relative to speed^2."""

    speed: Floats  # (n,)
    course: Floats  # (n, 2)
    doubt: Floats  # (n, 2), the variance of the estimate
    spread: Floats  # (n, 2), that of one vessel about the field
    disorder: Floats  # (n,), as in `settings.TIDY`


class Process:
    """One Gaussian process of k outputs, with its scales learned by one of MacKay's updates."""

    def __init__(
        self,
        grid: splines.Grid,
        sums: Floats,
        output: slice,
        scatter: float,
        slopes: Floats | None,
        guesses: tuple[float, float, float],
    ) -> None:
        """`sums` are the normal equations, in observations, and `scatter` the sum of squares within
        their cells. `guesses` are the spread, the roughness, and a factor for its update."""
        self._grid = grid
        # The splines sum to one, so the equations also hold sum w phi, sum w and sum w y.
        gram, moments = sums[:, PHI, PHI], sums[:, PHI, output]
        weights = gram.sum(axis=2)
        count = weights.sum()
        self.mean = moments.sum(axis=(0, 1)) / count
        centred = moments - weights[:, :, None] * self.mean
        matern = splines.matern(grid.spacing_m, settings.RANGE_M)
        noise, roughness, slope_noise = guesses[0] ** 2, guesses[1] ** 2, 1.0

        for last in False, True:
            data, b = gram / noise, centred / noise
            if slopes is not None:
                data += slopes[:, PHI, PHI] / slope_noise
                b += slopes[:, PHI, SPEED] / slope_noise
            self._factor = grid.factor(data + matern / roughness)
            self.beta = self._factor.solve(grid.total(b)) + self.mean
            beta = self.beta[grid.knots]
            self.residuals = _residuals(sums, output, beta)
            """(squares,): the weighted sum of squares that the field leaves."""
            if last:
                break
            # MacKay: the data determine g = tr(A^-1 D) weights. Hutchinson: tr M is about p^T M p.
            pushed = grid.total(data @ grid.probe[grid.knots][:, :, None])
            freedom = max(float(grid.probe @ self._factor.solve(pushed)[:, 0]), 0)
            bent = ((beta - self.mean) * (matern @ (beta - self.mean))).sum()
            roughness = (guesses[2] * bent + roughness) / (freedom + 1)
            noise = (self.residuals.sum() + scatter + noise) / (count + 1)
            if slopes is not None:
                seen = slopes[:, -1, -1].sum()
                left = _residuals(slopes, SPEED, beta).sum()
                slope_noise = (left + 4) / (max(seen - freedom, seen / 4) + 4)
        self.roughness = roughness

    def at(self, square: Ints, phi: Floats) -> tuple[Floats, Floats]:
        """The mean (n, k) and the variance (n,), given each point's square and splines."""
        knots = self._grid.knots
        mean = np.einsum("nj,njk->nk", phi, self.beta[knots].take(square, axis=0))
        return mean, self._factor.variances(knots, square, phi)


def _residuals(sums: Floats, output: slice, beta: Floats) -> Floats:
    """sum w (y - phi^T beta)^2 in each square, from the equations and beta as (squares, 9, k)."""
    explained = beta * (2 * sums[:, PHI, output] - sums[:, PHI, PHI] @ beta)
    return (sums[:, output, output].trace(axis1=1, axis2=2) - explained.sum(axis=(1, 2))).clip(0)


class Field:
    """The posterior, given the normal equations and how long the pattern has been watched."""

    def __init__(self, grid: splines.Grid, means: Floats, slopes: Floats, age_s: float) -> None:
        self._grid = grid
        seconds = means[:, PHI, PHI].sum(axis=(1, 2))
        scatter = means.diagonal(axis1=1, axis2=2)[:, SCATTER]
        usual_m_s = math.exp(means[:, PHI, SPEED].sum() / seconds.sum())
        # The vessel time that makes one observation. In a young pattern no track is long yet.
        speed_s = min(settings.SAME_SPEED_M, 256 + 2 / 3 * usual_m_s * age_s) / usual_m_s
        course_s = settings.SAME_COURSE_M / usual_m_s
        along, across = scatter.sum(axis=0)
        guesses = settings.SPEED_SPREAD, settings.SPEED_ROUGHNESS, settings.UNDERSMOOTH
        self._speed = Process(grid, means / speed_s, SPEED, along / speed_s, slopes, guesses)
        guesses = settings.COURSE_SPREAD, settings.COURSE_ROUGHNESS, 1.0
        self._course = Process(grid, means / course_s, COURSE, across / course_s, None, guesses)

        # Variances between cells and within them: at each knot, shrunk towards the pattern's own.
        between = self._speed.residuals * speed_s, self._course.residuals * course_s
        squares = np.column_stack([*between, scatter])
        guess = np.array([0, 0, settings.SPEED_SPREAD**2, settings.COURSE_SPREAD**2])
        usual = (squares.sum(axis=0) + speed_s * guess) / (seconds.sum() + speed_s)
        self._log_normal = usual[0] / 2
        local = grid.total(np.column_stack([seconds, squares])[:, None].repeat(9, axis=1))
        trust_s = settings.SPREAD_TRUST_S
        self._variances = (local[:, 1:] + trust_s * usual) / (local[:, :1] + trust_s)

    def at(self, xy: Floats) -> Velocity:
        square, phi, beyond_m = self._grid.locate(xy)
        log_speed, speed_doubt = self._speed.at(square, phi)
        course, course_doubt = self._course.at(square, phi)
        local = self._variances[self._grid.knots].take(square, axis=0)
        between, within = np.split(np.einsum("nj,njk->nk", phi, local), 2, axis=1)
        # Beyond its grid a field is taken to stay as it is, with the prior's doubt about that.
        drift = beyond_m[:, None] ** 2 * (self._speed.roughness, self._course.roughness)
        doubt = np.column_stack([speed_doubt, course_doubt]) + drift
        speed = np.exp((log_speed[:, 0] + self._log_normal).clip(-3, 5))
        course = stored.polar(course)[1]
        disorder = 1000**0.5 * (between[:, 0] * self._course.roughness) ** 0.25
        return Velocity(speed, course, doubt.clip(max=1), between + within, disorder)

"""One pattern's field as a plain dense batch fit, in function space, with scipy's own B-splines.

The product adds and subtracts sums by square, and solves banded equations in weight space.
"""

from itertools import product

import numpy as np
from scipy.interpolate import BSpline

from wakemap.model.settings import posterior as settings


class DenseField:
    def __init__(self, cells, spacing_m, age_s):
        mean, root = cells.mean, cells.root
        steps = [sign * np.sqrt(2) * root[:, :, k] for sign in (1, -1) for k in (0, 1)]
        z = np.concatenate([mean + step for step in steps])
        self.spacing_m, self.first = spacing_m, (z[:, :2] // spacing_m).min(axis=0)
        self.knots = ((z[:, :2] // spacing_m).max(axis=0) - self.first + 3).astype(int)
        self.used = slice(None)
        self.used = self.splines(z[:, :2]).any(axis=0)
        self.prior = np.linalg.inv(self.precision())

        seconds = 1 / (1 / cells.seconds + 1 / settings.SATURATION_S)
        w, phi, speed = np.tile(seconds / 4, 4), self.splines(z[:, :2]), np.hypot(*z[:, 2:].T)
        usual = np.exp(np.average(np.log(speed), weights=w))
        own_speed = np.hypot(*mean[:, 2:].T)
        course = mean[:, 2:] / own_speed[:, None]
        scatter = [
            (np.einsum("ni,nik->nk", axis, root[:, 2:, 2:]) ** 2).sum(axis=1) / own_speed**2
            for axis in (course, course[:, ::-1] * (-1, 1))
        ]
        information, moment = cells.runs.T
        slopes = (
            sum(
                course[:, [k]] * self.splines(mean[:, :2], np.eye(2, dtype=int)[k]) for k in (0, 1)
            ),
            (moment / information / own_speed)[:, None],
            own_speed**2 / (1 / information + settings.SLOPE_FLOOR**2),
        )
        same_s = min(settings.SAME_M / usual, age_s)
        guess, hidden = np.square(settings.SPREADS), w.sum() * (settings.BIAS_M_S / usual) ** 2
        values = phi, np.log(speed)[:, None], w
        bend = np.sqrt(np.cov(np.log(speed), aweights=w, ddof=0) + guess[0]) / settings.SPEED_BEND_M
        haste = np.r_[0 * w, settings.HASTE_PER_S / own_speed]
        self.speed = self.fit(values, slopes, same_s * guess[0], hidden, bend, haste)
        values, none = (phi, z[:, 2:] / speed[:, None], w), (phi[:0], np.zeros((0, 2)), w[:0])
        bend = settings.COURSE_BEND_M / spacing_m**2
        self.course = self.fit(values, none, same_s * guess[1], hidden, bend, 0 * w)

        # One vessel's spread: the mean square of the rows that each knot touches, and a guess.
        def around(squares, guess):
            overall = (w @ squares + same_s * guess) / (w.sum() + same_s)
            near, trust_s = (phi > 0).T * w, settings.SPREAD_TRUST_S
            return (near @ squares + trust_s * overall) / (near.sum(axis=1)[:, None] + trust_s)

        between = around(np.column_stack([self.speed[3], self.course[3]]), 0)
        unbiased = 1 + np.minimum(np.array([self.speed[4], self.course[4]]) / len(mean), 1)
        self.log_normal = unbiased[0] * between[:, :1] / 2
        self.spread = unbiased * between + around(np.transpose(np.tile(scatter, 4)), guess)

    def splines(self, xy, orders=(0, 0)):
        east, north = (
            BSpline(np.arange(n + 3) - 2, np.eye(n), 2)(place, order) / self.spacing_m**order
            for n, place, order in zip(
                self.knots, (xy / self.spacing_m - self.first).T, orders, strict=True
            )
        )
        return (north[:, :, None] * east[:, None]).reshape(len(xy), -1)[:, self.used]

    def precision(self):
        """The squared differences within every block of 3 x 3 knots that are all in use."""
        kappa2, rows = (self.spacing_m / settings.RANGE_M) ** 2, []
        unit = np.eye(len(self.used))[:, self.used].reshape(*self.knots[::-1], -1)
        for row, column in np.ndindex(*self.knots[::-1] - 2):
            block = unit[row : row + 3, column : column + 3]
            for a, b in product(range(3), repeat=2):
                if a + b <= 2 and block.sum() == 9:
                    steps = np.diff(np.diff(block, a, axis=0), b, axis=1).reshape(-1, len(unit.T))
                    weight = (2 if 1 in (a, b) else 1) * kappa2 ** (2 - a - b) / len(steps)
                    rows.extend(np.sqrt(weight) * steps)
        return np.transpose(rows) @ rows / self.spacing_m**2

    def fit(self, values, slopes, guess, hidden, roughness, haste):
        """The level, the weights' mean and covariance, the values' squared residuals, and
        the first round's degrees of freedom."""
        level = np.average(values[1], axis=0, weights=values[2])
        phi, y, w = map(np.concatenate, zip(values, slopes, strict=True))
        is_value = np.arange(len(y)) < len(values[1])
        y = y - level * is_value[:, None]
        column, row = (
            np.indices(self.knots[::-1])[::-1].reshape(2, -1) + self.first[:, None] + 2**19
        )
        key = (row * 2**20 + column).astype(np.int64).astype(np.uint32)[self.used]
        probe = np.where((key * 0x9E3779B1 + 0x85EBCA6B) * key >> 31, 1, -1)

        def learned(left):
            values = settings.ALIKE * (left[is_value].sum() + hidden) + guess
            slopes = left[~is_value].sum() + settings.ALIKE
            return np.array([values / (is_value.sum() + 1), slopes / ((~is_value).sum() + 1)])

        noises, roughness, freedoms = (
            np.add(learned(0 * w), (guess, settings.ALIKE)),
            roughness**2,
            [],
        )
        for first in (True, False):
            noise, prior = np.where(is_value, *noises) / w, roughness * self.prior
            marginal = phi @ prior @ phi.T + np.diag(noise)
            gain, told = np.linalg.solve(marginal, phi @ prior).T, np.linalg.solve(marginal, haste)
            precision = 1 + told @ haste
            a = told @ y[:, 0] / precision
            if first:
                nats = (a * a * precision - np.log(precision)) / 2
                belief = np.interp(nats, settings.HASTE_NATS, (0, 1))
                y = y - belief * a * haste[:, None]
                variance = belief * (a * a + 1 / precision) - (belief * a) ** 2
                tilted = variance * np.outer(gain @ haste, gain @ haste)
            beta, left = gain @ y, w * ((y - phi @ gain @ y) ** 2).sum(axis=1)
            freedoms.append(max(probe @ gain @ phi @ probe, 0))
            cov = prior - gain @ phi @ prior + tilted
            found = level, beta, cov, (left / w)[is_value], freedoms[0]
            bent = (beta * np.linalg.solve(self.prior, beta)).sum()
            roughness = (bent + roughness) / (freedoms[-1] + 1)
            noises = learned(left)
        return found

    def at(self, xy):
        """The mean velocity, and its relative variances along and across the course:
        those of the estimate, and of one vessel."""
        phi = self.splines(xy)
        log_speed, course = (level + phi @ beta for level, beta, *_ in (self.speed, self.course))
        doubt = [np.diag(phi @ cov @ phi.T) for _, _, cov, *_ in (self.speed, self.course)]
        course /= np.hypot(*course.T)[:, None]
        mean = np.exp(log_speed + phi @ self.log_normal) * course
        return mean, np.transpose(doubt), phi @ self.spread

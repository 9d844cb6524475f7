"""A cell's Gaussian as a row of small integers, and back.

The covariance is kept as its Cholesky factor, so that any integers stand for a valid Gaussian.
Restoring uses only exact arithmetic, so every machine gets the same bits.

A learner that takes a cell over from a body must not round it as coarsely again: rows worth under
half a step would be lost each time. So it also states *remainders* of the weight and the velocity,
finely enough to err only by the usual share of what it has added itself. Those errors add up to no
more than one rounding of the whole.
"""

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.learn import moments
from wakemap.model.learn.moments import Ints
from wakemap.model.settings import publish as settings

Rows = NDArray[np.int16]

# The first four columns are the address. Read as one little-endian integer, they sort the cells.
COLUMN, ROW, LEVEL, COMPONENT = range(4)
WEIGHT = 4
MEAN = slice(5, 9)
ROOT = slice(9, 19)
PRECISION, SLOPE, DORMANT = 19, 20, 21
"""In a body, the last has a cell's `ninths` above its lowest bit."""
VALUES = slice(WEIGHT, DORMANT + 1)
REMAINDERS = slice(VALUES.stop, VALUES.stop + 3)
COLUMNS = REMAINDERS.stop

WEIGHT_STEPS = 64
"""To an octave."""
LEAST_SECONDS = 1 / 64
POSITION_STEPS = 64
"""Across a cell, for its centroid and its extent."""
VELOCITY_STEP_M_S = 1 / 128
SCATTER_STEP_M_S = 1 / 32
MOST_REMAINDER = 1 << 14
_REMAINDER_STEPS = np.array([2.0**-20, *[VELOCITY_STEP_M_S / MOST_REMAINDER] * 2])
"""As a share of the weight, and in m/s. A learner that adds nothing errs by at most half of one."""
_WEIGHT_UNIT = 1 << 13
"""A learner may round what it has added itself to so many of those steps: by 0.4%."""
SLOPE_STEP = 1 / 32_000
"""For the change of speed along tracks, in m/s a metre. Its information goes in fourfold steps."""
_LEAST_INFORMATION = 1 / 256 / SLOPE_STEP**2

LEAST = np.array([0, *[-16_384] * 14, 0, -16_384, 0])
MOST = np.array([64 * WEIGHT_STEPS, *[16_384] * 14, 32, 16_384, 8191])
GRAINS = np.array(
    [
        # weight, centroid, velocity, extent, vx's slopes and scatter, vy's, runs, dormant
        [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0],
        [0, 1, 1, 1, 1, 1, 1, 1, 2, 2, 1, 2, 2, 2, 1, 0, 0, 0],
        [0, 2, 2, 1, 1, 2, 2, 2, 3, 3, 2, 3, 3, 3, 1, 0, 0, 0],
        [0, 2, 2, 1, 1, 2, 2, 2, 3, 3, 3, 3, 3, 3, 2, 0, 0, 0],
        [4, 0, 0, 2, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0],
        [5, 1, 1, 3, 3, 1, 1, 1, 2, 2, 1, 2, 2, 2, 1, 0, 0, 0],
        [5, 2, 2, 4, 4, 2, 2, 2, 3, 3, 2, 3, 3, 3, 1, 0, 0, 0],
        [5, 2, 2, 5, 5, 2, 2, 2, 3, 3, 3, 3, 3, 3, 2, 0, 0, 0],
    ]
)
"""The low bits that are zero in each value: in a fine body, and from COARSE on in a coarse one.

The two differ only in weight and velocity, so that little is left to send when a stream settles.
"""
COARSE = 4
_LEANING = np.array([0, 1, 1, 0, 0, *[1] * 10, 0, 0.5, 0])
"""Weights and velocities are rounded fairly, since their errors would add up."""
_ROUGH_M_S = VELOCITY_STEP_M_S * 2.0 ** GRAINS[COARSE + 1 :, 3]

# Rounded, so that no machine's last bit shows.
_OCTAVE = np.rint(65_536 * 2 ** (np.arange(WEIGHT_STEPS) / WEIGHT_STEPS)) / 65_536
_ROOT_ROW = moments.LOWER[0]


def size_m(rows: Rows) -> Floats:
    return np.ldexp(moments.LEAF_M, rows[:, LEVEL])


def ninths(rows: Rows) -> Ints:
    """Where in its square each cell has `berths`, and for how much of its traffic."""
    return rows[:, DORMANT].astype(np.int64) >> 1


def addresses(rows: Rows) -> Ints:
    return np.ascontiguousarray(rows[:, :4], "<i2").view("<i8")[:, 0]


def power(steps: NDArray[np.integer], an_octave: int) -> Floats:
    """2 ** (steps / an_octave), where `an_octave` divides WEIGHT_STEPS."""
    octaves, rest = np.divmod(steps, an_octave)
    return np.ldexp(_OCTAVE[rest * (WEIGHT_STEPS // an_octave)], octaves)


def grains(seconds: Floats, mean: Floats, size: Floats) -> Ints:
    """The coarsest fine grain that each cell can bear. The mean of few vessels is itself rough."""
    speed = np.hypot(mean[:, 2], mean[:, 3])
    return _ROUGH_M_S.searchsorted(
        settings.ROUGHNESS * speed / np.sqrt(np.maximum(seconds * speed / size, 1))
    )


def fill(rows: Rows, sums: Floats) -> None:
    """Rounds each cell's sums into its row, which holds the address and any earlier values."""
    seconds, mean, cov = moments.gaussians(sums)
    size = size_m(rows)
    step = _steps(size)
    information, moment = sums[:, moments.RUN_SUMS].T
    values = np.empty((len(rows), COLUMNS))
    values[:, WEIGHT] = WEIGHT_STEPS * np.log2(seconds / LEAST_SECONDS)
    values[:, MEAN] = (mean - _centres(rows, size)) / step
    step[:, 2:] = SCATTER_STEP_M_S
    values[:, ROOT] = _cholesky(cov / (step[:, :, None] * step[:, None, :]))[:, *moments.LOWER]
    telling = information >= 2 * _LEAST_INFORMATION
    information = np.where(telling, information, _LEAST_INFORMATION)
    values[:, PRECISION] = np.log2(information / _LEAST_INFORMATION) / 2
    values[:, SLOPE] = telling * moment / information / SLOPE_STEP
    values[:, DORMANT] = rows[:, DORMANT]
    rows[:, VALUES] = to_grain(values[:, VALUES], grains(seconds, mean, size), rows[:, VALUES])
    rows[:, REMAINDERS] = 0
    if (taken := sums[:, moments.ROUNDED] > 0).any():
        own, stated = np.maximum(1 - sums[:, moments.ROUNDED] / seconds, 0), restore(rows)
        left = np.column_stack([seconds / stated[0] - 1, (mean - stated[1])[:, 2:]])
        left = np.clip(left / _REMAINDER_STEPS, -MOST_REMAINDER, MOST_REMAINDER)
        allowed = own * _WEIGHT_UNIT
        unit = 2 ** np.floor(np.log2(np.maximum(allowed, 1)))[:, None]
        rows[taken, REMAINDERS] = (np.rint(left / unit) * unit)[taken]


def to_grain(values: Floats | Rows, grain: Ints, old: Rows) -> Floats:
    """Rounds, but keeps an `old` value that is nearly the nearest: a change costs bytes."""
    unit = 1 << GRAINS[grain]
    goal, guess = values / unit, old / unit
    kept = (np.abs(goal - guess) <= 0.5 + settings.LEAN * _LEANING) & (old % unit == 0)
    return np.minimum(np.maximum(np.where(kept, old, np.rint(goal) * unit), LEAST), MOST)


def restore(rows: Rows) -> tuple[Floats, Floats, Floats]:
    """Seconds (n,), mean (n, 4) and Cholesky factor (n, 4, 4)."""
    step = _steps(size := size_m(rows))
    mean = _centres(rows, size) + rows[:, MEAN] * step
    step[:, 2:] = SCATTER_STEP_M_S
    root = np.zeros((len(rows), 4, 4))
    root[:, *moments.LOWER] = rows[:, ROOT] * step[:, _ROOT_ROW]
    left = rows[:, REMAINDERS] * _REMAINDER_STEPS
    mean[:, 2:] += left[:, 1:]
    return LEAST_SECONDS * power(rows[:, WEIGHT], WEIGHT_STEPS) * (1 + left[:, 0]), mean, root


def centroids(rows: Rows) -> NDArray[np.complex128]:
    """x + iy in metres from the quadtree's corner."""
    cells = rows[:, :2] + 0.5 + rows[:, MEAN][:, :2] / POSITION_STEPS
    return (cells[:, 0] + 1j * cells[:, 1]) * size_m(rows)


def restore_runs(rows: Rows) -> Floats:
    """(n, 2): the RUN_SUMS that each row stands for."""
    information = np.ldexp((rows[:, PRECISION] > 0) * _LEAST_INFORMATION, 2 * rows[:, PRECISION])
    return np.column_stack([information, information * rows[:, SLOPE] * SLOPE_STEP])


def _steps(size: Floats) -> Floats:
    step = np.full((len(size), 4), VELOCITY_STEP_M_S)
    step[:, :2] = size[:, None] / POSITION_STEPS
    return step


def _centres(rows: Rows, size: Floats) -> Floats:
    centres = np.zeros((len(rows), 4))
    centres[:, :2] = moments.ORIGIN_M + (rows[:, :2] + 0.5) * size[:, None]
    return centres


def _cholesky(cov: Floats) -> Floats:
    """Factors (n, 4, 4) matrices in place. A pivot is at least what rounds to 0, so none fails."""
    for k in range(4):
        cov[:, k, k] = np.maximum(cov[:, k, k], 0.24)
        cov[:, k:, k] /= np.sqrt(cov[:, k, k, None])
        cov[:, k + 1 :, k + 1 :] -= cov[:, k + 1 :, k, None] * cov[:, None, k + 1 :, k]
    return cov

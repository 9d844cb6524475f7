"""A cell's Gaussian as a row of small integers, and back.

The covariance is kept as its Cholesky factor, so that any integers stand for a valid Gaussian.
Restoring uses only exact arithmetic, so every machine gets the same bits.
"""

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model import _codec
from wakemap.model.learn import moments

Rows = NDArray[np.int16]

# The first four columns are the address. Read as one little-endian integer, they sort the cells.
COLUMN, ROW, LEVEL, COMPONENT = range(4)
VALUES = slice(4, 19)
WEIGHT = 4
MEAN = slice(5, 9)
ROOT = slice(9, 19)
PRECISION, SLOPE = 19, 20
COLUMNS = 22

POSITION_STEPS = 64
"""Steps across a cell, for its centroid and its extent."""
VELOCITY_STEP_M_S = 1 / 32
SLOPE_STEP = 1 / 32_000
"""For the change of speed along tracks, in m/s a metre."""
_INFORMATION = np.array([0, 1 / 64, 1 / 16, 1 / 4, 1, 4]) / SLOPE_STEP**2
_LEAST_SECONDS = 1 / 16
_QUARTER_OCTAVES = np.array([1.0, 1.1875, 1.4140625, 1.6796875])
_ROOT_ROW = moments.LOWER[0]
ROUGHNESS = 0.025
"""The coarsest step of a cell with one pass, as a share of its speed."""
_LIMIT = 8000
_MAX_WEIGHT = 254


def size_m(rows: Rows) -> Floats:
    return np.ldexp(moments.LEAF_M, rows[:, LEVEL])


def addresses(rows: Rows) -> moments.Ints:
    return np.ascontiguousarray(rows[:, :4], "<i2").view("<i8")[:, 0]


def steps(size: Floats) -> Floats:
    """(n, 4): the rounding step of x, y, vx and vy in cells of these sizes."""
    step = np.full((len(size), 4), VELOCITY_STEP_M_S)
    step[:, :2] = size[:, None] / POSITION_STEPS
    return step


def cholesky(cov: Floats, least: Floats) -> Floats:
    """Factors (n, 4, 4) matrices. Pivots are raised to `least` (n, 4), so it cannot fail."""
    rest = cov.copy()
    root = np.zeros_like(cov)
    for k in range(4):
        pivot = np.sqrt(np.maximum(rest[:, k, k], least[:, k] ** 2))
        column = rest[:, k:, k] / pivot[:, None]
        column[:, 0] = pivot
        root[:, k:, k] = column
        rest[:, k:, k:] -= column[:, :, None] * column[:, None, :]
    return root


def grains(mean: Floats, passes: Floats) -> moments.Ints:
    """How many low bits each cell can do without. The mean of a few vessels is itself rough."""
    error_m_s = ROUGHNESS * np.hypot(mean[:, 2], mean[:, 3]) / np.sqrt(np.maximum(passes, 1))
    return np.searchsorted(VELOCITY_STEP_M_S * np.array([2, 4, 8]), error_m_s)


def fill(rows: Rows, sums: Floats) -> None:
    """Rounds each cell's sums into its row, which already holds the address."""
    seconds, mean, cov = moments.gaussians(sums)
    size = size_m(rows)
    step = steps(size)
    root = cholesky(cov, 0.49 * step)[:, *moments.LOWER]
    weight = np.clip(4 * np.log2(seconds / _LEAST_SECONDS), 0, _MAX_WEIGHT)
    values = np.column_stack([weight, (mean - _centres(rows)) / step, root / step[:, _ROOT_ROW]])
    grain = grains(mean, moments.passes(seconds, mean, size))
    unit = 1 << np.minimum(grain[:, None], _codec.GRAIN_LIMITS[: moments.SUMS])
    rows[:, VALUES] = np.rint(np.clip(values, -_LIMIT, _LIMIT) / unit) * unit
    rows[:, PRECISION], slope = runs(sums)
    rows[:, SLOPE] = np.rint(np.clip(slope, -_LIMIT, _LIMIT))


def runs(sums: Floats) -> tuple[moments.Ints, Floats]:
    """The class of precision of each cell's slope along tracks, and that slope in steps."""
    information, moment = sums[:, moments.RUN_SUMS].T
    precision = np.searchsorted(_INFORMATION[1:] / 2, information)
    return precision, (precision > 0) * moment / np.maximum(information, 1) / SLOPE_STEP


def restore_runs(rows: Rows) -> Floats:
    """(n, 2): the RUN_SUMS that each row stands for."""
    information = _INFORMATION.take(rows[:, PRECISION], mode="clip")
    return np.column_stack([information, information * rows[:, SLOPE] * SLOPE_STEP])


def restore(rows: Rows) -> tuple[Floats, Floats, Floats]:
    """Seconds (n,), mean (n, 4) and Cholesky factor (n, 4, 4)."""
    step = steps(size_m(rows))
    weight = rows[:, WEIGHT]
    seconds = np.ldexp(_LEAST_SECONDS * _QUARTER_OCTAVES[weight & 3], weight >> 2)
    root = np.zeros((len(rows), 4, 4))
    root[:, *moments.LOWER] = rows[:, ROOT] * step[:, _ROOT_ROW]
    return seconds, _centres(rows) + rows[:, MEAN] * step, root


def _centres(rows: Rows) -> Floats:
    centres = np.zeros((len(rows), 4))
    centres[:, :2] = moments.ORIGIN_M + (rows[:, :2] + 0.5) * size_m(rows)[:, None]
    return centres

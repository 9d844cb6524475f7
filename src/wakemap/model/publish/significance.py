"""When a change is worth radio bytes: re-sending a cell, or splitting it in four."""

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.learn import moments
from wakemap.model.publish import rounding
from wakemap.model.publish.leaves import EMPTY_SECONDS

FULL_NATS = 0.5
"""The dead-band of a full cell. It is seldom re-sent in any case, so it can afford a tight one."""
YOUNG_NATS = 1.5
"""What an empty cell's dead-band is wider by."""
WEIGHT_NATS = 1.0
RUN_NATS = 3.0
SPLIT_NATS = 1.0
LEAST_GAIN = 0.15
"""Nats a pass that a split must gain, however many passes there are."""
PLACE_WORTH = 0.2
OWN_SPEED = 0.03
_LEAST_PASSES = 0.25
_SPLIT_PASSES = 0.5


def is_stale(rows: rounding.Rows, sums: Floats, band: float) -> NDArray[np.bool_]:
    """Whether each published row misrepresents its cell's exact sums by more than chance.

    The measure is the Kullback-Leibler divergence between the two, as Poisson processes of passes,
    to second order. Its bound is fixed, so a cell is re-sent ever more rarely as it fills.
    `band` scales that bound.
    """
    size_m = rounding.size_m(rows)
    old_seconds, old_mean, root = rounding.restore(rows)
    seconds, mean, cov = moments.gaussians(sums)
    passes = moments.passes(seconds, mean, size_m)
    blur = _blur(size_m, passes)
    step_m_s = rounding.VELOCITY_STEP_M_S * 2.0 ** rounding.grains(mean, passes)
    blur[:, [2, 3], [2, 3]] += step_m_s[:, None] ** 2

    inverse = np.linalg.inv(root @ root.transpose(0, 2, 1) + blur)
    shift, excess = mean - old_mean, inverse @ (cov + blur) - np.eye(4)
    shape = np.einsum("ni,nij,nj->n", shift, inverse, shift) / 2
    shape += np.einsum("nij,nji->n", excess, excess) / 4
    shape *= np.maximum(passes, _LEAST_PASSES) / (FULL_NATS + YOUNG_NATS / (1 + passes / 20))

    # Rounding alone leaves up to a quarter of an octave, which sending again would not mend.
    growth = np.clip(np.abs(np.log(seconds / old_seconds)) - 0.18, 0, 1.5)
    amount = passes * growth**2 / 2 / WEIGHT_NATS

    precision, slope = rounding.runs(sums)
    gained = np.abs(precision - rows[:, rounding.PRECISION])
    moved = 4.0 ** (np.minimum(precision, 4) - 4) * (slope - rows[:, rounding.SLOPE]) ** 2
    return shape + amount + np.where(gained, gained, moved) / RUN_NATS > band


def unsent_passes(passes: Floats) -> Floats:
    """About the most that a cell which was published with so many passes gains unnoticed."""
    return 0.9 * WEIGHT_NATS + np.sqrt(2 * WEIGHT_NATS * passes) + 0.2 * passes


def may_split(size_m: Floats, sums: Floats) -> NDArray[np.bool_]:
    """Whether each cell has been sailed through enough for a split to be worth the trial."""
    return np.hypot(sums[:, 3], sums[:, 4]) >= _SPLIT_PASSES * size_m


def is_worth_splitting(size_m: Floats, quarters: Floats) -> NDArray[np.bool_]:
    """Whether the Gaussians of four quarters (n, 4, sums) explain a cell much better than one.

    What they gain on velocity counts in full. What they gain on place alone counts for less.
    """
    whole = quarters.sum(axis=1)
    seconds, mean, cov = moments.gaussians(whole)
    passes = moments.passes(seconds, mean, size_m)
    blur = _blur(size_m, passes)
    # A quarter fits its own few vessels' speeds closely, which says nothing about the next vessel.
    blur[:, 2:, 2:] += (
        mean[:, 2:, None] * mean[:, None, 2:] * (OWN_SPEED / (1 + passes / 8))[:, None, None]
    )
    held = quarters[:, :, 0] >= EMPTY_SECONDS
    parts = np.where(held[:, :, None], quarters, whole[:, None])
    part_cov = moments.gaussians(parts.reshape(-1, moments.CELL_SUMS))[2].reshape(-1, 4, 4, 4)
    share = parts[:, :, 0] / seconds[:, None]
    entropy = _entropy(part_cov + blur[:, None]) - PLACE_WORTH * np.log(share)
    gain = _entropy(cov + blur) - (held * share * entropy).sum(axis=1)
    # Taking sums out of leaves that have since been pooled can leave a quarter negative.
    sound = (quarters[:, :, 0] > -EMPTY_SECONDS).all(axis=1)
    return sound & (passes * (gain - LEAST_GAIN) > SPLIT_NATS)


def _entropy(cov: Floats) -> Floats:
    place = np.linalg.slogdet(cov[..., :2, :2])[1]
    return (np.linalg.slogdet(cov)[1] - (1 - PLACE_WORTH) * place) / 2


def _blur(size_m: Floats, passes: Floats) -> Floats:
    """(n, 4, 4): variance below which detail is chance or rounding. Few tracks show little."""
    sd = 2 * rounding.steps(size_m)
    sd[:, :2] += (0.25 * size_m / (1 + passes))[:, None]
    sd[:, 2:] += (0.25 / (1 + passes))[:, None]
    return np.eye(4) * (sd * sd)[:, None, :]

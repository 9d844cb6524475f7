"""When a change is worth radio bytes: re-sending a cell, or splitting it in four."""

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.learn import moments
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import rounding
from wakemap.model.publish.body import Cells
from wakemap.model.publish.leaves import EMPTY_SECONDS
from wakemap.model.settings import publish as settings


def grains(cells: Cells) -> Ints:
    """Their grains in a coarse body."""
    return rounding.COARSE + rounding.grains(cells.seconds, cells.mean, cells.size_m)


def staleness(old: Cells, new: Cells) -> Floats:
    """By how many dead-bands each published cell misrepresents the fine one.

    The measure is the Kullback-Leibler divergence between the two, as Poisson processes of passes,
    to second order. Its bound is fixed, so a cell is re-sent ever more rarely as it fills.
    """
    passes = new.passes
    blur = _blur(new.size_m, passes)
    step_m_s = np.ldexp(rounding.VELOCITY_STEP_M_S, rounding.GRAINS[grains(new), 3:5])
    blur[:, [2, 3], [2, 3]] += step_m_s**2
    inverse = np.linalg.inv(old.root @ old.root.transpose(0, 2, 1) + blur)
    shift = new.mean - old.mean
    excess = inverse @ (new.root @ new.root.transpose(0, 2, 1) + blur) - np.eye(4)
    shape = np.einsum("ni,nij,nj->n", shift, inverse, shift) / 2
    shape += np.einsum("nij,nji->n", excess, excess) / 4
    band = settings.FULL_NATS + settings.YOUNG_NATS / (1 + passes / settings.YOUNG_PASSES)
    shape *= np.maximum(passes, settings.LEAST_PASSES) / band

    # Rounding alone leaves up to a quarter of an octave, which sending again would not mend.
    growth = np.clip(np.abs(np.log(new.seconds / old.seconds)) - 0.18, 0, 1.5)
    amount = passes * growth**2 / 2 / settings.WEIGHT_NATS

    # A slope that is known to within a step gains nothing more.
    known = [np.minimum(c.runs[:, 0] * rounding.SLOPE_STEP**2, 2) for c in (old, new)]
    slopes = [c.runs[:, 1] / np.maximum(c.runs[:, 0], 1) / rounding.SLOPE_STEP for c in (old, new)]
    gained = np.abs(np.log((known[1] + 1 / 256) / (known[0] + 1 / 256))) / np.log(4)
    moved = np.minimum(known[1], 1) * (slopes[1] - slopes[0]) ** 2
    runs = np.where(gained > 0.5, np.rint(gained), moved) / settings.RUN_NATS
    is_alike = (old.dormant == new.dormant) & (new.ninths & ~old.ninths == 0)
    return np.where(is_alike, shape + amount + runs, np.inf)


def is_worth_splitting(size_m: Floats, quarters: Floats, gap_s: float) -> NDArray[np.bool_]:
    """Whether the Gaussians of four quarters (n, 4, sums) explain a cell much better than one.

    What they gain on velocity counts in full. What they gain on place alone counts for less.
    Rows that are `gap_s` apart may be so few that the quarters only fit their noise.
    """
    whole = quarters.sum(axis=1)
    seconds, mean, cov = moments.gaussians(whole)
    passes = moments.passes(seconds, mean, size_m)
    blur = _blur(size_m, passes)
    # A quarter fits its own few vessels' speeds closely, which says nothing about the next vessel.
    own = settings.OWN_SPEED / (1 + passes / settings.OWN_PASSES)
    blur[:, 2:, 2:] += mean[:, 2:, None] * mean[:, None, 2:] * own[:, None, None]
    held = quarters[:, :, 0] >= EMPTY_SECONDS
    filled = np.where(held[:, :, None], quarters, whole[:, None])
    quarter_cov = moments.gaussians(filled.reshape(-1, moments.CELL_SUMS))[2].reshape(-1, 4, 4, 4)
    share = filled[:, :, 0] / seconds[:, None]
    entropy = _entropy(quarter_cov + blur[:, None]) - settings.PLACE_WORTH * np.log(share)
    gain = _entropy(cov + blur) - (held * share * entropy).sum(axis=1)
    chance = settings.CHANCE_NATS * np.minimum(passes * gap_s / seconds, 1)
    return passes * (gain - settings.SPLIT_NATS_A_PASS) > settings.SPLIT_NATS + chance


def _entropy(cov: Floats) -> Floats:
    place = np.linalg.slogdet(cov[..., :2, :2])[1]
    return (np.linalg.slogdet(cov)[1] - (1 - settings.PLACE_WORTH) * place) / 2


def _blur(size_m: Floats, passes: Floats) -> Floats:
    """(n, 4, 4): variance below which detail is chance or rounding. Few tracks show little."""
    sd = np.repeat(settings.DETAIL, 2) + settings.YOUNG_DETAIL / (1 + passes[:, None])
    sd[:, :2] *= size_m[:, None]
    return np.eye(4) * (sd * sd)[:, None, :]

"""A body's components as the join sees them: one Gaussian over place and velocity each."""

from collections.abc import Mapping, Sequence
from functools import reduce
from operator import add
from typing import Literal, NamedTuple

import numpy as np

from wakemap.area import Floats
from wakemap.model.learn import moments
from wakemap.model.learn.moments import Ints
from wakemap.model.publish.body import Cells

FIRST_PIECE = 2
"""Components below this id are STRAY and REST."""
_LOWER = np.transpose(moments.LOWER).tolist()

Period = Literal["present", "all"]
NO_PATTERN, LEFT_OUT = -1, -2


class Labelled(NamedTuple):
    """What the join concluded about one period, as the posterior needs it."""

    period: Period
    bodies: Mapping[str, bytes]
    """In the order of their streams' names, without those that were discarded."""
    labels: Mapping[str, Ints]
    """For each component of each body: an index into `ids`, NO_PATTERN, or LEFT_OUT if dormant."""
    ids: Sequence[str]
    ages_s: Floats
    """How long each pattern was watched."""


def shapes(cells: Cells, owners: Ints, count: int) -> tuple[Floats, Floats]:
    """For `count` components, the moments at weight one (zero without cells), and the box around
    the traffic. `owners` is each cell's component, in rising order. The same on every machine."""
    sums, boxes = np.zeros((moments.SUMS, count)), np.zeros((4, count))
    if len(cells):
        # By columns: this runs on every changed body at every reader.
        mean, root = np.ascontiguousarray(cells.mean.T), np.ascontiguousarray(cells.root.T)
        cov = [reduce(add, root[: j + 1, i] * root[: j + 1, j]) for i, j in _LOWER]
        second = (c + mean[i] * mean[j] for c, (i, j) in zip(cov, _LOWER, strict=True))
        for total, column in zip(sums, (1.0, *mean, *second), strict=True):
            total[:] = np.bincount(owners, cells.seconds * column, count)
        starts = np.flatnonzero(np.diff(owners, prepend=-1))
        at = owners[starts]
        sums[:, at] /= sums[0, at]
        half = np.sqrt(3 * np.array([cov[0], cov[2]]))
        boxes[:2, at] = np.minimum.reduceat(mean[:2] - half, starts, axis=1)
        boxes[2:, at] = np.maximum.reduceat(mean[:2] + half, starts, axis=1)
    return sums.T, boxes.T


def totals(rows: Floats, owners: Ints, count: int) -> Floats:
    """The sum of each owner's rows, added in their order. Owner -1 is left out."""
    width = rows.shape[1]
    places = (owners[:, None] + 1) * width + np.arange(width)
    sums = np.bincount(places.ravel(), rows.ravel(), (count + 1) * width)
    return sums.astype(float).reshape(-1, width)[1:]

"""A body's components as the join sees them: one Gaussian over place and velocity each."""

import numpy as np

from wakemap.area import Floats
from wakemap.model import moments
from wakemap.model.body import Cells
from wakemap.model.moments import Ints

FIRST_PIECE = 2
"""Components below this id are STRAY and REST."""


def shapes(cells: Cells, owners: Ints, count: int) -> tuple[Floats, Floats]:
    """For `count` components, the moments at weight one (zero without cells), and the box around
    the traffic. `owners` is each cell's component, in rising order. The same on every machine."""
    sums, boxes = np.zeros((count, moments.SUMS)), np.zeros((count, 4))
    if len(cells):
        cov = cells.cov
        starts = np.flatnonzero(np.diff(owners, prepend=-1))
        at = owners[starts]
        sums = totals(moments.gaussian_sums(cells.seconds, cells.mean, cov), owners, count)
        sums[at] /= sums[at, :1]
        half = np.sqrt(3 * cov[:, [0, 1], [0, 1]])
        boxes[at, :2] = np.minimum.reduceat(cells.mean[:, :2] - half, starts)
        boxes[at, 2:] = np.maximum.reduceat(cells.mean[:, :2] + half, starts)
    return sums, boxes


def totals(rows: Floats, owners: Ints, count: int) -> Floats:
    """The sum of each owner's rows, added in their order. Owner -1 is left out."""
    width = rows.shape[1]
    places = (owners[:, None] + 1) * width + np.arange(width)
    sums = np.bincount(places.ravel(), rows.ravel(), (count + 1) * width)
    return sums.astype(float).reshape(-1, width)[1:]

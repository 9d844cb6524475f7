"""Outages that no stream could see alone, since each had too few vessels in sight.

The reader asks of the fleet what a stream asks of itself: whether more vessels vanished at once
than could have left. If so, the `lulls` of that time were not watched.
"""

import math

import numpy as np

from wakemap.area import Floats
from wakemap.model.fuse.census import Census
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import lulls, watched
from wakemap.model.settings import present as settings

_FEWEST_STREAMS = 3


def blackouts(census: Census, behind_s: Ints, usual: Floats) -> tuple[Ints, Ints, Ints]:
    """Each stream that took one for empty water, with the start and end on its own clock."""
    at, stated = lulls.of(census.records)
    stream, start_t = census.stream[at], stated["start_t"].astype(np.int64)
    if not len(at):
        return stream, start_t, start_t
    gaps = np.array([start_t, start_t + stated["length_s"]]) + behind_s[stream]
    at, *listed = watched.listed(census.records)
    busy = census.stream[at]
    found = _found(
        np.hstack([gaps, listed + behind_s[busy]]),
        np.r_[stated["eighths"] / 8, usual[busy]],
        float(usual.sum()),
    )
    start_t, end_t = np.maximum(gaps[0, :, None], found[0]), np.minimum(gaps[1, :, None], found[1])
    stream = stream[(within := start_t < end_t).nonzero()[0]]
    return stream, start_t[within] - behind_s[stream], end_t[within] - behind_s[stream]


def _found(gaps: Ints, vessels: Floats, usual: float) -> Ints:
    """(2, m) starts and ends, from those of the streams' gaps, and the vessels that each lost."""
    found, order = [(0, 0)], np.lexsort(gaps[::-1])
    (start_t, end_t), vessels = gaps[:, order], vessels[order]
    first, upto = start_t.searchsorted(start_t - settings.GAP_S), np.r_[0, vessels.cumsum()]
    several = np.arange(len(first)) + 1 - first >= _FEWEST_STREAMS
    # A lane that empties falls silent at one craft after another.
    around = start_t.searchsorted([start_t - settings.RECENT_S, start_t + settings.RECENT_S])
    crowd = np.maximum(usual, (upto[around[1]] - upto[around[0]]) / 2 / settings.FEW_SHARE)
    for last in np.flatnonzero(several & ~watched.saw_them_leave(upto[1:] - upto[first], crowd)):
        own = slice(first[last], last + 1)
        left = 1 - (start_t[last] - start_t[own]) / settings.GAP_S
        gone = math.fsum(vessels[own] * left * left)
        if start_t[last] >= found[-1][1] and not watched.saw_them_leave(gone, crowd[last]):
            found.append((start_t[last], end_t[own].min()))
    return np.array(found[1:], np.int64).reshape(-1, 2).T

"""The time in which a stream was in other water than a component's, and so did not watch it.

A craft may have *moved* during an outage if none of its flows goes on across it. Between two moves
it has watched only the water in sight of its flows. Without an outage, its rows are those of lanes
that emptied.
"""

from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.fuse.census import Census
from wakemap.model.learn.moments import Ints
from wakemap.model.publish.body import MAX_TIME_S, REST
from wakemap.model.publish.watched import Watched
from wakemap.model.settings import present as settings


def moves(
    census: Census, heads: NDArray[np.void], outage_s: Ints, watching: tuple[Ints, Ints]
) -> dict[int, NDArray[np.bool_]]:
    """For each stream that has moved, (c, spans): whether each span of its watch was in sight of
    each component that is its own, or that it is `watching`."""
    stream, first_t, last_t = census.stream, census.records["first_t"], census.records["last_t"]
    able = (outage_s[stream] > 0) & (census.sums[:, 0] > 0) & (census.records["id"] > REST)
    flows = np.flatnonzero(able)
    flows = flows[np.lexsort((last_t[flows], stream[flows]))]
    latest = flows[stream[flows].searchsorted(stream[flows], "right") - 1]
    far, found = _are_far(census.boxes[flows], census.boxes[latest]), {}
    for each in np.unique(stream[flows[far]]).tolist():
        records = census.records[census.starts[each] : census.starts[each + 1]]
        spans, own = Watched.of(heads[each], records).spans, flows[stream[flows] == each]
        ends_t = np.array(spans)[:, 1] + settings.GAP_S
        moves_t = [t for t in ends_t if not ((first_t[own] <= t) & (t < last_t[own])).any()]
        if len(moves_t) < 2:
            continue
        found[each] = np.ones((len(stream), len(spans)), bool)
        at = np.r_[census.starts[each] : census.starts[each + 1], watching[0][watching[1] == each]]
        for start_t, end_t in pairwise([-MAX_TIME_S, *moves_t]):
            if len(there := own[(start_t < first_t[own]) & (first_t[own] <= end_t)]):
                seen = (stream[at] == each) & (start_t < last_t[at]) & (first_t[at] <= end_t)
                near = seen | ~_are_far(census.boxes[at, None], census.boxes[there]).all(axis=1)
                found[each][np.ix_(at, (start_t < ends_t) & (ends_t <= end_t))] = near[:, None]
    return found


def _are_far(boxes: Floats, others: Floats) -> NDArray[np.bool_]:
    gap_m = np.maximum(boxes[..., :2] - others[..., 2:], others[..., :2] - boxes[..., 2:])
    return np.asarray(gap_m.max(axis=-1) > settings.SIGHT_M / 2)

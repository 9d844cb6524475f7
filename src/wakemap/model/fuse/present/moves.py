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


def moves(census: Census, heads: NDArray[np.void], outage_s: Ints) -> tuple[Ints, Ints]:
    """(c,) each: until when its stream watched a component's water, and for how long it has
    watched only other water, before or since."""
    stream, first_t, last_t = census.stream, census.records["first_t"], census.records["last_t"]
    until_t, away_s = heads["last_t"][stream], np.zeros(len(stream), np.int64)
    held = np.flatnonzero((outage_s[stream] > 0) & (census.sums[:, 0] > 0))
    flows = held[census.records["id"][held] > REST]
    flows = flows[np.lexsort((last_t[flows], stream[flows]))]
    latest = flows[stream[flows].searchsorted(stream[flows], "right") - 1]
    far = _are_far(census.boxes[flows], census.boxes[latest])
    for each in np.unique(stream[flows[far]]).tolist():
        records = census.records[census.starts[each] : census.starts[each + 1]]
        watched, own = Watched.of(heads[each], records), flows[stream[flows] == each]
        at = held[stream[held] == each]
        ends_t = [end_t + settings.GAP_S for _, end_t, _ in watched.spans]
        moves_t = [t for t in ends_t if not ((first_t[own] <= t) & (t < last_t[own])).any()]
        for end_t, start_t in pairwise([*moves_t[::-1], -MAX_TIME_S]):
            there = own[(start_t < first_t[own]) & (first_t[own] <= end_t)]
            away = at[((last_t[at] <= start_t) | (end_t < first_t[at])) & bool(len(there))]
            away = away[_are_far(census.boxes[away, None], census.boxes[there]).all(axis=1)]
            away_s[away] += int(watched.since(start_t) - watched.since(end_t))
            until_t[away[until_t[away] == end_t - settings.GAP_S]] = start_t - settings.GAP_S
    return until_t, away_s


def _are_far(boxes: Floats, others: Floats) -> NDArray[np.bool_]:
    gap_m = np.maximum(boxes[..., :2] - others[..., 2:], others[..., :2] - boxes[..., 2:])
    return np.asarray(gap_m.max(axis=-1) > settings.SIGHT_M / 2)

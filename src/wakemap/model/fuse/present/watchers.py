"""Which other streams watch each component's water.

A stream shows that it does by traffic of its own in the same squares, so a far row tells only of
its square. Of water that lay empty while it watched, it can show no such thing. It then watches it

    - if it took over most of the traffic that the component's stream had at the time; or
    - if the water lies among its rows, and those are no more spread out than one sensor's.
"""

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.fuse.census import Census
from wakemap.model.fuse.grouping import sum_by_pair
from wakemap.model.learn import moments
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import pulses, watched
from wakemap.model.settings import present as settings

_MOST_WATCHERS = 8
"""Of a square or a stream, the latest. It bounds the pairs where all craft roam."""


def watchers(census: Census, heads: NDArray[np.void]) -> tuple[Ints, Ints]:
    """Distinct pairs of a component and another stream, in order."""
    told = watched.told(census.records, census.stream, len(heads))
    boxes = np.array([heads["x0"], heads["y0"], heads["x1"] + 1, heads["y1"] + 1])
    boxes = moments.ORIGIN_M + moments.LEAF_M * boxes
    places = census.sums[:, 1:3].T / census.sums[:, 0].clip(1e-9)
    sailing, glimpsing = _sailing(census, heads, told[2], boxes, places)
    at, other = np.hstack(
        [sailing, _waiting(census, heads, told, boxes, places, sailing, glimpsing)]
    )
    return sum_by_pair(at, other, np.ones(len(at)))[:2]


def _sailing(
    census: Census, heads: NDArray[np.void], behind_s: Ints, boxes: Floats, places: Floats
) -> tuple[Ints, Ints]:
    """(2, m): the pairs whose stream's traffic has sailed in the squares that hold most of it. Then
    those where it has been there at all."""
    at, square, seconds, track_m = census.squares
    at, square = at.astype(np.int64), square.astype(np.int64)
    squares, streams, sailed_m = sum_by_pair(square, census.stream[at], track_m)
    own_s = (heads["last_t"] - heads["since_t"]).clip(0) + 1
    sailed = sailed_m >= settings.SAILED_M * np.minimum(own_s[streams] / settings.RECENT_S, 1)
    order = np.lexsort((-(heads["last_t"] + behind_s)[streams], ~sailed, squares))
    first = squares.searchsorted(square)
    many = np.minimum(squares.searchsorted(square, "right") - first, _MOST_WATCHERS)
    found, at, seconds = order[moments.runs(first, many)], at.repeat(many), seconds.repeat(many)
    foreign = streams[found] != census.stream[at]
    found, at, seconds = found[foreign], at[foreign], seconds[foreign]
    shared_s = sum_by_pair(at, streams[found], seconds * sailed[found])[2]
    at, other, _ = sum_by_pair(at, streams[found], seconds)
    # Neighbours share the squares along their border, but not their boxes. A stream's own box has
    # let go of the water that its traffic has left.
    boxes = boxes.copy()
    for side, widen in enumerate((np.minimum, np.minimum, np.maximum, np.maximum)):
        widen.at(boxes[side], census.stream, census.boxes[:, side])
    # A stream's first cells are those of a few of its vessels.
    needed_s = census.sums[at, 0] / 2 * np.minimum(own_s[other] / settings.EPISODE_S, 1)
    most = (shared_s > needed_s) & _holds(boxes[:, other], places[:, at])
    return np.array([at[most], other[most]]), np.array([at, other])


def _waiting(
    census: Census,
    heads: NDArray[np.void],
    told: Ints,
    boxes: Floats,
    places: Floats,
    sailing: Ints,
    glimpsing: Ints,
) -> Ints:
    """(2, m): the pairs whose stream has had no chance to see the component's traffic."""
    stream, now, (*outage, behind_s) = census.stream, heads["last_t"], told
    ends_t = np.array([heads["since_t"], now, outage[0] * (outage[1] > 0)]) + behind_s
    meet = ((boxes[:2, :, None] < boxes[2:, None]) & (boxes[2:, :, None] > boxes[:2, None])).all(0)
    own, other = np.nonzero(meet)
    in_turn = (np.abs(ends_t[:, own] - ends_t[:, other]) > settings.GAP_S).any(axis=0)
    own, other = own[in_turn], other[in_turn]
    other = other[np.lexsort((-ends_t[1, other], own))]
    kept = np.arange(len(own)) - own.searchsorted(own) < 2 * _MOST_WATCHERS
    own, other = own[kept], other[kept]
    many = np.diff(census.starts)[own]
    at, pair = moments.runs(census.starts[own], many), np.arange(len(own)).repeat(many)
    at, pair = at[census.sums[at, 0] > 0], pair[census.sums[at, 0] > 0]
    own, other = stream[at], other[pair]

    def beside_s(margin_s: int) -> Ints:
        """What the other watched of its life, and of so long before and after."""
        life_t = np.array([census.records[name][at] for name in ("first_t", "last_t")])
        life_t += behind_s[own] - behind_s[other] + np.array([[-margin_s], [margin_s]])
        since_s = watched.watched_since(life_t, now[other], outage[0][other], outage[1][other])
        began_s, ended_s = np.minimum(since_s, (now - heads["since_t"])[other])
        seconds: Ints = began_s - ended_s
        return seconds

    def among(pairs: Ints) -> NDArray[np.bool_]:
        return np.isin(at << 32 | other, pairs[0] << 32 | pairs[1])

    usual = pulses.vessels(census.records)[2] * (census.sums[:, 0] > 0)
    unseen = beside_s(0) <= settings.EPISODE_S
    running = usual[at] * (beside_s(2 * settings.THIN_S) > 0)
    shared, glimpsed = among(sailing), among(glimpsing)
    took_over = (np.bincount(pair, running * (1.0 * shared - ~glimpsed), 1) > 0)[pair]
    took_over &= (running == 0) | glimpsed & unseen

    small = (boxes[2:] - boxes[:2]).max(axis=0) <= settings.SIGHT_M
    empty = np.bincount(stream, usual, len(heads)) < settings.EMPTY_VESSELS
    within = (
        small[own] & empty[other] & _holds(boxes[:, own], (boxes[:2] + boxes[2:])[:, other] / 2)
    )
    around = small[other] & (within | _holds(boxes[:, other], places[:, at]))
    return np.array([at, other])[:, took_over | unseen & around]


def _holds(boxes: Floats, places: Floats) -> NDArray[np.bool_]:
    return np.asarray(((boxes[:2] <= places) & (places <= boxes[2:])).all(axis=0))

"""Finds the pairs of pieces that are near, and remembers what was found out about them.

Between two reads about one piece in a hundred changes. Only its pairs are searched and judged anew.
"""

from collections.abc import Callable
from functools import partial

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.kernels import graph
from wakemap.model.fuse.pieces import Pieces
from wakemap.model.learn.moments import Ints
from wakemap.model.settings import join as settings

_MEAN_PAIRS, _SPARE_PAIRS = 48, 32_768
"""With more pairs than this for each piece, and these, the crowded ones are thinned."""

Judge = Callable[[Pieces, Ints], Floats]
"""From (2, m) pairs to (m, k) facts, each row a function of its two pieces' `content` alone."""


class Neighbours:
    """`pairs` is a pure function of its arguments. This class only remembers earlier work."""

    def __init__(self, judge: Judge) -> None:
        self._judge = judge
        self._last: tuple[Ints, Floats, Floats, Ints, Floats] | None = None

    def pairs(self, pieces: Pieces, alike: Floats, limit: float) -> tuple[Ints, Floats]:
        """The (2, m) pairs in order, and their facts.

        They are those less than `limit` apart whose velocities' squared difference is under the
        share `alike` (n,) of their squares, and those that overlap. A share of 0 leaves one out.
        """
        last, self._last = self._last, None  # One that fails half way must leave nothing behind.
        search = partial(_search, pieces, alike, limit)
        room = _MEAN_PAIRS * int(np.count_nonzero(alike)) + _SPARE_PAIRS
        fresh, ends, facts = alike > 0, np.zeros((2, 0), np.int64), None
        if last:
            keys, content, old_alike, ends, facts = last
            by_key = np.argsort(keys)
            was = by_key[keys.searchsorted(pieces.key, sorter=by_key) % len(keys)]
            same = (content[was] == pieces.content).all(axis=1) & (keys[was] == pieces.key)
            same &= old_alike[was] == alike
            now = np.full(len(keys), -1)
            now[was[same]] = np.flatnonzero(same)
            fresh, ends = fresh & ~same, now[ends]
        kept = np.flatnonzero((ends[0] >= 0) & (ends[1] >= 0))
        new, degree = search(fresh, room, None)
        crowded = len(kept) + new.shape[1] >= room
        if crowded:  # Thinning depends on all the pieces, so it starts from nothing.
            degree = search(alike > 0, room, None)[1] if last else degree
            kept, (new, _) = kept[:0], search(alike > 0, room, degree // _MEAN_PAIRS + 1)

        codes = np.concatenate([(ends[0] << 32 | ends[1])[kept], np.sort(new[0] << 32 | new[1])])
        order = np.argsort(codes, kind="stable")  # Two sorted runs, which merge in one pass.
        news = self._judge(pieces, _decoded(codes[len(kept) :]))
        if facts is not None and len(kept):
            facts = facts.take(np.r_[kept, np.zeros(len(news), np.int64)][order], 0)
            facts[order >= len(kept)] = news
        else:
            facts = news
        ends = _decoded(codes[order])
        if not crowded:
            self._last = pieces.key, pieces.content, alike, ends, facts
        return ends, facts


def _decoded(codes: Ints) -> Ints:
    return np.array([codes >> 32, codes & 0xFFFF_FFFF])


def _search(
    pieces: Pieces,
    alike: Floats,
    limit: float,
    fresh: NDArray[np.bool_],
    room: int,
    sparsity: Ints | None,
) -> tuple[Ints, Ints]:
    """Up to `room` pairs with a fresh piece, the lower first, and each piece's number of them."""
    flow, which = pieces.flow, np.flatnonzero(alike)
    if 4 * fresh.sum() < len(which):  # The fresh come first, and are compared with all the rest.
        which = which[np.argsort(~fresh[which], kind="stable")]
        stops = len(which) * fresh[which]
    else:  # A sweep from west to east.
        radius = np.sqrt(limit * pieces.reach[0])
        which = which[np.argsort((flow.place[0] - radius)[which], kind="stable")]
        stops = (flow.place[0] - radius)[which].searchsorted((flow.place[0] + radius)[which])
    columns = flow.place, pieces.reach, flow.velocity, alike * pieces.speed**2
    table, found = np.vstack(columns).take(which, 1), np.empty((2, room), np.int64)
    thinning = np.ones_like(which) if sparsity is None else sparsity[which]
    count, some = graph.neighbours(table, stops, limit, settings.OVERLAP, thinning, found)
    degree, (a, b) = np.zeros(len(alike), np.int64), which[found[:, :count]]
    degree[which] = some
    new = fresh[a] | fresh[b] | (count == room)
    return np.array([np.minimum(a, b)[new], np.maximum(a, b)[new]]), degree

"""The odds that two pieces are one flow: a Dirichlet-process prior, weighted by their distance.

Piece a joins its neighbour b in proportion to  v_a v_b det(A + B)^-1/2 exp(-lambda W^2),  and
starts a pattern of its own in proportion to alpha. W is the Wasserstein distance between their
processes N(., A) and N(., B) where they meet, and the factor before it is how much rarer such a
match is between strangers. Neighbours with positive log odds are *friends*.

Vessels neither vanish nor branch. So where a piece has no friend on one of its four sides, that
side is *open*: open ends that face each other count for, and open flanks against.

The arithmetic is + - * / and sqrt in a fixed order, so every processor makes the same choices.
"""

from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.kernels import graph
from wakemap.model.fuse.pieces import Pieces
from wakemap.model.learn import process
from wakemap.model.learn.moments import Ints
from wakemap.model.settings import join as settings

_MEAN_PAIRS, _SPARE_PAIRS = 48, 32_768
"""With more pairs than this for each piece, and these, the crowded ones are thinned."""
_AT_ONCE = 4096
"""Pairs, so that the arrays stay in the processor's cache."""
_OPPOSED = -0.3
"""Pieces with a lesser cosine between their courses have nothing to say of each other."""
_ANY_SPEED = 2.0
_BUSY = 16
"""Vessels, beyond which a gap grows no less likely: nobody may be watching it."""
_AHEAD, _ASTERN, _PORT, _STARBOARD = range(4)


class Pairs(NamedTuple):
    ends: Ints  # (2, m) the two pieces
    offset: Floats  # (2, m) from the first to the second
    apart: Floats  # (m,) offset' (reach + reach)^-1 offset

    def take(self, which: Ints) -> "Pairs":
        return Pairs._make(column.take(which, -1) for column in self)


class Links(NamedTuple):
    ends: Ints  # (2, m)
    odds: Floats  # (m,) in nats
    say: Floats  # (m,) their weight, up to 1


def links(pieces: Pieces) -> tuple[Links, Pairs]:
    """All the links, and the close pairs."""
    close = _pairs(pieces, np.arange(len(pieces.at)), settings.ALIKE, settings.CLOSE)
    odds = _log_odds(pieces, close)
    far = _far_links(pieces, close.take(np.flatnonzero(odds > 0)))
    foes = np.flatnonzero(odds < 0)
    odds[foes[_head_to_tail(pieces, close.take(foes))]] = 0  # A turn is no conflict.
    ids, travel2 = pieces.adopted[close.ends], pieces.travel_m[close.ends].min(axis=0) ** 2
    loyalty = settings.LOYALTY * travel2 / (travel2 + settings.LOYAL_M**2)
    odds += loyalty * ((ids[0] == ids[1]) & (ids[0] > 0))
    found = _weighed(pieces, close.ends, odds, close.apart), *far
    return Links._make(np.concatenate(columns, -1) for columns in zip(*found, strict=True)), close


def _far_links(pieces: Pieces, friends: Pairs) -> tuple[Links, Links]:
    """Between pieces that their close friends do not surround: over gaps, and across forks."""
    is_open = _open_sides(pieces, friends)
    sides = is_open.sum(axis=0)
    alike = np.where(sides > 1, _ANY_SPEED, settings.ALIKE)  # One side is only a field's edge.
    far = _pairs(pieces, np.flatnonzero(sides), alike, settings.FAR)
    odds, turns = _log_odds(pieces, far), _head_to_tail(pieces, far)
    odds[_is_close(pieces, far) | turns & (odds < 0)] = 0
    vessels = np.maximum(pieces.flow.n, _BUSY * pieces.ripeness)[far.ends].min(axis=0)
    empty = settings.EMPTINESS * vessels.clip(max=_BUSY) * (far.apart - settings.CLOSE).clip(0)
    odds -= odds.clip(0, empty)

    is_open[:_PORT] &= _open_sides(pieces, far.take(np.flatnonzero(odds > 0)))[:_PORT]
    along, across = _bearings(pieces, far)
    corners = turns & is_open[_AHEAD + (along < 0), far.ends].all(axis=0)
    corner = settings.CORNER / settings.CONCENTRATION * _cosine(pieces, far) - empty
    odds[corners] = np.maximum(odds, corner)[corners]
    flanks = far.take(np.flatnonzero(is_open[_PORT + (across < 0), far.ends].all(axis=0)))
    against = -settings.BRANCH * _abreast(pieces, flanks).astype(float)
    branches = _weighed(pieces, flanks.ends, against, 0 * flanks.apart)
    return _weighed(pieces, far.ends, odds, far.apart), branches


def _weighed(pieces: Pieces, ends: Ints, odds: Floats, apart: Floats) -> Links:
    """Gives each pair its say, and drops those that have nothing to tell."""
    # A lane that had closed before another opened is the same one only on the same water.
    first_s, last_s = pieces.ago_s.take(ends, 1)
    never_met = (last_s > first_s[::-1] + settings.CLOSED_S).any(axis=0)
    may_be_friends = ~never_met | (2 * apart < settings.OVERLAP)
    kept = np.flatnonzero((odds < -0.01) | (odds > 0.01) & may_be_friends)
    ends, odds, gap2 = ends.take(kept, 1), odds[kept], np.square(apart[kept] / settings.CLOSE)
    n, few = pieces.flow.n[ends], np.where(odds > 0, settings.FRIEND_VESSELS, settings.FOE_VESSELS)
    say = (n / (n + few)).prod(axis=0)
    say /= 1 + settings.GAP * pieces.ripeness[ends].min(axis=0) * gap2 * gap2
    return Links(ends, odds, say)


def _pairs(pieces: Pieces, which: Ints, alike: Floats | float, limit: float) -> Pairs:
    """Of these pieces, those that are alike and less than `limit` apart, or that overlap."""
    flow, radius = pieces.flow, np.sqrt(limit * pieces.reach[0])
    west, east = flow.place[0] - radius, flow.place[0] + radius
    which = which[np.argsort(west[which], kind="stable")]
    tolerance = alike * pieces.speed**2
    table = np.vstack([flow.place, pieces.reach, flow.velocity, tolerance, flow.heading])
    stops = west[which].searchsorted(east[which])
    search = partial(
        graph.neighbours, table.take(which, 1), stops, limit, settings.OVERLAP, _OPPOSED
    )
    room = np.empty((2, _MEAN_PAIRS * len(which) + _SPARE_PAIRS), np.int64)
    found, degree = search(np.ones_like(which), room)
    if found == room.shape[1]:
        found, _ = search(degree // _MEAN_PAIRS + 1, room)
    a, b = ends = which[room[:, :found]]
    dx, dy = offset = flow.place.take(b, 1) - flow.place.take(a, 1)
    xx, xy, yy = pieces.reach.take(a, 1) + pieces.reach.take(b, 1)
    apart = (yy * dx * dx - 2 * xy * dx * dy + xx * dy * dy) / (xx * yy - xy * xy)
    return Pairs(ends, offset, apart)


def _is_close(pieces: Pieces, pairs: Pairs) -> NDArray[np.bool_]:
    (du, dv), speed = np.diff(pieces.flow.velocity[:, pairs.ends], axis=1), pieces.speed[pairs.ends]
    alike = (du * du + dv * dv)[0] < settings.ALIKE * (speed * speed).sum(axis=0)
    return pairs.apart < np.where(alike, settings.CLOSE, settings.OVERLAP)


def _log_odds(pieces: Pieces, pairs: Pairs) -> Floats:
    odds, density = np.empty(len(pairs.apart)), np.sqrt(pieces.flow.n / pieces.area)
    for first in range(0, len(odds), _AT_ONCE):
        some = slice(first, first + _AT_ONCE)
        ends, (dx, dy) = pairs.ends[:, some], pairs.offset[:, some]
        # They meet on the line between them, in proportion to their reaches along it.
        xx, xy, yy = pieces.reach.take(ends, 1)
        extent = np.sqrt(xx * (dx * dx) + xy * (2 * dx * dy) + yy * (dy * dy)) + 1
        border = pieces.flow.place.take(ends[0], 1)
        border += extent[0] / (extent[0] + extent[1]) * pairs.offset[:, some]
        a, b = (_at(pieces.flow.take(end), border) for end in ends)
        det = (a.uu + b.uu) * (a.vv + b.vv) - (a.uv + b.uv) ** 2
        rarity = (pieces.speed[ends].prod(axis=0) + 1) / np.sqrt(det)
        odds[some] = soft_log(rarity) - settings.WASSERSTEIN * process.wasserstein2(a, b)
        first_d, second_d = density[ends]
        odds[some] -= settings.DENSITY * (first_d - second_d) ** 2 / (first_d**2 + second_d**2)
    return np.maximum(odds - soft_log(np.array(settings.CONCENTRATION)), -settings.WORST)


def _at(flow: process.Pieces, place: Floats) -> process.Normals:
    """The posterior of the mean velocity, with slack for the curvature that a plane leaves out."""
    u, v, uu, uv, vv = process.predict(flow, place, vessel=0.0)
    change2 = (u - flow.velocity[0]) ** 2 + (v - flow.velocity[1]) ** 2
    slack = settings.CURVATURE**2 * change2 + 1e-4 * flow.pace2
    return process.Normals(u, v, uu + slack, uv, vv + slack)


def soft_log(ratio: Floats) -> Floats:
    """Within 3% of the logarithm from 1/10 to 10, and never beyond 8. Unlike it, exact in IEEE."""
    root = np.sqrt(np.sqrt(ratio))
    return 8 * (root - 1) / (root + 1)


def _bearings(pieces: Pieces, pairs: Pairs) -> tuple[Floats, Floats]:
    """(2, m) each: how far the other lies ahead of each piece, and to port of it."""
    along, across = process.turned(pairs.offset, *pieces.flow.heading.take(pairs.ends, 1))
    along[1] *= -1
    across[1] *= -1
    return along, across


def _cosine(pieces: Pieces, pairs: Pairs) -> Floats:
    cos, sin = pieces.flow.heading.take(pairs.ends, 1)
    return cos[0] * cos[1] + sin[0] * sin[1]


def _open_sides(pieces: Pieces, friends: Pairs) -> NDArray[np.bool_]:
    """(4, n): whether each piece has no friend ahead, astern, to port and to starboard."""
    (along, across), ends = _bearings(pieces, friends), friends.ends
    length2, width2 = pieces.size2.take(ends, 1)
    onward = np.abs(along) > settings.ONWARD * pieces.length[ends]
    abeam = across * across > width2 * np.maximum(along * along / length2, 1)
    abeam &= along * along < 4 * length2
    is_open = np.ones((4, len(pieces.at)), bool)
    is_open[_AHEAD + (along[onward] < 0), ends[onward]] = False
    is_open[_PORT + (across[abeam] < 0), ends[abeam]] = False
    return is_open


def _head_to_tail(pieces: Pieces, pairs: Pairs) -> NDArray[np.bool_]:
    """Whether one ends where the other begins, at much the same speed, as a lane's legs do."""
    (along, _), cosine = _bearings(pieces, pairs), _cosine(pieces, pairs)
    speed, length = pieces.speed[pairs.ends], pieces.length[pairs.ends]
    clear = (np.abs(along) > settings.ONWARD * (length + cosine * length[::-1])).all(axis=0)
    in_line = -7 * along[0] * along[1] > (pairs.offset * pairs.offset).sum(axis=0)
    steady = np.abs(speed[0] - speed[1]) < settings.CORNER_SPEED * (speed[0] + speed[1])
    return clear & in_line & steady


def _abreast(pieces: Pieces, pairs: Pairs) -> NDArray[np.bool_]:
    """Whether they run side by side and alike, with water between, as a fork's arms do."""
    (length2, width2), speed = pieces.size2.take(pairs.ends, 1), pieces.speed[pairs.ends]
    course = (pieces.flow.heading.take(pairs.ends, 1) * length2).sum(axis=1)
    (along, across), norm2 = process.turned(pairs.offset, *course), (course * course).sum(axis=0)
    return (
        (along * along < 2 * length2.sum(axis=0) * norm2)
        & (across * across > settings.BRANCH_GAP * width2.sum(axis=0) * norm2)
        & (np.abs(speed[0] - speed[1]) < 0.2 * (speed[0] + speed[1]))
        & (_cosine(pieces, pairs) > 0.25)
    )

"""How likely two neighbouring pieces are to be one flow, by the Wasserstein distance W.

Their *odds* are  v_a v_b det(A + B)^-1/2 exp(-lambda W^2) / alpha,  where W is between their mean
velocities N(., A) and N(., B) where they meet, and the factor before it is how much rarer such a
match is between strangers. Neighbours with positive log odds are *friends*. In a harbour some
piece always matches by chance, so disorder takes from the odds.

Their *likeness* is the weight with which a vessel of one could be the other's: it falls with W
between their vessels' velocities, with their distance, and with the difference in their sizes.

A piece's side is *open* if it has no friend there. Pieces with open sides are also compared over a
gap. Vessels do not vanish, so open ends that face each other may be a corner.

The arithmetic is + - * / and sqrt in a fixed order, so every processor makes the same choices.
"""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.fuse.neighbours import Neighbours
from wakemap.model.fuse.pieces import Pieces
from wakemap.model.learn import process
from wakemap.model.learn.moments import Ints
from wakemap.model.settings import join as settings

_AT_ONCE = 4096
"""Pairs, so that the arrays stay in the processor's cache."""
_OPPOSED = -0.3
"""A cosine. Such courses conflict on the same water, and elsewhere say nothing."""
_ANY_SPEED = 2.0
_FAINT = 0.01
_HALF = 3**0.5
"""Of an even stretch, in its standard deviations."""
_AHEAD, _ASTERN, _PORT, _STARBOARD = 1, 2, 4, 8
"""A set of sides is a sum of these. A pair's is its first piece's, plus 16 times the second's."""
_ENDS = 17 * (_AHEAD | _ASTERN)


class _Pairs(NamedTuple):
    ends: Ints  # (2, m) the two pieces
    offset: Floats  # (2, m) from the first to the second
    apart: Floats  # (m,) offset' (reach + reach)^-1 offset


class Links(NamedTuple):
    ends: Ints  # (2, m)
    score: Floats  # (m,) their log odds, times their say
    say: Floats  # (m,) up to 1


class Joiner:
    """`links` is a pure function of the pieces. This class only remembers earlier work."""

    def __init__(self) -> None:
        self._close = Neighbours(partial(_judged, _close), -np.inf)
        self._far = Neighbours(partial(_judged, _far), _OPPOSED)

    def links(self, pieces: Pieces) -> tuple[Links, tuple[Ints, Floats]]:
        """All the links. Then the (2, m) pairs that could share a table, and their weights."""
        alike = _alike(pieces)
        ends, facts = self._close.pairs(pieces, alike, settings.CLOSE)
        apart, odds, say, closes, likeness = facts.T
        closed, near = _closed(len(alike), ends, closes), np.flatnonzero(likeness > 0)
        close, shared = _links(pieces, ends, apart, odds, say), (ends[:, near], likeness[near])

        # One open side is only a field's edge, which is compared with what is like it.
        sides = 4 - np.bitwise_count(closed)
        alike = np.where(sides > 1, _ANY_SPEED, alike * sides)
        ends, facts = self._far.pairs(pieces, alike, settings.FAR)
        apart, odds, say, closes, faces, corner, corner_say = facts.T
        closed |= _closed(len(alike), ends, closes)
        blocked = (closed[ends[0]] + 16 * closed[ends[1]]) & faces.astype(int) & _ENDS
        turning = (corner > odds) & (blocked == 0)
        odds, say = np.where(turning, (corner, corner_say), (odds, say))
        both = zip(close, _links(pieces, ends, apart, odds, say), strict=True)
        return Links._make(np.concatenate(each, -1) for each in both), shared


def _alike(pieces: Pieces) -> Floats:
    return settings.ALIKE + settings.ALIKE_IN_DISORDER * pieces.disorder


def _closed(count: int, ends: Ints, closes: Floats) -> Ints:
    """Each piece's sides on which it has a friend."""
    friends, closed = np.flatnonzero(closes > 0), np.zeros(count, np.int64)
    sides = closes[friends].astype(np.int64)
    np.bitwise_or.at(closed, ends.take(friends, 1).ravel(), np.r_[sides & 15, sides >> 4])
    return closed


def _links(pieces: Pieces, ends: Ints, apart: Floats, odds: Floats, say: Floats) -> Links:
    """Without the pairs that have nothing to tell."""
    kept = np.abs(odds) > _FAINT
    if pieces.ago_s[1].max() > settings.CLOSED_S:
        # A lane that had closed before another opened is the same one only on the same water.
        first_s, last_s = pieces.ago_s.take(ends, 1)
        never_met = (last_s > first_s[::-1] + settings.CLOSED_S).any(axis=0)
        kept &= (odds < 0) | ~never_met | (2 * apart < settings.OVERLAP)
    at = np.flatnonzero(kept)
    weight = say[at].astype(float)
    return Links(ends.take(at, 1), odds[at] * weight, weight)


def _judged(judge: Callable[[Pieces, _Pairs], list[Floats]], pieces: Pieces, ends: Ints) -> Floats:
    facts = []
    for first in range(0, ends.shape[1] + 1, _AT_ONCE):
        a, b = some = ends[:, first : first + _AT_ONCE]
        dx, dy = offset = pieces.flow.place.take(b, 1) - pieces.flow.place.take(a, 1)
        xx, xy, yy = pieces.reach.take(a, 1) + pieces.reach.take(b, 1)
        apart = (yy * dx * dx - 2 * xy * dx * dy + xx * dy * dy) / (xx * yy - xy * xy)
        facts.append(np.column_stack([apart, *judge(pieces, _Pairs(some, offset, apart))]))
    return np.concatenate(facts, dtype=np.float32)


def _close(pieces: Pieces, pairs: _Pairs) -> list[Floats]:
    """Odds, say, the sides that they close, and how alike their vessels are on shared water."""
    opposed = _cosine(pieces, pairs) <= _OPPOSED
    odds = _log_odds(pieces, pairs) * ~opposed
    closes = _sides(pieces, pairs)[1] * (odds > 0)
    odds[(odds < 0) & _head_to_tail(pieces, pairs)] = 0  # A turn is no conflict.
    odds[opposed] = -settings.WORST * (2 * pairs.apart[opposed] < settings.OVERLAP)
    distance2 = process.wasserstein2(
        *(process.Normals(*pieces.vessels.take(e, 1)) for e in pairs.ends)
    )
    area = pieces.area[pairs.ends]
    likeness = (1 - distance2 / settings.UNLIKE).clip(0) / (1 + distance2 / 2)
    likeness *= (
        (1 - pairs.apart / settings.CLOSE) * 2 * np.sqrt(area.prod(axis=0)) / area.sum(axis=0)
    )
    return [odds, _say(pieces, pairs.ends, odds > 0), closes, likeness * ~opposed]


def _far(pieces: Pieces, pairs: _Pairs) -> list[Floats]:
    """Odds over a gap, say, and the sides that they close and face. Then, should those be open, the
    odds and say of a corner."""
    ends, odds, turns = pairs.ends, _log_odds(pieces, pairs), _head_to_tail(pieces, pairs)
    odds[_is_close(pieces, pairs) | turns & (odds < 0)] = 0
    vessels = np.maximum(pieces.flow.n[ends], settings.BUSY * pieces.ripeness[ends]).min(axis=0)
    empty = (
        settings.EMPTINESS
        * vessels.clip(max=settings.BUSY)
        * (pairs.apart - settings.CLOSE).clip(0)
    )
    odds -= odds.clip(0, empty)
    corner = np.where(turns, _corner(pieces, pairs) - empty, odds)
    faces, closes = _sides(pieces, pairs)
    say, corner_say = (_say(pieces, ends, friends) for friends in (odds > 0, turns))
    return [odds, say, closes * (odds > 0), faces, corner, corner_say]


def _corner(pieces: Pieces, pairs: _Pairs) -> Floats:
    """Vessels that turn keep their speed, and begin the one leg where they end the other."""
    ends, speed = pairs.ends, pieces.speed[pairs.ends]
    change2 = (speed[0] - speed[1]) ** 2 / pieces.flow.variance[0, ends].sum(axis=0)
    arms = _HALF * (pieces.flow.heading * pieces.length).take(ends, 1).sum(axis=1)
    gap2 = np.minimum(*(np.square(pairs.offset + way * arms).sum(axis=0) for way in (1, -1)))
    gap2 /= (pieces.size2.sum(axis=0) - pieces.length**2)[ends].sum(axis=0)
    fit = (1 - change2 / settings.CORNER_SPEED).clip(0) * (1 - gap2 / settings.CORNER_GAP).clip(0)
    odds = settings.CORNER * fit * (_cosine(pieces, pairs) - _OPPOSED)
    return odds - settings.CHANCE_MATCH * pieces.disorder[ends].max(axis=0)


def _say(pieces: Pieces, ends: Ints, friends: NDArray[np.bool_]) -> Floats:
    n, few = pieces.flow.n[ends], np.where(friends, settings.FRIEND_VESSELS, settings.FOE_VESSELS)
    return (n / (n + few)).prod(axis=0)


def _is_close(pieces: Pieces, pairs: _Pairs) -> NDArray[np.bool_]:
    (du, dv), speed = np.diff(pieces.flow.velocity[:, pairs.ends], axis=1), pieces.speed[pairs.ends]
    alike = (du * du + dv * dv)[0] < (_alike(pieces)[pairs.ends] * speed * speed).sum(axis=0)
    return pairs.apart < np.where(alike, settings.CLOSE, settings.OVERLAP)


def _log_odds(pieces: Pieces, pairs: _Pairs) -> Floats:
    ends, (dx, dy) = pairs.ends, pairs.offset
    # They meet on the line between them, in proportion to their reaches along it.
    xx, xy, yy = pieces.reach.take(ends, 1)
    extent = np.sqrt(xx * (dx * dx) + xy * (2 * dx * dy) + yy * (dy * dy)) + 1
    border = pieces.flow.place.take(ends[0], 1) + extent[0] / extent.sum(axis=0) * pairs.offset
    a, b = (_at(pieces.flow.take(end), border) for end in ends)
    det = (a.uu + b.uu) * (a.vv + b.vv) - (a.uv + b.uv) ** 2
    rarity = (pieces.speed[ends].prod(axis=0) + 1) / np.sqrt(det)
    odds = soft_log(rarity) - settings.WASSERSTEIN * process.wasserstein2(a, b)
    first, second = np.sqrt(pieces.flow.n[ends] / pieces.area[ends])
    odds -= settings.DENSITY * (first - second) ** 2 / (first**2 + second**2)
    odds -= soft_log(np.array(settings.CONCENTRATION))
    odds -= odds.clip(0, settings.CHANCE_MATCH * pieces.disorder[ends].max(axis=0))
    return np.maximum(odds, -settings.WORST)


def _at(flow: process.Fits, place: Floats) -> process.Normals:
    """The posterior of the mean velocity, with slack for the curvature that a plane leaves out."""
    u, v, uu, uv, vv = process.predict(flow, place, vessel=0.0)
    change2 = (u - flow.velocity[0]) ** 2 + (v - flow.velocity[1]) ** 2
    slack = settings.CURVATURE**2 * change2 + 1e-4 * flow.pace2
    return process.Normals(u, v, uu + slack, uv, vv + slack)


def soft_log(ratio: Floats) -> Floats:
    """Within 3% of the logarithm from 1/10 to 10, and never beyond 8. Unlike it, exact in IEEE."""
    root = np.sqrt(np.sqrt(ratio))
    return 8 * (root - 1) / (root + 1)


def _bearings(pieces: Pieces, pairs: _Pairs) -> tuple[Floats, Floats]:
    """(2, m) each: how far the other lies ahead of each piece, and to port of it."""
    along, across = process.turned(pairs.offset, *pieces.flow.heading.take(pairs.ends, 1))
    along[1] *= -1
    across[1] *= -1
    return along, across


def _cosine(pieces: Pieces, pairs: _Pairs) -> Floats:
    cos, sin = pieces.flow.heading.take(pairs.ends, 1)
    return cos[0] * cos[1] + sin[0] * sin[1]


def _sides(pieces: Pieces, pairs: _Pairs) -> tuple[Floats, Floats]:
    """The end and the flank that each turns to the other, and those that a friend there closes."""
    (along, across), ends = _bearings(pieces, pairs), pairs.ends
    length2, width2 = pieces.size2.take(ends, 1)
    onward = np.abs(along) > pieces.length[ends]
    abeam = across * across > width2 * np.maximum(along * along / length2, 1)
    abeam &= along * along < 4 * length2
    end, flank = np.where(along < 0, _ASTERN, _AHEAD), np.where(across < 0, _STARBOARD, _PORT)
    faces, closes = end + flank, end * onward + flank * abeam
    return faces[0] + 16.0 * faces[1], closes[0] + 16.0 * closes[1]


def _head_to_tail(pieces: Pieces, pairs: _Pairs) -> NDArray[np.bool_]:
    """Whether one ends where the other begins, as a lane's legs do."""
    (along, _), length = _bearings(pieces, pairs), pieces.length[pairs.ends]
    clear = (np.abs(along) > length + _cosine(pieces, pairs) * length[::-1]).all(axis=0)
    return clear & (-7 * along[0] * along[1] > (pairs.offset * pairs.offset).sum(axis=0))

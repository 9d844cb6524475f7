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


class Links(NamedTuple):
    ends: Ints  # (2, m)
    score: Floats  # (m,) their log odds, times their say
    say: Floats  # (m,) up to 1


def _links(pieces: Pieces, ends: Ints, apart: Floats, odds: Floats) -> Links:
    """Without the pairs that have nothing to tell."""
    kept = np.abs(odds) > _FAINT
    if pieces.ago_s[1].max() > settings.CLOSED_S:
        # A lane that had closed before another opened is the same one only on the same water.
        first_s, last_s = pieces.ago_s.take(ends, 1)
        never_met = (last_s > first_s[::-1] + settings.CLOSED_S).any(axis=0)
        kept &= (odds < 0) | ~never_met | (2 * apart < settings.OVERLAP)
    at = np.flatnonzero(kept)
    ends, odds = ends.take(at, 1), odds[at]
    n, few = pieces.flow.n[ends], np.where(odds > 0, settings.FRIEND_VESSELS, settings.FOE_VESSELS)
    say = (n / (n + few)).prod(axis=0) / (1 + (apart[at] / settings.HALF_SAY) ** 2)
    return Links(ends, odds * say, say)


def _judged(pieces: Pieces, ends: Ints) -> Floats:
    some = (ends[:, first : first + _AT_ONCE] for first in range(0, ends.shape[1] + 1, _AT_ONCE))
    return np.concatenate([np.column_stack(_facts(pieces, e)) for e in some], dtype=np.float32)


def _facts(pieces: Pieces, ends: Ints) -> list[Floats]:
    S, flow = settings, pieces.flow
    place, heading = flow.place.take(ends, 1), flow.heading.take(ends, 1)
    dx, dy = offset = place[:, 1] - place[:, 0]
    cosine = heading[0, 0] * heading[0, 1] + heading[1, 0] * heading[1, 1]
    reach = pieces.reach.take(ends, 1)
    xx, xy, yy = reach[:, 0] + reach[:, 1]
    apart = (yy * dx * dx - 2 * xy * dx * dy + xx * dy * dy) / (xx * yy - xy * xy)
    extent = np.sqrt(reach[0] * (dx * dx) + reach[1] * (2 * dx * dy) + reach[2] * (dy * dy)) + 1
    share = extent / extent.sum(axis=0)
    border = place[:, 0] + share[0] * offset
    a, b = (_at(flow.take(end), border) for end in ends)
    n, speed, length, area = (
        flow.n[ends],
        pieces.speed[ends],
        pieces.length[ends],
        pieces.area[ends],
    )
    length2, width2 = pieces.size2.take(ends, 1)
    disorder = pieces.disorder[ends].max(axis=0)

    along, across = process.turned(offset, *heading)
    bent = np.array([[a.u, b.u], [a.v, b.v]]) / speed
    bent = heading + S.BENT * (bent - heading)
    shift = (share * (bent[0] * dy - bent[1] * dx)).sum(axis=0)
    run = np.abs((share * along).sum(axis=0))
    shift2 = shift * shift / ((width2 * (S.W0 + S.W1 / n)).sum(axis=0) + S.DRIFT**2 * run * run)
    along[1] *= -1
    across[1] *= -1

    det = (a.uu + b.uu) * (a.vv + b.vv) - (a.uv + b.uv) ** 2
    rarity = (speed.prod(axis=0) + 1) / np.sqrt(det)
    w2 = process.wasserstein2(a, b)
    odds = S.RARITY * soft_log(rarity / S.CONCENTRATION) - S.WASSERSTEIN * w2 / (1 + w2 / S.WORST)
    sure = (n / (n + S.SHAPE_VESSELS)).prod(axis=0)
    density = n / area
    unlike = S.DENSITY * soft_log(density[0] / density[1]) ** 2
    unlike += S.WIDTH * soft_log(np.sqrt(width2[0] / width2[1])) ** 2
    flux = n * speed / np.sqrt(length2)
    unlike += S.FLUX * soft_log(flux[0] / flux[1]) ** 2
    unlike *= sure
    odds -= unlike

    clear = (np.abs(along) > S.CLEAR * (length + cosine * length[::-1])).all(axis=0)
    turns = clear & (-S.INLINE * along[0] * along[1] > dx * dx + dy * dy)
    vessels = np.maximum(n, S.BUSY * pieces.ripeness[ends]).min(axis=0).clip(max=S.BUSY)
    empty = (
        S.EMPTINESS
        * vessels
        * (S.APARTSHARE * apart + run * run / length2.sum(axis=0) - S.FREE).clip(0)
    )
    empty += S.CHANCE_MATCH * disorder
    opposed = cosine <= _OPPOSED

    def told(odds: Floats) -> Floats:
        odds = np.where(odds > 0, (odds - empty).clip(0), odds * ~turns)
        return np.where(opposed, -S.OPPOSED * (2 * apart < S.OVERLAP), odds)

    lateral = shift2 / (1 + shift2 / S.MOST_SHIFT)
    odds = told(odds - S.SHIFT * lateral)
    first, second = np.sqrt(a.u * a.u + a.v * a.v), np.sqrt(b.u * b.u + b.v * b.v)
    misfit = S.CORNER_SPEED * (first - second) ** 2 / flow.variance[0, ends].sum(axis=0)
    misfit += S.CORNER_TURN * (1 - cosine) + S.CORNER_SHIFT * shift2 + S.CORNER_UNLIKE * unlike
    gap = np.abs(along).mean(axis=0) * 2 / (1.31 + cosine) * 1.155 - _HALF * length.sum(axis=0)
    misfit += S.CORNER_GAP * gap * gap / (length2 - length * length).sum(axis=0)
    corner = (S.CORNER * (1 - misfit) - S.CHANCE_MATCH * disorder) * (turns & ~opposed)

    va, vb = (process.Normals(*pieces.vessels.take(e, 1)) for e in ends)
    va, vb = (
        v._replace(u=v.u + S.H_BORDER * (m.u - v.u), v=v.v + S.H_BORDER * (m.v - v.v))
        for v, m in ((va, a), (vb, b))
    )
    distance2 = process.wasserstein2(va, vb)
    distance2 *= 1 / (1 + S.H_TURN * turns * disorder)
    likeness = (1 - distance2 / S.UNLIKE).clip(0) / (1 + distance2 / S.H_HALF)
    likeness *= (
        (1 - apart / S.CLOSE).clip(0) ** S.H_APART
        * (2 * np.sqrt(area.prod(axis=0)) / area.sum(axis=0)) ** S.H_AREA
        / (1 + S.H_SHIFT * shift2)
        * (1 + S.H_ONWARD * turns * disorder)
    )
    return [likeness * ~opposed, apart, odds, corner, *(along / (length + S.PAD))]


def _at(flow: process.Fits, place: Floats) -> process.Normals:
    """The posterior of the mean velocity, with slack for the curvature that a plane leaves out."""
    u, v, uu, uv, vv = process.predict(flow, place, vessel=0.0)
    change2 = (u - flow.velocity[0]) ** 2 + (v - flow.velocity[1]) ** 2
    slack = settings.CURVATURE**2 * change2 + 1e-4 * flow.pace2
    dx, dy = place - flow.place
    run = dx * flow.heading[0] + dy * flow.heading[1]
    turn = settings.TURN**2 * run * run
    return process.Normals(
        u, v, uu + slack + turn * v * v, uv - turn * u * v, vv + slack + turn * u * u
    )


def soft_log(ratio: Floats) -> Floats:
    """Within 3% of the logarithm from 1/10 to 10, and never beyond 8. Unlike it, exact in IEEE."""
    root = np.sqrt(np.sqrt(ratio))
    return 8 * (root - 1) / (root + 1)

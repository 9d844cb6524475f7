"""How likely two neighbouring pieces are to be one flow, by the Wasserstein distance W.

Their *odds* are  v_a v_b det(A + B)^-1/2 exp(-lambda W^2 - S) / alpha,  where W is between their
mean velocities N(., A) and N(., B) where they meet, and the factor before it is how much rarer such
a match is between strangers. S is the misfit of their shapes: a flow goes on along its own track,
and as densely. In a harbour some piece always matches by chance, so disorder takes from the odds.

Their *likeness* is the weight with which a vessel of one could be the other's: it falls with W
between their vessels' velocities, with their distance, and as their sizes differ. Disorder blurs
W, but not between established pieces on the same water: those are two flows that cross or overtake.

Vessels do not vanish, so the *loose ends* of groups are also compared over a gap, and as a corner.
And a lane is not in two places at once, so open water between *exposed* sides counts against.

Two lanes that one craft has kept side by side are not one flow, however alike they are. And a lane
goes on in one *successor*, whose link counts twice.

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
"""A cosine, of a little over a right angle. No flow turns more sharply."""
_ABUTTING = 6
"""How far apart two even stretches are that touch."""
_HALF = 3**0.5
"""Of an even stretch, in its standard deviations."""


class Links(NamedTuple):
    ends: Ints  # (2, m)
    score: Floats  # (m,) their log odds, times their say
    say: Floats  # (m,) up to 1

    def where(self, kept: NDArray[np.bool_]) -> "Links":
        return Links._make(each.compress(kept, -1) for each in self)

    def between(self, groups: Ints) -> "Links":
        """Those from one group to another."""
        return self.where(groups[self.ends[0]] != groups[self.ends[1]])


class Pairs(NamedTuple):
    """What is known of m pairs of pieces, whatever their groups."""

    ends: Ints  # (2, m)
    apart: Floats  # (m,)
    odds: Floats  # (m,) their logarithm
    extra: Floats  # (m,) a close pair's likeness, or a far one's odds as a corner
    left: Floats  # (m,) how many of their summed widths the second lies to the left, if abreast
    ahead: Floats  # (2, m) how many of its own half lengths the other lies ahead of each

    def where(self, kept: NDArray[np.bool_]) -> "Pairs":
        return Pairs._make(each.compress(kept, -1) for each in self)

    def within(self, groups: Ints) -> "Pairs":
        """Those of one group."""
        return self.where(groups[self.ends[0]] == groups[self.ends[1]])

    @property
    def end(self) -> Ints:
        """(2, m) the end at which each has the other: its tail 0, or its head 1."""
        return (self.ahead > 0).astype(np.int64)

    @property
    def side(self) -> Ints:
        """(2, m) the same of its sides: right 0, or left 1."""
        return np.array([self.left > 0, self.left < 0], np.int64)


class _Meeting(NamedTuple):
    ends: Ints  # (2, m) the two pieces
    apart: Floats  # (m,) offset' (reach + reach)^-1 offset
    cosine: Floats  # (m,) between their courses
    along: Floats  # (2, m) how far the other lies ahead of each
    left: Floats  # (m,) how far the second lies to the left of their mean course
    in_turn: NDArray[np.bool_]  # (m,) whether one ends before the other begins
    flows: list[process.Normals]  # their mean velocities where they meet
    shape: Floats  # (m,) S


class Joiner:
    """Both methods are pure functions. This class only remembers earlier work."""

    def __init__(self) -> None:
        self._close = Neighbours(partial(_judged, _likeness))
        self._far = Neighbours(partial(_judged, _corner))

    def close(self, pieces: Pieces) -> Pairs:
        return _pairs(*self._close.pairs(pieces, pieces.alike, settings.CLOSE))

    def far(self, pieces: Pieces, sought: NDArray[np.bool_]) -> Pairs:
        sought = sought & ~pieces.false & (pieces.disorder < 0.75)  # Beyond that no odds are left.
        return _pairs(*self._far.pairs(pieces, np.where(sought, 1 - _OPPOSED, 0), settings.FAR))


def _pairs(ends: Ints, facts: Floats) -> Pairs:
    apart, odds, extra, left = (columns := facts.T.copy())[:4]
    return Pairs(ends, apart, odds, extra, left, columns[4:])


def gaps(pieces: Pieces, far: Pairs, exposed: NDArray[np.bool_]) -> Links:
    """The links against pieces that face each other across open water: had they been one flow, some
    of their vessels would have sailed between. `exposed` is (2, n), by side."""
    gap = (np.abs(far.left) - settings.OPEN).clip(0, 1)
    vessels = (pieces.flow.n[far.ends].min(axis=0) - settings.STRAYS).clip(0, settings.BUSY)
    against = Links(far.ends, -gap * vessels, np.zeros(len(gap)))
    return against.where(exposed[far.side, far.ends].all(axis=0) & (against.score < 0))


def onward(pieces: Pieces, far: Pairs, loose: NDArray[np.bool_]) -> Links:
    """The links of pieces at which their groups end. `loose` is (2, n), by end."""
    is_corner = loose[far.end, far.ends].all(axis=0) & (far.extra > far.odds.clip(0))
    odds = np.where(is_corner, far.extra, far.odds)
    odds[~(loose[0] | loose[1])[far.ends].all(axis=0)] = 0
    return links(pieces, far._replace(odds=odds))


def successors(pieces: Pieces, near: Pairs) -> Links:
    """A second link for two pieces of which each is the other's likeliest way on. Where lanes
    cross, all four ends may fit. But each goes on in only one, and keeps its flux and its width."""
    n, width2 = pieces.flow.n, pieces.size2[1]
    is_lane = (n >= settings.LANE_VESSELS) & (width2 < settings.BROAD_M**2)
    is_lane &= pieces.travel_m > settings.TRACED_M
    in_turn = (near.ahead.min(axis=0) < -1) & (near.ahead.max(axis=0) > 1)
    near = near.where(is_lane[near.ends].all(axis=0) & in_turn & (near.odds > 0))
    ends = np.where(near.ahead[0] > 0, near.ends, near.ends[::-1])
    odds = near.odds + settings.SUCCESSOR_ODDS
    for steady in n * pieces.speed / (pieces.length + 100), np.sqrt(width2):
        odds -= soft_log(np.divide(*steady[ends])) ** 2
    ends, score, say = links(pieces, near._replace(ends=ends, odds=settings.SUCCESSOR * odds))
    best, mutual = np.zeros((2, len(n))), np.ones(len(score), bool)
    for most, end in zip(best, ends, strict=True):
        np.maximum.at(most, end, score)
        mutual &= most[end] == score
    return Links(ends, score, say).where(mutual)


def links(pieces: Pieces, pairs: Pairs) -> Links:
    """Without the pairs that have nothing to tell."""
    ends, apart, odds = pairs.ends, pairs.apart, pairs.odds
    kept = odds != 0
    if pieces.ago_s[1].max() > settings.CLOSED_S:
        # A lane that had closed before another opened is the same one only on the same water.
        first_s, last_s = pieces.ago_s.take(ends, 1)
        never_met = (last_s > first_s[::-1] + settings.CLOSED_S).any(axis=0)
        kept &= (odds < 0) | ~never_met | (2 * apart < settings.OVERLAP)
    kept &= ~_bridges(pieces, ends, odds * kept)
    ends, odds = ends.compress(kept, 1), odds[kept]
    n, few = pieces.flow.n[ends], np.where(odds > 0, settings.FRIEND_VESSELS, settings.FOE_VESSELS)
    say = (n / (n + few)).prod(axis=0)
    return Links(ends, odds * say, say)


def _bridges(pieces: Pieces, ends: Ints, odds: Floats) -> NDArray[np.bool_]:
    """A few rows may join a much larger piece, but not two: these are the links beyond the best."""
    liked, found = np.flatnonzero(odds > 0), np.zeros(len(odds), bool)
    rows = pieces.rows[ends.take(liked, 1)]
    side, link = np.nonzero((rows < settings.FEW_ROWS) & (settings.MUCH_LARGER * rows < rows[::-1]))
    link = liked[link]
    order = np.lexsort((-odds[link], ends[side, link]))
    found[link[order][1:]] = np.diff(ends[side, link][order]) == 0
    return found


def _judged(extra: Callable[[Pieces, _Meeting], Floats], pieces: Pieces, ends: Ints) -> Floats:
    facts = []
    for first in range(0, ends.shape[1] + 1, _AT_ONCE):
        met = _meet(pieces, ends[:, first : first + _AT_ONCE])
        ahead = met.along / (_HALF * pieces.length[met.ends] + 1)
        abreast = ~met.in_turn & (met.cosine > 0)
        left = np.where(abreast, met.left / np.sqrt(pieces.size2[1, met.ends]).sum(axis=0), 0)
        odds, more = _odds(pieces, met), extra(pieces, met)
        parted = _were_parted(pieces, met.ends, left, ahead)
        odds[parted], more[parted] = odds[parted].clip(max=-1), 0
        facts.append(np.column_stack([met.apart, odds, more, left, *ahead]))
    return np.concatenate(facts, dtype=np.float32)


def _were_parted(pieces: Pieces, ends: Ints, left: Floats, ahead: Floats) -> Ints:
    """The pairs of lanes that one craft has kept side by side. It saw their vessels, and would
    have merged a lane's two halves. Fields and harbours are cut up for other reasons."""
    is_lane = (pieces.size2[1] < settings.BROAD_M**2) & (pieces.disorder < 0.5)
    is_lane &= pieces.flow.n >= settings.ESTABLISHED
    both = np.flatnonzero(is_lane[ends[0]] & is_lane[ends[1]])
    beside = (np.abs(left[both]) > settings.PARTED) & (np.abs(ahead[:, both]).min(axis=0) < 1)
    return both[beside & np.equal(*pieces.stream[ends[:, both]])]


def _meet(pieces: Pieces, ends: Ints) -> _Meeting:
    """They meet on the line between them, in proportion to their reaches along it."""
    flow, (xx, xy, yy) = pieces.flow, pieces.reach.take(ends, 1)
    place, heading = flow.place.take(ends, 1), flow.heading.take(ends, 1)
    dx, dy = offset = place[:, 1] - place[:, 0]
    extent = np.sqrt(xx * (dx * dx) + xy * (2 * dx * dy) + yy * (dy * dy)) + 1
    share, xx, xy, yy = extent / extent.sum(axis=0), xx.sum(axis=0), xy.sum(axis=0), yy.sum(axis=0)
    apart = (yy * dx * dx - 2 * xy * dx * dy + xx * dy * dy) / (xx * yy - xy * xy)
    flows = [_at(flow.take(end), place[:, 0] + share[0] * offset) for end in ends]

    cosine, length = heading.prod(axis=1).sum(axis=0), pieces.length[ends]
    along = (heading[0] * dx + heading[1] * dy) * [[1], [-1]]
    clear = (np.abs(along) > length + cosine * length[::-1]).all(axis=0)
    # How far abreast their tracks pass at the meeting. Each is an arc, of two courses.
    there = np.array([[each.u for each in flows], [each.v for each in flows]]) / pieces.speed[ends]
    u, v = (heading + there) / 2
    shift = (share * (u * dy - v * dx)).sum(axis=0)
    first, second = (flow.n / pieces.area)[ends]
    width2 = pieces.size2[1, ends].sum(axis=0)
    shape = settings.SHIFT * shift * shift / (width2 * (1 + width2 / settings.BROAD_M**2))
    shape += settings.DENSITY * soft_log(first / second) ** 2
    shape[pieces.travel_m[ends].min(axis=0) > settings.TRACED_M] *= settings.TRACED
    east, north = heading.sum(axis=1) / np.sqrt(2 + 2 * cosine + 1e-9)
    in_turn = clear & (along.prod(axis=0) < 0)
    return _Meeting(ends, apart, cosine, along, east * dy - north * dx, in_turn, flows, shape)


def _at(flow: process.Fits, place: Floats) -> process.Normals:
    """The posterior of the mean velocity, with slack for the curvature that a plane leaves out."""
    u, v, uu, uv, vv = process.predict(flow, place, vessel=0.0)
    change2 = (u - flow.velocity[0]) ** 2 + (v - flow.velocity[1]) ** 2
    slack = settings.CURVATURE**2 * change2 + 1e-4 * flow.pace2
    return process.Normals(u, v, uu + slack, uv, vv + slack)


def _odds(pieces: Pieces, met: _Meeting) -> Floats:
    """Their logarithm. A gap or disorder can only take it to nothing, and a turn is no conflict."""
    ends, (a, b) = met.ends, met.flows
    det = (a.uu + b.uu) * (a.vv + b.vv) - (a.uv + b.uv) ** 2
    rarity = (pieces.speed[ends].prod(axis=0) + 1) / np.sqrt(det)
    odds = soft_log(rarity) - soft_log(np.array(settings.CONCENTRATION)) - met.shape
    odds -= settings.WASSERSTEIN * process.wasserstein2(a, b)
    vessels = pieces.flow.n.clip(settings.BUSY * pieces.ripeness, settings.BUSY)[ends].min(axis=0)
    doubt = settings.EMPTINESS * vessels * (met.apart - _ABUTTING).clip(0)
    doubt += settings.CHANCE_MATCH * pieces.disorder[ends].max(axis=0)
    return np.where(odds > 0, (odds - doubt).clip(0), odds.clip(-settings.WORST) * ~met.in_turn)


def _corner(pieces: Pieces, met: _Meeting) -> Floats:
    """Vessels that turn keep their speed, and begin the one leg where they end the other. The
    misfits add up, so a sharp turn must fit better in all else."""
    ends, length = met.ends, pieces.length[met.ends]
    first, second = (np.sqrt(each.u * each.u + each.v * each.v) for each in met.flows)
    arms = np.abs(met.along).sum(axis=0) / (1 + met.cosine.clip(_OPPOSED))
    gap = arms - _HALF * length.sum(axis=0)
    misfit = settings.CORNER_SPEED * (first - second) ** 2 / pieces.flow.variance[0, ends].sum(0)
    misfit += settings.CORNER_GAP * gap * gap / (pieces.size2[0, ends] - length**2).sum(axis=0)
    misfit += settings.CORNER_TURN * (1 - met.cosine) + settings.CORNER_SHAPE * met.shape
    return (1 - misfit - settings.CHANCE_MATCH * pieces.disorder[ends].max(axis=0)) * met.in_turn


def _likeness(pieces: Pieces, met: _Meeting) -> Floats:
    ends, area = met.ends, pieces.area[met.ends]
    sharp = [process.Normals(*pieces.vessels.take(end, 1)) for end in ends]
    blurred = [
        each._replace(uu=each.uu + blur2, vv=each.vv + blur2)
        for each, blur2 in zip(sharp, pieces.blur2[ends], strict=True)
    ]
    distance2 = process.wasserstein2(*blurred)
    weight = (1 - distance2 / settings.UNLIKE).clip(0) / (1 + settings.NARROWNESS * distance2)
    near = (1 - met.apart / settings.CLOSE).clip(0) * (met.cosine > _OPPOSED)
    rivals = (met.apart < settings.OVERLAP) & ~met.in_turn
    rivals &= pieces.flow.n[ends].min(axis=0) >= settings.ESTABLISHED
    least = [process.Normals(*pieces.least.take(end, 1)) for end in ends]
    rivals &= process.wasserstein2(*least) > settings.DISTINCT
    return weight * ~rivals * near * 2 * np.sqrt(near * area.prod(axis=0)) / area.sum(axis=0)


def soft_log(ratio: Floats) -> Floats:
    """Within 3% of the logarithm from 1/10 to 10, and never beyond 8. Unlike it, exact in IEEE."""
    root = np.sqrt(np.sqrt(ratio))
    return 8 * (root - 1) / (root + 1)

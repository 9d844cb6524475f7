"""From pairs to groups, by one rule of merging that is applied twice.

1. Neighbours merge, the surest first, for as long as the summed log odds of their links are
   positive. That decides a young map, where a piece is a few vessels.
2. Groups are seated by the Dirichlet process, in which the rich get richer. That decides a harbour,
   and lets a lane keep the odd vessels that it gathers over the years.
"""

import math

import numpy as np

from wakemap.area import Floats
from wakemap.kernels import graph
from wakemap.model.fuse import join
from wakemap.model.fuse.pieces import Pieces
from wakemap.model.learn.moments import Ints
from wakemap.model.settings import join as settings

_LEVELS = np.array([3.5, 3.0, 2.5, 2.0, 1.5, 1.25, 1.0, 0.75, 0.5, 0.25, *[0.0] * 12])
"""Mean odds above which groups merge, in one sweep each."""
_TRIALS = 3
"""Of seams, in one fuse. Each costs about half a linkage."""

_Edges = tuple[Ints, Ints, Floats]
"""As `kernels.graph` holds them."""


class Grouper:
    """`group` is a pure function of the pieces. This class only remembers earlier work."""

    def __init__(self) -> None:
        self._close, self._far = (join.Neighbours(join._judged, -np.inf) for _ in range(2))
        self._grounds: list[bytes] = []

    def group(self, pieces: Pieces) -> Ints:
        """Each piece's group: 0, 1, 2... with no gaps."""
        if not len(pieces.at):
            return pieces.at
        S, each = settings, np.arange(len(pieces.at))
        alike = S.ALIKE + S.ALIKE_IN_DISORDER * pieces.disorder
        ends, facts = self._close.pairs(pieces, alike, S.CLOSE1)
        likeness, apart, odds, _ = facts.T[:4]
        links = join._links(pieces, ends, apart, odds)
        edges = _both_ways(len(each), links)
        groups = _mended(links, edges, _linked(edges, each))
        ahead = facts.T[4:]
        closed = np.zeros((2, len(each)), bool)
        at = (np.abs(ahead) > S.ONWARD) & np.equal(*groups[ends]) & (odds > S.CLOSES)
        closed[(ahead[at] < 0) * 1, ends[at]] = True
        loose = ~closed.all(axis=0)
        if S.ALLFAR:
            loose |= True
        far_ends, far = self._far.pairs(pieces, 1.3 * loose, S.FAR)
        _, apart, odds, corner = far.T[:4]
        facing = ~closed[(far.T[4:] < 0) * 1, far_ends].any(axis=0)
        odds = np.where(odds > 0, odds * np.where(facing, 1, S.UNFACED), odds * S.FARFOE)
        odds = np.where(facing & (corner > odds.clip(0)), corner, odds)
        links = join.Links._make(
            np.concatenate(e, -1) for e in zip(links, join._links(pieces, far_ends, apart, odds))
        )
        edges = _both_ways(len(each), links)
        if S.MOVES:
            groups = _linked(edges, groups)
        else:
            groups = _merged(edges, groups, np.full(len(each), S.BREADTH), _LEVELS, S.DOUBT)
        near = likeness > 0
        return _seated(pieces, ends[:, near], likeness[near], groups)


def _both_ways(count, links):
    return _edges(
        count, links.ends.ravel(), links.ends[::-1].ravel(), np.tile([links.score, links.say], 2)
    )


def _edges(count: int, source: Ints, target: Ints, values: Floats) -> _Edges:
    order = _stable_order(source)
    starts = np.r_[0, np.bincount(source, minlength=count).cumsum()]
    return starts, target[order], values.T.take(order, 0)


def _merged(fine: _Edges, groups: Ints, doubt: Floats, levels: Floats, least: float = 0) -> Ints:
    """In one sweep for each level, a group joins the one with which it has the best

        sum of scores / (sum of weights + `least` + sum of its pieces' doubts)

    if that is above the level."""
    groups = _renumbered(groups)
    edges = graph.contract(*fine, groups, _stable_order(groups))
    for level in levels.tolist():
        doubts = np.bincount(groups, doubt).astype(float)
        seats = np.arange(len(doubts))
        if graph.reseat(*edges, seats, doubts.argsort(kind="stable"), least + doubts, level):
            seats = _renumbered(seats)
            groups, edges = seats[groups], graph.contract(*edges, seats, _stable_order(seats))
        elif level == levels[-1]:
            break
    return groups


def _linked(fine: _Edges, groups: Ints) -> Ints:
    """Average linkage from these groups on, and then single moves."""
    count = len(groups)
    groups = _merged(fine, groups, np.full(count, settings.BREADTH), _LEVELS, settings.DOUBT)
    # With this much doubt, a mean is the plain sum.
    graph.reseat(*fine, groups, np.arange(count), np.full(count, 1e6), 0)
    return _renumbered(groups)


def _mended(links: join.Links, edges: _Edges, groups: Ints) -> Ints:
    """Where two flows coincide, one may take in a patch of the other, which then keeps two parts
    of it from merging. So groups that agree along a seam are tried as one, with their conflicting
    pieces set free. A trial is kept if the total score rises."""
    count, members = len(groups), np.unique(groups, return_index=True)[1]
    seam = np.flatnonzero(np.not_equal(*groups[links.ends]))
    ends, scores = links.ends.take(seam, 1), links.score[seam]
    lower, upper = np.minimum(*groups[ends]), np.maximum(*groups[ends])
    pair = lower * len(members) + upper
    codes = np.unique(pair[scores > 0])
    among = np.flatnonzero(np.isin(pair, codes))
    ends, scores, pair = ends[:, among], scores[among], codes.searchsorted(pair[among])
    pull, push = (np.bincount(pair, (sign * scores).clip(0)) for sign in (1, -1))
    tried = np.flatnonzero((pull > settings.SEAM) & (push < settings.MOST_PUSH * pull))
    best = None
    for each in tried[np.argsort(push[tried] / pull[tried], kind="stable")[:_TRIALS]]:
        first, second = groups[members[list(divmod(codes[each], len(members)))]]
        between = pair == each
        welcome = np.bincount(ends[:, between].ravel(), np.tile(scores[between], 2), count)
        trial = np.where(groups == second, first, groups)
        trial = _linked(edges, np.where(welcome < 0, count + np.arange(count), trial))
        best = _cut(edges, groups) if best is None else best
        if (cut := _cut(edges, trial)) < best:
            groups, best = trial, cut
    return groups


def _cut(edges: _Edges, groups: Ints) -> float:
    """The summed score of the links between groups, which is lost."""
    return math.fsum(graph.contract(*edges, groups, _stable_order(groups))[2][:, 0].tolist())


def _seated(pieces: Pieces, ends: Ints, likeness: Floats, groups: Ints) -> Ints:
    """A vessel of piece a sits at group k with the probability

        sum over b in k of m_b w(a, b)  /  sum over all b of m_b w(a, b)

    where the popularity m is the track sailed, and w is the likeness, 1 for a itself. A group joins
    the one at which the largest share of its own track would sit, if that is more than alpha.
    """
    a, b, track_m = ends.ravel(), ends[::-1].ravel(), pieces.track_m
    pop = track_m**settings.H_POP
    pull = np.tile(likeness, 2) * pop[b]
    seated = pull * (track_m / (np.bincount(a, pull, len(groups)) + settings.H_SELF * pop))[a]
    away = groups[a] != groups[b]
    edges = _edges(len(groups), a[away], b[away], np.outer([1, 0], seated[away]))
    alpha = settings.ALPHA + (settings.ALPHA_IN_DISORDER - settings.ALPHA) * pieces.disorder
    if settings.H_STEPS:
        from scipy import sparse

        n = len(groups)
        T = sparse.csr_array((seated / track_m[a], (a, b)), (n, n))
        T = T + sparse.diags_array(1 - T.sum(axis=1))
        T2 = (sparse.diags_array(track_m) @ T @ T).tocoo()
        a, b, seated = T2.row.astype(int), T2.col.astype(int), T2.data
        away = groups[a] != groups[b]
        edges = _edges(len(groups), a[away], b[away], np.outer([1, 0], seated[away]))
    if settings.H_PEAK:
        flux = track_m / np.sqrt(pieces.size2[0])
        w = np.tile(likeness, 2)
        dens = flux + np.bincount(a, w * flux[b], len(groups))
        saddle = np.minimum(dens[a], dens[b]) * w**settings.H_W
        root, peak = list(range(groups.max() + 1)), np.zeros(groups.max() + 1)
        np.maximum.at(peak, groups, dens)

        def find(x):
            while root[x] != x:
                root[x] = x = root[root[x]]
            return x

        for e in np.argsort(-saddle[: len(likeness)]).tolist():
            x, y = find(groups[a[e]]), find(groups[b[e]])
            if x != y and saddle[e] > settings.H_PEAK * min(peak[x], peak[y]):
                root[x] = y
                peak[y] = max(peak[x], peak[y])
        return _renumbered(np.array([find(g) for g in groups]))
    if settings.H_GAMMA != 1:
        fine = edges
        for level in (1 + _LEVELS).tolist():
            edges = graph.contract(*fine, groups, _stable_order(groups))
            doubts = np.bincount(groups, alpha * track_m)
            ext = (
                np.bincount(groups, track_m)
                / np.bincount(groups, track_m**2 / np.sqrt(pieces.size2[0]))
                * np.bincount(groups, track_m)
            )
            doubts *= (ext / 3000) ** (settings.H_GAMMA - 1)
            seats = np.arange(len(doubts))
            graph.reseat(*edges, seats, doubts.argsort(kind="stable"), doubts, level)
            groups = _renumbered(seats)[groups]
        return groups
    levels = (
        1 + _LEVELS
        if not settings.H_FINE
        else np.r_[np.geomspace(8, 1, int(settings.H_FINE)), [1] * 12]
    )
    found = _merged(edges, groups, alpha * track_m, levels)
    for _ in range(int(settings.H_MOVES)):
        coarse = graph.contract(*edges, groups, _stable_order(groups))
        seats = np.zeros(groups.max() + 1, int)
        seats[groups] = found
        graph.reseat(*coarse, seats, np.arange(len(seats)), np.ones(len(seats)), 0)
        found = _merged(edges, seats[groups], alpha * track_m, levels)
    return found


def sum_by_pair(first: Ints, second: Ints, values: Floats) -> tuple[Ints, Ints, Floats]:
    """The distinct pairs in order, each with the total of its values."""
    base = second.max(initial=0) + 1
    codes, pair = np.unique(first * base + second, return_inverse=True)
    return codes // base, codes % base, np.bincount(pair, values).astype(float)


def _renumbered(groups: Ints) -> Ints:
    return ((np.bincount(groups) > 0).cumsum() - 1)[groups]


def _stable_order(values: Ints) -> Ints:
    """Short integers get a radix sort."""
    return values.astype(np.min_scalar_type(values.max(initial=0))).argsort(kind="stable")

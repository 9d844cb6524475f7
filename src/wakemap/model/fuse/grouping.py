"""From links to groups, in two steps that each apply the Dirichlet process's rule.

1. Neighbours merge, the surest first, for as long as the summed log odds of their links are
   positive. Then each piece moves to the group that it agrees with most.
2. A group on the water of a busier one is seated there if that is likelier than a table of its
   own. The rich get richer, so a lane keeps the odd vessels that it gathers over the years.
"""

import math

import numpy as np

from wakemap.area import Floats
from wakemap.kernels import graph
from wakemap.model.fuse import join
from wakemap.model.fuse.pieces import Pieces
from wakemap.model.learn.moments import Ints
from wakemap.model.settings import join as settings

_LEVELS = (3.5, 3.0, 2.5, 2.0, 1.5, 1.25, 1.0, 0.75, 0.5, 0.25, *[0.0] * 12)
"""Mean odds above which groups merge, in one sweep each."""
_SEATINGS = _TRIALS = 3
_MOST_PUSH = 5

_Edges = tuple[Ints, Ints, Floats]
"""As `kernels.graph` holds them."""


def group(pieces: Pieces, joiner: join.Joiner | None = None) -> Ints:
    """Each piece's group: 0, 1, 2... with no gaps."""
    if not len(pieces.at):
        return pieces.at
    links, shared = (joiner or join.Joiner()).links(pieces)
    each = np.arange(len(pieces.at))
    order, values = _stable_order(links.ends.ravel()), np.c_[links.score, links.say]
    starts = np.r_[0, np.bincount(links.ends.ravel(), minlength=len(each)).cumsum()]
    edges = starts, links.ends[::-1].ravel()[order], np.tile(values, (2, 1)).take(order, 0)
    return _seated(pieces, *shared, _mended(links, edges, _merged(edges, each)))


def _merged(fine: _Edges, groups: Ints) -> Ints:
    """Average linkage from these groups on, and then single moves."""
    count, groups = len(groups), _renumbered(groups)
    edges = graph.contract(*fine, groups, _stable_order(groups))
    for level in _LEVELS:
        sizes = np.bincount(groups)
        seats, doubt = np.arange(len(sizes)), settings.DOUBT + settings.BREADTH * (sizes - 1)
        if graph.reseat(*edges, seats, _stable_order(sizes), doubt, level):
            seats = _renumbered(seats)
            groups, edges = seats[groups], graph.contract(*edges, seats, _stable_order(seats))
        elif not level:
            break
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
    tried = np.flatnonzero((pull > settings.SEAM) & (push < _MOST_PUSH * pull))
    best = None
    for each in tried[np.argsort(push[tried] / pull[tried], kind="stable")[:_TRIALS]]:
        first, second = groups[members[list(divmod(codes[each], len(members)))]]
        between = pair == each
        welcome = np.bincount(ends[:, between].ravel(), np.tile(scores[between], 2), count)
        trial = np.where(groups == second, first, groups)
        trial = _merged(edges, np.where(welcome < 0, count + np.arange(count), trial))
        best = _cut(edges, groups) if best is None else best
        if (cut := _cut(edges, trial)) < best:
            groups, best = trial, cut
    return groups


def _cut(edges: _Edges, groups: Ints) -> float:
    """The summed score of the links between groups, which is lost."""
    return math.fsum(graph.contract(*edges, groups, _stable_order(groups))[2][:, 0].tolist())


def _seated(pieces: Pieces, ends: Ints, likeness: Floats, groups: Ints) -> Ints:
    """Piece a of a group is seated at a busier group k with probability

        p = pull / (pull + alpha m_a),     pull = sum over b in k of m_b w(a, b)

    where m is traffic on a's water, and w falls to nothing with the Wasserstein distance between
    their vessels and with how far apart they are. A group goes where most of its traffic would.
    """
    near, track_m = np.flatnonzero(np.not_equal(*groups[ends])), pieces.track_m
    ends, weight = ends[:, near], np.tile(likeness[near], 2)
    a, b = ends.ravel(), ends[::-1].ravel()
    pulls = weight * track_m[b] * 2 * pieces.area[a] / (pieces.area[a] + pieces.area[b])
    for _ in range(_SEATINGS):
        traffic = np.bincount(groups, track_m)
        busier = traffic[groups[b]] > settings.BUSIER * traffic[groups[a]]
        piece, host, pull = sum_by_pair(a[busier], groups[b[busier]], pulls[busier])
        seated = track_m[piece] * pull / (pull + settings.SEAT_CONCENTRATION * track_m[piece])
        guest, host, seated = sum_by_pair(groups[piece], host, seated)
        rising = np.argsort(seated, kind="stable")
        rising = rising[2 * seated[rising] > traffic[guest[rising]]]
        if not len(rising):
            break
        homes = np.arange(len(traffic))
        homes[guest[rising]] = host[rising]  # The last, and so the best, stands.
        while (homes != homes[homes]).any():
            homes = homes[homes]
        groups = _renumbered(homes[groups])
    return groups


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

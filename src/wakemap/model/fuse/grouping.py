"""From links to groups: merges, single moves, and the mending of flows that were left in two."""

import numpy as np

from wakemap.area import Floats
from wakemap.model._grouping import Graph
from wakemap.model._links import Links
from wakemap.model.learn.moments import Ints

LEVELS = (3.5, 3.0, 2.5, 2.0, 1.5, 1.25, 1.0, 0.75, 0.5, 0.25)
"""Mean odds above which groups merge, in one sweep each: the surest joins are made first."""
FAINT = 0.5
"""Nats that keep a piece of one or two vessels in its group."""
SEAM = 20.0
"""Nats by which the pieces of two groups must pull towards each other, for a trial as one."""
SHARED = 0.75
"""Two groups are not tried as one if this share of the smaller's streams hold both."""
_MAX_FINAL_SWEEPS = 12
_MAX_SEAMS = 32
_MAX_TRIALS = 4


def group(links: Links, vessels: Floats, streams: Ints) -> Ints:
    """Each piece's group, below 2n."""
    graph = _merged(Graph(links))
    backing, rivals, pulls = graph.move()
    if seams := _seams(graph.groups, rivals, pulls, streams):
        # A trial ends with a round of moves, and must not win by that alone.
        graph.move()
        backing = graph.scores(graph.groups)
        for first, second in seams:
            if trial := _as_one(links, graph, first, second):
                scores = trial.scores(trial.groups)
                if scores.sum() > backing.sum():  # Exact: they are multiples of 1/256.
                    graph, backing = trial, scores
    faint = (vessels <= 2) & (backing < FAINT)
    return np.where(faint, len(vessels) + np.arange(len(vessels)), graph.groups)


def _merged(graph: Graph) -> Graph:
    for level in LEVELS:
        graph.merge(level)
    for _ in range(_MAX_FINAL_SWEEPS):
        if not graph.merge(0):
            break
    return graph


def _seams(groups: Ints, rivals: Ints, pulls: Floats, streams: Ints) -> list[tuple[int, int]]:
    """Pairs of groups that agree where they meet, and lie partly in different sectors. Each group
    is given as one of its pieces."""
    at, count = np.flatnonzero(rivals >= 0), len(groups)
    own, other = groups[at], rivals[at]
    codes, pair = np.unique(
        np.minimum(own, other) * count + np.maximum(own, other), return_inverse=True
    )
    totals = np.bincount(pair, pulls[at])
    strongest = np.argsort(-totals, kind="stable")[:_MAX_SEAMS]
    pairs = np.array(np.divmod(codes[strongest[totals[strongest] > SEAM]], count))
    if not pairs.size:
        return []
    row = np.full(count, -1)
    row[pairs.ravel()] = 0
    named = np.flatnonzero(row == 0)
    row[named] = np.arange(len(named))
    holds = np.zeros((len(named) + 1, streams[-1] + 1), bool)
    holds[row[groups], streams] = True
    both = holds[row[pairs]]
    apart = (both[0] & both[1]).sum(axis=1) < SHARED * both.sum(axis=2).min(axis=0)
    return [
        (int((groups == first).argmax()), int((groups == second).argmax()))
        for first, second in pairs.T[apart][:_MAX_TRIALS]
    ]


def _as_one(links: Links, graph: Graph, first: int, second: int) -> Graph | None:
    """Groups afresh with the groups of two pieces as one, less the pieces that conflict.

    Where two flows coincide, one of them may take in a patch of the other. That patch then
    conflicts with the rest of the flow that it joined, and keeps the two parts from merging.
    """
    labels = graph.groups
    if labels[first] == labels[second]:
        return None
    sides = labels == labels[first], labels == labels[second]
    hostile = graph.scores(np.select(sides, [labels[second], labels[first]], -1)) < 0
    labels[sides[1]] = labels[first]
    labels[hostile & sides[0]], labels[hostile & sides[1]] = -1, -2
    trial = Graph(links)
    trial.unite(labels)
    _merged(trial).move()
    return trial

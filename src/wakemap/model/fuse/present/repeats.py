"""Which callers that say nothing see the same vessels, by their `sightings`.

Two streams that have a sighting in one square and minute may have it of one vessel. Its places then
differ only by their sensors' noise, and else by the breadth of the traffic there. Each such pair
adds its log odds to the evidence that the streams *repeat* each other.
"""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from wakemap.area import Floats
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import sightings, stays
from wakemap.model.settings import present as settings

_NOISE_M = np.array([[10], [25], [60]])
_LANE_M2 = 100 * sightings.SQUARE_M
_SAME_M_S, _SAME_NAME = 2.0, 50
_MOST_NATS = 3.0
"""Of one pair. Neighbours may both pay for the moment at which a vessel passes between them."""
_ALIKE = 0.8
"""Sensors differ by less through rounding, and at the rims of their water."""

Strengths = dict[tuple[int, int], float]


def joined(samples: Sequence[Ints]) -> tuple[sightings.Sightings, Ints]:
    """Those of all streams, and the stream of each."""
    stream = np.arange(len(samples)).repeat(np.fromiter(map(len, samples), int))
    return sightings.Sightings.of(np.vstack([sightings.none(), *samples])), stream


def among(samples: Sequence[Ints]) -> tuple[dict[int, set[int]], Floats]:
    """From each stream's sample: for those that repeat others, which. Then (2, streams), from when
    and until when each has."""
    (its, stream), count = joined(samples), len(samples)
    a, b = stays.matches(its.spot[order := its.spot.argsort(kind="stable")], its.spot)
    a, b = np.array([a, order[b]])[:, stream[a] < stream[order[b]]]
    near = np.exp(-((abs(its.place[a] - its.place[b]) / _NOISE_M) ** 2) / 2)
    odds = near * _LANE_M2 / (2 * np.pi * _NOISE_M**2)
    odds += _SAME_NAME * ((its.name[a] == its.name[b]) & (its.name[a] > 0))
    odds *= abs(its.velocity[a] - its.velocity[b]) <= _SAME_M_S
    pairs, pair = np.unique(stream[a] * count + stream[b], return_inverse=True)
    nats = np.log((1 + odds) / 2).clip(max=_MOST_NATS)
    totals = np.array([np.bincount(pair, own) for own in nats])
    found, spans = defaultdict(set), np.array([[np.inf], [-np.inf]]).repeat(count, axis=1)
    by_pair = np.split(pair.argsort(kind="stable"), np.bincount(pair).cumsum())
    for at in np.flatnonzero(totals.max(axis=0) > settings.REPEAT_NATS).tolist():
        (one, other), own = divmod(int(pairs[at]), count), by_pair[at]
        matched_t = its.t[a[own]][nats[totals[:, at].argmax(), own] > 0]
        times = its.t[stream == one], its.t[stream == other]
        since_t, until_t = _began_t(matched_t, *times), -_began_t(-matched_t, *(-t for t in times))
        for each, twin in (one, other), (other, one):
            found[each].add(twin)
            spans[:, each] = min(spans[0, each], since_t), max(spans[1, each], until_t)
    return dict(found), spans


def _began_t(matched_t: Ints, *times: Ints) -> float:
    """That of two streams' first match, if both have earlier sightings of which, at the rate since,
    many should have matched. Else they have always repeated each other."""
    both_t, first_t = max(t.min() for t in times), matched_t.min()
    for t in times:
        rate = len(matched_t) / (np.count_nonzero((t >= first_t) & (t <= matched_t.max())) + 2)
        if (
            -np.log1p(-rate) * np.count_nonzero((t >= both_t) & (t < first_t))
            < settings.REPEAT_NATS
        ):
            return -np.inf
    return float(first_t)


def strengths(weeks: Sequence[Floats], shares: dict[tuple[int, int], float]) -> Strengths:
    """For each pair, the share of the second's vessels that the first sees, up to 1. They are
    compared in the same water and hours. `weeks` are as `hours.week` gives them, and `shares` those
    of the first's vessel time that lie in the second's water."""
    found = {}
    for (one, other), share in shares.items():
        watched_s, seconds = np.transpose([weeks[one], weeks[other]], (2, 0, 1))
        own, its = (
            (seconds / watched_s.clip(1))
            @ watched_s.min(axis=0)
            * (share, shares.get((other, one), 0))
        )
        found[one, other] = float(own / its) if 0 < own < _ALIKE * its else 1.0
    return found


def layers(
    groups: Ints, streams: Ints, repeats: dict[int, set[int]], strength: Strengths
) -> tuple[Ints, Floats]:
    """Numbers the streams of each group, so that those of one number repeat none of each other.
    Then what a second of each counts for, beside the strongest that it repeats."""
    found, given = np.zeros(len(groups), np.int64), defaultdict[int, dict[int, int]](dict)
    worth = np.ones(len(groups))
    for at in np.flatnonzero(np.isin(streams, list(repeats))).tolist():
        beside, stream = given[int(groups[at])], int(streams[at])
        others = beside.keys() & repeats[stream]
        found[at] = min(set(range(len(others) + 1)) - {found[beside[other]] for other in others})
        beside[stream] = at
        for other in others:
            for pair in (stream, other), (other, stream):
                worth[beside[pair[0]]] = min(worth[beside[pair[0]]], strength.get(pair, 1))
    return found, worth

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


def among(samples: Sequence[Ints]) -> dict[int, set[int]]:
    """From each stream's sample: for those that repeat others, which."""
    (its, stream), count = joined(samples), len(samples)
    a, b = stays.matches(its.spot[order := its.spot.argsort(kind="stable")], its.spot)
    a, b = np.array([a, order[b]])[:, stream[a] < stream[order[b]]]
    near = np.exp(-((abs(its.place[a] - its.place[b]) / _NOISE_M) ** 2) / 2)
    odds = near * _LANE_M2 / (2 * np.pi * _NOISE_M**2)
    odds += _SAME_NAME * ((its.name[a] == its.name[b]) & (its.name[a] > 0))
    odds *= abs(its.velocity[a] - its.velocity[b]) <= _SAME_M_S
    pairs, pair = np.unique(stream[a] * count + stream[b], return_inverse=True)
    nats = [np.bincount(pair, own) for own in np.log((1 + odds) / 2).clip(max=_MOST_NATS)]
    found = defaultdict(set)
    for key in pairs[np.max(nats, axis=0) > settings.REPEAT_NATS].tolist():
        one, other = divmod(key, count)
        found[one].add(other)
        found[other].add(one)
    return dict(found)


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

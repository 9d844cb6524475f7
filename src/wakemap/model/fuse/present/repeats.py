"""Which callers that say nothing see the same vessels, by their `sightings`.

Two streams that have a sighting in one square and minute may have it of one vessel. Its places then
differ only by their sensors' noise, and else by the breadth of the traffic there. Each such pair
adds its log odds to the evidence that the streams *repeat* each other.
"""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from wakemap.model.learn.moments import Ints
from wakemap.model.publish import sightings, stays
from wakemap.model.settings import present as settings

_NOISE_M = np.array([[10], [25], [60]])
_LANE_M2 = 100 * sightings.SQUARE_M
_SAME_M_S, _SAME_NAME = 2.0, 50
_MOST_NATS = 3.0
"""Of one pair. Neighbours may both pay for the moment at which a vessel passes between them."""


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


def layers(groups: Ints, streams: Ints, repeats: dict[int, set[int]]) -> Ints:
    """Numbers the streams of each group, so that those of one number repeat none of each other."""
    found, given = np.zeros(len(groups), np.int64), defaultdict[int, dict[int, int]](dict)
    for at in np.flatnonzero(np.isin(streams, list(repeats))).tolist():
        beside, stream = given[int(groups[at])], int(streams[at])
        taken = {beside[other] for other in beside.keys() & repeats[stream]}
        found[at] = beside[stream] = min(set(range(len(taken) + 1)) - taken)
    return found

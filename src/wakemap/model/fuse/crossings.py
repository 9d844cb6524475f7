"""Finds the pieces that run across each other, and yet have been seated in one group."""

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.fuse.join import Pairs
from wakemap.model.fuse.pieces import Pieces
from wakemap.model.learn import process
from wakemap.model.learn.moments import Ints
from wakemap.model.settings import join as settings


def among(pieces: Pieces, pairs: Pairs, linked: Ints, seated: Ints) -> tuple[Ints, Ints, Floats]:
    """Such pairs (a, b), each with the track of a that falls to b, if it is shared out among all
    that are on a's water and not against it. The last two are the groups before and after seating.
    """
    flow, track_m, harbour = pieces.flow, pieces.track_m, pieces.disorder >= 0.5
    is_lane = (pieces.length > settings.LANE_M) & (flow.n >= settings.ESTABLISHED)
    is_lane &= 4 * flow.variance[1] < flow.pace2
    is_guest = np.bincount(linked, track_m)[linked] < np.bincount(seated, track_m)[seated]
    is_lane &= harbour | is_guest
    first, second = pairs.ends
    at = np.flatnonzero(is_lane[first] & is_lane[second] & (pairs.apart < settings.OVERLAP))
    first, second, brought = first[at], second[at], np.zeros(len(track_m), bool)
    # Only pieces that seating has brought together need their shares. In an old field few are.
    newly = (seated[first] == seated[second]) & (linked[first] != linked[second])
    brought[first[newly]] = brought[second[newly]] = True
    at = at[brought[first] | brought[second]]
    a, b = pairs.ends[:, at].ravel(), pairs.ends[::-1, at].ravel()
    cosine = (flow.heading[:, a] * flow.heading[:, b]).sum(axis=0)
    met = np.tile(1 - pairs.apart[at] / settings.OVERLAP, 2) * (cosine > -settings.ACROSS)
    met = met * track_m[b]
    met *= (track_m / (np.bincount(a, met, len(track_m)) + track_m))[a]
    kept = (met > 0) & (seated[a] == seated[b]) & (linked[a] != linked[b])
    a, b, met, cosine = a[kept], b[kept], met[kept], cosine[kept]
    cross = np.where(harbour[a] | harbour[b], cosine < settings.ACROSS, _are_askew(flow, a, b))
    return a[cross], b[cross], met[cross]


def _are_askew(flow: process.Fits, a: Ints, b: Ints) -> NDArray[np.bool_]:
    """In tidy water a few degrees tell two lanes apart. A lane's odd vessels may be as far off its
    course, but they are strewn along the lane, and not along their own course."""
    u, v, uu, uv, vv = process.predict(flow.take(b), flow.place[:, a])
    cos, sin = flow.heading[:, a]
    across2 = (cos * v - sin * u) ** 2
    variance = sin * sin * uu - 2 * cos * sin * uv + cos * cos * vv + flow.variance[1, a]
    slope = np.abs(flow.scatter[1] / (flow.scatter[0] + 1))
    straight = (
        np.maximum(slope[a], slope[b]) ** 2 * (u * u + v * v) < settings.OWN_AXIS**2 * across2
    )
    return straight & (across2 > settings.ASKEW * variance)

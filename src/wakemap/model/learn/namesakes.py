"""Two sensors that name no source may use the same ids. The tracker then follows two vessels under
one id, and the younger is a *namesake*."""

import numpy as np
from numpy.typing import NDArray

from wakemap.model.learn.moments import Ints
from wakemap.model.learn.tracks import NO_ID
from wakemap.model.learn.weights import is_straight
from wakemap.model.publish.stays import matches
from wakemap.model.settings.learn import GAP_S

_REACH_M, _REACH_M_S = 300, 30


def among(atoms: NDArray[np.void]) -> Ints:
    """The vessels that lie out of reach of an older one with their id. One that is on its course
    may be the same, as seen by a sensor with another clock."""
    at = np.flatnonzero((atoms["live"] > 0) & (atoms["interval_s"] > 0) & (atoms["track"] != NO_ID))
    ids = np.sort(atoms["track"][at])
    if (ids[1:] != ids[:-1]).all():
        return at[:0]
    own = atoms[at[atoms["track"][at].argsort(kind="stable")]]
    a, b = matches(ids, ids)
    place, velocity = np.ascontiguousarray(own["last"]).view(complex).T
    way, seconds = place[a] - place[b], abs(own["last_t"][a] - own["last_t"][b])
    took_s = way / (velocity[a] + 1e-9)
    apart = abs(way) > _REACH_M + (_REACH_M_S + abs(velocity[a])) * seconds
    apart &= ~(is_straight(took_s) & (abs(took_s) < seconds + GAP_S))
    return np.asarray(own["vessel"][a[apart & (own["vessel"][a] > own["vessel"][b])]])

"""An id that is in two places at once names no vessel.

A tracker may give one number to all the plots that are on no track, and two sensors that name no
source may use the same ones. The rows of such an id are followed and weighed as if they had none.
"""

import numpy as np
from numpy.typing import NDArray

from wakemap.batch import Batch
from wakemap.model.learn.moments import Ints
from wakemap.model.learn.weights import is_straight
from wakemap.model.settings.learn import GAP_S
from wakemap.model.settings.present import THIN_S

NO_ID = -1
_REACH_M, _REACH_NOISES, _REACH_M_S = 30, 8, 30


def among(batch: Batch, atoms: NDArray[np.void], noise_m: float) -> Ints:
    """The ids that a batch or a track has out of reach of another track, between two of its rows
    or at the time of one. A track of one row may be a glitch, and so may one report of AIS.

    One vessel may lie at two places on its course: a minute apart if times are coarse, and farther
    if two batches have different clocks."""
    at = np.flatnonzero((atoms["live"] > 0) & (atoms["interval_s"] > 0) & (atoms["track"] != NO_ID))
    rows = slice(0 if batch.watch and batch.watch.ais else None)
    ids = np.append(atoms["track"][at], np.asarray(batch.track)[rows])
    t = np.append(atoms["last_t"][at], batch.t[rows])
    since_t = np.append(t[: len(at)] - atoms["interval_s"][at], batch.t[rows])
    order = np.lexsort((t, ids))
    a, b = order[:-1], order[1:]
    if not (at_once := (ids[a] == ids[b]) & (since_t[b] <= t[a])).any():
        return ids[:0]
    a, b = a[at_once], b[at_once]
    z = np.r_[atoms["last"][at], np.c_[batch.x, batch.y, batch.vx, batch.vy][rows]]
    number = np.append(atoms["touched"][at], np.full(len(t) - len(at), -1))
    place, velocity = np.ascontiguousarray(z).view(complex).T
    way, seconds = place[b] - place[a], t[b] - t[a]
    reach_m = _REACH_M + _REACH_NOISES * noise_m + THIN_S * abs(velocity[b] - velocity[a])
    apart = abs(way) > reach_m + (_REACH_M_S + abs(velocity[a])) * seconds
    took_s = way / (velocity[a] + 1e-9)
    most_s = seconds + np.where(number[a] == number[b], 2 * THIN_S, GAP_S)
    return np.unique(ids[a[apart & ~(is_straight(took_s) & (abs(took_s) < most_s))]])

"""How long a radar takes over one turn, from rows without ids and with no help from their tracks.

In a crowd a track takes its neighbours' rows, so its gaps are too short. But the row that best fits
another is still most often of the same vessel, and so a whole number of turns earlier.
"""

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.batch import Batch

_PROBES, _FEWEST = 48, 16
_SHORTEST_S, _OFF, _MOST_TURNS, _AGREED = 0.2, 0.05, 12, 0.6
_SAIL_S = 15.0
"""A difference of velocities counts as the distance that it makes in this time."""
_FARTHER, _CROWD_M = 1.3, 250


def turn_s(rows: Floats) -> float:
    """Of (n, 5) rows under way, the newest last. It is 0 unless each vessel has one in a turn."""
    if len(rows) < 2 * _FEWEST:
        return 0.0
    t, place, velocity = rows[:, 0], rows[:, 1] + 1j * rows[:, 2], rows[:, 3] + 1j * rows[:, 4]
    at = np.arange(len(t) - min(_PROBES, len(t) // 2), len(t))[:, None]
    ago_s = t[at] - t
    off = place[at] - place - (velocity[at] + velocity) / 2 * ago_s
    off_m = np.hypot(abs(off), _SAIL_S * abs(velocity[at] - velocity))
    off_m[at == np.arange(len(t))] = np.inf
    best_s = abs(t[at[:, 0]] - t[off_m.argmin(axis=1)])
    tried_s = best_s[best_s >= _SHORTEST_S, None]
    turns = np.rint(best_s / tried_s).clip(1, _MOST_TURNS)
    agreed = (abs(best_s / tried_s - turns) < _OFF).mean(axis=1)
    if agreed.max(initial=0) < _AGREED:
        return 0.0
    found_s = float(tried_s[agreed >= agreed.max() - _OFF].max())
    # A large ship may give several plots, and two radars may see one vessel.
    beside_m, before_m = (
        np.median(off_m.min(axis=1, where=own, initial=np.inf))
        for own in (abs(ago_s) < (1 - 2 * _OFF) * found_s, abs(ago_s / found_s - 1) < 2 * _OFF)
    )
    own_s = best_s[abs(best_s / found_s - 1) < 2 * _OFF]
    return float(np.median(own_s)) if beside_m > _FARTHER * before_m else 0.0


def in_a_crowd(batch: Batch) -> NDArray[np.bool_]:
    """Whether each row has one of another track nearby. A lone track's gaps are true."""
    z, track = batch.x + 1j * batch.y, np.asarray(batch.track)
    return np.asarray(((abs(z[:, None] - z) < _CROWD_M) & (track[:, None] != track)).any(axis=1))


def made_up(seconds: Floats, turn_s: float) -> Floats:
    """Some rows' weights, with the short ones raised until all have a turn on average."""
    short_s = (turn_s - seconds).clip(0)
    return seconds + short_s * max(float((turn_s - seconds).sum()), 0) / max(
        float(short_s.sum()), 1e-9
    )

"""How a radar scans, from rows without ids and with no help from their tracks.

In a crowd a track takes its neighbours' rows, so its gaps are too short. But the row that best fits
another is still of the same vessel far more often than by chance, and so a whole number of turns
earlier.

A vessel may also have several rows in one turn, or at one time. Those lie as near as its rows of
the turn before do, and nearer than any row lies to a place some way ahead, as a neighbour's would.
"""

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.batch import Batch
from wakemap.model.settings.learn import MOVING_M_S

_PROBES, _FEWEST = 48, 16
_SHORTEST_S, _OFF, _MOST_TURNS, _AGREED, _AGREED_ROWS = 0.2, 0.05, 12, 0.2, 7
_STILL_AGREED = 0.12  # A tenth agree by chance.
_SAIL_S = 15.0
"""A difference of velocities counts as the distance that it makes in this time."""
_REPEAT, _KNOWN_REPEAT = (2.0, 0.6), (3.0, 0.85)
"""How far a repeat may lie, as a multiple of the distance to the vessel's row of the turn before,
and of that to a neighbour."""
_AHEAD_M, _CROWD_M = 150, 250
_SCAN_S = 2.0
"""Rows of one time may be of scans that are so far apart."""


class Pairs:
    """The newest of (n, 5) rows under way, which come last, each with all the others. Those of the
    latest time are left out, since more of them may follow."""

    def __init__(self, rows: Floats) -> None:
        rows = rows[np.hypot(*rows[:, 3:].T) > MOVING_M_S]
        t, (place, velocity) = rows[:, 0], np.ascontiguousarray(rows[:, 1:5]).view(complex).T
        at = np.flatnonzero(t != t[-1:])[-min(_PROBES, len(t) // 2) :, None]
        self._t, self._ago_s, self._speed = t, abs(ago_s := t[at] - t), abs(velocity[at])
        off = place[at] - place - (velocity[at] + velocity) / 2 * ago_s
        off *= velocity[at].conj() / self._speed
        self._along_m = off.real
        self._aside2 = off.imag**2 + (_SAIL_S * abs(velocity[at] - velocity)) ** 2
        self._aside2[at == np.arange(len(t))] = np.inf

    def turn_s(self, was_s: float) -> float:
        """It is 0 unless each vessel has one row in a turn. A known one needs less proof."""
        if len(self._ago_s) < _FEWEST:
            return 0.0
        best = (self._along_m**2 + self._aside2).argmin(axis=1)
        best_s = self._ago_s[np.arange(len(best)), best]
        tried_s = (tried_s := np.append(best_s, was_s))[tried_s >= _SHORTEST_S, None]
        turns = np.rint(best_s / tried_s).clip(1, _MOST_TURNS)
        agreed = (abs(best_s / tried_s - turns) < _OFF).mean(axis=1)
        if agreed.max(initial=0) >= _AGREED + _AGREED_ROWS / len(best):
            found_s = float(tried_s[agreed >= agreed.max() - _OFF].max())
        elif not (found_s := was_s) or agreed[-1] < _STILL_AGREED:
            return 0.0
        ago = self._ago_s / found_s
        # A large ship may give several plots, and two radars may see one vessel.
        if self._are_repeats(ago < 1 - 2 * _OFF, abs(ago - 1) < 2 * _OFF, _REPEAT):
            return 0.0
        own_s = best_s[abs(best_s / found_s - 1) < _OFF]
        return float(np.median(np.append(own_s, found_s)))

    def tick_s(self, was_s: float) -> float:
        """The step of its times, if each holds several scans. Else 0."""
        times = np.unique(self._t)
        if len(self._ago_s) < _FEWEST or not 1 < len(times) <= len(self._t) / 2:
            return 0.0
        tick_s = float(np.median(np.diff(times)))
        before = abs(self._ago_s / tick_s - 1) < 2 * _OFF
        ratios, slack_s = _KNOWN_REPEAT if was_s else _REPEAT, min(tick_s / 2, _SCAN_S)
        return tick_s * self._are_repeats(self._ago_s == 0, before, ratios, slack_s)

    def _are_repeats(
        self,
        these: NDArray[np.bool_],
        own: NDArray[np.bool_],
        ratios: tuple[float, float],
        misdated_s: float = 0,
    ) -> bool:
        """Whether some pairs hold each row's own vessel, as the `own` ones do."""

        def nearest_m(pairs: NDArray[np.bool_], ahead_m: float = 0, slack_s: float = 0) -> float:
            along_m = (abs(self._along_m + ahead_m) - self._speed * slack_s).clip(0)
            apart2 = (along_m**2 + self._aside2).min(axis=1, where=pairs, initial=np.inf)
            return float(np.median(apart2) ** 0.5)

        if (apart_m := nearest_m(these, 0, misdated_s)) > ratios[0] * nearest_m(own):
            return False
        return apart_m < ratios[1] * nearest_m(these, _AHEAD_M, misdated_s)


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

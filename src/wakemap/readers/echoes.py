"""Gives a radar target the MMSI of the vessel whose AIS reports it follows: they are one track."""

import math

from wakemap.readers.radar import Row
from wakemap.readers.tracks import DEGREE_M

_NEAR_M = 150.0
"""A radar's echo is from anywhere on the hull, and a degree of bearing is 100 m at 3 miles."""
_ALIKE_M_S = 1.5
_FORGET_S = 400.0
"""A vessel at rest reports every three minutes."""
_SEARCH_EVERY_S = 10.0


class Echoes:
    def __init__(self) -> None:
        self.reports: dict[int, Row] = {}
        self._matches: dict[int, tuple[float, int | None]] = {}
        """For each radar track: when it was last matched or searched for, and its vessel."""
        self._swept_t = 0.0

    def report(self, row: Row) -> Row:
        self.reports[row[5]] = row
        return self._sweep(row)

    def target(self, row: Row) -> Row:
        t, track = row[0], row[5]
        matched_t, vessel = self._matches.get(track, (-math.inf, None))
        # A match holds in a wider gate than it is made in, so that noise does not cut the track.
        if vessel in self.reports and _miss(row, self.reports[vessel]) < 3:
            self._matches[track] = t, vessel
        elif vessel is not None or abs(t - matched_t) >= _SEARCH_EVERY_S:
            taken = {v for k, (at, v) in self._matches.items() if k != track and t - at < 10}
            free = ((_miss(row, r), v) for v, r in self.reports.items() if v not in taken)
            miss, vessel = min(free, default=(math.inf, None))
            self._matches[track] = t, (vessel := vessel if miss < 1 else None)
        return self._sweep(row if vessel is None else (*row[:5], vessel, False))

    def _sweep(self, row: Row) -> Row:
        if abs((t := row[0]) - self._swept_t) > _FORGET_S:
            self._swept_t = t
            self.reports = {v: r for v, r in self.reports.items() if abs(t - r[0]) < _FORGET_S}
            self._matches = {k: m for k, m in self._matches.items() if abs(t - m[0]) < _FORGET_S}
        return row


def _miss(target: Row, report: Row) -> float:
    """In gates: how far the target is from the report carried forward, in place or in velocity."""
    dt, lon, lat, vx, vy = (a - b for a, b in zip(target[:5], report[:5], strict=True))
    east_m = ((lon + 180) % 360 - 180) * DEGREE_M * math.cos(math.radians(target[2]))
    apart_m = math.hypot(east_m - report[3] * dt, lat * DEGREE_M - report[4] * dt)
    return max(apart_m / _NEAR_M, math.hypot(vx, vy) / _ALIKE_M_S)

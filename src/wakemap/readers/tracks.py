"""Breaks a track where its position jumps: at a bad fix, or between vessels that share an id."""

import math
from collections.abc import Iterator
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np

from wakemap.readers.reports import Reports

DEGREE_M = 111_195.0
_SLACK_M = 300.0
_UNSEEN_SPEED_M_S = 12.0
"""A vessel may have gone this fast between two reports, even if both show it at rest."""
_MAX_BRANCHES = 4
_MAX_IDS = 100_000


class Fix(NamedTuple):
    """One report, or columns of them. `east_m` and `north_m` are the metres in a unit of each."""

    t: Any
    east: Any
    north: Any
    vx: Any
    vy: Any
    speed: Any
    east_m: Any
    north_m: Any

    @classmethod
    def of(cls, r: Reports) -> "Fix":
        north_m = np.full(len(r), DEGREE_M if r.in_degrees else 1.0)
        east_m = north_m * np.cos(np.radians(r.north)) if r.in_degrees else north_m
        return cls(r.t, r.east, r.north, r.vx, r.vy, np.hypot(r.vx, r.vy), east_m, north_m)

    def moved_m(self, last: "Fix") -> tuple[Any, Any]:
        east = self.east - last.east
        east -= (self.north_m > 1) * 360 * ((east + 180) // 360)  # Across the date line.
        return east * self.east_m, (self.north - last.north) * self.north_m

    def since(self, last: "Fix") -> tuple[Any, Any]:
        """Whether a vessel can have come here from `last`, and the squared miss of its courses."""
        dt, (dx, dy) = self.t - last.t, self.moved_m(last)
        reach_m = _SLACK_M + abs(dt) * (_UNSEEN_SPEED_M_S + self.speed + last.speed)
        miss_x, miss_y = dx - dt * (self.vx + last.vx) / 2, dy - dt * (self.vy + last.vy) / 2
        return dx * dx + dy * dy <= reach_m * reach_m, miss_x * miss_x + miss_y * miss_y


class Tracker:
    """Keeps a few branches for each id. A report goes on the branch that predicts it best among
    those that could have reached it, and otherwise starts one. The first keeps the id itself.
    """

    def __init__(self) -> None:
        self.breaks = 0
        self._branches: dict[int, list[tuple[Fix, int]]] = {}

    def follow(self, reports: Reports) -> Reports:
        """Reports come in time order, or nearly."""
        if reports.track is None or not len(reports):
            return reports
        if len(self._branches) > _MAX_IDS:
            by_age = sorted(self._branches.items(), key=lambda item: item[1][-1][0].t)
            self._branches = dict(by_age[-_MAX_IDS // 2 :])
        # Of a vessel with one branch and no jump here, only the first and last report matter.
        order = np.argsort(reports.track, kind="stable")
        same = np.diff(reports.track[order]) == 0
        reachable, _ = Fix.of(reports[order[1:]]).since(Fix.of(reports[order[:-1]]))
        firsts = np.sort(order[np.r_[True, ~same]])
        jumping = set(reports.track[order[1:]][same & ~reachable].tolist())
        for vessel, fix in _fixes(reports[firsts]):
            branches = self._branches.get(vessel, [])
            if len(branches) > 1 or (branches and not fix.since(branches[0][0])[0]):
                jumping.add(vessel)
        slow, track = np.isin(reports.track, list(jumping)), reports.track.copy()
        track[slow] = [self._track(vessel, fix) for vessel, fix in _fixes(reports[slow])]
        for vessel, fix in _fixes(reports[order[np.r_[~same, True] & ~slow[order]]]):
            self._branches[vessel] = [(fix, vessel)]
        return replace(reports, track=track)

    def _track(self, vessel: int, fix: Fix) -> int:
        branches = self._branches.setdefault(vessel, [])
        best, least_miss = -1, math.inf
        for index, (last, _) in enumerate(branches):
            reachable, miss = fix.since(last)
            if reachable and miss < least_miss:
                best, least_miss = index, miss
        if best >= 0:
            track = branches.pop(best)[1]
        elif branches:
            self.breaks += 1
            track = vessel ^ (self.breaks << 32)
            del branches[: 1 - _MAX_BRANCHES]
        else:
            track = vessel
        branches.append((fix, track))
        return track


def _fixes(reports: Reports) -> Iterator[tuple[int, Fix]]:
    fixes = map(Fix, *(column.tolist() for column in Fix.of(reports)))
    return zip(np.asarray(reports.track).tolist(), fixes, strict=True)

"""Rows that a list of vessels goes on giving, each time with a new date, after their report."""

import numpy as np

from wakemap.readers.legs import LEG_S, UNDER_WAY_M_S
from wakemap.readers.reports import Reports, Skipped
from wakemap.readers.tracks import Fix

STALE = "old report with a new time"
_OVERDUE_M = 200.0
"""More than a step of degrees with three decimals, or of a long-range AIS report."""
_MAX_VESSELS, _RENEWALS = 20_000, 1000


class Stale:
    """A row is stale if it repeats its vessel's place and velocity, which should have carried it
    well away, for longer than the source takes to renew those of vessels under way."""

    def __init__(self) -> None:
        self._last: list[Reports] = []
        """The row in which each vessel's last report first came."""
        self._renewals_s = np.zeros(0)

    def without(self, reports: Reports, skipped: Skipped) -> Reports:
        """They come in time order."""
        if reports.track is None or not reports:
            return reports
        every = Reports.join([*self._last, reports])
        r = every[order := np.argsort(np.asarray(every.track), kind="stable")]
        goes_on = np.diff(np.asarray(r.track)) == 0
        changes = np.diff([r.east, r.north, r.vx, r.vy]) != 0
        is_new = np.r_[True, ~goes_on | changes.any(axis=0)]
        first, speed = np.maximum.accumulate(np.arange(len(r)) * is_new), Fix.of(r).speed
        last = r[first[np.r_[~goes_on, True]]]
        self._last = [last[np.argsort(last.t)[-_MAX_VESSELS:]]]
        moves, held_s = speed > UNDER_WAY_M_S[0], r.t - r.t[first]
        took_s = (r.t[1:] - r.t[first[:-1]])[goes_on & moves[:-1] & changes[:2].any(axis=0)]
        self._renewals_s = np.r_[self._renewals_s[-_RENEWALS:], took_s.clip(max=LEG_S[1])]
        if not len(self._renewals_s):
            return reports
        is_overdue = held_s >= np.quantile(self._renewals_s, 0.99)
        stale, keep = np.zeros(len(r), bool), np.ones(len(reports), bool)
        stale[order] = moves & is_overdue & (speed * held_s > _OVERDUE_M)
        skipped.sift(keep, stale[-len(reports) :], STALE)
        return reports[keep]

"""Checks a file's speeds, courses and clock against its vessels' successive positions."""

from collections import Counter

import numpy as np

from wakemap.area import KNOT_M_S
from wakemap.readers.reports import Reports, Skipped, SourceError
from wakemap.readers.tracks import Fix

SPEED_UNITS_M_S = {
    "kn": KNOT_M_S,
    "m/s": 1.0,
    "km/h": 1 / 3.6,
    "mph": 0.44704,
    "kn/10": KNOT_M_S / 10,
}
_LEG_S = (15, 600)
_LEG_M = 30
"""Over less, the error of a fix outweighs the way made."""
_HOUR_S = 3600
_MAX_LEGS = 100_000
_LEAPS_TO_REFUSE = 3
"""At one moment. Fewer may be ferries that are heard again on their next round."""
_SUMMER = (
    "clock leaps by an hour while the vessels sail on, as local time does for daylight saving."
)


class Motion:
    """`unit` is what a table's speeds are taken to be in. A `doubt` about its times is a
    refusal, unless the legs bear them out."""

    def __init__(self, unit: str | None = None, doubt: str = "") -> None:
        self._unit, self._doubt = unit, doubt
        self._ratios = np.zeros(0, complex)
        """For each leg, the reported velocity over that made good, as complex numbers."""
        self._moves = self._timeless_moves = 0
        self._hours, self._leaps = Counter[float](), Counter[float]()
        """Legs of about an hour; and those that took an hour more or less than they say. By the
        full hour that is nearest to their start."""

    def add(self, reports: Reports) -> None:
        if reports.track is None or len(reports) < 2:
            return
        self._add_hours(reports)
        if len(self._ratios) > _MAX_LEGS:
            return
        order = np.lexsort((reports.t, reports.track))
        r, vessel = reports[order], np.unique(reports.track[order], return_inverse=True)[1]
        key = vessel * (np.ptp(r.t) + 2 * _LEG_S[1]) + (r.t - r.t.min())
        ends = np.searchsorted(key, key + _LEG_S[0]).clip(max=len(r) - 1)
        a, b, dt = Fix.of(r), Fix.of(r[ends]), key[ends] - key
        made, said = np.dot([1, 1j], b.moved_m(a)), (a.vx + b.vx + 1j * (a.vy + b.vy)) / 2
        legs = (abs(made) > _LEG_M) & (dt >= _LEG_S[0]) & (dt <= _LEG_S[1]) & (abs(said) > 0.1)
        self._ratios = np.r_[self._ratios, (said * dt)[legs] / made[legs]]
        moved = np.hypot(*Fix.of(r[1:]).moved_m(Fix.of(r[:-1]))) > _LEG_M
        moved &= (np.diff(vessel) == 0) & (a.speed[1:] > 0.1)
        self._moves += int(moved.sum())
        self._timeless_moves += int((moved & (np.diff(r.t) == 0)).sum())

    def _add_hours(self, reports: Reports) -> None:
        """In the order in which they were written."""
        order = np.argsort(track := np.asarray(reports.track), kind="stable")
        dt = np.diff(reports.t[order])
        at = np.flatnonzero((abs(abs(dt) - _HOUR_S) < _LEG_S[1]) & (np.diff(track[order]) == 0))
        a, b = Fix.of(reports[order[at]]), Fix.of(reports[order[at + 1]])
        said, true_s = (a.vx + b.vx + 1j * (a.vy + b.vy)) / 2, dt[at] - np.sign(dt[at]) * _HOUR_S
        miss_m = abs(np.dot([1, 1j], b.moved_m(a)) - said * true_s)
        under_way, hour = abs(said) > 1, np.rint(a.t / _HOUR_S)
        self._hours.update(hour[under_way].tolist())
        self._leaps.update(hour[under_way & (miss_m < _LEG_M + 0.3 * abs(said * true_s))].tolist())

    def _check_hours(self, skipped: Skipped) -> None:
        has_short_legs = len(self._ratios) > self._leaps.total()
        for hour, leaps in self._leaps.items():
            if has_short_legs and leaps >= _LEAPS_TO_REFUSE and 2 * leaps > self._hours[hour]:
                when = np.datetime64(int(hour), "h").astype("datetime64[m]")
                raise SourceError(f"at {when} the {_SUMMER} Write each time with its offset")
        if 2 * self._leaps.total() > self._hours.total():
            cure = "Its times are taken for UTC: write each with its offset."
            skipped.notes["summer"] = f"The {_SUMMER} {cure}"

    def check(self, skipped: Skipped) -> None:
        """Refuses what all the legs agree is wrong. What is merely doubtful gets a warning."""
        if self._doubt and 2 * np.sum(abs(self._ratios - 1) < 0.5) <= max(len(self._ratios), 4):
            raise SourceError(self._doubt)
        self._check_hours(skipped)
        if self._timeless_moves > max(2, self._moves / 2):
            cause = "move while their times stand still: the clock has stopped, or lacks seconds"
            if not len(self._ratios):
                raise SourceError(f"the vessels {cause}")
            skipped.notes["clock"] = f"Vessels {cause}."
        if len(self._ratios) < 3:
            return
        low, ratio, high = np.quantile(abs(self._ratios), [0.25, 0.5, 0.75])
        times = "ten" if 9.5 < ratio < 10.5 else f"{ratio:.2g}"
        wrong, steady = f"speeds are {times} times what the positions show", high < 1.3 * low
        if self._unit and steady and not low - 0.08 < 1 < high + 0.08:
            for name, m_s in SPEED_UNITS_M_S.items():
                if abs(ratio * m_s / SPEED_UNITS_M_S[self._unit] - 1) < 0.06:
                    raise SourceError(
                        f"read as {self._unit}, the {wrong}: give --speed-unit {name}"
                    )
        if high < 0.75 or low > 1.33:
            skipped.notes["speed"] = f"The {wrong}. Check the units of speed and of time."
        elif (off_deg := np.median(abs(np.angle(self._ratios, deg=True)))) > 45:
            cause = f"courses are typically {off_deg:.0f} degrees from what the positions show"
            cure = "A course is in degrees, towards, from true north. Are lon and lat swapped?"
            if steady:
                raise SourceError(f"the {cause}. {cure}")
            skipped.notes["course"] = f"The {cause}. {cure}"

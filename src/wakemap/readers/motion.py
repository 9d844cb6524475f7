"""Checks a source's speeds, courses and clock against its vessels' successive positions."""

import math
import time
from collections import Counter
from collections.abc import Callable
from typing import Any

import numpy as np

from wakemap.area import KNOT_M_S
from wakemap.readers.radar import Row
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
_OFF_DEG = 5.0
_MISTAKES: dict[str, Callable[[Any], Any]] = {
    "East and north are swapped: vx is east, and a course runs clockwise from north.": (
        lambda v: 1j * v.conj()
    ),
    "North and south are swapped: vy is north.": lambda v: v.conj(),
    "East and west are swapped: vx is east.": lambda v: -v.conj(),
    "They are in radians, not degrees.": (
        lambda v: 1j * np.exp(-1j * np.degrees(np.pi / 2 - np.angle(v)))
    ),
}
"""Each with what would undo it. Velocities are complex numbers: east, plus north times j."""
_UNDER_WAY_M_S = (0.7, 30.0)
_LIVE_WINDOW_S, _LIVE_EVERY_S = 120.0, 10.0
_TRIAL_S, _QUIET_S, _SWEEP_S = 45.0, 12.0, 3.0
_CONTRADICTED = "velocity that the positions contradict"


class Motion:
    """`unit` is what a table's speeds are taken to be in. A `doubt` about its times is a
    refusal, unless the legs bear them out."""

    def __init__(self, unit: str | None = None, doubt: str = "") -> None:
        self._unit, self._doubt = unit, doubt
        self._ratios = np.zeros(0, complex)
        """For each leg, the reported velocity over that made good, as complex numbers."""
        self._straight = np.zeros((2, 0), complex)
        """Both velocities, for the legs that end with the velocity that they began with."""
        self._sailed, self._unmoved = Counter[bool](), Counter[bool]()
        """Legs that go on as the last did; and those of them with speeds of 0. By AIS or not."""
        self._way_out = " Give --positions-only to go by the positions." if unit else ""
        self._moves = self._timeless_moves = 0
        self.has_legs_at_rest = False
        self._hours, self._leaps = Counter[float](), Counter[float]()
        """Legs of about an hour; and those that took an hour more or less than they say. By the
        full hour that is nearest to their start."""

    @property
    def legs(self) -> int:
        return len(self._ratios)

    def add(self, reports: Reports) -> None:
        if reports.track is None or len(reports) < 2:
            return
        self._add_hours(reports)
        if len(self._ratios) > _MAX_LEGS or np.isnan(reports.vx[0]):
            return
        order = np.lexsort((reports.t, reports.track))
        r, vessel = reports[order], np.unique(reports.track[order], return_inverse=True)[1]
        key = vessel * (np.ptp(r.t) + 2 * _LEG_S[1]) + (r.t - r.t.min())
        ends = np.searchsorted(key, key + _LEG_S[0]).clip(max=len(r) - 1)
        a, b, dt = Fix.of(r), Fix.of(r[ends]), key[ends] - key
        made, said = np.dot([1, 1j], b.moved_m(a)), (a.vx + b.vx + 1j * (a.vy + b.vy)) / 2
        legs = (abs(made) > _LEG_M) & (dt >= _LEG_S[0]) & (dt <= _LEG_S[1])
        making = np.where(legs, made / dt.clip(min=1), np.nan)
        sailed = (abs(making) > _UNDER_WAY_M_S[0]) & (abs(making) < _UNDER_WAY_M_S[1])
        sailed &= abs(making[ends] - making) < 0.3 * abs(making)
        for by_ais in (False, True):
            self._sailed[by_ais] += (its := sailed & (r.ais == by_ais)).sum()
            self._unmoved[by_ais] += (its & (said == 0)).sum()
        self.has_legs_at_rest |= bool((legs & (said == 0)).any())
        legs &= abs(said) > 0.1
        straight = legs & (np.hypot(b.vx - a.vx, b.vy - a.vy) < 0.15 * abs(said))
        self._straight = np.c_[self._straight, [said[straight], making[straight]]]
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
        # A few AIS transponders do this in any harbour.
        for by_ais, share in (False, 0.1), (True, 0.5):
            if self._unmoved[by_ais] > max(1, share * self._sailed[by_ais]):
                raise SourceError(f"the speeds are 0 while the vessels move.{self._way_out}")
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
        else:
            self._check_courses(skipped, steady)

    def _check_courses(self, skipped: Skipped, steady: bool) -> None:
        """`steady` speeds show that the positions are good enough to judge by. A vessel that turns
        cuts corners, so only gross errors are judged by all legs."""
        said, made = self._straight
        off_deg = np.angle(said / made, deg=True) if len(said) >= 3 else np.zeros(1)
        straight_deg = np.median(abs(off_deg))
        one_way_deg = max(np.quantile(off_deg, 0.25), -np.quantile(off_deg, 0.75))
        typical_deg = np.median(abs(np.angle(self._ratios, deg=True)))
        cause = f"courses are typically {typical_deg:.0f} degrees from what the positions show"
        if straight_deg > _OFF_DEG and (steady or len(said) >= 20):
            for mistake, mend in _MISTAKES.items():
                if 3 * np.median(abs(np.angle(mend(said) / made, deg=True))) < straight_deg:
                    raise SourceError(f"the {cause}. {mistake}{self._way_out}")
        cure = "A course is in degrees, towards, from true north. Are lon and lat swapped?"
        is_wrong = typical_deg > 45 or straight_deg > 3 * _OFF_DEG or one_way_deg > 2 * _OFF_DEG
        if is_wrong and steady:
            raise SourceError(f"the {cause}. {cure}{self._way_out}")
        if typical_deg > 45 or one_way_deg > _OFF_DEG:
            skipped.notes["course"] = f"The {cause}. {cure}"


class LiveMotion:
    """Checks the last minutes of a live radar or tracker. What a file would be refused for has
    its rows skipped, until they are right again.

    Until positions have once borne its velocities out, it is *on trial* for 45 s whenever targets
    appear, or targets under way, and for as long as they stay. Its rows should then wait."""

    def __init__(self, skipped: Skipped) -> None:
        self._skipped = skipped
        self.unit: str | None = None
        """Of a table's speeds."""
        self.is_wrong = self._is_proved = self._has_ais = False
        self._recent: list[Reports] = []
        self._checked_t = 0.0
        self._opened_s = self._heard_s = self._under_way_s = -math.inf
        self._pause_s = 1.0
        """The longest between two targets of a trial."""

    @property
    def is_on_trial(self) -> bool:
        has_swept = self._heard_s - self._opened_s > _SWEEP_S
        quiet_s = min(2.5 * self._pause_s, _QUIET_S) if has_swept else _QUIET_S
        until_s = min(self._opened_s + _TRIAL_S, self._heard_s + quiet_s)
        return not (self._is_proved or self.is_wrong) and time.monotonic() < until_s

    def judge(self, reports: Reports) -> None:
        now_s, moves = time.monotonic(), np.hypot(reports.vx, reports.vy).max() > _UNDER_WAY_M_S[0]
        if now_s - (self._under_way_s if moves else self._heard_s) > _QUIET_S:
            self._opened_s = now_s
        else:
            self._pause_s = max(self._pause_s, now_s - self._heard_s)
        self._heard_s, self._under_way_s = now_s, now_s if moves else self._under_way_s
        self._has_ais |= bool(np.asarray(reports.ais).any())
        self._recent.append(reports)
        if abs((t := reports.t[-1]) - self._checked_t) >= _LIVE_EVERY_S or len(self._recent) > 9999:
            recent, motion = Reports.join(self._recent), Motion(self.unit)
            motion.add(recent := recent[abs(t - recent.t) <= _LIVE_WINDOW_S][-_MAX_LEGS:])
            self._recent, self._checked_t = [recent], t
            try:
                motion.check(self._skipped)
                self.is_wrong &= motion.legs < 3
                self._is_proved |= motion.legs >= 3 and not motion.has_legs_at_rest
            except SourceError as error:
                self.is_wrong = True
                self._skipped.notes.setdefault(_CONTRADICTED, f"Rows are skipped: {error}")

    def upheld(self, rows: list[Row]) -> list[Row]:
        """The others are counted as skipped. AIS is judged only in a table."""
        kept = [row for row in rows if not self.is_wrong or (row[6] and not self._has_ais)]
        if len(kept) < len(rows):
            self._skipped.add(_CONTRADICTED, count=len(rows) - len(kept))
        return kept

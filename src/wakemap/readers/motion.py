"""Checks a source's speeds, courses and clock against its vessels' successive positions."""

from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from wakemap.area import KNOT_M_S, Floats
from wakemap.readers import legs, minorities, strays, untracked
from wakemap.readers.legs import LEG_M, LEG_S, Legs
from wakemap.readers.reports import Mask, Reports, Skipped, SourceError
from wakemap.readers.tracks import Fix

SPEED_UNITS_M_S = {
    "kn": KNOT_M_S,
    "m/s": 1.0,
    "km/h": 1 / 3.6,
    "mph": 0.44704,
    "kn/10": KNOT_M_S / 10,
    "ft/s": 0.3048,
    "cm/s": 0.01,
}
_HOUR_S = 3600
_MAX_LEGS, _FIXES_AT_ONCE = 100_000, 50_000
_MANY_LEGS = 20
_WITNESSES = {False: 3, True: 5}
"""The vessels that must show a fault of only a part of a source. In AIS each has its own sensor."""
_STRETCH_S, _STRAY_LEGS, _LIVE_STRAY_LEGS = 600, 5, 3
_LEAPS_TO_REFUSE = 3
"""At one moment. Fewer may be ferries that are heard again on their next round, unless they
are seamless, and the source's only ones."""
_SUMMER = (
    "clock leaps by an hour while the vessels sail on, as local time does for daylight saving."
)
_FLYING = 50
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
"""Each with what would undo it."""


def _steps_of(by_s: float, reports: Reports, order: Any) -> tuple[Any, Fix, Floats, Mask, Mask]:
    """Where in that `order` a vessel's time steps by about so much, with the fix before and the
    time that is left over; whether it is under way; and whether it sailed for only that time."""
    dt, is_same = np.diff(reports.t[order]), np.diff(np.asarray(reports.track)[order]) == 0
    at = np.flatnonzero((abs(abs(dt) - by_s) < LEG_S[1]) & is_same)
    a, b = Fix.of(reports[order[at]]), Fix.of(reports[order[at + 1]])
    said, true_s = (a.vx + b.vx + 1j * (a.vy + b.vy)) / 2, dt[at] - np.sign(dt[at]) * by_s
    miss_m = abs(np.dot([1, 1j], b.moved_m(a)) - said * true_s)
    # One that is at rest at either end may have been switched off at its berth.
    under_way = (abs(said) > 1) & (np.minimum(a.speed, b.speed) > KNOT_M_S)
    return at, a, true_s, under_way, under_way & (miss_m < LEG_M + 0.3 * abs(said * true_s))


def _sailed_and_flown(r: Reports, ways: Any) -> Floats:
    """How many steps are of vessels that get anywhere; and of those that get there in no time."""
    vessel = np.cumsum(is_new := np.diff(np.asarray(r.track)) != 0)
    due = np.nan_to_num((r.vx + 1j * r.vy)[1:]) * np.diff(r.t)
    along_m = (ways * np.exp(-1j * np.angle(due))).real * (due != 0)
    steps, made_m, due_m = (np.bincount(vessel, its * ~is_new) for its in (1, along_m, abs(due)))
    has_sailed = abs(made_m) > 5 * LEG_M
    return np.array([steps @ has_sailed, steps @ (has_sailed & (made_m > _FLYING * due_m))])


class Motion:
    """`unit` is what the speeds are taken to be in, if an option can change that. A `doubt` about
    the times is a refusal, unless the legs bear them out."""

    def __init__(
        self,
        unit: str | None = None,
        doubt: str = "",
        is_table: bool = False,
        is_live: bool = False,
        is_utc: bool = False,
    ) -> None:
        self._is_utc = is_utc
        """Whether the times say so. It then takes several vessels to show daylight saving."""
        self._unit, self._doubt, self._is_table, self._is_live = unit, doubt, is_table, is_live
        self._way_out = " Give --positions-only to go by the positions." * is_table
        self._fixes: list[Reports] = []
        """Those that are in no leg yet."""
        self._legs = np.zeros(0, legs.LEG)
        """The first of AIS, and of other sensors."""
        self._partial_fault = ""
        self._short = np.zeros(0, legs.LEG)
        self.strays = strays.Strays()
        self._moves = self._timeless_moves = 0
        self._steps = np.zeros(2)
        self._has_24_hours = self._has_12_hours = False
        """Whether a time is not from 1:00 to 12:59; and whether a vessel sails on through 13:00."""
        self._hours, self._leaps = Counter[float](), Counter[float]()
        """Legs of about an hour; and those that took an hour more or less than they say. By the
        full hour that is nearest to their start."""
        self._seamless = Counter[float]()
        """The leaps without which a vessel reports as often as just before and after."""
        self._crossing = Counter[float]()
        """The vessels that report on through such a leap, as they would not on the same clock."""

    @property
    def has_suspects(self) -> bool:
        others = self._unmended(self._legs)
        return bool((others["said"] == 0).any()) or strays.has_suspect(others)

    def _unmended(self, its: Legs) -> Legs:
        return its[~np.isin(its["vessel"], [vessel for vessel, *_ in self.strays])]

    def legs_of(self, vessel: int) -> Legs:
        return self._legs[self._legs["vessel"] == vessel]

    @property
    def is_borne_out(self) -> bool:
        return bool(2 * np.sum(legs.misses(self._legs) < 0.3) > max(len(self._legs), 4))

    def add(self, reports: Reports) -> None:
        if reports.track is None and (mistake := untracked.mistake(reports, _MISTAKES)):
            self._partial_fault = f"the courses do not lead to the later positions. {mistake}"
        elif reports.track is None and (ratio := untracked.speed_ratio(reports)):
            wrong = f"speeds are {ratio:.2g} times what the later positions show"
            self._partial_fault = self._other_unit(ratio, wrong) or f"the {wrong}"
        if reports.track is None or len(reports) < 2:
            return
        self._add_hours(reports)
        r = legs.by_vessel(reports)
        moved = abs(ways := np.dot([1, 1j], Fix.of(r[1:]).moved_m(Fix.of(r[:-1])))) > LEG_M
        moved &= (np.diff(np.asarray(r.track)) == 0) & ~(np.hypot(r.vx, r.vy)[1:] <= 0.1)
        self._moves += int(moved.sum())
        self._timeless_moves += int((moved & (np.diff(r.t) == 0)).sum())
        self._steps += _sailed_and_flown(r, ways)
        if not np.isnan(reports.vx[0]):
            self._fixes.append(legs.fixes(r))
        if sum(map(len, self._fixes)) >= _FIXES_AT_ONCE:
            self.make_legs()

    def make_legs(self) -> None:
        if not self._fixes:
            return
        made, self._fixes = legs.of(Reports.join(self._fixes)), []
        is_short = made["took_s"] < LEG_S[0]
        self._short, made = np.r_[self._short, made[is_short]][:_MAX_LEGS], made[~is_short]
        for by_ais in False, True:
            its = made[made["ais"] == by_ais]
            self.strays += strays.among(its, _LIVE_STRAY_LEGS if self._is_live else _STRAY_LEGS)
            if np.sum(self._legs["ais"] == by_ais) < _MAX_LEGS:
                self._legs = np.concatenate([self._legs, its])
            for where, part in self._odd_parts(its[its["sailed"]], _WITNESSES[by_ais]):
                try:
                    self._check_legs(part)
                except SourceError as error:
                    self._partial_fault = self._partial_fault or f"{where}, {error}"

    def _odd_parts(self, sailed: Legs, witnesses: int) -> Iterator[tuple[str, Legs]]:
        """The stretches of time, and the directions, in which most vessels miss their positions."""
        # Times that are cut to the minute can put a true leg out by half.
        most_miss = 0.14 if (sailed["t"] % 60).any() else 0.5
        is_off, made = legs.misses(sailed) > most_miss, sailed["made"]
        stretch = sailed["t"] // _STRETCH_S
        _, first, passage = np.unique(stretch + 1j * sailed["vessel"], True, True)
        wrong = 2 * np.bincount(passage, is_off) > np.bincount(passage)
        way = np.arctan2(np.bincount(passage, made.real), np.bincount(passage, made.imag))
        for is_time, group in (True, stretch[first]), (False, np.rint(np.degrees(way) / 45) % 8):
            for one, count in zip(*np.unique(group[wrong], return_counts=True), strict=True):
                if count < witnesses or count < 0.75 * np.sum(group == one):
                    continue
                part = sailed[(group == one)[passage]]
                if len(part) >= _MANY_LEGS and len(np.unique(part["vessel"])) >= witnesses:
                    since = f"from {np.datetime64(int(part['t'].min()), 's')}"
                    signed = " (see --negative-course)" * bool(one > 3 and self._way_out)
                    yield since if is_time else f"on courses near {45 * one:.0f}{signed}", part

    def _add_hours(self, reports: Reports) -> None:
        """In the order in which they were written."""
        order = np.argsort(track := np.asarray(reports.track), kind="stable")
        dt = np.diff(reports.t[order])
        self._has_24_hours |= bool(((reports.t // _HOUR_S - 1) % 24 >= 12).any())
        *_, leaps = _steps_of(12 * _HOUR_S, reports, order)
        self._has_12_hours |= bool(leaps.any())
        at, a, true_s, under_way, leaps = _steps_of(_HOUR_S, reports, order)
        hour = np.rint(a.t / _HOUR_S)
        self._hours.update(hour[under_way].tolist())
        self._leaps.update(hour[leaps].tolist())
        steps_s = np.pad(np.where(np.diff(track[order]), np.nan, dt), 1, constant_values=np.nan)
        for step_s in steps_s[at], steps_s[at + 2]:
            leaps &= (abs(step_s) < LEG_S[1]) & (abs(true_s - step_s) <= abs(step_s))
        b = Fix.of(reports[order[at + 1]])  # A ferry that has lain at a pier leaves another way.
        leaps &= np.hypot(b.vx - a.vx, b.vy - a.vy) < a.speed / 2
        self._seamless.update(hour[leaps].tolist())
        others = reports[~np.isin(track, track[order[at]])] if leaps.any() else reports[:0]
        for t in a.t[leaps][:_MANY_LEGS].tolist():
            before, after = (abs(others.t - t - by_s) < 300 for by_s in (-300, 600))
            both = np.intersect1d(*(np.asarray(others.track)[its] for its in (before, after)))
            self._crossing[float(np.rint(t / _HOUR_S))] += len(both)

    def _check_hours(self, skipped: Skipped) -> None:
        if self._has_12_hours and not self._has_24_hours:
            raise SourceError(
                "the clock goes from 12:59 to 1:00 while the vessels sail on: write each time with "
                "AM or PM"
            )
        has_short_legs = len(self._legs) > self._leaps.total()
        for hour, leaps in self._leaps.items():
            is_lone = leaps == self._leaps.total() and not self._crossing[hour]
            is_lone &= self._seamless[hour] > self._is_utc
            is_shown = has_short_legs and (leaps >= _LEAPS_TO_REFUSE or is_lone)
            if is_shown and 2 * leaps > self._hours[hour]:
                when = np.datetime64(int(hour), "h").astype("datetime64[m]")
                raise SourceError(f"at {when} the {_SUMMER} Write each time with its offset")
        is_likely = self._seamless.total() or not self._is_utc
        if is_likely and 2 * self._leaps.total() > self._hours.total():
            cure = "Its times are taken for UTC: write each with its offset."
            skipped.notes["summer"] = f"The {_SUMMER} {cure}"

    def check(self, skipped: Skipped) -> None:
        """Refuses what the legs contradict. A clock that is merely doubtful gets a warning."""
        self.make_legs()
        if self._doubt and not self.is_borne_out:
            raise SourceError(self._doubt)
        self._check_hours(skipped)
        if self._timeless_moves > max(2, self._moves / 2):
            cause = "move while their times stand still: the clock has stopped, or lacks seconds"
            if not len(self._legs):
                raise SourceError(f"the vessels {cause}, or several share an id")
            skipped.notes["clock"] = f"Vessels {cause}."
        if self._steps[1] > max(_MANY_LEGS, 0.75 * self._steps[0]) and not self.is_borne_out:
            raise SourceError(
                f"the vessels get on over {_FLYING} times as fast as their speeds say, so the times"
                " lie too close together. Were seconds taken for milliseconds?"
            )
        for by_ais in False, True:
            self._check_legs(self._legs[self._legs["ais"] == by_ais])
        if self._partial_fault:
            raise SourceError(self._partial_fault)
        every = self._unmended(np.r_[self._legs, self._short])
        has_own_times = self._is_table or not self._is_live
        for its in every[every["ais"]], every[~every["ais"]]:
            fault = minorities.wrong_vessels(its, has_own_times, is_whole=not self._is_live)
            if fault := fault or minorities.wild_courses(its):
                ratio = float(np.median(abs(its["said"]) / abs(its["made"]).clip(min=1e-9)))
                wrong = f"speeds are {ratio:.2g} times what the positions show"
                raise SourceError(self._other_unit(ratio, wrong) or fault + self._way_out)

    def _check_legs(self, its: Legs) -> None:
        """The positions are good enough to judge by if vessels sail on, or the speeds' ratio is
        steady."""
        sailed = its[its["sailed"]]
        share = 0.5 if its["ais"].any() else 0.1  # A few transponders do this in any harbour.
        if np.sum(sailed["said"] == 0) > max(1, share * len(sailed)):
            raise SourceError(f"the speeds are 0 while the vessels move.{self._way_out}")
        its = its[(abs(its["said"]) > 0.1 * ~its["sailed"]) & (its["made"] != 0)]
        if is_sure := bool(its["sailed"].sum() >= _MANY_LEGS):
            its = its[its["sailed"]]
        if len(its) < 3:
            return
        if len(its) < 5 * _MANY_LEGS and np.median(legs.blurs(its)) < 1.3 + 4 / len(its) ** 0.5:
            return  # Noise alone would do that.
        low, ratio, high = np.quantile(abs(its["said"] / its["made"]), [0.25, 0.5, 0.75])
        times = "ten" if 9.5 < ratio < 10.5 else f"{float(f'{ratio:.2g}'):g}"
        wrong, steady = f"speeds are {times} times what the positions show", high < 1.3 * low
        is_off, is_gross = steady and not low - 0.08 < 1 < high + 0.08, high < 0.75 or low > 1.33
        if (is_off or (is_sure and is_gross)) and (cure := self._other_unit(ratio, wrong)):
            raise SourceError(cure)
        wrong += ". Check the units of speed and of time."
        is_shown = its["sailed"].sum() >= 3 or (low > 1 and len(its) >= _MANY_LEGS)
        if (is_off and is_shown) or (is_gross and is_sure):
            raise SourceError(f"the {wrong}{self._way_out}")
        self._check_courses(its, is_sure or (steady and not is_gross))

    def _other_unit(self, ratio: float, wrong: str) -> str:
        if not self._unit:
            return ""
        others = SPEED_UNITS_M_S.keys() - {self._unit}
        said_m_s = SPEED_UNITS_M_S[self._unit]
        miss, name = min((abs(ratio * SPEED_UNITS_M_S[it] / said_m_s - 1), it) for it in others)
        return f"read as {self._unit}, the {wrong}: give --speed-unit {name}" * bool(miss < 0.06)

    def _check_courses(self, its: Legs, can_tell: bool) -> None:
        """A vessel that turns cuts corners, so only gross errors are judged by all legs."""
        said, made = (its[name][its["straight"]] for name in ("said", "made"))
        off_deg = np.angle(said / made, deg=True) if len(said) >= 3 else np.zeros(1)
        straight_deg, are_many = np.median(abs(off_deg)), len(said) >= _MANY_LEGS
        one_way_deg = max(np.quantile(off_deg, 0.25), -np.quantile(off_deg, 0.75))
        typical_deg = np.median(abs(np.angle(its["said"] / its["made"], deg=True)))
        cause = f"courses are typically {typical_deg:.0f} degrees from what the positions show"
        if straight_deg > _OFF_DEG and (can_tell or are_many):
            for mistake, mend in _MISTAKES.items():
                left_deg = abs(np.angle(mend(said) / made, deg=True))
                if 3 * np.quantile(left_deg, 0.5 if can_tell else 0.7) < straight_deg:
                    raise SourceError(f"the {cause}. {mistake}{self._way_out}")
        cure = "A course is in degrees, towards, from true north. Are lon and lat swapped?"
        is_biased = one_way_deg > _OFF_DEG * (1 if len(said) >= 5 * _MANY_LEGS else 2)
        if is_biased or (can_tell and (typical_deg > 45 or straight_deg > 3 * _OFF_DEG)):
            raise SourceError(f"the {cause}. {cure}{self._way_out}")

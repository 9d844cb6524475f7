"""The craft's own position, motion and heading, from the best source of each, over the last while.

Places and velocities are complex numbers: east, plus north times j.
"""

import cmath
import math
from collections import Counter, deque
from dataclasses import dataclass
from typing import Any

import numpy as np
import pynmea2
import pyproj

from wakemap.area import KNOT_M_S
from wakemap.readers import ais
from wakemap.readers.reports import Skip, velocity

GEOD = pyproj.Geod(ellps="WGS84")
UNITS_M = {"N": 1852.0, "K": 1000.0, "S": 1609.344}
FRESH_S = 10.0
"""The craft's own position, motion and heading are used for this long."""
OWN_SENTENCES = ("RMC", "GGA", "GNS", "GLL", "VTG", "HDT", "THS", "HDG", "HDM", "VHW", "OSD", "ZDA")
NO_OWN = "radar target without the craft's own "
CONTRADICTED = "the craft's own course and positions disagree"
_GONE_S = 60.0
_AGREE_M = 200.0
_FASTEST_M_S = 30.0
_AGREE_DEG = 10.0
_RANKS = {"HDT": 0, "THS": 0, "RMC": 1, "VTG": 1, "OSD": 2, "VDO": 3, "HDG": 4, "HDM": 5, "VHW": 6}
"""Of the sources of heading and of motion, best first: gyros and GNSS, what repeats them, then
magnetic compasses and speed logs."""
_AUTOPILOT = 7
"""Its heading is a compass's."""
_QUADRANTS = ("NE", "NW", "SE", "SW")
_MAX_READINGS = 512
_MAX_POSITIONS = 100_000
_ALIKE = {"heading": 0.25, "motion": 0.05}
"""In degrees and m/s. Within this the latest reading stands, so that jitter moves no row."""
_ALIKE_M = 5.0
_TURNED = {"heading": 3.0, "motion": 1.0}
"""A reading is too old once a turn would have changed it by this much."""
_MISS_M, _MISS_SHARE = 30.0, 0.15
_STEP_MISS_M = 20.0
"""The most that one step adds to a leg's miss: a fix may jump, and sparse fixes cut corners."""

Position = tuple[float, float, float]
"""Time, longitude and latitude."""


class THS(pynmea2.TalkerSentence):
    """True heading and status. pynmea2 knows a sentence by its class."""

    fields = (("Heading", "heading", float), ("Mode", "mode"))


def number(value: Any, side: str = "") -> float:
    """NaN for an empty field, and for a malformed one, which pynmea2 leaves as a string."""
    try:
        return float(value) * (-1 if side == "W" else 1)
    except (TypeError, ValueError):
        return math.nan


def _rank(source: str) -> tuple[int, bool]:
    return _RANKS.get(source[2:], _AUTOPILOT), source[0] != "G"


def has_fix(own: Any) -> bool:
    """Not pynmea2's `is_valid`, which takes a receiver without an integrity check for void."""
    match own.sentence_type:
        case "RMC":
            return own.status == "A" and own.mode_indicator != "N"
        case "GNS":
            return bool(own.mode_indicator.strip("N"))
    return own.sentence_type in ("GGA", "GLL") and own.is_valid


def _moved_m(start: tuple[float, float], end: tuple[float, float]) -> complex:
    course_deg, _, apart_m = GEOD.inv(*start, *end)
    return complex(*velocity(apart_m, course_deg))


@dataclass(slots=True)
class _Leg:
    """Holds one source's velocities against the positions, while the craft runs steadily."""

    t: float
    place: tuple[float, float]
    said: complex
    run_m: float = 0.0
    miss_m: complex = 0j
    lasted_s: float = 0.0

    def agrees(self, t: float, place: tuple[float, float], said: complex) -> bool | None:
        """None until the leg is long enough to tell. The next then begins."""
        dt, mean = t - self.t, (said + self.said) / 2
        if 0 <= dt < 1:
            return None
        if 0 < dt <= _GONE_S and abs(said - self.said) <= 0.3 + 0.2 * abs(mean):
            miss_m = (made_m := _moved_m(self.place, place)) - mean * dt
            run_m = max(abs(made_m), abs(mean) * dt)
            weight = 1 / max(1, abs(miss_m) / _STEP_MISS_M, run_m * _MISS_SHARE / _STEP_MISS_M)
            self.miss_m += miss_m * weight
            self.run_m += run_m * weight
            self.lasted_s += dt
        self.t, self.place, self.said = t, place, said
        wrong = abs(self.miss_m) > _MISS_M
        if not (wrong or self.run_m * _MISS_SHARE > _MISS_M or self.lasted_s > _GONE_S):
            return None
        self.run_m, self.miss_m, self.lasted_s = 0.0, 0j, 0.0
        return not wrong


class Craft:
    """`first_legs` says whose motion the positions bore out at first. A log is read again with
    it, so that a wrong source places no target before that shows."""

    def __init__(self, first_legs: dict[str, bool] | None = None) -> None:
        self.notes: dict[str, str] = {}
        self.positions: deque[Position] = deque(maxlen=_MAX_POSITIONS)
        """One a second at most, until they are taken."""
        self.sweeps: Counter[object] = Counter()
        """Each target's reports at the time of the last fix. Without a clock, they show its age."""
        self._own: dict[str, deque[tuple[float, Any]]] = {}
        self._past: dict[tuple[str, float], Any] = {}
        """Answers since the last reading: a sweep's targets share their time."""
        self._fixed_by, self._listed_t = "", math.nan
        self._told_by: dict[str, str] = {}
        """The source of the heading, and of the motion."""
        self._doubted: set[str] = set()
        self._variation_deg = math.nan
        self._legs: dict[str, _Leg] = {}
        self._first_legs = {} if first_legs is None else first_legs
        self._contradicted = {source for source, right in self._first_legs.items() if not right}

    def latest(self, what: str) -> tuple[float, Any]:
        return self._own[what][-1] if what in self._own else (math.nan, math.nan)

    @property
    def located(self) -> bool:
        return "position" in self._own

    def locate(self, t: float, lon: float, lat: float, source: str) -> None:
        """A GNSS receiver is believed over any other source, and else the first."""
        if not ais.is_position(lon, lat):
            return
        if self.located and source != self._fixed_by:
            last_t, last = self.latest("position")
            apart_m, best = GEOD.inv(lon, lat, *last)[2], self._fixed_by
            if source[0] == "G" != best[0] or abs(t - last_t) > _GONE_S:
                self._fixed_by = source
            if apart_m > _AGREE_M + _FASTEST_M_S * abs(t - last_t):
                self.notes["position"] = (
                    f"The craft's own positions disagree: {source} is {apart_m:,.0f} m from "
                    f"{best}. Radar targets are placed by {self._fixed_by}."
                )
                self._doubted.add(best if self._fixed_by == source else source)
            if source != self._fixed_by and source in self._doubted:
                return
        self._fixed_by = self._fixed_by or source
        self._keep("position", t, (lon, lat))
        self.sweeps.clear()
        if math.isfinite(t) and not abs(t - self._listed_t) < 0.999:
            self._listed_t = t
            self.positions.append((t, lon, lat))

    def forget(self, source: str) -> None:
        """It may have been another vehicle's."""
        for what in [what for what, by in self._told_by.items() if by == source]:
            del self._own[what], self._told_by[what]
        if self._fixed_by == source:
            del self._own["position"]
            self._fixed_by, self._listed_t = "", math.nan
            self.positions.clear()
        self._legs.pop(source, None)
        self._past.clear()

    def move(self, t: float, speed_kn: float, course_deg: float, source: str) -> None:
        """Some write a course from -180 to 180, and some -1 for none."""
        if 0 <= speed_kn < 0.05:
            said = 0j
        elif ais.is_speed(speed_kn) and -360 <= course_deg <= 360 and course_deg != -1:
            said = complex(*velocity(speed_kn * KNOT_M_S, course_deg))
        else:
            return
        self._judge(t, said, source)
        if source not in self._contradicted:
            self._believe("motion", t, said, source)

    def _judge(self, t: float, said: complex, source: str) -> None:
        fixed_t, place = self.latest("position")
        if not abs(t - fixed_t) <= 2:
            return
        if source not in self._legs:
            self._legs[source] = _Leg(fixed_t, place, said)
        if (right := self._legs[source].agrees(fixed_t, place, said)) is None:
            return
        self._first_legs.setdefault(source, right)
        (self._contradicted.discard if right else self._contradicted.add)(source)
        if not right and self._told_by.get("motion") == source:
            del self._own["motion"], self._told_by["motion"]

    def head(self, t: float, heading_deg: float, source: str) -> None:
        """One that a better source has shown to be wrong is not used when that falls silent."""
        if not 0 <= heading_deg <= 360:
            return
        (last_t, last_deg), other = self.latest("heading"), self._told_by.get("heading")
        if other and other != source and abs(t - last_t) <= 1:
            best, worse = sorted((other, source), key=_rank)
            if (apart_deg := abs((heading_deg - last_deg + 180) % 360 - 180)) > _AGREE_DEG:
                self._doubted.add(f"heading of {worse}")
                self.notes.setdefault(
                    "heading",
                    f"The craft's own headings disagree: {worse} is {apart_deg:.0f} degrees from "
                    f"{best}, which is used.",
                )
            else:
                self._doubted.discard(f"heading of {worse}")
        if f"heading of {source}" not in self._doubted:
            self._believe("heading", t, heading_deg, source)

    def _believe(self, what: str, t: float, value: Any, source: str) -> None:
        """The best source holds while it is fresh. Of equals, the first heard."""
        other = self._told_by.get(what, source)
        stale = not abs(t - self.latest(what)[0]) <= FRESH_S
        if other == source or stale or _rank(source) < _rank(other):
            if other != source:
                del self._own[what]
            self._told_by[what] = source
            self._keep(what, t, value)

    def _keep(self, what: str, t: float, value: Any) -> None:
        self._past.clear()
        if not t >= self.latest(what)[0]:
            self._own[what] = deque(maxlen=_MAX_READINGS)
        (readings := self._own[what]).append((t, value))
        while readings[0][0] < t - FRESH_S:
            readings.popleft()

    def observe(self, t: float, own: Any) -> None:
        """Takes what it can from one of `OWN_SENTENCES`."""
        kind, source = own.sentence_type, own.talker + own.sentence_type
        # pynmea2 gives 0 degrees for an empty field.
        if has_fix(own) and own.lat and own.lon and own.lat_dir + own.lon_dir in _QUADRANTS:
            self.locate(t, own.longitude, own.latitude, source)
            if kind == "RMC":
                self.move(t, number(own.spd_over_grnd), number(own.true_course), source)
                self._vary(number(own.mag_variation, own.mag_var_dir))
        elif kind == "VTG" and own.faa_mode != "N":
            self.move(t, number(own.spd_over_grnd_kts), number(own.true_track), source)
        elif kind == "HDT" or (kind == "THS" and own.mode in ("A", "E", "M")):
            self.head(t, number(own.heading), source)
        elif kind == "OSD":
            self.head(t, number(own.heading) if own.status == "A" else math.nan, source)
            if {own.course_true, own.speed_ref} <= set("BPR"):  # Over the ground, not the water.
                speed_kn = number(own.speed) * UNITS_M.get(own.speed_unit, math.nan) / 1852
                self.move(t, speed_kn, number(own.course), source)
        elif kind in ("HDG", "HDM", "VHW"):
            magnetic_deg = number(own.heading_magnetic if kind == "VHW" else own.heading)
            if kind == "HDG":
                self._vary(number(own.variation, own.var_dir))
                magnetic_deg += number(own.deviation or 0, own.dev_dir)
            true_deg = number(own.heading_true) if kind == "VHW" else math.nan
            if math.isnan(true_deg):
                self.head(t, (magnetic_deg + self._variation_deg) % 360, source)
            elif true_deg or magnetic_deg:  # A speed log without a compass fills both with 0.
                self.head(t, true_deg, source)

    def _vary(self, variation_deg: float) -> None:
        if abs(variation_deg) <= 180:
            self._variation_deg = variation_deg

    def at(self, t: float, what: str) -> Any:
        """The heading or the motion: a radar may give a target seconds after it saw it."""
        if what == "motion" and self._contradicted and not self._is_fresh(t, what):
            raise Skip(
                CONTRADICTED,
                f"The course or speed in {min(self._contradicted)} is not what the craft's own "
                "positions show, so targets with relative vectors are skipped. Mend that source, "
                "or set the radar to true vectors.",
            )
        last_t, last = self._fresh(t, what)
        if 0 <= t - last_t <= 1 or self._own[what][0][0] == last_t:
            return last
        if (what, t) not in self._past:
            self._past[what, t] = self._interpolated(t, what)
        return self._past[what, t]

    def _interpolated(self, t: float, what: str) -> Any:
        last_t, last = self.latest(what)
        stamps, values = map(np.array, zip(*self._own[what], strict=True))
        if what == "heading":
            values = np.unwrap(values[::-1], period=360)[::-1]
        # Readings that came between two of the clock's share a stamp, and are spread over its step.
        first, end = np.searchsorted(stamps, stamps), np.searchsorted(stamps, stamps, "right")
        step_s = np.r_[stamps, last_t][end] - stamps
        times = stamps + step_s * (np.arange(len(stamps)) - first) / (end - first)
        if t > last_t:
            earlier = max(int(np.searchsorted(times, last_t - 1, "right")) - 1, 0)
            rate = abs(last - values[earlier]) / (last_t - times[earlier])
            if rate * (t - last_t - 1) > _TURNED[what]:
                raise Skip(NO_OWN + what)
        then = np.interp(t, times, values)
        return then if abs(then - last) > _ALIKE[what] else last

    def position(self, t: float) -> tuple[float, float]:
        """Carried from the last fix, or from a nearer one if the craft has turned since."""
        if ("position", t) not in self._past:
            self._past["position", t] = self._position(t)
        return self._past["position", t]

    def _position(self, t: float) -> tuple[float, float]:
        fixed_t, last = self._fresh(t, "position")
        place = self._carried(last, t - fixed_t, self._making(t, fixed_t))
        if t < fixed_t:
            near_t, near = min(self._own["position"], key=lambda fix: abs(fix[0] - t))
            then = self._carried(near, t - near_t, self._making(t, near_t))
            return then if abs(_moved_m(place, then)) > _ALIKE_M else place
        return place

    def _making(self, t: float, fixed_t: float) -> complex:
        """The velocity that carries a fix: as said, or else as the last fixes show."""
        if t != fixed_t and self._is_fresh(t, "motion"):
            return self.latest("motion")[1]
        (first_t, first), (last_t, last) = self._own["position"][0], self.latest("position")
        if t == fixed_t or last_t - first_t < 1:
            return 0j
        made = _moved_m(first, last) / (last_t - first_t)
        return made if abs(made * (t - fixed_t)) > _ALIKE_M else 0j

    @staticmethod
    def _carried(place: tuple[float, float], for_s: float, making: complex) -> tuple[float, float]:
        return GEOD.fwd(*place, 90 - math.degrees(cmath.phase(making)), abs(making) * for_s)[:2]

    def _is_fresh(self, t: float, what: str) -> bool:
        return abs(t - self.latest(what)[0]) <= FRESH_S

    def _fresh(self, t: float, what: str) -> tuple[float, Any]:
        if not self._is_fresh(t, what):
            raise Skip(NO_OWN + what)
        return self.latest(what)

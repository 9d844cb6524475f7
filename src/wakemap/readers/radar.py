"""Radar targets (`TTM`). They are given from the radar, so they need the craft's own motion."""

import math
from collections import Counter
from typing import Any

import pynmea2
import pyproj

from wakemap.area import KNOT_M_S
from wakemap.readers import ais
from wakemap.readers.reports import NOT_A_VESSEL, track_number, velocity

_GEOD = pyproj.Geod(ellps="WGS84")
_UNITS_M = {"N": 1852.0, "K": 1000.0, "S": 1609.344}
_FRESH_S = 10.0
"""The craft's own position, motion and heading are used for this long."""
_SWEEP_S = 2.5  # At 24 turns a minute.
_GONE_S = 60.0
_AGREE_M = 200.0
_FASTEST_M_S = 30.0
_AGREE_DEG = 10.0
_RANKS = {"HDT": 0, "THS": 0, "RMC": 1, "VTG": 1, "OSD": 2, "VDO": 3, "HDG": 4, "HDM": 5, "VHW": 6}
"""Of the sources of heading and of motion, best first: gyros and GNSS, what repeats them, then
magnetic compasses and speed logs."""
_MAX_TARGETS = 4096
OWN_SENTENCES = ("RMC", "GGA", "GNS", "GLL", "VTG", "HDT", "THS", "HDG", "HDM", "VHW", "OSD", "ZDA")
NO_OWN = "radar target without the craft's own "
_QUADRANTS = ("NE", "NW", "SE", "SW")

Row = tuple[float, float, float, float, float, int, int]
"""Time, longitude, latitude, vx, vy, track, and a mark by which other craft know an AIS report.
A mark of 0 is for a row that they cannot have."""


class Skip(Exception):
    """This sentence gives no measurement, for the reason that it carries. A warning may follow."""


class THS(pynmea2.TalkerSentence):
    """True heading and status. pynmea2 knows a sentence by its class."""

    fields = (("Heading", "heading", float), ("Mode", "mode"))


def _number(value: Any, side: str = "") -> float:
    """NaN for an empty field, and for a malformed one, which pynmea2 leaves as a string."""
    try:
        return float(value) * (-1 if side == "W" else 1)
    except (TypeError, ValueError):
        return math.nan


def _rank(source: str) -> tuple[int, bool]:
    return _RANKS[source[2:]], source[0] != "G"


def has_fix(own: Any) -> bool:
    """Not pynmea2's `is_valid`, which takes a receiver without an integrity check for void."""
    match own.sentence_type:
        case "RMC":
            return own.status == "A" and own.mode_indicator != "N"
        case "GNS":
            return bool(own.mode_indicator.strip("N"))
    return own.sentence_type in ("GGA", "GLL") and own.is_valid


class Radar:
    """Follows the craft from its own sentences, or stands `at` a fixed longitude and latitude."""

    def __init__(
        self, name: str = "", at: tuple[float, float] | None = None, reference: str | None = None
    ) -> None:
        self.notes: dict[str, str] = {}
        self._name = name
        self._at = at
        self._reference = (reference or " ")[0].upper()
        self._own: dict[str, tuple[float, Any]] = {}
        self._fixed_by = ""
        self._told_by: dict[str, str] = {}
        """The source of the heading, and of the motion."""
        self._doubted: set[str] = set()
        self._variation_deg = math.nan
        self._sweeps: Counter[tuple[str, int]] = Counter()
        """Each target's reports at the time of the last fix. Without a clock, they show its age."""
        self._lives: dict[tuple[str, int], int] = {}

    @property
    def located(self) -> bool:
        return "position" in self._own

    def locate(self, t: float, lon: float, lat: float, source: str) -> None:
        """A GNSS receiver is believed over any other source, and else the first."""
        if not ais.is_position(lon, lat):
            return
        if self.located and source != self._fixed_by:
            last_t, last = self._own["position"]
            apart_m, best = _GEOD.inv(lon, lat, *last)[2], self._fixed_by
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
        self._own["position"] = t, (lon, lat)
        self._sweeps.clear()

    def move(self, t: float, speed_kn: float, course_deg: float, source: str) -> None:
        if 0 <= speed_kn < 0.05:
            self._believe("motion", t, (0.0, 0.0), source)
        elif ais.is_speed(speed_kn) and 0 <= course_deg <= 360:
            self._believe("motion", t, velocity(speed_kn * KNOT_M_S, course_deg), source)

    def head(self, t: float, heading_deg: float, source: str) -> None:
        """One that a better source has shown to be wrong is not used when that falls silent."""
        if not 0 <= heading_deg <= 360:
            return
        last_t, last_deg = self._own.get("heading", (math.nan, math.nan))
        apart_deg, other = (
            abs((heading_deg - last_deg + 180) % 360 - 180),
            self._told_by.get("heading"),
        )
        if other and other != source and abs(t - last_t) <= 1:
            best, worse = sorted((other, source), key=_rank)
            if apart_deg > _AGREE_DEG:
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
        stale = not abs(t - self._own.get(what, (t,))[0]) <= _FRESH_S
        if other == source or stale or _rank(source) < _rank(other):
            self._own[what], self._told_by[what] = (t, value), source

    def observe(self, t: float, own: Any) -> None:
        """Takes what it can from one of `OWN_SENTENCES`."""
        kind, source = own.sentence_type, own.talker + own.sentence_type
        # pynmea2 gives 0 degrees for an empty field.
        if has_fix(own) and own.lat and own.lon and own.lat_dir + own.lon_dir in _QUADRANTS:
            self.locate(t, own.longitude, own.latitude, source)
            if kind == "RMC":
                self.move(t, _number(own.spd_over_grnd), _number(own.true_course), source)
                self._vary(_number(own.mag_variation, own.mag_var_dir))
        elif kind == "VTG" and own.faa_mode != "N":
            self.move(t, _number(own.spd_over_grnd_kts), _number(own.true_track), source)
        elif kind == "HDT" or (kind == "THS" and own.mode in ("A", "E", "M")):
            self.head(t, _number(own.heading), source)
        elif kind == "OSD":
            self.head(t, _number(own.heading) if own.status == "A" else math.nan, source)
            if {own.course_true, own.speed_ref} <= set("BPR"):  # Over the ground, not the water.
                speed_kn = _number(own.speed) * _UNITS_M.get(own.speed_unit, math.nan) / 1852
                self.move(t, speed_kn, _number(own.course), source)
        elif kind in ("HDG", "HDM", "VHW"):
            magnetic_deg = _number(own.heading_magnetic if kind == "VHW" else own.heading)
            if kind == "HDG":
                self._vary(_number(own.variation, own.var_dir))
                magnetic_deg += _number(own.deviation or 0, own.dev_dir)
            true_deg = _number(own.heading_true) if kind == "VHW" else math.nan
            if math.isnan(true_deg):
                self.head(t, (magnetic_deg + self._variation_deg) % 360, source)
            elif true_deg or magnetic_deg:  # A speed log without a compass fills both with 0.
                self.head(t, true_deg, source)

    def _vary(self, variation_deg: float) -> None:
        if abs(variation_deg) <= 180:
            self._variation_deg = variation_deg

    def target(self, t: float, ttm: pynmea2.TTM) -> Row:
        if not isinstance(ttm.target_number, int):
            raise Skip("damaged line")
        key = (ttm.talker, ttm.target_number % _MAX_TARGETS)
        if ttm.status != "T":
            # The radar will give this number to another target.
            if len(self._lives) >= _MAX_TARGETS:
                self._lives.clear()
            self._lives[key] = self._lives.get(key, 0) + 1
            raise Skip("radar target not tracked")
        if ttm.reference == "R":
            raise Skip(NOT_A_VESSEL)
        if (unit_m := _UNITS_M.get(ttm.dist_unit)) is None:
            raise Skip("radar target without units")
        distance, bearing = _number(ttm.distance), _number(ttm.bearing)
        speed, course = _number(ttm.speed), _number(ttm.cog)
        bearing_from, course_from = (
            r.strip() or self._reference for r in (ttm.brg_ref, ttm.cog_unit)
        )
        if not (0 <= distance < 1000 and 0 <= bearing <= 360):
            raise Skip(ais.NO_POSITION)
        if not 0 <= speed < math.inf:
            raise Skip(ais.NO_SPEED)
        if not 0 <= course <= 360:
            raise Skip(ais.NO_COURSE)
        if not {bearing_from, course_from} <= {"T", "R"}:
            raise Skip("radar target without a reference, T or R (give --radar-reference true)")
        if bearing_from == course_from == "R":
            raise Skip("radar course may be from north or from the bow (set true vectors)")

        if self._at is None and t == self._own.get("position", (math.nan,))[0]:
            self._sweeps[key] += 1
            if self._sweeps[key] > _FRESH_S / _SWEEP_S:
                raise Skip(NO_OWN + "position")

        if bearing_from == "R":
            bearing += self._fresh(t, "heading")[1]
        vx, vy = velocity(speed * unit_m / 3600, course)
        if course_from == "R" and self._at is None:
            own_vx, own_vy = self._fresh(t, "motion")[1]
            vx, vy = vx + own_vx, vy + own_vy
        lon, lat, _ = _GEOD.fwd(*self._position(t), bearing, distance * unit_m)
        return t, lon, lat, vx, vy, track_number(f"{self._name} {key} {self._lives.get(key, 0)}"), 0

    def _position(self, t: float) -> tuple[float, float]:
        if self._at is not None:
            return self._at
        fixed_t, (lon, lat) = self._fresh(t, "position")
        moved_t, (vx, vy) = self._own.get("motion", (t, (0, 0)))
        run_m = math.hypot(vx, vy) * (t - fixed_t) if abs(t - moved_t) <= _FRESH_S else 0
        return _GEOD.fwd(lon, lat, math.degrees(math.atan2(vx, vy)), run_m)[:2]

    def _fresh(self, t: float, what: str) -> tuple[float, Any]:
        if what not in self._own or not abs(t - self._own[what][0]) <= _FRESH_S:
            raise Skip(NO_OWN + what)
        return self._own[what]

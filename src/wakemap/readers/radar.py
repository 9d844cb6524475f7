"""Radar targets (`TTM`). They are given from the radar, so they need the craft's own motion."""

import math
from collections import OrderedDict

import pynmea2

from wakemap.readers import ais
from wakemap.readers.own import CONTRADICTED, FRESH_S, GEOD, NO_OWN, UNITS_M, Craft, number
from wakemap.readers.reports import NOT_A_VESSEL, Skip, track_number, velocity

_SWEEP_S = 2.5  # At 24 turns a minute.
_MAX_TARGETS = 4096
_NOT_THE_RADARS = ais.NO_POSITION, ais.NO_SPEED, ais.NO_COURSE, NO_OWN + "position"
"""Faults of one target; and the lack of a fix, without which no disc is watched anyway."""
_AWAITED = {NO_OWN + "heading": "heading", NO_OWN + "motion": "motion", CONTRADICTED: "motion"}

Row = tuple[float, float, float, float, float, int, bool]
"""Time, longitude, latitude, vx, vy, track, and whether it is an AIS report."""


class Radar:
    """Moves with its `craft`, or stands `at` a fixed longitude and latitude."""

    def __init__(
        self,
        name: str = "",
        at: tuple[float, float] | None = None,
        reference: str | None = None,
        craft: Craft | None = None,
    ) -> None:
        self.craft = craft or Craft()
        self._unread: tuple[float, str] | None = None
        """When a target could not be placed, and which reading of the craft's it lacked, if any."""
        self._placed_t = -math.inf
        self._name = name
        self._at = at
        self._reference = (reference or " ")[0].upper()
        self._lives: dict[tuple[str, int], int] = {}
        self._said: OrderedDict[tuple[str, ...], tuple[str, int]] = OrderedDict()
        """The last sentences, each with the talker that said it first, and its track."""
        self._borrowed: dict[tuple[str, int], int] = {}

    @property
    def is_unread(self) -> bool:
        """Whether its targets cannot be placed: until one is, or what they lacked is back."""
        if self._unread is None:
            return False
        t, awaited = self._unread
        return not self.craft.latest(awaited)[0] >= t

    def target(self, t: float, ttm: pynmea2.TTM) -> Row:
        if not isinstance(ttm.target_number, int):
            raise Skip("damaged line")
        key = (ttm.talker, ttm.target_number % _MAX_TARGETS)
        if ttm.status != "T":
            # The radar will give this number to another target.
            if len(self._lives) >= _MAX_TARGETS:
                self._lives.clear()
            self._lives[key] = self._lives.get(key, 0) + 1
            self._borrowed.pop(key, None)
            raise Skip("radar target not tracked")
        if ttm.reference == "R":
            raise Skip(NOT_A_VESSEL)
        try:
            row = self._placed(t, ttm, key)
        except Skip as skip:
            if skip.args[0] not in _NOT_THE_RADARS and abs(t - self._placed_t) > FRESH_S:
                self._unread = t, _AWAITED.get(skip.args[0], "")
            raise
        self._unread, self._placed_t = None, t
        return row

    def _placed(self, t: float, ttm: pynmea2.TTM, key: tuple[str, int]) -> Row:
        if (unit_m := UNITS_M.get(ttm.dist_unit)) is None:
            raise Skip("radar target without units")
        distance, bearing = number(ttm.distance), number(ttm.bearing)
        speed, course = number(ttm.speed), number(ttm.cog)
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

        if self._at is None and t == self.craft.latest("position")[0]:
            self.craft.sweeps[key] += 1
            if self.craft.sweeps[key] > FRESH_S / _SWEEP_S:
                raise Skip(NO_OWN + "position")

        if bearing_from == "R":
            bearing += self.craft.at(t, "heading")
        vx, vy = velocity(speed * unit_m / 3600, course)
        if course_from == "R" and self._at is None:
            own = self.craft.at(t, "motion")
            vx, vy = vx + own.real, vy + own.imag
        lon, lat, _ = GEOD.fwd(*(self._at or self.craft.position(t)), bearing, distance * unit_m)
        return t, lon, lat, vx, vy, self._track(key, tuple(ttm.data)), False

    def _track(self, key: tuple[str, int], fields: tuple[str, ...]) -> int:
        """A plotter may repeat a radar under its own talker. A target of which it has repeated
        every field keeps the radar's track, also where the radar's own sentence is lost."""
        talker, first = self._said.get(fields, (key[0], 0))
        if talker != key[0]:
            if key not in self._borrowed and len(self._borrowed) >= _MAX_TARGETS:
                self._borrowed.clear()
            self._borrowed[key] = first
            return first
        own = track_number(f"{self._name} {key} {self._lives.get(key, 0)}")
        self._said[fields] = talker, (track := self._borrowed.get(key, own))
        if len(self._said) > _MAX_TARGETS:
            self._said.popitem(last=False)
        return track

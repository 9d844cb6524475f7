"""The time in a stream of NMEA sentences, which may hold several clocks, or none.

1. The best clock *leads*, and its readings are the time. Of equals, the first heard leads.
2. Between those readings, the others move the time on by as much as they advance.
3. A clock disagrees if it reads outside two successive readings of the leader.
4. A leader that repeats one time while another clock advances has stopped, and leads no more.
5. Of two clocks that are 1,024 weeks apart, the earlier has had a GPS week rollover.
"""

import math
import time
from dataclasses import dataclass, field
from datetime import time as TimeOfDay
from datetime import timedelta
from enum import IntEnum

from wakemap.batch import LATEST_T
from wakemap.sensors._stations import Stations
from wakemap.sensors._times import SET_AFTER_T

_DAY_S = 86_400
_ROLLOVER_S = 1024 * 7 * _DAY_S
_SLACK_S = 5.0
_TRUSTED_S = 60.0
"""How long a live stream's last time is carried forward."""
_MAX_CLOCKS = 64
_MAX_VESSELS = 100_000
_MACHINE_SET_T = 1_577_836_800
"""2020. Without a battery, a computer boots in 1970 or 2000."""
_NO_TIMES = "The sentences carry no times, so they get this machine's."
_UNSET = (
    " But its clock is unset: set it by NTP or gpsd, or have the receiver send RMC or tag blocks."
)

Rank = IntEnum("Rank", "TAG GNSS RELAYED LOGGER ZDA BASE_STATION OF_DAY RADAR NONE")
"""Best first. `RELAYED` is an `RMC` from a plotter or an instrument."""


@dataclass(slots=True)
class Findings:
    """What a stream has shown of its clocks. A log is read again with them, to hold throughout."""

    leader: str = ""
    rank: Rank = Rank.NONE
    offsets_s: dict[str, float] = field(default_factory=dict)
    rolled_s: dict[str, int] = field(default_factory=dict)
    stopped: set[str] = field(default_factory=set)
    notes: dict[str, str] = field(default_factory=dict)
    stations: Stations = field(default_factory=Stations)

    def after_vote(self, start_t: float | None) -> "Findings":
        """These, or fresh ones if a base station that is wrong has dated the log."""
        leader, note = self.stations.judge(start_t)
        if self.rank != Rank.BASE_STATION or (leader == self.leader and not note):
            return self
        notes = {"stations": note or f"Most base stations agree with {leader}, which is used."}
        return Findings(
            leader, self.rank if leader else Rank.NONE, notes=notes, stations=self.stations
        )


class Clock:
    """Only a `live` stream may fall back on this machine's clock."""

    def __init__(
        self, live: bool = False, start_t: float | None = None, found: Findings | None = None
    ) -> None:
        self.found = found = found or Findings()
        found.offsets_s = {name: s for name, s in found.offsets_s.items() if name in found.notes}
        self._live = live
        self._t = math.nan if start_t is None else start_t
        self._set_at_s = -math.inf
        self._last: dict[str, float] = {}
        self._since_lead: dict[str, float] = {}
        """Each other clock's first reading since the leader advanced."""
        self._seconds: dict[int, tuple[int, float]] = {}
        self._paced = False

    def now(self) -> float:
        """NaN in a log before its first time."""
        if not self._live:
            return self._t
        if (age_s := time.monotonic() - self._set_at_s) <= _TRUSTED_S:
            return self._t + int(age_s)
        self.found.notes["wall"] = _NO_TIMES + _UNSET * (time.time() < _MACHINE_SET_T)
        return time.time()

    def knows(self, name: str) -> bool:
        return name in self._last

    def read(self, name: str, rank: Rank, t: float) -> None:
        found = self.found
        crowded = len(self._last) >= _MAX_CLOCKS and rank == Rank.BASE_STATION
        wrong = name in found.stopped or (name, t) in found.stations.doubted
        if wrong or not SET_AFTER_T < t < LATEST_T or (crowded and name not in self._last):
            return
        self._mend_rollover(name, t + found.rolled_s.get(name, 0))
        as_read, t = t, t + found.rolled_s.get(name, 0)
        # Among many base stations some are wrong, and a live stream has this machine's clock.
        if rank == Rank.BASE_STATION:
            if found.rank <= Rank.LOGGER or (self._live and time.time() > _MACHINE_SET_T):
                return
            if not self._live:
                found.stations.heard(name, as_read)
        if rank < found.rank and not (self._live and rank >= Rank.OF_DAY):
            if abs(t - self._last.get(found.leader, t)) > _SLACK_S:
                found.offsets_s[found.leader] = t - self._last[found.leader]
            found.leader, found.rank = name, rank
        before, self._last[name] = self._last.get(name, math.nan), t
        if name == found.leader:
            self._lead(name, before, t)
        elif found.leader:
            self._follow(name, before, t, tight=self._live or rank == Rank.RADAR)
        self._seconds.clear()

    def nearest(self, of_day: TimeOfDay) -> float:
        """The moment with that time of day which is closest to now."""
        seconds = of_day.hour * 3600 + of_day.minute * 60 + of_day.second + of_day.microsecond / 1e6
        now = self.now()
        return round(now + (seconds - now + _DAY_S / 2) % _DAY_S - _DAY_S / 2, 3)

    def pass_second(self, vessel: int, second: int) -> None:
        """While no clock is read, a vessel's reports show time pass, however its own is set."""
        if self._live or second >= 60 or len(self._seconds) > _MAX_VESSELS:
            return
        if vessel in self._seconds:
            last_second, last_t = self._seconds[vessel]
            if (passed_s := (second - last_second) % 60) > 45:  # An earlier report, heard late.
                return
            self._t, self._paced = max(self._t, last_t + passed_s), True
        elif not (self._paced or self._last) and (ahead_s := (second - self._t) % 60) < 30:
            self._t += ahead_s
        self._seconds[vessel] = second, self._t

    def _lead(self, name: str, before: float, t: float) -> None:
        found = self.found
        if t == before:
            if any(self._last[other] - t0 > _SLACK_S for other, t0 in self._since_lead.items()):
                found.stopped.add(name)
                found.leader, found.rank, found.offsets_s = "", Rank.NONE, {}
                found.notes[name] = f"The time in {name} stands still, so it is not used."
            return
        self._since_lead.pop(name, None)
        for other, first_t in self._since_lead.items() if t > before else ():
            if (by_s := self._last[other] - t) > _SLACK_S or (by_s := first_t - before) < -_SLACK_S:
                # A clock on local time is off by whole quarters of an hour.
                least_s, zone_s = before - first_t, 900 * round(-by_s / 900)
                local = zone_s and least_s <= zone_s <= t - self._last[other]
                found.offsets_s[other] = zone_s if local else least_s
                gap, way = timedelta(seconds=round(abs(by_s))), "ahead of" if by_s > 0 else "behind"
                note = f"The clocks disagree: {other} is about {gap} {way} {name}, which is used."
                found.notes.setdefault(other, note)
            elif other not in found.notes:
                found.offsets_s.pop(other, None)
        self._since_lead.clear()
        self._set(t)

    def _follow(self, name: str, before: float, t: float, tight: bool) -> None:
        offsets_s, now, new = self.found.offsets_s, self.now(), math.isnan(before)
        if name not in self._since_lead and self.found.leader in self._last:
            self._since_lead[name] = t
            if new and abs(t - now) > (_SLACK_S if tight else 60):
                offsets_s.setdefault(name, now - t)
        if name in offsets_s and not (t > before or math.isnan(now)):
            return
        if not (t := t + offsets_s.get(name, 0)) <= now:
            self._set(t)

    def _mend_rollover(self, name: str, t: float) -> None:
        other = self.found.leader
        other_t = self._last.get(other, time.time() if self._live else t)
        if (turns := round((other_t - t) / _ROLLOVER_S)) and (
            abs(other_t - t - turns * _ROLLOVER_S) < _DAY_S
        ):
            behind, by_s = name if turns > 0 else other, abs(turns) * _ROLLOVER_S
            self.found.rolled_s[behind] = self.found.rolled_s.get(behind, 0) + by_s
            self.found.notes[behind] = f"The date in {behind} is mended for a GPS week rollover."
            if turns < 0 and other in self._last:
                self._last[other] += by_s
                self._t += by_s

    def _set(self, t: float) -> None:
        self._t, self._set_at_s = t, time.monotonic()

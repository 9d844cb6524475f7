"""The time in a stream of NMEA sentences, which may hold several clocks, or none.

1. The best clock *leads*, and its readings are the time. Of equals, the first heard leads.
2. Every row's time lies between the leader's readings around it. A log that needs this is read
   again, knowing them. A live stream knows only how long ago the last one came.
3. Between those readings, the others move the time on by as much as they advance. One that would
   break rule 2 has stepped, or was set wrong, and is *tied* to the leader anew.
4. A leader that repeats one time while another clock advances has stopped, and leads no more.
5. Of two clocks that are 1,024 weeks apart, the earlier has had a GPS week rollover.
"""

import math
import time
from array import array
from dataclasses import dataclass, field
from datetime import time as TimeOfDay
from datetime import timedelta
from enum import IntEnum

from wakemap.batch import LATEST_T
from wakemap.readers._stations import Stations
from wakemap.readers._times import SET_AFTER_T

_DAY_S = 86_400
_ROLLOVER_S = 1024 * 7 * _DAY_S
_ZONE_S = 900
"""A clock on local time is off by a multiple of this."""
_SLACK_S = 5.0
_STEP_S = 60.0
"""A clock that moves by more between two readings has stepped, or the stream has a gap."""
_KEPT_S = 60 * _DAY_S
"""A receiver without a fix whose date is this near has kept its time."""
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

Rank = IntEnum("Rank", "TAG GNSS RELAYED LOGGER ZDA BASE_STATION OF_DAY RADAR NONE VOID BLIND")
"""Best first. `RELAYED` is an `RMC` from a plotter or an instrument. `VOID` is a receiver without
a fix: it never leads, since after a restart it may count from any year. `BLIND` is one that gives
no date either, so that nothing shows whether it does."""


@dataclass(slots=True)
class Course:
    """The leader's readings throughout a log."""

    leader: str = ""
    times: "array[float]" = field(default_factory=lambda: array("d"))
    """As they were read, without repeats."""
    others: dict[int, dict[str, float]] = field(default_factory=dict)
    """Before the first and each that ends a gap, by its index: the other clocks' last readings."""


@dataclass(slots=True)
class Findings:
    """What a stream has shown of its clocks. A log is read again with them, to hold throughout."""

    leader: str = ""
    rank: Rank = Rank.NONE
    opener: str = ""
    """The clock that led until the leader was first heard."""
    course: Course = field(default_factory=Course)
    needs_course: bool = False
    """Whether a row's time may have broken rule 2, since the leader's course was not known."""
    only_tags: bool = True
    """Whether all times have come from one kind of tag, whose readings the course cannot change."""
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


def _snapped(most_s: float, within_s: float) -> float:
    """An offset of at most about so much: a zone's, if one is that near."""
    zone_s = _ZONE_S * math.floor((most_s + _SLACK_S) / _ZONE_S)
    return zone_s if most_s - zone_s <= within_s else most_s


class Clock:
    """Only a `live` stream may fall back on this machine's clock."""

    def __init__(
        self, live: bool = False, start_t: float | None = None, found: Findings | None = None
    ) -> None:
        self.found = found = found or Findings()
        self._ahead = found.course
        """From the log's last reading."""
        found.course, found.needs_course = Course(found.leader), False
        self.is_live = live
        self._t = math.nan if start_t is None else start_t
        self._set_at_s = -math.inf
        self._last: dict[str, float] = {}
        self._since_lead: dict[str, float] = {}
        """Each other clock's first reading since the leader advanced."""
        self._void: set[str] = set()
        self._offsets_s: dict[str, float] = {}
        self._seconds: dict[int, tuple[int, float]] = {}
        self._paced = False
        self._retagged_t = math.nan
        """The last time that two tag blocks have given. A slow replay's rows keep it."""

    def now(self) -> float:
        """NaN in a log before its first time."""
        if not self.is_live:
            return self._t
        if (age_s := time.monotonic() - self._set_at_s) <= _TRUSTED_S:
            return self._t + int(age_s) * (self._t != self._retagged_t or age_s > _SLACK_S)
        self.found.notes["wall"] = _NO_TIMES + _UNSET * (time.time() < _MACHINE_SET_T)
        return time.time()

    def read(self, name: str, rank: Rank, t: float) -> None:
        found = self.found
        crowded = len(self._last) >= _MAX_CLOCKS and rank == Rank.BASE_STATION
        wrong = name in found.stopped or (name, t) in found.stations.doubted
        is_set = SET_AFTER_T < t < LATEST_T or (rank >= Rank.VOID and math.isfinite(t))
        if wrong or not is_set or (crowded and name not in self._last):
            return
        if rank >= Rank.VOID:
            self._void.add(name)
        else:
            self._mend_rollover(name, t + found.rolled_s.get(name, 0))
        as_read, t = t, t + found.rolled_s.get(name, 0)
        # Among many base stations some are wrong, and a live stream has this machine's clock.
        if rank == Rank.BASE_STATION:
            opens = name == found.opener and found.leader not in self._last
            if (found.rank <= Rank.LOGGER and not opens) or (
                self.is_live and time.time() > _MACHINE_SET_T
            ):
                return
            if not self.is_live:
                found.stations.heard(name, as_read)
        if rank != Rank.TAG or found.leader not in ("", name):
            found.only_tags = False
        if rank < found.rank and not (self.is_live and rank >= Rank.OF_DAY):
            found.opener, found.leader, found.rank = found.opener or found.leader, name, rank
            found.course = Course("" if name in self._last else name)
        before, self._last[name] = self._last.get(name, math.nan), t
        if name == found.leader:
            self._lead(name, before, t)
        elif found.leader:
            self._follow(name, rank, before, t)
        self._seconds.clear()

    def dismiss(self, name: str, why: str) -> None:
        found = self.found
        found.stopped.add(name)
        if name == found.leader:
            found.leader, found.rank, self._offsets_s = "", Rank.NONE, {}
        found.notes[name] = f"The time in {name} {why}, so it is not used."

    def nearest(self, of_day: TimeOfDay) -> float:
        """The moment with that time of day which is closest to now, or to the leader's next."""
        self.found.only_tags = False
        seconds = of_day.hour * 3600 + of_day.minute * 60 + of_day.second + of_day.microsecond / 1e6
        near = [t for t in (self.now(), self._next_t()) if math.isfinite(t)]
        gaps = [((seconds - t + _DAY_S / 2) % _DAY_S - _DAY_S / 2, t) for t in near]
        return round(sum(min(gaps, key=lambda gap: abs(gap[0]), default=[math.nan])), 3)

    def pass_second(self, vessel: int, second: int) -> None:
        """While no clock is read, a vessel's reports show time pass, however its own is set."""
        if self.is_live or second >= 60 or len(self._seconds) > _MAX_VESSELS:
            return
        if vessel in self._seconds:
            last_second, last_t = self._seconds[vessel]
            if (passed_s := (second - last_second) % 60) > 45:  # An earlier report, heard late.
                return
            self._t, self._paced = max(self._t, last_t + passed_s), True
        elif not (self._paced or self._last) and (ahead_s := (second - self._t) % 60) < 30:
            self._t += ahead_s
        self._seconds[vessel] = second, self._t

    def _knows_course(self) -> bool:
        found = self.found
        return (
            self._ahead.leader == found.course.leader == found.leader and found.rank < Rank.OF_DAY
        )

    def _next_t(self) -> float:
        """The leader's next reading, if it is known to have one."""
        at = len(self.found.course.times)
        if not self._knows_course() or at >= len(self._ahead.times):
            return math.inf
        return self._ahead.times[at] + self.found.rolled_s.get(self.found.leader, 0)

    def _want_course(self) -> None:
        self.found.needs_course |= self.found.rank < Rank.OF_DAY and not self._knows_course()

    def _lead(self, name: str, before: float, t: float) -> None:
        found = self.found
        self._since_lead.pop(name, None)
        if t == before:
            self._retagged_t = t if found.rank == Rank.TAG else math.nan
            if any(self._last[other] - t0 > _SLACK_S for other, t0 in self._others_since_lead()):
                self.dismiss(name, "stands still")
            return
        # A log's first and last rows, and those around a gap, are where clocks go wrong.
        if not self.is_live:
            course = found.course
            if not abs(t - before) <= _SLACK_S:
                others = {o: its for o, its in self._last.items() if o != name}
                if others and (not course.times or self._since_lead):
                    course.others[len(course.times)] = others
                if (others and math.isnan(before)) or abs(t - before) > _STEP_S:
                    self._want_course()
            course.times.append(t - found.rolled_s.get(name, 0))
        for other, first_t in self._others_since_lead() if t > before else ():
            if (by_s := self._last[other] - t) > _SLACK_S or (by_s := first_t - before) < -_SLACK_S:
                gap, way = timedelta(seconds=round(abs(by_s))), "ahead of" if by_s > 0 else "behind"
                note = f"The clocks disagree: {other} is about {gap} {way} {name}, which is used."
                found.notes.setdefault(other, note)
                self._want_course()
        self._since_lead.clear()
        # Tag blocks may truly go back and forth: satellites deliver late.
        returns = 0 <= self._next_t() - self._t <= _STEP_S and found.rank != Rank.TAG
        if returns and abs(t - self._t) > _DAY_S / 2:  # As when the date turns a second late.
            self._last[name] = before
            return
        for other, last_t in self._last.items() if not t < before else ():
            if other != name and last_t + self._offsets_s.get(other, 0) > t + _SLACK_S:
                self._offsets_s[other] = _snapped(t - last_t, _SLACK_S)  # It has run ahead.
        self._set(t)

    def _others_since_lead(self) -> list[tuple[str, float]]:
        """Nobody expects a receiver without a fix to agree."""
        return [(name, t) for name, t in self._since_lead.items() if name not in self._void]

    def _follow(self, name: str, rank: Rank, before: float, t: float) -> None:
        offset_s, next_t = self._offsets_s.get(name, 0.0), self._next_t()
        age_s = time.monotonic() - self._set_at_s if self.is_live else 0.0
        now = self._t + int(age_s)
        if self.found.leader in self._last:
            self._since_lead.setdefault(name, t)
        if t == before:
            return
        if next_t < now - _STEP_S and abs(t + offset_s - next_t) <= _STEP_S:
            self._set(t + offset_s)  # The leader is about to go back too.
            return
        earliest = self._t - _SLACK_S
        latest = next_t + _SLACK_S if next_t >= earliest or math.isnan(now) else math.inf
        if self.is_live:
            latest = now + _STEP_S
        if math.isnan(before) and (self.is_live or rank == Rank.RADAR):
            latest = min(latest, now + _SLACK_S)
        elif latest == math.inf and rank == Rank.VOID:
            latest = now + _KEPT_S
        elif latest == math.inf and (rank == Rank.BLIND or math.isnan(before)):
            latest = now + _STEP_S
        moved_s = t + offset_s - now
        if not -_SLACK_S <= moved_s <= min(_STEP_S, latest - now):
            self._want_course()
            tied = (
                s
                for s in self._ties(name, rank, t, now, latest)
                if not (t + s < earliest or t + s > latest)
            )
            if math.isnan(offset_s := next(tied, now - t)):
                return
            self._offsets_s[name] = offset_s
        if not t + offset_s <= now:
            self._set(t + offset_s)
        elif age_s > _TRUSTED_S / 2:  # It confirms the time that is carried forward.
            self._t, self._set_at_s = now, self._set_at_s + int(age_s)

    def _ties(self, name: str, rank: Rank, t: float, now: float, latest: float) -> list[float]:
        """The offsets from the leader that a clock may have after a step or a gap, best first."""
        if rank == Rank.BLIND:
            return []
        had_s, next_t = self._offsets_s.get(name, 0.0), self._next_t()
        last_t = self._ahead.others.get(len(self.found.course.times), {}).get(name, math.nan)
        # A logger stamps the leader's own line, and a void sentence comes just before the fix.
        within_s = _SLACK_S if rank in (Rank.LOGGER, Rank.VOID) else _STEP_S
        back = [_snapped(next_t - last_t, within_s)] if math.isfinite(next_t - last_t) else []
        if rank == Rank.VOID:
            kept = abs(t - now) <= _KEPT_S or abs(t - next_t) <= _KEPT_S
            return [0.0] * kept + back
        usual = [had_s, 0.0] if latest < math.inf else [had_s]
        if math.isfinite(now):
            zone_s = _ZONE_S * math.ceil((now - _SLACK_S - t) / _ZONE_S)
            # It may go on in another zone. But a gap may also be of whole quarters of an hour.
            if t + zone_s <= now + _STEP_S:
                usual.insert(len(usual) * bool(zone_s), zone_s)
        wrong = name in self.found.notes and math.isnan(now)
        return back + usual if rank == Rank.LOGGER or wrong else usual + back

    def _mend_rollover(self, name: str, t: float) -> None:
        other = self.found.leader
        other_t = self._last.get(other, time.time() if self.is_live else t)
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

"""NMEA 0183, line by line: AIS `VDM`, radar `TTM`, and the sentences that tell time and place."""

import math
import re
import time
from collections import Counter, OrderedDict
from collections.abc import Hashable, Sequence
from contextlib import suppress
from datetime import UTC, date, datetime, timedelta
from datetime import time as TimeOfDay
from typing import Any

import numpy as np
import pynmea2
from pyais.exceptions import AISBaseException
from pyais.messages import AISSentence, GatehouseSentence
from pyais.util import checksum

from wakemap.area import KNOT_M_S
from wakemap.readers import _positions, _times, ais
from wakemap.readers._clock import Clock, Rank
from wakemap.readers.echoes import Echoes
from wakemap.readers.options import FileOptions
from wakemap.readers.own import NO_OWN, OWN_SENTENCES, has_fix, number
from wakemap.readers.radar import Radar, Row
from wakemap.readers.reports import (
    NOT_A_VESSEL,
    REPEATED,
    Reports,
    Skip,
    Skipped,
    SourceError,
    velocity,
)
from wakemap.readers.skew import Skew
from wakemap.readers.steps import Seconds

MAX_LINE = 1024
"""Of text without a sentence, and on each side of one."""
NO_TIME = "no time known"
SENTENCE = re.compile(r'[!$]([A-Z][A-Z0-9]{3,7},[ "#%-)+-~]*)\*([0-9A-Fa-f]{2})')
"""Its body is printable ASCII but for `!`, `$` and `*`."""

DAMAGED = "damaged line"
WRONG_LENGTH = "wrong length for its type"
_INCOMPLETE = "part of a message"
NO_REPORT = "not a position report"
_POSITION_BITS = {1: 168, 2: 168, 3: 168, 18: 168, 19: 312, 27: 96}
_OTHER_STATIONS = (4, 9, 21, 28)
_NOT_TTM = {"TLL": "has no speed or course", "TTD": "is not read"}
_OF_RADAR = ("TTM", "RSD", "OSD")
_SPARE_BITS = 24
_TAG_TIME = re.compile(r"[\\,]c:(\d{9,10}(?:\.\d+)?|\d{13})[,*\\]")
_TAG_STATION = re.compile(r"[\\,]s:([^,*\\]+)")
_RXTIME = re.compile(r'"rxtime": ?"([^"]*)"')
_JSON = re.compile(r"\{.*")
_TELLS_TIME = re.compile(r"..VD[MO](,[^,]*){4},[4;]")
_CUT_SHORT = re.compile(r"[!$][A-Z]{2}")
_ARMOURED = re.compile(rb"[0-W`-w]+")
_MAX_UNFINISHED = 64
_PARTS_WITHIN_S = 10.0
_STATIONS_AGREE_S, _DISPUTES_TO_REFUSE = 300.0, 10


def logged_time(line: str) -> str:
    return _times.find(SENTENCE.sub(" ", line[:MAX_LINE]))


class Heard:
    """The reports of the last while, by which a second copy is known, and a vessel's echo."""

    LIMIT = 100_000

    def __init__(self, own: set[int] | None = None, seconds: Seconds | None = None) -> None:
        self.echoes, self.seconds, self.since_s = Echoes(), seconds or Seconds(), time.monotonic()
        self.own = set() if own is None else own
        """The MMSIs in `VDO`. A second receiver hears them as it does any other."""
        self.disputes = Counter[tuple[object, ...]]()
        """The reports of a log that two stations date apart, by both and about how far."""
        self._seen: OrderedDict[int, tuple[float, str, object, float]] = OrderedDict()
        self.skew = Skew()

    def check(
        self, report: Hashable, t: float, dated: bool, clock: Clock, station: str = ""
    ) -> None:
        """A `dated` report names its own second, so a true new one differs for a minute. The
        `station` that heard it is given for a vessel under way, which never repeats one.

        Two senders' clocks may differ, so their copies are compared by when they came."""
        key, now_s = hash(report), time.monotonic()
        last_t, by, its_clock, came_s = self._seen.get(key, (math.inf, station, clock, 0.0))
        apart_s = abs(t - last_t) if its_clock is clock else min(abs(t - last_t), now_s - came_s)
        if apart_s <= (30.0 if dated else 1.0):
            raise Skip(REPEATED)
        if dated and by != station:
            gap = timedelta(seconds=round(abs(t - last_t)))
            if abs(t - last_t) > _STATIONS_AGREE_S and not clock.is_live:
                pair, ahead_s = sorted([by, station]), (t - last_t) * (1 if by < station else -1)
                self.disputes[*pair, round(ahead_s / _STATIONS_AGREE_S)] += 1
            note = f"The clocks disagree: stations {by} and {station} date one report {gap} apart."
            raise Skip(REPEATED, note + " Rows that only the wrong one heard are misdated.")
        self._seen[key] = t, station, clock, now_s
        self._seen.move_to_end(key)
        if len(self._seen) > self.LIMIT:
            self._seen.popitem(last=False)


class Decoder:
    """Decodes one sender's lines. Senders that hear the same vessels share what they `heard`."""

    def __init__(
        self,
        skipped: Skipped,
        clock: Clock,
        radar: Radar,
        heard: Heard,
        options: FileOptions | None = None,
    ) -> None:
        self.craft, self._radar = radar.craft, radar
        self.origin: object = None
        """The socket that the lines come from, if a host has several."""
        self.lacks_position = False
        self.radar_lines = 0
        """Sentences that show a radar to be running, with a target or without."""
        self._skipped = skipped
        self._clock = clock
        self._heard = heard
        self._options = options or FileOptions()
        self._line, self._station = 0, ""
        self._unpacked: dict[tuple[str, str], _positions.Position] = {}
        self._unfinished: dict[Hashable, tuple[float, list[AISSentence]]] = {}

    @property
    def skips_radar(self) -> bool:
        return self._radar.is_unread

    def expect(self, lines: Sequence[str]) -> None:
        """Makes it faster to decode these next."""
        self._unpacked = _positions.among(lines)

    def decode(self, line: str) -> list[Row]:
        """Never raises for what is in the line. A lost line end may leave several sentences."""
        self._line += 1
        rows = []
        pieces = SENTENCE.split(line)
        if len(pieces) == 1 and line.startswith("{"):
            self._skip("JSON without a sentence")
            self._skipped.notes["json"] = "The source sends decoded JSON. Have it send NMEA."
        elif _CUT_SHORT.search("".join(pieces[::3])) or (len(pieces) == 1 and line.strip()):
            self._skip(DAMAGED, line)
        for at in range(1, len(pieces), 3):
            before, body, check, after = pieces[at - 1 : at + 3]
            try:
                position = self._unpacked.get((body, check))
                if not position and checksum(body.encode()) != int(check, 16):
                    raise Skip(DAMAGED)
                if before or after.strip():
                    self._stamp(before[-MAX_LINE:], body, after[:MAX_LINE] * (len(pieces) == 4))
                if position:
                    self._clock.pass_second(position[0], position[-1])
                if row := self._vessel(*position) if position else self._sentence(body, check):
                    rows.append(row)
            except Skip as skip:
                self._skip(skip.args[0], line)
                for note in skip.args[1:]:
                    self._skipped.notes.setdefault(skip.args[0], note)
            except (AISBaseException, ValueError, TypeError, ArithmeticError):
                self._skip(DAMAGED, line)
        self._skipped.notes |= self._clock.found.notes | self.craft.notes
        return rows

    def finish(self) -> None:
        for key in list(self._unfinished):
            self._abandon(key)
        for (one, other, _), count in self._heard.disputes.most_common(1):
            if count >= _DISPUTES_TO_REFUSE:
                raise SourceError(
                    f"the clocks disagree: stations {one} and {other} date {count:,} reports over "
                    "five minutes apart. Mend the wrong one's times, or take its lines out"
                )

    def _skip(self, reason: str, line: str = "") -> None:
        self.lacks_position |= reason == NO_OWN + "position"
        if reason == DAMAGED and not ("VDM," in line or "TTM," in line):
            self._skipped.harmless[DAMAGED] += 1
        known = reason in self._skipped.examples or reason == NO_REPORT
        shown = f", {line.strip()[:40]!r}" if reason == DAMAGED else ""
        self._skipped.add(reason, "" if known else f"line {self._line}{shown}")

    def _sentence(self, body: str, check: str) -> Row | None:
        address = body[: body.index(",")]
        kind = address[2:]
        self.radar_lines += kind in _OF_RADAR
        if kind in ("VDM", "VDO"):
            message = self._assemble(AISSentence(f"!{body}*{check}".encode()))
            return None if message is None else self._ais(message, own=kind == "VDO")
        if body.startswith("PGHP,1,"):
            written = GatehouseSentence(f"${body}*{check}".encode()).timestamp
            self._clock.read("PGHP", Rank.TAG, written.replace(tzinfo=UTC).timestamp())
        elif address == "PASHR" and (cells := body.split(","))[3:4] == ["T"]:
            self.craft.head(self._clock.now(), number(cells[2]), address)
        elif address[0] != "P" and kind == "TTM":
            return self._target(pynmea2.parse(f"${body}"), body)
        elif address[0] != "P" and kind in OWN_SENTENCES:
            self._own(pynmea2.parse(f"${body}"), address)
        elif kind in _NOT_TTM:
            raise Skip(f"{kind} {_NOT_TTM[kind]} (switch on the radar's TTM)")
        else:
            raise Skip(NO_REPORT)
        return None

    def _assemble(self, part: AISSentence) -> AISSentence | None:
        if not part.payload and part.frag_cnt == 1:  # Some receivers write these between reports.
            raise Skip(NO_REPORT)
        if not (_ARMOURED.fullmatch(part.payload) or (part.frag_num > 1 and not part.payload)):
            raise Skip(DAMAGED)
        if part.frag_cnt == 1:
            return part
        key, now = (part.talker_id, part.seq_id, part.channel, part.frag_cnt), self._clock.now()
        since, parts = self._unfinished.get(key, (now, []))
        if part.frag_num != len(parts) + 1 or abs(now - since) > _PARTS_WITHIN_S:
            self._abandon(key)
            if part.frag_num != 1:
                raise Skip(_INCOMPLETE)
            since, parts = now, []
        parts.append(part)
        self._unfinished[key] = (since, parts)
        if len(parts) == part.frag_cnt:
            return AISSentence.assemble_from_iterable(self._unfinished.pop(key)[1])
        if len(self._unfinished) > _MAX_UNFINISHED:
            self._abandon(next(iter(self._unfinished)))
        return None

    def _abandon(self, key: Hashable) -> None:
        if self._unfinished.pop(key, None):
            self._skipped.add(_INCOMPLETE)

    def _ais(self, message: AISSentence, own: bool) -> Row:
        if message.ais_id == 4 and len(message.bv) >= 168:
            self._base_station(message.decode())
        if message.ais_id not in _POSITION_BITS:
            raise Skip(NOT_A_VESSEL if message.ais_id in _OTHER_STATIONS else NO_REPORT)
        # pyais decodes a payload of any length. Senders miscount the fill bits, and pad to a slot.
        bits = _POSITION_BITS[message.ais_id]
        if len(message.bv) < bits - 5:
            raise Skip(DAMAGED)
        if len(message.bv) > max(bits, 168) + _SPARE_BITS:
            raise Skip(WRONG_LENGTH)
        report: Any = message.decode()
        second = getattr(report, "second", 60)
        # The long-range report has whole knots, of which 63 is "not available".
        speed_kn = math.nan if message.ais_id == 27 and report.speed == 63 else report.speed
        self._clock.pass_second(report.mmsi, second)
        if own:
            now = self._clock.now()
            self.craft.locate(now, report.lon, report.lat, "AIVDO")
            course_deg = report.course if ais.is_course(report.course) else math.nan
            self.craft.move(now, speed_kn, course_deg, "AIVDO")
            self.craft.head(now, getattr(report, "heading", 511), "AIVDO")
            if report.mmsi not in self._heard.own and report.mmsi in self._heard.echoes.reports:
                self._clock.found.notes["own"] = f"{report.mmsi} is the craft itself, by its VDO."
            self._heard.own.add(report.mmsi)
        return self._vessel(report.mmsi, report.lon, report.lat, speed_kn, report.course, second)

    def _vessel(
        self,
        mmsi: int,
        lon: float,
        lat: float,
        speed_kn: float,
        course_deg: float,
        second: int,
        age_s: float = 0,
    ) -> Row:
        """`second` is that of the vessel's fix, or 60 if it is not known."""
        if mmsi in self._heard.own:
            raise Skip("the craft's own report")
        if ais.is_other_station(mmsi):
            raise Skip(NOT_A_VESSEL)
        if not ais.is_position(lon, lat):
            raise Skip(ais.NO_POSITION)
        if not ais.is_speed(speed_kn):
            raise Skip(ais.NO_SPEED)
        if not ais.is_course(course_deg):
            if speed_kn * KNOT_M_S >= self._options.table.rest_m_s:
                self._skipped.harmless[ais.NO_COURSE] += speed_kn < 1
                raise Skip(ais.NO_COURSE)
            speed_kn = course_deg = 0
        t = self._now() - age_s
        # Not by its payload: a repeater changes some other bits.
        content = (mmsi, lon, lat, speed_kn, course_deg, second)
        if self._clock.is_live:
            receiver = (
                (self._clock, self.origin, self._station) if second < 60 and speed_kn > 1 else None
            )
            t = self._heard.skew.dated(t, content, receiver)
        self._heard.check(content, t, second < 60, self._clock, self._station * (speed_kn > 1))
        if second < 60 and self._clock.is_live:
            self._heard.seconds.follow(mmsi, t, second)
        vx, vy = velocity(speed_kn * KNOT_M_S, course_deg)
        return self._heard.echoes.report((t, lon, lat, vx, vy, mmsi, True))

    def _base_station(self, its: Any) -> None:
        with suppress(ValueError):  # Each field has a value for "not available".
            moment = datetime(
                its.year, its.month, its.day, its.hour, its.minute, its.second, 0, UTC
            )
            self._clock.read(f"base station {its.mmsi:09d}", Rank.BASE_STATION, moment.timestamp())

    def _target(self, ttm: Any, body: str) -> Row:
        t = self._now()
        if dated := isinstance(ttm.timestamp, TimeOfDay):
            self._clock.read(body[:5], Rank.RADAR, own_t := self._clock.nearest(ttm.timestamp))
            t = own_t if abs(own_t - self._now()) <= 5 else self._now()
        row = self._radar.target(t, ttm)
        self._heard.check((body[2:], row[5]), t, dated, self._clock)
        return self._heard.echoes.target(row)

    def _own(self, sentence: Any, name: str) -> None:
        kind, of_day = sentence.sentence_type, getattr(sentence, "timestamp", None)
        if isinstance(of_day, TimeOfDay):
            day = sentence.datestamp if kind in ("RMC", "ZDA") else None
            if isinstance(day, date):
                rank = Rank.ZDA if kind == "ZDA" else Rank.GNSS if name[0] == "G" else Rank.RELAYED
                t = datetime.combine(day, of_day, UTC).timestamp()
            else:
                rank, t = Rank.OF_DAY, self._clock.nearest(of_day)
            if kind != "ZDA" and not has_fix(sentence):
                name, rank = (
                    f"{name} without a fix",
                    Rank.BLIND if rank == Rank.OF_DAY else Rank.VOID,
                )
            self._clock.read(name, rank, t)
        self.craft.observe(self._clock.now(), sentence)

    def _stamp(self, before: str, body: str, after: str) -> None:
        """The time in a tag block's `c:`, or that a logger wrote around the sentence."""
        if tagged := _TAG_TIME.search(before):
            t, self._station = float(tagged[1]), "".join(_TAG_STATION.findall(before))
            self._clock.read("the tag blocks", Rank.TAG, t / 1000 if t > 1e11 else t)
            return
        before, received = re.sub(r"\\.*\\", "", before), _RXTIME.search(before + after)
        # JSON also has what the sentence says, decoded, and a base station says the time.
        if "{" in before and (received or _TELLS_TIME.match(body)):
            before, after = _JSON.sub("", before), after.rpartition("}")[2]
        if (before + after).strip():
            written, digits = _times.parse_within([before, after], self._options.table.time_format)
            self._clock.read("a number on each line", Rank.ZDA, digits)
            self._clock.read("the logger", Rank.LOGGER, written)
        if received:
            self._clock.read("the receiver", Rank.TAG, _times.parse_within([received[1]], None)[0])

    def _now(self) -> float:
        if math.isnan(t := self._clock.now()):
            raise Skip(NO_TIME)
        return t


def to_reports(rows: Sequence[Row]) -> Reports:
    t, lon, lat, vx, vy, track, ais = np.array(rows, float).reshape(-1, 7).T
    return Reports(t, lon, lat, vx, vy, track.astype(np.int64), ais=ais != 0)

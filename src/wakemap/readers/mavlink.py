"""MAVLink from an autopilot: `AIS_VESSEL`, the craft's own position and heading, and the time.

Frames are found by their headers, so other messages cost nothing, and are then checked and
decoded by pymavlink. They travel as lines of text, beside any NMEA from the same craft.
"""

import math
import re
import time
from collections import Counter, OrderedDict
from collections.abc import Iterator
from functools import cache
from typing import IO, Any

from wakemap.area import KNOT_M_S
from wakemap.readers import nmea
from wakemap.readers._clock import Rank
from wakemap.readers._rows import Block
from wakemap.readers._times import SET_AFTER_T
from wakemap.readers.motion import SPEED_UNITS_M_S
from wakemap.readers.options import FileOptions
from wakemap.readers.radar import Row
from wakemap.readers.reports import REPEATED, Skip, SourceError

ANY_FRAME = re.compile(rb"\xfd[^\0][\0\1]\0.{5}\0|\xfe\x09...\0.{8}\x03", re.DOTALL)
"""A header of MAVLink 2, or a heartbeat of MAVLink 1."""
_WANTED = re.compile(
    rb"\xfd[\1-\x50][\0\1]\0...(\x02\0|\x21\0|\x2d\x01)\0|\xfe(\x0c...\x02|\x1c...\x21)", re.DOTALL
)
"""Of `SYSTEM_TIME`, `GLOBAL_POSITION_INT` and `AIS_VESSEL`."""
_STAMP = re.compile(rb"\0[\0-\x0e].{6}", re.DOTALL)
"""In a `.tlog`, each frame follows its time in microseconds."""
_STAMPED = re.compile(rb"(?=(\0[\2-\x0e].).{5}[\xfd\xfe])", re.DOTALL)
"""With that part of the time which stays the same for twelve days."""
_LINE = "MAVLink "
_BLOCK_BYTES = 1 << 20
_LONGEST_BYTES = 8 + 10 + 0x50 + 2 + 13
_VALID_COURSE, _VALID_SPEED, _TOO_FAST = 2, 4, 8
SAME_REPORT_S = 5.0
_MAX_VESSELS = 10_000
_AUTOPILOT = 1
_GONE_S = _STEP_S = 60.0
_SOURCE = "MAVLink"


@cache
def parser() -> Any:
    try:
        from pymavlink.dialects.v20 import common
    except ImportError:
        raise SourceError(
            "this is MAVLink, which needs the extra `mavlink`: pip install pymavlink"
        ) from None
    return common.MAVLink(None), common.MAVError


class Frames:
    """Cuts the wanted frames out of a stream, with their times if it is `stamped`."""

    def __init__(self, stamped: bool = False) -> None:
        self._stamped, self._rest, self._from = stamped, b"", 0
        self.has_header = False
        """Whether the last bytes look like any frame, as other binary data may by chance."""

    def lines(self, more: bytes) -> list[str]:
        data, at, lines = self._rest + more, self._from, []
        while found := _WANTED.search(data, at):
            start = found.start()
            framing = 8 if data[start] == 0xFE else 12 + 13 * data[start + 2]
            if (end := start + data[start + 1] + framing) > len(data):
                break
            stamp = data[max(start - 8, 0) : start]
            usec = int.from_bytes(stamp) if self._stamped and _STAMP.fullmatch(stamp) else 0
            lines.append(f"{_LINE}{usec} {data[start:end].hex()}")
            at = start + 1  # If this one is cut short, the next begins within it.
        self.has_header = bool(lines or ANY_FRAME.search(data))
        kept = max(len(data) - _LONGEST_BYTES, 0)
        self._rest, self._from = data[kept:], max(at - kept, 0)
        return lines


def is_log(start: bytes) -> bool:
    """Other binary files hold such headers by chance, but seldom."""
    has_headers = len(ANY_FRAME.findall(start)) > len(start) / 1000
    return has_headers or len(_WANTED.findall(start)) > 2 or _has_stamps(start)


def _has_stamps(start: bytes) -> bool:
    stamps = max(Counter(_STAMPED.findall(start)).values(), default=0)
    return stamps > max(2, len(start) / 300, 0.8 * len(ANY_FRAME.findall(start)))


def speed_unit(options: FileOptions) -> str:
    """Some autopilots pass on AIS's tenths of a knot."""
    return options.table.speed_unit or "cm/s"


def blocks(data: IO[bytes], start: bytes) -> Iterator[Block]:
    parser()
    stamped = (bool(_STAMP.match(start)) and start[8] >= 0xFD) or _has_stamps(start)
    first, frames = 1, Frames(stamped)
    while more := data.read(_BLOCK_BYTES):
        if lines := frames.lines(more):
            yield first, lines
            first += len(lines)
    if first == 1:
        raise SourceError("this MAVLink log holds no AIS_VESSEL")


def is_line(line: str) -> bool:
    return line.startswith(_LINE)


class Decoder(nmea.Decoder):
    """Takes the lines of `Frames` too."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._located_s: dict[int, float] = {}
        self._reported_s: dict[int, float] = {}
        """When each system last gave its position, and an AIS report."""
        self._system: int | None = None
        self._has_radar, self._stamp_t = False, 0.0
        self._times: dict[str, tuple[float, float]] = {}
        """Each sender's last time, and the log's stamp on it."""
        self._passed_s = Counter[str]()
        self._reports: OrderedDict[int, tuple[object, float]] = OrderedDict()

    def decode(self, line: str) -> list[Row]:
        if not is_line(line):
            return super().decode(line)
        self._line += 1
        try:
            link, damage = parser()
        except SourceError as error:
            self._skipped.add("MAVLink without its extra")
            self._skipped.notes["mavlink"] = f"Nothing is read: {error}"
            return []
        try:
            _, usec, frame = line.split()
            message = link.decode(bytearray.fromhex(frame))
            self._stamp_t = int(usec) / 1e6
            self._clock.read("the log", Rank.LOGGER, self._stamp_t)
            return self._message(message)
        except Skip as skip:
            self._skip(skip.args[0])
        except (damage, ValueError):
            self._skipped.add("damaged MAVLink frame")
        finally:
            self._skipped.notes |= self._clock.found.notes | self.craft.notes
        return []

    def _message(self, message: Any) -> list[Row]:
        kind, system = message.get_type(), message.get_srcSystem()
        if self._options.mavlink_system not in (None, system):
            raise Skip("of another MAVLink system")
        if kind == "AIS_VESSEL":
            self._reported_s[system] = time.monotonic()
            return [self._ais_vessel(message)]
        if kind == "GLOBAL_POSITION_INT" and (message.lat or message.lon):
            self._located_s[system] = time.monotonic()
            if system == self._choose_system():
                t, course_deg = self._clock.now(), math.degrees(math.atan2(message.vy, message.vx))
                speed_kn = math.hypot(message.vx, message.vy) / 100 / KNOT_M_S
                self.craft.locate(t, message.lon / 1e7, message.lat / 1e7, _SOURCE)
                self.craft.move(t, speed_kn, course_deg % 360, _SOURCE)
                self.craft.head(t, message.hdg / 100, _SOURCE)
        elif kind == "SYSTEM_TIME" and system == (self._system or system):
            self._system_time(system, message.get_srcComponent(), message.time_unix_usec / 1e6)
        return []

    def _choose_system(self) -> int | None:
        """Of several, the craft is the one with the AIS. Nothing shows whose a radar is."""
        since_s = time.monotonic() - _GONE_S if self._clock.is_live else -math.inf
        systems = fitting = sorted(its for its, s in self._located_s.items() if s > since_s)
        if len(systems) > 1 and not self._has_radar:
            fitting = [its for its in systems if self._reported_s.get(its, -math.inf) > since_s]
        if len(fitting) > 1:
            self._skipped.notes["systems"] = (
                f"MAVLink systems {' and '.join(map(str, fitting))} each give a position, so none "
                "is taken for the craft's. Name it with --mavlink-system."
            )
        chosen = fitting[0] if len(fitting) == 1 else None
        if self._system not in (None, chosen):
            self.craft.forget(_SOURCE)
        self._system = chosen
        return chosen

    def _target(self, ttm: Any, body: str) -> Row:
        self._has_radar = self._options.radar_at is None
        self._choose_system()
        return super()._target(ttm, body)

    def _system_time(self, system: int, component: int, t: float) -> None:
        """Each sender has a clock of its own, and only an autopilot's is set by GNSS."""
        name = f"SYSTEM_TIME of {system}/{component}"
        last_t, stamp_t = self._times.get(name, (t, self._stamp_t))
        self._times[name] = t, self._stamp_t
        self._passed_s[name] += (int(t) - int(last_t)) * (0 < t - last_t <= _STEP_S)
        has_stepped = abs(self._stamp_t - stamp_t) < _STEP_S < abs(t - last_t) - _STEP_S
        if has_stepped and last_t > SET_AFTER_T and abs(t - self._stamp_t) < _STEP_S < stamp_t:
            self._clock.dismiss(name, "was set late")
            self._clock.found.notes["the log"] = "The rows are dated by the log's own stamps."
        self._clock.read(name, Rank.GNSS if component <= _AUTOPILOT else Rank.ZDA, t)

    def _ais_vessel(self, its: Any) -> Row:
        """An autopilot sends each report again for minutes, with its age in `tslc`."""
        t, content = self._now() - its.tslc, (its.lon, its.lat, its.velocity, its.COG)
        last, last_t = self._reports.pop(its.MMSI, (None, 0.0))
        is_repeat = content == last and (its.velocity > 50 or t - last_t <= SAME_REPORT_S)
        self._reports[its.MMSI] = content, last_t if is_repeat else t
        if len(self._reports) > _MAX_VESSELS:
            self._reports.popitem(last=False)
        if is_repeat:
            raise Skip(REPEATED)
        listened_s = max(time.monotonic() - self._heard.since_s, 0, *self._passed_s.values())
        if self._clock.is_live and its.tslc > listened_s:
            raise Skip("heard before this feed began")  # The last may have sent it.
        has_speed = its.flags & (_VALID_SPEED | _TOO_FAST) == _VALID_SPEED
        unit_m_s = SPEED_UNITS_M_S[speed_unit(self._options)]
        speed_kn = its.velocity * unit_m_s / KNOT_M_S if has_speed else math.nan
        course_deg = its.COG / 100 if its.flags & _VALID_COURSE else math.nan
        lon, lat = (its.lon / 1e7, its.lat / 1e7) if its.lon or its.lat else (math.nan, math.nan)
        return self._vessel(its.MMSI, lon, lat, speed_kn, course_deg, 60, its.tslc)

"""MAVLink from an autopilot: `AIS_VESSEL`, the craft's own position and heading, and the time.

Frames are found by their headers, so other messages cost nothing, and are then checked and
decoded by pymavlink. They travel as lines of text, beside any NMEA from the same craft.
"""

import math
import re
from collections import OrderedDict
from collections.abc import Iterator
from functools import cache
from typing import IO, Any

from wakemap.area import KNOT_M_S
from wakemap.readers import nmea
from wakemap.readers._clock import Rank
from wakemap.readers._rows import Block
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
_LINE = "MAVLink "
_BLOCK_BYTES = 1 << 20
_LONGEST_BYTES = 8 + 10 + 0x50 + 2 + 13
_VALID_COURSE, _VALID_SPEED, _TOO_FAST = 2, 4, 8
_SAME_REPORT_S = 5.0
_MAX_VESSELS = 10_000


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
    return len(ANY_FRAME.findall(start)) > len(start) / 1000 or len(_WANTED.findall(start)) > 2


def blocks(data: IO[bytes], start: bytes) -> Iterator[Block]:
    parser()
    first, frames = 1, Frames(stamped=bool(_STAMP.match(start)) and start[8] >= 0xFD)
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
        self._system: int | None = None
        """A link may carry several vehicles. The craft is the first, unless another has the AIS."""
        self._has_ais = False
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
            self._clock.read("the log", Rank.LOGGER, int(usec) / 1e6)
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
        if kind == "AIS_VESSEL":
            if not self._has_ais:
                self._system, self._has_ais = system, True
            return [self._ais_vessel(message)]
        if kind == "GLOBAL_POSITION_INT" and (message.lat or message.lon):
            self._system = self._system or system
            if system == self._system:
                t, course_deg = self._clock.now(), math.degrees(math.atan2(message.vy, message.vx))
                speed_kn = math.hypot(message.vx, message.vy) / 100 / KNOT_M_S
                self.craft.locate(t, message.lon / 1e7, message.lat / 1e7, "MAVLink")
                self.craft.move(t, speed_kn, course_deg % 360, "MAVLink")
                self.craft.head(t, message.hdg / 100, "MAVLink")
        elif kind == "SYSTEM_TIME" and system == (self._system or system):
            self._clock.read("SYSTEM_TIME", Rank.GNSS, message.time_unix_usec / 1e6)
        return []

    def _ais_vessel(self, its: Any) -> Row:
        """An autopilot sends each report again for minutes, with its age in `tslc`."""
        t, content = self._now() - its.tslc, (its.lon, its.lat, its.velocity, its.COG)
        last, last_t = self._reports.pop(its.MMSI, (None, 0.0))
        is_repeat = content == last and (its.velocity > 50 or t - last_t <= _SAME_REPORT_S)
        self._reports[its.MMSI] = content, last_t if is_repeat else t
        if len(self._reports) > _MAX_VESSELS:
            self._reports.popitem(last=False)
        if is_repeat:
            raise Skip(REPEATED)
        has_speed = its.flags & (_VALID_SPEED | _TOO_FAST) == _VALID_SPEED
        speed_kn = its.velocity / 100 / KNOT_M_S if has_speed else math.nan
        course_deg = its.COG / 100 if its.flags & _VALID_COURSE else math.nan
        lon, lat = (its.lon / 1e7, its.lat / 1e7) if its.lon or its.lat else (math.nan, math.nan)
        return self._vessel(its.MMSI, lon, lat, speed_kn, course_deg, 60, its.tslc)

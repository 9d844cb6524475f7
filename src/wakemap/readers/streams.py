"""Turns what a live source's senders write into rows, however it is cut up on the way.

Each host has its own time and place, and each of its sockets its unfinished line or frame.
"""

import math
import re
import time
from typing import Any

from wakemap.readers import mavlink, nmea
from wakemap.readers._clock import Clock
from wakemap.readers.live_motion import LiveMotion
from wakemap.readers.live_table import LiveTable
from wakemap.readers.options import FileOptions
from wakemap.readers.own import CONTRADICTED, Position
from wakemap.readers.radar import Radar, Row
from wakemap.readers.reports import Skipped

MAX_SENDERS = 256
_GPSD = re.compile(r'\{"class": ?"(VERSION|DEVICES?|WATCH)"')
_NAVIGATOR_GONE_S, _FRAMED_S = 50.0, 10.0
_LONGEST_ROW = 1 << 16


class Streams:
    def __init__(
        self, url: str, options: FileOptions, skipped: Skipped, table: LiveTable | None
    ) -> None:
        """`table` is for a source that may be one."""
        self.heard_s = -math.inf
        """When the last line came."""
        self.framed_s = -math.inf
        """When the last frame of MAVLink came, of any kind."""
        self.radar_s = -math.inf
        """When a radar or a tracker last showed that it runs."""
        self._url, self._options, self._skipped, self._table = url, options, skipped, table
        self._heard, self.motion = nmea.Heard(), table.motion if table else LiveMotion(skipped)
        self._decoders: dict[str, nmea.Decoder] = {}
        self._tails: dict[Any, bytes] = {}
        self._frames: dict[Any, tuple[mavlink.Frames, float]] = {}
        """With when each last had a header."""
        self._navigator, self._located_s = "", -math.inf
        """The host whose positions are the craft's, and when it last gave any."""
        self.fixes: dict[str, tuple[float, Position]] = {}
        """Each host's last position that was taken, and when."""

    def rows(self, host: str, origin: Any, data: bytes, is_datagram: bool = False) -> list[Row]:
        lines = self._lines(origin, data, is_datagram)
        decoder = self._decoders.pop(host, None) or self._decoder(host)
        self._decoders[host] = decoder
        for recent in self._decoders, self._tails, self._frames, self.fixes:
            if len(recent) > MAX_SENDERS:
                del recent[next(iter(recent))]
        if not lines:
            return []
        self.heard_s = time.monotonic()
        if self._table and self._table.claims(lines):
            rows = self._table.rows(lines)
            if not self._table.is_ais:
                self.radar_s = self.heard_s
            return rows
        contradicted, radar = self._skipped.counts[CONTRADICTED], self.motion.targets
        decoded = [(it, row) for it in lines if not _GPSD.match(it) for row in decoder.decode(it)]
        if decoder.radar_lines:
            self.radar_s, decoder.radar_lines = self.heard_s, 0
        if self._skipped.counts[CONTRADICTED] > contradicted and radar.is_on_trial:
            radar.condemn()  # Its targets so far rest on the craft's wrong course.
        # A sentence of AIS is the vessel's own word, which nothing on the way can have converted.
        if doubted := [row for line, row in decoded if not row[6] or mavlink.is_line(line)]:
            unit = mavlink.speed_unit(self._options) if doubted[0][6] else None
            self.motion.judge(nmea.to_reports(doubted), unit)
        return self.motion.upheld([row for _, row in decoded])

    def take_positions(self) -> list[Position]:
        """Of several hosts, the first to give any is followed until it falls silent."""
        crafts = {host: its.craft for host, its in self._decoders.items() if its.craft.positions}
        now_s, positions = time.monotonic(), []
        if self._navigator not in crafts and now_s - self._located_s > _NAVIGATOR_GONE_S:
            self._navigator = next(iter(crafts), "")
        if self._navigator in crafts:
            positions, self._located_s = list(crafts[self._navigator].positions), now_s
        for host, craft in crafts.items():
            self.fixes[host] = now_s, craft.positions[-1]
            craft.positions.clear()
        return positions

    def warn_of_senders(self) -> None:
        located = [host for host, its in self._decoders.items() if its.craft.located]
        for host, decoder in self._decoders.items():
            if located and decoder.lacks_position and host not in located:
                self._skipped.notes["senders"] = (
                    f"{host} sends radar targets but no position, and {located[0]} sends a "
                    "position. If both are on one craft, give --join-senders."
                )

    def _decoder(self, host: str) -> nmea.Decoder:
        options = self._options
        radar = Radar(f"{self._url} {host}", options.radar_at, options.radar_reference)
        return mavlink.Decoder(self._skipped, Clock(live=True), radar, self._heard, options)

    def _lines(self, origin: Any, data: bytes, is_datagram: bool) -> list[str]:
        """Every byte is searched both for frames and for sentences, and their checksums decide."""
        frames, framed_s = self._frames.pop(origin, (mavlink.Frames(), -math.inf))
        found, text = frames.lines(data), self._text(origin, data, is_datagram)
        if frames.has_header:
            self.heard_s = self.framed_s = framed_s = time.monotonic()
        self._frames[origin] = frames, framed_s
        if time.monotonic() - framed_s < _FRAMED_S and not (self._table and self._table.claims([])):
            text = list(filter(nmea.SENTENCE.search, text))  # Frames are no damaged lines.
        return found + text

    def _text(self, origin: Any, data: bytes, is_datagram: bool) -> list[str]:
        *lines, tail = re.split(rb"[\r\n]+", self._tails.pop(origin, b"") + data)
        ends = [found.end() for found in nmea.SENTENCE.finditer(tail.decode("ascii", "replace"))]
        if ends and is_datagram:  # Many put no line end on one.
            lines, tail = [*lines, tail], b""
        elif len(tail) > (_LONGEST_ROW if self._table and not ends else nmea.MAX_LINE):
            # A source without line ends.
            end = ends[-1] if ends and len(tail) - ends[-1] <= nmea.MAX_LINE else len(tail)
            lines, tail = [*lines, tail[:end]], tail[end:]
        self._tails[origin] = tail
        return [line.decode("utf-8-sig", "replace") for line in lines if line]

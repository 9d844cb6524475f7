"""Turns what a live source's senders write into rows, however it is cut up on the way.

Each host has its own time and place, and each of its sockets its unfinished line or frame.
"""

import math
import re
import time
from itertools import compress
from typing import Any

from wakemap.readers import mavlink, nmea
from wakemap.readers._clock import Clock
from wakemap.readers.live_motion import LiveMotion
from wakemap.readers.live_table import LiveTable
from wakemap.readers.options import FileOptions
from wakemap.readers.own import CONTRADICTED, GEOD, Position
from wakemap.readers.radar import Radar, Row
from wakemap.readers.reports import Skipped

MAX_SENDERS = 256
_GPSD = re.compile(r'\{"class": ?"(VERSION|DEVICES?|WATCH)"')
_GONE_S, _IDLE_S, _FRAMED_S, _LISTED_S = 50.0, 3600.0, 10.0, 600.0
_AGREE_M, _FASTEST_M_S = 200.0, 30.0
_LONGEST_ROW = 1 << 16


class Streams:
    def __init__(
        self,
        url: str,
        options: FileOptions,
        skipped: Skipped,
        table: LiveTable | None,
        is_live: bool = True,
    ) -> None:
        """`table` is for a source that may be one. Unless it `is_live`, it is dated as a log is."""
        self._is_live = is_live
        self.times: list[float] = []
        """Of the rows in the last bytes, whether or not they were upheld."""
        self.heard_s = -math.inf
        """When the last line came that was no noise."""
        self.framed_s = -math.inf
        """When the last frame of MAVLink came, of any kind."""
        self.radar_s = -math.inf
        """When a radar or a tracker last showed that it runs."""
        self._url, self._options, self._skipped, self._table = url, options, skipped, table
        self.motion = table.motion if table else LiveMotion(skipped)
        self._heard = nmea.Heard(seconds=self.motion.seconds)
        self._decoders: dict[str, nmea.Decoder] = {}
        self._tails: dict[Any, bytes] = {}
        self._frames: dict[Any, tuple[mavlink.Frames, float]] = {}
        """With when each last had a header."""
        self._gave_s: tuple[dict[str, float], ...] = {}, {}
        """When each host last gave a target, and an AIS report."""
        self.fixes: dict[str, tuple[float, Position]] = {}
        """Each host's last position that was taken, and when."""

    @property
    def is_table(self) -> bool:
        return bool(self._table and self._table.has_header)

    @property
    def slack_s(self) -> tuple[float, float]:
        """How far apart two copies of an AIS report may be dated: at rest, and under way. A table
        dates its own, and may round its places."""
        if self.is_table:
            return 0.0, 0.0
        is_framed = time.monotonic() - self.framed_s < _FRAMED_S
        return mavlink.SAME_REPORT_S * is_framed, _LISTED_S

    def take_old_reports(self) -> None:
        """Its caller knows which of an autopilot's list an earlier feed has sent."""
        self._heard.since_s = -math.inf

    def skips_radar(self, host: str) -> bool:
        """Whether its targets cannot be placed."""
        return host in self._decoders and self._decoders[host].skips_radar

    @property
    def skips_radars(self) -> bool:
        """Whether a host's targets cannot be placed, and no other has given any that can."""
        hosts = set(filter(self.skips_radar, self._decoders))
        return bool(hosts) and self._gave_s[False].keys() <= hosts

    def rows(self, host: str, origin: Any, data: bytes, is_datagram: bool = False) -> list[Row]:
        lines, self.times = self._lines(origin, data, is_datagram), []
        decoder = self._decoders.pop(host, None) or self._decoder(host)
        self._decoders[host], decoder.origin = decoder, origin
        kept: list[dict[Any, Any]] = [self._decoders, self._tails, self._frames, self.fixes]
        for recent in *kept, *self._gave_s:
            if len(recent) > MAX_SENDERS:
                del recent[next(iter(recent))]
        if not lines:
            return []
        if any(nmea.SENTENCE.search(line) or _GPSD.match(line) for line in lines):
            self.heard_s = time.monotonic()
        rows: list[Row] = []
        if self._table and any(claimed := list(map(self._table.claims, lines))):
            self.heard_s = time.monotonic()
            rows = self._table.rows(list(compress(lines, claimed)))
            self.times += self._table.times
            lines = [
                line for line, is_claimed in zip(lines, claimed, strict=True) if not is_claimed
            ]
            if not self._table.is_ais:
                self.radar_s = self.heard_s
        contradicted, radar = self._skipped.counts[CONTRADICTED], self.motion.targets
        decoded = [(it, row) for it in lines if not _GPSD.match(it) for row in decoder.decode(it)]
        self.times += [row[0] for _, row in decoded]
        if decoder.radar_lines:
            self.radar_s, decoder.radar_lines = self.heard_s, 0
        if self._skipped.counts[CONTRADICTED] > contradicted and radar.is_on_trial:
            radar.condemn()  # Its targets so far rest on the craft's wrong course.
        heard, doubted = list[Row](), list[Row]()
        for line, row in decoded:
            is_sentence = row[6] and not mavlink.is_line(line)
            heard.append(self.motion.sentences.mended(row) if is_sentence else row)
            doubted += [] if is_sentence else [row]
            self._gave_s[row[6]][host] = self.heard_s
        self.motion.sentences.check()
        if doubted:
            unit = mavlink.speed_unit(self._options) if doubted[0][6] else None
            self.motion.judge(nmea.to_reports(doubted), unit)
        return rows + self.motion.upheld(heard)

    def take_positions(self) -> list[Position]:
        """Those of the hosts that give targets, or else AIS, or else of any. Nothing shows which is
        the craft if these lie apart."""
        now_s, taken = time.monotonic(), dict[str, list[Position]]()
        for host, decoder in self._decoders.items():
            if positions := decoder.craft.positions:
                taken[host], self.fixes[host] = list(positions), (now_s, positions[-1])
                positions.clear()
        located = {host: fix for host, (s, fix) in self.fixes.items() if now_s - s < _GONE_S}
        sensors = (
            [h for h in located if now_s - of.get(h, -math.inf) < _IDLE_S] for of in self._gave_s
        )
        if not (hosts := next(filter(None, sensors), list(located))):
            return []
        for host in hosts[1:]:
            may_be_m = _AGREE_M + _FASTEST_M_S * abs(self.fixes[host][0] - self.fixes[hosts[0]][0])
            if GEOD.inv(*located[host][1:], *located[hosts[0]][1:])[2] > may_be_m:
                self._skipped.notes["navigators"] = (
                    f"{hosts[0]} and {host} give positions that lie apart, so neither is taken for "
                    "the craft's. Give each a feed of its own, with --sender."
                )
                return []
        return next((taken[host] for host in hosts if host in taken), [])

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
        clock = Clock(live=True) if self._is_live else Clock(start_t=options.start_t)
        return mavlink.Decoder(self._skipped, clock, radar, self._heard, options)

    def _lines(self, origin: Any, data: bytes, is_datagram: bool) -> list[str]:
        """Every byte is searched both for frames and for sentences, and their checksums decide."""
        frames, framed_s = self._frames.pop(origin, (mavlink.Frames(), -math.inf))
        found, text = frames.lines(data), self._text(origin, data, is_datagram)
        if frames.has_header:
            self.heard_s = self.framed_s = framed_s = time.monotonic()
        self._frames[origin] = frames, framed_s
        if time.monotonic() - framed_s < _FRAMED_S and not self.is_table:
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

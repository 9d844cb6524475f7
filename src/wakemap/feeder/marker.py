"""Gives each live AIS report the mark by which craft know it (see `node/api/sharing.py`)."""

import math
import os
import struct
import zlib
from collections import OrderedDict
from contextlib import suppress
from pathlib import Path

from wakemap.area import KNOT_M_S
from wakemap.node.ages import stamp
from wakemap.node.api.sharing import SHORT_MARKS, UNIQUE
from wakemap.readers.radar import Row

_ALIKE_S = 45.0
"""Craft take equal marks for one report within 30 s, so a repeat in that time gets another."""
_MOST_REPEATS = 64
_REMEMBERED = 200_000
"""More than a craft remembers."""
_REPEAT_STEP = 0x9E3779B97F
_GIVEN, _RING = struct.Struct("<2qd"), 8192
"""A mark, the boot and its uptime. The ring holds two minutes of a full channel."""


class Marker:
    def __init__(self) -> None:
        self._given_s: OrderedDict[int, float] = OrderedDict()

    def marked(self, row: Row, now_s: float) -> Row:
        """A vessel whose reports name no second may repeat one every few seconds. Its repeats take
        turns at a few marks, so that all who hear them give each mark equally often."""
        _, lon, lat, vx, vy, track, short = row
        if not short:
            return row
        more = zlib.crc32(struct.pack("<2dq", lon, lat, track)) % (UNIQUE // SHORT_MARKS)
        for repeat in range(_MOST_REPEATS):
            mark = more * SHORT_MARKS + (short + repeat * _REPEAT_STEP) % SHORT_MARKS
            given_s = self._given_s.get(mark, -math.inf)
            if now_s - given_s > _ALIKE_S:
                self._given_s[mark] = now_s
                self._given_s.move_to_end(mark)
                if len(self._given_s) > _REMEMBERED:
                    self._given_s.popitem(last=False)
                new = given_s == -math.inf and not repeat
                return *row[:6], mark + UNIQUE * (new and math.hypot(vx, vy) >= KNOT_M_S)
        return *row[:6], 0


class LastingMarker(Marker):
    """Keeps its last marks in a ring that is never synced. A feed that restarted without them
    would give a vessel's next repeat the mark of its last, and lose it."""

    def __init__(self, path: Path) -> None:
        super().__init__()
        self._file, self._boot = os.open(path, os.O_RDWR | os.O_CREAT, 0o600), stamp()[0]
        data = os.pread(self._file, _RING * _GIVEN.size, 0)
        ring = _GIVEN.iter_unpack(data[: len(data) - len(data) % _GIVEN.size])
        given = sorted(
            (s, at, mark) for at, (mark, boot, s) in enumerate(ring) if boot == self._boot
        )
        self._given_s.update((mark, given_s) for given_s, _, mark in given)
        self._at = given[-1][1] if given else -1

    def marked(self, row: Row, now_s: float) -> Row:
        if mark := (row := super().marked(row, now_s))[6]:
            self._at, data = (self._at + 1) % _RING, _GIVEN.pack(mark % UNIQUE, self._boot, now_s)
            with suppress(OSError):  # The next commit reports a full disk.
                os.pwrite(self._file, data, self._at * _GIVEN.size)
        return row

    def close(self) -> None:
        os.close(self._file)

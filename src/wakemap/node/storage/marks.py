"""The AIS reports that this craft knows to be counted, in a ring of the ledger's records.

marks/I     a serial number, then marks, each with the time at which it was heard
marks/fed   the craft that have had a feed lately
marks/hold  whom its feed's reports wait for
"""

from collections.abc import Callable, Iterable, Mapping
from itertools import groupby
from operator import itemgetter

import numpy as np
from msgspec import Struct, msgpack

from wakemap.node.ages import age_s, stamp
from wakemap.node.api.sides import Hold

_RECORDS, _IN_RECORD = 10_000, 100
"""As many as a feed's backlog holds. The last record is written again, and fits a page."""
_AT_HAND = 500
"""Records. Older marks are looked up when they are asked for."""
_LOW = 1 << 32
_FED, _HOLD = "marks/fed", "marks/hold"
_UNDATED_S = 1e9
"""Older than any report that a feed can date, so only a mark that needs no age will match."""


class _Record(Struct, array_like=True):
    """Times are the uptime of that boot, which began at `booted_t`. Up to 0.5.0 it had neither."""

    serial: int
    marks: list[tuple[int, int]]
    boot: int = 0
    booted_t: float = 0.0


_decode = msgpack.Decoder(_Record).decode


class Marks:
    def __init__(self, records: Mapping[str, bytes], write: Callable[[str, bytes], None]) -> None:
        self._write = write
        self._records = {
            int(key[6:]): data
            for key, data in records.items()
            if key[:6] == "marks/" and key not in (_FED, _HOLD)
        }
        self._lows = np.zeros((_RECORDS, _IN_RECORD), np.uint32)
        """Each mark's last four bytes. Pages that are never written take no memory."""
        serials = {}
        for slot, data in self._records.items():
            record = _decode(data)
            serials[slot] = record.serial
            self._lows[slot, : len(record.marks)] = [mark % _LOW for mark, _ in record.marks]
        self._newest = sorted(serials, key=serials.__getitem__)[-_AT_HAND:]
        self._last = _decode(self._records[self._newest[-1]]) if serials else _Record(0, [])
        self.fed: list[int] | None = msgpack.decode(records[_FED]) if _FED in records else None
        self.hold = msgpack.decode(records[_HOLD], type=Hold) if _HOLD in records else Hold()

    def newest(self) -> list[tuple[int, float]]:
        """Of earlier boots: each mark and its age, oldest first."""
        return [row for slot in self._newest for row in self._aged(slot, range(_IN_RECORD))]

    def recall(self, marks: Iterable[int]) -> list[tuple[int, float]]:
        """Every time that any of these was kept, and now and then another."""
        lows = self._lows[: max(self._records, default=-1) + 1].ravel()
        wanted = np.array([mark % _LOW for mark in marks], np.uint32)
        may = np.zeros(1 << 16, bool)
        may[wanted.astype(np.uint16)] = True
        at = np.flatnonzero(may[lows.astype(np.uint16)])
        slots, places = np.divmod(at[np.isin(lows[at], wanted)], _IN_RECORD)
        found = groupby(zip(slots.tolist(), places.tolist(), strict=True), itemgetter(0))
        return [row for slot, its in found for row in self._aged(slot, map(itemgetter(1), its))]

    def _aged(self, slot: int, places: Iterable[int]) -> list[tuple[int, float]]:
        record = _decode(self._records[slot]) if slot in self._records else _Record(0, [])
        kept, now = (record.marks[at] for at in places if at < len(record.marks)), stamp()
        ages = ((m, age_s((record.boot, at_s, record.booted_t + at_s), now)) for m, at_s in kept)
        return [(mark, _UNDATED_S if age is None else age) for mark, age in ages]

    def keep(self, row: tuple[int, float]) -> None:
        (boot, at_s, t), last = stamp(row[1]), self._last
        if len(last.marks) >= _IN_RECORD or last.boot != boot:
            last = self._last = _Record(last.serial + 1, [], boot)
        last.marks.append((row[0], round(at_s)))
        last.booted_t = t - at_s
        slot = last.serial % _RECORDS
        self._lows[slot, len(last.marks) - 1] = row[0] % _LOW
        self._records[slot] = msgpack.encode(last)
        self._write(f"marks/{slot}", self._records[slot])

    def keep_fed(self, craft: list[int]) -> None:
        self._write(_FED, msgpack.encode(craft))

    def keep_hold(self, hold: Hold) -> None:
        self._write(_HOLD, msgpack.encode(hold))

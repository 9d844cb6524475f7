"""The AIS reports that this craft knows to be counted, in a ring of the ledger's records.

marks/I     a serial number, then marks, each with the time at which it was heard
marks/fed   the craft that have had a feed lately
"""

from collections.abc import Callable, Mapping

from msgspec import Struct, msgpack

from wakemap.node.ages import age_s, stamp

_RECORDS, _IN_RECORD = 500, 100
"""Eleven minutes of a full AIS channel. The last record is written again, and fits a page."""
_FED = "marks/fed"
_UNDATED_S = 1e9
"""Older than any report that a feed can date, so only a mark that needs no age will match."""


class _Record(Struct, array_like=True):
    """Times are the uptime of that boot, which began at `booted_t`. Up to 0.5.0 it had neither."""

    serial: int
    marks: list[tuple[int, int]]
    boot: int = 0
    booted_t: float = 0.0


class Marks:
    def __init__(self, records: Mapping[str, bytes], write: Callable[[str, bytes], None]) -> None:
        self._write = write
        found = (v for k, v in records.items() if k.startswith("marks/") and k != _FED)
        self._found = sorted((msgpack.decode(v, type=_Record) for v in found), key=_serial)
        self._last = self._found[-1] if self._found else _Record(0, [])
        self.fed: list[int] | None = msgpack.decode(records[_FED]) if _FED in records else None

    def take_found(self) -> list[tuple[int, float]]:
        """Each mark and its age, oldest first."""
        found, self._found, now = self._found, [], stamp()
        ages = (
            (mark, age_s((record.boot, at_s, record.booted_t + at_s), now))
            for record in found
            for mark, at_s in record.marks
        )
        return [(mark, _UNDATED_S if age is None else age) for mark, age in ages]

    def keep(self, row: tuple[int, float]) -> None:
        (boot, at_s, t), last = stamp(row[1]), self._last
        if len(last.marks) >= _IN_RECORD or last.boot != boot:
            last = self._last = _Record(last.serial + 1, [], boot)
        last.marks.append((row[0], round(at_s)))
        last.booted_t = t - at_s
        self._write(f"marks/{last.serial % _RECORDS}", msgpack.encode(last))

    def keep_fed(self, craft: list[int]) -> None:
        self._write(_FED, msgpack.encode(craft))


def _serial(record: _Record) -> int:
    return record.serial

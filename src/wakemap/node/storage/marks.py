"""The AIS reports that this craft knows to be counted, in a ring of the ledger's records.

    marks/I   a serial number, then marks, each with the time at which it was heard

Only the wall clock spans a power cut. If it is wrong, a backlog counts twice.
"""

import time
from collections.abc import Callable, Mapping

from msgspec import msgpack

_RECORDS, _IN_RECORD = 500, 100
"""Eleven minutes of a full AIS channel. The last record is written again, and fits a page."""
_record = msgpack.Decoder(tuple[int, list[tuple[int, int]]])


class Marks:
    def __init__(self, records: Mapping[str, bytes], write: Callable[[str, bytes], None]) -> None:
        self._write = write
        self._found = sorted(
            _record.decode(v) for k, v in records.items() if k.startswith("marks/")
        )
        self._serial, self._last = self._found[-1] if self._found else (0, [])

    def take_found(self) -> list[tuple[int, float]]:
        """Each mark and its age, oldest first."""
        found, self._found, now = self._found, [], time.time()
        return [(mark, now - heard_t) for _, marks in found for mark, heard_t in marks]

    def keep(self, row: tuple[int, float]) -> None:
        if len(self._last) >= _IN_RECORD:
            self._serial, self._last = self._serial + 1, []
        self._last.append((row[0], round(time.time() - row[1])))
        self._write(f"marks/{self._serial % _RECORDS}", msgpack.encode((self._serial, self._last)))

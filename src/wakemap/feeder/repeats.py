"""The rows that earlier runs took from a live source, which may give them again.

A polled list, a receiver's greeting and an autopilot's list all repeat recent reports. A decoder
knows those of its own run. This knows the others, as the rows leave their backlog's spool, so an
heir first adds those that its forerunners had only heard. Each is noted with its backlog, which a
kill may make it read again.

Feeders that run together hear the same AIS on purpose, so each locks a file of its own.
"""

import fcntl
import math
from collections.abc import Sequence
from contextlib import AsyncExitStack, suppress
from dataclasses import replace
from itertools import compress, count
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from wakemap.area import KNOT_M_S
from wakemap.feeder.backlog import Entry
from wakemap.feeder.outbox import explained
from wakemap.readers import nmea, ports
from wakemap.readers.radar import Row
from wakemap.readers.reports import track_number

_NOTE = np.dtype([("key", "<u8"), ("t", "<f8"), ("run", "<u4"), ("fleet", "<u4")])
_KEPT = nmea.Heard.LIMIT
_Notes = NDArray[Any]


def _number(name: str) -> int:
    return track_number(ascii(name)) & 0xFFFF_FFFF


def _notes(rows: Sequence[Row], run: str = "", fleet: str = "") -> _Notes:
    notes, reports = np.zeros(len(rows), _NOTE), nmea.to_reports(rows)
    notes["key"], notes["t"] = replace(reports, t=0 * reports.t).fingerprints(), reports.t
    notes["run"], notes["fleet"] = _number(run), _number(fleet)
    return notes


def _read(path: Path) -> _Notes:
    data = path.read_bytes()
    return np.frombuffer(data, _NOTE, len(data) // _NOTE.itemsize)


def lasting(url: str) -> str:
    """A source's name that is the same in every run. Pipes that have none share one."""
    return ports.name_of(url) if ports.is_pipe(url) else url


def were_taken(folder: Path, source: str, rows: Sequence[Row]) -> bool:
    """Whether any run took one of these from that source."""
    wanted = _notes(rows)[["key", "t"]]
    known = map(_read, folder.glob(f"repeats-{_number(source):x}-*"))
    alike = (its[np.isin(its["key"], wanted["key"])][["key", "t"]] for its in known)
    return any({*wanted.tolist()}.intersection(its.tolist()) for its in alike)


class Repeats:
    def __init__(self, folder: Path, source: str, held: AsyncExitStack) -> None:
        self.source = source
        self._known: dict[str, _Notes] = {}
        """For each backlog, those of the others, in order."""
        self._others = list[_Notes]()
        """Of the same source's other feeders that have ended."""
        paths = (folder / f"repeats-{_number(source):x}-{slot}" for slot in count())
        with explained(folder):
            folder.mkdir(0o700, parents=True, exist_ok=True)
            for self._path in paths:
                self._file = held.enter_context(self._path.open("ab", buffering=0))
                with suppress(BlockingIOError):
                    fcntl.flock(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    break
            for path in folder.glob(f"repeats-{_number(source):x}-*"):
                with suppress(BlockingIOError), path.open("rb") as other:
                    fcntl.flock(other, fcntl.LOCK_SH | fcntl.LOCK_NB)
                    self._others.append(_read(path))
            self._count = len(_read(self._path))
            self._file.truncate(self._count * _NOTE.itemsize)

    def __bool__(self) -> bool:
        """Whether it knows of any."""
        return bool(self._count or any(map(len, self._others)))

    def sift(self, entries: Sequence[Entry], run: str, fleet: str, beside: str) -> int:
        """Takes the repeats out of that backlog's entries, and counts them. The rows of the backlog
        `beside` may have been heard together with them, and so are none."""
        if run not in self._known:
            with explained(self._path):
                notes = np.concatenate([*self._others, _read(self._path)])
            is_other = ~np.isin(notes["run"], [_number(run), _number(beside)])
            notes = notes[is_other & (notes["fleet"] == _number(fleet))]
            self._known[run] = notes[np.lexsort((notes["t"], notes["key"]))]
        known, rows = self._known[run], [row for entry in entries for row in entry.rows]
        if not (len(known) and rows):
            return 0
        keys, times = known["key"], known["t"]
        wanted = _notes(rows)["key"]
        among = map(slice, keys.searchsorted(wanted), keys.searchsorted(wanted, "right"))
        for entry in entries:
            is_new = [
                its.start == its.stop or abs(times[its] - row[0]).min() > _slack_s(entry, row)
                for row, its in zip(entry.rows, among, strict=False)
            ]
            entry.rows = list(compress(entry.rows, is_new))
        return len(rows) - sum(len(entry.rows) for entry in entries)

    def note(self, entries: Sequence[Entry], run: str, fleet: str) -> None:
        notes = _notes([row for entry in entries for row in entry.rows], run, fleet)
        with explained(self._path):
            if self._count + len(notes) > 2 * _KEPT:
                notes, self._count = np.concatenate([_read(self._path)[-_KEPT:], notes]), 0
                self._file.truncate(0)
            self._count += self._file.write(notes.tobytes()) // _NOTE.itemsize


def _slack_s(entry: Entry, row: Row) -> float:
    is_under_way = math.hypot(row[3], row[4]) > KNOT_M_S
    return (entry.slack_s[is_under_way] if row[6] else 0) + 1e-3

"""One run's live reports on disk, from the moment they are heard until their fate is known.

They wait in the spool. One transaction moves a stretch of it into batches, and into spans that are
kept while another feed may own their water. Each run has a backlog to itself, so that no other
process can hold it up. It also drains those that ended runs of its fleet have left.
"""

import fcntl
import os
import secrets
import zlib
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, Self

import msgspec
import numpy as np

from wakemap.batch import Batch
from wakemap.errors import WakemapError
from wakemap.feeder.ages import Stamp, age_s, stamp, uptime_s
from wakemap.feeder.outbox import Outbox, explained
from wakemap.feeder.ownership import Span
from wakemap.feeder.parcel import Parcel, encoded
from wakemap.feeder.spool import Entry, Place, Spool


class Label(msgspec.Struct, frozen=True):
    """Whose reports a backlog holds."""

    url: str
    apis: frozenset[str]
    fleet: str = ""
    """Empty until a craft has named it."""
    range_m: float | None = None

    def inherits(self, earlier: "Label") -> bool:
        if earlier.fleet:
            return earlier.fleet == self.fleet
        return earlier.url == self.url or bool(earlier.apis & self.apis)


class Backlog(Outbox):
    def __init__(self, path: Path) -> None:
        """Raises `BlockingIOError` if a running feed has it."""
        with explained(path):
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            self._lock = path.with_suffix(".spool").open("a")
        try:
            fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if not os.fstat(self._lock.fileno()).st_nlink:  # Its last owner has just deleted it.
                raise BlockingIOError
            super().__init__(path)
            with explained(path):
                label = self._db.execute("SELECT label FROM label").fetchone()
                self._stored: Place = self._db.execute("SELECT * FROM planned").fetchone()
        except BaseException:
            self._lock.close()
            raise
        self.label = msgspec.json.decode(label[0], type=Label) if label else None
        self.spool, self._read = Spool(path), self._stored
        self._kept: dict[Span, tuple[int, int]] = {}
        """The id of each, and the number of squares that it is stored with."""
        self._shift_s = 0.0
        """From the uptime of its boot to that of this one."""

    @classmethod
    def new(cls, folder: Path, label: Label) -> Self:
        backlog = cls(folder / f"live-{secrets.token_hex(8)}.sqlite")
        backlog.relabel(label)
        return backlog

    @classmethod
    def abandoned(cls, folder: Path, on_damage: Callable[[str], None]) -> Iterator[Self]:
        """One that cannot be read stays where it is, and stops no feed."""
        for path in sorted(folder.glob("live-*.sqlite")):
            try:
                yield cls(path)
            except BlockingIOError:
                continue
            except WakemapError as error:
                on_damage(f"The backlog in {path} cannot be read: {error.__cause__ or error}")

    def relabel(self, label: Label) -> None:
        if label != self.label:
            with self.transaction():
                self._db.execute("DELETE FROM label")
                self._db.execute("INSERT INTO label VALUES (?)", (msgspec.json.encode(label),))
        self.label = label

    def resume(self) -> tuple[int, list[Span], list[Parcel]]:
        """What an ended run has left: the count of rows in its spool, its spans and its batches."""
        rows, now = 0, stamp()
        with explained(self.path):
            for entry, _ in self.spool.read(self._read):
                rows += len(entry.rows)
                self._shift_s = now[1] - age_s(entry.heard, now) - entry.heard[1]
            for number, data in self._db.execute("SELECT * FROM kept").fetchall():
                span = _unpacked(data, now)
                self._kept[span] = number, len(span.squares)
            spans = sorted(self._kept, key=lambda span: span.from_s)
            return rows, spans, self._parcels("true")

    def read(self, most_rows: int, most_entries: int) -> list[tuple[float, Entry]]:
        """The next of its spool, each with its time as an uptime of this boot."""
        found: list[tuple[float, Entry]] = []
        with explained(self.path):
            for entry, place in self.spool.read(self._read):
                self._read = place
                found.append((entry.heard[1] + self._shift_s, entry))
                if (most_rows := most_rows - len(entry.rows)) <= 0 or len(found) >= most_entries:
                    break
        return found

    def plan(self, parcels: Sequence[Parcel], kept: Sequence[Span]) -> None:
        """These now hold all that was read of the spool, and all that was kept before."""
        before, read = self._kept, self._read
        self._kept = {
            span: (before[span][0] if span in before else secrets.randbits(62), len(span.squares))
            for span in kept
            if len(span.rows)
        }
        gone = [(before[span][0],) for span in before.keys() - self._kept.keys()]
        changed = [
            (self._kept[span][0], _packed(span)) for span, _ in self._kept.items() - before.items()
        ]

        def store() -> None:
            self.spool.drop(self._stored)  # As of an earlier commit.
            self._insert(parcels)
            self._db.executemany("DELETE FROM kept WHERE id = ?", gone)
            self._db.executemany("INSERT OR REPLACE INTO kept VALUES (?, ?)", changed)
            self._db.execute("UPDATE planned SET file = ?, offset = ?", read)

        if parcels or gone or changed or read[0] != self._stored[0]:
            self._steps.append(store)

    def _commit(self) -> None:
        super()._commit()
        with explained(self.path):
            self._stored = self._db.execute("SELECT * FROM planned").fetchone()

    def is_empty(self) -> bool:
        self._commit()
        query = "SELECT EXISTS (SELECT 1 FROM kept) OR EXISTS (SELECT 1 FROM batches)"
        with explained(self.path):
            unread = any(entry.rows for entry, _ in self.spool.read(self._read))
            return not (unread or self._db.execute(query).fetchone()[0])

    def close(self) -> None:
        """An empty one is deleted."""
        with self._lock, explained(self.path):
            self._thread.shutdown()
            try:
                self.spool.sync()
                empty = self.is_empty()
            finally:
                self._db.close()
            if empty:
                self.spool.drop()
                for suffix in ".sqlite", ".lock", ".spool":
                    self.path.with_suffix(suffix).unlink(missing_ok=True)


def _packed(span: Span) -> bytes:
    squares = np.diff(sorted(span.squares), prepend=0)
    ended = stamp(uptime_s() - span.until_s)
    fields = span.until_s - span.from_s, squares, span.rows.columns(), span.seconds, span.t
    return zlib.compress(encoded((ended, *fields)), 1)


def _unpacked(data: bytes, now: Stamp) -> Span:
    ended, lasted_s, squares, columns, *fields = msgspec.msgpack.decode(zlib.decompress(data))
    until_s = now[1] - age_s(ended, now)
    rows: dict[str, Any] = {name: np.array(column) for name, column in columns.items()}
    return Span(
        until_s - lasted_s, until_s, set(np.cumsum(squares).tolist()), Batch(**rows), *fields
    )

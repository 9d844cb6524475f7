"""A live source's reports on disk, from the moment they are heard until their fate is known.

Each running feed has a database to itself, so that no other process can hold it up, and one
transaction turns its reports into batches. It also drains those that ended feeds of its fleet have
left. A commit for each report would wear out a card, so between commits they are in a spool, which
is never synced: it outlasts a kill, not a power cut.
"""

import fcntl
import math
import os
import secrets
import struct
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import count, repeat
from pathlib import Path
from typing import Any, NamedTuple, Self

import msgspec

from wakemap.errors import WakemapError
from wakemap.feeder.outbox import Outbox, Parcel, explained
from wakemap.node.ages import Stamp, stamp
from wakemap.readers.radar import Row

_COLUMNS = "id, boot, uptime_s, wall_t, t, lon, lat, vx, vy, track, mark"
MARKED = "mark > 0 = 1"
ECHOES, TARGETS = (f"mark > 0 = 0 AND track {its} {1 << 30}" for its in ("<", ">="))
"""Kinds of rows: AIS reports, a radar's rows that have an MMSI, and its others."""
_SCHEMA = (
    f"""CREATE TABLE IF NOT EXISTS heard (
        id INTEGER PRIMARY KEY AUTOINCREMENT, {_COLUMNS.removeprefix("id, ")})""",
    "CREATE INDEX IF NOT EXISTS in_turn ON heard (mark > 0, id)",
    f"CREATE INDEX IF NOT EXISTS targets ON heard (mark > 0, id) WHERE {TARGETS}",
    "CREATE TABLE IF NOT EXISTS label (label BLOB)",
)
_PROMPT = repeat(0.0)
_SPOOLED = struct.Struct("<2q7d2q")


class Held(NamedTuple):
    id: int
    heard: Stamp
    row: Row


def _held(found: tuple[Any, ...]) -> Held:
    return Held(found[0], found[1:4], found[4:])


class Label(msgspec.Struct, frozen=True):
    """Whose reports a backlog holds."""

    url: str
    apis: frozenset[str]
    fleet: str = ""
    """Empty until a craft has named it."""

    def continues(self, earlier: "Label") -> bool:
        return (self.url, self.apis) == (earlier.url, earlier.apis)

    def inherits(self, earlier: "Label") -> bool:
        if earlier.fleet:
            return earlier.fleet == self.fleet
        return earlier.url == self.url or bool(earlier.apis & self.apis)


class Backlog(Outbox):
    def __init__(self, path: Path) -> None:
        """Raises `BlockingIOError` if a running feed has it."""
        with explained(path):
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            self._spool = path.with_suffix(".spool").open("a+b", buffering=0)
        try:
            fcntl.flock(self._spool, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if not os.fstat(self._spool.fileno()).st_nlink:  # Its last owner has just deleted it.
                raise BlockingIOError
            super().__init__(path, "", "")
        except BaseException:
            self._spool.close()
            raise
        with self.transaction():
            for statement in _SCHEMA:
                self._db.execute(statement)
            found = self._db.execute("SELECT label FROM label").fetchone()
            self.label = msgspec.json.decode(found[0], type=Label) if found else None
            self._spool.seek(0)
            data = self._spool.read()
            # A power cut may leave zeros, or rows that were committed and may since have gone.
            last_id = self._last_id()
            whole = _SPOOLED.iter_unpack(data[: len(data) - len(data) % _SPOOLED.size])
            self._insert(row for row in whole if row[0] > last_id)
            self._first_id = self._next_id = self._last_id() + 1
        with explained(path):
            self._spool.truncate(0)
        self._source = self.label.fleet if self.label else ""
        self._spooled: list[tuple[Any, ...]] = []

    @classmethod
    def own(cls, folder: Path, label: Label) -> Self:
        """That of the last run from this source to these craft, or else a new one."""
        for backlog in cls.abandoned(folder, lambda error: None):
            if backlog.label and label.continues(backlog.label):
                return backlog
            backlog.close()
        return cls._new(folder, label)

    @classmethod
    def _new(cls, folder: Path, label: Label) -> Self:
        backlog = cls(folder / f"live-{secrets.token_hex(8)}.sqlite")
        backlog.relabel(label)
        return backlog

    @classmethod
    def abandoned(cls, folder: Path, on_damage: Callable[[str], None]) -> Iterator[Self]:
        """One that cannot be read stays where it is, and stops no feed."""
        for path in sorted(folder.glob("live-*.sqlite")):
            try:
                backlog = cls(path)
            except BlockingIOError:
                continue
            except WakemapError as error:
                on_damage(f"The backlog in {path} cannot be read: {error.__cause__ or error}")
                continue
            yield backlog

    def meet(self, label: Label) -> Self:
        """The backlog to go on with. A fleet that had these addresses keeps its own rows."""
        if not self.label or self.label.fleet in ("", label.fleet):
            self.relabel(label)
            return self
        self.hold()
        other, ours = self._new(self.path.parent, label), "FROM heard WHERE id >= ?"
        found = self._db.execute(f"SELECT {_COLUMNS} {ours}", (self._first_id,))
        other.take_in(map(_held, found), [])
        with self.transaction():
            self._db.execute(f"DELETE {ours}", (self._first_id,))
        self.close()
        return other

    def relabel(self, label: Label) -> None:
        if label != self.label:
            with self.transaction():
                self._db.execute("DELETE FROM label")
                self._db.execute("INSERT INTO label VALUES (?)", (msgspec.json.encode(label),))
        self.label, self._source = label, label.fleet

    def close(self) -> None:
        """An empty one is deleted."""
        with self._spool, explained(self.path):
            try:
                self.hold()
                self.flush()
                empty = self.is_empty()
            finally:
                self._db.close()
            for suffix in (".sqlite", ".lock", ".spool") if empty else ():
                self.path.with_suffix(suffix).unlink(missing_ok=True)

    def is_empty(self) -> bool:
        query = "SELECT EXISTS (SELECT 1 FROM heard) OR EXISTS (SELECT 1 FROM batches)"
        return not self._db.execute(query).fetchone()[0]

    def count(self) -> int:
        """The reports that are in no batch."""
        return self._db.execute("SELECT count(*) FROM heard").fetchone()[0] + len(self._spooled)

    def unsettled(self) -> list[Parcel]:
        """The batches that earlier runs left for its fleet."""
        return self._parcels("source = ?", self._source)

    def hear(self, rows: Sequence[Row], lates_s: Iterable[float] = _PROMPT) -> None:
        (boot, now_s, now_t), late = stamp(), zip(count(self._next_id), rows, lates_s)
        heard = [(number, boot, now_s - by_s, now_t - by_s, *row) for number, row, by_s in late]
        self._next_id += len(heard)
        self._spooled += heard
        with suppress(OSError):  # The next commit reports a full disk.
            self._spool.write(b"".join(_SPOOLED.pack(*row) for row in heard))

    def hold(self) -> None:
        """Commits the spool."""
        if self._spooled:
            with self.transaction():
                self._insert(self._spooled)
            self._spooled.clear()
            self._spool.truncate(0)

    def take_in(self, held: Iterable[Held], parcels: Sequence[Parcel]) -> None:
        """They keep their ids, so doing it twice is safe."""
        with self.transaction():
            self._insert((number, *heard, *row) for number, heard, row in held)
            self._next_id = max(self._next_id, self._last_id() + 1)
            known = {parcel.encoded() for parcel in self.unsettled()}
            self.plan(fresh := [parcel for parcel in parcels if parcel.encoded() not in known])
            calls = [(p.api, p.feed, p.number, p.id) for p in fresh if p.feed]
            update = "UPDATE batches SET state = 'sent', api = ?, feed = ?, number = ? WHERE id = ?"
            self._db.executemany(update, calls)

    def oldest(self, most: int, kind: str) -> list[Held]:
        query = f"SELECT {_COLUMNS} FROM heard WHERE {kind} ORDER BY id LIMIT ?"
        return list(map(_held, self._db.execute(query, (most,))))

    def next_marked(self, after_id: int | None) -> float:
        query = f"SELECT id FROM heard WHERE {MARKED} AND id > ? ORDER BY id LIMIT 1"
        found = self._db.execute(query, (-math.inf if after_id is None else after_id,)).fetchone()
        return found[0] if found else math.inf

    def remove(self, held: Iterable[Held]) -> None:
        """Within a transaction."""
        self._db.executemany("DELETE FROM heard WHERE id = ?", ((one.id,) for one in held))

    def _last_id(self) -> int:
        found = self._db.execute("SELECT seq FROM sqlite_sequence WHERE name = 'heard'").fetchone()
        return max(found[0], 0) if found else 0

    def _insert(self, rows: Iterable[tuple[Any, ...]]) -> None:
        self._db.executemany(f"INSERT OR IGNORE INTO heard VALUES ({'?, ' * 10}?)", rows)

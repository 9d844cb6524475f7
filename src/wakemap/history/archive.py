"""`history.db`: the tallies on this disk. A craft has its own, and a station everybody's.

None is ever dropped, but for a draft once a later one has all its batches. At a station a tally
*waits* until the summary of its craft has all its positions, and only then enters the accounts.
"""

import logging
import os
import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from msgspec import msgpack

from wakemap.history import tally
from wakemap.history.accounts import Brief, Entry
from wakemap.history.tally import Label, Tally, beyond, count, name_of

NAME = "history.db"
PAGE_BYTES = 1 << 19
_WAITS, _ALONE, _MEETS = range(3)
_TABLES = """
create table if not exists tallies (serial integer primary key autoincrement, name blob unique,
    craft int, state int, low int, high int, brief blob, data blob);
create index if not exists by_craft on tallies (craft, state, high, low);
create table if not exists cursors (source int primary key, cursor blob);
insert or ignore into cursors values (-1, randomblob(8));
"""
"""`low` and `high` bound the streams that a tally names. The cursor of -1 names this file."""
_brief = msgpack.Decoder(Brief).decode

log = logging.getLogger(__name__)


class Cursor(NamedTuple):
    """How far a station has read an archive."""

    archive: bytes = b""
    serial: int = 0
    name: bytes = b""


class TallyPage(NamedTuple):
    tallies: list[bytes]
    cursor: Cursor
    has_more: bool


class Archive:
    """For one thread at a time. Any call may raise `OSError`, and can then be repeated."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / NAME
        self._connection: sqlite3.Connection | None = None
        self.changed: set[int] = set()
        """The craft whose entries have, since the caller last emptied this."""
        self.openings = 0
        """After each, all may have changed."""

    @contextmanager
    def _transaction(self) -> Iterator[sqlite3.Connection]:
        try:
            if not self._path.exists():
                self.close()
            if self._connection is None:
                self._path.touch(0o600)
                self._connection = sqlite3.connect(self._path, check_same_thread=False)
                self._connection.executescript(_TABLES)
                self.openings += 1
            with self._connection:
                yield self._connection
        except sqlite3.Error as error:
            self.close()
            if error.sqlite_errorcode & 0xFF in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB):
                log.error("%s is damaged (%s); setting it aside", NAME, error)
                self._path.replace(self._path.with_name(f"history.damaged-{os.urandom(4).hex()}"))
            raise OSError(f"{NAME}: {error}") from error

    def open(self) -> int:
        """Returns its `openings`."""
        with self._transaction():
            return self.openings

    def close(self) -> None:
        if self._connection:
            self._connection.close()
        self._connection = None

    def add(self, tallies: Iterable[bytes], read: tuple[int, Cursor] | None = None) -> None:
        """Returns once they are on the disk. `read` says from whom they are, and up to where."""
        with self._transaction() as db:
            for data in tallies:
                label = tally.decode(data).label
                streams = [run.stream for run in label.positions + label.calls]
                row = (
                    label.craft,
                    _WAITS,
                    min(streams),
                    max(streams),
                    msgpack.encode(Brief.of(label)),
                )
                db.execute(
                    "insert into tallies select null, ?1, ?2, ?3, ?4, ?5, ?6, ?7"
                    " where not exists (select 1 from tallies where name = ?1)",
                    (name_of(data), *row, data),
                )
            if read and read[1] != self._cursor(db, read[0]):
                db.execute("replace into cursors values (?, ?)", (read[0], msgpack.encode(read[1])))

    def cursors(self) -> dict[int, Cursor]:
        with self._transaction() as db:
            rows = db.execute("select * from cursors where source >= 0")
            return {source: msgpack.decode(data, type=Cursor) for source, data in rows}

    def _cursor(self, db: sqlite3.Connection, source: int) -> Cursor:
        row = db.execute("select cursor from cursors where source = ?", (source,)).fetchone()
        return msgpack.decode(row[0], type=Cursor) if row else Cursor()

    def page(self, after: Cursor, most_bytes: int = PAGE_BYTES) -> TallyPage:
        """It begins anew if the cursor is another file's, or this one has been rolled back."""
        with self._transaction() as db:
            (own,) = db.execute("select cursor from cursors where source = -1").fetchone()
            (last,) = db.execute("select seq from sqlite_sequence").fetchone() or (0,)
            query = "select name from tallies where serial = ?"  # A draft may be gone.
            (name,) = db.execute(query, (after.serial,)).fetchone() or (after.name,)
            if (after.archive, after.name) != (own, name) or after.serial > last:
                after = Cursor(own)
            found, size = list[bytes](), 0
            query = "select serial, name, data from tallies where serial > ? order by serial"
            for serial, name, data in db.execute(query, (after.serial,)):
                if size >= most_bytes:
                    return TallyPage(found, after, True)
                after, size = Cursor(own, serial, name), size + len(data)
                found += [data] * (name_of(data) == name)
            return TallyPage(found, after, False)

    def contents(self) -> Iterator[list[bytes]]:
        """All, a page at a time."""
        page = TallyPage([], Cursor(), self._path.exists())
        while page.has_more:
            yield (page := self.page(page.cursor)).tallies
        self.close()

    def read(self, serial: int) -> Tally:
        """A damaged one is dropped, and everything is fetched again."""
        with self._transaction() as db:
            query = "select name, data from tallies where serial = ?"
            name, data = db.execute(query, (serial,)).fetchone() or (None, b"")
            if name_of(data) == name:
                return tally.decode(data)
            db.execute("delete from tallies where serial = ?", (serial,))
            db.execute("delete from cursors where source >= 0")
        self.close()
        raise OSError(f"a tally in {NAME} is damaged, and is being fetched again")

    def waiting(self, after: int) -> dict[int, Label]:
        """By their serials, those above one."""
        with self._transaction() as db:
            query = "select serial from tallies where serial > ? and state = ?"
            serials = db.execute(query, (after, _WAITS)).fetchall()
        return {serial: self.read(serial).label for (serial,) in serials}

    def admit(self, labels: dict[int, Label]) -> None:
        """Of some that wait."""
        with self._transaction() as db:
            for serial, label in labels.items():
                self.changed.add(label.craft)
                self._admit(db, serial, label)

    def _admit(self, db: sqlite3.Connection, serial: int, label: Label) -> None:
        query = "select name, low, high, data from tallies where serial = ?"
        name, low, high, data = db.execute(query, (serial,)).fetchone()
        new = tally.decode(data)
        near = db.execute(
            "select serial, name, data from tallies"
            " where craft = ? and state in (?, ?) and high >= ? and low <= ?",
            (label.craft, _ALONE, _MEETS, low, high),
        )
        sound = (its for its in near if name_of(its[2]) == its[1])
        others = {(its_name, its): tally.decode(data) for its, its_name, data in sound}
        others = {key: its for key, its in others.items() if label.meets(its.label)}
        drafts = {key: its for key, its in others.items() if its.label.first == label.first}
        for key, its in drafts.items():
            if _outdates(its, key[0], new, name):
                db.execute("delete from tallies where serial = ?", (serial,))
                return
        for key, its in drafts.items():
            if _outdates(new, name, its, key[0]):
                db.execute("delete from tallies where serial = ?", key[1:])
                del others[key]
        states = [(_MEETS, key[1]) for key in others] + [(_MEETS if others else _ALONE, serial)]
        db.executemany("update tallies set state = ? where serial = ?", states)

    def crafts(self) -> list[int]:
        with self._transaction() as db:
            return [craft for (craft,) in db.execute("select distinct craft from tallies")]

    def entries(self, craft: int) -> list[Entry]:
        """Of those that have been admitted."""
        with self._transaction() as db:
            query = "select serial, name, brief, state from tallies where craft = ? and state > ?"
            rows = db.execute(query, (craft, _WAITS)).fetchall()
        return [
            Entry(serial, name, _brief(brief), self.read(serial).label if state == _MEETS else None)
            for serial, name, brief, state in rows
        ]


def _outdates(new: Tally, name: bytes, other: Tally, other_name: bytes) -> bool:
    """Two of the same batches may differ a little, if a craft has added them up anew at a boot."""
    own, its = new.label.positions, other.label.positions
    is_later = (count(own), not new.is_rough, name) > (count(its), not other.is_rough, other_name)
    return is_later and not (other.is_part or beyond(its, own))

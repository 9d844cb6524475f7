"""`history.db`: the tallies that a station has fetched.

None is ever dropped, but for a draft once a later one has all its batches. A tally *waits* until
the summary of its craft has all its positions, and only then enters the accounts.

A tally's name is its hash. The other columns are derived from it, and its `brief` has a checksum of
them. A row that fails is entered anew, or dropped if its tally is damaged. A damaged file is
written anew from its sound tallies. The station then fetches what it lacks.
"""

import logging
import shutil
import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from itertools import islice
from pathlib import Path
from typing import Any

from msgspec import msgpack

from wakemap.damage import Damaged, noticing_damage, readable_rows, sealed, unchecked
from wakemap.history import tally
from wakemap.history.accounts import Brief, Entry
from wakemap.history.tally import Label, Runs, Span, Tally, beyond, count, name_of, united
from wakemap.replication import owner

NAME = "history.db"
_WAITS, _ALONE, _MEETS = range(3)
_TABLES = """
create table if not exists tallies (serial integer primary key autoincrement, name blob unique,
    craft int, state int, low int, high int, brief blob, data blob);
create index if not exists by_craft on tallies (craft, state, high, low);
drop table if exists cursors;
"""
"""`low` and `high` bound the streams that a tally names."""
_DERIVED = "cast(brief as blob), cast(name as blob), +craft, +state, +low, +high"
_OF_CRAFT = f"from tallies where craft = ? and state in ({_ALONE}, {_MEETS})"
_AT_ONCE = 128
_brief = msgpack.Decoder(Brief).decode

log = logging.getLogger(__name__)


def _key(*columns: Any) -> bytes:
    return repr(columns).encode()


def _is_sound(name: bytes | None, data: bytes | None) -> bool:
    return name_of(data or b"") == name


def _data(db: sqlite3.Connection, serial: int) -> bytes:
    query = "select cast(name as blob), cast(data as blob) from tallies where serial = ?"
    name, data = db.execute(query, (serial,)).fetchone() or (None, b"")
    if not _is_sound(name, data):
        raise Damaged("a tally does not match its name")
    return bytes(data)


class Archive:
    """For one thread at a time. Any call may raise `OSError`, and can then be repeated."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / NAME
        self._connection: sqlite3.Connection | None = None
        self._is_damaged = False
        self.changed: set[int] = set()
        """The craft whose entries have, since the caller last emptied this."""
        self.arrived: set[int] = set()
        """Likewise, those with a new tally that waits."""
        self.openings = 0
        """After each, all may have changed, and tallies may be gone."""

    @contextmanager
    def _transaction(self) -> Iterator[sqlite3.Connection]:
        try:
            with noticing_damage():
                if not self._path.exists():
                    self.close()
                with (db := self._connection or self._connect()):
                    yield db
        except Damaged as damage:
            log.error("%s is damaged (%s); keeping its sound tallies", NAME, damage)
            # The next opening mends a bad row. What SQLite itself has found takes a new file.
            self._is_damaged = self._connection is None or damage.__cause__ is not None
            self.close()
            raise OSError(f"{NAME} is damaged, and is being mended") from damage
        except sqlite3.Error as error:
            raise OSError(f"{NAME}: {error}") from error

    def _connect(self) -> sqlite3.Connection:
        self.openings += 1
        if self._is_damaged and self._path.exists():
            self._renew()
        self._path.touch(0o600)
        db = sqlite3.connect(self._path, check_same_thread=False)
        try:
            db.executescript(_TABLES)
            if db.execute("pragma integrity_check(1)").fetchall() != [("ok",)]:
                raise Damaged("SQLite's integrity check failed")
            self._mend_rows(db)
            waits = db.execute("select distinct craft from tallies where state = ?", (_WAITS,))
            self.arrived.update(craft for (craft,) in waits)
        except BaseException:
            db.close()
            raise
        self._connection, self._is_damaged = db, False
        return db

    def _mend_rows(self, db: sqlite3.Connection) -> None:
        """Those of release 0.9.0 have no checksum, so they too are entered anew."""
        bad = []
        query = f"select serial, cast(data as blob), {_DERIVED} from tallies"
        for serial, data, brief, name, *columns in db.execute(query):
            with suppress(Damaged):
                if unchecked(brief or b"", _key(name, *columns)) and _is_sound(name, data):
                    continue
            bad.append((serial, data is not None and _is_sound(name, data)))
        for at in range(0, len(bad), _AT_ONCE):
            with db:
                for serial, is_sound in bad[at : at + _AT_ONCE]:
                    query = "delete from tallies where serial = ? returning cast(data as blob)"
                    ((data,),) = db.execute(query, (serial,)).fetchall()
                    if is_sound:
                        self._enter(db, data)
                    else:
                        log.error("a tally in %s is damaged; fetching it again", NAME)

    def _renew(self) -> None:
        path = self._path
        (draft := path.with_suffix(".draft")).unlink(missing_ok=True)
        if shutil.disk_usage(path.parent).free < 1.25 * path.stat().st_size:
            raise OSError(f"{NAME} is damaged, and its disk has no room for a sound copy")
        draft.touch(0o600)
        with closing(sqlite3.connect(draft)) as db, db:
            db.executescript(_TABLES)
            for some in self.contents():
                for data in some:
                    self._enter(db, data)
        path.replace(path.with_suffix(".damaged"))  # A bad sector must not be handed out again.
        path.with_name(f"{NAME}-journal").unlink(missing_ok=True)
        draft.replace(path)

    def contents(self) -> Iterator[list[bytes]]:
        """All that are sound, a few at a time. It changes nothing, so any thread may call it."""
        if self._path.exists():
            with closing(sqlite3.connect(self._path, 60, check_same_thread=False)) as db:
                found = (row[1] for row in readable_rows(db, "tallies") if _is_sound(*row))
                yield from iter(lambda: [*islice(found, _AT_ONCE)], [])

    def open(self) -> int:
        """Returns its `openings`. It reads a little, to notice a file that was overwritten."""
        with self._transaction() as db:
            db.execute("select max(serial) from tallies").fetchall()
            return self.openings

    def close(self) -> None:
        if self._connection:
            self._connection.close()
        self._connection = None

    def add(self, tallies: Iterable[bytes]) -> None:
        """Returns once they are on the disk."""
        with self._transaction() as db:
            for data in tallies:
                self._enter(db, data)

    def _enter(self, db: sqlite3.Connection, data: bytes) -> None:
        label = (whole := tally.decode(data)).label
        streams = [run.stream for run in label.positions + label.calls]
        row = name_of(data), label.craft, _WAITS, min(streams), max(streams)
        db.execute(
            "insert into tallies select null, ?1, ?2, ?3, ?4, ?5, ?6, ?7"
            " where not exists (select 1 from tallies where name = ?1)",
            (*row, sealed(msgpack.encode(Brief.of(whole)), _key(*row)), data),
        )
        self.arrived.add(label.craft)

    def _data(self, serial: int) -> bytes:
        with self._transaction() as db:
            return _data(db, serial)

    def read(self, serial: int) -> Tally:
        return tally.decode(self._data(serial))

    def _serials(self, query: str, *given: int) -> list[int]:
        with self._transaction() as db:
            return [serial for (serial,) in db.execute(f"select serial {query}", given)]

    def check(self, craft: int) -> None:
        """Reads all its tallies. A day's table would hide one that is damaged."""
        for serial in self._serials("from tallies where craft = ?", craft):
            self._data(serial)

    def near(self, span: Span) -> Iterator[bytes]:
        """Those admitted whose bounds overlap it, in order of their last positions."""
        craft, (first, _), (last, _) = owner(span.first[0]), *span
        with self._transaction() as db:
            query = f"select serial, {_DERIVED} {_OF_CRAFT} and high >= ? and low <= ?"
            rows = db.execute(query, (craft, first, last)).fetchall()
            briefs = {serial: _brief(unchecked(its, _key(*row))) for serial, its, *row in rows}
        found = (
            k for k, its in briefs.items() if its.last >= span.first and its.first <= span.last
        )
        return map(self._data, sorted(found, key=lambda serial: briefs[serial].last))

    def positions(self, craft: int, first_stream: int) -> Runs:
        """That the admitted ones have, from that stream on."""
        serials = self._serials(f"{_OF_CRAFT} and high >= ?", craft, first_stream)
        runs = (run for serial in serials for run in self.read(serial).label.positions)
        return united(run for run in runs if run.stream >= first_stream)

    def waiting(self, after: int, craft: int | None = None) -> dict[int, Label]:
        """By their serials, those above one. They are of that craft, or else of all."""
        query = "from tallies where craft = ? and state = ? and +serial > ?"
        crafts = self.crafts() if craft is None else [craft]
        serials = (its for one in crafts for its in self._serials(query, one, _WAITS, after))
        return {serial: self.read(serial).label for serial in serials}

    def admit(self, labels: dict[int, Label]) -> None:
        """Of some that wait."""
        with self._transaction() as db:
            for serial, label in labels.items():
                self.changed.add(label.craft)
                self._admit(db, serial, label)

    def _admit(self, db: sqlite3.Connection, serial: int, label: Label) -> None:
        query = "select name, low, high from tallies where serial = ?"
        (name, low, high), new = (
            db.execute(query, (serial,)).fetchone(),
            tally.decode(_data(db, serial)),
        )
        query = f"select serial, name, data {_OF_CRAFT} and high >= ? and low <= ?"
        sound = (its for its in db.execute(query, (label.craft, low, high)) if _is_sound(*its[1:]))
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
        for each in serial, *(key[1] for key in others):
            query = f"select {_DERIVED} from tallies where serial = ?"
            brief, *row = db.execute(query, (each,)).fetchone()
            plain, row[2] = unchecked(brief, _key(*row)), _MEETS if others else _ALONE
            query = "update tallies set state = ?, brief = ? where serial = ?"
            db.execute(query, (row[2], sealed(plain, _key(*row)), each))

    def crafts(self) -> list[int]:
        with self._transaction() as db:
            return [craft for (craft,) in db.execute("select distinct craft from tallies")]

    def entries(self, craft: int) -> list[Entry]:
        """Of those that have been admitted."""
        with self._transaction() as db:
            rows = db.execute(f"select serial, {_DERIVED} {_OF_CRAFT}", (craft,)).fetchall()
            found = [(k, row, _brief(unchecked(its, _key(*row)))) for k, its, *row in rows]
        return [
            Entry(serial, row[0], brief, self.read(serial).label if row[2] == _MEETS else None)
            for serial, row, brief in found
        ]


def _outdates(new: Tally, name: bytes, other: Tally, other_name: bytes) -> bool:
    """Two of the same batches may differ a little, if a craft has added them up anew at a boot."""
    own, its = new.label.positions, other.label.positions
    is_later = (count(own), not new.is_rough, name) > (count(its), not other.is_rough, other_name)
    return is_later and not (other.is_part or beyond(its, own))

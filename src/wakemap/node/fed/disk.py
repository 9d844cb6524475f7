"""A craft's marks on its disk. What is damaged there is left out, and other craft bring it back."""

import sqlite3
from contextlib import closing, suppress
from pathlib import Path

from msgspec import DecodeError, msgpack

from wakemap.node.fed.marks import Mark, name


class Disk:
    """Its calls block."""

    def __init__(self, folder: Path) -> None:
        self._path, self._before_0_6 = folder / "files.db", folder / "files.msgpack"
        self._tried = folder / "files.tried"
        self._names: set[int] | None = None
        """Of the marks that are there. None if that is not known."""

    def note_trial(self, is_open: bool) -> bool:
        """Whether an earlier boot's trial ended before its outcome was written here."""
        if is_open:
            with suppress(OSError):
                self._tried.touch()
        return self._tried.exists() and not is_open

    def read(self) -> tuple[list[Mark], bool]:
        """With whether they are all of a set that had caught up."""
        marks, whole = list[Mark](), False
        if self._path.exists():
            with suppress(sqlite3.Error), closing(sqlite3.connect(self._path)) as db:
                for key, data in db.execute("SELECT name, mark FROM marks"):
                    with suppress(DecodeError, TypeError, UnicodeError):
                        mark = msgpack.decode(data, type=Mark)
                        marks += [mark] * (name(mark) == key)
                whole = db.execute("PRAGMA user_version").fetchone()[0] == len(marks) + 1
        with suppress(OSError, DecodeError):
            marks += msgpack.decode(self._before_0_6.read_bytes(), type=list[Mark])
        return marks, whole

    def write(self, marks: list[Mark], whole: bool) -> bool:
        """Whether just these are there now."""
        try:
            self._write({name(mark): mark for mark in marks}, whole)
        except (sqlite3.Error, OSError) as error:
            self._names = None
            if type(error) is sqlite3.DatabaseError:  # Damage, and not a full or failing disk.
                with suppress(OSError):
                    self._path.unlink()
        return self._names is not None

    def _write(self, marks: dict[int, Mark], whole: bool) -> None:
        self._path.touch(0o600)
        with closing(sqlite3.connect(self._path)) as db, db:
            db.execute("PRAGMA synchronous = EXTRA")
            db.execute("CREATE TABLE IF NOT EXISTS marks (name INTEGER PRIMARY KEY, mark BLOB)")
            if self._names is None:
                db.execute("DELETE FROM marks")
            there = self._names or set()
            db.executemany("DELETE FROM marks WHERE name = ?", zip(there - marks.keys()))
            new = ((key, msgpack.encode(marks[key])) for key in marks.keys() - there)
            db.executemany("INSERT OR REPLACE INTO marks VALUES (?, ?)", new)
            db.execute(f"PRAGMA user_version = {whole * (len(marks) + 1)}")
        for stale in self._before_0_6, self._tried:
            stale.unlink(missing_ok=True)
        self._names = set(marks)

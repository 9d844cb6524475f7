"""The file of the core's shelf: the pages and pieces that it no longer holds in its ledger.

The core reads back all that it has put here, so a write may fail without harm. A page is checked
against its name as it is read, and any other value against a checksum. A file that is damaged or
removed is written anew from what can still be read of it, and the core fetches what it then lacks.
"""

import logging
import shutil
import sqlite3
from collections.abc import Iterator, Mapping
from contextlib import closing, suppress
from pathlib import Path
from threading import Lock

from wakemap.node.storage.database import Damaged, noticing_damage, sealed, unchecked
from wakemap.replication import STAMPS, is_page, is_true_page

_NAME = "shelf.db"
_TABLE = "CREATE TABLE IF NOT EXISTS pages (name BLOB PRIMARY KEY, data BLOB NOT NULL)"
_PUT = "REPLACE INTO pages VALUES (?, ?)"
_ROW = "SELECT CAST(name AS BLOB), CAST(data AS BLOB) FROM pages WHERE "
_PIECE_KEYS = "SELECT CAST(name AS BLOB) FROM pages WHERE name < x'70'"  # Pages begin with `p`.
_LEAST_FREE_BYTES = 128 << 20  # The ledger's journals may need so many.
_MOST_MISSES = 20_000
"""So many rows in a row are never deleted or damaged: each move ends in a stamp, which stays."""

log = logging.getLogger(__name__)


def _value(key: bytes | None, stored: bytes | None) -> bytes:
    if key and stored and not is_page(key):
        return unchecked(stored, key)
    if not (key and stored and is_true_page(key, stored)):
        raise Damaged("a page does not match its name")
    return stored


def _sound_rows(db: sqlite3.Connection) -> Iterator[tuple[bytes, bytes]]:
    """By their numbers, to get past a damaged part. It gives no stamps, as it may lack rows."""
    number = misses = 0
    while misses < _MOST_MISSES:
        number, misses = number + 1, misses + 1
        with suppress(sqlite3.Error, UnicodeDecodeError, Damaged):
            row = db.execute(f"{_ROW} rowid = ?", (number,)).fetchone()
            if row and _value(*row):
                misses = 0
                yield from [row] * (not row[0].startswith(STAMPS))


class ShelfFile:
    """For any thread. The file is made by the first write."""

    def __init__(self, folder: Path) -> None:
        self._path, self._lock = folder / _NAME, Lock()
        self._db: sqlite3.Connection | None = None
        self._inode: int | None = None
        self._is_damaged = False

    def get(self, key: bytes) -> bytes | None:
        with self._lock:
            try:
                with noticing_damage():
                    db = self._opened()
                    row = db and db.execute(f"{_ROW} name = ?", (key,)).fetchone()
                    return _value(key, row[1]) if row else None
            except (OSError, sqlite3.Error, Damaged) as error:
                self._on_error(error)
        return None

    def piece_keys(self) -> list[bytes]:
        for _ in range(2):  # The second time, it has been written anew.
            with self._lock:
                try:
                    with noticing_damage():
                        db = self._opened()
                        return [key for (key,) in db.execute(_PIECE_KEYS) if key] if db else []
                except (OSError, sqlite3.Error, Damaged) as error:
                    self._on_error(error)
            self.write({})
        return []

    def write(self, values: Mapping[bytes, bytes]) -> None:
        """An empty one is deleted."""
        with self._lock:
            try:
                with noticing_damage():
                    self._write(values)
            except (OSError, sqlite3.Error, Damaged) as error:
                self._on_error(error)

    def _write(self, values: Mapping[bytes, bytes]) -> None:
        if self._db and (self._is_damaged or self._inode != _inode(self._path)):
            self._renew(self._db)
        new = [
            (key, its if is_page(key) else sealed(its, key)) for key, its in values.items() if its
        ]
        if new and shutil.disk_usage(self._path.parent).free < _LEAST_FREE_BYTES:
            raise OSError("the disk is nearly full")
        self._path.touch(0o600)
        if db := self._opened():
            with db:
                db.executemany(_PUT, new)
                deleted = ((key,) for key, its in values.items() if not its)
                db.executemany("DELETE FROM pages WHERE name = ?", deleted)
            if not all(db.execute(f"{_ROW} name = ?", row[:1]).fetchone() == row for row in new):
                raise Damaged("it does not find what it has taken")

    def _opened(self) -> sqlite3.Connection | None:
        if not self._db and self._path.exists():
            self._db = sqlite3.connect(self._path, check_same_thread=False)
            self._inode = _inode(self._path)
            self._db.executescript(f"PRAGMA cache_size = 64; {_TABLE}")
        return self._db

    def _renew(self, old: sqlite3.Connection) -> None:
        (draft := self._path.with_suffix(".draft")).unlink(missing_ok=True)
        draft.touch(0o600)
        with closing(sqlite3.connect(draft)) as db, db:
            db.execute(_TABLE)
            db.executemany(_PUT, _sound_rows(old))
        with suppress(FileNotFoundError):  # A bad sector must not be handed out again.
            self._path.replace(self._path.with_suffix(".damaged"))
        draft.replace(self._path)
        self._close()

    def _on_error(self, error: Exception) -> None:
        if not isinstance(error, Damaged):
            log.warning("cannot use %s (%s); the ledger keeps what is new", _NAME, error)
        elif not self._is_damaged:
            log.error("%s is damaged (%s); fetching what it has lost", _NAME, error)
            self._is_damaged = True

    def _close(self) -> None:
        if self._db:
            self._db.close()
        self._db, self._is_damaged = None, False

    def close(self) -> None:
        with self._lock:
            self._close()


def _inode(path: Path) -> int | None:
    try:
        return path.stat().st_ino
    except FileNotFoundError:
        return None

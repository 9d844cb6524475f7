"""The file of the core's shelf: the pages and pieces that it no longer holds in its ledger.

The core reads back all that it has put here, so a write may fail without harm. A page is checked
against its name as it is read, and any other value against a checksum. A file that is damaged or
removed is written anew from what can still be read of it, and the core fetches what it then lacks.

The core reads in its own thread. That has its own connection, and SQLite's write-ahead log lets it
go on while a write waits for the disk. Each write ends by emptying that log into the file.
"""

import logging
import shutil
import sqlite3
from collections.abc import Iterator, Mapping
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from threading import Lock

from wakemap.damage import Damaged, noticing_damage, readable_rows, sealed, unchecked
from wakemap.replication import STAMPS, is_page, is_true_page

_NAME = "shelf.db"
_TABLE = "CREATE TABLE IF NOT EXISTS pages (name BLOB PRIMARY KEY, data BLOB NOT NULL)"
_DURABLE = "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL"
_SMALL_CACHE = "PRAGMA cache_size = 64"
_PUT = "REPLACE INTO pages VALUES (?, ?)"
_ROW = "SELECT CAST(name AS BLOB), CAST(data AS BLOB), rowid FROM pages WHERE "
_NEXT_KEYS = "SELECT CAST(name AS BLOB) FROM pages WHERE name > ? ORDER BY name LIMIT 256"
_PIECE_KEYS = "SELECT CAST(name AS BLOB) FROM pages WHERE name < x'70'"  # Pages begin with `p`.
_LEAST_FREE_BYTES = 128 << 20  # The ledger's journals may need so many.

log = logging.getLogger(__name__)


def _value(key: bytes | None, stored: bytes | None) -> bytes:
    if key and stored and not is_page(key):
        return unchecked(stored, key)
    if not (key and stored and is_true_page(key, stored)):
        raise Damaged("a page does not match its name")
    return stored


def _sound_rows(db: sqlite3.Connection) -> Iterator[tuple[bytes, bytes]]:
    """It gives no stamps: rows may be gone."""
    for key, stored in readable_rows(db, "pages"):
        with suppress(Damaged):
            if _value(key, stored) and not key.startswith(STAMPS):
                yield key, stored


class ShelfFile:
    """One thread may write while another reads. The file is made by the first write."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / _NAME
        self._reader: sqlite3.Connection | None = None
        self._writer: sqlite3.Connection | None = None
        self._reading = Lock()
        self._inode: int | None = None
        self._is_damaged = False

    def open(self) -> None:
        """It mends a file whose pieces cannot be listed, or the core would never learn of them."""
        if self._path.exists():
            with self._trying():
                self._connect()
            self.piece_keys()
            if self._is_damaged:
                self.write({})

    def get(self, key: bytes) -> bytes | None:
        with self._reading, self._trying():
            rows = self._reader and self._reader.execute(f"{_ROW} name = ?", (key,)).fetchall()
            return _value(key, rows[0][1]) if rows else None
        return None

    def piece_keys(self) -> list[bytes]:
        with self._reading, self._trying():
            if self._reader:
                return [key for (key,) in self._reader.execute(_PIECE_KEYS) if key]
        return []

    def contents(self) -> Iterator[dict[bytes, bytes]]:
        """A few at a time, so that no write waits. Raises if they cannot be listed.

        It gives no stamps, since rows may go meanwhile.
        """
        last = b""
        while True:
            with self._reading:
                rows = self._reader.execute(_NEXT_KEYS, (last,)).fetchall() if self._reader else []
            if not rows:
                return
            found = ((key, self.get(key)) for (key,) in rows if not key.startswith(STAMPS))
            yield {key: value for key, value in found if value}
            (last,) = rows[-1]

    def write(self, values: Mapping[bytes, bytes]) -> None:
        """An empty one is deleted."""
        new = [(k, its if is_page(k) else sealed(its, k)) for k, its in values.items() if its]
        with self._trying():
            if self._is_damaged or self._inode not in (None, _inode(self._path)):
                self._renew()
            if new and shutil.disk_usage(self._path.parent).free < _LEAST_FREE_BYTES:
                raise OSError("the disk is nearly full")
            with (db := self._connect()):
                db.executemany(_PUT, new)
                deleted = ((key,) for key, its in values.items() if not its)
                db.executemany("DELETE FROM pages WHERE name = ?", deleted)
            db.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()
            for key, stored in new:
                if [row[1] for row in db.execute(f"{_ROW} name = ?", (key,))] != [stored]:
                    raise Damaged("it does not find what it has taken")

    def _connect(self) -> sqlite3.Connection:
        if not self._writer:
            self._path.touch(0o600)
            self._writer = sqlite3.connect(self._path, check_same_thread=False)
            self._inode = _inode(self._path)
        if not self._reader:
            self._writer.executescript(f"{_DURABLE}; {_SMALL_CACHE}; {_TABLE}")
            reader = sqlite3.connect(self._path, check_same_thread=False)
            reader.execute(_SMALL_CACHE)
            self._reader = reader
        return self._writer

    def _renew(self) -> None:
        path = self._path
        (draft := path.with_suffix(".draft")).unlink(missing_ok=True)
        draft.touch(0o600)
        with closing(sqlite3.connect(draft)) as db, db:
            db.execute(_TABLE)
            db.executemany(_PUT, _sound_rows(self._writer) if self._writer else ())
        with self._reading:
            self.close()
            with suppress(FileNotFoundError):  # A bad sector must not be handed out again.
                path.replace(path.with_suffix(".damaged"))
            for log_file in path.parent.glob(f"{_NAME}-*"):
                log_file.unlink()
            draft.replace(path)
            self._connect()

    @contextmanager
    def _trying(self) -> Iterator[None]:
        try:
            with noticing_damage():
                yield
        except (OSError, sqlite3.Error) as error:
            log.warning("cannot use %s (%s); the ledger keeps what is new", _NAME, error)
        except Damaged as damage:
            if not self._is_damaged:
                log.error("%s is damaged (%s); fetching what it has lost", _NAME, damage)
            self._is_damaged = True

    def close(self) -> None:
        for db in filter(None, (self._reader, self._writer)):
            db.close()
        self._reader = self._writer = self._inode = None
        self._is_damaged = False


def _inode(path: Path) -> int | None:
    try:
        return path.stat().st_ino
    except FileNotFoundError:
        return None

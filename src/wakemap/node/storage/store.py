"""A craft's data folder: the ledger, which must be durable, and the checkpoint, which may be old.

SQLite does not notice every kind of damage, so each commit also seals the ledger with a checksum
over all its records. A damaged ledger is set aside whole, and the craft goes on as if it had lost
its disk.
"""

import logging
import os
import sqlite3
import zlib
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from itertools import chain
from pathlib import Path
from typing import Self

from msgspec import DecodeError, msgpack

from wakemap import model
from wakemap.credentials import make_private_folder, sync, write_private
from wakemap.errors import WakemapError
from wakemap.replication import Whole, upgrade

FORMAT = 3
_SEAL = "seal"
_VALUES_IN_STATEMENT = 32
# "Read-only" for a file that can be written means a damaged header.
_DAMAGE = (
    sqlite3.SQLITE_CORRUPT,
    sqlite3.SQLITE_NOTADB,
    sqlite3.SQLITE_ERROR,
    sqlite3.SQLITE_READONLY,
)

log = logging.getLogger(__name__)


class _Damaged(Exception):
    pass


@contextmanager
def _noticing_damage() -> Iterator[None]:
    try:
        yield
    except UnicodeDecodeError as error:
        raise _Damaged(error) from error
    except sqlite3.Error as error:
        if error.sqlite_errorcode & 0xFF in _DAMAGE:
            raise _Damaged(error) from error
        raise


def _checked(content: object) -> bytes:
    data = msgpack.encode(content)
    return zlib.crc32(data).to_bytes(4) + data


def _unchecked(data: bytes) -> bytes:
    if data[:4] != zlib.crc32(data[4:]).to_bytes(4):
        raise _Damaged("a checksum does not match")
    return data[4:]


def _checksum(key: str, value: bytes) -> int:
    return zlib.crc32(value, zlib.crc32(key.encode()))


def _upgraded(stored: bytes) -> bytes:
    return model.diff(b"", model.upgrade(stored))


class Store:
    """Holds a lock on the folder until it is closed. `commit` is for one thread at a time."""

    def __init__(self, folder: Path, holder: str) -> None:
        self._folder = folder
        self._holder = holder
        self._format = FORMAT
        self._path, wal = folder / "ledger.db", folder / "ledger.db-wal"
        try:
            make_private_folder(folder)
            try:
                self.records = self._open()
            except _Damaged as damage:
                log.error("the ledger is damaged (%s); catching up from the fleet", damage)
                # In this order: without its log, the rest could pass for an intact ledger.
                self._path.replace(folder / "ledger.damaged")
                wal.unlink(missing_ok=True)
                self.records = self._open()
            # A craft that was killed between a write and its fsync reads that commit back from the
            # page cache, and would acknowledge it as kept.
            sync(wal)
            sync(folder)
            self._checksums = {key: _checksum(key, value) for key, value in self.records.items()}
            if self._format == 1:
                self.records = upgrade.records(self.records, _upgraded)
                self.commit(self.records)
        except (OSError, sqlite3.Error) as error:
            if getattr(error, "sqlite_errorcode", None) == sqlite3.SQLITE_BUSY:
                raise WakemapError(
                    f"another craft is running on {folder}; stop it first"
                ) from error
            raise WakemapError(f"cannot use the data folder {folder}: {error}") from error

    def _open(self) -> dict[str, bytes]:
        os.close(os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600))
        # A file that was just copied here may be only in the page cache, and commits sync only its
        # log. This comes before SQLite's lock, which closing any descriptor of the file would drop.
        sync(self._path)
        self._db = sqlite3.connect(
            self._path, timeout=1.0, isolation_level=None, check_same_thread=False
        )
        self._db.text_factory = bytes
        try:
            with _noticing_damage():
                return self._read()
        except Exception:
            self._db.close()
            raise

    def _read(self) -> dict[str, bytes]:
        self._db.executescript(
            """PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL;
            PRAGMA synchronous = FULL; PRAGMA fullfsync = ON; PRAGMA wal_autocheckpoint = 256;
            CREATE TABLE IF NOT EXISTS records (key TEXT PRIMARY KEY, value BLOB NOT NULL);
            DELETE FROM records WHERE 0;"""  # Writes nothing, but fails if writing would.
        )
        if self._db.execute("PRAGMA integrity_check").fetchall() != [(b"ok",)]:
            raise _Damaged("SQLite's integrity check failed")
        rows = self._db.execute("SELECT CAST(key AS BLOB), CAST(value AS BLOB) FROM records")
        records = {key.decode(): value for key, value in rows}
        if records:
            self._check_seal(records.pop(_SEAL, b""), records)
        return records

    def _check_seal(self, seal: bytes, records: Mapping[str, bytes]) -> None:
        version, holder, checksum = msgpack.decode(_unchecked(seal))[:3]
        if version > FORMAT:
            raise WakemapError(f"{self._folder} was written by a newer wakemap; upgrade this one")
        if holder != self._holder:
            raise WakemapError(f"{self._folder} is another craft's data; use this craft's folder")
        if checksum != sum(_checksum(key, value) for key, value in records.items()):
            raise _Damaged("a record does not match the seal")
        self._format = version

    def commit(self, records: Mapping[str, bytes]) -> None:
        """Writes all or nothing, and returns after the fsync. Repeat it after an I/O error.

        An empty record is deleted.
        """
        self._checksums |= {key: _checksum(key, value) for key, value in records.items()}
        deleted = [(key,) for key, value in records.items() if not value]
        for (key,) in deleted:
            del self._checksums[key]
        seal = _checked((FORMAT, self._holder, sum(self._checksums.values())))
        values = [*chain.from_iterable(records.items()), _SEAL, seal]
        with _noticing_damage():
            # Each call into SQLite gives up the interpreter, and may wait for a fuse to hand it
            # back. So the usual commit is one statement, which is its own transaction.
            if len(values) <= _VALUES_IN_STATEMENT and not deleted:
                return self._put(values)
            with self._db:
                self._db.execute("BEGIN")
                for first in range(0, len(values), _VALUES_IN_STATEMENT):
                    self._put(values[first : first + _VALUES_IN_STATEMENT])
                self._db.executemany("DELETE FROM records WHERE key = ?", deleted)

    def _put(self, keys_and_values: Sequence[object]) -> None:
        rows = ", ".join(["(?, ?)"] * (len(keys_and_values) // 2))
        self._db.execute(
            f"INSERT INTO records VALUES {rows}"
            " ON CONFLICT (key) DO UPDATE SET value = excluded.value",
            keys_and_values,
        )

    def read_checkpoint(self) -> list[Whole]:
        try:
            data = _unchecked((self._folder / "checkpoint").read_bytes())
            version, holder, wholes = msgpack.decode(data, type=tuple[int, str, list[Whole]])
        except FileNotFoundError:
            return []
        except (OSError, _Damaged, DecodeError) as error:
            log.warning("ignoring the checkpoint (%s); the fleet has the same", error)
            return []
        if version > FORMAT or holder != self._holder:
            return []
        return wholes if version > 1 else [upgrade.whole(old, _upgraded) for old in wholes]

    def write_checkpoint(self, wholes: list[Whole]) -> None:
        write_private(self._folder / "checkpoint", _checked((FORMAT, self._holder, wholes)))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._db.close()

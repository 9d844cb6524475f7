"""A craft's data folder: the ledger, which must be durable, and the checkpoint, which may be old.

The ledger is an SQLite database, and a `journal` of the commits since its last transaction. SQLite
does not notice every kind of damage, so each transaction also seals it with a checksum over all
its records. A damaged ledger is set aside whole, and the craft goes on as if it had lost its disk.

Records that are deleted within minutes would be written twice for nothing. So a transaction leaves
them in the journal's last few laps, each in a file of its own, and the seal says which are where.
"""

import logging
import os
import sqlite3
import zlib
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Self

from msgspec import DecodeError, Struct, convert, msgpack

from wakemap.credentials import make_private_folder, sync, write_private
from wakemap.errors import WakemapError
from wakemap.node.storage import migrate
from wakemap.node.storage.journal import Damaged, Journal
from wakemap.replication import Whole

FORMAT = 7
CHECKPOINTED = "place/checkpointed"
"""The record which says that there was a checkpoint, so that a missing one has been lost."""
_SEAL = "seal"
_SHORT_LIVED = "heard/"
_EARLIER_LAPS = 3
# "Read-only" for a file that can be written means a damaged header.
_DAMAGE = (
    sqlite3.SQLITE_CORRUPT,
    sqlite3.SQLITE_NOTADB,
    sqlite3.SQLITE_ERROR,
    sqlite3.SQLITE_READONLY,
    sqlite3.SQLITE_TOOBIG,  # No record is; its length has been damaged.
)
_UNREADABLE = sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_CORRUPTFS

log = logging.getLogger(__name__)


class _Lap(Struct, array_like=True):
    name: bytes = b""
    file: int = 0
    left: set[str] = set()
    """The short-lived records whose newest value is in it."""


@contextmanager
def _noticing_damage() -> Iterator[None]:
    try:
        yield
    except UnicodeDecodeError as error:
        raise Damaged(error) from error
    except sqlite3.Error as error:
        if error.sqlite_errorcode & 0xFF in _DAMAGE or error.sqlite_errorcode in _UNREADABLE:
            raise Damaged(error) from error
        raise


def _checked(content: object) -> bytes:
    data = msgpack.encode(content)
    return zlib.crc32(data).to_bytes(4) + data


def _unchecked(data: bytes) -> bytes:
    if data[:4] != zlib.crc32(data[4:]).to_bytes(4):
        raise Damaged("a checksum does not match")
    return data[4:]


def _checksum(key: str, value: bytes) -> int:
    return zlib.crc32(value, zlib.crc32(key.encode()))


class Store:
    """Holds a lock on the folder until it is closed. `commit` is for one thread at a time."""

    def __init__(self, folder: Path, holder: str) -> None:
        self._folder = folder
        self._holder = holder
        self._format = FORMAT
        self.lost_checkpoint = False
        """It could not be read, so the craft may know less than it has answered."""
        self._path = folder / "ledger.db"
        try:
            make_private_folder(folder)
            try:
                self.records = self._open()
            except Damaged as damage:
                log.error("the ledger is damaged (%s); catching up from the fleet", damage)
                # In this order: without its log, the rest could pass for an intact ledger.
                self._path.replace(folder / "ledger.damaged")
                for suffix in ("-wal", "-journal"):
                    (folder / f"ledger.db{suffix}").unlink(missing_ok=True)
                # They too may have the bad sector, which must not be handed out again.
                for journal in folder.glob("ledger.recent*"):
                    journal.replace(journal.with_name(f"ledger.damaged{journal.suffix}"))
                self.records = self._open()
            sync(folder)
            self._migrate()
        except (OSError, sqlite3.Error) as error:
            if getattr(error, "sqlite_errorcode", None) == sqlite3.SQLITE_BUSY:
                raise WakemapError(
                    f"another craft is running on {folder}; stop it first"
                ) from error
            raise WakemapError(f"cannot use the data folder {folder}: {error}") from error

    def _migrate(self) -> None:
        """In one transaction, which also takes in the checkpoint and seals today's format."""
        if self._format == FORMAT:
            return
        new = self.records
        if self._format < migrate.CHAINED:
            version, wholes = self._checkpoint()
            wholes = wholes if version < migrate.CHAINED else []
            new = migrate.records(new, self._format, wholes, version)
            if not self.lost_checkpoint:
                new.pop(CHECKPOINTED, None)
        self._journal.begin(b"")
        Store.commit(self, dict.fromkeys(self.records, b"") | new)
        self.records = {key: value for key, value in new.items() if value}

    def _open(self) -> dict[str, bytes]:
        os.close(os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600))
        # A file that was just copied here may be only in the page cache, and commits may not touch
        # it. This comes before SQLite's lock, which closing any descriptor of the file would drop.
        sync(self._path)
        self._db = sqlite3.connect(
            self._path, timeout=1.0, isolation_level=None, check_same_thread=False
        )
        self._db.text_factory = bytes
        names = (f"ledger.recent{file or ''}" for file in range(_EARLIER_LAPS + 1))
        self._journals = [Journal(self._folder / name) for name in names]
        try:
            with _noticing_damage():
                return self._read()
        except Exception:
            self._close()
            raise

    @property
    def _journal(self) -> Journal:
        return self._journals[self._laps[-1].file]

    def _read(self) -> dict[str, bytes]:
        # With SQLite's own log, or secure deletion, a learner's checkpoint is written twice.
        self._db.executescript(
            """PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = TRUNCATE;
            PRAGMA synchronous = FULL; PRAGMA secure_delete = OFF; PRAGMA cache_size = 64;
            CREATE TABLE IF NOT EXISTS records (key TEXT PRIMARY KEY, value BLOB NOT NULL);
            BEGIN EXCLUSIVE; DELETE FROM records WHERE 0; COMMIT;"""  # Fails if writing would.
        )
        if self._db.execute("PRAGMA integrity_check").fetchall() != [(b"ok",)]:
            raise Damaged("SQLite's integrity check failed")
        rows = self._db.execute("SELECT CAST(key AS BLOB), CAST(value AS BLOB) FROM records")
        records = {key.decode(): value for key, value in rows}
        seal = records.pop(_SEAL, b"")
        checksum, self._laps = self._unseal(seal) if seal or records else (0, [_Lap()])
        records |= self._left_in(self._laps[:-1])
        self._checksums = {key: _checksum(key, value) for key, value in records.items()}
        if checksum != sum(self._checksums.values()):
            raise Damaged("a record does not match the seal")
        self._recent: dict[str, bytes] = {}
        self._note(self._journal.read(self._laps[-1].name), journaled=True)
        return {key: value for key, value in (records | self._recent).items() if value}

    def _unseal(self, seal: bytes) -> tuple[int, list[_Lap]]:
        """The current lap comes last. An older release gave only its name, or nothing."""
        version, holder, checksum, *laps = msgpack.decode(_unchecked(seal))
        if version > FORMAT:
            raise WakemapError(f"{self._folder} was written by a newer wakemap; upgrade this one")
        if holder != self._holder:
            raise WakemapError(f"{self._folder} is another craft's data; use this craft's folder")
        self._format = version
        named = [[lap] if isinstance(lap, bytes) else lap for lap in laps or [b""]]
        return checksum, convert(named, list[_Lap])

    def _left_in(self, laps: list[_Lap]) -> dict[str, bytes]:
        records: dict[str, bytes] = {}
        for lap in laps:
            found = self._journals[lap.file].read(lap.name)
            if not lap.left <= found.keys():
                raise Damaged("an earlier lap of the journal lacks a record")
            records |= {key: found[key] for key in lap.left}
        return records

    def _note(self, records: Mapping[str, bytes], journaled: bool) -> None:
        self._recent |= records
        for lap in self._laps:
            lap.left.difference_update(records)
        if journaled:
            self._laps[-1].left.update(
                k for k in records if k.startswith(_SHORT_LIVED) and records[k]
            )

    def commit(self, records: Mapping[str, bytes]) -> None:
        """Writes all or nothing, and returns after the fsync. Repeat it after an I/O error.

        An empty record is deleted.
        """
        self._note(records, journaled := self._journal.append(records))
        if not journaled:
            self._transact(_EARLIER_LAPS)

    def _transact(self, most_laps: int) -> None:
        """Moves all into the database but what is left in so many laps, and begins a new lap."""
        used = [lap for lap in self._laps if lap.left]
        ended = max(len(used) - most_laps, 0)
        if not (records := self._left_in(used[:ended]) | self._recent):
            return
        self._journal.begin(b"")  # After an error, the database may name either lap.
        laps, left = used[ended:], {key for lap in used[ended:] for key in lap.left}
        free = min({*range(len(self._journals))} - {lap.file for lap in laps})
        laps.append(_Lap(os.urandom(8), free))
        kept = {key: value for key, value in records.items() if value}
        checksums = {key: value for key, value in self._checksums.items() if key not in records}
        checksums |= {key: _checksum(key, value) for key, value in kept.items()}
        seal = _checked((FORMAT, self._holder, sum(checksums.values()), *laps))
        with _noticing_damage(), self._db:
            self._db.execute("BEGIN")
            self._db.executemany(
                "INSERT INTO records VALUES (?, ?) "
                "ON CONFLICT (key) DO UPDATE SET value = excluded.value",
                [*(item for item in kept.items() if item[0] not in left), (_SEAL, seal)],
            )
            deleted = records.keys() - kept
            self._db.executemany("DELETE FROM records WHERE key = ?", zip(deleted))
        self._checksums, self._recent, self._laps = checksums, {}, laps
        self._journal.begin(laps[-1].name)

    def read_checkpoint(self) -> list[Whole]:
        """One of an earlier format has been moved into the ledger."""
        version, wholes = self._checkpoint()
        self.lost_checkpoint |= version < migrate.CHAINED and CHECKPOINTED in self.records
        return wholes if migrate.CHAINED <= version <= FORMAT else []

    def _checkpoint(self) -> tuple[int, list[Whole]]:
        """With its format."""
        try:
            data = _unchecked((self._folder / "checkpoint").read_bytes())
            version, holder, wholes = msgpack.decode(data, type=tuple[int, str, list[Whole]])
        except (OSError, Damaged, DecodeError) as error:
            if CHECKPOINTED in self.records or not isinstance(error, FileNotFoundError):
                log.warning("ignoring the checkpoint (%s); calling the roll of the fleet", error)
                self.lost_checkpoint = True
            return FORMAT, []
        return version, wholes if holder == self._holder else []

    def write_checkpoint(self, wholes: list[Whole]) -> None:
        try:
            write_private(self._folder / "checkpoint", _checked((FORMAT, self._holder, wholes)))
        except OSError:
            (self._folder / "checkpoint.new").unlink(missing_ok=True)  # The ledger needs the room.
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        with suppress(OSError, sqlite3.Error, Damaged):  # The journal has them too.
            self._transact(0)
        self._close()

    def _close(self) -> None:
        self._db.close()
        for journal in self._journals:
            journal.close()

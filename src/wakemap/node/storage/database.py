"""The ledger's open files: an SQLite database, and a `journal` of the commits since its last
transaction.

SQLite does not notice every kind of damage, so each transaction also seals the database with a
checksum over all its records. Its `parity` is then written beside it, by which a boot mends it.

Records that are deleted within minutes would be written twice for nothing. So a transaction leaves
them in the journal's last few laps, each in a file of its own, and the seal says which are where.

Each lap begins with the heads that the ledger holds. So the journal alone has them, should the
database be damaged beyond mending.
"""

import os
import sqlite3
import zlib
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from msgspec import DecodeError, Struct, convert, msgpack

from wakemap.credentials import sync, write_private
from wakemap.damage import Damaged, noticing_damage, sealed, unchecked
from wakemap.errors import WakemapError
from wakemap.node.storage import sectors
from wakemap.node.storage.journal import Journal
from wakemap.node.storage.parity import Parity
from wakemap.node.storage.stamps import Fate, Stamp
from wakemap.replication import heads_in

NAME = "ledger.db"
JOURNALS = "ledger.recent"
_PARITY = "ledger.parity"
_TABLE = "CREATE TABLE IF NOT EXISTS records (key TEXT PRIMARY KEY, value BLOB NOT NULL)"
_PUT = "INSERT INTO records VALUES (?, ?) ON CONFLICT (key) DO UPDATE SET value = excluded.value"
_SEAL = "seal"
_SHORT_LIVED = "heard/"
_EARLIER_LAPS = 3


class _Lap(Struct, array_like=True):
    name: bytes = b""
    file: int = 0
    left: set[str] = set()
    """The short-lived records whose newest value is in it."""
    checksum: int | None = None
    """Their part of the seal's, so that the rest can be checked without them. Not in format 6."""


def checked(content: object) -> bytes:
    return sealed(msgpack.encode(content))


def _checksum(key: str, value: bytes) -> int:
    return zlib.crc32(value, zlib.crc32(key.encode()))


def _rows(db: sqlite3.Connection) -> dict[str, bytes]:
    if db.execute("PRAGMA integrity_check").fetchall() != [(b"ok",)]:
        raise Damaged("SQLite's integrity check failed")
    rows = db.execute("SELECT CAST(key AS BLOB), CAST(value AS BLOB) FROM records")
    return {key.decode(): value for key, value in rows}


def write_whole(path: Path, format_: int, holder: str, records: Mapping[str, bytes]) -> None:
    """A new database that needs no journal. Returns after the fsync."""
    path.unlink(missing_ok=True)
    path.touch(0o600)
    checksum = sum(_checksum(*record) for record in records.items())
    seal = checked((format_, holder, checksum, _Lap(os.urandom(8))))
    with closing(sqlite3.connect(path)) as db:
        db.executescript(f"PRAGMA journal_mode = OFF; PRAGMA synchronous = FULL; {_TABLE}")
        with db:
            db.executemany(_PUT, [*records.items(), (_SEAL, seal)])


def mend(folder: Path) -> None:
    """Puts the database back as its parity has it, or raises `Damaged`."""
    try:
        parity = msgpack.decode(unchecked((folder / _PARITY).read_bytes()), type=Parity)
    except (OSError, DecodeError) as error:
        raise Damaged("it has no parity") from error
    with open(path := folder / NAME, "rb") as file:
        data = sectors.read(file.fileno(), folder).data
    if not (mended := parity.mended(data)):
        raise Damaged("too many of its pages are")
    with suppress(OSError):  # A bad sector must not be handed out again. FAT has no links.
        (worn := folder / "ledger.damaged.pages").unlink(missing_ok=True)
        worn.hardlink_to(path)
    write_private(path, mended)


def _journals_in(folder: Path) -> list[Path]:
    return [folder / f"{JOURNALS}{file or ''}" for file in range(_EARLIER_LAPS + 1)]


def last_laps(folder: Path) -> Iterator[dict[str, bytes]]:
    """What each journal has, without the database that says which of them count."""
    for path in filter(Path.exists, _journals_in(folder)):
        with closing(Journal(path)) as journal:
            yield journal.read(None).records


def names(folder: Path, holder: str) -> bool:
    """Whether a damaged database still shows that it is that craft's."""
    with open(folder / NAME, "rb") as file:
        return msgpack.encode(holder) in sectors.read(file.fileno(), folder).data


class Database:
    """Holds a lock on the folder until it is closed. It reads its files only as it opens them."""

    def __init__(self, folder: Path, holder: str, newest_format: int, journal_bytes: int) -> None:
        self._folder, self._holder, self._newest_format = folder, holder, newest_format
        self.format = newest_format
        self.is_whole = True
        """If not, the journal is damaged, and `records` are as an old copy would have them."""
        self.is_mended = False
        """The journal is damaged, but its twin has made up for that."""
        with ExitStack() as opened, noticing_damage():
            # It stays open: closing any descriptor of the file would drop SQLite's lock.
            descriptor = os.open(path := folder / NAME, os.O_RDWR | os.O_CREAT, 0o600)
            opened.callback(os.close, descriptor)
            sectors.read(descriptor, folder)  # SQLite takes its first failed read for damage.
            if (rollback := folder / f"{NAME}-journal").exists():
                sync(rollback)  # A transaction ends when this file is empty.
            self._db = sqlite3.connect(
                path, timeout=1.0, isolation_level=None, check_same_thread=False
            )
            opened.callback(self._db.close)
            self._db.text_factory = bytes
            paths = _journals_in(folder)
            self._journals = [
                opened.enter_context(closing(Journal(its, journal_bytes))) for its in paths
            ]
            self._read()
            self._descriptor, self._stamp = descriptor, Stamp(path, descriptor)
            self._stamps = *(journal.stamp for journal in self._journals), self._stamp
            self._dates_reads = self._stamp.dates_reads()
            self._write_parity()
            sync(folder)
            self.close = opened.pop_all().close

    @property
    def _journal(self) -> Journal:
        return self._journals[self._laps[-1].file]

    def _read(self) -> None:
        # With SQLite's own log, or secure deletion, a learner's checkpoint is written twice.
        self._db.executescript(
            f"""PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = TRUNCATE;
            PRAGMA synchronous = FULL; PRAGMA secure_delete = OFF; PRAGMA cache_size = 64; {_TABLE};
            BEGIN EXCLUSIVE; DELETE FROM records WHERE 0; COMMIT;"""  # Fails if writing would.
        )
        records = _rows(self._db)
        seal = records.pop(_SEAL, b"")
        checksum, self._laps = self._unseal(seal) if seal or records else (0, [_Lap()])
        for lap in self._laps[:-1]:
            records = {key: value for key, value in records.items() if key not in lap.left}
            if (left := self._left_in(lap)) is None:
                self.is_whole, checksum, lap.left = False, checksum - (lap.checksum or 0), set()
            records |= left or {}
        self._checksums = {key: _checksum(key, value) for key, value in records.items()}
        if checksum != sum(self._checksums.values()):
            raise Damaged("a record does not match the seal")
        self.records = {key: value for key, value in records.items() if value}
        """All of them, from which the ledger can be written anew."""
        self._recent: dict[str, bytes] = {}
        commits = self._journal.read(self._laps[-1].name)
        self._note(commits.records, journaled=True)
        self.is_whole &= commits.are_all
        self.is_mended |= commits.are_mended

    def _write_parity(self) -> None:
        """It needs no fsync: an outdated one gives at worst an old copy, which `place` tells."""
        with suppress(OSError):
            data = os.pread(self._descriptor, os.fstat(self._descriptor).st_size, 0)
            (path := self._folder / _PARITY).touch(0o600)
            path.write_bytes(checked(Parity.of(data)))
        self._stamp.note_own_read()

    def _require_sound(self, seal: bytes) -> None:
        """A page that the transaction did not touch may have rotted since it was last read."""
        left = {key for lap in self._laps for key in lap.left}
        with noticing_damage():
            self._db.execute("PRAGMA shrink_memory")
            rows = _rows(self._db)
        records = self.records | {_SEAL: seal}
        if any(rows.get(key, b"") != records.get(key, b"") for key in {*rows, *records} - left):
            raise Damaged("a record has changed on the disk")

    def _unseal(self, seal: bytes) -> tuple[int, list[_Lap]]:
        """The current lap comes last. An older release gave only its name, or nothing."""
        version, holder, checksum, *laps = msgpack.decode(unchecked(seal))
        if version > self._newest_format:
            raise WakemapError(f"{self._folder} was written by a newer wakemap; upgrade this one")
        if holder != self._holder:
            raise WakemapError(f"{self._folder} is another craft's data; use this craft's folder")
        self.format = version
        named = [[lap] if isinstance(lap, bytes) else lap for lap in laps or [b""]]
        return checksum, convert(named, list[_Lap])

    def _left_in(self, lap: _Lap) -> dict[str, bytes] | None:
        found, _, are_mended = self._journals[lap.file].read(lap.name)
        self.is_mended |= are_mended
        left = {key: found[key] for key in lap.left & found.keys()}
        is_sealed = lap.checksum in (None, sum(_checksum(*record) for record in left.items()))
        return left if is_sealed and left.keys() == lap.left else None

    def _note(self, records: Mapping[str, bytes], journaled: bool) -> None:
        self._recent |= records
        self.records |= records
        for key, value in records.items():
            if not value:
                del self.records[key]
        for lap in self._laps:
            lap.left.difference_update(records)
        if journaled:
            self._laps[-1].left.update(
                k for k in records if k.startswith(_SHORT_LIVED) and records[k]
            )

    def commit(self, records: Mapping[str, bytes]) -> None:
        self._begin_with_heads()
        journaled = self._append(records)
        self._note(records, journaled)
        if not journaled:
            self._transact(_EARLIER_LAPS)
            self._begin_with_heads()

    def _append(self, records: Mapping[str, bytes]) -> bool:
        try:
            return self._journal.append(records)
        finally:
            self._journal.stamp.renew()

    def _begin_with_heads(self) -> None:
        """A commit for each, since one may be too large for the journal."""
        for its in [] if self._recent else heads_in(self.records):
            if self._append(its):
                self._note(its, journaled=True)

    def migrate(self, format_: int, records: Mapping[str, bytes]) -> None:
        """Replaces all records in one transaction."""
        self.format = format_
        self._note({**dict.fromkeys(self.records, b""), **records}, journaled=False)
        self._transact(0)

    def fates(self) -> dict[Fate, str]:
        """Of the files that others have touched, each with the name of one."""
        found = {fate: stamp.path.name for stamp in self._stamps if (fate := stamp.fate())}
        if found and Fate.REMOVED in found and not self._dates_reads:
            found[Fate.CARRIED_OFF] = found.pop(Fate.REMOVED)
        return found

    @property
    def lap(self) -> bytes:
        """No other ledger has this one."""
        return self._laps[-1].name

    def empty_the_journal(self) -> None:
        if self._recent or any(lap.left for lap in self._laps):
            self._transact(0)

    def _transact(self, most_laps: int) -> None:
        """Moves all into the database but what is left in so many laps, and begins a new lap."""
        used = [lap for lap in self._laps if lap.left]
        ended = max(len(used) - most_laps, 0)
        moved = {key: self.records[key] for lap in used[:ended] for key in lap.left}
        records = moved | self._recent
        self._journal.begin(b"")  # After an error, the database may name either lap.
        laps, left = used[ended:], {key for lap in used[ended:] for key in lap.left}
        free = min({*range(len(self._journals))} - {lap.file for lap in laps})
        laps.append(_Lap(os.urandom(8), free))
        kept = {key: value for key, value in records.items() if value}
        checksums = {key: value for key, value in self._checksums.items() if key not in records}
        checksums |= {key: _checksum(key, value) for key, value in kept.items()}
        for lap in laps:
            lap.checksum = sum(checksums[key] for key in lap.left)
        seal = checked((self.format, self._holder, sum(checksums.values()), *laps))
        with ExitStack() as after, noticing_damage(), self._db:
            after.callback(self._stamp.renew)
            self._db.execute("BEGIN")
            self._db.executemany(
                _PUT, [*(item for item in kept.items() if item[0] not in left), (_SEAL, seal)]
            )
            deleted = records.keys() - kept
            self._db.executemany("DELETE FROM records WHERE key = ?", zip(deleted))
        self._checksums, self._recent, self._laps = checksums, {}, laps
        self._journal.begin(laps[-1].name)
        self._require_sound(seal)
        self._write_parity()

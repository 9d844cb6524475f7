"""A craft's data folder: the ledger, which must be durable, and the checkpoint, which may be old.

The ledger's files are a `database`. They are replaced in one way, whatever is wrong with them: a
whole new database is written beside them, and once it is on the disk they are set aside.

- A running craft has every record in memory. So it loses nothing if its files are removed, are
  damaged, or have a sector that takes no write.
- But it displaces no other ledger, and goes on in no second one. If its files are replaced, or may
  have been moved, nobody can tell which the next boot will find. So it confirms nothing more.
- A boot has what the disk gives, and mends that by the journal's twin and the database's parity.
  Beyond that, a damaged journal is an old copy, and a damaged database a lost disk that still has
  the heads in its journals.
"""

import errno
import logging
import sqlite3
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import Self

from msgspec import DecodeError, msgpack

from wakemap.credentials import make_private_folder, sync, write_private
from wakemap.damage import Damaged, unchecked
from wakemap.errors import WakemapError
from wakemap.node.storage import database, migrate
from wakemap.node.storage.database import Database, checked
from wakemap.node.storage.journal import JOURNAL_BYTES
from wakemap.node.storage.shelf import ShelfFile
from wakemap.node.storage.stamps import Fate
from wakemap.replication import SHELF, Whole, salvaged

FORMAT = 9
CHECKPOINTED = "place/checkpointed"
"""The record which says that there was a checkpoint, so that a missing one has been lost."""
RESTORED = "restored"
"""The file which says that its folder may be old."""
_NEXT = "ledger.next"
"""A whole database that has yet to take the ledger's place."""
_READINGS = 3
_FAILURES_OF_A_SECTOR = 4

log = logging.getLogger(__name__)


def _is_io_error(error: OSError | sqlite3.Error) -> bool:
    if isinstance(error, OSError):
        return error.errno not in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)
    return error.sqlite_errorcode != sqlite3.SQLITE_FULL


def _start_again(name: str, fate: Fate) -> str:
    return f"{name} {fate.value}; start this craft again on the right folder"


class Store:
    """Holds a lock on the folder until it is closed. The ledger is for one thread at a time."""

    def __init__(self, folder: Path, holder: str, journal_bytes: int = JOURNAL_BYTES) -> None:
        self._folder, self._holder, self._journal_bytes = folder, holder, journal_bytes
        self.shelf = ShelfFile(folder)
        self.records: dict[str, bytes] = {}
        self.lost_checkpoint = False
        """It could not be read, so the craft may know less than it has answered."""
        self.renewals = 0
        """How often the ledger was mended, or written anew from memory."""
        self._is_sound, self._failures = True, 0
        self._displaced = ""
        """Why the folder is not this craft's to write in."""
        self._carried_off = ""
        """The same, though the ledger is still written anew here, in case it was only removed."""
        try:
            make_private_folder(folder)
            self._recover()
            self.records = dict(self._database.records)
            self._migrate()
            self.shelf.open()
        except (OSError, sqlite3.Error, Damaged) as error:
            if getattr(error, "sqlite_errorcode", None) == sqlite3.SQLITE_BUSY:
                raise WakemapError(
                    f"another craft is running on {folder}; stop it first"
                ) from error
            raise WakemapError(f"cannot use the data folder {folder}: {error}") from error

    def _recover(self) -> None:
        try:
            self._database = self._open_or_mend()
        except Damaged as damage:
            log.error("the ledger is damaged (%s); catching up from the fleet", damage)
            self._write_next(FORMAT, self._salvaged(database.names(self._folder, self._holder)))
            self._database, self._is_sound = self._open(), True
        if not (self._database.lap or self._database.records) and (found := self._salvaged(False)):
            log.error("the ledger's database is empty; keeping what its journals have")
            self._renew(FORMAT, found)
        if not self._database.is_whole:
            log.error("the ledger's journal is damaged; going on from what came before the damage")
            write_private(self._folder / RESTORED, b"")
            self._renew(self._database.format, self._database.records)
        elif self._database.is_mended:
            log.error("the ledger's journal is damaged; mending it from its twin")
            self._renew(self._database.format, self._database.records)
            self.renewals += 1

    def _salvaged(self, is_own: bool) -> dict[str, bytes]:
        """A journal does not say whose it is, and another fleet's batches must not count."""
        found = salvaged(database.last_laps(self._folder))
        return found if found and (is_own or self._checkpoint()[1]) else {}

    def _open_or_mend(self) -> Database:
        try:
            return self._open()
        except Damaged as damage:
            log.error("the ledger is damaged (%s); trying to mend it from its parity", damage)
        database.mend(self._folder)
        self.renewals += 1
        return self._open()

    def _migrate(self) -> None:
        """In one step, which also takes in an old checkpoint and seals today's format."""
        new, format_ = self.records, self._database.format
        if format_ < migrate.CHAINED:
            version, wholes = self._checkpoint()
            wholes = wholes if version < migrate.CHAINED else []
            new = migrate.records(new, format_, wholes, version)
            if not self.lost_checkpoint:
                new.pop(CHECKPOINTED, None)
        if format_ < FORMAT:
            new = {key: its for key, its in new.items() if key not in migrate.DEAD_RECORDS}
            self._database.migrate(FORMAT, new)
            self.records = dict(self._database.records)

    def _open(self) -> Database:
        if (self._folder / _NEXT).exists():
            self._set_aside()
            (self._folder / _NEXT).replace(self._folder / database.NAME)
        for _ in range(_READINGS - 1):
            with suppress(Damaged):  # SQLite says so of a read that fails, too.
                return Database(self._folder, self._holder, FORMAT, self._journal_bytes)
        return Database(self._folder, self._holder, FORMAT, self._journal_bytes)

    def _set_aside(self) -> None:
        """They are not deleted: a bad sector must not be handed out again."""
        folder = self._folder
        for path in (*folder.glob(f"{database.NAME}*"), *folder.glob(f"{database.JOURNALS}*")):
            path.replace(folder / f"ledger.damaged{path.suffix.removeprefix('.db')}")
        sync(folder)  # SQLite would apply the old one's log to the new database.

    def _write_next(self, format_: int, records: Mapping[str, bytes]) -> None:
        draft = self._folder / "ledger.draft"
        try:
            database.write_whole(draft, format_, self._holder, records)
            self._is_sound = False  # Even if the renaming fails, a boot may find that it worked.
            draft.replace(self._folder / _NEXT)
        finally:
            draft.unlink(missing_ok=True)
        sync(self._folder)

    def _renew(self, format_: int, records: Mapping[str, bytes]) -> None:
        old, kept = self._database, {key: value for key, value in records.items() if value}
        self._write_next(format_, kept)
        old.close()
        if (new := self._open()).records != kept:  # Its folder is still being emptied, say.
            new.close()
            raise Damaged("a new ledger lacks records")
        self._database, self._is_sound = new, True

    def _distrust(self, cause: Exception) -> None:
        log.error("the ledger is damaged (%s); writing it anew from memory", cause)
        self._is_sound = False

    def commit(self, records: Mapping[str, bytes]) -> None:
        """Writes all or nothing, and returns after the fsync. Repeat it after an I/O error.

        An empty record is deleted. Those of the shelf go there first.
        """
        self.check(thoroughly=False)
        if moved := dict.fromkeys(key for key in records if key.startswith(SHELF)):
            self.shelf.write(
                {bytes.fromhex(key.removeprefix(SHELF)): records[key] for key in moved}
            )
            records = {key: value for key, value in records.items() if key not in moved}
        try:
            self._database.commit(records)
        except Damaged as damage:
            self._distrust(damage)
            return self._rewrite(records)
        except (OSError, sqlite3.Error) as error:
            self._failures += _is_io_error(error)
            if self._failures < _FAILURES_OF_A_SECTOR:
                raise
            self._failures = 0  # There may be no room for new files, so the old get more tries.
            return self._rewrite(records)
        self._failures = 0
        self.check(thoroughly=False)

    def _rewrite(self, more: Mapping[str, bytes]) -> None:
        make_private_folder(self._folder)
        try:
            self._renew(FORMAT, {**self._database.records, **more})
        except Damaged as damage:
            raise OSError(errno.EIO, f"the disk does not keep what it takes: {damage}") from damage
        self.renewals += 1

    def check(self, thoroughly: bool) -> None:
        """Returns once a boot would find these files; or `thoroughly`, all records in them."""
        if self._is_sound:
            try:
                self._inspect(thoroughly)
            except Damaged as damage:
                self._distrust(damage)
        self._require_the_folder()
        if not self._is_sound:
            self._rewrite({})
        if self._carried_off:
            raise OSError(self._carried_off)

    def _inspect(self, thoroughly: bool) -> None:
        fates = self._database.fates()
        if not (fates or thoroughly or self._displaced):
            return None
        if fate := next((its for its in (Fate.REPLACED, Fate.MOVED) if its in fates), None):
            return self._give_way(fates[fate], fate)
        self._displaced = ""
        if name := fates.get(Fate.CARRIED_OFF):
            self._carried_off = _start_again(name, Fate.CARRIED_OFF)
        if name := name or fates.get(Fate.REMOVED):
            raise Damaged(f"{name} {Fate.REMOVED.value}")
        if fates or thoroughly:
            self._reread()

    def _reread(self) -> None:
        own, self._is_sound = self._database, False
        own.close()
        found = Database(self._folder, self._holder, FORMAT, self._journal_bytes)
        if found.is_whole and not found.is_mended and found.records == own.records:
            self._database, self._is_sound = found, True
            return
        found.close()
        if found.lap in (own.lap, b""):
            raise Damaged("it has lost records")
        self._give_way(database.NAME, Fate.REPLACED)

    def _give_way(self, name: str, fate: Fate) -> None:
        if fate == Fate.REPLACED and not (self._folder / RESTORED).exists():
            with suppress(OSError):
                write_private(self._folder / RESTORED, b"")  # It lacks what this boot has saved.
        self._displaced = _start_again(name, fate)

    def _require_the_folder(self) -> None:
        if self._displaced:
            raise OSError(self._displaced)

    def committed(self) -> dict[str, bytes]:
        """The records as one commit left them. Any thread may ask: copying a dict is atomic."""
        return {key: value for key, value in self._database.records.copy().items() if value}

    def read_checkpoint(self) -> list[Whole]:
        """One of an earlier format has been moved into the ledger."""
        version, wholes = self._checkpoint()
        self.lost_checkpoint |= version < migrate.CHAINED and CHECKPOINTED in self.records
        return wholes if migrate.CHAINED <= version <= FORMAT else []

    def _checkpoint(self) -> tuple[int, list[Whole]]:
        """With its format."""
        try:
            data = unchecked((self._folder / "checkpoint").read_bytes())
            version, holder, wholes = msgpack.decode(data, type=tuple[int, str, list[Whole]])
        except (OSError, Damaged, DecodeError) as error:
            if CHECKPOINTED in self.records or not isinstance(error, FileNotFoundError):
                log.warning("ignoring the checkpoint (%s); calling the roll of the fleet", error)
                self.lost_checkpoint = True
            return FORMAT, []
        return version, wholes if holder == self._holder else []

    def write_checkpoint(self, wholes: list[Whole]) -> None:
        self._require_the_folder()
        try:
            write_private(self._folder / "checkpoint", checked((FORMAT, self._holder, wholes)))
        except OSError:
            (self._folder / "checkpoint.new").unlink(missing_ok=True)  # The ledger needs the room.
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        with suppress(OSError, sqlite3.Error):  # The journal has them too.
            try:
                self.check(thoroughly=False)
                self._database.empty_the_journal()
            except Damaged as damage:
                self._distrust(damage)
                self._rewrite({})
        self._close()

    def _close(self) -> None:
        self._database.close()
        self.shelf.close()

"""Batches on this machine's disk, in a database that one process has to itself.

A batch is `planned`, then `sent`. The step to `sent` stores its craft, feed and number, and is on
disk before the call goes out. So after a crash at any moment, a planned batch is certainly not
counted, and a sent one is settled by repeating its call. One that proves not to have been counted
is planned again, and may go to any craft. Only a file's batches are kept once they are settled.

Each step is committed in its turn by the outbox's own thread, and is on disk after a `flush`. There
is no write-ahead log, since SQLite takes damage in one for its end, and forgets the steps behind.
"""

import asyncio
import fcntl
import os
import sqlite3
import zlib
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from itertools import count
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from wakemap.client import Receipt, Unavailable
from wakemap.errors import WakemapError
from wakemap.feeder import migrate
from wakemap.feeder.parcel import Parcel, encoded, packed

_T = TypeVar("_T")
Statement = tuple[str, Sequence[object]]
_CALL = "state, craft, api, feed, number, token"
_CONTENT = "source, claim, first_t, last_t, fingerprints, places, watch, columns"


@contextmanager
def explained(path: Path) -> Iterator[None]:
    try:
        yield
    except BlockingIOError:
        raise Unavailable(f"another `wakemap feed` is using {path}") from None
    except (sqlite3.Error, OSError, zlib.error, msgspec.DecodeError) as error:
        raise WakemapError(
            f"cannot keep the record of what was sent in {path} ({error}); "
            "mend that, or choose another folder with --state-dir"
        ) from error


class Outbox:
    """Opening and closing block."""

    _JOURNAL = "PRAGMA journal_mode = TRUNCATE; PRAGMA synchronous = FULL"

    def __init__(self, path: Path, lock_suffix: str = ".lock") -> None:
        """Raises `Unavailable` if a running feed has it."""
        self.path, self._thread = path, ThreadPoolExecutor(1)
        self._steps: deque[Sequence[Statement]] = deque()
        self._queued, self._synced, self._syncing = 0, 0, asyncio.Lock()
        self._failure: WakemapError | None = None
        with explained(path), ExitStack() as held:
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            lock = held.enter_context(path.with_suffix(lock_suffix).open("a"))
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if not os.fstat(lock.fileno()).st_nlink:  # Its last owner has just deleted it.
                raise BlockingIOError
            self._before_opening()
            self.db = sqlite3.connect(
                path, timeout=60, isolation_level=None, check_same_thread=False
            )
            held.enter_context(closing(self.db)).executescript(self._JOURNAL)
            migrate.upgrade(self.db, path)
            self.db.execute("PRAGMA wal_checkpoint")  # Syncs what a killed run has left.
            self._ids, self._held = count(self._last_id() + 1), held.pop_all()

    def _before_opening(self) -> None:
        """Called once it has the lock."""

    def _last_id(self) -> int:
        ids = self.db.execute("SELECT max(id) FROM batches UNION SELECT max(id) FROM spool")
        return int(max(last or 0 for (last,) in ids))

    def close(self) -> None:
        with self._held:
            self._thread.shutdown()
            self.commit()

    async def in_thread(self, work: Callable[..., _T], *arguments: Any) -> _T:
        return await asyncio.get_running_loop().run_in_executor(self._thread, work, *arguments)

    def queue(self, *step: Statement) -> None:
        """If it cannot be committed, the next `flush` raises."""
        self._steps.append(step)
        self._queued += 1
        self._thread.submit(self.commit)

    async def flush(self) -> None:
        """Those who wait together share one sync. If one fails, so do all later ones: the kernel
        then takes the pages that it could not write for written."""
        wanted = self._queued
        async with self._syncing:
            if self._synced < wanted and not self._failure:
                queued = self._queued
                try:
                    await self._sync()
                    self._synced = queued
                except WakemapError as error:
                    self._failure = error
            if self._failure:
                raise self._failure

    async def _sync(self) -> None:
        await self.in_thread(self.commit)

    def commit(self) -> None:
        """No step is dropped: a batch must give up its number before that is used again."""
        if steps := list(self._steps):
            with explained(self.path), self.db:
                self.db.execute("BEGIN IMMEDIATE")
                for statement in (statement for step in steps for statement in step):
                    self.db.execute(*statement)
            for _ in steps:
                self._steps.popleft()

    def note(self, parcel: Parcel, state: str) -> None:
        """A call must not go out before a `flush`. If a later step is lost, it is repeated."""
        is_live = parcel.fingerprints is None
        is_kept = state in ("planned", "sent") or (state != "invalid" and not is_live)
        self.queue(self._store(parcel, state) if is_kept else _drop(parcel))

    async def settle(self, parcel: Parcel, receipt: Receipt) -> None:
        parcel.token = receipt.token
        self.note(parcel, receipt.state)

    def divide(self, parcel: Parcel, most_rows: int) -> list[Parcel]:
        parts = parcel.cut(most_rows)
        self.queue(_drop(parcel), *(self._store(part, "planned") for part in parts))
        return parts

    def _store(self, parcel: Parcel, state: str) -> Statement:
        call = state, parcel.craft, parcel.api, parcel.feed, parcel.number, parcel.token
        if parcel.id:
            update = f"UPDATE batches SET ({_CALL}) = (?, ?, ?, ?, ?, ?) WHERE id = ?"
            return update, (*call, parcel.id)
        parcel.id, watch = next(self._ids), parcel.body.get("watch")
        label = watch["source"] if watch else "", parcel.version, *parcel.hours
        rows = parcel.fingerprints, parcel.keys, watch and encoded(watch), packed(parcel.body)
        insert = f"INSERT INTO batches (run, id, {_CALL}, {_CONTENT}) VALUES (''{', ?' * 15})"
        return insert, (parcel.id, *call, *label, *rows)


def _drop(parcel: Parcel) -> Statement:
    return "DELETE FROM batches WHERE id = ?", (parcel.id,)

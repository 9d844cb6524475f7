"""This machine's durable record of what it has sent to one fleet.

A batch is `planned`, then `sent`, then `saved` or `unknown`. The step to `sent` stores its feed,
number and columns, and is on disk before the call goes out. So after a crash at any moment, a
planned batch is certainly not counted, and a sent one is settled by repeating its call.

A file's rows are known by their fingerprints, so it does not matter whether the file has since
been renamed, zipped or added to. A live source's batches are forgotten once they are settled.
"""

import asyncio
import fcntl
import os
import secrets
import socket
import sqlite3
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.errors import WakemapError

VERSION = 1
Fingerprints = NDArray[np.uint64]

_SCHEMA = (
    """CREATE TABLE batches (
        id INTEGER PRIMARY KEY, run TEXT NOT NULL, source TEXT NOT NULL, state TEXT NOT NULL,
        craft TEXT NOT NULL, api TEXT NOT NULL, first_t REAL, last_t REAL,
        feed TEXT, number INTEGER, fingerprints BLOB, columns BLOB)""",
    "CREATE INDEX open ON batches (run) WHERE state IN ('planned', 'sent')",
    "CREATE INDEX by_time ON batches (last_t, first_t)",
    f"PRAGMA user_version = {VERSION}",
)
_OPEN = "state IN ('planned', 'sent')"


@dataclass(slots=True, eq=False)
class Parcel:
    """One batch for one craft. `feed` and `number` are set if it may already have been sent."""

    craft: str
    api: str
    columns: dict[str, Any]
    fingerprints: Fingerprints | None = None
    id: int = 0
    feed: str | None = None
    number: int = 0

    def __len__(self) -> int:
        return len(self.columns["t"])

    def encoded(self) -> bytes:
        return msgspec.msgpack.encode(self.columns, enc_hook=np.ndarray.tolist)


@dataclass(slots=True)
class History:
    """What earlier runs did with some rows. Each mask has an entry for each row."""

    saved: NDArray[np.bool_]
    unknown: NDArray[np.bool_]
    in_doubt: NDArray[np.bool_]
    parcels: list[Parcel] = field(default_factory=list)
    """The batches of the rows in doubt."""


def default_folder() -> Path:
    return Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state") / "wakemap"


class Ledger:
    """One run's use of the record. Runs may share it; each holds a lock file while it lives."""

    def __init__(self, folder: Path, fleet_id: str, source: str) -> None:
        if not fleet_id.replace("-", "").replace("_", "").isalnum():
            raise WakemapError(f"{fleet_id!r} is not the id of a fleet")
        self.path = folder / f"feed-{fleet_id}.sqlite"
        self.identity = f"{socket.gethostname()}:{folder.resolve()}"[-300:]
        self._source = source
        self._run = secrets.token_hex(8)
        self._writes: list[tuple[str, tuple[Any, ...]]] = []
        with self._explained():
            folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            self._db = sqlite3.connect(self.path, timeout=60, isolation_level=None)
            # Turning WAL on does not wait for a busy database, so first runs must take turns.
            with self.path.with_suffix(".lock").open("w") as turn:
                fcntl.flock(turn, fcntl.LOCK_EX)
                self._db.execute("PRAGMA journal_mode = WAL")
            self._db.execute("PRAGMA synchronous = FULL")
        with self.transaction():
            version = self._db.execute("PRAGMA user_version").fetchone()[0]
            if version not in (0, VERSION):
                raise WakemapError(f"{self.path} has format {version}: upgrade wakemap")
            for statement in _SCHEMA if version == 0 else ():
                self._db.execute(statement)
            # Within a transaction, so that no other run sees the file before it is locked.
            self._lock = self._lock_path(self._run).open("w")
            fcntl.flock(self._lock, fcntl.LOCK_EX)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        try:
            self.flush()
        finally:
            self._db.close()
            self._lock_path(self._run).unlink(missing_ok=True)
            self._lock.close()

    @contextmanager
    def transaction(self) -> Iterator[None]:
        """Around `history` and `plan`, it keeps another run from planning the same rows."""
        with self._explained(), self._db:
            self._db.execute("BEGIN IMMEDIATE")
            yield

    def history(self, fingerprints: Fingerprints, first_t: float, last_t: float) -> History:
        """Takes over the batches in doubt that hold any of these rows."""
        self._bury_dead_runs()
        # Fingerprints round the time, so an equal row's may differ a little.
        during = (first_t - 1, last_t + 1)
        ordered = np.sort(fingerprints)
        found: dict[str, list[Fingerprints]] = {"saved": [], "unknown": [], "sent": []}
        adopted = []
        for batch, run, state, blob in self._db.execute(
            "SELECT id, run, state, fingerprints FROM batches "
            "WHERE last_t >= ? AND first_t <= ? AND fingerprints IS NOT NULL",
            during,
        ):
            held = np.frombuffer(blob, "<u8")
            held = held[ordered[np.searchsorted(ordered, held) % len(ordered)] == held]
            if not len(held):
                continue
            if run and state in ("planned", "sent"):
                raise WakemapError("another `wakemap feed` is sending these rows: let it finish")
            found[state].append(held)
            adopted += [batch] if state == "sent" else []
        saved, unknown, in_doubt = (
            np.isin(fingerprints, np.concatenate([ordered[:0], *parts])) for parts in found.values()
        )
        in_doubt &= ~saved
        return History(saved, unknown & ~saved & ~in_doubt, in_doubt, self._adopt(adopted))

    def unsettled(self) -> list[Parcel]:
        """Takes over what earlier runs of this live source left unsettled, oldest first."""
        self._bury_dead_runs()
        left = self._db.execute(
            f"SELECT id FROM batches WHERE {_OPEN} AND run = '' AND source = ? ORDER BY id",
            (self._source,),
        )
        return self._adopt([batch for (batch,) in left.fetchall()])

    def plan(self, parcels: Sequence[Parcel]) -> None:
        """A live batch is stored whole. A file's can be read again, so it need not be yet."""
        for parcel in parcels:
            t, prints = parcel.columns["t"], parcel.fingerprints
            kept = (None, parcel.encoded()) if prints is None else (prints.astype("<u8").data, None)
            cursor = self._db.execute(
                "INSERT INTO batches (run, source, state, craft, api, first_t, last_t, "
                "fingerprints, columns) VALUES (?, ?, 'planned', ?, ?, ?, ?, ?, ?)",
                (self._run, self._source, parcel.craft, parcel.api, t.min(), t.max(), *kept),
            )
            parcel.id = cursor.lastrowid or 0

    async def sending(self, parcel: Parcel, feed: str, number: int) -> None:
        """Returns once the call is on disk. Calls that wait together share one commit."""
        update = "UPDATE batches SET state = 'sent', feed = ?, number = ?, columns = ? WHERE id = ?"
        self._writes.append((update, (feed, number, parcel.encoded(), parcel.id)))
        await asyncio.sleep(0)
        self.flush()

    def settled(self, parcel: Parcel, state: str) -> None:
        """It waits for a `flush`. If it is lost, the call is repeated, with the same answer."""
        if state in ("saved", "unknown") and parcel.fingerprints is not None:
            update = "UPDATE batches SET state = ?, columns = NULL WHERE id = ?"
            self._writes.append((update, (state, parcel.id)))
        elif state in ("saved", "unknown", "invalid"):
            self._writes.append(("DELETE FROM batches WHERE id = ?", (parcel.id,)))

    def flush(self) -> None:
        """In order, and none dropped: an invalid batch must go before its number is used again."""
        if self._writes:
            with self.transaction():
                for statement, values in self._writes:
                    self._db.execute(statement, values)
            self._writes.clear()

    def _bury_dead_runs(self) -> None:
        """Leaves their open batches without an owner, and drops those that were only plans."""
        for path in self.path.parent.glob(f"{self.path.stem}.*.lock"):
            try:
                with path.open() as lock:
                    fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
                    path.unlink()
            except (BlockingIOError, FileNotFoundError):
                continue
        for (run,) in self._db.execute(
            f"SELECT DISTINCT run FROM batches WHERE {_OPEN}"
        ).fetchall():
            if run and not self._lock_path(run).exists():
                self._db.execute(
                    f"DELETE FROM batches WHERE {_OPEN} AND run = ? AND columns IS NULL", (run,)
                )
                self._db.execute(f"UPDATE batches SET run = '' WHERE {_OPEN} AND run = ?", (run,))

    def _adopt(self, batches: Sequence[int]) -> list[Parcel]:
        parcels = []
        for batch in batches:
            self._db.execute("UPDATE batches SET run = ? WHERE id = ?", (self._run, batch))
            craft, api, columns, blob, feed, number = self._db.execute(
                "SELECT craft, api, columns, fingerprints, feed, number FROM batches WHERE id = ?",
                (batch,),
            ).fetchone()
            prints = None if blob is None else np.frombuffer(blob, "<u8")
            columns = msgspec.msgpack.decode(columns)
            parcels.append(Parcel(craft, api, columns, prints, batch, feed, number or 0))
        return parcels

    def _lock_path(self, run: str) -> Path:
        return self.path.with_suffix(f".{run}.lock")

    @contextmanager
    def _explained(self) -> Iterator[None]:
        try:
            yield
        except (sqlite3.Error, OSError) as error:
            raise WakemapError(
                f"cannot keep the record of what was sent in {self.path} ({error}); "
                "mend that, or choose another folder with --state-dir"
            ) from error

"""Batches on this machine's disk, from their planning until their fate is known.

A batch is `planned`, then `sent`. The step to `sent` stores its craft, feed, number and columns,
and is on disk before the call goes out. So after a crash at any moment, a planned batch is
certainly not counted, and a sent one is settled by repeating its call. One that proves not to have
been counted is planned again, and may go to any craft.
"""

import fcntl
import sqlite3
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from wakemap.errors import WakemapError
from wakemap.node.ages import least_age_s, stamp
from wakemap.readers._mixing import Keys

VERSION = 2
OPEN = "state IN ('planned', 'sent')"

_MIGRATIONS = (
    (
        """CREATE TABLE batches (
            id INTEGER PRIMARY KEY, run TEXT NOT NULL, source TEXT NOT NULL, state TEXT NOT NULL,
            craft TEXT NOT NULL, api TEXT NOT NULL, first_t REAL, last_t REAL,
            feed TEXT, number INTEGER, fingerprints BLOB, columns BLOB)""",
        f"CREATE INDEX open ON batches (run) WHERE {OPEN}",
        "CREATE INDEX by_time ON batches (last_t, first_t)",
    ),
    (
        "ALTER TABLE batches ADD COLUMN claim INTEGER",
        "ALTER TABLE batches ADD COLUMN places BLOB",
        "CREATE INDEX by_claim ON batches (claim)",
    ),
)


@dataclass(slots=True, eq=False)
class Parcel:
    """One batch. `feed` and `number` are set while a call to `craft` may have counted it.
    Otherwise `craft` is only where it would best go. A live batch's column `heard` has stamps."""

    craft: str
    columns: dict[str, Any]
    fingerprints: Keys | None = None
    places: Keys | None = None
    id: int = 0
    api: str = ""
    feed: str | None = None
    number: int = 0

    def __len__(self) -> int:
        return len(self.columns["t"])

    def encoded(self) -> bytes:
        return msgspec.msgpack.encode(self.columns, enc_hook=np.ndarray.tolist)

    def to_send(self) -> dict[str, Any]:
        """A `discard` takes the rows that were heard before it."""
        columns, now = dict(self.columns), stamp()
        if heard := columns.pop("heard", None):
            columns["age_s"] = [least_age_s(then, now) for then in heard]
        return columns

    def cut(self, most_rows: int) -> list["Parcel"]:
        parts = (slice(start, start + most_rows) for start in range(0, len(self), most_rows))
        return [
            replace(
                self,
                columns={name: column[part] for name, column in self.columns.items()},
                fingerprints=None if self.fingerprints is None else self.fingerprints[part],
                places=None if self.places is None else self.places[part],
            )
            for part in parts
        ]


def packed(keys: Keys | None) -> bytes | None:
    return None if keys is None else keys.astype("<u8").tobytes()


def unpacked(blob: bytes | None) -> Keys | None:
    return None if blob is None else np.frombuffer(blob, "<u8")


def lock_path(ledger: Path, run: str) -> Path:
    """Runs that share a ledger each hold such a file while they live."""
    return ledger.with_suffix(f".{run}.lock")


def has_ended(ledger: Path, run: str) -> bool:
    try:
        with lock_path(ledger, run).open() as lock:
            fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except OSError as error:
        return not isinstance(error, BlockingIOError)
    return True


@contextmanager
def explained(path: Path) -> Iterator[None]:
    try:
        yield
    except (sqlite3.Error, OSError) as error:
        raise WakemapError(
            f"cannot keep the record of what was sent in {path} ({error}); "
            "mend that, or choose another folder with --state-dir"
        ) from error


class Outbox:
    """New batches are labelled with `run`, `source` and `claim`."""

    def __init__(self, path: Path, run: str, source: str) -> None:
        self.path, self._run, self._source = path, run, source
        self._claim: int | None = None
        self._writes: list[tuple[str, tuple[Any, ...]]] = []
        with explained(path):
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            self._db = sqlite3.connect(path, timeout=60, isolation_level=None)
            self._db.execute("PRAGMA synchronous = FULL")
            if self._db.execute("PRAGMA user_version").fetchone()[0] == VERSION:
                return
            # Turning WAL on does not wait for a busy database, so first runs must take turns.
            with path.with_suffix(".lock").open("w") as turn:
                fcntl.flock(turn, fcntl.LOCK_EX)
                self._db.execute("PRAGMA journal_mode = WAL")
        with self.transaction():
            version = self._db.execute("PRAGMA user_version").fetchone()[0]
            if version > VERSION:
                raise WakemapError(f"{path} has format {version}: upgrade wakemap")
            for statements in _MIGRATIONS[version:]:
                for statement in (*statements, f"PRAGMA user_version = {VERSION}"):
                    self._db.execute(statement)

    @contextmanager
    def transaction(self) -> Iterator[None]:
        with explained(self.path), self._db:
            self._db.execute("BEGIN IMMEDIATE")
            yield

    def plan(self, parcels: Iterable[Parcel]) -> None:
        """Within a transaction. A live batch is stored whole. A file's can be read again."""
        for parcel in parcels:
            t, whole = np.asarray(parcel.columns["t"]), parcel.fingerprints is None
            label = self._run, self._source, self._claim, parcel.craft, t.min(), t.max()
            rows = packed(parcel.fingerprints), packed(parcel.places)
            cursor = self._db.execute(
                "INSERT INTO batches (state, api, run, source, claim, craft, first_t, last_t, "
                "fingerprints, places, columns) VALUES ('planned', '', ?, ?, ?, ?, ?, ?, ?, ?, ?)",
                (*label, *rows, parcel.encoded() if whole else None),
            )
            parcel.id = cursor.lastrowid or 0

    def divide(self, parcel: Parcel, parts: Sequence[Parcel]) -> None:
        self.flush()
        with self.transaction():
            self._db.execute("DELETE FROM batches WHERE id = ?", (parcel.id,))
            self.plan(parts)

    def sending(self, parcel: Parcel) -> None:
        """The call must not go out before a `flush`."""
        update = "state = 'sent', craft = ?, api = ?, feed = ?, number = ?, columns = ?"
        call = parcel.craft, parcel.api, parcel.feed, parcel.number, parcel.encoded()
        self._writes.append((f"UPDATE batches SET {update} WHERE id = ?", (*call, parcel.id)))

    def not_counted(self, parcel: Parcel) -> None:
        parcel.feed = None
        update = "UPDATE batches SET state = 'planned', feed = NULL WHERE id = ?"
        self._writes.append((update, (parcel.id,)))

    def settled(self, parcel: Parcel, state: str) -> None:
        """It waits for a `flush`. If it is lost, the call is repeated, with the same answer."""
        if state != "invalid" and parcel.fingerprints is not None:
            update = "UPDATE batches SET state = ?, columns = NULL WHERE id = ?"
            self._writes.append((update, (state, parcel.id)))
        else:
            self._writes.append(("DELETE FROM batches WHERE id = ?", (parcel.id,)))

    def flush(self) -> None:
        """In order, and none dropped: a batch must give up its number before that is used again."""
        if self._writes:
            with self.transaction():
                for statement, values in self._writes:
                    self._db.execute(statement, values)
            self._writes.clear()

    def _parcels(self, where: str, *values: object) -> list[Parcel]:
        fields = "craft, columns, fingerprints, places, id, api, feed, number"
        query = f"SELECT {fields} FROM batches WHERE {where} ORDER BY id"
        return [
            Parcel(
                craft, msgspec.msgpack.decode(columns), unpacked(prints), unpacked(places), *call
            )
            for craft, columns, prints, places, *call in self._db.execute(query, values)
        ]

"""Batches on this machine's disk, from their planning until their fate is known.

A batch is `planned`, then `sent`. The step to `sent` stores its craft, feed, number and body, and
is on disk before the call goes out. So after a crash at any moment, a planned batch is certainly
not counted, and a sent one is settled by repeating its call. One that proves not to have been
counted is planned again, and may go to any craft.

Steps are only queued. `flush` commits all that wait, in their order and in the outbox's own thread,
so a slow disk holds up nothing but the calls.
"""

import asyncio
import sqlite3
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import numpy as np

from wakemap.errors import WakemapError
from wakemap.feeder import locks, migrate
from wakemap.feeder.parcel import Parcel, encoded
from wakemap.readers._mixing import Keys

_T = TypeVar("_T")
_INSERT = """INSERT INTO batches
    (state, api, run, source, claim, craft, first_t, last_t, fingerprints, places, columns, watch)
    VALUES ('planned', '', ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)"""


def _packed(keys: Keys | None) -> bytes | None:
    return None if keys is None else keys.astype("<u8").tobytes()


def _unpacked(blob: bytes | None) -> Keys | None:
    return None if blob is None else np.frombuffer(blob, "<u8")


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
    """New batches are labelled with `run`, `source` and `claim`. Opening and closing block."""

    def __init__(self, path: Path, run: str = "", source: str = "") -> None:
        self.path, self._run, self._source = path, run, source
        self._claim: int | None = None
        self._steps: deque[Callable[[], object]] = deque()
        self._thread = ThreadPoolExecutor(1)
        with explained(path):
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            self._db = sqlite3.connect(path, 60, isolation_level=None, check_same_thread=False)
            self._db.execute("PRAGMA synchronous = FULL")
            if self._db.execute("PRAGMA user_version").fetchone()[0] == migrate.VERSION:
                return
            with locks.turn(path):
                self._db.execute("PRAGMA journal_mode = WAL")
        with self.transaction():
            migrate.upgrade(self._db, path)

    @contextmanager
    def transaction(self) -> Iterator[None]:
        with explained(self.path), locks.turn(self.path), self._db:
            self._db.execute("BEGIN IMMEDIATE")
            yield

    def close(self) -> None:
        self._thread.shutdown()
        try:
            self._commit()
        finally:
            self._db.close()

    async def in_thread(self, work: Callable[..., _T], *arguments: Any) -> _T:
        return await asyncio.get_running_loop().run_in_executor(self._thread, work, *arguments)

    async def flush(self) -> None:
        if self._steps:
            await self.in_thread(self._commit)

    def _commit(self) -> None:
        """None is dropped: a batch must give up its number before that is used again."""
        if count := len(self._steps):
            with self.transaction():
                for step in list(self._steps)[:count]:
                    step()
            for _ in range(count):
                self._steps.popleft()

    def divide(self, parcel: Parcel, parts: Sequence[Parcel]) -> None:
        def replace() -> None:
            self._db.execute("DELETE FROM batches WHERE id = ?", (parcel.id,))
            self._insert(parts)

        self._steps.append(replace)

    def sending(self, parcel: Parcel) -> None:
        """The call must not go out before a `flush`."""
        self._steps.append(self._sent(parcel))

    def _sent(self, parcel: Parcel) -> Callable[[], object]:
        update = "state = 'sent', craft = ?, api = ?, feed = ?, number = ?, columns = ?"
        call = parcel.craft, parcel.api, parcel.feed, parcel.number, encoded(parcel.body)
        return self._step(f"UPDATE batches SET {update}", parcel, *call)

    def not_counted(self, parcel: Parcel) -> None:
        parcel.feed = None
        self._steps.append(self._step("UPDATE batches SET state = 'planned', feed = NULL", parcel))

    def settled(self, parcel: Parcel, state: str) -> None:
        """If this is lost, the call is repeated, with the same answer."""
        if state != "invalid" and parcel.fingerprints is not None:
            step = self._step("UPDATE batches SET state = ?, columns = NULL", parcel, state)
        else:
            step = self._step("DELETE FROM batches", parcel)
        self._steps.append(step)

    def _step(self, statement: str, parcel: Parcel, *values: object) -> Callable[[], object]:
        """The parcel may have no id until then."""
        return lambda: self._db.execute(f"{statement} WHERE id = ?", (*values, parcel.id))

    def _insert(self, parcels: Iterable[Parcel]) -> None:
        """A live batch is stored whole. A file's rows can be read again."""
        for parcel in parcels:
            label = self._run, self._source, self._claim, parcel.craft, *parcel.hours
            rows = _packed(parcel.fingerprints), _packed(parcel.keys)
            body, watch = None, None
            if parcel.fingerprints is None:
                body = encoded(parcel.body)
            elif "watch" in parcel.body:
                watch = encoded(parcel.body["watch"])
            inserted = self._db.execute(_INSERT, (*label, *rows, body, watch))
            parcel.id = inserted.lastrowid or 0

    def _parcels(self, where: str, *values: object) -> list[Parcel]:
        fields = "craft, columns, fingerprints, places, id, api, feed, number"
        query = f"SELECT {fields} FROM batches WHERE {where} ORDER BY id"
        return [
            Parcel(craft, msgspec.msgpack.decode(body), _unpacked(prints), _unpacked(keys), *call)
            for craft, body, prints, keys, *call in self._db.execute(query, values)
        ]

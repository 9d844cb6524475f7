"""This account's durable record of the files that it has sent to one fleet.

A row is known by its fingerprint and by its key (see `_lines`). So it does not matter whether the
file has since been renamed, packed, saved anew or added to, nor how its times are now read. Each
run's batches belong to a *claim*: the mark that it leaves with the craft.
"""

import fcntl
import os
import secrets
import socket
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, Self

import msgspec
import numpy as np

from wakemap.errors import WakemapError
from wakemap.feeder import _old_runs
from wakemap.feeder.audit import Call
from wakemap.feeder.outbox import OPEN, Outbox, Parcel, has_ended, lock_path, packed
from wakemap.node.fed.marks import Mark
from wakemap.readers._lines import Ending
from wakemap.readers._mixing import Keys
from wakemap.readers.files import Reading
from wakemap.readers.reports import Mask
from wakemap.readers.sectors import Rows

_CLAIMS = """CREATE TABLE IF NOT EXISTS claims (
    id INTEGER PRIMARY KEY, run TEXT NOT NULL, mark BLOB NOT NULL, again INTEGER NOT NULL)"""
"""`again` is set until a run with --again has finished the file."""
_OF_FILES = "fingerprints IS NOT NULL"
_DURING = "last_t >= ? AND first_t <= ?"
_DAY_S = 86_400


class _Batch(NamedTuple):
    id: int
    run: str
    state: str
    claim: int | None
    fingerprints: bytes
    places: bytes | None
    source: str
    first_t: float
    last_t: float
    craft: str
    feed: str | None
    number: int


@dataclass(slots=True)
class History:
    """What earlier runs did with some rows. Each mask has an entry for each row."""

    saved: Mask
    unknown: Mask
    in_doubt: Mask
    keyed: Mask
    """The ledger has its key, and not only its fingerprint."""
    parcels: list[Parcel]
    """The batches of the rows in doubt."""
    calls: list[Call]
    """Those that saved some of these rows."""
    runs: list[Mark]
    """Those that saved some of these rows. One has ended if most craft have noted that."""

    @property
    def fresh(self) -> Mask:
        return ~(self.saved | self.unknown | self.in_doubt)


def default_folder() -> Path:
    return Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state") / "wakemap"


class Ledger(Outbox):
    """One run's use of the record. Runs may share it; each holds a lock file while it lives."""

    def __init__(self, folder: Path, fleet_id: str, source: str) -> None:
        super().__init__(folder / f"feed-{fleet_id}.sqlite", secrets.token_hex(8), source)
        self.sender = f"{socket.gethostname()}:{folder.resolve()}"[-300:]
        """For people to find it by. Clones share it, and a container's changes."""
        with self.transaction():
            self._db.execute(_CLAIMS)
            self._db.execute("CREATE TABLE IF NOT EXISTS disproved (claim INTEGER PRIMARY KEY)")
            self._db.execute("CREATE TABLE IF NOT EXISTS own AS SELECT abs(random() / 2) + 1 AS id")
            self.id: int = self._db.execute("SELECT id FROM own").fetchone()[0]
            # Within a transaction, so that no other run sees the file before it is locked.
            self._lock = lock_path(self.path, self._run).open("w")
            fcntl.flock(self._lock, fcntl.LOCK_EX)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        try:
            self.flush()
        finally:
            self._db.close()
            lock_path(self.path, self._run).unlink(missing_ok=True)
            self._lock.close()

    def claim(self, mark: Mark, again: bool) -> None:
        """Before any craft hears of it."""
        with self.transaction():
            self._claim = mark.claim
            values = mark.claim, self._run, _brief(mark), again
            self._db.execute("INSERT INTO claims VALUES (?, ?, ?, ?)", values)

    def note_end(self, mark: Mark) -> None:
        """Once most craft have."""
        with self.transaction():
            self._db.execute("UPDATE claims SET mark = ? WHERE id = ?", (_brief(mark), mark.claim))

    def forget(self, lost: list[Call]) -> None:
        """Their rows are fresh again, and their runs have not ended. No earlier mark of this
        ledger proves a row saved any more: copies of different ages may have kept only that."""
        with self.transaction():
            earlier = "SELECT id FROM claims WHERE run != ?"
            self._db.execute(f"INSERT OR IGNORE INTO disproved {earlier}", (self._run,))
            its = "id = ? AND craft = ? AND feed = ? AND number = ?"
            self._db.executemany(f"DELETE FROM batches WHERE {its}", (call[:4] for call in lost))
            claims = {call.claim for call in lost}
            for mark in (mark for mark in self._marks(again=False) if mark.claim in claims):
                begun = _brief(msgspec.structs.replace(mark, saved=False, unsure=0)), mark.claim
                self._db.execute("UPDATE claims SET mark = ? WHERE id = ?", begun)

    def made(self, mark: Mark) -> bool:
        """Up to 0.5.0, a mark had only its sender's name, which is no proof by itself."""
        if mark.folded:
            return mark.ledger == self.id
        if mark.claim:
            return self._has("claims WHERE id = ?", mark.claim)
        own = (its for its in self._marks(again=False) if its.sender == mark.sender)
        if any(its.digest == mark.digest for its in own):  # As a craft of 0.5.0 has kept it.
            return True
        old = f"batches WHERE claim IS NULL AND {_OF_FILES} AND {_DURING}"
        if mark.sender != self.sender:  # Perhaps from before the host was renamed.
            if mark.sender.partition(":")[2] != self.sender.partition(":")[2]:
                return False
            old += f" AND {OPEN}"
        return self._has(old, mark.first_t, mark.last_t)

    def has_disproved(self, mark: Mark) -> bool:
        return self._has("disproved WHERE claim = ?", mark.claim)

    def is_idle(self, mark: Mark) -> bool:
        """Whether it is a claim of this ledger under which nothing was sent, or ever will be."""
        found = self._db.execute("SELECT run FROM claims WHERE id = ?", (mark.claim,)).fetchone()
        over = found and (found[0] == self._run or has_ended(self.path, found[0]))
        return bool(over) and not self._has("batches WHERE claim = ?", mark.claim)

    def history(self, reading: Reading, again: bool, as_new: bool = False) -> History:
        """Within a transaction, which keeps another run from planning the same rows. It takes over
        the batches in doubt that hold any. `again`, only unfinished runs of that kind count."""
        self._bury_dead_runs()
        claims, every = self._kindred(reading, again), np.arange(len(reading.keys))
        batches = self._batches(f"claim IN ({', '.join(map(str, claims))})")
        keyed = np.isin(reading.keys, _joined(batch.places for batch in batches))
        names = [(every, reading.keys), (every, reading.fingerprints)]
        names.append(reading.lines.keys_when_cut(reading.places, filter(None, claims.values())))
        if not again:
            # Fingerprints round the time, so an equal row's may differ a little.
            first_t, last_t = reading.reports.t[[0, -1]]
            batches += self._batches(_DURING, first_t - 1, last_t + 1)
            old, name = "claim IS NULL AND state != 'planned'", Path(self._source).name
            batches += self._batches(f"{old} AND {_DURING}", first_t - _DAY_S, last_t + _DAY_S)
            batches += self._batches(f"{old} AND substr(source, ?) = ?", -len(name), name)
            batches = list({batch.id: batch for batch in batches}.values())
            _old_runs.check(reading, [] if as_new else _runs_without_keys(batches, name), keyed)
        return self._history(batches, names, keyed)

    def note_saved(self, reading: Reading, rows: Mask) -> None:
        """Within a transaction. These were saved by others, or before rows had keys."""
        if rows.any():
            t, names = reading.reports.t[rows], (reading.fingerprints[rows], reading.keys[rows])
            self._db.execute(
                "INSERT INTO batches (run, source, state, craft, api, claim, first_t, last_t, "
                "fingerprints, places) VALUES ('', ?, 'saved', '', '', ?, ?, ?, ?, ?)",
                (self._source, self._claim, t[0], t[-1], *map(packed, names)),
            )

    def drop_notes(self, runs: Iterable[Mark]) -> None:
        """Their rows are then looked up anew."""
        with self.transaction():
            notes = "DELETE FROM batches WHERE claim = ? AND craft = '' AND feed IS NULL"
            self._db.executemany(notes, ((run.claim,) for run in runs))

    def finish_again(self, reading: Reading) -> None:
        with self.transaction():
            claims = [(claim,) for claim, ending in self._kindred(reading, True).items() if ending]
            self._db.executemany("UPDATE claims SET again = 0 WHERE id = ?", claims)

    def _kindred(self, reading: Reading, again: bool) -> dict[int, Ending | None]:
        """The claims of files that begin as this does, with their ending if it holds them whole."""
        marks = self._marks(again)
        shared = reading.lines.has_digests([mark.head for mark in marks])
        whole = reading.lines.held(Ending(*mark.ending) for mark in marks)
        return {
            mark.claim: Ending(*mark.ending) if mark.ending in whole else None
            for mark, begins in zip(marks, shared, strict=True)
            if begins or mark.ending in whole
        }

    def _history(
        self, batches: list[_Batch], keys: list[tuple[Rows, Keys]], keyed: Mask
    ) -> History:
        """`keys` are all the names by which some rows may be known."""
        ours = np.unique(np.concatenate([names for _, names in keys]))

        def are_ours(names: Keys) -> Mask:
            return ours[np.searchsorted(ours, names) % len(ours)] == names

        found: dict[str, list[Keys]] = {"saved": [], "unknown": [], "sent": [], "planned": []}
        parcels, calls, claims = [], [], set()
        for batch, run, state, claim, prints, places, *_, craft, feed, number in batches:
            held = _joined([prints])
            if places:  # Once dated anew, a row's old fingerprint may be a moored vessel's next.
                held = np.where(are_ours(by_key := _joined([places])), by_key, held)
            if len(held := held[are_ours(held)]):
                if run not in ("", self._run) and state in ("planned", "sent"):
                    raise WakemapError(
                        "another `wakemap feed` is sending these rows: let it finish"
                    )
                found[state].append(held)
                if state == "saved":
                    claims.add(claim)
                    calls += [Call(batch, craft, feed, number, run, claim)] if feed else []
                if state == "sent":
                    self._db.execute("UPDATE batches SET run = ? WHERE id = ?", (self._run, batch))
                    parcels += self._parcels("id = ?", batch)
        saved, unknown, in_doubt = masks = np.zeros((3, len(keyed)), bool)
        for mask, parts in zip(masks, found.values(), strict=False):
            for rows, names in keys if parts else ():
                mask[rows] |= np.isin(names, np.concatenate(parts))
        runs = [mark for mark in self._marks(False) if mark.claim in claims]
        unknown &= ~saved & ~in_doubt
        return History(saved, unknown, in_doubt & ~saved, keyed, parcels, calls, runs)

    def _bury_dead_runs(self) -> None:
        """Leaves their open batches without an owner, and drops those that were only plans. Those
        of 0.5.0 stay, as the only sign that this ledger made its mark."""
        query = f"SELECT DISTINCT run FROM batches WHERE {OPEN} AND {_OF_FILES} AND run != ''"
        for (run,) in self._db.execute(query).fetchall():
            if has_ended(self.path, run):
                its = f"{OPEN} AND run = ?"
                plans = f"{its} AND state = 'planned' AND claim IS NOT NULL"
                self._db.execute(f"DELETE FROM batches WHERE {plans}", (run,))
                self._db.execute(f"UPDATE batches SET run = '' WHERE {its}", (run,))
                lock_path(self.path, run).unlink(missing_ok=True)

    def _marks(self, again: bool) -> list[Mark]:
        found = self._db.execute("SELECT mark FROM claims WHERE again >= ?", (again,))
        return [msgspec.msgpack.decode(data, type=Mark) for (data,) in found]

    def _batches(self, where: str, *values: object) -> list[_Batch]:
        query = f"SELECT {', '.join(_Batch._fields)} FROM batches WHERE {_OF_FILES} AND {where}"
        return list(map(_Batch._make, self._db.execute(query, values)))

    def _has(self, rows: str, *values: object) -> bool:
        return bool(self._db.execute(f"SELECT 1 FROM {rows} LIMIT 1", values).fetchone())


def _runs_without_keys(batches: list[_Batch], name: str) -> list[_old_runs.Run]:
    runs: dict[str, _old_runs.Run] = {}
    for batch in batches:
        if batch.claim is None and batch.state != "planned":
            run = runs.setdefault(batch.run, _old_runs.Run(Path(batch.source).name == name, []))
            run.batches.append((_joined([batch.fingerprints]), batch.first_t, batch.last_t))
    return list(runs.values())


def _brief(mark: Mark) -> bytes:
    mark = msgspec.structs.replace(mark, hours=(), water=b"", vessels=b"", edges=b"")
    return msgspec.msgpack.encode(mark)


def _joined(blobs: Iterable[bytes | None]) -> Keys:
    return np.frombuffer(b"".join(filter(None, blobs)), "<u8")

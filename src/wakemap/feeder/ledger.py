"""This account's durable record of the files that it has sent to one fleet.

A row is known by its fingerprint and by its key (see `_lines`). So it does not matter whether the
file has since been renamed, packed, saved anew or added to, nor how its times are now read. Each
run's batches belong to the *version* of the file that it read. Once all of a version is saved, so
are the rows of any file that begins with its text, whichever runs sent them.
"""

import fcntl
import os
import secrets
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import cache
from itertools import groupby
from operator import itemgetter
from pathlib import Path
from typing import Any, NamedTuple, Self

import msgspec
import numpy as np
import shapely

from wakemap.errors import WakemapError
from wakemap.feeder import locks, migrate
from wakemap.feeder.outbox import Outbox
from wakemap.feeder.parcel import Parcel
from wakemap.feeder.watches import Stretch
from wakemap.readers._lines import Ending
from wakemap.readers._mixing import Keys, mix
from wakemap.readers.files import Reading
from wakemap.readers.reports import ROWS_IN_LINE, Mask
from wakemap.readers.sectors import Rows

_OPEN = "state IN ('planned', 'sent')"
_OF_FILES = "fingerprints IS NOT NULL"
_DURING = "last_t >= ? AND first_t <= ?"
_DAY_S = 86_400


class Call(NamedTuple):
    """One batch's record. A `lost` one was saved, and then taken by a restore."""

    id: int
    run: str
    state: str
    claim: int | None
    """Its version. The oldest batches have none, and no keys."""
    fingerprints: bytes
    places: bytes | None
    source: str
    first_t: float
    last_t: float
    craft: str
    api: str
    feed: str | None
    number: int
    watch: bytes | None

    @property
    def said(self) -> dict[str, Any] | None:
        return msgspec.msgpack.decode(self.watch) if self.watch else None


class _Version(NamedTuple):
    id: int
    head: int
    """Stands for the text up to its first row, as `ending` does up to its last."""
    ending: Ending
    placed: int
    """Stands for where in that text rows were found, which other options may change."""
    saved: bool


@dataclass(slots=True)
class History:
    """What earlier runs did with some rows. Each mask has an entry for each row."""

    saved: Mask
    unknown: Mask
    open: Mask
    """In a call that is to be repeated."""
    unsaid: Mask
    """In a batch that said nothing of its watch."""
    parcels: list[Parcel]
    """Those in doubt."""
    lost: list[tuple[Call, Rows]]
    """With those of its rows that this file has."""
    calls: list[Call]
    """All that hold any of these rows."""
    during: list[Call]
    """All of these hours."""

    @property
    def fresh(self) -> Mask:
        return ~(self.saved | self.unknown | self.open)


def default_folder() -> Path:
    return Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state") / "wakemap"


def stated(calls: Iterable[Call], source: str) -> list[Stretch]:
    water = cache(lambda x, y: shapely.Polygon(zip(x, y, strict=True)))
    return [
        Stretch(
            said["t"] - said["seconds"], said["t"], water(*map(tuple, said["polygon"].values()))
        )
        for said in (call.said for call in calls)
        if said and said["source"] == source and said["seconds"]
    ]


class Ledger(Outbox):
    """One run's use of the record. Runs may share it; each holds a lock file while it lives."""

    def __init__(self, folder: Path, fleet_id: str, source: str) -> None:
        super().__init__(folder / f"feed-{fleet_id}.sqlite", secrets.token_hex(8), source)
        with self.transaction():
            self.id: int = self._db.execute("SELECT id FROM own").fetchone()[0]
            # Within a transaction, so that no other run sees the file before it is locked.
            self._lock = locks.of_run(self.path, self._run).open("w")
            fcntl.flock(self._lock, fcntl.LOCK_EX)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        try:
            self.close()
        finally:
            locks.of_run(self.path, self._run).unlink(missing_ok=True)
            self._lock.close()

    def sources(self) -> list[str]:
        """All that its batches have named."""
        return [name for (name,) in self._db.execute("SELECT name FROM sources")]

    def has_unsaid_past(self, reading: Reading) -> bool:
        """Whether it fed a file of about these hours before batches named a source."""
        first_t, last_t = reading.reports.t[[0, -1]] + (-_DAY_S, _DAY_S)
        query = f"SELECT 1 FROM batches WHERE {_OF_FILES} AND watch IS NULL AND {_DURING} LIMIT 1"
        return bool(self._db.execute(query, (first_t, last_t)).fetchone())

    def saved_calls(self, feed: str) -> list[list[tuple[int, int]]]:
        """For each run that has saved any: each call's id and number, the last first."""
        found = self._db.execute(
            "SELECT run, id, number FROM batches WHERE feed = ? AND state = 'saved' "
            f"AND {_OF_FILES} ORDER BY run, number DESC",
            (feed,),
        )
        return [[call[1:] for call in calls] for _, calls in groupby(found, itemgetter(0))]

    def note_lost(self, ids: Sequence[int]) -> None:
        with self.transaction():
            self._db.executemany("UPDATE batches SET state = 'lost' WHERE id = ?", zip(ids))
            self._db.execute("UPDATE versions SET saved = 0")

    def begin(self, reading: Reading, again: bool, parcels: Sequence[Parcel]) -> None:
        """Within a transaction. A parcel with an id takes the place of that lost batch."""
        lines, self._claim = reading.places // ROWS_IN_LINE, secrets.randbits(62)
        head, ending = (
            reading.lines.digest(int(lines.min())),
            reading.lines.ending(int(lines.max())),
        )
        version = self._claim, head, *ending, _placed(reading, ending.line), again
        self._db.execute("INSERT INTO versions VALUES (?, ?, ?, ?, ?, ?, ?, 0)", version)
        self._db.executemany("DELETE FROM batches WHERE id = ?", ((p.id,) for p in parcels if p.id))
        self._insert(parcels)
        for parcel in parcels:
            if parcel.feed:
                self._sent(parcel)()
        names = {parcel.body["watch"]["source"] for parcel in parcels if "watch" in parcel.body}
        self._db.executemany("INSERT OR IGNORE INTO sources VALUES (?)", zip(names))

    def finish(self, reading: Reading, again: bool, all_saved: bool) -> None:
        with self.transaction():
            self._db.execute("UPDATE versions SET saved = ? WHERE id = ?", (all_saved, self._claim))
            ended = [(its.id,) for its, whole in self._kindred(reading, True) if whole and again]
            self._db.executemany("UPDATE versions SET again = 0 WHERE id = ?", ended)

    def history(self, reading: Reading, again: bool, as_new: bool = False) -> History:
        """Within a transaction, which keeps another run from planning the same rows. It takes over
        the batches in doubt that hold any. `again`, only unfinished runs of that kind count."""
        self._bury_dead_runs()
        kindred, every = self._kindred(reading, again), np.arange(len(reading.keys))
        calls = self._calls(f"claim IN ({', '.join(str(its.id) for its, _ in kindred)})")
        whole = [its for its, is_held in kindred if is_held]
        names = [(every, reading.keys), (every, reading.fingerprints)]
        names.append(reading.lines.keys_when_cut(reading.places, [its.ending for its in whole]))
        # Fingerprints round the time, so an equal row's may differ a little.
        first_t, last_t = reading.reports.t[[0, -1]]
        during = self._calls(_DURING, first_t - 1, last_t + 1)
        proved = _saved_in(reading, [its for its in whole if its.saved and not again])
        if not again:
            keyed = proved | np.isin(reading.keys, _joined(call.places for call in calls))
            old, name = "claim IS NULL AND state != 'planned'", Path(self._source).name
            calls += during + self._calls(f"{old} AND {_DURING}", first_t - _DAY_S, last_t + _DAY_S)
            calls += self._calls(f"{old} AND substr(source, ?) = ?", -len(name), name)
            calls = list({call.id: call for call in calls}.values())
            migrate.check_old_runs(reading, [] if as_new else _old_runs(calls, name), keyed)
        past = self._history(calls, names, during)
        past.saved |= proved & past.fresh
        return past

    def _kindred(self, reading: Reading, again: bool) -> list[tuple[_Version, bool]]:
        """The versions that begin as this file does, and whether it holds each whole."""
        found = self._db.execute("SELECT * FROM versions WHERE again >= ?", (again,))
        versions = [_Version(row[0], row[1], Ending(*row[2:5]), row[5], row[7]) for row in found]
        shared = reading.lines.has_digests([its.head for its in versions])
        whole = reading.lines.held(its.ending for its in versions)
        pairs = zip(versions, shared, strict=True)
        return [
            (its, its.ending in whole) for its, begins in pairs if begins or its.ending in whole
        ]

    def _history(
        self, calls: list[Call], names: list[tuple[Rows, Keys]], during: list[Call]
    ) -> History:
        """`names` are all those by which some rows may be known."""
        rows, keys = map(np.concatenate, zip(*names, strict=True))
        rows, keys = rows[order := keys.argsort()], keys[order]

        def rows_of(wanted: Keys) -> Rows:
            """-1 for any that this file lacks."""
            at = np.searchsorted(keys, wanted) % len(keys)
            return np.where(keys[at] == wanted, rows[at], -1)

        saved, unknown, is_open, unsaid = np.zeros((4, len(names[0][0])), bool)
        past = History(saved, unknown, is_open, unsaid, [], [], [], during)
        for call in calls:
            held = rows_of(_joined([call.fingerprints]))
            if (
                call.places
            ):  # Once dated anew, a row's old fingerprint may be a moored vessel's next.
                held = np.where((by_key := rows_of(_joined([call.places]))) >= 0, by_key, held)
            is_ours = call.run in ("", self._run) or call.state not in ("planned", "sent")
            if not len(held := held[held >= 0]) and (call.fingerprints or not is_ours):
                continue
            if not is_ours:
                raise WakemapError("another `wakemap feed` is sending these rows: let it finish")
            if call.state == "planned":
                continue
            past.calls.append(call)
            {"saved": saved, "unknown": unknown}.get(call.state, is_open)[held] = True
            unsaid[held] |= not call.watch
            if call.state == "lost":
                past.lost.append((call, held))
            elif call.state == "sent":
                self._db.execute("UPDATE batches SET run = ? WHERE id = ?", (self._run, call.id))
                past.parcels += self._parcels("id = ?", call.id)
        is_open &= ~saved
        unknown &= ~saved & ~is_open
        return past

    def _bury_dead_runs(self) -> None:
        """Leaves their calls in doubt without an owner, and drops what they only planned. The plans
        of the oldest runs stay, as the only sign that this ledger began their file."""
        query = f"SELECT DISTINCT run FROM batches WHERE {_OPEN} AND {_OF_FILES} AND run != ''"
        for (run,) in self._db.execute(query).fetchall():
            if locks.has_ended(self.path, run):
                its = f"{_OPEN} AND run = ?"
                plans = f"{its} AND state = 'planned' AND claim IS NOT NULL"
                self._db.execute(f"DELETE FROM batches WHERE {plans}", (run,))
                self._db.execute(f"UPDATE batches SET run = '' WHERE {its}", (run,))
                locks.of_run(self.path, run).unlink(missing_ok=True)

    def _calls(self, where: str, *values: object) -> list[Call]:
        query = f"SELECT {', '.join(Call._fields)} FROM batches WHERE {_OF_FILES} AND {where}"
        return list(map(Call._make, self._db.execute(query, values)))


def _saved_in(reading: Reading, versions: list[_Version]) -> Mask:
    for version in sorted(versions, key=lambda its: -its.ending.line):
        if version.placed == _placed(reading, version.ending.line):
            return reading.places // ROWS_IN_LINE <= version.ending.line
    return np.zeros(len(reading.places), bool)


def _placed(reading: Reading, last_line: int) -> int:
    """The last line may have been cut, and had fewer rows."""
    places = reading.places[reading.places // ROWS_IN_LINE < last_line]
    return int(mix(places.astype(np.uint64)).sum()) >> 11


def _old_runs(calls: list[Call], name: str) -> list[migrate.Run]:
    runs: dict[str, migrate.Run] = {}
    for call in calls:
        if call.claim is None and call.state != "planned":
            run = runs.setdefault(call.run, migrate.Run(Path(call.source).name == name, []))
            run.batches.append((_joined([call.fingerprints]), call.first_t, call.last_t))
    return list(runs.values())


def _joined(blobs: Iterable[bytes | None]) -> Keys:
    return np.frombuffer(b"".join(filter(None, blobs)), "<u8")

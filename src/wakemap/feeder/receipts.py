"""The batches that live pipes have saved in one fleet, in a database that all feeders share.

A receipt is written only once its batch is saved, so a lost one can double rows but lose none. It
is apart from the files' ledger, since a file's feeder has that to itself. Its calls block.
"""

import sqlite3
from collections.abc import Mapping, Sequence
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Self

import numpy as np

from wakemap.feeder.outbox import explained
from wakemap.feeder.parcel import Parcel, packed, unpacked
from wakemap.readers._mixing import Keys
from wakemap.readers.reports import Mask, Reports

_SCHEMA = """PRAGMA page_size = 1024; PRAGMA journal_mode = TRUNCATE;
    CREATE TABLE IF NOT EXISTS receipts (id INTEGER PRIMARY KEY, run, first_t, last_t, said);
    CREATE INDEX IF NOT EXISTS by_time ON receipts (last_t, first_t)"""
_USED = "SELECT page_count - freelist_count FROM pragma_page_count, pragma_freelist_count"
_MOST_PAGES = 1 << 18
"""A sensor's pipe never ends, so the oldest receipts make room."""
_LONGEST_S, VESSELS = 86_400, 1 << 32


def names_of(rows: Mapping[str, Any], is_ais: Mask | bool) -> Keys:
    """By time and place, and in AIS by the vessel too. A target's track depends on the lines before
    it, and so do the high bits of a track that was broken."""
    t, x, y = (np.asarray(rows[name], float) for name in "txy")
    vessel = np.asarray(rows.get("track", 0 * t), np.int64) % VESSELS * is_ais
    return Reports(t, x, y, t, t, vessel, in_degrees=False).fingerprints()


def hours_of(first_t: float, last_t: float) -> Keys:
    """Recordings of AIS claim these too, or two would both state them."""
    return np.arange(max(first_t, 0) // 3600, last_t // 3600 + 1).astype(np.uint64)


def vessels_of(rows: Mapping[str, Any]) -> list[int]:
    return [*np.unique(np.asarray(rows.get("track", ()), np.int64) % VESSELS).tolist()]


@dataclass(slots=True, eq=False)
class Sent:
    """A batch of another run: of a backlog by its name, or else of a file."""

    run: str
    first_t: float
    last_t: float
    token: str | None
    watch: dict[str, Any]
    names: Keys
    vessels: Sequence[int] = ()
    """Of AIS."""
    craft: str = ""

    @classmethod
    def of(cls, run: str, parcel: Parcel) -> Self:
        watch = parcel.body.get("watch") or {}
        names = names_of(parcel.body, watch.get("ais", False))
        vessels = vessels_of(parcel.body) if watch.get("ais") else []
        return cls(run, *parcel.hours, parcel.token, watch, names, vessels, parcel.craft)

    @property
    def is_recorded_ais(self) -> bool:
        return bool(self.watch.get("ais")) and "age_s" not in self.watch

    @property
    def claimed(self) -> Keys:
        return (
            np.r_[self.names, hours_of(self.first_t, self.last_t)]
            if self.is_recorded_ais
            else self.names
        )

    @property
    def sensor(self) -> tuple[str, str]:
        return self.run, self.watch.get("source", "")


class Receipts:
    def __init__(self, folder: Path, fleet_id: str) -> None:
        self._path = folder / f"piped-{fleet_id}.sqlite"

    def add(self, batches: list[Sent]) -> None:
        with explained(self._path), closing(sqlite3.connect(self._path, timeout=10)) as db, db:
            db.executescript(f"{_SCHEMA}; BEGIN IMMEDIATE")
            for its in batches:
                names = its.names.astype("<u8").tobytes()
                said = packed((its.token, its.watch, names, its.vessels, its.craft))
                row = its.run, its.first_t, its.last_t, said
                db.execute("INSERT INTO receipts VALUES (NULL, ?, ?, ?, ?)", row)
            while db.execute(_USED).fetchone()[0] > _MOST_PAGES:
                db.execute("DELETE FROM receipts WHERE id = (SELECT min(id) FROM receipts)")

    def during(self, first_t: float, last_t: float, besides: str) -> list[Sent]:
        if not self._path.exists():
            return []
        query = """SELECT run, first_t, last_t, said FROM receipts
            WHERE last_t BETWEEN ?1 AND ?2 + ?3 AND first_t <= ?2 AND run != ?4"""
        with explained(self._path), closing(sqlite3.connect(self._path, timeout=10)) as db:
            asked = first_t, last_t, _LONGEST_S, besides
            found = db.executescript(_SCHEMA).execute(query, asked).fetchall()
            return [
                Sent(run, first_t, last_t, token, watch, np.frombuffer(names, "<u8"), *more)
                for run, first_t, last_t, said in found
                for token, watch, names, *more in [unpacked(said)]
            ]

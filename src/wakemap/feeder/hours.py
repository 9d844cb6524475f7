"""The hours and water in which this ledger's live sources gave rows, by those rows' own times.

A live row is not recorded once it is saved, and may have been left to another feed. So a file that
has rows there may be that source's log, and is refused. All feeders of a ledger share one database.
"""

import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from itertools import product
from pathlib import Path
from typing import NamedTuple

import numpy as np

from wakemap.area import Area, Floats
from wakemap.batch import LATEST_T, SQUARE_M, Batch
from wakemap.feeder.outbox import explained
from wakemap.feeder.parcel import unpacked
from wakemap.readers.radar import Row
from wakemap.readers.reports import Mask

SLOT_S = 600
"""Each has a box of its own, so that a craft's wake or one misdated row covers little."""
_AHEAD_S, _AROUND = 60.0, 0.01
"""A running feed's box covers so much more, in seconds and degrees, and so is seldom written."""
_SCHEMA = """PRAGMA page_size = 1024; PRAGMA journal_mode = TRUNCATE;
    CREATE TABLE IF NOT EXISTS hours (
        slot, run, ais, fleet, ahead_s, first_t, west, south, last_t, east, north,
        PRIMARY KEY (slot, run, ais)) WITHOUT ROWID"""
_WIDEN = f"""INSERT INTO hours VALUES (?{", ?" * 10}) ON CONFLICT DO UPDATE SET
    (fleet, ahead_s) = (?4, ?5),
    (first_t, west, south) = (min(first_t, ?6), min(west, ?7), min(south, ?8)),
    (last_t, east, north) = (max(last_t, ?9), max(east, ?10), max(north, ?11))"""
_RECENT_SLOTS = 64
_Some = float | Floats


class Box(NamedTuple):
    first_t: float
    west: float
    south: float
    last_t: float
    east: float
    north: float

    def holds(self, t: _Some, lon: _Some, lat: _Some, ahead_s: float) -> Mask | bool:
        then = (self.first_t - 1e-3 <= t) & (t <= self.last_t + ahead_s + 1e-3)
        across = (self.west - _AROUND <= lon) & (lon <= self.east + _AROUND)
        return then & across & (self.south - _AROUND <= lat) & (lat <= self.north + _AROUND)

    def widened(self, *place: float) -> "Box":
        return Box(*map(min, self[:3], place), *map(max, self[3:], place))


Boxes = dict[tuple[int, bool], Box]
"""By slot, and by whether they are of AIS."""


class Hours:
    """One run's."""

    def __init__(self) -> None:
        self._boxes: Boxes = {}
        self._written: Boxes = {}
        self.is_due = False

    def hear(self, rows: Iterable[Row]) -> None:
        for row in rows:
            if 0 <= row[0] <= LATEST_T:
                key, place = (int(row[0] // SLOT_S), bool(row[6])), row[:3]
                self._boxes[key] = (self._boxes.get(key) or Box(*place, *place)).widened(*place)
                written = self._written.get(key)
                self.is_due |= not (written and written.holds(*place, _AHEAD_S))

    def take(self) -> Boxes:
        """Those that have grown since they were last taken."""
        grown = dict(self._boxes.items() - self._written.items())
        self._boxes = dict(list(self._boxes.items())[-_RECENT_SLOTS:])
        self._written, self.is_due = dict(self._boxes), False
        return grown


@contextmanager
def _opened(folder: Path) -> Iterator[sqlite3.Connection]:
    path = folder / "heard.sqlite"
    with explained(path), closing(sqlite3.connect(path, timeout=10)) as db, db:
        yield db.executescript(_SCHEMA).connection


def record(folder: Path, run: str, fleet: str, boxes: Boxes, has_ended: bool) -> None:
    """Without a `fleet`, they hold for every fleet."""
    ahead_s = _AHEAD_S * (not has_ended)
    with _opened(folder) as db:
        rows = ((slot, run, ais, fleet, ahead_s, *box) for (slot, ais), box in boxes.items())
        db.executemany(_WIDEN, rows)
        if has_ended:
            db.execute("UPDATE hours SET fleet = ?, ahead_s = 0 WHERE run = ?", (fleet, run))


def _convert_receipts(folder: Path, fleet: str, area: Area) -> None:
    """Release 0.8.0 kept a receipt of each batch that a live pipe had saved."""
    if not (path := folder / f"piped-{fleet}.sqlite").exists():
        return
    hours = Hours()
    with explained(path), closing(sqlite3.connect(path)) as db:
        for first_t, last_t, said in db.execute("SELECT first_t, last_t, said FROM receipts"):
            _, watch, names, *_ = unpacked(said)
            if squares := watch.get("squares"):
                x, y = (SQUARE_M * np.add.outer(squares[it], (0, 1)) for it in ("column", "row"))
            elif corners := watch.get("polygon"):
                x, y = np.array(corners["x"]), np.array(corners["y"])
            else:
                x, y = (watch[it] + watch["range_m"] * np.array([-1, 1]) for it in "xy")
            if names and x.size:
                ends = area.to_lonlat(np.array([x.min(), x.max()]), np.array([y.min(), y.max()]))
                edges_t = SLOT_S * np.arange(first_t // SLOT_S + 1, last_t // SLOT_S + 1)
                times = np.r_[first_t, edges_t, edges_t - 1e-3, last_t].tolist()
                places = product(times, np.transpose(ends).tolist())
                hours.hear((t, lon, lat, 0, 0, 0, watch["ais"]) for t, (lon, lat) in places)
        record(folder, path.stem, fleet, hours.take(), has_ended=True)
        path.unlink()
        Path(f"{path}-journal").unlink(missing_ok=True)


def were_fed(folder: Path, t: float, or_heard: bool) -> bool:
    """Whether a file of this ledger had rows at that time, or perhaps a live source, anywhere."""
    asked = [(path, "batches") for path in folder.glob("feed-*.sqlite")]
    for path, table in asked + [(folder / "heard.sqlite", "hours")] * or_heard:
        query = f"SELECT 1 FROM {table} WHERE first_t - 1 <= ?1 AND ?1 <= last_t"
        address = f"{path.absolute().as_uri()}?mode=ro"
        with suppress(sqlite3.Error), closing(sqlite3.connect(address, uri=True)) as db:
            if db.execute(query, (t,)).fetchone():
                return True
    return False


def heard(folder: Path, fleet: str, area: Area, rows: Batch, is_ais: Mask) -> Mask:
    """Which of a file's rows, in order of time, lie where a sensor of their kind gave some."""
    _convert_receipts(folder, fleet, area)
    query = "SELECT * FROM hours WHERE slot BETWEEN ? AND ? AND fleet IN ('', ?)"
    slots = float(rows.t[0] // SLOT_S - 1), float(rows.t[-1] // SLOT_S + 1)
    with _opened(folder) as db:
        listed = db.execute(query, (*slots, fleet)).fetchall()
    found = np.zeros(len(rows), bool)
    for _, _, ais, _, ahead_s, *sides in listed:
        box = Box(*sides)
        then = slice(*rows.t.searchsorted([box.first_t - 1, box.last_t + ahead_s + 1]))
        places = rows.t[then], *area.to_lonlat(rows.x[then], rows.y[then])
        found[then] |= (is_ais[then] == ais) & box.holds(*places, ahead_s)
    return found

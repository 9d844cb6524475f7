"""The rows that live pipes have given a fleet, so that none counts again from a pipe or a file.

A download may be slow, and `tail -n +1 -f` begins anew at each start. A row belongs to the first
backlog that claims its fingerprint. That one may claim it again, so a kill at any moment is safe.
"""

import sqlite3
import time
from contextlib import closing
from itertools import compress
from pathlib import Path

import numpy as np

from wakemap.area import Floats
from wakemap.errors import WakemapError
from wakemap.feeder.backlog import Entry
from wakemap.feeder.outbox import explained
from wakemap.readers import nmea
from wakemap.readers._mixing import Keys
from wakemap.readers.reports import Mask

_SCHEMA = """PRAGMA page_size = 1024; PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL;
    CREATE TABLE IF NOT EXISTS claims (backlog, first_t, last_t, until_t, fingerprints);
    CREATE INDEX IF NOT EXISTS by_time ON claims (last_t, first_t);
    CREATE INDEX IF NOT EXISTS by_age ON claims (until_t)"""
_DURING = "last_t >= ? - 1 AND first_t <= ? + 1"
_KEPT_S = 30 * 86_400
"""A sensor's pipe never ends, so claims must."""


class Piped:
    """Its calls block."""

    def __init__(self, folder: Path, fleet_id: str) -> None:
        self._path = folder / f"piped-{fleet_id}.sqlite"
        self._ledger = folder / f"feed-{fleet_id}.sqlite"

    def claim(self, backlog: str, entries: list[Entry]) -> int:
        """Takes the rows that another backlog or a file has out of the entries, and counts them."""
        if not len(reports := nmea.to_reports([row for entry in entries for row in entry.rows])):
            return 0
        prints, hours = reports.fingerprints(), (reports.t.min(), reports.t.max())
        known: list[tuple[bytes | None]] = []
        if self._ledger.exists():
            query = f"SELECT fingerprints FROM batches WHERE state != 'planned' AND {_DURING}"
            with explained(self._ledger), closing(sqlite3.connect(self._ledger)) as ledger:
                known += ledger.execute(query, hours)
        with explained(self._path), closing(sqlite3.connect(self._path)) as db, db:
            db.executescript(f"{_SCHEMA}; BEGIN IMMEDIATE")
            db.execute("DELETE FROM claims WHERE until_t < ?", (time.time(),))
            others, until_t = f"backlog != ? AND {_DURING}", time.time() + _KEPT_S
            known += db.execute(
                f"SELECT fingerprints FROM claims WHERE {others}", (backlog, *hours)
            )
            db.execute(f"UPDATE claims SET until_t = ? WHERE {others}", (until_t, backlog, *hours))
            is_new = ~np.isin(prints, _joined(known))
            claim = backlog, *hours, until_t, prints[is_new].astype("<u8").tobytes()
            db.execute("INSERT INTO claims VALUES (?, ?, ?, ?, ?)", claim)
        first = 0
        for entry in entries:
            kept, first = is_new[first : first + len(entry.rows)], first + len(entry.rows)
            entry.rows = list(compress(entry.rows, kept))
        return int(np.count_nonzero(~is_new))

    def runs(self, t: Floats, prints: Keys) -> list[Mask]:
        """For each pipe that had any of a file's rows, which."""
        if not self._path.exists():
            return []
        query = f"SELECT backlog, fingerprints FROM claims WHERE {_DURING}"
        claims: dict[str, list[tuple[bytes | None]]] = {}
        with explained(self._path), closing(sqlite3.connect(self._path, 60)) as db:
            for backlog, its in db.executescript(_SCHEMA).execute(query, (t[0], t[-1])):
                claims.setdefault(backlog, []).append((its,))
        found = {backlog: np.isin(prints, _joined(its)) for backlog, its in claims.items()}
        if any(rows.any() and self._path.with_name(name).exists() for name, rows in found.items()):
            raise WakemapError(
                "a pipe has given some of these rows, and they may not be saved yet. Feed this "
                "file once that feed has ended, and a live feed has sent what it left"
            )
        return [rows for rows in found.values() if rows.any()]


def _joined(found: list[tuple[bytes | None]]) -> Keys:
    return np.frombuffer(b"".join(its for (its,) in found if its), "<u8")

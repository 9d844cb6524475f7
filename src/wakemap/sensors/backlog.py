"""A live source's reports on disk, from the second they are heard until they are in a batch.

They are in the ledger's file, so that one transaction turns them into batches. Until a first craft
has named its fleet, that is a ledger of no fleet.
"""

import time
from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

from wakemap.sensors.ledger import Ledger
from wakemap.sensors.radar import Row

_SCHEMA = """CREATE TABLE IF NOT EXISTS heard (
        at_ns INTEGER, run TEXT, source TEXT, t, lon, lat, vx, vy, track INTEGER,
        PRIMARY KEY (track, at_ns)) WITHOUT ROWID"""
_COLUMNS = "at_ns, t, lon, lat, vx, vy, track"


class Backlog(Ledger):
    def __init__(self, folder: Path, fleet_id: str, source: str) -> None:
        super().__init__(folder, fleet_id, source)
        self.rows: Counter[int] = Counter()
        """By track."""
        self.newest_ns: dict[int, int] = {}
        with self.transaction():
            self._db.execute(_SCHEMA)
            self._bury_dead_runs()
            runs = self._db.execute("SELECT DISTINCT run FROM heard WHERE source = ?", (source,))
            dead = [(self._run, run) for (run,) in runs if not self._lock_path(run).exists()]
            self._db.executemany("UPDATE heard SET run = ? WHERE run = ?", dead)
        self._count()

    def hold(self, rows: Sequence[Row]) -> None:
        self._insert((at_ns, *row) for at_ns, row in enumerate(rows, time.time_ns()))
        self.rows.update(row[5] for row in rows)
        self.newest_ns |= dict.fromkeys((row[5] for row in rows), time.time_ns())

    def hand_to(self, other: "Backlog") -> None:
        """After a crash half way it is done again, and the rows' key keeps each one single."""
        other._insert(self._db.execute(f"SELECT {_COLUMNS} FROM heard WHERE run = ?", (self._run,)))
        with self.transaction():
            self._db.execute("DELETE FROM heard WHERE run = ?", (self._run,))
        other._count()

    def remove(self, track: int, until_ns: int = 2**63 - 1) -> list[Row]:
        """Within a transaction."""
        where, values = (
            "heard WHERE track = ? AND at_ns <= ? AND run = ?",
            (track, until_ns, self._run),
        )
        rows = [row[1:] for row in self._db.execute(f"SELECT {_COLUMNS} FROM {where}", values)]
        self._db.execute(f"DELETE FROM {where}", values)
        self.rows[track] -= len(rows)
        if self.rows[track] <= 0:
            del self.rows[track]
            self.newest_ns.pop(track, None)
        return rows

    def _insert(self, rows: Iterable[tuple[Any, ...]]) -> None:
        with self.transaction():
            self._db.executemany(
                f"INSERT OR IGNORE INTO heard (run, source, {_COLUMNS}) VALUES ({'?, ' * 8}?)",
                ((self._run, self._source, *row) for row in rows),
            )

    def _count(self) -> None:
        query = "SELECT track, count(*), max(at_ns) FROM heard WHERE run = ? GROUP BY track"
        for track, count, at_ns in self._db.execute(query, (self._run,)):
            self.rows[track], self.newest_ns[track] = count, at_ns

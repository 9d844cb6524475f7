"""A live source's reports on disk, from the second they are heard until they are in a batch.

They are in the ledger's file, so that one transaction turns them into batches. Until a first craft
has named its fleet, that is a ledger of no fleet.
"""

import time
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

from wakemap.sensors.ledger import Ledger
from wakemap.sensors.radar import Row

_SCHEMA = """CREATE TABLE IF NOT EXISTS heard (
        at_ns INTEGER, run TEXT, source TEXT, t, lon, lat, vx, vy, track INTEGER,
        PRIMARY KEY (track, at_ns)) WITHOUT ROWID"""
_COLUMNS = "at_ns, t, lon, lat, vx, vy, track, mark"
_COUNTED_SCHEMA = "CREATE TABLE IF NOT EXISTS counted (source TEXT, at_ns INTEGER, mark INTEGER)"
_COUNTED = 50_000
"""Marks that are kept for a craft that boots: eleven minutes of a full AIS channel."""
_ALIKE_S = 45.0
"""Craft take equal marks for one report within 30 s, so a second one in that time gets none."""

Held = tuple[int, Row]
"""With the nanosecond of this machine's clock at which it was heard."""
Marked = tuple[int, int]
"""That nanosecond, and a report's mark."""


class Backlog(Ledger):
    def __init__(self, folder: Path, fleet_id: str, source: str) -> None:
        super().__init__(folder, fleet_id, source)
        self._marked_s: dict[int, float] = {}
        with self.transaction():
            self._db.execute(_SCHEMA)
            self._db.execute(_COUNTED_SCHEMA)
            if "mark" not in {name for _, name, *_ in self._db.execute("PRAGMA table_info(heard)")}:
                self._db.execute("ALTER TABLE heard ADD COLUMN mark DEFAULT 0")  # 0.3.0 had none.
                self._db.execute("CREATE INDEX in_turn ON heard (run, mark > 0, at_ns)")
            self._bury_dead_runs()
            runs = self._db.execute("SELECT DISTINCT run FROM heard WHERE source = ?", (source,))
            dead = [(self._run, run) for (run,) in runs if not self._lock_path(run).exists()]
            self._db.executemany("UPDATE heard SET run = ? WHERE run = ?", dead)

    def count(self) -> int:
        return self._db.execute(
            "SELECT count(*) FROM heard WHERE run = ?", (self._run,)
        ).fetchone()[0]

    def hold(self, rows: Sequence[Row]) -> None:
        now, held = time.monotonic(), []
        recent = self._marked_s = {m: s for m, s in self._marked_s.items() if now - s < _ALIKE_S}
        for at_ns, (*values, mark) in enumerate(rows, time.time_ns()):
            held.append((at_ns, *values, 0 if mark in recent else mark))
            recent.setdefault(int(mark), now)
        self._insert(held)

    def hand_to(self, other: "Backlog") -> None:
        """After a crash half way it is done again, and the rows' key keeps each one single."""
        other._insert(self._db.execute(f"SELECT {_COLUMNS} FROM heard WHERE run = ?", (self._run,)))
        with self.transaction():
            self._db.execute("DELETE FROM heard WHERE run = ?", (self._run,))

    def oldest(self, count: int, marked: bool) -> list[Held]:
        query = (
            f"SELECT {_COLUMNS} FROM heard WHERE run = ? AND mark > 0 = ? ORDER BY at_ns LIMIT ?"
        )
        return [(row[0], row[1:]) for row in self._db.execute(query, (self._run, marked, count))]

    def remove(self, held: Iterable[Held]) -> None:
        """Within a transaction."""
        keys = ((row[5], at_ns) for at_ns, row in held)
        self._db.executemany("DELETE FROM heard WHERE track = ? AND at_ns = ?", keys)

    def note_counted(self, marks: Iterable[Marked]) -> None:
        """Within a transaction."""
        rows = ((self._source, *marked) for marked in marks)
        self._db.executemany("INSERT INTO counted VALUES (?, ?, ?)", rows)
        self._db.execute(
            "DELETE FROM counted WHERE rowid <= (SELECT max(rowid) FROM counted) - ?", (_COUNTED,)
        )

    def counted(self) -> list[Marked]:
        query = "SELECT at_ns, mark FROM counted WHERE source = ? ORDER BY rowid"
        return self._db.execute(query, (self._source,)).fetchall()

    def _insert(self, rows: Iterable[tuple[Any, ...]]) -> None:
        with self.transaction():
            self._db.executemany(
                f"INSERT OR IGNORE INTO heard (run, source, {_COLUMNS}) VALUES ({'?, ' * 9}?)",
                ((self._run, self._source, *row) for row in rows),
            )

"""A live source's reports on disk, from the moment they are heard until they are in a batch.

They are in the ledger's file, so that one transaction turns them into batches. Until a first craft
has named its fleet, that is a ledger of no fleet. A commit for each report would wear out a card,
so between commits they are in a spool, which is never synced: it outlasts a kill, not a power cut.
"""

import struct
import time
import zlib
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from wakemap.sensors.ledger import Ledger
from wakemap.sensors.radar import Row

_SCHEMA = """CREATE TABLE IF NOT EXISTS heard (
        at_ns INTEGER, run TEXT, source TEXT, t, lon, lat, vx, vy, track INTEGER,
        PRIMARY KEY (track, at_ns)) WITHOUT ROWID"""
_COLUMNS = "at_ns, t, lon, lat, vx, vy, track, mark"
_SPOOLED = struct.Struct("<q5d2q")
_ALIKE_S = 45.0
"""Craft take equal marks for one report within 30 s, so a second one in that time gets none."""

Held = tuple[int, Row]
"""With the nanosecond of this machine's clock at which it was heard."""


class Backlog(Ledger):
    def __init__(self, folder: Path, fleet_id: str, source: str) -> None:
        super().__init__(folder, fleet_id, source)
        self._marked_s: dict[int, float] = {}
        self._spooled: list[tuple[Any, ...]] = []
        spools = f"{self.path.stem}.*.{zlib.crc32(source.encode()):x}.spool"
        self._spool_path = folder / spools.replace("*", self._run)
        with self.transaction():
            self._db.execute(_SCHEMA)
            if "mark" not in {name for _, name, *_ in self._db.execute("PRAGMA table_info(heard)")}:
                self._db.execute("ALTER TABLE heard ADD COLUMN mark DEFAULT 0")  # 0.3.0 had none.
                self._db.execute("CREATE INDEX in_turn ON heard (run, mark > 0, at_ns)")
            self._bury_dead_runs()
            runs = self._db.execute("SELECT DISTINCT run FROM heard WHERE source = ?", (source,))
            dead = [(self._run, run) for (run,) in runs if not self._lock_path(run).exists()]
            self._db.executemany("UPDATE heard SET run = ? WHERE run = ?", dead)
            left = [
                p for p in folder.glob(spools) if not self._lock_path(p.name.split(".")[1]).exists()
            ]
            for data in map(Path.read_bytes, left):
                whole = _SPOOLED.iter_unpack(data[: len(data) - len(data) % _SPOOLED.size])
                self._insert(row for row in whole if row[0])  # A power cut may leave zeros.
            self._spool = self._spool_path.open("ab", buffering=0)
        for path in left:
            path.unlink(missing_ok=True)

    def __exit__(self, *_: object) -> None:
        with self._spool:
            self.hold()
        self._spool_path.unlink()
        super().__exit__()

    def count(self) -> int:
        return self._db.execute(
            "SELECT count(*) FROM heard WHERE run = ?", (self._run,)
        ).fetchone()[0]

    def hear(self, rows: Sequence[Row]) -> None:
        heard = []
        for at_ns, (*values, mark) in enumerate(rows, time.time_ns()):
            heard.append((at_ns, *values, 0 if mark in self._marked_s else mark))
            self._marked_s.setdefault(int(mark), time.monotonic())
        self._spooled += heard
        with suppress(OSError):  # The next commit reports a full disk.
            self._spool.write(b"".join(_SPOOLED.pack(*row) for row in heard))

    def hold(self) -> None:
        """Commits the spool. If a kill leaves it too, the rows' key keeps each one single."""
        since_s = time.monotonic() - _ALIKE_S
        self._marked_s = {mark: s for mark, s in self._marked_s.items() if s > since_s}
        if self._spooled:
            with self.transaction():
                self._insert(self._spooled)
            self._spooled.clear()
            self._spool.truncate(0)

    def hand_to(self, other: "Backlog") -> None:
        """After a crash half way it is done again, and the rows' key keeps each one single."""
        rows = self._db.execute(f"SELECT {_COLUMNS} FROM heard WHERE run = ?", (self._run,))
        with other.transaction():
            other._insert(rows)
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

    def _insert(self, rows: Iterable[tuple[Any, ...]]) -> None:
        self._db.executemany(
            f"INSERT OR IGNORE INTO heard (run, source, {_COLUMNS}) VALUES ({'?, ' * 9}?)",
            ((self._run, self._source, *row) for row in rows),
        )

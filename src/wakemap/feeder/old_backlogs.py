"""Up to 0.5.0, live feeds kept their backlogs in the files' ledger. This moves them out."""

import struct
import zlib
from collections import defaultdict
from collections.abc import Iterator
from contextlib import closing, suppress
from heapq import merge
from itertools import groupby
from operator import itemgetter
from pathlib import Path
from typing import Any

from wakemap.feeder.backlog import Backlog, Held, Label
from wakemap.feeder.marker import Marker
from wakemap.feeder.outbox import OPEN, Outbox, Parcel, explained, has_ended
from wakemap.readers.reports import track_number

_SPOOLED = struct.Struct("<q5d2q")
_FIRST_ID = -(1 << 63)


def move_out(folder: Path, label: Label) -> None:
    """Into a backlog that any feed of the fleet may inherit. It can take a minute. After a kill,
    the same feed must find the same backlog, and before it is drained."""
    name = track_number(str([label.url, label.fleet, *sorted(label.apis)]))
    for fleet in label.fleet, "unmet":
        if (path := folder / f"feed-{fleet}.sqlite").exists():
            with (
                suppress(BlockingIOError),
                closing(Backlog(folder / f"live-{name:x}.sqlite")) as to,
            ):
                to.relabel(Label("", frozenset(), label.fleet))
                _OldLedger(path, label, met=fleet == label.fleet).hand_to(to)


class _OldLedger(Outbox):
    def __init__(self, path: Path, label: Label, met: bool) -> None:
        super().__init__(path, "", "")
        self._label, self._met = label, met

    def hand_to(self, backlog: Backlog) -> None:
        """It takes the ledger's lock only if there is something to move."""
        with explained(self.path):
            if any(self._left()):
                with self.transaction():
                    runs, spools, batches = self._left()
                    ids = [(parcel.id,) for parcel in batches]
                    backlog.take_in(self._held(runs, spools), batches)
                    for run in runs:
                        self._db.execute("DELETE FROM heard WHERE run = ?", (run,))
                    self._db.executemany("DELETE FROM batches WHERE id = ?", ids)
                    for spool in spools:
                        spool.unlink()
            self._db.close()

    def _left(self) -> tuple[list[str], list[Path], list[Parcel]]:
        """What ended runs have left: those with reports, their spools, and batches."""
        heard = self._db.execute("SELECT 1 FROM sqlite_master WHERE name = 'heard'").fetchone()
        found = heard and self._db.execute("SELECT DISTINCT run, source FROM heard").fetchall()
        runs = {run: source for run, source in found or () if self._is_ours(source)}
        own = " ".join([self._label.url, *sorted(self._label.apis)])
        endings = {f".{zlib.crc32(source.encode()):x}.spool" for source in (own, *runs.values())}
        spools = [
            spool
            for spool in self.path.parent.glob(f"{self.path.stem}.*.spool")
            if self._met or spool.name.endswith(tuple(endings))
            if has_ended(self.path, spool.name.split(".")[1])
        ]
        live = f"{OPEN} AND fingerprints IS NULL"
        owners = self._db.execute(f"SELECT DISTINCT run FROM batches WHERE {live}").fetchall()
        ended = (run for (run,) in owners if has_ended(self.path, run))
        parcels = [parcel for run in ended for parcel in self._parcels(f"{live} AND run = ?", run)]
        return [run for run in runs if has_ended(self.path, run)], spools, parcels

    def _is_ours(self, source: str) -> bool:
        url, *apis = source.split(" ")
        return self._met or self._label.inherits(Label(url, frozenset(apis)))

    def _held(self, runs: list[str], spools: list[Path]) -> Iterator[Held]:
        columns = {name for _, name, *_ in self._db.execute("PRAGMA table_info(heard)")}
        mark = "mark" if "mark" in columns else "0"  # 0.3.0 had none.
        query = (
            f"SELECT at_ns, t, lon, lat, vx, vy, track, {mark}, run FROM heard "
            f"WHERE run IN ({', '.join('?' * len(runs))}) ORDER BY at_ns, track"
        )
        spooled: list[Any] = []
        for spool in spools:
            data = spool.read_bytes()
            whole = _SPOOLED.iter_unpack(data[: len(data) - len(data) % _SPOOLED.size])
            spooled += [(*row, spool.name.split(".")[1]) for row in whole if row[0]]
        key, number, markers = itemgetter(0, 6), _FIRST_ID, defaultdict[str, Marker](Marker)
        committed = self._db.execute(query, runs) if runs else ()
        # A kill may have left a row both in a spool and in the table.
        for _, copies in groupby(merge(committed, sorted(spooled, key=key), key=key), key):
            at_ns, *row, run = next(copies)
            number, heard_t = max(_FIRST_ID + at_ns, number + 1), at_ns / 1e9
            yield Held(number, (0, 0.0, heard_t), markers[run].marked(tuple(row), heard_t))

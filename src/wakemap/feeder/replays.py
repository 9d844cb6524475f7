"""Keeps a live source from sending rows that the fleet may have, whichever way they come.

1. A row that is not dated when it was heard may be a replay. It is doubted if it lies in the hours
   and the water of a file of its kind, by this ledger or by the craft. It waits while a file has
   the turn there, since the craft may not show that one yet.
2. A row that was waiting in a pipe, and is older than this process, may also have been read by
   another ledger's feeder. It is doubted too if a live sensor like it has watched there since.

A fleet keeps no rows, so nothing tells these from a second sensor's whose clock is wrong or whose
rows were held up. They go to a table, which `feed` can read.
"""

import math
import time
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import psutil

from wakemap.area import Floats
from wakemap.batch import LATEST_T, Batch
from wakemap.client import ClientError, Unavailable
from wakemap.feeder import coverage, ledger
from wakemap.feeder.backlog import Entry, append_rows
from wakemap.feeder.fleet import Fleet
from wakemap.readers import nmea
from wakemap.readers.radar import Row
from wakemap.readers.reports import Mask, Skipped

FED_BEFORE = "in hours and water that were fed before"
_ON_TIME_S, _TURN_S, _ROWS_A_CALL, _FAR_M = 5.0, 2.0, 2500, 1e9
_BESIDE_M = 100 * np.exp(1j * (0.3 + np.pi / 2 * np.arange(4)))
"""Craft round their outlines, which leaves gaps where a file's sectors meet."""
_RECALLED_S = 20.0
"""A file keeps its turn for longer."""


class Replays:
    def __init__(self, fleet: Fleet, folder: Path, skipped: Skipped) -> None:
        self._fleet, self._folder, self._skipped = fleet, folder, skipped
        self._began_t = psutil.Process().create_time()
        self._filed_t: Sequence[float] = ()
        self._asked_s = self._doubted_s = -math.inf
        """A sensor whose clock is wrong would ask for every row, so it recalls when files begin and
        end."""

    async def sift(self, entries: list[Entry], craft: str, own: list[str], name: str) -> int:
        """Takes the doubted rows out, and counts them. `own` are the feeder's own sources.
        Raises `Unavailable`, and changes nothing, while no craft can tell."""
        heard = [(entry, row) for entry in entries for row in entry.rows]
        is_old = [entry.was_waiting and row[0] < self._began_t - 1 for entry, row in heard]
        is_late = [abs(row[0] - entry.heard[2]) > _ON_TIME_S for entry, row in heard]
        doubted = np.zeros(len(heard), bool)
        for or_later, which in (True, is_old), (False, np.greater(is_late, is_old)):
            asked = np.flatnonzero(which)
            for some in np.split(asked, range(_ROWS_A_CALL, len(asked), _ROWS_A_CALL)):
                if rows := [heard[k][1] for k in some]:
                    doubted[some] = await self._are_covered(rows, craft, own, or_later)
        if aside := [row for (_, row), it in zip(heard, doubted, strict=True) if it]:
            append_rows(path := self._folder / f"aside-old-{name}.csv", aside)
            self._skipped.add(FED_BEFORE, count=len(aside))
            self._skipped.notes[path.name] = (
                "A file or another feeder has given rows of the same hours and water, so some of "
                f"this source's are not sent, but kept in {path}. If they are another sensor's, "
                "give --as-new, and feed that table with --as-new."
            )
        verdicts = iter(doubted)
        for entry in entries:
            kept = [row for row in entry.rows if not next(verdicts)]
            self._doubted_s = entry.heard[1] if len(kept) < len(entry.rows) else self._doubted_s
            if not kept and abs(entry.heard[1] - self._doubted_s) < _RECALLED_S:
                entry.silent_s, entry.radar_runs = math.inf, None  # Its water is not empty.
            entry.rows = kept
        return len(aside)

    async def _is_being_filed(self, rows: Batch, craft: str) -> bool:
        corners = np.array([rows.t, rows.x, rows.y])
        turn = {"least": corners.min(axis=1).tolist(), "most": corners.max(axis=1).tolist()}
        asked = coverage.NO_ROWS | {"sources": [], "turn": turn | {"feeder": "", "seconds": 0}}
        witnesses = {craft, *coverage.witnesses(self._fleet)}
        polled = await self._fleet.poll(witnesses, "/v1/covered", asked, _TURN_S)
        return any(its.reply.get("busy") for its in polled.values())

    async def _are_covered(
        self, heard: list[Row], craft: str, own: list[str], or_later: bool
    ) -> Mask:
        fleet, reports = self._fleet, nmea.to_reports(heard)
        rows, is_ais = reports.in_area(fleet.area), np.asarray(reports.ais)
        found = ledger.were_filed(self._folder, fleet.id, rows, is_ais)
        t = rows.t.clip(0, LATEST_T)
        is_asked = ~found & (np.hypot(rows.x, rows.y) < _FAR_M)
        if is_asked.any() and await self._is_being_filed(rows[is_asked], craft):
            self._asked_s = -math.inf
            raise Unavailable("a file of the same hours and water is being fed")
        if not or_later and time.monotonic() - self._asked_s < _RECALLED_S:
            is_asked &= self._lie_among_files(t)
        at = rows.x + 1j * rows.y
        for beside, also_live in (np.zeros(1), or_later), (_BESIDE_M, False):
            if not len(some := np.flatnonzero(is_asked & ~found).repeat(len(beside))):
                break
            there = at[some] + np.resize(beside, len(some))
            sample = {"t": t[some], "x": there.real.copy(), "y": there.imag.copy()}
            body = {**sample, "ais": is_ais[some], "sources": own, "or_later": also_live}
            try:
                reply, *_ = await coverage.ask(fleet, body | {"is_live": True}, [craft])
            except Unavailable:
                raise
            except ClientError:  # Something in the way refuses the question.
                return found | is_asked
            self._asked_s, self._filed_t = time.monotonic(), reply.get("filed_t", ())
            found[some[[*reply["rows"], *reply.get("live", ())]]] = True
            is_asked &= self._lie_among_files(t)
        return found

    def _lie_among_files(self, t: Floats) -> Mask:
        first_t, last_t = self._filed_t or (math.inf, -math.inf)
        return (first_t <= t) & (t <= last_t + 1)

"""Writes what a live source gives into a backlog, as soon as it is heard."""

import asyncio
import math
import time

from wakemap.feeder.ages import stamp
from wakemap.feeder.backlog import Backlog, Entry
from wakemap.feeder.courier import Tally
from wakemap.readers.live import LiveSource
from wakemap.readers.radar import Row

_MOST_WAITING_ROWS = 1_000_000
_TICK_S, _FRESH_S = 0.5, 10.0


class Recorder:
    def __init__(self, source: LiveSource, backlog: Backlog, tally: Tally) -> None:
        self._source, self._backlog, self._tally = source, backlog, tally
        self._position, self._fixed_s = source.options.radar_at, -math.inf
        self.reported_s: float | None = None
        source.on_rows = lambda rows: self._hear(rows) if rows else None

    def tick(self) -> None:
        self._hear(self._source.take())

    async def sync(self) -> None:
        """Time without rows is not worth a write to the card."""
        while True:
            reported_s = self.reported_s
            await asyncio.gather(self._backlog.flush(), asyncio.sleep(_TICK_S))
            while self.reported_s == reported_s:
                await asyncio.sleep(_TICK_S)

    def _hear(self, rows: list[Row]) -> None:
        source, backlog, now_s = self._source, self._backlog, time.monotonic()
        if fixes := source.take_positions():
            self._fixed_s, self._position = now_s, fixes[-1][1:]
        elif now_s - self._fixed_s > _FRESH_S:
            self._position = source.options.radar_at
        room = max(_MOST_WAITING_ROWS - self._tally.waiting, 0)
        if len(rows) > room:
            source.skipped.add("backlog full", count=len(rows) - room)
        if rows := rows[:room]:
            self.reported_s = now_s
        silent_s = now_s - source.heard_s if source.has_heard else math.inf
        entry, gained = Entry(stamp(), rows, self._position, silent_s, source.radar_runs), len(rows)
        backlog.on_trial[backlog.spool(entry)] = entry
        while backlog.on_trial and not source.motion.is_on_trial:
            number, entry = backlog.on_trial.popitem()
            if lost := len(entry.rows) - len(upheld := source.motion.upheld(entry.rows)):
                entry.rows, gained = upheld, gained - lost
                backlog.spool(entry, instead_of=number)
        self._tally.total += gained
        backlog.unread += gained

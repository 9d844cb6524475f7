"""Writes what a live source gives into a spool, from another thread, as soon as it is heard."""

import asyncio
import math
import time
from concurrent.futures import Future, ThreadPoolExecutor

from wakemap.feeder.ages import stamp
from wakemap.feeder.backlog import Backlog
from wakemap.feeder.courier import Tally
from wakemap.feeder.outbox import explained
from wakemap.feeder.spool import Entry
from wakemap.readers.live import LiveSource
from wakemap.readers.radar import Row

_MOST_WAITING_ROWS = 1_000_000
_TICK_S, _FRESH_S = 0.5, 10.0


class Recorder:
    def __init__(
        self,
        source: LiveSource,
        backlog: Backlog,
        tally: Tally,
        stands_at: tuple[float, float] | None,
    ) -> None:
        self._source, self._backlog, self._tally = source, backlog, tally
        self._stands_at = self._position = stands_at
        self._fixed_s = -math.inf
        self._thread = ThreadPoolExecutor(1)
        self._writes: list[Future[None]] = []
        self.reported_s: float | None = None
        source.on_rows = lambda rows: self._hear(rows) if rows else None
        self._hear(source.take())

    async def tick(self) -> None:
        while True:
            await asyncio.sleep(_TICK_S)
            self._hear(self._source.take())

    async def sync(self) -> None:
        while True:
            await asyncio.sleep(_TICK_S)
            await self.written()
            with explained(self._backlog.path):
                await asyncio.to_thread(self._backlog.spool.sync)

    async def written(self) -> None:
        """Returns once all that was heard until now can be read."""
        writes, self._writes = self._writes, [self._thread.submit(lambda: None)]
        with explained(self._backlog.path):
            await asyncio.shield(asyncio.wrap_future(self._writes[0]))
            for write in writes:
                write.result()

    def close(self) -> None:
        self._source.on_rows = None
        self._thread.shutdown()

    def _hear(self, rows: list[Row]) -> None:
        source, now_s = self._source, time.monotonic()
        if fixes := source.take_positions():
            self._fixed_s, self._position = now_s, fixes[-1][1:]
        elif now_s - self._fixed_s > _FRESH_S:
            self._position = self._stands_at
        room = max(_MOST_WAITING_ROWS - self._tally.waiting, 0)
        if len(rows) > room:
            source.skipped.add("backlog full", count=len(rows) - room)
        if rows := rows[:room]:
            self.reported_s = now_s
        self._tally.total += len(rows)
        self._backlog.unread += len(rows)
        silent_s = now_s - source.heard_s if source.has_heard else math.inf
        radar_runs = None if source.leaves_radar else now_s - source.radar_s < _FRESH_S
        entry = Entry(stamp(), rows, self._position, silent_s, radar_runs)
        self._writes.append(self._thread.submit(self._backlog.spool.append, entry))

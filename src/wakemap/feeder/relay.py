"""Takes a live source's reports to the fleet: into the spool, past a lookout, and into batches.

The spool is read only as fast as batches are saved, so a slow link or disk gets fewer and fuller
ones. Every write to the disk is another thread's.
"""

import asyncio
import math
import socket
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import aiohttp
from msgspec import structs

from wakemap.batch import MAX_ROWS
from wakemap.client import Target, Unavailable
from wakemap.feeder import migrate
from wakemap.feeder.ages import stamp
from wakemap.feeder.backlog import Backlog, Label
from wakemap.feeder.courier import Courier, Fleet, Tally
from wakemap.feeder.lookout import Lookout
from wakemap.feeder.outbox import explained
from wakemap.feeder.owners import Owners
from wakemap.feeder.spool import Entry
from wakemap.readers.live import LiveSource
from wakemap.readers.radar import Row
from wakemap.readers.reports import track_number

MOST_BACKLOG_ROWS = 1_000_000
LEFT = "in water that another feed owns"
_FEW_BATCHES, _MOST_BATCHES = 2, 32
"""Unsettled. Beyond a few, only full ones are made."""
_READ_ROWS, _READ_ENTRIES = 10 * MAX_ROWS, 2500
_TICK_S, _ASK_EVERY_S, _INHERIT_EVERY_S = 0.5, 2.0, 30.0
_FIX_S = 10.0


class Stop(asyncio.Event):
    """Once it is set, what was heard is still delivered, until `last_s`."""

    last_s = math.inf

    def within(self, seconds: float) -> None:
        self.last_s = min(self.last_s, time.monotonic() + seconds)
        self.set()

    async def pause(self, seconds: float) -> None:
        with suppress(TimeoutError):
            await asyncio.wait_for(self.wait(), seconds)
        await asyncio.sleep(0.02)


@dataclass(slots=True)
class _Line:
    backlog: Backlog
    lookout: Lookout
    unread: int = 0
    """Rows in its spool."""


class Relay:
    def __init__(
        self,
        http: aiohttp.ClientSession,
        target: Target,
        source: LiveSource,
        tally: Tally,
        folder: Path,
        range_m: float | None,
        stands_at: tuple[float, float] | None,
    ) -> None:
        self._http, self._target, self._source, self._tally = http, target, source, tally
        self._label = Label(source.url, frozenset(target.apis), range_m=range_m)
        self._folder = folder
        self._last_fleet = folder / f"live-{self._name(self._label)}.fleet"
        self._stands_at, self._fix = stands_at, (-_FIX_S, stands_at)
        self._lines: list[_Line] = []
        """Inherited ones first, and this run's own last."""
        self._heard = 0
        self._writer, self._failure = ThreadPoolExecutor(1), list[BaseException]()
        self._report_s: float | None = None
        self._moved_s, self._settled = time.monotonic(), 0
        """When a row was last settled, or none was waiting; and how many were settled by then."""

    @property
    def track_breaks(self) -> int:
        return sum(line.lookout.tracker.breaks for line in self._lines)

    async def run(self, stop: Stop, on_tick: Callable[[], Any]) -> None:
        """Delivers until `stop` is set. What is then not saved stays on disk."""
        with suppress(OSError, UnicodeError):  # Its craft may be away for long.
            self._source.fleet = await asyncio.to_thread(self._last_fleet.read_text)
        self._own = await asyncio.to_thread(Backlog.new, self._folder, self._label)
        self._tick()
        self._source.on_rows = self._hear
        tasks = [asyncio.create_task(work) for work in (self._deliver(stop), self._sync())]
        try:
            while not any(task.done() for task in tasks):
                await asyncio.wait(tasks, timeout=_TICK_S, return_when=asyncio.FIRST_COMPLETED)
                self._tick()
                on_tick()
            next(task for task in tasks if task.done()).result()
        finally:
            self._source.on_rows = None
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
            self._writer.shutdown()
            with ExitStack() as stack:
                for backlog in {self._own, *(line.backlog for line in self._lines)}:
                    stack.callback(backlog.close)

    def _name(self, label: Label) -> str:
        """Of its sensors, at its craft. It is the same in every run."""
        where = socket.gethostname(), str(self._folder.absolute())
        return f"{track_number(str([*where, label.url, *sorted(label.apis)])):x}"

    def _tick(self) -> None:
        if self._failure:
            with explained(self._own.path):
                raise self._failure[0]
        source, now_s = self._source, time.monotonic()
        for _, lon, lat in source.take_positions()[-1:]:
            self._fix = now_s, (lon, lat)
        position = self._fix[1] if now_s - self._fix[0] < _FIX_S else self._stands_at
        silent_s = now_s - source.heard_s if source.has_heard else math.inf
        self._write(Entry(stamp(), [], position, silent_s, now_s - source.radar_s < _FIX_S))
        self._hear(source.take())

    def _hear(self, rows: list[Row]) -> None:
        room = max(MOST_BACKLOG_ROWS - self._tally.waiting, 0)
        if len(rows) > room:
            self._source.skipped.add("backlog full", count=len(rows) - room)
        if rows := rows[:room]:
            if self._fix[0] < 0 < len(positions := self._source.take_positions()):
                self._fix = time.monotonic(), positions[-1][1:]
                self._write(Entry(stamp(), [], self._fix[1]))
            self._write(Entry(stamp(), rows))
            self._heard += len(rows)
            self._tally.total += len(rows)
            self._report_s = time.monotonic()

    def _write(self, entry: Entry) -> None:
        def check(written: Future[None]) -> None:
            self._failure += filter(None, [written.exception()])

        self._writer.submit(self._own.spool.append, entry).add_done_callback(check)

    async def _sync(self) -> None:
        while True:
            await asyncio.sleep(_TICK_S)
            with explained(self._own.path):
                await asyncio.to_thread(self._own.spool.sync)

    async def _find(self, stop: Stop) -> Fleet | None:
        while time.monotonic() < stop.last_s:
            try:
                return await Fleet.find(self._http, self._target)
            except Unavailable as error:
                self._tally.trouble = str(error)
            await asyncio.sleep(0.25)
        return None

    async def _deliver(self, stop: Stop) -> None:
        if (fleet := await self._find(stop)) is None:
            return
        self._label, self._source.fleet = structs.replace(self._label, fleet=fleet.id), fleet.id
        await asyncio.to_thread(self._meet)
        self._lines.append(self._line(fleet, self._own))
        owners = Owners(self._http, fleet.target, f"ais {self._name(self._label)}")
        async with Courier(self._http, fleet, self._tally, in_order=False) as courier:
            await owners.ask(courier.able[0], self._news())
            courier.spawn(self._keep_asking(courier, owners))
            inherited_s = -_INHERIT_EVERY_S
            while time.monotonic() < stop.last_s:
                if time.monotonic() - inherited_s >= _INHERIT_EVERY_S:
                    await self._inherit(fleet, courier)
                    inherited_s = time.monotonic()
                if is_ending := stop.is_set():
                    self._source.on_rows = lambda rows: None
                await self._turn(courier, owners, is_ending)
                unread = sum(line.unread for line in self._lines)
                if is_ending and not (unread or courier.batches):
                    return
                await stop.pause(0.05 if unread >= MAX_ROWS else 1.0)

    def _meet(self) -> None:
        self._own.relabel(self._label)
        with explained(self._folder):
            self._last_fleet.write_text(self._label.fleet)
            migrate.move_backlogs(
                self._folder, self._label.url, self._label.apis, self._label.fleet
            )

    def _line(self, fleet: Fleet, backlog: Backlog) -> _Line:
        label = backlog.label or self._label
        lookout = Lookout(fleet.area, self._name(label), label.range_m, self._source.skipped)
        return _Line(backlog, lookout)

    async def _keep_asking(self, courier: Courier, owners: Owners) -> None:
        while True:
            await asyncio.sleep(_ASK_EVERY_S)
            await owners.ask(courier.able[0], self._news())

    async def _inherit(self, fleet: Fleet, courier: Courier) -> None:
        """Lets go of the backlogs that it has drained, and takes those of feeds that have ended."""
        for line in self._lines[:-1]:
            if await line.backlog.in_thread(line.backlog.is_empty):
                self._lines.remove(line)
                await asyncio.to_thread(line.backlog.close)
        notes = self._source.skipped.notes
        found = Backlog.abandoned(self._folder, lambda why: notes.update({why: why}))
        while backlog := await asyncio.to_thread(next, found, None):
            if not (backlog.label and self._label.inherits(backlog.label)):
                await asyncio.to_thread(backlog.close)
                continue
            self._lines.insert(-1, line := self._line(fleet, backlog))
            label = structs.replace(backlog.label, fleet=fleet.id)
            await backlog.in_thread(backlog.relabel, label)
            line.unread, kept, parcels = await backlog.in_thread(backlog.resume)
            line.lookout.ownership.kept = kept
            self._tally.total += (
                line.unread + sum(len(s.rows) for s in kept) + sum(map(len, parcels))
            )
            courier.send(backlog, parcels)

    async def _turn(self, courier: Courier, owners: Owners, is_ending: bool) -> None:
        self._lines[-1].unread += self._heard
        self._heard = 0
        await asyncio.wrap_future(self._writer.submit(int))  # All of those are written.
        for line in self._lines:
            lookout, ownership = line.lookout, line.lookout.ownership
            is_urgent = is_ending or line.unread >= MAX_ROWS
            if courier.batches >= (_MOST_BATCHES if is_urgent else _FEW_BATCHES):
                break
            entries = await asyncio.to_thread(line.backlog.read, _READ_ROWS, _READ_ENTRIES)
            line.unread -= sum(len(entry.rows) for _, entry in entries)
            ownership.join(owners.name, owners.craft)
            parcels = lookout.take(entries, owners.all, is_ending and not line.unread)
            line.backlog.plan(parcels, ownership.kept)
            courier.send(line.backlog, parcels)
            self._tally.total -= lookout.rejected
            if ownership.left:
                self._tally.outcomes["left"] += ownership.left
                self._source.skipped.add(LEFT, count=ownership.left)
            lookout.rejected = ownership.left = 0
            if line.unread > 0:
                break
        courier.check()

    def _news(self) -> dict[str, Any]:
        """For the craft's metrics."""
        tally, now_s = self._tally, time.monotonic()
        kept = (span for line in self._lines for span in line.lookout.ownership.kept)
        backlog = max(tally.waiting - sum(len(span.rows) for span in kept), 0)
        if (settled := tally.outcomes.total()) != self._settled or not backlog:
            self._moved_s, self._settled = now_s, settled
        return {
            "backlog": backlog,
            "silent_s": now_s - self._source.heard_s,
            "has_heard": self._source.has_heard,
            "report_s": None if self._report_s is None else now_s - self._report_s,
            "stalled_s": now_s - self._moved_s,
        }

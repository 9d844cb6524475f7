"""Takes a live source's reports to the fleet: into the spool, past a lookout, and into batches.

The spool is read only as fast as batches are saved, so a slow link or disk gets fewer and fuller
ones. Every write to the disk is another thread's.
"""

import asyncio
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
from wakemap.feeder.parcel import Parcel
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
_LAST_BATCHES_S = 15.0
"""How long a stop waits for them, while they are being saved."""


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
        range_m: float | None = None,
        stands_at: tuple[float, float] | None = None,
    ) -> None:
        self._http, self._target, self._source, self._tally = http, target, source, tally
        self._label = Label(source.url, frozenset(target.apis), range_m=range_m)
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

    async def run(self, folder: Path, stop: asyncio.Event, on_tick: Callable[[], Any]) -> None:
        """Delivers until `stop` is set. What is then not saved stays on disk."""
        self._folder, self._last_fleet = folder, folder / f"live-{self._name(self._label)}.fleet"
        with suppress(OSError, UnicodeError):  # Its craft may be away for long.
            self._source.fleet = await asyncio.to_thread(self._last_fleet.read_text)
        self._own = await asyncio.to_thread(Backlog.new, folder, self._label)
        self._tick()
        self._source.on_rows = self._hear
        tasks = [asyncio.create_task(work) for work in (self._deliver(stop), self._sync())]
        try:
            while not (
                done := (await asyncio.wait(tasks, timeout=_TICK_S, return_when="FIRST_COMPLETED"))[
                    0
                ]
            ):
                self._tick()
                on_tick()
            done.pop().result()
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
        silent_s = now_s - source.heard_s if source.has_heard else float("inf")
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

    async def _find(self, stop: asyncio.Event) -> Fleet | None:
        while True:
            try:
                return await Fleet.find(self._http, self._target)
            except Unavailable as error:
                self._tally.trouble = str(error)
            if await stopped_within(stop, 0.25):
                return None

    async def _deliver(self, stop: asyncio.Event) -> None:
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
            while not stop.is_set():
                if time.monotonic() - inherited_s >= _INHERIT_EVERY_S:
                    await self._inherit(fleet, courier)
                    inherited_s = time.monotonic()
                is_behind = await self._turn(courier, owners)
                await stopped_within(stop, 0.05 if is_behind else 1.0)
            await self._finish(courier, owners)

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

    async def _turn(self, courier: Courier, owners: Owners, ending: bool = False) -> bool:
        """Whether rows for a full batch are left in a spool."""
        await asyncio.wrap_future(self._writer.submit(int))  # All that was heard is written.
        own = self._lines[-1]
        own.unread, self._heard = own.unread + self._heard, 0
        for line in self._lines:
            room = _MOST_BATCHES if line.unread >= MAX_ROWS or ending else _FEW_BATCHES
            if courier.batches >= room:
                break
            entries = await asyncio.to_thread(line.backlog.read, _READ_ROWS, _READ_ENTRIES)
            line.unread -= sum(len(entry.rows) for _, entry in entries)
            line.lookout.ownership.join(owners.name, owners.craft)
            self._send(courier, line, line.lookout.take(entries, owners.all))
            if line is not own and line.unread > 0:
                break
        courier.check()
        return any(line.unread >= MAX_ROWS for line in self._lines)

    def _send(self, courier: Courier, line: _Line, parcels: list[Parcel]) -> None:
        lookout, ownership = line.lookout, line.lookout.ownership
        line.backlog.plan(parcels, ownership.kept)
        courier.send(line.backlog, parcels)
        self._tally.total -= lookout.rejected
        if ownership.left:
            self._tally.outcomes["left"] += ownership.left
            self._source.skipped.add(LEFT, count=ownership.left)
        lookout.rejected = ownership.left = 0

    async def _finish(self, courier: Courier, owners: Owners) -> None:
        self._source.on_rows, last_s = None, time.monotonic() + _LAST_BATCHES_S
        await self._turn(courier, owners, ending=True)
        while any(line.unread > 0 for line in self._lines) and self._goes_on(last_s):
            await asyncio.sleep(0.05)
            await self._turn(courier, owners, ending=True)
        for line in self._lines:
            self._send(courier, line, line.lookout.stop(owners.all))
        while courier.batches and self._goes_on(last_s):
            await asyncio.sleep(0.02)
            courier.check()

    def _goes_on(self, last_s: float) -> bool:
        return time.monotonic() < last_s - 2 / 3 * _LAST_BATCHES_S * bool(self._tally.trouble)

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


async def stopped_within(stop: asyncio.Event, timeout_s: float) -> bool:
    with suppress(TimeoutError):
        await asyncio.wait_for(stop.wait(), timeout_s)
    return stop.is_set()

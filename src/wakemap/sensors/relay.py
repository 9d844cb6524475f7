"""Takes a live source's reports to the fleet: to disk, past the craft's verdict, and into batches.

Craft that hear the same AIS agree who counts each vessel (`node/api/vessels.py`). Rows of a
vessel that another craft counts stay on disk for a while, in case that craft falls silent.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from itertools import cycle, islice
from pathlib import Path
from typing import Any

import aiohttp
from msgspec import msgpack

from wakemap.client import ClientError, Target, Unavailable
from wakemap.sensors import nmea
from wakemap.sensors.backlog import Backlog
from wakemap.sensors.delivery import Courier, Fleet, Tally
from wakemap.sensors.ledger import Parcel
from wakemap.sensors.live import LiveSource
from wakemap.sensors.sectors import Sectors
from wakemap.sensors.tracks import Tracker

MAX_BACKLOG_ROWS = 1_000_000
_MAX_BATCHES = 20_000
_MAX_VESSELS_IN_CALL = 10_000
_MMSIS = 1 << 30
_FAREWELL_S = 5.0
"""How long a stop waits for the last verdicts, and then for the last batches."""


class Relay:
    def __init__(
        self,
        http: aiohttp.ClientSession,
        target: Target,
        source: LiveSource,
        tracker: Tracker,
        tally: Tally,
    ) -> None:
        self._http = http
        self._target = target
        self._source = source
        self._tracker = tracker
        self._tally = tally
        self._asked: set[str] = set()
        self._asked_before: set[str] = set()
        """Craft that this feed asked until they failed. What they count is its own doing."""
        self._spare: set[int] = set()
        """The vessels that others count."""
        self._left = 0
        self._trouble = ""

    async def run(self, folder: Path, stop: asyncio.Event, on_tick: Callable[[], Any]) -> None:
        """Delivers until `stop` is set. What is then not saved stays on disk."""
        url = self._source.url
        with Backlog(folder, "unmet", " ".join([url, *self._target.apis])) as early:
            self._tally.total = early.rows.total()
            fleet = await self._holding(early, self._find(stop), on_tick)
            if fleet is not None:
                with Backlog(folder, fleet.id, url) as backlog:
                    early.hand_to(backlog)
                    self._tally.total = backlog.rows.total()
                    await self._holding(backlog, self._deliver(fleet, backlog, stop), on_tick)

    async def _holding(self, backlog: Backlog, work: Any, on_tick: Callable[[], Any]) -> Any:
        """Writes what is heard to disk twice a second, whatever `work` is waiting for."""
        task = asyncio.create_task(work)
        try:
            while not task.done():
                await asyncio.wait([task], timeout=0.5)
                self._hold(backlog)
                on_tick()
            return task.result()
        finally:
            task.cancel()

    def _hold(self, backlog: Backlog) -> None:
        rows, room = self._source.take(), max(MAX_BACKLOG_ROWS - self._tally.waiting, 0)
        if len(rows) > room:
            self._source.skipped.add("backlog full", count=len(rows) - room)
        if rows := rows[:room]:
            backlog.hold(rows)
            self._tally.total += len(rows)

    async def _find(self, stop: asyncio.Event) -> Fleet | None:
        while True:
            try:
                return await Fleet.find(self._http, self._target.renewed(), patience_s=1)
            except Unavailable as error:
                self._tally.trouble = str(error)
            if stop.is_set():
                return None

    async def _deliver(self, fleet: Fleet, backlog: Backlog, stop: asyncio.Event) -> None:
        tally, self._sectors = self._tally, Sectors.even(fleet.area, len(fleet.target.craft))
        self._endpoints = cycle([fleet.target.endpoint(self._http, c) for c in fleet.reached])
        self._endpoint = next(self._endpoints)
        with backlog.transaction():
            parcels = backlog.unsettled()
        tally.total += sum(map(len, parcels))
        async with Courier(self._http, fleet.target, backlog, tally, 2 * _MAX_BATCHES) as courier:
            await courier.send(parcels)
            last_s, last = float("inf"), False
            while not last:
                await asyncio.sleep(0.2)
                if await stopped_within(stop, 0.8):
                    last_s = min(last_s, time.monotonic() + _FAREWELL_S)
                self._hold(backlog)
                verdicts = await self._ask(backlog)
                undecided = any(v["verdict"] == "wait" for v in verdicts)
                last = stop.is_set() and (not undecided or time.monotonic() > last_s)
                if last or courier.unsettled < _MAX_BATCHES:
                    await courier.send(self._act(fleet, backlog, verdicts, last))
                courier.check()
                tally.trouble = tally.trouble or self._trouble
            last_s = time.monotonic() + _FAREWELL_S
            while courier.unsettled and time.monotonic() < last_s:
                await asyncio.sleep(0.02)
                courier.check()

    async def _ask(self, backlog: Backlog) -> list[dict[str, Any]]:
        """Without an answer there is no verdict, and the vessels' rows wait."""
        self._asked_ns = now_ns = time.time_ns()
        ages = ((v, max(now_ns - at, 0) / 1e9) for v, at in backlog.newest_ns.items() if v < _MMSIS)
        heard = list(islice(ages, _MAX_VESSELS_IN_CALL))
        listener = f"{backlog.identity} {self._source.url}"[-300:]
        body = {"listener": listener, "backlog": self._tally.waiting, "heard": heard}
        body["silent_s"] = time.monotonic() - self._source.heard_s
        attempt = await self._endpoint.call("POST", "/v1/vessels", 2.0, msgpack.encode(body))
        self._trouble = ""
        if attempt.status == 200:
            self._asked.add(attempt.reply["craft"])
            self._asked_before = self._asked - {attempt.reply["craft"]}
            return attempt.reply["vessels"]
        if attempt.denied:
            raise ClientError(attempt.error, attempt.status, attempt.reply)
        self._trouble, self._endpoint = attempt.error, next(self._endpoints)
        return []

    def _act(
        self, fleet: Fleet, backlog: Backlog, verdicts: list[dict[str, Any]], last: bool
    ) -> list[Parcel]:
        send = [track for track in backlog.rows if track >= _MMSIS]
        with backlog.transaction():
            for one in verdicts:
                vessel, theirs = one["vessel"], one["by"] not in (None, *self._asked_before)
                self._spare.discard(vessel)
                if theirs:
                    until_ns = self._asked_ns - int(one["counted_until_s_ago"] * 1e9)
                    self._left += len(backlog.remove(vessel, until_ns))
                if theirs and one["verdict"] == "leave":
                    self._spare.add(vessel)
                elif one["verdict"] == "send" or last:
                    send.append(vessel)
            self._spare &= backlog.rows.keys()
            for vessel in self._spare if last else ():
                self._left += len(backlog.remove(vessel))
            taken = sorted(row for track in send for row in backlog.remove(track))
            reports = nmea.to_reports(taken).acceptable(fleet.area, self._source.skipped)
            rows = self._tracker.follow(reports).in_area(fleet.area)
            backlog.plan(parcels := fleet.parcels(rows, self._sectors.share(rows.x, rows.y)))
        self._tally.total -= len(taken) - len(rows)
        self._tally.outcomes["left"] = self._left + sum(backlog.rows[v] for v in self._spare)
        return parcels


async def stopped_within(stop: asyncio.Event, timeout_s: float) -> bool:
    with suppress(TimeoutError):
        await asyncio.wait_for(stop.wait(), timeout_s)
    return stop.is_set()

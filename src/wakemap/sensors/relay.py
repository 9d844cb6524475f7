"""Takes a live source's reports to the fleet: to disk, past the craft's verdict, and into batches.

Craft that hear the same AIS agree who counts each report (`node/api/sharing.py`). A row leaves the
disk only for a batch, or once another feed has put it in one.
"""

import asyncio
import time
from collections.abc import Callable, Hashable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from itertools import cycle
from pathlib import Path
from typing import Any

import aiohttp
import numpy as np
from msgspec import msgpack

from wakemap.batch import ONLY_COUNTED
from wakemap.client import ClientError, Target, Unavailable
from wakemap.sensors import nmea
from wakemap.sensors.backlog import Backlog, Held
from wakemap.sensors.delivery import Courier, Fleet, Tally
from wakemap.sensors.ledger import Parcel
from wakemap.sensors.live import LiveSource
from wakemap.sensors.radar import Row
from wakemap.sensors.reports import Reports
from wakemap.sensors.sectors import Sectors
from wakemap.sensors.tracks import Tracker

MAX_BACKLOG_ROWS = 1_000_000
_MAX_BATCHES = 20_000
_MAX_KNOWN = 100_000
_ROWS_IN_TURN = 5000
_SLOT_S = 30
"""A vessel under way reports at least so often."""
_LAST_VERDICTS_S, _LAST_BATCHES_S = 15.0, 5.0
"""How long a stop waits for them."""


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
        self._left_t, self._known = -1.0, set[Hashable]()
        """The last time of a row that was left; vessels sent, and slots in which one was left."""
        self._sent: list[Held] = []
        """Marked rows that are in batches, of which no craft has been told yet."""
        self._trouble = ""

    async def run(self, folder: Path, stop: asyncio.Event, on_tick: Callable[[], Any]) -> None:
        """Delivers until `stop` is set. What is then not saved stays on disk."""
        url = self._source.url
        with Backlog(folder, "unmet", " ".join([url, *self._target.apis])) as early:
            self._tally.total = early.count()
            fleet = await self._holding(early, self._find(stop), on_tick)
            if fleet is not None:
                with Backlog(folder, fleet.id, url) as backlog:
                    early.hand_to(backlog)
                    self._tally.total = backlog.count()
                    await self._holding(backlog, self._deliver(fleet, backlog, stop), on_tick)

    async def _holding(self, backlog: Backlog, work: Any, on_tick: Callable[[], Any]) -> Any:
        """Commits what is heard twice a second, whatever `work` is waiting for."""
        task = asyncio.create_task(work)
        self._hold(backlog)
        self._source.on_rows = partial(self._hear, backlog)
        try:
            while not task.done():
                await asyncio.wait([task], timeout=0.5)
                self._hold(backlog)
                on_tick()
            return task.result()
        finally:
            self._source.on_rows = None
            task.cancel()

    def _hold(self, backlog: Backlog) -> None:
        self._hear(backlog, self._source.take())
        backlog.hold()

    def _hear(self, backlog: Backlog, rows: list[Row]) -> None:
        room = max(MAX_BACKLOG_ROWS - self._tally.waiting, 0)
        if len(rows) > room:
            self._source.skipped.add("backlog full", count=len(rows) - room)
        if rows := rows[:room]:
            backlog.hear(rows)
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
            stopped_ns, last = 0, False
            while not last:
                stopped = await stopped_within(stop, 0.8)
                await asyncio.sleep(0.2)
                self._hold(backlog)
                stopped_ns = stopped_ns or stopped * time.time_ns()
                room = _ROWS_IN_TURN if courier.unsettled < _MAX_BATCHES else 0
                judged = await self._ask(backlog, backlog.oldest(room, marked=True))
                judged += [(held, "send") for held in backlog.oldest(room, marked=False)]
                await courier.send(self._act(fleet, backlog, judged))
                if self._sent and not self._trouble:  # Until they know, others may count them too.
                    await self._ask(backlog, [])
                courier.check()
                tally.trouble = tally.trouble or self._trouble
                undecided = any(at < stopped_ns and its == "wait" for (at, _), its in judged)
                patient = undecided and 0 < time.time_ns() - stopped_ns < _LAST_VERDICTS_S * 1e9
                last = bool(stopped_ns) and not patient
            last_s = time.monotonic() + _LAST_BATCHES_S
            while courier.unsettled and time.monotonic() < last_s:
                await asyncio.sleep(0.02)
                courier.check()

    async def _ask(self, backlog: Backlog, held: list[Held]) -> list[tuple[Held, str]]:
        """Without an answer there is no verdict, and the rows wait."""
        now_ns = time.time_ns()
        body = {
            "listener": f"{backlog.identity} {self._source.url}"[-300:],
            "backlog": self._tally.waiting,
            "silent_s": time.monotonic() - self._source.heard_s,
        } | {
            name: [(row[6], max(now_ns - at_ns, 0) / 1e9) for at_ns, row in rows]
            for name, rows in (("held", held), ("sent", self._sent))
        }
        attempt = await self._endpoint.call("POST", "/v1/vessels", 2.0, msgpack.encode(body))
        if attempt.status == 200:
            self._trouble, self._sent = "", []
            return list(zip(held, attempt.reply["verdicts"], strict=True))
        if attempt.denied:
            raise ClientError(attempt.error, attempt.status, attempt.reply)
        self._trouble, self._endpoint = attempt.error, next(self._endpoints)
        return []

    def _act(self, fleet: Fleet, backlog: Backlog, judged: list[tuple[Held, str]]) -> list[Parcel]:
        taken, left = ([held for held, its in judged if its == v] for v in ("send", "leave"))
        reports = nmea.to_reports(sorted(row for _, row in taken))
        reports = reports.acceptable(fleet.area, self._source.skipped)
        rows = self._tracker.follow(reports).in_area(fleet.area)
        spare = self._followed_elsewhere(reports, left)
        rows = replace(rows, track=np.where(spare, ONLY_COUNTED, np.asarray(rows.track)))
        with backlog.transaction():
            backlog.remove(taken + left)
            backlog.plan(parcels := fleet.parcels(rows, self._sectors.share(rows.x, rows.y)))
        self._sent += [held for held in taken if held[1][6]]
        self._tally.total -= len(taken) - len(rows)
        self._tally.outcomes["left"] += len(left)
        return parcels

    def _followed_elsewhere(self, reports: Reports, left: list[Held]) -> list[bool]:
        """Rows that a vessel's own craft missed: if learned from, they would put it on the map
        twice. While other craft count, any vessel's first row may be one."""
        known = self._known = self._known if len(self._known) < _MAX_KNOWN else set()
        known.update((row[5], row[0] // _SLOT_S + by) for _, row in left for by in (-1, 0, 1))
        self._left_t, spare = max([self._left_t, *(row[0] for _, row in left)]), []
        for t, vessel in zip(reports.t.tolist(), np.asarray(reports.track).tolist(), strict=True):
            spare.append(
                t <= self._left_t and (vessel not in known or (vessel, t // _SLOT_S) in known)
            )
            known.add(vessel)
        return spare


async def stopped_within(stop: asyncio.Event, timeout_s: float) -> bool:
    with suppress(TimeoutError):
        await asyncio.wait_for(stop.wait(), timeout_s)
    return stop.is_set()

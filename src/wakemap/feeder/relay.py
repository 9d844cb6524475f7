"""Takes a live source's reports to the fleet: to disk, past the craft's verdict, and into batches.

Craft that hear the same AIS agree who counts each report (`node/api/sharing.py`). A row leaves the
disk only for a batch, or once another feed has put it in one.
"""

import asyncio
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import replace
from itertools import count
from pathlib import Path
from typing import Any

import aiohttp
import numpy as np
from msgspec import structs

from wakemap.batch import ONLY_COUNTED
from wakemap.client import Target, Unavailable
from wakemap.feeder import old_backlogs
from wakemap.feeder.backlog import ECHOES, MARKED, TARGETS, Backlog, Held, Label
from wakemap.feeder.courier import Courier, Fleet, Tally
from wakemap.feeder.elsewhere import FollowedElsewhere
from wakemap.feeder.marker import LastingMarker
from wakemap.feeder.outbox import explained
from wakemap.feeder.stalls import Stalls
from wakemap.feeder.verdicts import MOST_ROWS, Verdicts
from wakemap.node.ages import stamp
from wakemap.node.api.sides import MOST_BACKLOG_ROWS
from wakemap.readers import nmea
from wakemap.readers.live import LiveSource
from wakemap.readers.radar import Row
from wakemap.readers.reports import track_number
from wakemap.readers.sectors import Sectors
from wakemap.readers.tracks import Tracker

_MAX_ROWS_IN_BATCHES = 20_000
_LAST_VERDICTS_S, _LAST_BATCHES_S = 15.0, 5.0
"""How long a stop waits for them."""
_STALLED_S = 45.0
"""No verdict takes so long while all is well."""
_INHERIT_EVERY_TURNS = 30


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
        self._label = Label(source.url, frozenset(target.apis))
        self._inherited: list[Backlog] = []
        self._elsewhere, self._stalls = FollowedElsewhere(), Stalls()
        self._moved_s, self._settled = time.monotonic(), 0
        """When a row was last settled, or none was waiting; and how many were settled by then."""

    async def run(self, folder: Path, stop: asyncio.Event, on_tick: Callable[[], Any]) -> None:
        """Delivers until `stop` is set. What is then not saved stays on disk.

        What is heard is committed twice a second, whatever the delivery is waiting for.
        """
        self._own = Backlog.own(folder, self._label)
        name = track_number(str([self._label.url, *sorted(self._label.apis)]))
        with explained(path := folder / f"live-{name:x}.marks"):
            self._marker = LastingMarker(path)
        self._last_fleet = path.with_suffix(".fleet")
        with suppress(OSError, UnicodeError):  # Its craft may be away for long.
            self._source.fleet = self._last_fleet.read_text()
        self._tally.total = self._own.count()
        self._source.on_rows = self._hear
        task = asyncio.create_task(self._deliver(stop))
        try:
            while not task.done():
                self._hold()
                await asyncio.wait([task], timeout=0.5)
                on_tick()
            task.result()
        finally:
            self._source.on_rows = None
            task.cancel()
            await asyncio.gather(task, return_exceptions=True)
            self._marker.close()
            with ExitStack() as stack:
                for backlog in self._own, *self._inherited:
                    stack.callback(backlog.close)

    def _hold(self) -> None:
        self._hear(self._source.take())
        self._own.hold()

    def _hear(self, rows: list[Row]) -> None:
        room = max(MOST_BACKLOG_ROWS - self._tally.waiting, 0)
        if len(rows) > room:
            self._source.skipped.add("backlog full", count=len(rows) - room)
        if rows := rows[:room]:
            now_s = stamp()[1]
            lates_s = [self._stalls.late_s(row[0], now_s) for row in rows]
            marked = map(self._marker.marked, rows, (now_s - late_s for late_s in lates_s))
            self._own.hear(list(marked), lates_s)
            self._tally.total += len(rows)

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
        self._label = structs.replace(self._label, fleet=fleet.id)
        self._own, self._source.fleet = self._own.meet(self._label), fleet.id
        with explained(self._last_fleet):
            self._last_fleet.write_text(fleet.id)
        tally, own = self._tally, self._own
        self._sectors = Sectors.even(fleet.area, len(fleet.target.craft))
        verdicts = Verdicts(self._http, fleet.target, own.path.stem)
        await asyncio.to_thread(old_backlogs.move_out, own.path.parent, self._label)
        tally.total = 0
        async with Courier(self._http, fleet, tally) as courier:
            self._take_up(own, courier)
            stopped_s = 0.0
            for turn in count():
                if turn % _INHERIT_EVERY_TURNS == 0:
                    self._inherit(courier)
                if await stopped_within(stop, 0.8):
                    stopped_s = stopped_s or stamp()[1]
                await asyncio.sleep(0.2)
                waiting = await self._turn(fleet, courier, verdicts)
                boot, now_s, _ = stamp()
                undecided = any(its[0] != boot or its[1] < stopped_s for _, its, _ in waiting)
                if stopped_s and not (undecided and now_s - stopped_s < _LAST_VERDICTS_S):
                    break
            last_s = time.monotonic() + _LAST_BATCHES_S
            while courier.rows and time.monotonic() < last_s:
                await asyncio.sleep(0.02)
                courier.check()

    def _take_up(self, backlog: Backlog, courier: Courier) -> None:
        parcels = backlog.unsettled()
        self._tally.total += backlog.count() + sum(map(len, parcels))
        courier.send(backlog, parcels)

    def _inherit(self, courier: Courier) -> None:
        """Lets go of the backlogs that it has drained, and takes those of feeds that have ended."""
        for backlog in [backlog for backlog in self._inherited if backlog.is_empty()]:
            self._inherited.remove(backlog)
            backlog.close()
        notes = self._source.skipped.notes
        for backlog in Backlog.abandoned(
            self._own.path.parent, lambda why: notes.update({why: why})
        ):
            if backlog.label and self._label.inherits(backlog.label):
                self._inherited.append(backlog)
                backlog.relabel(structs.replace(backlog.label, fleet=self._label.fleet))
                self._take_up(backlog, courier)
            else:
                backlog.close()

    async def _turn(self, fleet: Fleet, courier: Courier, verdicts: Verdicts) -> list[Held]:
        """Gives the rows that were told to wait. A feed that cannot save takes on no report, so
        that another may count it."""
        self._hold()
        able, backlogs = courier.able, [*self._inherited, self._own]
        has_room = bool(able) and courier.rows < _MAX_ROWS_IN_BATCHES
        marked = _oldest(backlogs, verdicts.room * has_room, MARKED)
        held = [one for some in marked for one in some]
        said = iter(await verdicts.ask(able, held, self._news(courier)))
        radar = (_oldest(backlogs, MOST_ROWS * has_room, kind) for kind in (ECHOES, TARGETS))
        waiting: list[Held] = []
        for backlog, asked, echoes, targets in zip(backlogs, marked, *radar, strict=True):
            judged: dict[str, list[Held]] = {"send": [], "leave": [], "wait": []}
            for one, verdict in zip(asked, said, strict=False):
                judged[verdict].append(one)
            last_id = asked[-1].id if sum(map(len, judged.values())) else None
            due = _in_turn(echoes, judged["wait"], backlog.next_marked(last_id))
            self._act(fleet, courier, backlog, judged["send"] + due + targets, judged["leave"])
            verdicts.untold += judged["send"]
            waiting += judged["wait"]
        if verdicts.untold and not verdicts.trouble:  # Until they know, others may count them too.
            await verdicts.ask(able, [], self._news(courier))
        courier.check()
        stalled = "the craft says that other feeds may count these reports, but none does"
        stalled *= self._stalled_s() > _STALLED_S
        self._tally.trouble = verdicts.trouble or self._tally.trouble or stalled
        return waiting

    def _stalled_s(self) -> float:
        if (settled := self._tally.outcomes.total()) != self._settled or not self._tally.waiting:
            self._moved_s, self._settled = time.monotonic(), settled
        return time.monotonic() - self._moved_s

    def _news(self, courier: Courier) -> dict[str, Any]:
        """For the craft's metrics."""
        return {
            "backlog": self._tally.waiting,
            "silent_s": time.monotonic() - self._source.heard_s,
            "has_heard": self._source.has_heard,
            "stalled_s": self._stalled_s(),
            "awaits": "saving" if courier.rows else "verdicts",
        }

    def _act(
        self, fleet: Fleet, courier: Courier, backlog: Backlog, taken: list[Held], left: list[Held]
    ) -> None:
        if not (taken or left):
            return
        taken = sorted(taken, key=lambda one: one.row)
        heard = [one.row for one in taken]
        reports = replace(nmea.to_reports(heard), place=np.arange(len(heard)))
        reports = reports.acceptable(fleet.area, self._source.skipped)
        rows = self._tracker.follow(reports).in_area(fleet.area)
        spare = self._elsewhere.judge(heard, [one.row for one in left])[np.asarray(reports.place)]
        rows = replace(rows, track=np.where(spare, ONLY_COUNTED, np.asarray(rows.track)))
        stamps = [taken[place].heard for place in np.asarray(reports.place)]
        parcels = fleet.parcels(rows, self._sectors.share(rows.x, rows.y), heard=stamps)
        with backlog.transaction():
            backlog.remove(taken + left)
            backlog.plan(parcels)
        courier.send(backlog, parcels)
        self._tally.total -= len(taken) - len(rows)
        self._tally.outcomes["left"] += len(left)


def _in_turn(echoes: list[Held], waiting: list[Held], unjudged_id: float) -> list[Held]:
    """A radar's row of an AIS vessel does not overtake that vessel's reports."""
    first_ids = {one.row[5]: one.id for one in reversed(waiting)}
    return [one for one in echoes if one.id < first_ids.get(one.row[5], unjudged_id)]


def _oldest(backlogs: list[Backlog], room: int, kind: str) -> list[list[Held]]:
    found = []
    for backlog in backlogs:
        found.append(backlog.oldest(room, kind))
        room -= len(found[-1])
    return found


async def stopped_within(stop: asyncio.Event, timeout_s: float) -> bool:
    with suppress(TimeoutError):
        await asyncio.wait_for(stop.wait(), timeout_s)
    return stop.is_set()

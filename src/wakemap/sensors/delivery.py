"""Takes reports to a fleet's craft, with every step in the ledger."""

import asyncio
import time
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import asdict, dataclass, field, replace
from functools import partial
from pathlib import Path
from typing import Any, Self

import aiohttp
import numpy as np

from wakemap.area import Area
from wakemap.batch import Batch
from wakemap.client import AsyncSensor, ClientError, Receipt, Target
from wakemap.errors import WakemapError
from wakemap.sensors.files import Reading
from wakemap.sensors.ledger import Fingerprints, Ledger, Parcel
from wakemap.sensors.reports import Mask
from wakemap.sensors.sectors import Rows, Sectors, batches

_FILE_QUEUE = 32
"""Batches encoded ahead for each craft."""


@dataclass(frozen=True, slots=True)
class Fleet:
    """A fleet as a sensor finds it."""

    id: str
    area: Area
    target: Target
    reached: list[str]
    """The craft that can save now; if none can, those that answer."""

    @classmethod
    async def find(cls, http: aiohttp.ClientSession, target: Target, patience_s: float) -> Self:
        fleet_id, area, reached = await target.greet(http, patience_s)
        if len(reached) > 1:
            opened = await target.only(reached).poll(http, "/v1/feeds", timeout_s=5, method="POST")
            reached = [name for name in reached if opened[name].status == 201] or reached
        return cls(fleet_id, area, target, reached)

    def parcels(
        self, rows: Batch, shares: Sequence[Rows], fingerprints: Fingerprints | None = None
    ) -> list[Parcel]:
        """`shares` has the rows of each craft's sector.

        Those of a craft that was not reached go to the nearest in the list, which is near on the
        water too. So the others keep their sectors from one run to the next.
        """
        craft_names = list(self.target.craft)
        able = np.flatnonzero(np.isin(craft_names, self.reached))
        taken: dict[str, list[Rows]] = {}
        for sector, share in enumerate(shares):
            taken.setdefault(craft_names[able[np.abs(able - sector).argmin()]], []).append(share)
        names = ("t", "x", "y", "vx", "vy") + (() if rows.track is None else ("track",))
        return [
            Parcel(
                craft,
                self.target.craft[craft],
                {name: getattr(rows, name)[chosen] for name in names},
                None if fingerprints is None else fingerprints[chosen],
            )
            for craft, its_shares in taken.items()
            for chosen in batches(np.sort(np.concatenate(its_shares)))
        ]


@dataclass(slots=True)
class Tally:
    """How a delivery stands. All counts are of rows."""

    total: int = 0
    earlier: int = 0
    """Saved by an earlier run, and not sent again."""
    outside: int = 0
    """Beyond the area's edge, though near enough to count."""
    outcomes: Counter[str] = field(default_factory=Counter)
    """By the state of their receipt, or `left` to another craft that hears the same vessels."""
    errors: dict[str, str] = field(default_factory=dict)
    """The first explanation of each state."""
    craft: set[str] = field(default_factory=set)
    trouble: str = ""
    """Why the delivery is held up now."""

    @property
    def waiting(self) -> int:
        return self.total - self.earlier - self.outcomes.total()


class Courier:
    """One sensor for each craft, with the ledger told before each call and after each receipt."""

    def __init__(
        self, http: aiohttp.ClientSession, target: Target, ledger: Ledger, tally: Tally, queue: int
    ) -> None:
        self._open = partial(AsyncSensor, http, max_queue=queue, before_send=ledger.sending)
        self._target = target
        self._ledger = ledger
        self._tally = tally
        self._sensors: dict[str, AsyncSensor] = {}
        self._failure: BaseException | None = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await asyncio.gather(*(sensor.close() for sensor in self._sensors.values()))
        await asyncio.sleep(0)  # The last receipts' callbacks.

    @property
    def unsettled(self) -> int:
        return sum(sensor.unsettled for sensor in self._sensors.values())

    async def send(self, parcels: Sequence[Parcel]) -> None:
        """Queues each craft's parcels in order. One craft's full queue holds up no other."""
        by_craft: dict[str, list[Parcel]] = {}
        for parcel in parcels:
            by_craft.setdefault(parcel.craft, []).append(parcel)
        await asyncio.gather(*map(self._send_to_one, by_craft.values()))

    def check(self) -> None:
        """Raises what no retry can mend, records the receipts, and notes what holds things up."""
        if self._failure:
            raise self._failure
        self._ledger.flush()
        held = [s.trouble for s in self._sensors.values() if s.unsettled and s.trouble]
        others = f" (and {len(held) - 1} more craft)" if len(held) > 1 else ""
        self._tally.trouble = held[0] + others if held else ""

    async def _send_to_one(self, parcels: Sequence[Parcel]) -> None:
        craft = parcels[0].craft
        if craft not in self._sensors:
            api, target = self._target.craft.get(craft, parcels[0].api), self._target
            self._sensors[craft] = self._open(api, target.key, reread_key=target.reread_key)
        sensor = self._sensors[craft]
        for parcel in parcels:
            if parcel.feed is None:
                receipt = await sensor.put(parcel.columns, parcel)
            else:
                receipt = await sensor.resume(parcel.columns, parcel.feed, parcel.number, parcel)
            receipt.add_done_callback(partial(self._settled, parcel))

    def _settled(self, parcel: Parcel, future: asyncio.Future[Receipt]) -> None:
        if error := future.exception():
            self._failure = error
            return
        receipt = future.result()
        if receipt.state == "denied":
            self._failure = ClientError(receipt.error)
        # A resumed call that is invalid reached another craft than before, so the doubt stays.
        if not (parcel.feed and receipt.state == "invalid"):
            self._ledger.settled(parcel, receipt.state)
        if receipt.state in ("saved", "unknown", "invalid"):
            self._tally.outcomes[receipt.state] += len(parcel)
            self._tally.errors.setdefault(receipt.state, receipt.error)
            self._tally.craft.add(parcel.craft)


@dataclass(frozen=True, slots=True)
class Mark:
    """A file as the craft remember it, for senders that do not share a ledger."""

    digest: int
    """The sum of its rows' fingerprints."""
    first_t: float
    last_t: float
    rows: int
    sender: str
    saved: bool = False

    @classmethod
    def of(cls, reading: Reading, sender: str) -> Self:
        t = reading.reports.t
        return cls(int(reading.fingerprints.sum()) >> 11, float(t[0]), float(t[-1]), len(t), sender)

    async def exchange(self, http: aiohttp.ClientSession, fleet: Fleet) -> list["Mark"]:
        """Leaves this at each craft, and gives the marks that they hold of the same hours."""
        target = fleet.target.renewed().only(fleet.reached)
        replies = await target.poll(http, "/v1/files", 5, "POST", asdict(self))
        held = [Mark(**m) for one in replies.values() for m in one.reply.get("files", ())]
        return list({m.digest: m for m in sorted(held[::-1], key=lambda m: m.saved)}.values())

    def saved_rows(self, reading: Reading, marks: list["Mark"]) -> Mask:
        """The rows of every marked file that this one holds whole."""
        saved = np.zeros(self.rows, bool)
        for mark in sorted(marks, key=lambda mark: not mark.saved):
            start = int(np.searchsorted(reading.reports.t, mark.first_t))
            its = slice(start, start + mark.rows)
            if int(reading.fingerprints[its].sum()) >> 11 != mark.digest or saved[its].all():
                continue
            if not mark.saved and mark.sender != self.sender:
                raise WakemapError(
                    f"another `wakemap feed` has begun to send these rows, with the ledger "
                    f"{mark.sender}: finish it there, or give --again to count them all once more"
                )
            saved[its] = saved[its] | mark.saved
        return saved


@dataclass(frozen=True, slots=True)
class FileDelivery:
    state_dir: Path
    source: str
    again: bool = False
    """Send the rows that were saved before too, so that they count twice."""
    patience_s: float = 900.0

    async def run(
        self,
        http: aiohttp.ClientSession,
        fleet: Fleet,
        reading: Reading,
        tally: Tally,
        on_tick: Callable[[], Any] = lambda: None,
    ) -> None:
        """Returns when nothing is waiting, or nothing has settled for `patience_s`."""
        with Ledger(self.state_dir, fleet.id, self.source) as ledger:
            mark = Mark.of(reading, ledger.identity)
            marks = await mark.exchange(http, fleet)
            marked = mark.saved_rows(reading, [] if self.again else marks)
            parcels = self._plan(ledger, fleet, reading, marked, tally)
            async with Courier(http, fleet.target, ledger, tally, _FILE_QUEUE) as courier:
                sending = asyncio.create_task(courier.send(parcels))
                try:
                    waiting, moved_s = tally.waiting, time.monotonic()
                    while tally.waiting and time.monotonic() - moved_s < self.patience_s:
                        await asyncio.sleep(0.05)
                        courier.check()
                        if sending.done():
                            sending.result()
                        on_tick()
                        if tally.waiting != waiting:
                            waiting, moved_s = tally.waiting, time.monotonic()
                finally:
                    sending.cancel()
            if not (tally.waiting or tally.outcomes["invalid"] or tally.outcomes["unknown"]):
                await replace(mark, saved=True).exchange(http, fleet)
            if parcels:
                await fleet.target.order_settling(http, fleet.reached)

    def _plan(
        self, ledger: Ledger, fleet: Fleet, reading: Reading, marked: Mask, tally: Tally
    ) -> list[Parcel]:
        rows = reading.reports.in_area(fleet.area)
        tally.outside = int(np.count_nonzero(fleet.area.distance_m(rows.x, rows.y)))
        # Cut on all the rows, so that a second run gives each craft the same water.
        sectors = Sectors.balanced(rows, len(fleet.target.craft))
        with ledger.transaction():
            past = ledger.history(reading.fingerprints, rows.t[0], rows.t[-1])
            past.saved |= marked & ~past.in_doubt
            if self.again:
                past.saved[:] = past.unknown[:] = False
            fresh = np.flatnonzero(~(past.saved | past.unknown | past.in_doubt))
            parcels = fleet.parcels(
                rows, sectors.share(rows.x, rows.y, fresh), reading.fingerprints
            )
            ledger.plan(parcels)
        tally.earlier = int(past.saved.sum())
        tally.outcomes["unknown"] = int(past.unknown.sum())
        parcels = past.parcels + parcels
        tally.total = tally.earlier + tally.outcomes["unknown"] + sum(map(len, parcels))
        return parcels

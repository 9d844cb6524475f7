"""Takes batches to whichever craft can save them, with every step on disk.

1. A batch leaves the disk only as `saved` or `unknown`, or as one row that a craft rejects.
2. Only a call in doubt is tied to a craft. The rest of a stuck craft's batches go to a neighbour.
3. A call in doubt is repeated at its craft, and at the others, which answer for a retired one.
"""

import asyncio
import time
from collections import Counter, defaultdict, deque
from collections.abc import Coroutine, Iterable
from dataclasses import dataclass, field
from functools import partial
from typing import Self

import aiohttp

from wakemap.area import Area
from wakemap.batch import MAX_ROWS
from wakemap.client import AsyncSensor, ClientError, Endpoint, Receipt, Target, repeat
from wakemap.feeder.outbox import Outbox
from wakemap.feeder.parcel import Parcel

_ENCODED_AHEAD = 32
"""Batches, for each craft."""
_STUCK_S = 15.0
"""A save may take 10 s, and an overloaded craft still takes a batch as often."""
_PROBE_EVERY_S = 3.0


@dataclass(frozen=True, slots=True)
class Fleet:
    """A fleet as a sensor finds it."""

    id: str
    area: Area
    target: Target
    reached: list[str]
    """The craft that could save then; if none could, those that answered."""

    @classmethod
    async def find(cls, http: aiohttp.ClientSession, target: Target) -> Self:
        """Raises `Unavailable` if no craft answers now."""
        fleet_id, area, reached = await (target := target.renewed()).greet(http)
        if not fleet_id.replace("-", "").replace("_", "").isalnum():  # It names files.
            raise ClientError(f"{fleet_id!r} is not the id of a fleet")
        if len(reached) > 1:
            reached = await _can_save(http, target.only(reached)) or reached
        return cls(fleet_id, area, target, reached)


async def _can_save(http: aiohttp.ClientSession, target: Target) -> list[str]:
    opened = await target.renewed().poll(http, "/v1/feeds", timeout_s=5, method="POST")
    return [name for name, attempt in opened.items() if attempt.status == 201]


@dataclass(slots=True)
class Tally:
    """How a delivery stands. All counts are of rows."""

    total: int = 0
    earlier: int = 0
    """Saved by an earlier run, and not sent again."""
    outside: int = 0
    """Beyond the area's edge, though near enough to count."""
    outcomes: Counter[str] = field(default_factory=Counter)
    """By the state of their receipt, or `left` to the feed that owns their water."""
    errors: dict[str, str] = field(default_factory=dict)
    """The first explanation of each state."""
    craft: set[str] = field(default_factory=set)
    trouble: str = ""
    """Why the delivery is held up now."""
    gave_up: bool = False

    @property
    def waiting(self) -> int:
        return self.total - self.earlier - self.outcomes.total()


_Load = tuple[Outbox, Parcel]


@dataclass(slots=True)
class _Lane:
    """The batches on their way to one craft."""

    sensor: AsyncSensor
    queue: deque[_Load] = field(default_factory=deque)
    moved_s: float = field(default_factory=time.monotonic)
    """When a batch was last settled, or came to find no other before it."""
    rejection: str = ""
    """Of calls, for no fault of their rows. It then rests until the next look."""

    @property
    def busy(self) -> bool:
        return bool(self.queue or self.sensor.unsettled)

    @property
    def sending(self) -> bool:
        """A batch in doubt holds up no other."""
        return bool(self.queue) or self.sensor.unsettled > self.sensor.in_doubt

    @property
    def stuck(self) -> bool:
        return self.busy and time.monotonic() - self.moved_s > _STUCK_S


class Courier:
    def __init__(self, http: aiohttp.ClientSession, fleet: Fleet, tally: Tally) -> None:
        self._http, self._target, self._tally = http, fleet.target, tally
        self._order = {name: place for place, name in enumerate(fleet.target.craft)}
        self._able = list(fleet.reached)
        self._lanes: dict[str, _Lane] = {}
        self._doubts: dict[Parcel, str] = {}
        """With what the last call said."""
        self._turns: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        """A feed's calls are repeated one at a time."""
        self._unwritten: set[Outbox] = set()
        self._most_rows = MAX_ROWS
        self._rejected: set[Parcel] = set()
        self._tasks: set[asyncio.Task[None]] = set()
        self._failure: BaseException | None = None
        self._closed = False
        self.batches = 0
        """Those that are not settled."""

    async def __aenter__(self) -> Self:
        self.spawn(self._watch())
        self.spawn(self._record())
        return self

    async def __aexit__(self, *_: object) -> None:
        self._closed = True
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        await asyncio.gather(*(lane.sensor.close() for lane in self._lanes.values()))
        await asyncio.sleep(0)  # The last receipts' callbacks.

    @property
    def able(self) -> list[str]:
        """The craft that save, as far as is known."""
        blocked = {craft for craft, lane in self._lanes.items() if lane.stuck and lane.sending}
        return [craft for craft in self._able if craft not in blocked] or self._able

    @property
    def on_their_way(self) -> int:
        """Batches that are not settled, but for those in doubt, which hold up no other."""
        in_doubt = sum(lane.sensor.in_doubt for lane in self._lanes.values())
        return self.batches - len(self._doubts) - in_doubt

    def send(self, outbox: Outbox, parcels: Iterable[Parcel]) -> None:
        """They are planned there. Each craft's go in order, and hold up no other's."""
        self._unwritten.add(outbox)
        for parcel in sorted(parcels, key=lambda p: (not p.feed, p.feed and p.number, p.hours)):
            self.batches += 1
            self._route(outbox, parcel)

    def check(self) -> None:
        """Raises what no retry can mend, and notes what holds things up."""
        if self._failure:
            raise self._failure
        lanes = (lane for lane in self._lanes.values() if lane.busy)
        held = [why for lane in lanes if (why := lane.rejection or lane.sensor.trouble)]
        others = f" (and {len(held) - 1} more craft)" if len(held) > 1 else ""
        doubt = next(filter(None, self._doubts.values()), "")
        self._tally.trouble = held[0] + others if held else doubt

    def _route(self, outbox: Outbox, parcel: Parcel, first: bool = False) -> None:
        """To the nearest in the list, which is near on the water too. So the other craft keep
        their sectors."""
        if self._closed:
            return
        if parcel.feed:
            self._doubts[parcel] = ""
            self.spawn(self._inquire(outbox, parcel))
            return
        home = self._order.get(parcel.craft, 0)
        craft = min(self._able, key=lambda name: abs(self._order[name] - home))
        if (lane := self._lanes.get(craft)) is None:
            target, record = self._target.renewed(), partial(self._sending, craft)
            api, key, reread_key = target.craft[craft], target.key, target.reread_key
            sensor = AsyncSensor(self._http, api, key, before_send=record, reread_key=reread_key)
            lane = self._lanes[craft] = _Lane(sensor)
        if not (lane.sending or first):
            lane.moved_s = time.monotonic()
        (lane.queue.appendleft if first else lane.queue.append)((outbox, parcel))
        self._pump(craft)

    def _pump(self, craft: str, rested: bool = False) -> None:
        if self._closed or (lane := self._lanes.get(craft)) is None:
            return
        room = int(rested) if lane.rejection else _ENCODED_AHEAD
        while lane.queue and lane.sensor.unsettled < room:
            outbox, parcel = load = lane.queue.popleft()
            if len(parcel) > self._most_rows:
                self._divide(lane, load, self._most_rows)
            else:
                receipt = lane.sensor.submit(parcel.to_send(), load)
                receipt.add_done_callback(partial(self._on_receipt, craft, outbox, parcel))

    def _divide(self, lane: _Lane, load: _Load, most_rows: int) -> None:
        outbox, parcel = load
        outbox.divide(parcel, parts := parcel.cut(most_rows))
        self.batches += len(parts) - 1
        lane.queue.extendleft((outbox, part) for part in reversed(parts))

    async def _sending(self, craft: str, load: _Load, feed: str, number: int) -> None:
        """Returns once the call is on disk. Calls that wait together share one commit."""
        outbox, parcel = load
        parcel.craft, parcel.api = craft, self._target.craft[craft]
        parcel.feed, parcel.number = feed, number
        outbox.sending(parcel)
        await outbox.flush()

    async def _record(self) -> None:
        """Receipts mostly share the commit of the next call."""
        while True:
            await asyncio.sleep(1)
            while self._unwritten:
                await self._unwritten.pop().flush()
                await asyncio.sleep(0.5)

    def _on_receipt(
        self, craft: str, outbox: Outbox, parcel: Parcel, future: asyncio.Future[Receipt]
    ) -> None:
        try:
            self._settle(outbox, parcel, future.result(), self._lanes.get(craft))
            self._pump(craft)
        except Exception as error:  # In a callback, it would only be logged.
            self._failure = error

    def _settle(self, outbox: Outbox, parcel: Parcel, receipt: Receipt, lane: _Lane | None) -> None:
        state, tally = receipt.state, self._tally
        self._unwritten.add(outbox)
        bad_rows = state == "invalid" and receipt.status in (413, 422)
        if state in ("saved", "unknown") or (bad_rows and parcel in self._rejected):
            self._rejected.discard(parcel)
            outbox.settled(parcel, state)
            self.batches -= 1
            tally.outcomes[state] += len(parcel)
            tally.errors.setdefault(state, receipt.error)
            tally.craft.add(parcel.craft)
            if lane:
                lane.moved_s, lane.rejection = time.monotonic(), ""
            return
        if state != "pending":
            outbox.not_counted(parcel)
        if lane and bad_rows:
            if len(parcel) <= 1:  # Once more, since the sensor then tries it on a new feed.
                self._rejected.add(parcel)
                lane.queue.appendleft((outbox, parcel))
                return
            half = (len(parcel) + 1) // 2
            self._most_rows = min(self._most_rows, half if receipt.status == 413 else MAX_ROWS)
            self._divide(lane, (outbox, parcel), half)
            return
        if state == "denied" and len(self._able) == 1:
            self._failure = ClientError(receipt.error)
        if lane and state in ("invalid", "denied"):
            lane.rejection = receipt.error
        self._route(outbox, parcel, first=lane is not None)

    async def _inquire(self, outbox: Outbox, parcel: Parcel) -> None:
        async with self._turns[parcel.feed or ""]:
            receipt = await self._repeat(parcel)
        del self._doubts[parcel]
        self._settle(outbox, parcel, receipt, None)

    async def _repeat(self, parcel: Parcel) -> Receipt:
        own, turn = self._target.craft.get(parcel.craft, parcel.api), 0
        while True:
            api = self._target.craft[self._able[turn // 2 % len(self._able)]] if turn % 2 else own
            target = self._target.renewed()
            endpoint = Endpoint(self._http, api, target.key, target.reread_key)
            call = parcel.feed or "", parcel.number
            receipt = await repeat(endpoint, parcel.to_send(), *call, 2 * _STUCK_S)
            if receipt.state != "pending":
                return receipt
            if api == own:
                self._doubts[parcel] = (
                    f"a batch is in doubt until its craft answers or is retired. {receipt.error}"
                )
            await asyncio.sleep(min(0.05 * turn, 1.0))
            turn += 1

    async def _watch(self) -> None:
        """Finds who can stand in for a stuck craft, and when that is back."""
        while True:
            await asyncio.sleep(_PROBE_EVERY_S)
            for craft in list(self._lanes):
                self._pump(craft, rested=True)
            stuck = {craft for craft, lane in self._lanes.items() if lane.stuck}
            trusted = set() if stuck else set(self._able)
            asked = self._target.only(self._order.keys() - stuck - trusted)
            able = trusted.union(await _can_save(self._http, asked))
            self._able = [craft for craft in self._order if craft in able] or self._able
            for craft in stuck.difference(self._able):
                lane = self._lanes.pop(craft)
                await lane.sensor.close()
                await asyncio.sleep(0)  # Its receipts route its batches anew.
                for load in lane.queue:
                    self._route(*load)

    def spawn(self, work: Coroutine[None, None, None]) -> None:
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._reap)

    def _reap(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        if not task.cancelled():
            self._failure = self._failure or task.exception()

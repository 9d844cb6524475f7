"""Takes batches to whichever craft can save them, with every step on disk.

1. A batch leaves the disk only as `saved` or `unknown`, or as one row that a craft rejects.
2. Only a call in doubt is tied to a craft. The rest of a stuck craft's batches go to a neighbour.
3. A call in doubt is repeated at its craft, and at the others, which answer for a retired one.
   They also answer for a batch that was saved once, by its token.
4. A feed takes no batch until its craft has named the same fleet, whose area the rows are in.
"""

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any, Self

from wakemap.batch import MAX_ROWS
from wakemap.client import AsyncSensor, Attempt, ClientError, Receipt, repeat
from wakemap.client._http import encode
from wakemap.client._sensor import _Body
from wakemap.feeder.ages import BOOT
from wakemap.feeder.fleet import Fleet
from wakemap.feeder.next_calls import Call
from wakemap.feeder.outbox import Outbox
from wakemap.feeder.parcel import Parcel

_ENCODED_AHEAD = 32
"""Batches, for each craft."""
_STUCK_S = 15.0
"""A save may take 10 s, and an overloaded craft still takes a batch as often."""
_PROBE_EVERY_S = 3.0
_BAD_ROWS = 413, 422
_TICKET_HEADER = "Wakemap-Turn"
Gate = Callable[[Any, str], Awaitable[Attempt | str | None]]
"""Is awaited before each attempt, with its outbox and its craft. If it raises, so does the courier.
If it returns an attempt that failed, the call is not made, and fails alike. Any text is the ticket
that the call carries."""
Prelude = Callable[["Courier", Any, Parcel, str, Call], Awaitable[None]]
"""Is awaited before the first call on each feed, with its outbox, batch and craft, and that call.
If that takes too long, the craft is stuck."""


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


async def _open(*_: object) -> None:
    pass


class _Remade(_Body):
    def __init__(self, make: Callable[[], dict[str, Any]]) -> None:
        self._make = make

    def now(self) -> bytes:
        return encode(self._make())


class _GatedSensor(AsyncSensor):
    gate: Callable[[], Awaitable[Attempt | str | None]]

    def offer(self, parcel: Parcel, body: Callable[[], dict[str, Any]]) -> Awaitable[Receipt]:
        """One from before a reboot is made anew for each call, since the clock may yet be set."""
        is_old = parcel.body.get("heard", [BOOT])[0] != BOOT
        return self._enqueue(_Remade(body), parcel) if is_old else self.submit(body(), parcel)

    async def _call(self, *arguments: Any) -> Attempt:  # type: ignore[override]
        if isinstance(said := await self.gate(), Attempt):
            self.trouble = said.error
            return replace(said, connected=False)
        self._endpoint.headers[_TICKET_HEADER] = said or ""
        return await super()._call(*arguments)


@dataclass(slots=True)
class _Lane:
    """The way from one outbox to one craft. No other outbox makes calls on its feeds."""

    sensor: _GatedSensor
    moved_s: float = 0.0
    """When a batch was last settled, or found none before it but those in doubt."""
    rejection: str = ""
    """Of its last call, for no fault of the rows."""

    @property
    def stuck(self) -> bool:
        is_busy = bool(self.rejection or self.sensor.unsettled)
        return is_busy and time.monotonic() - self.moved_s > _STUCK_S


class Courier:
    def __init__(
        self,
        fleet: Fleet,
        tally: Tally,
        is_live: bool = False,
        gate: Gate = _open,
        prelude: Prelude = _open,
        measured_for: Callable[[Any, Parcel], object] = lambda *_: None,
    ) -> None:
        """A live source waits for a craft that denies it, since it must go on recording.
        `measured_for` gives that field of a call, from its outbox and its batch."""
        self._measured_for = measured_for
        self._is_live, self._gate, self._prelude = is_live, gate, prelude
        self._fleet, self._tally, self.able = fleet, tally, fleet.reached
        """The craft that save, as far as is known."""
        self._order = {name: place for place, name in enumerate(fleet.target.craft)}
        self._lanes: dict[tuple[str, Outbox], _Lane] = {}
        self._room = defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(_ENCODED_AHEAD))
        self._doubts: dict[Parcel, str] = {}
        """With what the last call said."""
        self._turns: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        """A feed's calls are repeated one at a time."""
        self._most_rows = MAX_ROWS
        self._tasks: dict[asyncio.Task[None], None] = {}
        self._failure: BaseException | None = None
        self._closed = False
        self.batches = 0
        """Those that are not settled."""

    async def __aenter__(self) -> Self:
        self.spawn(self._watch())
        return self

    async def __aexit__(self, *_: object) -> None:
        self._closed = True
        await asyncio.gather(*(lane.sensor.close() for lane in self._lanes.values()))
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    @property
    def on_their_way(self) -> int:
        """Batches that are not settled, but for those in doubt, which hold up no other."""
        in_doubt = sum(lane.sensor.in_doubt for lane in self._lanes.values())
        return self.batches - len(self._doubts) - in_doubt

    def send(self, outbox: Outbox, parcels: Iterable[Parcel]) -> None:
        """Each craft's go in order, and hold up no other's."""
        for parcel in sorted(parcels, key=lambda p: (p.number if p.feed else 0, p.hours)):
            self.batches += 1
            self.spawn(self._carry(outbox, parcel))

    def check(self) -> None:
        """Raises what no retry can mend, and notes what holds things up."""
        if self._failure:
            raise self._failure
        lanes = (lane for lane in self._lanes.values() if lane.rejection or lane.sensor.unsettled)
        held = [why for lane in lanes if (why := lane.rejection or lane.sensor.trouble)]
        others = f" (and {len(held) - 1} more craft)" if len(held) > 1 else ""
        doubt = next(filter(None, self._doubts.values()), "")
        self._tally.trouble = held[0] + others if held else doubt

    async def _carry(self, outbox: Outbox, parcel: Parcel) -> None:
        """Until it is settled or divided. A single bad row gets a second try, on a new feed."""
        tally, was_rejected = self._tally, False
        while not self._closed:
            receipt = await (self._inquire if parcel.feed else self._submit)(outbox, parcel)
            state, is_rejected = receipt.state, receipt.status in _BAD_ROWS
            if state in ("saved", "unknown") or (is_rejected and was_rejected):
                await outbox.settle(parcel, receipt)
                tally.outcomes[state] += len(parcel)
                tally.errors.setdefault(state, receipt.error)
                tally.craft.add(parcel.craft)
                break
            if state != "pending" and parcel.feed:
                parcel.feed = parcel.token = None
                outbox.note(parcel, "planned")
            if is_rejected and len(parcel) > 1:
                most_rows = min((len(parcel) + 1) // 2, self._most_rows)
                self.send(outbox, outbox.divide(parcel, most_rows))
                break
            if state == "denied" and len(self.able) == 1 and not self._is_live:
                raise ClientError(receipt.error)
            if state != "pending" and not is_rejected:
                async with self._room[parcel.craft]:  # Those behind it rest too.
                    await asyncio.sleep(_PROBE_EVERY_S)
            was_rejected |= is_rejected
        self.batches -= 1
        parcel.is_settled = True

    async def _submit(self, outbox: Outbox, parcel: Parcel) -> Receipt:
        """To the nearest in the list, which is near on the water too. So the other craft keep
        their sectors."""
        async with self._room[parcel.craft]:
            if self._closed:
                return Receipt("refused")
            if len(parcel) > self._most_rows:
                return Receipt("invalid", status=413)
            home = self._order.get(parcel.craft, 0)
            lane = self._lane(
                min(self.able, key=lambda name: abs(self._order[name] - home)), outbox
            )
            if not lane.rejection and lane.sensor.unsettled == lane.sensor.in_doubt:
                lane.moved_s = time.monotonic()
            receipt = await lane.sensor.offer(parcel, partial(self._body, outbox, parcel))
        if receipt.status == 413:
            self._most_rows = min(self._most_rows, (len(parcel) + 1) // 2) or 1
        if receipt.state in ("saved", "unknown"):
            lane.moved_s, lane.rejection = time.monotonic(), ""
        elif receipt.state in ("invalid", "denied") and receipt.status not in _BAD_ROWS:
            lane.rejection = receipt.error
        return receipt

    def _body(self, outbox: Outbox, parcel: Parcel) -> dict[str, Any]:
        return parcel.to_send() | {"measured_for": self._measured_for(outbox, parcel)}

    def _lane(self, craft: str, outbox: Outbox) -> _Lane:
        confirmed, confirming = set[str](), asyncio.Lock()

        async def record(parcel: Parcel, feed: str, number: int) -> None:
            """Calls that wait together share one commit."""
            async with confirming:
                if feed not in confirmed:
                    await self._fleet.confirm(craft)
                    began_s = time.monotonic()
                    await self._prelude(self, outbox, parcel, craft, Call(api, feed, number))
                    confirmed.add(feed)
                    if self._is_live and (lane := self._lanes.get((craft, outbox))):
                        lane.moved_s += time.monotonic() - began_s  # Its call has yet to begin.
            parcel.craft, parcel.api, parcel.feed, parcel.number = craft, api, feed, number
            outbox.note(parcel, "sent")
            await outbox.flush()

        if (craft, outbox) not in self._lanes:
            http, target = self._fleet.http, self._fleet.target.renewed()
            api, key, reread = target.craft[craft], target.key, target.reread_key
            sensor = _GatedSensor(
                http, api, key, before_send=record, reread_key=reread, paced=True, outside=True
            )
            sensor.gate, self._lanes[craft, outbox] = (
                partial(self._gate, outbox, craft),
                _Lane(sensor),
            )
        return self._lanes[craft, outbox]

    async def _inquire(self, outbox: Outbox, parcel: Parcel) -> Receipt:
        fleet, feed, turn, self._doubts[parcel] = self._fleet, parcel.feed or "", 0, ""
        async with self._turns[feed]:
            while True:
                other = self.able[turn // 2 % len(self.able)]
                craft = other if turn % 2 else parcel.craft
                is_away = turn > 0 or parcel.craft not in self.able
                if is_away and parcel.token and await fleet.counted(other, [parcel.token]):
                    receipt = Receipt("saved", token=parcel.token)
                elif isinstance(said := await self._gate(outbox, craft), Attempt):
                    receipt = Receipt("pending", error=said.error)
                else:
                    endpoint, body = fleet.endpoint(craft, parcel.api), self._body(outbox, parcel)
                    endpoint.headers[_TICKET_HEADER] = said or ""
                    receipt = await repeat(endpoint, body, feed, parcel.number, 2 * _STUCK_S)
                if receipt.status == 400 and craft == parcel.craft and parcel.counts_nothing:
                    receipt = Receipt("refused")  # No copy can ask about this claim either.
                if receipt.state != "pending":
                    del self._doubts[parcel]
                    return receipt
                if craft == parcel.craft:
                    why = "a batch is in doubt until its craft answers or is retired"
                    self._doubts[parcel] = f"{why}. {craft}: {receipt.error}"
                await asyncio.sleep(min(0.05 * turn, 1.0))
                turn += 1

    async def _watch(self) -> None:
        """Finds who can stand in for a stuck craft, and when that is back."""
        while True:
            await asyncio.sleep(_PROBE_EVERY_S)
            stuck = {craft for (craft, _), lane in self._lanes.items() if lane.stuck}
            trusted = set() if stuck else set(self.able)
            able = trusted.union(await self._fleet.can_save(self._order.keys() - stuck - trusted))
            self.able = [craft for craft in self._order if craft in able] or self.able
            for way in [way for way in self._lanes if way[0] in stuck.difference(self.able)]:
                await self._lanes.pop(way).sensor.close()

    def spawn(self, work: Coroutine[None, None, None]) -> asyncio.Task[None]:
        self._tasks[task := asyncio.create_task(work)] = None
        task.add_done_callback(self._reap)
        return task

    def _reap(self, task: asyncio.Task[None]) -> None:
        del self._tasks[task]
        if not task.cancelled():
            self._failure = task.exception() or self._failure

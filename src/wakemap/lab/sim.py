"""Vessels and sensors, as processes, against a running fleet.

Craft `i` is sent what the world's craft `i` sees. Each share of the fleet has two processes: one
moves the vessels, and one runs the sensors, so that a sensor is never late because of a vessel.
"""

import asyncio
import contextlib
import ctypes
import itertools
import math
import pickle
import threading
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial
from multiprocessing.connection import Connection
from typing import Any, Self

from wakemap.batch import Batch
from wakemap.client import AsyncSensor, Attempt, Receipt, body_of, session
from wakemap.fleet import Running
from wakemap.lab.sums import RowSums
from wakemap.lab.worker import SPAWN, Link, Worker, sleep_until
from wakemap.lab.worlds import World
from wakemap.replication import round_of, stream_named

_CRAFT_PER_PROCESS = 75
_GOLDEN_RATIO = (math.sqrt(5) - 1) / 2
_MAX_LEAD_S = 2
"""When unpaced, how many of the world's seconds one process may be ahead of another."""


@dataclass(frozen=True, slots=True)
class Pace:
    """How long and how fast the sensors send."""

    seconds: int | None = None
    """None goes on until `stop`."""
    real_time: bool = True
    """False sends each of the world's seconds as soon as the last is saved."""
    load: int = 1
    """In real time, how many of the world's seconds are sent each second..."""
    load_from_s: float = 0
    load_until_s: float = math.inf
    """...within this span. Outside it, one."""
    ramp_s: float = 0
    """In real time, the sensors are switched on one by one over this span."""
    every_s: int = 1
    """Each sensor sends only one scan in so many."""
    queue: int = 64
    """The most batches that a sensor holds while its craft cannot save."""
    drain_s: float = 30.0
    """How long the sensors go on retrying after the last batch."""
    first_second: int = 0
    """Of the world. To go on from an earlier simulation, give `start` its `start_t` too."""
    prepared_seconds: int = 0
    """How many of the world's seconds are made before the start, at 10 kB a batch."""
    unsummed: int = 0
    """How many of the fleet's batches are summed only after the end. The sums take most of the
    sensors' processor time, so on a busy machine they make the sensors late."""

    def load_at(self, second: int) -> int:
        return self.load if self.load_from_s <= second < self.load_until_s else 1


@dataclass(frozen=True, slots=True)
class Outcome:
    """What became of one batch. Times are `time.monotonic()`, which all processes share."""

    craft: int
    second: int
    """The world's. `(craft, second)` is the `tag` of the batch's attempts."""
    rows: int
    due_s: float
    submitted_s: float
    settled_s: float
    refusals: int
    """Attempts that the craft refused, whatever happened afterwards."""
    receipt: Receipt

    @property
    def refused(self) -> bool:
        """At least once, by the craft or by the sensor's full queue."""
        return self.refusals > 0 or self.receipt.state == "refused"


class Simulation:
    """Sends `world`'s traffic from `start` on. As a context manager, it leaves no process behind.

    `on_outcome` sees every batch once, and `on_attempt` every request and reply. Both are called
    in this process, from other threads, one call at a time.
    """

    def __init__(
        self,
        running: Running,
        world: World,
        pace: Pace,
        on_outcome: Callable[[Outcome], None],
        on_attempt: Callable[[Attempt], None] | None = None,
    ) -> None:
        self.started_s = math.nan
        """When the first second began, by `time.monotonic()`."""
        self.start_t = math.nan
        """The Unix time of the world's first second."""
        self.sums: dict[int, RowSums] = {}
        """Of the rows that each craft saved, once `wait` has returned."""
        self._pace = pace
        turn = threading.Lock()

        def deliver(message: Outcome | Attempt | dict[int, RowSums]) -> None:
            with turn:
                if isinstance(message, Outcome):
                    on_outcome(message)
                elif isinstance(message, dict):
                    self.sums |= message
                elif on_attempt:
                    on_attempt(message)

        count = math.ceil(len(running.craft) / _CRAFT_PER_PROCESS)
        self._progress = SPAWN.RawArray(ctypes.c_int64, [pace.first_second] * count)
        self._idle = SPAWN.RawArray(ctypes.c_bool, len(running.craft))
        shares = (
            _Share(running, world, pace, i, self._progress, self._idle, on_attempt is not None)
            for i in range(count)
        )
        self._workers = [Worker(_sensors, share, on_message=deliver) for share in shares]

    @property
    def done(self) -> bool:
        return all(worker.done for worker in self._workers)

    @property
    def world_seconds(self) -> int:
        """How many of the world's seconds every sensor has submitted."""
        return min(self._progress)

    def wait_ready(self) -> None:
        for worker in self._workers:
            worker.wait_ready()

    def start(self, after_s: float = 0.05, start_t: float | None = None) -> Self:
        """Waits for the processes, then lets the traffic begin."""
        self.wait_ready()
        self.started_s = time.monotonic() + after_s
        # No row is from the future, unless the load is raised.
        behind_s = 1 if self._pace.real_time else self._pace.seconds or 1
        now_t = time.time() + after_s - self._pace.first_second
        self.start_t = now_t - behind_s if start_t is None else start_t
        for worker in self._workers:
            worker.send((self.started_s, self.start_t))
        return self

    def silence(self, craft: Iterable[int]) -> None:
        """Ends these craft's sensors for good, as if they had gone down with them."""
        order = frozenset(craft)
        for worker in self._workers:
            worker.send(order)

    def hold(self, craft: Iterable[int]) -> None:
        """Until the next call, these craft's sensors see nothing new. They go on retrying."""
        order = list(craft)
        for worker in self._workers:
            worker.send(order)

    def is_idle(self, craft: int) -> bool:
        """Whether its sensor is held, and each of its batches has had its outcome."""
        return bool(self._idle[craft])

    def stop(self) -> None:
        """Submits no more. What is under way still gets its outcome."""
        for worker in self._workers:
            worker.send(None)

    def wait(self) -> None:
        """Returns once the traffic has ended and every batch has had its outcome."""
        for worker in self._workers:
            worker.join()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for worker in self._workers:
            worker.close()


@dataclass(frozen=True, slots=True)
class _Share:
    running: Running
    world: World
    pace: Pace
    index: int
    progress: ctypes.Array[ctypes.c_int64]
    """The world's seconds that each share has submitted, in shared memory."""
    idle: ctypes.Array[ctypes.c_bool]
    """By craft, likewise."""
    report_attempts: bool

    @property
    def craft(self) -> range:
        return range(self.index, len(self.running.craft), len(self.progress))


def _phase(craft: int) -> float:
    """Where in the second a sensor sends: evenly spread, for any number of craft."""
    return (craft + 0.5) * _GOLDEN_RATIO % 1


def _vessels(share: _Share, sensors: Connection) -> None:
    with contextlib.suppress(BrokenPipeError, KeyboardInterrupt):
        traffic = share.world.traffic(share.craft, 0.0)
        seconds = map(_pickled, itertools.islice(traffic, share.pace.first_second, None))
        prepared = list(itertools.islice(seconds, share.pace.prepared_seconds))
        for second in itertools.chain(prepared, seconds):
            sensors.send_bytes(second)


def _pickled(second: list[tuple[int, Batch, Any]]) -> bytes:
    batches = [(int(sector), batch) for sector, batch, _ in second]
    return pickle.dumps(sorted(batches, key=lambda item: _phase(item[0])))


async def _sensors(link: Link, share: _Share) -> None:
    vessels, theirs = SPAWN.Pipe(duplex=False)
    process = SPAWN.Process(target=_vessels, args=(share, theirs), daemon=True)
    process.start()
    theirs.close()
    try:
        await _Sensors(link, share, vessels).run()
    finally:
        process.kill()


class _Adder:
    """Sums one craft's batches in the order of their folds, whatever that of their receipts."""

    def __init__(self, unsummed: int) -> None:
        self._sums, self._unsummed = RowSums(), unsummed
        self._later: deque[Callable[[], None]] = deque()
        self.awaited = 0
        self._saved: list[tuple[int, int, Batch]] = []
        self._places = itertools.count(1)

    def add(self, batch: Batch, receipt: Receipt) -> None:
        self.awaited -= 1
        if receipt.state == "saved":
            self._saved.append((round_of(stream_named(receipt.stream) or 0), receipt.n, batch))
        elif receipt.state in ("pending", "unknown"):
            self._later.append(partial(self._sums.doubt, batch))
        if not self.awaited:  # One learner goes through all boots, so they count as one stream.
            for *_, saved in sorted(self._saved, key=lambda saved: saved[:2]):
                self._later.append(partial(self._sums.add, "", next(self._places), saved))
            self._saved.clear()
        self.sums(but=self._unsummed)

    def sums(self, but: int = 0) -> RowSums:
        while len(self._later) > but:
            self._later.popleft()()
        return self._sums


class _Sensors:
    def __init__(self, link: Link, share: _Share, vessels: Connection) -> None:
        self._link, self._share, self._vessels = link, share, vessels
        self._sensors: dict[int, AsyncSensor] = {}
        self._refusals: Counter[Any] = Counter()
        self._held: set[int] = set()
        unsummed = share.pace.unsummed // len(share.running.craft)
        self._adders = defaultdict[int, _Adder](partial(_Adder, unsummed))
        self._upcoming = self._fetch()

    async def run(self) -> None:
        running, pace = self._share.running, self._share.pace
        await self._upcoming
        async with session(running.ca) as http, contextlib.AsyncExitStack() as stack:
            for i in self._share.craft:
                api, key = running.craft[i].api, running.sensor_key
                self._sensors[i] = await stack.enter_async_context(
                    AsyncSensor(http, api, key, max_queue=pace.queue, on_attempt=self._attempt)
                )
            started_s, self._start_t = await self._link.ready()
            gap_s = pace.ramp_s / len(running.craft)
            self._on_at = {i: started_s + i * gap_s if gap_s else 0 for i in self._share.craft}
            sending = asyncio.create_task(self._send(started_s))
            stopped = asyncio.create_task(self._obey())
            await asyncio.wait([sending, stopped], return_when=asyncio.FIRST_COMPLETED)
            if not sending.cancel():
                sending.result()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._drain(), pace.drain_s)
        await asyncio.sleep(0)  # The receipts of closed sensors.
        self._link.send({craft: adder.sums() for craft, adder in self._adders.items()})

    async def _obey(self) -> None:
        while (order := await self._link.receive()) is not None:
            if isinstance(order, list):
                self._held = set(order)
                for craft in self._share.craft:
                    self._note_idle(craft)
                continue
            for craft in order & self._sensors.keys():
                await self._sensors.pop(craft).close()

    async def _send(self, started_s: float) -> None:
        pace, progress = self._share.pace, self._share.progress
        for second in itertools.islice(itertools.count(), pace.seconds):
            if pace.real_time:
                load = pace.load_at(second)
                for part in range(load):
                    await self._send_second(started_s + second + part / load, 1 / load)
            else:
                await self._send_second(time.monotonic(), 0)
                await self._drain()
                while progress[self._share.index] - min(progress) > _MAX_LEAD_S:
                    await asyncio.sleep(0.005)

    async def _send_second(self, from_s: float, length_s: float) -> None:
        batches = await self._upcoming
        self._upcoming = self._fetch()
        for craft, batch in batches:
            due_s = await sleep_until(from_s + length_s * _phase(craft))
            rests = (self._share.progress[self._share.index] + craft) % self._share.pace.every_s
            on = craft in self._sensors and craft not in self._held and due_s >= self._on_at[craft]
            if on and not rests:
                self._submit(craft, batch, due_s)
        self._share.progress[self._share.index] += 1

    def _submit(self, craft: int, batch: Batch, due_s: float) -> None:
        columns = body_of(batch) | {"t": batch.t + self._start_t}
        if batch.watch:  # It stands for the scans that are left out too.
            columns["watch"]["t"] += self._start_t
            columns["watch"]["seconds"] *= self._share.pace.every_s
        if batch.track is not None:  # Other ids than an earlier run's, which craft still follow.
            columns["track"] = batch.track ^ int(self._start_t * 1000) & 0x7FFFFFFF
        tag = craft, self._share.progress[self._share.index]
        rows, submitted_s = len(batch), time.monotonic()

        def settled(receipt: asyncio.Future[Receipt]) -> None:
            times_s, refusals = (due_s, submitted_s, time.monotonic()), self._refusals.pop(tag, 0)
            self._link.send(Outcome(*tag, rows, *times_s, refusals, receipt.result()))
            self._adders[craft].add(batch, receipt.result())
            self._note_idle(craft)

        self._adders[craft].awaited += 1
        self._sensors[craft].submit(columns, tag).add_done_callback(settled)

    def _note_idle(self, craft: int) -> None:
        self._share.idle[craft] = craft in self._held and not self._adders[craft].awaited

    def _attempt(self, attempt: Attempt) -> None:
        if attempt.tag and attempt.reply.get("state") == "refused":
            self._refusals[attempt.tag] += 1
        if self._share.report_attempts:
            self._link.send(attempt)

    def _fetch(self) -> asyncio.Future[list[tuple[int, Batch]]]:
        return asyncio.get_running_loop().run_in_executor(None, self._vessels.recv)

    async def _drain(self) -> None:
        for sensor in list(self._sensors.values()):
            await sensor.drain()

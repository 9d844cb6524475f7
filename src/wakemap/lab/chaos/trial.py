"""A running fleet under recorded load, from the first batch until its craft agree."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Callable, Coroutine, Sequence
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from dataclasses import asdict, dataclass
from math import inf
from pathlib import Path
from random import Random
from typing import cast

import aiohttp
import numpy as np

from wakemap.area import Area
from wakemap.client import AsyncOperator, reflects, session
from wakemap.errors import WakemapError
from wakemap.fleet import Running
from wakemap.lab.air import area_for
from wakemap.lab.chaos import record
from wakemap.lab.chaos.checker import CONVERGENCE_S, FINAL_CALLS, PROGRESS_S
from wakemap.lab.chaos.readers import Readers, Reply
from wakemap.lab.chaos.witness import Witness
from wakemap.lab.chaos.writers import ExtraSensor, UnevenWorld
from wakemap.lab.oracle import AGREED_FOR_S, SETTLED_WITHIN_S, order_settling
from wakemap.lab.sim import Outcome, Pace, Simulation
from wakemap.lab.sums import Expected
from wakemap.lab.worker import background
from wakemap.lab.worlds import World, make_world

Work = Coroutine[None, None, None]
Spawn = Callable[[Work], asyncio.Task[None]]

_OPERATORS = 20
_SUSPECTS = 3
_MAPS_AT_ONCE = 16
_ROUNDS_OF_MAPS = 8
"""A larger fleet is asked in so many, or the last craft's turn would come too late."""
_LOST_AFTER_S = 10.0


@dataclass(frozen=True)
class Plan:
    craft: int = 30
    seed: int = 1
    world: str = "lanes"
    seconds: int = 30
    """Of a scenario that has a length: the long partition, the mix, or others' faults."""
    restarts: int = 100
    rounds: int = 2
    """How often the quarter that is off is replaced, over `seconds` each time."""
    range_km: float | None = None
    """With it, the craft have only radios."""
    loss: float = 0
    kbit: float | None = None
    """With it, the radios share one channel of this rate."""
    radio_kbit: float | None = None
    duty: float | None = None
    """These two are options of each craft."""

    @property
    def area(self) -> Area:
        return area_for(self.craft if self.range_km else max(self.craft, 30))

    def make_world(self, area: Area, docks: bool = False) -> World:
        """Without `docks` none lands, as for the sensors: a running craft is expected to save."""
        return make_world(self.world, self.seed, area, self.craft, **{} if docks else {"off": 0})


class Trial:
    """Craft are named by their position in `running.craft`."""

    def __init__(
        self,
        plan: Plan,
        witness: Witness,
        sim: Simulation,
        http: aiohttp.ClientSession,
        spawn: Spawn,
    ) -> None:
        self.plan, self.witness, self.sim, self.spawn = plan, witness, sim, spawn
        self.readers = Readers(witness, http, plan.seed)
        self.random = Random(plan.seed)
        size = len(witness.running.craft)
        self.living = self.random.sample(range(size), size)
        """In random order. The first few are watched most closely, so faults pick those."""
        self.resumes: Counter[int] = Counter()
        """How often each craft may have gone on without its learner's state."""
        self._lost = False
        self._held: Sequence[int] = ()
        self._http = http
        self._extras: list[tuple[int, ExtraSensor]] = []
        self._inputs: list[tuple[int, asyncio.Task[None]]] = []

    def begin(self) -> None:
        for number in range(min(_OPERATORS, len(self.living))):
            self.spawn(self.readers.operate(number))
        self.spawn(self.readers.haunt(self.living))
        for craft in self.living[:_SUSPECTS]:
            self.attend(craft)

    def attend(self, craft: int) -> None:
        """Gives a craft a visitor, a watcher and a stuttering sensor of its own."""
        self.spawn(self.readers.haunt([craft]))
        self.spawn(self.readers.watch(craft))
        self._inputs.append((craft, self.spawn(self._stutter(craft, self.extra_sensor(craft)))))

    def extra_sensor(self, craft: int) -> ExtraSensor:
        extra = ExtraSensor(self.witness, self._http, craft, self.plan.seed + len(self._extras))
        self._extras.append((craft, extra))
        return extra

    async def _stutter(self, craft: int, extra: ExtraSensor) -> None:
        random = Random(self.random.random())

        async def send() -> None:
            receipt = extra.send(valid=random.random() > 0.1)
            self.spawn(extra.repeat_soon(random.uniform(0, 0.005)))
            if (await receipt).state == "saved":
                await self.readers.visit(random.choice(self.living), save=receipt.result())

        while True:
            if craft not in self._held:
                self.spawn(send())
            await asyncio.sleep(random.uniform(0, 1))

    async def abandon(self, craft: Sequence[int]) -> None:
        """These craft are not coming back. What their sensors had in doubt stays so."""
        self.living[:] = [index for index in self.living if index not in craft]
        self.sim.silence(craft)
        for index, task in self._inputs:
            if index in craft:
                task.cancel()
        for index, extra in self._extras:
            if index in craft:
                await extra.sensor.close()

    def hold_inputs(self, craft: Sequence[int]) -> None:
        """Until the next call, these craft's sensors see nothing new."""
        self._held = list(craft)
        self.sim.hold(craft)

    async def pause_inputs(self, craft: Sequence[int]) -> None:
        """Holds them, and waits until the batches that were under way are settled."""

        async def settled() -> None:
            while not all(map(self.sim.is_idle, craft)) or any(
                extra.sensor.unsettled for index, extra in self._extras if index in craft
            ):
                await asyncio.sleep(0.05)

        self.hold_inputs(craft)
        try:
            await asyncio.wait_for(settled(), PROGRESS_S)
        except TimeoutError:
            self.witness.mark("failure", craft, "did not settle their batches in a pause")

    def stop_inputs(self) -> None:
        self.sim.stop()
        for _, task in self._inputs:
            task.cancel()

    async def patiently(self, work: Work, patience_s: float = PROGRESS_S) -> None:
        """Gives up in silence: the checker sees from the record what never happened."""
        with suppress(TimeoutError):
            await asyncio.wait_for(work, patience_s)

    async def write_off(self, may_be_lost: int) -> None:
        """After others' faults: abandons the retired craft, and up to so many that are silent."""
        latest: dict[int, Reply] = {}
        polling = self.spawn(self.readers.poll(self.living, latest.__setitem__))
        since_s = self.witness.clock()
        while True:
            await asyncio.sleep(0.2)
            names = {name for status in latest.values() for name in status["retired"]}
            retired = [c for c in self.living if self.witness.running.craft[c].name in names]
            silent = [c for c in self.living if c not in latest and c not in retired]
            patience_s = _LOST_AFTER_S if len(silent) <= may_be_lost else PROGRESS_S  # Some boot.
            if not silent or self.witness.clock() > since_s + patience_s:
                break
        polling.cancel()
        await self.abandon(retired)
        if 0 < len(silent) <= may_be_lost:
            self.witness.mark("lost", silent)
            self._lost = True
            await self.abandon(silent)

    async def settle(self) -> None:
        """Stops the inputs, waits until the craft agree, and asks each for its whole map."""
        self.stop_inputs()
        self.witness.mark("quiet", self.living)
        latest: dict[int, Reply] = {}
        polling = self.spawn(self.readers.poll(self.living, latest.__setitem__))
        await self.drain(PROGRESS_S)
        if self.plan.range_km:
            await self._order_settling(latest)
        await self.patiently(self.agree(latest), CONVERGENCE_S + PROGRESS_S)
        polling.cancel()
        await self.add_sums()

    async def add_sums(self) -> None:
        """Of the saved rows, once the sensors are drained."""
        await self.close()
        await asyncio.sleep(0)  # The receipts of closed sensors.
        sums = [*self.sim.sums.items(), *((craft, extra.sums) for craft, extra in self._extras)]
        expected = sum((its.expected(self.resumes[craft]) for craft, its in sums), Expected())
        self.witness.add(
            record.Sums({k: np.array(v).tolist() for k, v in asdict(expected).items()})
        )

    async def _order_settling(self, latest: dict[int, Reply]) -> None:
        """On radios settling may wait. But first the craft must show that they keep one digest."""
        until_s, running = self.witness.clock() + AGREED_FOR_S, self.witness.running
        while self.witness.clock() < until_s:
            await asyncio.sleep(0.2)
            if all(c in latest and not latest[c]["holding_back"] for c in self.living):
                return
        self.witness.mark("order", self.living)
        await order_settling(self._http, running, [running.craft[c] for c in self.living])

    async def drain(self, patience_s: float) -> None:
        """Until the stopped sensors have sent all that they hold."""
        extras = self.patiently(self._drain_extras(), patience_s)
        await asyncio.gather(asyncio.to_thread(self.sim.wait), extras)

    async def _drain_extras(self) -> None:
        for _, extra in self._extras:
            await extra.sensor.drain()

    async def agree(self, latest: dict[int, Reply]) -> None:
        """Until the `latest` statuses have one digest, and every craft's map has it too."""
        room = asyncio.Semaphore(max(_MAPS_AT_ONCE, len(self.living) // _ROUNDS_OF_MAPS))

        async def digest(craft: int, call: str) -> str | None:
            async with room:
                reply = await self.readers.visit(craft, call, timeout_s=30)
                return reply["digest"] if reply else None

        excused_s = self.witness.clock() + SETTLED_WITHIN_S if self._lost else inf
        while True:
            await asyncio.sleep(0.2)
            craft = self.living
            if self.witness.clock() < excused_s and any(
                not latest[c]["totals"] for c in craft if c in latest
            ):
                continue
            digests = {latest[c]["digest"] if c in latest else None for c in craft}
            if len(digests) == 1 and None not in digests and self.covers(latest[craft[0]]):
                asked = (digest(index, call) for call in FINAL_CALLS for index in craft)
                if set(await asyncio.gather(*asked)) == digests:
                    return

    def covers(self, status: Reply, saved: record.Version | None = None) -> bool:
        saved = self.witness.saved.copy() if saved is None else saved
        return all(reflects(status, stream, n) for stream, n in saved.items())

    async def close(self) -> None:
        for _, extra in self._extras:
            await extra.sensor.close()


async def _at_rest(http: aiohttp.ClientSession, running: Running) -> Reply:
    """A status that stays the same for a while, so that the run knows what is not its own."""
    operator = AsyncOperator(http, [craft.api for craft in running.craft], running.operator_key)
    status = await operator.status()
    for _ in range(10):
        await asyncio.sleep(2 if status["version"] else 0)
        before, status = status, await operator.status()
        if status["version"] == before["version"] and not status["holding_back"]:
            return dict(status)
    raise WakemapError("something else is writing to this fleet, so its counts cannot be checked")


@asynccontextmanager
async def recorded(running: Running, plan: Plan, pace: Pace, path: Path) -> AsyncIterator[Trial]:
    """The load runs within the block, which ends with `Trial.settle`."""

    def offered(outcome: Outcome) -> None:
        tag = outcome.craft, outcome.second
        witness.offer(tag, outcome.craft, outcome.rows, outcome.submitted_s)

    world = cast(World, UnevenWorld(plan.make_world(running.area)))
    async with AsyncExitStack() as stack:
        http = await stack.enter_async_context(session(running.ca))
        before = await _at_rest(http, running)
        witness = Witness(running, stack.enter_context(record.Recorder(path)))
        held = ("version", "measurements", "totals", "finished", "repeats")
        witness.add(record.Start(record.FORMAT, **{field: before[field] for field in held}))
        sim = stack.enter_context(Simulation(running, world, pace, offered, witness.write))
        await asyncio.to_thread(sim.start)
        trial = Trial(plan, witness, sim, http, await stack.enter_async_context(background()))
        stack.push_async_callback(trial.close)
        trial.begin()
        yield trial

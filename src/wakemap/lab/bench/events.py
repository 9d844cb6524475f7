"""What happens to the fleet during a benchmark: kills, recharging, movement and a partition."""

import asyncio
import time
from collections.abc import Callable, Coroutine, Iterator

import numpy as np

from wakemap.lab.air import Air
from wakemap.lab.bench.meters import host
from wakemap.lab.bench.plan import Plan
from wakemap.lab.launcher import LocalFleet
from wakemap.lab.network import PrivateNetwork
from wakemap.lab.sim import Simulation
from wakemap.lab.sorties import Sorties
from wakemap.lab.worker import sleep_until
from wakemap.lab.worlds import World
from wakemap.lab.worlds.flows import Ints


def halves(world: World) -> Ints:
    """0 for each craft of the west, 1 for the east."""
    ranks = world.sectors.centres[:, 0].argsort().argsort()
    return (ranks >= len(ranks) // 2).astype(int)


def part(network: PrivateNetwork | Air, fleet: LocalFleet, sides: Ints) -> None:
    hosts = list(map(host, fleet.running.craft))
    network.cut([(hosts[a], hosts[b]) for a, b in np.argwhere(sides[:, None] != sides).tolist()])


class Events:
    def __init__(
        self,
        plan: Plan,
        world: World,
        fleet: LocalFleet,
        network: PrivateNetwork | Air | None,
        sim: Simulation,
        say: Callable[[str], None],
    ) -> None:
        self._plan, self._world, self._fleet, self._network = plan, world, fleet, network
        self._sim, self._say = sim, say
        self.off: list[int] = []
        self.returns: list[tuple[int, float]] = []
        """Each craft that was started again, and when."""
        self.stranded: set[int] = set()
        """Those that at some time had fewer than two others in range, and could not save."""
        self.ended_s = 0.0
        """When the ending was complete, if there is one."""
        self.on_started: Callable[[], None] = lambda: None

    def planned(self, sorties: Sorties | None) -> Iterator[Coroutine[None, None, None]]:
        plan = self._plan
        if plan.kill:
            yield self._kill()
        if plan.off:
            yield self._recharge()
        if sorties and isinstance(self._network, Air):
            yield self._fly(self._network, sorties)
        elif plan.speed_m_s and isinstance(self._network, Air):
            yield self._move(self._network)
        if (plan.partition_s or plan.starts_parted) and self._network:
            yield self._part(self._network)
        if plan.ending or sorties:
            yield self._end()

    async def _until(self, at_s: float) -> float:
        return await sleep_until(self._sim.started_s + at_s)

    async def _stop(self, craft: list[int]) -> None:
        self.off.extend(craft)
        if isinstance(self._network, Air) and self._plan.off:
            self.stranded |= self._network.stranded([*{*range(self._plan.craft)} - {*self.off}])
        started = (i for i in craft if self._fleet.running.craft[i].pid)
        await asyncio.gather(*(asyncio.to_thread(self._fleet.kill, i) for i in started))

    async def _start(self, craft: list[int], at_s: float) -> None:
        now_s = await self._until(at_s)
        self.off[:] = [index for index in self.off if index not in craft]
        self.returns += [(index, now_s) for index in craft]
        await asyncio.gather(*(asyncio.to_thread(self._fleet.start, i) for i in craft))
        await asyncio.to_thread(self.on_started)

    async def _kill(self) -> None:
        plan = self._plan
        await self._until(plan.kill_s)
        await self._stop(plan.victims)
        self._say(f"Killed {len(plan.victims)} craft.")
        if plan.restart_after_s is None:
            self._sim.silence(plan.victims)
        else:
            await self._start(plan.victims, plan.kill_s + plan.restart_after_s)
            self._say("Restarted them.")

    async def _recharge(self) -> None:
        """A sensor is off with its craft."""
        first, later = self._plan.shifts
        await self._until(0 if self._plan.apart_s else self._plan.warm_up_s / 2)
        self._sim.hold(first)
        await self._stop(first)
        self._say(f"Switched {len(first)} craft off.")
        for at_s, leaving in later:
            await self._start(self.off[:1], at_s)
            self._sim.hold([*self.off, leaving])
            await self._stop([leaving])
        await self._until(self._plan.total_s)
        self._sim.silence(self.off)

    async def _end(self) -> None:
        """A heal is the partition's own. Craft out of touch gather, so that all can agree."""
        plan = self._plan
        await self._until(plan.total_s)
        if plan.ending == "landing":
            self._sim.silence(landing := plan.survivors[1 : 1 + plan.craft // 4])
            await self._stop(landing)
        elif plan.ending == "power-cut":
            await self._stop([craft for craft in range(plan.craft) if craft not in self.off])
        if plan.ending in ("power-cut", "return"):
            off = [*self.off]
            self.off.clear()
            await asyncio.to_thread(self._fleet.start_all, off)
        gathered = False
        if plan.flies and isinstance(self._network, Air):
            self._sim.silence(self.off)
            running = [craft for craft in range(plan.craft) if craft not in self.off]
            gathered = await asyncio.to_thread(self._network.gather, running)
        if plan.ending or gathered:
            self.ended_s = time.monotonic()

    async def _fly(self, air: Air, sorties: Sorties) -> None:
        """Each radio goes where the world has its craft. At its dock, a craft loses power."""
        for second, (places, on) in enumerate(zip(sorties.places, sorties.on, strict=True)):
            await self._until(second)
            await self._stop([i for i in np.flatnonzero(~on).tolist() if i not in self.off])
            await asyncio.to_thread(air.move, places)
            if leaving := [craft for craft in self.off if on[craft]]:
                await self._start(leaving, second)

    async def _move(self, air: Air) -> None:
        """Each craft heads for a random place in its sector, and then for another."""
        sectors, step_m = self._world.sectors, self._plan.speed_m_s
        rng = np.random.default_rng([self._plan.seed, 1])
        places, goals = air.places, sectors.scatter(rng)
        for second in range(self._plan.total_s):
            await self._until(second)
            away_m = np.linalg.norm(goals - places, axis=1)
            places = places + (goals - places) * (step_m / np.maximum(away_m, step_m))[:, None]
            for craft in np.flatnonzero(away_m <= step_m).tolist():
                goals[craft] = sectors.sample(craft, 4, rng)[0]
            await asyncio.to_thread(air.move, places)

    async def _part(self, network: PrivateNetwork | Air) -> None:
        if not self._plan.starts_parted:
            await self._until(self._plan.parted_s)
            await asyncio.to_thread(part, network, self._fleet, halves(self._world))
            self._say("The west has lost the east.")
        await self._until(self._plan.healed_s)
        await asyncio.to_thread(network.cut, [])
        self._say("They meet again.")

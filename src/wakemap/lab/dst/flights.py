"""A fleet's working life: a quarter is always off, with power cuts and lost disks on top.

Whenever a craft returns, another that is drawn at random loses its power. After each round of
that, the input pauses, and all running craft must agree within 30 s.
"""

from collections import Counter, deque
from math import dist, isqrt, pi, sqrt
from random import Random

from wakemap.lab.dst.answers import answer
from wakemap.lab.dst.checker import Violation
from wakemap.lab.dst.fleet import CONVERGE_S, Fleet
from wakemap.lab.dst.hosts import Host
from wakemap.lab.dst.world import InRange, Trace

_BATCH_EVERY_S = 5.0
_POWER_CUTS = 0.1
_LOST_DISKS = 0.3
"""The chances of each in a round."""


def sectors(size: int, neighbours: float, seed: int) -> InRange:
    """Each craft is somewhere in its own square. One far from the edge hears about so many."""
    random, side = Random(seed), isqrt(size - 1) + 1
    places = [(i % side + random.random(), i // side + random.random()) for i in range(size)]
    reach = sqrt((neighbours + 1) / pi)
    return lambda a, b: dist(places[a], places[b]) <= reach


class Flights:
    def __init__(
        self, size: int, off_s: float, seed: int, neighbours: int = 0, trace: Trace | None = None
    ) -> None:
        in_range = sectors(size, neighbours, seed) if neighbours else None
        self.fleet = fleet = Fleet(size, seed, trace, in_range)
        self.counts: Counter[str] = Counter()
        self._random, self._off_s = fleet.clock.random, off_s
        self._loaded = True
        self._doubted: Host | None = None
        """The last to lose its disk."""
        for host in fleet.hosts:
            self._load(host)
        fleet.clock.run(30)
        self._off = deque(self._random.sample(fleet.hosts, size // 4))
        for host in self._off:
            host.crash()

    def _load(self, host: Host) -> None:
        if self._loaded and host.craft:
            self.fleet.sensors[host.me].submit()
        self.fleet.clock.after(
            self._random.uniform(0, 2 * _BATCH_EVERY_S), lambda: self._load(host)
        )

    def _running(self) -> list[Host]:
        return [host for host in self.fleet.hosts if host.craft]

    def fly_a_round(self) -> None:
        """All that are off return. Raises Violation."""
        fleet, random = self.fleet, self._random
        if random.random() < _LOST_DISKS and self._may_lose_a_disk():
            self._doubted = random.choice(self._off)
            fleet.wipe(self._doubted)
            self.counts["lost disks"] += 1
        for _ in range(len(self._off)):
            fleet.clock.run(self._off_s / len(self._off))
            self._off.append(random.choice(self._running()))
            self._off[-1].crash()
            fleet.boot(self._off.popleft())
            self.counts["flights"] += 1
        if random.random() < _POWER_CUTS:
            self._cut_power()
        self._pause_input()

    def _may_lose_a_disk(self) -> bool:
        """Once the last has been made up for."""
        return not self._doubted or bool(self._doubted.craft and self._doubted.craft.ready)

    def _cut_power(self) -> None:
        """Another quarter stays off."""
        fleet = self.fleet
        self.counts["power cuts"] += 1
        self._off = deque(self._random.sample(fleet.hosts, len(self._off)))
        for host in fleet.hosts:
            host.crash()
        for host in fleet.hosts:
            if host not in self._off:
                fleet.boot(host)

    def _pause_input(self) -> None:
        self._loaded = False
        if not self.fleet.clock.run_until(lambda: not self._disagreements(), CONVERGE_S):
            raise Violation("no agreement in 30 s: " + "; ".join(self._disagreements()))
        self._loaded = True

    def _disagreements(self) -> list[str]:
        """Between craft in range of each other. The checker sees that each counts its own."""
        running = [(host, host.craft) for host in self.fleet.hosts if host.craft]
        near = self.fleet.network.in_range or (lambda a, b: True)
        faults = []
        for host, craft in running:
            others = [
                other for _, other in running if other is not craft and near(host.me, other.me)
            ]
            if others and not craft.ready and host is not self._doubted:
                faults.append(f"{host} waits for {craft.face.waiting_for()}")
            elif any(answer(other).digest != answer(craft).digest for other in others):
                faults.append(f"{host} differs from a neighbour")
        return faults

    def end(self) -> None:
        """All return. Every batch must be decided, and each saved one counted in full."""
        self._loaded = False
        for host in self._off:
            self.fleet.boot(host)
        self.fleet.settle(2 * CONVERGE_S, finely=True)

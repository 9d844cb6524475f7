"""Storms in which any number of craft are retired, at any moment, and no disk goes bad.

A retirement then costs no batch: `python -m wakemap.lab.dst.retirements FIRST LAST` tries seeds.
As the command allows, a retired craft is destroyed once a card shows that it has handed over.
"""

import os
import sys
from concurrent.futures import ProcessPoolExecutor

from wakemap.lab.dst.checker import Violation
from wakemap.lab.dst.fleet import CONVERGE_S
from wakemap.lab.dst.hosts import Host
from wakemap.lab.dst.storm import Storm
from wakemap.replication import HEIRS, HandedOver, owner

_SEEDS_OF_FLEETS = 3, 5, 6, 6, 12, 12, 13, 14
"""Modulo the kinds of fleet: those with craft to spare, on both kinds of link."""


class Retirements(Storm):
    def __init__(self, seed: int) -> None:
        super().__init__(15 * seed + _SEEDS_OF_FLEETS[seed % len(_SEEDS_OF_FLEETS)])

    def _rage(self, span_s: float) -> None:
        self._repeat(4.0, lambda: self._retire(self._random.choice(self.fleet.hosts)))
        self._repeat(0.5, self._sell)
        super()._rage(span_s)

    def _spend(self, craft: int, lasting: bool = False) -> bool:
        return False

    def _retire(self, host: Host) -> None:
        """With some of its keepers, which may be an island by then, and through any craft."""
        fleet, random = self.fleet, self._random
        streams = host.craft.replica.summaries.values() if host.craft else ()
        keepers = {k for s in streams if owner(s.key) == host.me for k in s.keepers}
        group = [host, *(o for o in fleet.serving if o.me in keepers and random.random() < 0.8)]
        staying = [other for other in fleet.serving if other not in group]
        if host in fleet.serving and len(staying) >= 3 and self._hear_each_other(staying):
            self.faults["retired"] += len(group)
            if random.random() < 0.5:
                ways = [(a, b) for a in group for b in staying]
                self._cut_for([([*ways, *((b, a) for a, b in ways)], 3 + 2 * self._span_s())])
            for leaving in group:
                fleet.retire(leaving.me, random.choice(fleet.hosts))

    def _hear_each_other(self, hosts: list[Host]) -> bool:
        """On a ring of radios, each must keep enough neighbours on both sides."""
        return self.fleet.network.in_range is None or len(hosts) >= len(self.fleet.sensors) - 3

    def _unsold(self) -> list[Host]:
        return [host for host in self.fleet.hosts if host not in self.fleet.serving]

    def _sell(self) -> bool:
        """Whether none is left."""
        running = [host.craft for host in self.fleet.serving if host.craft]
        notes = [note for craft in running for note in craft.members.notes(craft.me)]
        shown = [me for note in notes if isinstance(note, HandedOver) for me in note.crafts]
        for host in self._unsold():
            if shown.count(host.me) >= self._random.choice((1, HEIRS)):
                self.fleet.destroy(host)
        return not self._unsold()

    def _heal(self) -> None:
        fleet = self.fleet
        self._round += 1
        fleet.mend()
        for host in fleet.hosts:
            self._mend_disk(host)
            host.end_pause()
            host.crash()  # With the present seeds, and all that it holds only in memory gone.
            fleet.boot(host)
        fleet.announce_roster(self._random.choice(fleet.serving))
        if not self._clock.run_until(self._sell, CONVERGE_S):
            raise Violation(f"no hand-over in {CONVERGE_S:g} s by {self._unsold()}")
        super()._heal()


def attempt(seed: int) -> str | None:
    storm = Retirements(seed)
    try:
        storm.run()
    except Exception as error:
        return f"seed {seed}: at {storm.fleet.clock.now:.3f} s, {type(error).__name__}: {error}"
    return None


if __name__ == "__main__":
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        seeds = range(int(sys.argv[1]), int(sys.argv[2]) + 1)
        sys.exit("\n".join(filter(None, pool.map(attempt, seeds))) or None)

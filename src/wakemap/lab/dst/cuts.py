"""A fleet that is cut again and again. Each cut makes streams, and what they cost must level off.

A random third is cut off, and every craft saves on its own side. The next cut follows the heal
so soon that a stream can be absorbed only in that.
"""

from wakemap.lab.dst.checker import Violation
from wakemap.lab.dst.fleet import CONVERGE_S, Fleet
from wakemap.lab.dst.footprint import footprint_bytes
from wakemap.lab.dst.toy import CODEC
from wakemap.node.api.tokens import Tokens

_APART_S, _WHOLE_S = 1.5, 2.5


class Cuts:
    def __init__(self, size: int, seed: int, gone: int = 0) -> None:
        """`gone` craft are off throughout, and not retired: then no round is ever finished."""
        self.fleet = fleet = Fleet(size, seed)
        fleet.settle()
        fleet.clock.run(_WHOLE_S)
        self._running = fleet.hosts[gone:]
        for host in fleet.hosts[:gone]:
            host.crash()
        self._save()

    def _save(self) -> None:
        """A batch that a cut caught may stay pending, so each sensor goes on until one is saved."""
        clock, late = self.fleet.clock, [self.fleet.sensors[host.me] for host in self._running]
        for _ in range(int(CONVERGE_S)):
            saved = {sensor: len(sensor.saved_at) for sensor in late}
            for sensor in late:
                sensor.submit()
            clock.run(1)
            if not (late := [sensor for sensor in late if len(sensor.saved_at) == saved[sensor]]):
                return
        raise Violation(f"no fresh save at craft {[sensor.me for sensor in late]}")

    def cut(self) -> None:
        """Raises Violation."""
        fleet = self.fleet
        fleet.partition(fleet.clock.random.sample(self._running, len(self._running) // 3))
        fleet.clock.run(_APART_S)
        self._save()
        fleet.mend()
        fleet.clock.run(_WHOLE_S)

    def sizes(self) -> dict[str, int]:
        """Of all that streams cost, at one craft or the worst. Bodies grow here, unlike the
        model's, so only memory includes them."""
        self.fleet.settle()
        craft = self._running[0].craft
        if craft is None:
            raise Violation("a craft has died")
        live = {key: summary.n for key, summary in craft.replica.summaries.items() if summary.n}
        listed = sum(len(absorbed.listed) for absorbed in craft.replica.absorbed.values())
        return {
            "streams made": len(self.fleet.checker.streams),
            "in the version": len(live) + listed,
            "characters of token": len(Tokens(b"").token(live)),
            "slots": len(craft.replica.slots),
            "bytes of card": max(len(CODEC.whole(c).data) for c in craft.members.cards.values()),
            "records in a ledger": max(len(host.disk.records) for host in self._running),
            "kB of memory": footprint_bytes(craft) // 1000,
        }

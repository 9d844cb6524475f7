"""Days of 18 boots a craft, with a third off, one craft gone for good, and a daily partition.

A flight lasts only the few simulated seconds in which a craft writes a checkpoint and tidies up.
What the fleet keeps must level off, but for the pages that list the boots, and for the pieces that
await the craft that is gone.
"""

from collections import deque

from wakemap.lab.dst.answers import answer
from wakemap.lab.dst.checker import Violation
from wakemap.lab.dst.fleet import CONVERGE_S
from wakemap.lab.dst.footprint import footprint_bytes
from wakemap.lab.dst.tallies import tallying
from wakemap.lab.dst.toy import CODEC
from wakemap.replication import LIMITS, Limits

BOOTS_A_DAY = 18
_SHIFT_S = 2.5


class Year:
    def __init__(
        self, size: int, seed: int, window: int = CODEC.window, limits: Limits = LIMITS
    ) -> None:
        self.fleet = fleet = tallying(size + 1, seed, window, limits)
        fleet.seeds = size
        for host in fleet.hosts:
            host.checkpoint_every_s = 1.0
        fleet.save(*fleet.hosts, within_s=CONVERGE_S)
        fleet.settle()
        fleet.destroy(fleet.hosts[-1])  # It is never retired.
        self._turns = deque(fleet.hosts)
        """The first third are off."""

    def day(self) -> None:
        """Raises Violation."""
        fleet, turns, third = self.fleet, self._turns, len(self._turns) // 3
        parted_at = fleet.clock.random.randrange(3 * BOOTS_A_DAY)
        for shift in range(3 * BOOTS_A_DAY):
            turns.rotate(-third)
            flying = [*turns][third:]
            for host in [*turns][:third]:
                host.crash()
            for host in flying:
                fleet.boot(host)
                fleet.sensors[host.me].leave_feeds()
            if shift == parted_at:
                fleet.partition(side := fleet.clock.random.sample(flying, 3))
                fleet.save(*side, within_s=CONVERGE_S)
                fleet.mend()
            fleet.save(*flying[-third:], within_s=CONVERGE_S)
            fleet.clock.run(_SHIFT_S)

    def sizes(self) -> dict[str, int]:
        """Each at the craft where it is greatest, once all have been up together."""
        fleet = self.fleet
        for host in fleet.hosts:
            fleet.boot(host)
        fleet.settle()
        fleet.clock.run(2 * _SHIFT_S)
        crafts = [host.craft for host in fleet.hosts if host.craft]
        if len(crafts) < len(fleet.hosts):
            raise Violation("a craft has died")
        for host in fleet.hosts:
            host.write_checkpoint()
        disks = [host.disk for host in fleet.hosts]
        pages = [disk.cold("p").values() for disk in disks]
        ledgers = [{k: v for k, v in d.records.items() if "cold/" not in k} for d in disks]
        pieces = [disk.cold("ogh") for disk in disks]
        return {
            "entries in the version": max(len(answer(craft).version) for craft in crafts),
            "entries in a token": max(len(answer(craft).token) for craft in crafts),
            "records in a ledger": max(map(len, ledgers)),
            "bytes of ledger": max(sum(map(len, its.values())) for its in ledgers),
            "pieces": max(map(len, pieces)),
            "bytes of pages": max(sum(map(len, its)) for its in pages),
            "bytes of checkpoint": max(sum(len(w.data) for w in d.checkpoint) for d in disks),
            "bytes of memory": max(map(footprint_bytes, crafts)),
        }

"""One seed: every craft is lost, and restored from a copy of any age, or starts empty.

They start in any order, under the faults of a storm, and some only when it is over. Later, one may
be restored again from any copy, also one that is newer than all which the fleet began again from.
In some seeds all are then lost again, and the copies of both histories are mixed.
"""

from collections import Counter, defaultdict
from functools import partial

from wakemap.lab.dst import toy
from wakemap.lab.dst.checker import Call, Checker, Violation
from wakemap.lab.dst.hosts import Disk, Host, read_ledger
from wakemap.lab.dst.storm import Storm
from wakemap.lab.dst.world import Clock, Network
from wakemap.replication.craft import Craft
from wakemap.replication.saving.ledger import Ledger
from wakemap.replication.saving.writer import Outcome, State
from wakemap.replication.state.registers import Summary, Whole
from wakemap.replication.state.streams import owner


class RestoredChecker(Checker):
    """After the loss of every disk, history is whatever the copies hold. So it goes by batches."""

    def __init__(self, clock: Clock, network: Network, hosts: list[Host]) -> None:
        super().__init__(clock, network, hosts)
        self._restored = False
        self._owed: defaultdict[int, set[int]] = defaultdict(set)
        """By craft: the batches that were published in a copy, or have been saved since."""
        self._judged: dict[Host, tuple[Craft | None, int]] = {}

    def on_total_loss(self, copies: list[Disk]) -> None:
        self._restored = True
        self._owed.clear()
        for disk in copies:
            floors = filter(None, read_ledger(disk.records).floors.values())
            others = (its for its in map(toy.CODEC.read, _firsts(disk)) if isinstance(its, Summary))
            for summary in (*floors, *others):
                self._owed[owner(summary.key)].update(self._batches(summary))

    def forgive(self, craft: int) -> None:
        """Its batches in the copies need not be counted. Those saved from now on must be."""
        self._owed[craft].clear()

    def _batches(self, summary: Summary) -> list[int]:
        calls = toy.calls(summary.body) + toy.calls(summary.body, absorbed=True)
        return [self.calls[call].batch for call in calls]

    def _counted(self, craft: Craft, origin: int) -> Counter[int]:
        summaries = (s for key, s in craft.replica.summaries.items() if owner(key) == origin)
        return Counter(batch for summary in summaries for batch in self._batches(summary))

    def on_durable(self, host: Host, ledger: Ledger) -> None:
        if not self._restored:
            super().on_durable(host, ledger)

    def on_step(self, host: Host, craft: Craft) -> None:
        if not self._restored:
            super().on_step(host, craft)
            return
        origins = {*map(owner, craft.replica.advanced)}
        craft.replica.advanced.clear()
        for origin in origins:
            if twice := [b for b, times in self._counted(craft, origin).items() if times > 1]:
                raise Violation(f"doubled: {host} counts batches {twice[:5]} twice")
        state = craft if craft.ready else None, len(self._owed[host.me])
        news, self._judged[host] = host.me in origins or state != self._judged.get(host), state
        if news and craft.ready and (lacking := self._lacking(craft, host.me)):
            raise Violation(f"a read lacks own saved batches: {host}, {lacking[:5]}")

    def _lacking(self, craft: Craft, origin: int) -> list[int]:
        return sorted(self._owed[origin].difference(self._counted(craft, origin)))

    def on_outcome(self, host: Host, call: Call, outcome: Outcome) -> None:
        if not self._restored:
            super().on_outcome(host, call, outcome)
            return
        self._clock.log(f"{call} is {outcome.state}")
        call.outcome = outcome
        if outcome.state == State.SAVED:
            self._owed[host.me].add(call.batch)

    def missing(self, craft: Craft, finely: bool = False) -> list[str]:
        if not self._restored:
            return super().missing(craft, finely)
        return [f"craft {origin}" for origin in [*self._owed] if self._lacking(craft, origin)]


def _firsts(disk: Disk) -> list[Whole]:
    """A key's later records in a checkpoint are not registers."""
    return [*{whole.key: whole for whole in reversed(disk.checkpoint)}.values()]


class Restores(Storm):
    checker = RestoredChecker

    def run(self) -> None:
        random, fleet = self._random, self.fleet
        for _ in range(2):
            self._rage(random.uniform(8, 20))
            self._heal()
        first = {craft: [*copies] for craft, copies in self._backups.items()}
        for again in range(random.choice((1, 1, 2))):
            self._lose_all(first, mixed=bool(again))
            self._rage(random.uniform(5, 20))
            self._heal()
            if random.random() < 0.5:
                self._await_era()
            for host in random.sample(fleet.hosts, random.choice((1, 1, 2))):
                fleet.restore_files(host, random.choice(self._backups[host.me] or [Disk()]))
            self._rage(random.uniform(3, 10))
            self._heal()
        self._await_era()

    def _await_era(self) -> None:
        fleet = self.fleet

        def has_begun(host: Host) -> bool:
            era = host.disk.state.era
            return bool(era) and all(
                other.craft and other.craft.replica.absorbed[host.me].before >= era
                for other in fleet.hosts
            )

        for _ in range(20):
            if all(map(has_begun, fleet.hosts)):
                return
            fleet.save(*fleet.serving, within_s=10)
            self._clock.run(3)
        raise Violation("unbounded: the streams from before the restore are not finished")

    def _lose_all(self, first: dict[int, list[Disk]], mixed: bool) -> None:
        """`first` has the copies from before any loss."""
        random, fleet = self._random, self.fleet
        pools = [
            (self._backups if mixed and random.random() < 0.5 else first).get(host.me, [])
            for host in fleet.hosts
        ]
        copies = [random.choice([Disk(), *pool[:9], *pool[-9:]]) for pool in pools]
        for host, copy in zip(fleet.hosts, copies, strict=True):
            fleet.restore_files(host, copy)
            self._after(random.choice((1, 5, 30)) * random.random(), partial(fleet.boot, host))
        assert isinstance(fleet.checker, RestoredChecker)
        fleet.checker.on_total_loss([] if mixed else copies)
        for reader in self._readers:
            reader.token = {}
        for sensor in fleet.sensors:
            sensor.token = {}

    def _spend(self, craft: int, lasting: bool = False) -> bool:
        """No other disk goes bad."""
        return False

    def _add(self, _: Host) -> None:
        """A copy may be from before any craft that is added."""

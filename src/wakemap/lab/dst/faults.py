"""The random faults of a storm. Each strikes one craft, and most end by themselves."""

from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial
from itertools import combinations, permutations
from math import inf
from typing import get_args

from wakemap.lab.dst.fleet import Fleet
from wakemap.lab.dst.hosts import Disk, Host
from wakemap.lab.dst.world import CALM, Weather
from wakemap.replication import HEIRS, wire

RECHARGE_S = 15.0
_MAX_CRAFT = 9
_MAX_COPIES = 3


class Faults:
    def __init__(self, fleet: Fleet, most_bad_disks: float) -> None:
        self.fleet, self.most_bad_disks = fleet, most_bad_disks
        self.struck: Counter[str] = Counter()
        self.on_added: Callable[[Host], None] = lambda host: None
        self._clock, self._random = fleet.clock, fleet.clock.random
        self._backups: defaultdict[int, list[Disk]] = defaultdict(list)
        self._round = self._cuts = 0
        self._living_until = 0.0

    def draw(self, is_aged: bool = False) -> list[Callable[[Host], None]]:
        """Each seed has its own few kinds, so that rare pairs of them meet often."""
        kinds = [
            *(self.crash, self.crash_mid_step, self.power_cut, self.pause, self.move),
            *(self.partition, self.partition, self.flap, self.weather, self.disk_trouble),
            *(self.burst, self.censor, self.censor, self.recharge, self.model_trouble),
            *(self.retire, self.retire_an_island, self.add, self.move_folders),
        ]
        bad = [
            *(self.wipe, self.image, self.image, self.copy, self.clone, self.sink),
            *(self.restore_all, self.fork, self.fork, self.fork, self.damage),
        ]
        if is_aged:  # Many other faults would cut its long lives short.
            return [self.outlive] * 6 + self._random.sample(kinds + bad, 1)
        chosen = self._random.sample(kinds, self._random.randint(2, len(kinds)))
        return chosen + self._random.sample(bad, self._random.randint(1, 4))

    def end(self) -> None:
        """No more strike, and none that has struck ends by itself. Craft that are off stay so."""
        self._round += 1
        self.fleet.mend()
        for host in self.fleet.hosts:
            self._mend_disk(host)
            host.steps_to_live, host.fold_failures = inf, 0.0
            host.end_pause()

    def after(self, delay_s: float, event: Callable[[], object]) -> None:
        """`end` cancels it."""
        began = self._round
        self._clock.after(delay_s, lambda: began == self._round and event())

    def repeat(self, mean_gap_s: float, event: Callable[[], object]) -> None:
        def again() -> None:
            event()
            self.repeat(mean_gap_s, event)

        self.after(self._random.expovariate(1 / mean_gap_s), again)

    def _span_s(self) -> float:
        return self._random.choice((0.05, 0.5, 2.0, 6.0)) * self._random.uniform(0, 2)

    def back_up(self) -> None:
        host = self._random.choice(self.fleet.hosts)
        self._backups[host.me].append(self.fleet.backup(host))

    def crash(self, host: Host) -> None:
        host.crash()
        self.after(self._span_s(), partial(self.fleet.boot, host))

    def recharge(self, host: Host) -> None:
        """Off, or paused, for so long that all the others give it up."""
        span_s = RECHARGE_S + self._random.uniform(0, 6)
        if self._random.random() < 0.5:
            host.paused_until = self._clock.now + span_s
        else:
            host.crash()
            self.after(span_s, partial(self.fleet.boot, host))

    def crash_mid_step(self, host: Host) -> None:
        self.fleet.boot(host)
        host.steps_to_live = self._random.randint(1, 120)
        self.after(self._random.uniform(1, 4), partial(self.fleet.boot, host))

    def power_cut(self, _: Host) -> None:
        if self._random.random() < 0.4:
            for host in self.fleet.hosts:
                self.crash(host)

    def pause(self, host: Host) -> None:
        host.paused_until = max(host.paused_until, self._clock.now + self._span_s())
        self._clock.log(f"{host} is paused until {host.paused_until:.3f}")

    def move(self, host: Host) -> None:
        self.fleet.move(host)
        self.crash(host)

    def draw_cut(self, host: Host) -> list[tuple[Host, Host]]:
        random, hosts = self._random, self.fleet.hosts
        ways = list(permutations(hosts, 2))
        side = {other: random.randrange(2) for other in hosts}
        match random.choice(("sides", "island", "one way", "bridged", "graph", "scatter")):
            case "island":
                return self._around([host, *random.sample(hosts, random.randrange(3))])
            case "one way":
                return [(a, b) for a, b in ways if side[a] < side[b]]
            case "bridged":
                return [(a, b) for a, b in ways if side[a] != side[b] and host not in (a, b)]
            case "graph":
                order = random.sample(hosts, len(hosts))
                links = [{b, random.choice(order[:i])} for i, b in enumerate(order) if i]
                links += [{*pair} for pair in combinations(hosts, 2) if random.random() < 0.3]
                return [(a, b) for a, b in ways if {a, b} not in links]
            case "scatter":
                return [way for way in ways if random.random() < 0.3]
        return [(a, b) for a, b in ways if side[a] != side[b]]

    def partition(self, host: Host) -> None:
        self._cut_for([(self.draw_cut(host), 2 * self._span_s())])

    def flap(self, host: Host) -> None:
        cut, period_s = self.draw_cut(host), self._random.uniform(0.1, 1.5)
        self._cut_for([(cut, period_s), ([], period_s)] * 5)

    def _cut_for(self, plan: list[tuple[list[tuple[Host, Host]], float]]) -> None:
        self._cuts = mine = self._cuts + 1
        cut, span_s = plan[0] if plan else ([], inf)
        self.fleet.cut(cut)
        if plan:
            self.after(span_s, lambda: self._cut_for(plan[1:]) if mine == self._cuts else None)

    def weather(self, _: Host) -> None:
        choose = self._random.choice
        weather = Weather(
            delay_s=choose((0.001, 0.04, 0.2)),
            jitter_s=choose((0.002, 0.05, 0.5)),
            loss=choose((0.0, 0.02, 0.15, 0.5)),
            repeats=choose((0.0, 0.3)),
            stragglers=choose((0.0, 0.05, 0.3)),
        )
        weather = choose((weather, weather, CALM))
        self._clock.log(str(weather))
        self.fleet.network.set_weather(weather)

    def censor(self, host: Host) -> None:
        """Loses whole kinds of message, which holds open windows that otherwise last a moment."""
        random, network = self._random, self.fleet.network
        kinds = tuple(random.sample(get_args(wire.Message), random.randint(1, 5)))
        at = random.choice((None, host.address))

        def drops(source: str, target: str, message: wire.Message) -> bool:
            return isinstance(message, kinds) and at in (None, source, target)

        def end() -> None:
            if network.drops is drops:
                network.drops = None

        self._clock.log(f"losing {[kind.__name__ for kind in kinds]} at {at or 'all craft'}")
        network.drops = drops
        self.after(1 + self._span_s(), end)

    def disk_trouble(self, host: Host) -> None:
        host.disk_full = self._random.random() < 0.3
        host.fsync_s = self._random.choice((0.05, 0.4, 2.0))
        self._clock.log(f"{host} has a {'full' if host.disk_full else 'slow'} disk")
        self.after(2 * self._span_s(), partial(self._mend_disk, host))

    def _mend_disk(self, host: Host) -> None:
        host.disk_full, host.fsync_s = False, 0.002

    def model_trouble(self, host: Host) -> None:
        host.fold_failures = self._random.choice((0.0, 0.1, 0.5))

    def burst(self, host: Host) -> None:
        """A backlog, on one feed or on many."""
        sensor = self.fleet.sensors[host.me]
        if not sensor.undecided:
            sensor.parallel_feeds, sensor.in_flight = self._random.choice(
                ((70, 1), (1, 32), (3, 8))
            )
            for _ in range(90):
                sensor.submit()

    def _may_spoil(self, disks: int = 1) -> bool:
        return self.fleet.checker.bad_disks + disks <= self.most_bad_disks

    def _old_disk(self, host: Host) -> Disk:
        """Any copy ever taken, so also one from a history that an earlier restore abandoned."""
        backups = self._backups[host.me]
        backups.append(self.fleet.backup(host))
        return self._random.choice(backups[self._random.choice((0, -3)) :])

    def wipe(self, host: Host) -> None:
        if self._may_spoil():
            self._old_disk(host)
            self.fleet.wipe(host)
            self.crash(host)

    def image(self, host: Host) -> None:
        if self._may_spoil():
            self.fleet.restore(host, self._old_disk(host))
            self.crash(host)

    def copy(self, host: Host) -> None:
        if self._may_spoil():
            self.fleet.restore_files(host, self._old_disk(host))
            self.crash(host)

    def damage(self, host: Host) -> None:
        """Its ledger or its checkpoint is gone, or is of another age than the other."""
        if self._may_spoil():
            other = self._random.choice((Disk(), self._old_disk(host)))
            ledger, rest = self._random.sample((host.disk, other), 2)
            self.fleet.restore_files(host, Disk(dict(ledger.records), rest.checkpoint))
            self.crash(host)

    def fork(self, host: Host) -> None:
        """It saves on an island, forgets that, and goes on elsewhere. Its witnesses may go off."""
        fleet, random = self.fleet, self._random
        island = [*dict.fromkeys(o for o in random.sample(fleet.hosts, 3) if o is not host)]
        past, span_s = fleet.backup(host), random.uniform(1, 5)

        def forget() -> None:
            forgetful = [
                its for its in (host, *island[: random.randrange(3)]) if its in fleet.hosts
            ]
            if self._may_spoil(len(forgetful)) and host in forgetful:
                random.choice((fleet.restore, fleet.restore_files))(host, past)
                fleet.boot(host)
                for other in forgetful[1:]:
                    random.choice((self.wipe, self.image))(other)
            if island[-1] in fleet.hosts:
                random.choice((self.recharge, self.retire, self.pause))(island[-1])

        self._cut_for([(self._around([host, *island]), span_s), (self._around(island), 2 * span_s)])
        self.after(span_s, forget)
        for _ in range(6):
            self.after(random.uniform(0, 3 * span_s), fleet.sensors[host.me].submit)

    def outlive(self, host: Host) -> None:
        """It saves on many feeds, perhaps on an island, loses its disk, and does the same again
        before its keepers are back. With small caps, each of those stands for years."""
        fleet, random = self.fleet, self._random
        keepers = [other for other in random.sample(fleet.hosts, 3) if other is not host][:2]
        sensor, span_s = fleet.sensors[host.me], random.uniform(4, 8)
        if self._clock.now < self._living_until:
            return
        self._living_until = self._clock.now + 3 * span_s

        def live() -> None:
            sensor.parallel_feeds, sensor.in_flight, sensor.feed_churn = 2, 1, 1.0
            for _ in range(random.choice((2, 60, 60))):
                sensor.submit()

        def lose() -> None:
            if host in fleet.hosts:
                self.wipe(host)
                fleet.boot(host)
                live()

        first = self._around([host, *keepers])
        if random.random() < 0.5:
            first = [way for way in first if host in way]
        self._cut_for([(first, span_s), (self._around(keepers), 2 * span_s)])
        live()
        self.after(span_s, lose)

    def _around(self, island: list[Host]) -> list[tuple[Host, Host]]:
        ways = permutations(self.fleet.hosts, 2)
        return [(a, b) for a, b in ways if (a in island) != (b in island)]

    def restore_all(self, _: Host) -> None:
        """From copies of mixed ages. A few were only off, and turn up later as they were."""
        random, hosts = self._random, self.fleet.hosts
        if self._may_spoil(len(hosts)) and random.random() < 0.5:
            ways = random.choice(([self.copy], [self.image], [self.copy, self.image, self.wipe]))
            for host in hosts:
                (random.choice(ways) if random.random() < 0.85 else self.recharge)(host)

    def move_folders(self, host: Host) -> None:
        hosts = self.fleet.hosts
        for moved in (host, *self._random.sample(hosts, self._random.choice((0, 2, len(hosts))))):
            self.fleet.move_folder(moved)
            self.crash(moved)

    def clone(self, host: Host) -> None:
        if self._may_spoil() and sum(o.me == host.me for o in self.fleet.hosts) < _MAX_COPIES:
            self.fleet.clone(host, self._old_disk(host))

    def _may_spare(self, leaving: list[Host]) -> bool:
        """On a ring of radios, each that stays must keep neighbours on both sides."""
        fleet = self.fleet
        staying = {host.me for host in fleet.serving} - {host.me for host in leaving}
        on_a_ring = fleet.network.in_range and len(fleet.sensors) > _MAX_CRAFT
        least = len(fleet.sensors) - 3 if on_a_ring else 3
        return len(staying) >= least and all(host in fleet.serving for host in leaving)

    def retire(self, host: Host) -> None:
        """It may be off, and hear of it much later."""
        if self._may_spare([host]):
            if self._random.random() < 0.5:
                self.recharge(host)
            self._retire(host, self._random.choice(self.fleet.hosts))

    def _retire(self, host: Host, told: Host, is_stolen: bool = False) -> None:
        self.fleet.retire(host.me, told, is_stolen)
        if self._random.random() < 0.5:
            self.fleet.sensors[host.me].stand_in = self._random.choice(self.fleet.serving)

    def retire_an_island(self, host: Host) -> None:
        """Which goes on saving."""
        fleet, random = self.fleet, self._random
        island = [*dict.fromkeys((host, *random.sample(fleet.serving, random.randint(1, 3))))]
        if self._may_spare(island):
            self._cut_for([(self._around(island), 3 + 2 * self._span_s())])
            for leaving in island:
                self._retire(leaving, random.choice(fleet.serving))

    def sink(self, host: Host) -> None:
        """Or it is stolen, and runs on."""
        fleet, random = self.fleet, self._random
        if self._may_spoil() and self._may_spare([host]):
            is_stolen = random.random() < 0.5
            if not is_stolen:
                fleet.destroy(host)
            self._retire(host, random.choice(fleet.serving), is_stolen)

    def sell(self) -> None:
        """As `wakemap retire` allows: once a craft has handed over."""
        for host in self.fleet.hosts[:]:
            is_alone = sum(other.me == host.me for other in self.fleet.hosts) == 1
            if host not in self.fleet.serving and is_alone and self.fleet.heirs(host) >= HEIRS:
                self.fleet.sell(host)

    def add(self, _: Host) -> None:
        if len(self.fleet.roster.names) < _MAX_CRAFT and self._random.random() < 0.5:
            self.on_added(self.fleet.add())

"""A simulated fleet, and all that can be done to it. Scenarios and storms are written on this."""

from collections.abc import Collection, Iterable
from dataclasses import replace
from itertools import count, permutations

from msgspec import UNSET, structs

from wakemap.lab.dst import toy
from wakemap.lab.dst.answers import answer
from wakemap.lab.dst.checker import Checker, Stall, Violation
from wakemap.lab.dst.clients import NoSensor, Sensor
from wakemap.lab.dst.hosts import Disk, Host
from wakemap.lab.dst.world import CALM, Clock, InRange, Network, Trace
from wakemap.replication import LIMITS, Codec, Craft, HandedOver, Limits, Settings, provisioned
from wakemap.roster import FORMAT, Roster, default_name

CONVERGE_S = 30.0


class Fleet:
    def __init__(
        self,
        size: int,
        seed: int = 0,
        trace: Trace | None = None,
        in_range: InRange | None = None,
        checker: type[Checker] = Checker,
        kind: type[Host] = Host,
        codec: Codec = toy.CODEC,
        limits: Limits = LIMITS,
        stations: int = 0,
        fleets_format: int = FORMAT,
    ) -> None:
        """The last so many of `size` are `stations`."""
        self._kind, self._codec, self.limits = kind, codec, limits
        self.seeds = 3
        """How many addresses a craft is started with."""
        self.clock = Clock(seed, trace)
        self.network = Network(self.clock, in_range)
        self.hosts: list[Host] = []
        """Every machine, second copies and retired craft included."""
        self.checker = checker(self.clock, self.network, self.hosts)
        self.sensors: list[Sensor] = []
        self.batches = count()
        self.checker.stations = shore = frozenset(range(size - stations, size))
        names = tuple(map(default_name, range(size)))
        self.roster = Roster(1, names, shore=shore or UNSET, format=fleets_format)
        self._addresses = (f"10.0.0.{i}:1" for i in count())
        for craft in range(size):
            self._provision(craft)
        for host in self.hosts:
            self.boot(host)

    @property
    def serving(self) -> list[Host]:
        return [host for host in self.hosts if host.me not in self.roster.retired]

    def is_craft(self, host: Host) -> bool:
        """A station's disk is no bad one, whatever becomes of it."""
        return host.me not in self.roster.stations

    def _new_host(self, settings: Settings, disk: Disk) -> Host:
        host = self._kind(
            settings, disk, self._codec, self.clock, self.network, self.checker, self.limits
        )
        self.hosts.append(host)
        return host

    def _provision(self, craft: int) -> Host:
        sensor = NoSensor if craft in self.roster.stations else Sensor
        self.sensors.append(sensor(craft, self.clock, self.checker, self.hosts, self.batches))
        settings = Settings(craft, next(self._addresses), craft, toy.sign_roster(self.roster))
        on_air = self.network.in_range is not None
        settings = replace(settings, short_range=on_air, direct=not on_air)
        return self._new_host(settings, Disk(provisioned()))

    def boot(self, host: Host) -> None:
        """Starts it unless it runs, with the present addresses of the next few craft as seeds."""
        if host.craft is None and host in self.hosts:
            others = sorted(self.serving, key=lambda other: (other.me <= host.me, other.me))
            seeds = [o.address for o in others if o.me != host.me and o.settings.direct][
                : self.seeds
            ]
            host.settings = replace(host.settings, seeds=seeds)
            host.boot()
            self.sensors[host.me].on_boot()

    def is_lost(self, host: Host) -> bool:
        """It and the rest hold no address of each other. Only a start with other seeds helps."""

        def knows(a: Host, b: Host) -> bool:
            return a.craft is not None and (
                b.address in a.settings.seeds or a.craft.peers.address(b.me) == b.address
            )

        def is_beckoned() -> bool:
            cards = [
                other.craft.members.cards.get(host.me) for other in self.serving if other.craft
            ]
            is_known = {card and card.presence.address for card in cards} == {host.address}
            return is_known and host.me in self.roster.handing_over

        def has_leads(craft: Craft) -> bool:
            """A retired craft gets no more cards, so all that it has may be outdated."""
            cards = craft.members.cards
            if craft.face.retired:
                addresses = {card.presence.address for card in cards.values()}
                return any(other.address in addresses for other in self.serving) or is_beckoned()
            return bool(cards.keys() - {host.me})

        others = (other for other in self.serving if other.me != host.me)
        return (
            host.craft is not None
            and not host.settings.short_range
            and not any(other.address in host.settings.seeds for other in self.serving)
            and not has_leads(host.craft)
            and not any(knows(host, other) or knows(other, host) for other in others)
        )

    def restart(self, host: Host) -> None:
        host.crash()
        self.boot(host)

    def backup(self, host: Host) -> Disk:
        return host.disk.copy()

    def restore(self, host: Host, backup: Disk) -> None:
        """An image of the device, which the craft cannot tell. Leaves it stopped."""
        host.crash()
        kind = "a copy" if backup.copied else "an image" if backup.records else "an empty disk"
        self.clock.log(f"{host} gets {kind}")
        self.checker.bad_disks += self.is_craft(host)
        if backup.records and not backup.copied:
            self.checker.rolled_back.add(host.me)
        host.disk = backup.copy()

    def restore_files(self, host: Host, backup: Disk) -> None:
        """As `restore`, but the craft can tell, so no read of it is excused."""
        self.restore(host, replace(backup, copied=True))

    def move_folder(self, host: Host) -> None:
        """To another file system, which makes it a copy, but no bad disk. Leaves it stopped."""
        host.crash()
        self.clock.log(f"{host} has its folder moved")
        host.disk = replace(host.disk.copy(), copied=True)

    def wipe(self, host: Host) -> None:
        self.restore(host, Disk())

    def move(self, host: Host) -> None:
        """Leaves the craft stopped."""
        host.crash()
        host.settings = replace(host.settings, address=next(self._addresses))

    def clone(self, host: Host, backup: Disk) -> Host:
        """Starts a second copy of a craft, at another address."""
        settings = replace(host.settings, address=next(self._addresses))
        copy = self._new_host(settings, backup.copy())
        self.checker.bad_disks += self.is_craft(host)
        self.checker.rolled_back.add(host.me)
        self.clock.log(f"{copy} is a second copy")
        self.boot(copy)
        return copy

    def destroy(self, host: Host) -> None:
        """Its disk counts as bad, unless it already does, as a second copy or by a theft."""
        twice = any(other.me == host.me and other is not host for other in self.hosts)
        self.checker.bad_disks += self.is_craft(host) and not (
            twice or self.roster.shuts_out(host.me)
        )
        self.sell(host)

    def sell(self, host: Host) -> None:
        """As may be done with a craft that has handed over."""
        host.crash()
        self.clock.log(f"{host} is gone for good")
        self.hosts.remove(host)

    def heirs(self, host: Host) -> int:
        """How many craft show that it has handed over to them."""
        notes = (n for o in self.serving if o.craft for n in o.craft.members.notes(o.me))
        return sum(isinstance(note, HandedOver) and host.me in note.crafts for note in notes)

    def add(self, is_station: bool = False) -> Host:
        craft = len(self.roster.names)
        names = (*self.roster.names, default_name(craft))
        self.checker.stations = shore = self.roster.stations.union([craft] * is_station)
        founders = self.roster.founders or craft
        self._change_roster(names=names, founders=founders, shore=shore or UNSET)
        host = self._provision(craft)
        self.boot(host)
        return host

    def retire(self, craft: int, told: Host, stolen: bool = False) -> None:
        self.clock.log(f"craft {craft} is retired, through {told}")
        crafts = {craft} - self.roster.stations
        self.checker.retired |= crafts
        self.checker.bad_disks += stolen and any(host.me in crafts for host in self.hosts)
        handing_over = self.roster.handing_over - crafts | (set() if stolen else crafts)
        lost = self.roster.stolen.union(crafts if stolen else ())
        retired = self.roster.retired | {craft}
        self._change_roster(retired=retired, handing_over=handing_over, stolen=lost)
        self.announce_roster(told)

    def discard(self, craft: int) -> None:
        """Tells nobody."""
        generations = {self.roster.name(craft): self.roster.generation(craft) + 1}
        self._change_roster(discards=(self.roster.discards or {}) | generations)

    def _change_roster(self, **changes: object) -> None:
        self.roster = structs.replace(self.roster, version=self.roster.version + 1, **changes)

    def announce_roster(self, told: Host) -> None:
        signed = toy.sign_roster(self.roster)
        told.step(lambda craft: craft.offer_roster(signed))

    def cut(self, ways: Iterable[tuple[Host, Host]]) -> None:
        """Replaces any earlier cut. Each pair is a sender and a receiver that it cannot reach."""
        cut = [(a.address, b.address) for a, b in ways]
        if cut:
            self.clock.log("cut " + " ".join(f"{a[7:-2]}>{b[7:-2]}" for a, b in cut))
        self.network.set_cut(set(cut))

    def partition(self, *sides: Collection[Host]) -> None:
        """Those on no side form one more."""
        side = {host: i for i, hosts in enumerate(sides) for host in hosts}
        self.cut((a, b) for a, b in permutations(self.hosts, 2) if side.get(a) != side.get(b))

    def mend(self) -> None:
        self.clock.log("the network is whole and calm")
        self.cut(())
        self.network.set_weather(CALM)
        self.network.drops = None

    def disagreements(self, hosts: Collection[Host]) -> list[str]:
        """The batches that wait at these, and the differences between those that answer."""
        faults = [
            f"{host} has not decided batches {undecided[:5]}"
            for host in hosts
            if (undecided := [*self.sensors[host.me].undecided])
        ]
        ready = [(h, answer(h.craft).digest) for h in hosts if h.craft and h.craft.ready]
        return faults + [
            f"{h} differs from {ready[0][0]}" for h, its in ready if its != ready[0][1]
        ]

    def unsettled(self, finely: bool = False, refusing: Collection[Host] = ()) -> list[str]:
        """What keeps the running craft that are not retired from being whole, idle and alike.
        Those that are `refusing` need answer no read, but must count what is owed."""
        running = [(host, host.craft) for host in self.serving if host.craft]
        heard = [host for host in self.hosts if host.craft and not self.roster.shuts_out(host.me)]
        faults = self.disagreements([host for host, _ in running])
        for host, craft in running:
            if not craft.ready and host not in refusing:
                faults.append(f"{host} waits for {craft.face.waiting_for()}")
            elif not faults and (lack := self.checker.shortfall(answer(craft), heard, finely)):
                faults.append(f"{lack}, at {host}")
        return faults

    def settle(self, within_s: float = CONVERGE_S, finely: bool = False) -> None:
        """`finely` also awaits all that the streams held back. On radios that takes an order."""
        if finely and self.network.in_range:
            self.settle(within_s)
            next(host for host in self.serving if host.craft).step(Craft.settle)
        if not self.clock.run_until(lambda: not self.unsettled(finely), within_s):
            raise Stall(f"no progress in {within_s:g} s: " + "; ".join(self.unsettled(finely)))

    def save(self, *hosts: Host, within_s: float = 3.0) -> None:
        """Has one fresh batch saved at each craft."""
        sensors = [self.sensors[host.me] for host in hosts if self.is_craft(host)]
        fresh = [(sensor, sensor.submit()) for sensor in sensors]

        def late() -> list[int]:
            return [sensor.me for sensor, batch in fresh if batch not in sensor.saved_at]

        if not self.clock.run_until(lambda: not late(), within_s):
            raise Violation(f"no fresh save in {within_s:g} s at craft {late()}")

"""The verbs of a storm's plan. Each is a method here, and none draws anything but its load.

A plan numbers its machines and backups. A step is passed over if its machine has been sold, or if
an earlier step that would have made its machine or backup has been dropped from the plan.
"""

from collections.abc import Callable
from functools import wraps
from math import inf
from typing import Any

from wakemap.lab.dst.clients import Reader
from wakemap.lab.dst.fleet import Fleet
from wakemap.lab.dst.hosts import Disk, Host
from wakemap.lab.dst.operators import Operators
from wakemap.lab.dst.world import Weather
from wakemap.replication import HEIRS, MOST_IN_FLIGHT, wire

_Verb = Callable[..., None]


def _at_a_machine(verb: _Verb) -> _Verb:
    @wraps(verb)
    def at_its_host(faults: "Faults", machine: int, *args: Any) -> None:
        if (host := faults.machines.get(machine)) in faults.fleet.hosts:
            verb(faults, host, *args)

    return at_its_host


class Faults:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet, self.machines = fleet, dict(enumerate(fleet.hosts))
        self.readers = [Reader(fleet.checker) for _ in range(3)]
        self._clock, self.operators = fleet.clock, Operators(fleet)
        self._backups: dict[int | None, Disk] = {None: Disk()}
        self._round = 0

    def calm(self) -> None:
        """The load ends, and so do all faults. Craft that are off stay so."""
        self._round += 1
        self.fleet.mend()
        for machine in self.machines:
            self.mend_disk(machine)
        for host in self.fleet.hosts:
            host.steps_to_live, host.fold_failures = inf, 0.0
            host.end_pause()
        for sensor in self.fleet.sensors:
            sensor.mishaps = 0.0
            if self.fleet.network.in_range:  # A backlog takes a beat for each save.
                sensor.in_flight = MOST_IN_FLIGHT

    # Clients.

    def _repeat(self, name: str, mean_gap_s: float, event: Callable[[], object]) -> None:
        """Until the next calm."""
        began = self._round

        def again() -> None:
            if began == self._round:
                event()
                self._repeat(name, mean_gap_s, event)

        self._clock.after(self._clock.generator(name, began).expovariate(1 / mean_gap_s), again)

    @_at_a_machine
    def load(self, host: Host, mean_gap_s: float, habits: dict[str, Any]) -> None:
        sensor = self.fleet.sensors[host.me]
        vars(sensor).update(habits)
        self._repeat(f"load {host.me}", mean_gap_s, sensor.submit)

    def read(self, mean_gap_s: float) -> None:
        random = self._clock.generator("readers")

        def once() -> None:
            reader = random.choice(self.readers)
            if random.random() < 0.1:
                reader.token, reader.due = random.choice(self.fleet.sensors).receipt
            reader.read(random.choice(self.fleet.hosts))

        self._repeat("reads", mean_gap_s, once)

    def name(self, mean_gap_s: float) -> None:
        self._repeat("names", mean_gap_s, self.operators.name_any)

    def submit(self, machine: int, batches: int = 1) -> None:
        """A sensor outlasts its craft's machine."""
        for _ in range(batches if machine in self.machines else 0):
            self.fleet.sensors[self.machines[machine].me].submit()

    @_at_a_machine
    def burst(self, host: Host, feeds: int, in_flight: int) -> None:
        """A backlog, unless the sensor has one."""
        if not (sensor := self.fleet.sensors[host.me]).undecided:
            sensor.parallel_feeds, sensor.in_flight = feeds, in_flight
            for _ in range(90):
                sensor.submit()

    @_at_a_machine
    def churn(self, host: Host, batches: int) -> None:
        """Each on a feed of its own."""
        sensor = self.fleet.sensors[host.me]
        sensor.parallel_feeds, sensor.in_flight, sensor.feed_churn = 2, 1, 1.0
        for _ in range(batches):
            sensor.submit()

    # Processes.

    @_at_a_machine
    def boot(self, host: Host) -> None:
        self.fleet.boot(host)

    @_at_a_machine
    def crash(self, host: Host) -> None:
        host.crash()

    @_at_a_machine
    def crash_in_step(self, host: Host, steps: int) -> None:
        self.fleet.boot(host)
        host.steps_to_live = steps

    @_at_a_machine
    def pause(self, host: Host, span_s: float) -> None:
        host.paused_until = max(host.paused_until, self._clock.now + span_s)

    @_at_a_machine
    def fail_folds(self, host: Host, share: float) -> None:
        host.fold_failures = share

    # The network.

    @_at_a_machine
    def move(self, host: Host) -> None:
        self.fleet.move(host)

    def cut(self, ways: list[list[int]]) -> None:
        """Each is a sender and a receiver. It replaces any earlier cut."""
        at = self.machines
        self.fleet.cut((at[a], at[b]) for a, b in ways if a in at and b in at)

    def isolate(self, island: list[int]) -> None:
        self.fleet.partition([host for its, host in self.machines.items() if its in island])

    def weather(self, weather: dict[str, Any]) -> None:
        self.fleet.network.set_weather(Weather(**weather))

    def censor(self, kinds: list[str], machine: int | None = None) -> None:
        """Loses these kinds of message, to and from one machine or all."""
        at = None if machine not in self.machines else self.machines[machine].address

        def drops(source: str, target: str, message: wire.Message) -> bool:
            return type(message).__name__ in kinds and at in (None, source, target)

        self.fleet.network.drops = drops if kinds else None

    # Disks. A craft whose disk is replaced is left stopped.

    @_at_a_machine
    def checkpoint_every(self, host: Host, period_s: float) -> None:
        host.checkpoint_every_s = period_s

    @_at_a_machine
    def slow_disk(self, host: Host, fsync_s: float, is_full: bool) -> None:
        host.fsync_s, host.disk_full = fsync_s, is_full

    def mend_disk(self, machine: int) -> None:
        self.slow_disk(machine, 0.002, False)

    @_at_a_machine
    def back_up(self, host: Host, backup: int) -> None:
        self._backups[backup] = self.fleet.backup(host)

    @_at_a_machine
    def wipe(self, host: Host) -> None:
        self.fleet.wipe(host)

    @_at_a_machine
    def restore_image(self, host: Host, backup: int) -> None:
        if disk := self._backups.get(backup):
            self.fleet.restore(host, disk)

    @_at_a_machine
    def restore_files(self, host: Host, backup: int) -> None:
        if disk := self._backups.get(backup):
            self.fleet.restore_files(host, disk)

    @_at_a_machine
    def damage(self, host: Host, backup: int | None, part: str) -> None:
        """Only its ledger or its checkpoint comes from the backup. With none, that part is lost."""
        if disk := self._backups.get(backup):
            ledger, rest = (disk, host.disk) if part == "ledger" else (host.disk, disk)
            self.fleet.restore_files(host, Disk(dict(ledger.records), rest.checkpoint))

    @_at_a_machine
    def move_folder(self, host: Host) -> None:
        self.fleet.move_folder(host)

    @_at_a_machine
    def clone(self, host: Host, backup: int, machine: int) -> None:
        if disk := self._backups.get(backup):
            self.machines[machine] = self.fleet.clone(host, disk)

    # The roster.

    def add(self, machine: int) -> None:
        self.machines[machine] = self.fleet.add()

    def _retire(self, host: Host, told: int, stand_in: int | None, is_stolen: bool) -> None:
        self.fleet.retire(host.me, self.machines.get(told, host), is_stolen)
        if stand_in in self.machines:
            self.fleet.sensors[host.me].stand_in = self.machines[stand_in]

    @_at_a_machine
    def retire(self, host: Host, told: int, stand_in: int | None) -> None:
        """Its sensor may also ask the stand-in about its calls."""
        self._retire(host, told, stand_in, False)

    @_at_a_machine
    def steal(self, host: Host, told: int, stand_in: int | None) -> None:
        self._retire(host, told, stand_in, True)

    @_at_a_machine
    def sink(self, host: Host, told: int, stand_in: int | None) -> None:
        self.fleet.destroy(host)
        self._retire(host, told, stand_in, False)

    def sell(self) -> None:
        """As `wakemap retire` allows: once a craft has handed over."""
        for host in self.fleet.hosts[:]:
            is_alone = sum(other.me == host.me for other in self.fleet.hosts) == 1
            if host not in self.fleet.serving and is_alone and self.fleet.heirs(host) >= HEIRS:
                self.fleet.sell(host)

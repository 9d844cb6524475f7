"""One machine: a disk that outlives crashes, and the process that drives a `Craft` on it."""

from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import filterfalse
from math import inf
from random import Random
from typing import Protocol

from wakemap.lab.dst.toy import CODEC
from wakemap.lab.dst.world import Clock, Network
from wakemap.replication.craft import Craft, Settings
from wakemap.replication.effects import Effects, Fold, Folded
from wakemap.replication.saving.ledger import Ledger, Standing
from wakemap.replication.state.registers import Whole
from wakemap.replication.wire import ON_AIR

_MAX_HELD_EVENTS = 256
_RETRY_COMMIT_S = 0.25


def read_ledger(records: dict[str, bytes]) -> Ledger:
    return Ledger(records, Effects(0.0, Random(0)), CODEC)


def _family(key: str) -> str:
    """A summary's record, for the batches that follow it too."""
    return "/".join(key.split("/")[:2])


@dataclass(eq=False, slots=True)
class Disk:
    """A wipe, a restore or a copy makes a new object: one object has one unbroken history."""

    records: dict[str, bytes] = field(default_factory=dict)
    checkpoint: list[Whole] = field(default_factory=list)
    doubted_at: float = -inf
    """When its last roll call began."""
    copied: bool = False
    """It is a copy of the files, which a craft can tell. Any other is an image of the device."""

    @property
    def state(self) -> Standing:
        return read_ledger({k: self.records[k] for k in self.records.keys() & {"state"}}).state

    def copy(self, now: float) -> "Disk":
        return Disk(
            dict(self.records),
            self.checkpoint,
            self.doubted_at if self.records else now,
            self.copied,
        )


class Observer(Protocol):
    def on_step(self, host: "Host", craft: Craft) -> None: ...
    def on_durable(self, host: "Host", ledger: Ledger) -> None: ...


class Host:
    def __init__(
        self, settings: Settings, disk: Disk, clock: Clock, network: Network, observer: Observer
    ) -> None:
        self.settings = settings
        self.me = settings.me
        self.disk = disk
        self.codec = CODEC
        self.craft: Craft | None = None
        self.booted_at = self.paused_until = 0.0
        self.fsync_s = 0.002
        self.disk_full = False
        self.checkpoint_every_s = 15.0
        self.steps_to_live = inf
        """It dies in the middle of the step that takes this to zero."""
        self._clock = clock
        self._network = network
        self._observer = observer
        self._rate = clock.random.uniform(0.95, 1.05)
        self._zero = self._tick_at = 0.0
        self._commit: tuple[dict[str, bytes], float] | None = None
        self._held = 0
        self._on_hold: dict[object, Callable[[Craft], object]] = {}

    @property
    def address(self) -> str:
        return self.settings.address

    def __repr__(self) -> str:
        return f"craft {self.me} at {self.address}"

    def boot(self) -> None:
        random = self._clock.random
        self._clock.log(f"{self} boots")
        self.booted_at, self.paused_until, self.steps_to_live = self._clock.now, 0.0, inf
        self._zero, self._held = random.uniform(0, 1e5), 0
        io = Effects(self._local_time(), Random(random.getrandbits(64)))
        settings = replace(self.settings, copied=self.disk.copied)
        self.craft = Craft(settings, io, self.codec, self.disk.records, self.disk.checkpoint)
        self._network.receivers[self.address] = self._receive
        self._network.craft_at[self.address] = self.me
        if self.settings.short_range:
            self._network.radios[self.address] = self._receive_frame
        self._tick_at = inf
        self._set_timer(self.craft)
        self._later(self.checkpoint_every_s * random.uniform(0.5, 1.5), self._checkpoint_often)

    def crash(self) -> None:
        """As a power cut: a commit that was not reported done may or may not be on disk."""
        if self.craft is None:
            return
        self._clock.log(f"{self} dies")
        if self._commit and not self.disk_full and self._clock.random.random() < 0.5:
            self._land(*self._commit)
        self.craft = self._commit = None
        self._on_hold.clear()
        del self._network.receivers[self.address]
        self._network.radios.pop(self.address, None)

    def step(self, call: Callable[[Craft], object]) -> None:
        """Calls into the core, if it runs, once any pause is over."""
        craft, clock = self.craft, self._clock
        if craft is None:
            return
        if clock.now < self.paused_until:
            if self._held < _MAX_HELD_EVENTS:
                self._held += 1
                self._hold(self.paused_until - clock.now, call)
            return
        self._held = 0
        craft.io.now = self._local_time()
        was_ready = craft.ready
        call(craft)
        while fold := craft.take_fold():
            fold.done(self._fold(craft, fold))
        if craft.ready != was_ready:
            clock.log(f"{self} {'is ready' if craft.ready else 'stops answering'}")
        self._observer.on_step(self, craft)
        datagrams, frames = craft.io.take_datagrams(), craft.io.take_frames()
        self.steps_to_live -= 1
        if self.steps_to_live <= 0:
            datagrams = datagrams[: clock.random.randint(0, len(datagrams))]
            frames = frames[: clock.random.randint(0, len(frames))] if frames else []
        for address, datagram in datagrams:
            self._network.send(self.me, self.address, address.removeprefix(ON_AIR), datagram)
        for frame, audience in frames:
            self._network.broadcast(self.me, self.address, frame, audience)
        if (records := craft.io.take_commit()) is not None:
            self._commit = records, clock.now
            self._later(self.fsync_s * clock.random.uniform(0.2, 1.8), self._finish_commit)
        self._set_timer(craft)
        if self.steps_to_live <= 0:
            self.crash()

    def _fold(self, craft: Craft, fold: Fold) -> Folded:
        """Here a batch is the function that adds it."""
        folded: Folded = fold.rows(fold) if fold.rows else Folded(fold.fine, fold.fine)
        return folded

    def write_checkpoint(self) -> None:
        if self.craft and not (self.disk_full or self.craft.is_on_trial):
            self.disk.checkpoint = self.craft.checkpoint()()
            self.craft.heard.begin_checkpoint()()

    def _local_time(self) -> float:
        return self._zero + self._clock.now * self._rate

    def _later(self, delay_s: float, call: Callable[[Craft], object]) -> None:
        """A step of this boot, which no pause may lose."""
        self._clock.after(delay_s, partial(self._resume, self.craft, call))

    def _hold(self, delay_s: float, call: Callable[[Craft], object]) -> None:
        self._on_hold[ticket := object()] = call
        self._clock.after(delay_s, partial(self._release, ticket))

    def _release(self, ticket: object) -> None:
        if call := self._on_hold.pop(ticket, None):
            self._resume(self.craft, call)

    def end_pause(self) -> None:
        """As with a real process, all that fell due meanwhile happens now."""
        self.paused_until = min(self.paused_until, self._clock.now)
        for ticket in self._on_hold:
            self._clock.after(0.0, partial(self._release, ticket))

    def _resume(self, craft: Craft | None, call: Callable[[Craft], object]) -> None:
        if craft is self.craft:
            if self._clock.now < self.paused_until:
                self._hold(self.paused_until - self._clock.now + 1e-6, call)
            else:
                self.step(call)

    def _receive(self, sender: int, address: str, datagram: bytes) -> None:
        receive = Craft.receive if self.settings.direct else Craft.receive_aside
        self.step(lambda craft: receive(craft, sender, address, datagram))

    def _receive_frame(self, sender: int, source: str, frame: bytes, vouched: bool) -> None:
        def receive(craft: Craft) -> None:
            """As the radio's link does, it keeps frames from and for a retired craft unread."""
            if craft.face.retired:
                craft.bequeathing.heard(source)
            elif sender in craft.face.roster.retired:
                craft.io.datagrams.append((ON_AIR + source, craft.farewell()))
            else:
                craft.receive_frame(sender, source, frame, vouched)

        self.step(receive)

    def _tick(self, craft: Craft) -> None:
        if craft.io.now >= self._tick_at:
            self._tick_at = inf
            craft.tick()

    def _set_timer(self, craft: Craft) -> None:
        if (at := craft.tick_at) < self._tick_at:
            self._tick_at = at
            self._later(max(at - craft.io.now, 0.0) / self._rate + 1e-6, self._tick)

    def _checkpoint_often(self, _: Craft) -> None:
        self._later(self.checkpoint_every_s, self._checkpoint_often)
        self.write_checkpoint()

    def _finish_commit(self, craft: Craft) -> None:
        if self.disk_full:
            self._later(_RETRY_COMMIT_S, self._finish_commit)
        elif self._commit:
            self._land(*self._commit)
            self._commit = None
            craft.io.committed()

    def _land(self, records: dict[str, bytes], issued_at: float) -> None:
        disk, touched = self.disk, tuple(set(map(_family, records)))
        after = disk.records | records
        for key in filterfalse(records.get, records):
            del after[key]
        ledger = read_ledger({k: v for k, v in after.items() if k.startswith(touched)})
        if ledger.state.call is not None and ledger.state.call != disk.state.call:
            self._clock.log(f"{self} doubts its disk")
            disk.doubted_at = issued_at
        disk.records, disk.copied = after, False
        self._observer.on_durable(self, ledger)

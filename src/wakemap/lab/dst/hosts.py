"""One machine: a disk that outlives crashes, and the process that drives a `Craft` on it."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import filterfalse
from math import inf
from random import Random
from typing import Protocol

from wakemap.lab.dst import toy
from wakemap.lab.dst.answers import Answer, Token, answer, heard_in
from wakemap.lab.dst.world import Clock, Network
from wakemap.replication import (
    LIMITS,
    ON_AIR,
    SHELF,
    Codec,
    Craft,
    Effects,
    FeedId,
    Fold,
    Folded,
    Limits,
    Settings,
    Whole,
    is_page,
    wire,
)

_MAX_HELD_EVENTS = 256
_RETRY_COMMIT_S = 0.25


@dataclass(eq=False, slots=True)
class Disk:
    """A wipe, a restore or a copy makes a new object: one object has one unbroken history."""

    records: dict[str, bytes] = field(default_factory=dict)
    checkpoint: list[Whole] = field(default_factory=list)
    copied: bool = False
    """It is a copy of the files, which a craft can tell. Any other is an image of the device."""
    held: int = 0
    """For the checker: the batches that have ever been written to it."""
    kept: int = 0
    """Likewise: those of which it was one of the first three disks."""
    vouched: int = 0
    """Likewise: those that a craft on it has called saved, or counted in an answer."""
    shelf: dict[bytes, bytes] = field(default_factory=dict)
    """It is never changed in place, so copies may share it."""

    def copy(self) -> "Disk":
        return replace(self, records=dict(self.records))

    def get(self, key: bytes) -> bytes | None:
        return self.shelf.get(key)

    def piece_keys(self) -> list[bytes]:
        return [key for key in self.shelf if not is_page(key)]

    def cold(self, kinds: str) -> dict[bytes, bytes]:
        """By name, all in its ledger and on its shelf whose names begin with one of these."""
        shelved = {key[:14]: data for key, data in self.shelf.items() if chr(key[0]) in kinds}
        return shelved | _cold_in(self.records, kinds)


def _cold_in(records: Mapping[str, bytes], kinds: str) -> dict[bytes, bytes]:
    prefixes = tuple(f"cold/{letter:x}" for letter in kinds.encode())
    recent = (its for its in records.items() if its[1] and its[0].startswith(prefixes))
    return {bytes.fromhex(key.removeprefix("cold/")): data[6:] for key, data in recent}


class Observer(Protocol):
    def on_boot(self, host: "Host") -> None: ...
    def on_fold(self, batch: int) -> None: ...
    def on_pages(self, pages: Mapping[bytes, bytes]) -> None: ...
    def on_step(self, host: "Host", craft: Craft) -> None: ...
    def on_durable(self, host: "Host", stored: list[bytes], heard: list[bytes] = ...) -> None: ...


class Host:
    def __init__(
        self,
        settings: Settings,
        disk: Disk,
        codec: Codec,
        clock: Clock,
        network: Network,
        observer: Observer,
        limits: Limits = LIMITS,
    ) -> None:
        self.settings, self.limits = settings, limits
        self.me = settings.me
        self.disk = disk
        self.codec = codec
        self.craft: Craft | None = None
        self.booted_at = self.paused_until = 0.0
        self.fsync_s = 0.002
        self.disk_full = False
        self.fold_failures = 0.0
        """The chance that the model fails on a batch."""
        self.checkpoint_every_s = 15.0
        self.steps_to_live = inf
        """It dies in the middle of the step that takes this to zero."""
        self._clock = clock
        self._network = network
        self._observer = observer
        self._boots, self._writes, self._steps = (
            clock.generator(its, settings.address) for its in ("boots", "disk", "process")
        )
        self._rate = self._boots.uniform(0.95, 1.05)
        self._zero = self._tick_at = 0.0
        self._commit: dict[str, bytes] | None = None
        self._checkpoint: tuple[Callable[[], list[Whole]], Callable[[], None]] | None = None
        self._reads: list[tuple[int, Answer, Callable[[Answer], None]]] = []
        self._held = 0
        self._on_hold: dict[object, Callable[[Craft], object]] = {}

    @property
    def address(self) -> str:
        return self.settings.address

    @property
    def now(self) -> float:
        return self._clock.now

    def __repr__(self) -> str:
        return f"craft {self.me} at {self.address}"

    def boot(self) -> None:
        random = self._boots
        self._clock.log(f"{self} boots")
        self._observer.on_boot(self)
        self.booted_at, self.paused_until, self.steps_to_live = self._clock.now, 0.0, inf
        self._zero, self._held = random.uniform(0, 1e5), 0
        io = Effects(self._local_time(), Random(random.getrandbits(64)), self.disk)
        settings = replace(self.settings, copied=self.disk.copied)
        disk = self.disk
        self.craft = Craft(settings, io, self.codec, disk.records, disk.checkpoint, self.limits)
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
        if self._commit and not self.disk_full and self._writes.random() < 0.5:
            self._land(self._commit)
        self.craft = self._commit = self._checkpoint = None
        self._reads.clear()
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
            fold.done(self._fold(fold))
        if craft.ready != was_ready:
            clock.log(f"{self} {'is ready' if craft.ready else 'stops answering'}")
        self._observer.on_step(self, craft)
        while self._reads and craft.heard.keep(self._reads[0][0]):
            _, read, done = self._reads.pop(0)
            done(read)
        if craft.heard.needs_checkpoint:
            self._begin_checkpoint(craft)
        datagrams, frames = craft.io.take_datagrams(), craft.io.take_frames()
        self.steps_to_live -= 1
        if self.steps_to_live <= 0:
            datagrams = datagrams[: self._steps.randint(0, len(datagrams))]
            frames = frames[: self._steps.randint(0, len(frames))] if frames else []
        for address, datagram in datagrams:
            self._network.send(self.me, self.address, address.removeprefix(ON_AIR), datagram)
        for frame in frames:
            self._network.broadcast(self.me, self.address, frame)
        if (records := craft.io.take_commit()) is not None:
            self._commit = records
            self._later(self._write_s(), self._finish_commit)
        self._set_timer(craft)
        if self.steps_to_live <= 0:
            self.crash()

    def on_feed(self, feed: FeedId) -> None:
        """Its craft has opened that."""

    def rows_of(self, batch: int, feed: FeedId, number: int) -> object:
        """Here a batch's rows are its number."""
        return batch

    def _fold(self, fold: Fold) -> Folded | None:
        if self.fold_failures and self._steps.random() < self.fold_failures:
            return None
        self._observer.on_fold(fold.rows)
        return toy.fold(fold.body, fold.fine, fold.piece, fold.rows)

    def read(
        self,
        token: Token,
        done: Callable[[Answer], None],
        behind: Callable[[Token, set[int]], None] = lambda lacking, gone: None,
    ) -> None:
        """As the API does it. In place of a 503 or a 410, `done` is never called."""

        def ask(craft: Craft) -> None:
            if lacking := craft.lacks(token):
                behind(lacking, craft.gone(lacking))
            elif craft.ready:
                self._reads.append((craft.face.changes, answer(craft), done))

        self.step(ask)

    def write_checkpoint(self) -> None:
        """At once."""
        if self.craft and not self.disk_full:
            self._checkpoint = None
            self._begin_checkpoint(self.craft)
            self._finish_checkpoint(self.craft)

    def _begin_checkpoint(self, craft: Craft) -> None:
        if not self._checkpoint:
            self._checkpoint = craft.checkpoint(), craft.heard.begin_checkpoint()
            self._later(3 * self._write_s(), self._finish_checkpoint)

    def _finish_checkpoint(self, _: Craft) -> None:
        if self.disk_full:
            self._later(_RETRY_COMMIT_S, self._finish_checkpoint)
        elif self._checkpoint:
            (pack, on_written), self._checkpoint = self._checkpoint, None
            self.disk.checkpoint = pack()
            self._observer.on_durable(self, [whole.data for whole in self.disk.checkpoint])
            on_written()

    def _write_s(self) -> float:
        return self.fsync_s * self._writes.uniform(0.2, 1.8)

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

    def _receive_frame(self, sender: int, source: str, frame: bytes) -> None:
        def receive(craft: Craft) -> None:
            """As the radio's link does, it keeps frames from and for a retired craft unread."""
            if craft.face.retired:
                craft.bequeathing.heard(source)
            elif sender in craft.face.roster.retired:
                craft.io.datagrams.append((ON_AIR + source, wire.encode(craft.estate.farewell())))
            else:
                craft.receive_frame(sender, source, frame)

        self.step(receive)

    def _tick(self, craft: Craft) -> None:
        if craft.io.now >= self._tick_at:
            self._tick_at = inf
            craft.tick()

    def _set_timer(self, craft: Craft) -> None:
        if (at := craft.tick_at) < self._tick_at:
            self._tick_at = at
            self._later(max(at - craft.io.now, 0.0) / self._rate + 1e-6, self._tick)

    def _checkpoint_often(self, craft: Craft) -> None:
        self._later(self.checkpoint_every_s, self._checkpoint_often)
        self._begin_checkpoint(craft)

    def _finish_commit(self, craft: Craft) -> None:
        if self.disk_full:
            self._later(_RETRY_COMMIT_S, self._finish_commit)
        elif self._commit:
            self._land(self._commit)
            self._commit = None
            craft.io.committed()

    def _land(self, records: dict[str, bytes]) -> None:
        after = self.disk.records | records
        if moved := [key for key in records if key.startswith(SHELF)]:
            values = {bytes.fromhex(key.removeprefix(SHELF)): after.pop(key) for key in moved}
            self.disk.shelf = {key: its for key, its in (self.disk.shelf | values).items() if its}
        for key in filterfalse(records.get, records):
            after.pop(key, None)
        self.disk.records, self.disk.copied = after, False
        heard = heard_in(records) if self.settings.short_range else []  # Else its log has gaps.
        self._observer.on_pages(_cold_in(records, "p"))
        self._observer.on_durable(self, [*records.values()], heard)

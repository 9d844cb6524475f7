"""Runs the replication core on a real clock, socket and disk."""

import asyncio
import logging
import sqlite3
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from math import inf
from queue import Empty, SimpleQueue
from random import Random
from threading import Event, Lock, Thread

from wakemap.credentials import Bundle
from wakemap.node.bodies import codec_of
from wakemap.node.host import kernel, memory
from wakemap.node.host.clock import Clock
from wakemap.node.links.direct import Direct
from wakemap.node.links.group import Core
from wakemap.node.links.radio import Radio
from wakemap.node.storage.store import CHECKPOINTED, Store
from wakemap.release import Release
from wakemap.replication import (
    BECKON,
    ON_AIR,
    TICK_S,
    Craft,
    Effects,
    Fold,
    Folded,
    Settings,
    Whole,
)

_CHECKPOINT_EVERY_S = 15.0
_CHECKPOINT_BYTES_S = 2000
"""Spares the flash. All that an old checkpoint costs is a longer catch-up after a crash."""
_CHECKPOINT_ON_AIR_BYTES_S = 10_000
"""There a boot must apply all steps since, within the time that a power cut allows."""
_RETRY_COMMIT_S = 0.25
_RETRY_CHECKPOINT_S = 2.0  # Each attempt packs the whole replica.
_CHECK_IDLE_S = 2.0
_REREAD_EVERY_S = 86_400.0
"""So damage does not pile up unseen on several disks. No commit is made for as long as it reads."""
_HUNG_AFTER_S = 5
"""A read has given up by then."""
_NOTABLE_LAG_S = 0.01
_DATAGRAMS_PER_WAKE = 64  # Then timers and callers have their turn.
_TIMER_SLACK_S = 0.001  # The loop rounds to milliseconds, and an early tick does nothing.

log = logging.getLogger(__name__)


class Driver:
    def __init__(
        self,
        bundle: Bundle,
        settings: Settings,
        direct: Direct | None,
        radio: Radio | None,
        store: Store,
        release: Release,
    ) -> None:
        self.release = release
        self._direct, self._radio = direct, radio
        self.ports = [port for port in (direct, radio) if port]
        self._store = store
        self._loop = asyncio.get_running_loop()
        self.clock = Clock(self._craft_here)
        self._io = Effects(self.clock.now(), Random(), store.shelf)
        self._io.age_s = self.clock.age_s
        self._io.real_clock = kernel.uptime
        checkpoint = store.read_checkpoint()
        settings = replace(settings, copied=settings.copied or store.lost_checkpoint)
        self.with_ids: Callable[[bytes], bytes] = bytes
        codec = codec_of(bundle.open_roster, lambda body: self.with_ids(body))
        self._core = Craft(settings, self._io, codec, store.records, checkpoint)
        self.craft = self._core.face
        self.write = self._io.write
        self.fold: Callable[[Fold], Folded | None] = lambda _: None
        if radio:
            core = self._core
            calls = Core(
                lambda: core.face.signed_roster,
                core.offer_roster,
                lambda craft, letter: core.receive_aside(
                    craft, str(craft), release.from_wire(letter)
                ),
                lambda craft: core.bequeathing.heard(str(craft)),
                self.write,
                core.take_air,
                core.charge_air,
                core.on_air_echo,
                core.on_meeting,
            )
            radio.join(calls, store.records)
            core.peers.attest = radio.attest
        self._commits: SimpleQueue[dict[str, bytes] | None] = SimpleQueue()
        self._checkpoint_bytes = 0
        """Of the last one, less what the time since has paid for."""
        self._checkpointed = CHECKPOINTED in store.records
        self._checkpointer = ThreadPoolExecutor(1, "checkpoint")
        self._stopping = Event()
        self._timer: asyncio.Handle | None = None
        self._timer_at = inf
        self._running = self._has_failed = False
        self._failure: asyncio.Future[None] = self._loop.create_future()
        self.on_advanced: Callable[[set[int]], None] = lambda keys: None
        """Also called, with none, for a new roster."""
        self.on_roster: Callable[[], None] = lambda: None
        self.keep_revocations: Callable[[], Awaitable[bool]] = lambda: asyncio.sleep(0, True)
        self.on_kept: Callable[[], None] = lambda: None
        self._told_of = self.craft.roster, self.kept
        self._checkpoint_needed, self._roster_came = asyncio.Event(), asyncio.Event()
        self._failing: set[str] = set()
        """The files whose last write failed, or hangs."""
        self._writing: dict[str, int] = {}
        """Those that are being written, with the seconds for which that has been seen."""
        self._failed_writes = 0
        self._judging = Lock()
        self.why_alone = ""
        """Sentences to end a refusal with, while this craft reaches fewer than two others."""

    def _craft_here(self) -> int:
        mine = self._core.members.my_machine
        return sum(card.presence.machine == mine for card in self.craft.cards.values())

    def take_records(self) -> dict[str, bytes]:
        """The ledger as this boot found it. Only once, so that its memory is freed."""
        records, self._store.records = self._store.records, {}
        return records

    def __enter__(self) -> Craft:
        """Every call into the core that may have effects is made inside `with driver`."""
        self._io.now = self.clock.now()
        return self._core

    def __exit__(self, *_: object) -> None:
        """A fault may have left the core half changed, so after one nothing is sent or written."""
        if not self._has_failed:
            self._guard(self._drain)

    def _drain(self) -> None:
        core = self._core
        while fold := core.take_fold():
            fold.done(self.fold(fold))
        self._send()
        (roster, kept), self._told_of = self._told_of, (core.members.roster, core.heard.kept)
        if is_new := roster is not core.members.roster:
            self._roster_came.set()
            self._roster_came.clear()
            self.on_roster()
        if (advanced := core.take_advanced()) or is_new:
            self.on_advanced(advanced)
        if kept != core.heard.kept:
            self.on_kept()
        self._set_timer()
        self._start_writes()

    async def new_roster(self) -> None:
        await self._roster_came.wait()

    @property
    def kept(self) -> int:
        """How many of the craft's `changes` a boot from this disk would know."""
        return self._core.heard.kept

    def keep(self, changes: int) -> bool:
        """Whether `kept` has reached these. If not, `on_kept` is called as it rises."""
        self._io.now = self.clock.now()
        kept = self._core.heard.keep(changes)
        self._start_writes()
        return kept

    @property
    def disk_fails(self) -> bool:
        """Whether a write that `keep` would wait for has just failed, or hangs."""
        needed = {"ledger", "checkpoint"} if self._core.heard.needs_checkpoint else {"ledger"}
        return bool(needed & self._failing)

    @property
    def disk_errors(self) -> int:
        return self._failed_writes + self._store.renewals

    def _start_writes(self) -> None:
        if self._core.heard.needs_checkpoint:
            self._checkpoint_needed.set()
        if (records := self._io.take_commit()) is not None:
            self._commits.put(records)  # Last, or its thread would take turns with this one.

    def _send(self, farewell: bool = False) -> None:
        io, to_wire, roster = self._io, self.release.to_wire, self._core.members.roster
        format_ = roster.format
        if self._direct:
            self._direct.sessions.retire(roster.retired)
        for address, datagram in io.take_datagrams() if io.datagrams else ():
            message = datagram if datagram == BECKON else to_wire(datagram, format_)
            if self._radio and address.startswith(ON_AIR):  # Only to or from a retired craft.
                self._radio.group.send(int(address.removeprefix(ON_AIR)), message, time.monotonic())
            elif self._direct:
                self._direct.sessions.send(address, message, time.monotonic(), farewell)
        if io.frames and self._radio:
            for frame in io.take_frames():
                self._radio.group.broadcast(to_wire(frame, format_), time.monotonic())

    def _set_timer(self) -> None:
        at = max(self._core.tick_at, min(self._io.now, self._timer_at))
        if self.clock.lag_s > _NOTABLE_LAG_S:  # Only ticks measure it, so it must not go stale.
            at = min(at, self._timer_at, self._io.now + TICK_S)
        if at != self._timer_at and self._running:
            self._cancel_timer()
            self._timer_at = at
            in_s = (at - self.clock.now()) * self.clock.slowness
            self._timer = self._loop.call_later(in_s + _TIMER_SLACK_S, self._guard, self._tick)

    def _cancel_timer(self) -> None:
        if self._timer:
            self._timer.cancel()

    async def run(self) -> None:
        """Until cancelled. A fault in the core ends it, since a restart is always safe."""
        disk = Thread(target=self._commit_forever, name="ledger")
        disk.start()
        if direct := self._direct:
            self._loop.add_reader(direct.socket, self._guard, partial(self._on_datagrams, direct))
        self._running = True
        self._advance(self._tend_and_tick)
        try:
            await self._failure
        finally:
            self._running = False
            self._cancel_timer()
            if direct:
                self._loop.remove_reader(direct.socket)
            if self._radio:
                self._radio.close()
            self._stopping.set()
            self._commits.put(None)
            disk.join()

    def _fail(self, error: Exception) -> None:
        self._has_failed = True
        if not self._failure.done():
            self._failure.set_exception(error)

    def _guard(self, call: Callable[[], None]) -> None:
        try:
            call()
        except Exception as error:
            self._fail(error)

    def _advance(self, call: Callable[[], None]) -> None:
        with self:
            self._guard(call)

    def _on_datagrams(self, direct: Direct) -> None:
        craft, now = self._core, time.monotonic()
        self._io.now = self.clock.now()
        # Finding the socket empty costs as much as reading it, and the loop calls again if need be.
        most = _DATAGRAMS_PER_WAKE if self.clock.lag_s > _NOTABLE_LAG_S else 1
        for sender, address, message in direct.receive(now, most):
            if retired := sender in craft.members.roster.retired:
                self._send()  # Only what answers this message may go to a retired craft.
            try:
                craft.receive(sender, address, self.release.from_wire(message))
            except ValueError as error:
                direct.reject(address, error, now)
            if retired:
                self._send(farewell=True)
        self._after_receiving()

    def _read_frames(self, radio: Radio) -> None:
        craft, now = self._core, time.monotonic()
        self._io.now = self.clock.now()
        for sender, source, frame in radio.receive(now):
            try:
                craft.receive_frame(sender, source, self.release.from_wire(frame))
            except ValueError as error:
                radio.reject(source, error, now)

    def _after_receiving(self) -> None:
        if self._core.tick_at <= self._io.now:
            self._send()  # Before the chores: another craft is waiting.
            self._tick()
        else:
            self.__exit__()

    def _tick(self) -> None:
        self.clock.on_tick(self._timer_at)
        self._io.slowness, self._timer_at = self.clock.slowness, inf
        if self._radio:  # Frames wait for a tick.
            self._read_frames(self._radio)
        self._advance(self._tend_and_tick)

    def _tend_and_tick(self) -> None:
        if self._radio:
            self._radio.tend(time.monotonic())
        self._core.tick()

    def _commit_forever(self) -> None:
        reread_at = time.monotonic() + _REREAD_EVERY_S * Random().uniform(0.5, 1)
        try:
            while True:
                try:
                    records = self._commits.get(timeout=_CHECK_IDLE_S)
                except Empty:
                    records = {}
                if records is None:
                    return
                if records:
                    if not self._persist(partial(self._store.commit, records)):
                        return
                    self._loop.call_soon_threadsafe(self._advance, self._io.committed)
                if is_due := time.monotonic() > reread_at:
                    reread_at = time.monotonic() + _REREAD_EVERY_S
                if is_due or not records:
                    self._persist(partial(self._store.check, thoroughly=is_due))
        except Exception as error:
            self._loop.call_soon_threadsafe(self._fail, error)

    def _persist(self, write: Callable[[], None]) -> bool:
        """Retries until the ledger has taken it, or the craft stops."""
        while not self._attempt("ledger", write):
            if self._stopping.wait(_RETRY_COMMIT_S):
                return False
        return True

    def _attempt(self, file: str, write: Callable[[], None]) -> bool:
        """In the thread that writes that file."""
        with self._judging:
            self._writing[file] = 0
        try:
            write()
            failure = None
        except (OSError, sqlite3.Error) as error:
            failure = str(error)
        with self._judging:
            del self._writing[file]
            if failure is not None:
                self._on_failed_write(file, failure)
            elif file in self._failing:
                self._failing.remove(file)
                log.info("the %s can be written again", file)
        return failure is None

    def _on_failed_write(self, file: str, cause: str) -> None:
        if file not in self._failing:
            harm = "; saving nothing until it can" * (file == "ledger")
            log.error("cannot write the %s (%s)%s", file, cause, harm)
        self._failed_writes += 1
        self._failing.add(file)

    async def watch_the_disk(self) -> None:
        """It counts its own looks, since a craft that was paused has no hung disk."""
        while True:
            await asyncio.sleep(self.clock.slowness)
            with self._judging:
                for file in self._writing:
                    self._writing[file] += 1
                    if self._writing[file] > _HUNG_AFTER_S:
                        self._on_failed_write(file, "the disk does not answer")

    async def checkpoint_regularly(self) -> None:
        """And at once, when an answer waits for it or the heard steps have grown too many."""
        async with asyncio.TaskGroup() as group:
            group.create_task(self._checkpoint_at_its_pace())
            group.create_task(self._checkpoint_on_demand())

    async def _checkpoint_at_its_pace(self) -> None:
        while True:
            await asyncio.sleep(slept_s := _CHECKPOINT_EVERY_S * self._io.random.uniform(0.5, 1.5))
            for port in self.ports:
                port.sweep(time.monotonic())
            pace = _CHECKPOINT_ON_AIR_BYTES_S if self._radio else _CHECKPOINT_BYTES_S
            self._checkpoint_bytes -= round(pace * slept_s)
            if self._checkpoint_bytes <= 0:
                await self.write_checkpoint()

    async def _checkpoint_on_demand(self) -> None:
        while await self._checkpoint_needed.wait():
            await self.write_checkpoint()
            if "checkpoint" in self._failing:
                await asyncio.sleep(_RETRY_CHECKPOINT_S)
            if not self._core.heard.needs_checkpoint:
                self._checkpoint_needed.clear()

    async def write_checkpoint(self) -> None:
        def write(pack: Callable[[], list[Whole]]) -> bool:
            wholes = pack()
            if done := self._attempt("checkpoint", partial(self._store.write_checkpoint, wholes)):
                self._checkpoint_bytes = sum(len(whole.data) for whole in wholes)
            memory.give_back()  # Also what the boot and the learner's checkpoints have freed.
            return done

        with self as core:
            pack, on_written = core.checkpoint(), core.heard.begin_checkpoint()
        if await self._loop.run_in_executor(self._checkpointer, write, pack):
            if not self._checkpointed:
                self._checkpointed = True
                self.write(CHECKPOINTED, b"1")
            self._advance(on_written)

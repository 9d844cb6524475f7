"""Runs the replication core on a real clock, socket and disk."""

import asyncio
import logging
import sqlite3
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from queue import SimpleQueue
from random import Random
from threading import Event, Thread

from wakemap import model
from wakemap.credentials import Bundle
from wakemap.node.radio import Radio
from wakemap.node.store import Store
from wakemap.replication.craft import Craft, Settings
from wakemap.replication.effects import Effects
from wakemap.replication.registers import Codec, Register

_CHECKPOINT_EVERY_S = 15.0
_RETRY_COMMIT_S = 0.25
_OVERLOADED_LAG_S = 0.15

log = logging.getLogger(__name__)


class Driver:
    def __init__(self, bundle: Bundle, settings: Settings, radio: Radio, store: Store) -> None:
        self.radio = radio
        self._store = store
        self._loop = asyncio.get_running_loop()
        self._io = Effects(time.monotonic(), Random())
        self._codec = Codec(model.diff, model.patch, bundle.open_roster)
        self.craft = Craft(settings, self._io, self._codec, store.records, store.read_checkpoint())
        self._commits: SimpleQueue[dict[str, bytes] | None] = SimpleQueue()
        self._checkpointer = ThreadPoolExecutor(1, "checkpoint")
        self._stopping = Event()
        self._next_tick: asyncio.TimerHandle
        self._failure: asyncio.Future[None] = self._loop.create_future()
        self.after_step: Callable[[], None] = lambda: None
        self.disk_errors = 0
        self.lag_s = 0.0
        """How late ticks have been of late."""

    @property
    def overloaded(self) -> bool:
        return self.lag_s > _OVERLOADED_LAG_S

    def __enter__(self) -> Craft:
        """Every call into the core that may have effects is made inside `with driver`."""
        self._io.now = time.monotonic()
        return self.craft

    def __exit__(self, *_: object) -> None:
        io = self._io
        for address, message in io.take_datagrams():
            self.radio.sessions.send(address, message, io.now)
        if (records := io.take_commit()) is not None:
            self._commits.put(records)
        self.after_step()

    async def run(self) -> None:
        """Until cancelled. A fault in the core ends it, since a restart is always safe."""
        self.radio.on_packets = self._on_packets
        server = await self.radio.listen()
        disk = Thread(target=self._commit_forever, name="ledger")
        disk.start()
        self._tick(time.monotonic())
        try:
            await self._failure
        finally:
            self._next_tick.cancel()
            server.close()
            self._stopping.set()
            self._commits.put(None)
            disk.join()

    def _fail(self, error: Exception) -> None:
        if not self._failure.done():
            self._failure.set_exception(error)

    def _advance(self, call: Callable[[], None]) -> None:
        try:
            with self:
                call()
        except Exception as error:
            self._fail(error)

    def _on_packets(self, address: str, packets: list[bytes]) -> None:
        with self as craft:
            now = self._io.now
            for packet in packets:
                try:
                    if opened := self.radio.sessions.receive(address, packet, now):
                        craft.receive(opened[0], address, opened[1])
                except Exception as error:
                    self.radio.reject(address, error, now)

    def _tick(self, due: float) -> None:
        self._advance(self.craft.tick)
        now = self._io.now
        # One long pause is no overload, so a single tick counts only so much.
        self.lag_s += (min(now - due, 0.4) - self.lag_s) * 0.3
        # Without jitter, the same craft would always be early, and do most of the relaying.
        due = now + self.craft.tick_s * self._io.random.uniform(0.8, 1.2)
        self._next_tick = self._loop.call_later(due - time.monotonic(), self._tick, due)

    def _commit_forever(self) -> None:
        try:
            while (records := self._commits.get()) is not None and self._commit(records):
                self._loop.call_soon_threadsafe(self._advance, self._io.committed)
        except Exception as error:
            self._loop.call_soon_threadsafe(self._fail, error)

    def _commit(self, records: dict[str, bytes]) -> bool:
        """Retries until the records are on disk, or the craft stops."""
        failed = False
        while True:
            try:
                self._store.commit(records)
            except (OSError, sqlite3.Error) as error:
                if not failed:
                    log.error("cannot write the ledger (%s); saving nothing until it can", error)
                self.disk_errors, failed = self.disk_errors + 1, True
                if self._stopping.wait(_RETRY_COMMIT_S):
                    return False
            else:
                if failed:
                    log.info("the ledger can be written again")
                return True

    async def checkpoint_regularly(self) -> None:
        while True:
            every_s = max(_CHECKPOINT_EVERY_S, len(self.craft.replica.summaries) / 10)
            await asyncio.sleep(every_s * self._io.random.uniform(0.5, 1.5))
            self.radio.sessions.sweep(time.monotonic())
            await self.write_checkpoint()

    async def write_checkpoint(self) -> None:
        def write(registers: list[Register]) -> None:
            self._store.write_checkpoint([self._codec.whole(register) for register in registers])

        try:
            await self._loop.run_in_executor(self._checkpointer, write, self.craft.checkpoint())
        except OSError as error:
            self.disk_errors += 1
            log.warning("cannot write the checkpoint: %s", error)

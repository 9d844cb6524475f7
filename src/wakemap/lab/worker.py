"""A coroutine in a process of its own, so that its timings do not wait for other work."""

import asyncio
import contextlib
import gc
import multiprocessing
import os
import signal
import threading
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable
from multiprocessing.connection import Connection
from typing import Any

import uvloop

from wakemap.errors import WakemapError

SPAWN = multiprocessing.get_context("spawn")
_READY = "ready"
_READY_TIMEOUT_S = 300.0


class Link:
    """The worker's end of the line to its parent."""

    def __init__(self, connection: Connection) -> None:
        self.send = connection.send
        self._connection = connection
        self._orders: asyncio.Queue[Any] = asyncio.Queue()
        self._work = asyncio.current_task()
        asyncio.get_running_loop().add_reader(connection.fileno(), self._read)
        os.set_blocking(connection.fileno(), True)  # uvloop unset it, which fails large messages.

    async def ready(self) -> Any:
        """Ends the parent's `wait_ready`, and returns its first order."""
        gc.freeze()  # Or each full collection walks every import, and shows as latency.
        self.send(_READY)
        return await self.receive()

    async def receive(self) -> Any:
        return await self._orders.get()

    def _read(self) -> None:
        try:
            self._orders.put_nowait(self._connection.recv())
        except (EOFError, OSError):  # The parent is gone.
            asyncio.get_running_loop().remove_reader(self._connection.fileno())
            if self._work:
                self._work.cancel()


class Worker:
    """Runs `work(link, *args)`. A thread of the parent gives what it sends to `on_message`."""

    def __init__(
        self,
        work: Callable[..., Coroutine[None, None, None]],
        *args: Any,
        on_message: Callable[[Any], None],
    ) -> None:
        self._connection, theirs = SPAWN.Pipe()
        self._process = SPAWN.Process(target=_main, args=(work, theirs, args), name=work.__name__)
        self._process.start()
        theirs.close()
        self._ready = threading.Event()
        self._sending = threading.Lock()
        self._error: Exception | None = None
        self._reader = threading.Thread(target=self._read, args=(on_message,), daemon=True)
        self._reader.start()

    @property
    def done(self) -> bool:
        return not self._reader.is_alive()

    def wait_ready(self) -> None:
        if not self._ready.wait(_READY_TIMEOUT_S):
            raise WakemapError(f"The process `{self._process.name}` did not start in time.")
        if self.done:
            self.join()

    def send(self, order: Any) -> None:
        """An order to a worker that has ended is dropped: `join` tells how it ended."""
        with self._sending, contextlib.suppress(OSError):
            self._connection.send(order)

    def join(self) -> None:
        """Waits for the work's end and its last message. Raises if either side failed."""
        self._reader.join()
        self._process.join()
        if self._error:
            raise self._error
        if code := self._process.exitcode:
            raise WakemapError(f"The process `{self._process.name}` ended with status {code}.")

    def close(self) -> None:
        self._process.kill()
        self._process.join()
        self._reader.join()
        self._connection.close()

    def _read(self, on_message: Callable[[Any], None]) -> None:
        try:
            for message in self._messages():
                if message == _READY:
                    self._ready.set()
                else:
                    on_message(message)
        except Exception as error:
            self._error = error
            self._process.kill()
        finally:
            self._ready.set()

    def _messages(self) -> Iterable[Any]:
        with contextlib.suppress(EOFError, OSError):
            while True:
                yield self._connection.recv()


@contextlib.asynccontextmanager
async def background() -> AsyncIterator[
    Callable[[Coroutine[None, None, None]], asyncio.Task[None]]
]:
    """Like a `TaskGroup`'s `create_task`, but leaving the block cancels what still runs."""
    tasks: set[asyncio.Task[None]] = set()

    def start(work: Coroutine[None, None, None]) -> asyncio.Task[None]:
        tasks.add(task := group.create_task(work))
        task.add_done_callback(tasks.discard)
        return task

    async with asyncio.TaskGroup() as group:
        yield start
        for task in tasks:
            task.cancel()


async def sleep_until(due_s: float) -> float:
    """Returns `due_s`, and never before it, although a timer may fire early."""
    await asyncio.sleep(due_s - time.monotonic())
    while time.monotonic() < due_s:
        await asyncio.sleep(0)
    return due_s


def _main(
    work: Callable[..., Coroutine[None, None, None]], connection: Connection, args: tuple[Any, ...]
) -> None:
    async def run() -> None:
        await work(Link(connection), *args)

    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent decides how Ctrl-C ends the work.
    with contextlib.suppress(asyncio.CancelledError, BrokenPipeError):
        uvloop.run(run())

"""Tells whether a request's body is still moving, after the kernel has taken all of it."""

import asyncio
import fcntl
import sys
import termios
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from typing import Any

import aiohttp


class Upload(aiohttp.BytesPayload):
    _transport: asyncio.Transport | None = None

    async def write_with_length(self, writer: Any, content_length: int | None) -> None:
        self._transport = writer.transport
        await super().write_with_length(writer, content_length)

    def _unacknowledged(self) -> int:
        """The bytes that the other end has yet to take."""
        if not (transport := self._transport) or transport.is_closing():
            return 0
        queued = bytes(4)
        with suppress(OSError):  # Only Linux tells.
            queued = fcntl.ioctl(transport.get_extra_info("socket"), termios.TIOCOUTQ, queued)
        return transport.get_write_buffer_size() + int.from_bytes(queued, sys.byteorder)

    @asynccontextmanager
    async def watched(self, every_s: float, on_progress: Callable[[], None]) -> AsyncIterator[None]:
        timer: asyncio.TimerHandle

        def look(before: int) -> None:
            nonlocal timer
            if (left := self._unacknowledged()) != before and before:
                on_progress()
            timer = loop.call_later(every_s, look, left)

        loop = asyncio.get_running_loop()
        timer = loop.call_later(every_s, look, 0)
        try:
            yield
        finally:
            timer.cancel()

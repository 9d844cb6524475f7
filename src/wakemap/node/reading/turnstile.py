"""Costly work goes a few at a time, so that a cheap read waits behind little of it."""

import asyncio
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from wakemap.node.refusal import Refusal

_WHY = "too many large questions are waiting; retry later, or ask another craft"


class Turnstile:
    """Whoever has not had a turn within `turn_s` is refused: at once, if that can be foreseen."""

    def __init__(
        self, turn_s: float, at_once: int = 1, clock: Callable[[], float] = time.monotonic
    ) -> None:
        self._turn_s, self._at_once, self._clock = turn_s, at_once, clock
        self._free, self._waiting = asyncio.Semaphore(at_once), 0
        self._began: list[float] = []
        """When each turn did that has yet to end."""
        self._last_s = 0.0

    def require_room(self) -> None:
        now = self._clock()
        each_s = max(self._last_s, now - min(self._began, default=now))
        if self._waiting // self._at_once * each_s > self._turn_s:
            raise Refusal(429, _WHY)

    @asynccontextmanager
    async def turn(self) -> AsyncIterator[None]:
        self.require_room()
        self._waiting += 1
        try:
            async with asyncio.timeout(self._turn_s):
                await self._free.acquire()
        except TimeoutError:
            raise Refusal(429, _WHY) from None
        finally:
            self._waiting -= 1
        self._began.append(began := self._clock())
        try:
            yield
        finally:
            self._began.remove(began)
            self._last_s = self._clock() - began
            self._free.release()

"""Costly reads take turns at the one thread that may use the map, so that a cheap read waits
behind little. One that has not had its turn in time is refused."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from wakemap.node.reading.downloads import in_turn
from wakemap.node.reading.held import Maps

SHORT_JOBS = 3
"""So many may go at once, if each takes a fraction of a second."""
_AWAITING_THE_FUSE = 8
"""It may lie behind many jobs, so a larger crowd would get its refusals late."""


class Line:
    def __init__(self, turn_s: float, at_once: int = 1) -> None:
        self._turn_s = turn_s
        self._before, self._line = asyncio.Semaphore(_AWAITING_THE_FUSE), asyncio.Semaphore(at_once)

    @asynccontextmanager
    async def turn(self, maps: Maps) -> AsyncIterator[None]:
        """The wait begins after the fuse, which all share, and which no refusal would spare."""
        async with in_turn(self._before, self._turn_s):
            await maps.with_map(lambda *_: None)
        async with in_turn(self._line, self._turn_s):
            yield

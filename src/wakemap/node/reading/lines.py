"""Costly reads take turns at the one thread that may use the map, so that a cheap read waits
behind little. One that has not had its turn in time is refused."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from wakemap.node.reading.held import Maps
from wakemap.node.reading.turnstile import Turnstile

SHORT_JOBS = 3
"""So many may go at once, if each takes a fraction of a second."""
_AWAITING_THE_FUSE = 8
"""It may lie behind many jobs, so a larger crowd would get its refusals late."""


class Line:
    def __init__(self, turn_s: float, at_once: int = 1) -> None:
        self._before, self._line = Turnstile(turn_s, _AWAITING_THE_FUSE), Turnstile(turn_s, at_once)

    @asynccontextmanager
    async def turn(self, maps: Maps) -> AsyncIterator[None]:
        """The wait begins after the fuse, which all share, and which no refusal would spare."""
        async with self._before.turn():
            await maps.with_map(lambda *_: None)
        async with self._line.turn():
            yield

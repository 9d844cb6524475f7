"""Keeps a crowd of readers from holding up the event loop, which sensors' batches need too."""

import asyncio
from collections import Counter
from collections.abc import Hashable, Iterator
from contextlib import contextmanager

from wakemap.node.refusal import Refusal


class Room:
    """Each kind of call has its own places, so slow readers of long replies keep no others out."""

    def __init__(self, places: int = 64) -> None:
        self._places, self._taken = places, Counter[Hashable]()
        self._entering = asyncio.Lock()

    def require(self, call: Hashable) -> None:
        if self._taken[call] >= self._places:
            raise Refusal(429, "too many reads are waiting; retry later, or ask another craft")

    @contextmanager
    def place(self, call: Hashable) -> Iterator[None]:
        self.require(call)
        self._taken[call] += 1
        try:
            yield
        finally:
            self._taken[call] -= 1

    async def enter(self, call: Hashable) -> None:
        """Before any costly step. One read goes on in each turn of the loop, so a save waits behind
        few of them, however many have come."""
        with self.place(call):
            async with self._entering:
                await asyncio.sleep(0)

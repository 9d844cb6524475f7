"""Keeps a crowd of readers from holding up the event loop, which sensors' batches need too."""

import asyncio
from collections import Counter, deque
from collections.abc import Hashable, Iterator
from contextlib import contextmanager

from wakemap.node.refusal import Refusal


class Room:
    """Each kind of call has its own places, so slow readers of long replies keep no others out."""

    def __init__(self, places: int = 64) -> None:
        self._places, self._taken = places, Counter[Hashable]()
        self._waiting: dict[Hashable, deque[asyncio.Future[None]]] | None = None
        """None while no read has just gone on."""

    @property
    def is_crowded(self) -> bool:
        return bool(self._waiting)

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
        """Before any costly step. In each turn of the loop one read goes on, and the kinds of call
        take turns. So a save or a cheap read waits behind few, however many have come."""
        with self.place(call):
            loop = asyncio.get_running_loop()
            if self._waiting is None:
                self._waiting = {}
                loop.call_soon(self._let_one_in)
            else:
                self._waiting.setdefault(call, deque()).append(turn := loop.create_future())
                await turn

    def _let_one_in(self) -> None:
        if not self._waiting:
            self._waiting = None
            return
        line = self._waiting.pop(call := next(iter(self._waiting)))
        if not (turn := line.popleft()).cancelled():
            turn.set_result(None)
        if line:
            self._waiting[call] = line
        asyncio.get_running_loop().call_soon(self._let_one_in)

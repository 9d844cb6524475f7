"""Large answers. Each is solved before any of it is sent, so a slow caller holds no map.

They are solved one after another: taking turns, all would end too late together. One that has
not had its turn within two seconds is refused. Its bytes count until the last has been sent.
"""

import asyncio
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import asynccontextmanager, nullcontext
from typing import Any, TypeVar

from wakemap.node.reading.turnstile import Turnstile
from wakemap.node.refusal import Refusal

MOST_UNSENT_BYTES = 48 << 20
"""Ten answers for 10,000 points of twelve candidates each."""
_P = TypeVar("_P")
_T = TypeVar("_T")


class CutOffError(TimeoutError):
    """A caller took its answer too slowly. That is no fault of the craft's."""


class Portions(deque[_P]):
    limit: asyncio.Timeout
    due_at = 0.0
    """When the next must be taken, to end within the fair time."""
    share_s = 0.0

    def __init__(self, bytes_of: Callable[[_P], int], pause_s: float) -> None:
        super().__init__()
        self._bytes_of, self._pause_s = bytes_of, pause_s

    def bytes(self) -> int:
        return sum(map(self._bytes_of, self))

    def popleft(self) -> _P:
        self._take(1)
        return super().popleft()

    def one_round(self, rounds: int) -> Iterator[_P]:
        """For an answer that is sent in so many passes over all of them. They stay, and count."""
        for portion in self:
            self._take(1 / rounds)
            yield portion

    def _take(self, portions: float) -> None:
        """A caller that still takes portions is slow, and not gone."""
        self.limit.reschedule(asyncio.get_running_loop().time() + self._pause_s)
        self.due_at += portions * self.share_s


class Downloads:
    def __init__(
        self,
        most_bytes: int = MOST_UNSENT_BYTES,
        pause_s: float = 600,
        fair_s: float = 600,
        turn_s: float = 2.0,
    ) -> None:
        """A download ends once its caller has taken nothing for `pause_s`. One that is too slow to
        end within `fair_s` gives way, when another needs the room. Costly work waits `turn_s`
        for its turn, since a client waits five seconds for the first byte."""
        self.turn_s = turn_s
        self._most_bytes, self._pause_s, self._fair_s = most_bytes, pause_s, fair_s
        self._solving = Turnstile(turn_s)
        self.require_room = self._solving.require_room
        self._unsent: dict[int, Portions[Any]] = {}

    @asynccontextmanager
    async def solved(
        self,
        solve: Callable[[Portions[_P]], Awaitable[_T]],
        bytes_of: Callable[[_P], int],
        is_large: bool,
    ) -> AsyncIterator[tuple[_T, Portions[_P]]]:
        """What `solve` returns, and the portions that it made, which the caller takes as it sends.
        A small answer waits for no other."""
        portions = Portions(bytes_of, self._pause_s)
        try:
            async with asyncio.timeout(self._pause_s) as portions.limit:
                async with self._turn() if is_large else nullcontext():
                    result = await solve(portions)
                portions.share_s = self._fair_s / (len(portions) + 1)
                portions.due_at = asyncio.get_running_loop().time() + portions.share_s
                self._unsent[id(portions)] = portions
                yield result, portions
        except TimeoutError:
            if portions.share_s and portions.limit.expired():
                raise CutOffError from None
            raise
        finally:
            self._unsent.pop(id(portions), None)

    @asynccontextmanager
    async def _turn(self) -> AsyncIterator[None]:
        async with self._solving.turn():
            self._make_room()
            yield

    def _make_room(self) -> None:
        while sum(map(Portions.bytes, self._unsent.values())) > self._most_bytes:
            slowest = min(self._unsent.values(), key=lambda portions: portions.due_at)
            if slowest.due_at > asyncio.get_running_loop().time():
                why = "too many large answers are being sent; retry later, or ask another craft"
                raise Refusal(429, why)
            if not self._unsent.pop(id(slowest)).limit.expired():
                slowest.limit.reschedule(0)

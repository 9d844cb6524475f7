"""A member's tallies: the thread that reads and writes them, and its replies to stations."""

import asyncio
import logging
import shutil
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from math import inf
from pathlib import Path
from typing import Any, TypeVar

from wakemap.history import tally
from wakemap.history.archive import Archive
from wakemap.history.tally import Position, Span
from wakemap.node.past.holdings import Holdings
from wakemap.node.past.messages import Cursor, TallyReply, TallyRequest

PAGE_BYTES = 1 << 19
_LEAST_FREE_BYTES = 256 << 20
"""Twice what the ledger's journals may need."""
_STUCK_S = 4.0
"""A client waits five seconds, and should hear the cause."""
_T = TypeVar("_T")

log = logging.getLogger(__name__)


class Keeping:
    def __init__(
        self,
        holdings: Holdings,
        folder: Path,
        least_free_bytes: int = _LEAST_FREE_BYTES,
        stuck_s: float = _STUCK_S,
    ) -> None:
        self.holdings, self.folder = holdings, folder
        self._least_free_bytes, self._stuck_s = least_free_bytes, stuck_s
        self.archive = Archive(folder)
        self._thread, self._busy_since = ThreadPoolExecutor(1, "history"), inf
        self.is_short_of_room = False

    def in_thread(self, work: Callable[..., _T], *given: Any) -> asyncio.Future[_T]:
        """The archive's."""

        def timed() -> _T:
            self._busy_since = time.monotonic()
            try:
                return work(*given)
            finally:
                self._busy_since = inf

        return asyncio.get_running_loop().run_in_executor(self._thread, timed)

    async def promptly(self, work: Callable[..., _T], *given: Any) -> _T:
        """The same, but it raises OSError once any one piece of work has held that thread long."""
        done = self.in_thread(work, *given)
        try:
            while not done.done():
                if time.monotonic() > self._busy_since + self._stuck_s:
                    raise OSError("its disk is slow or stuck")
                await asyncio.wait([done], timeout=self._stuck_s / 8)
        finally:
            done.cancel()
        return done.result()

    async def _held(self, span: Span, most_bytes: int) -> list[bytes]:
        """A craft has its tallies in its core, and a station in its archive."""
        if self.holdings.is_station:
            return await self.promptly(lambda: _first(self.archive.near(span), span, most_bytes))
        await asyncio.sleep(0)  # A station may name hundreds of spans.
        return _first(self.holdings.held(*span), span, most_bytes)

    async def check_room(self) -> None:
        with suppress(OSError):
            free = (await self.promptly(shutil.disk_usage, self.folder)).free
            was_short, self.is_short_of_room = self.is_short_of_room, free < self._least_free_bytes
            if self.is_short_of_room and not was_short:
                why = "its disk has only %d MB left. It drops none of its past days, so make room"
                log.warning(why, free // 10**6)

    async def answer(self, request: TallyRequest, most_bytes: int = PAGE_BYTES) -> TallyReply:
        """A station of release 0.9.0 names no spans. It gets this craft's own tallies in order, and
        the last position that it was given is its cursor."""
        me, tallies = self.holdings.me, dict[bytes, None]()
        rest, after = request.wanted, request.after
        if rest is None:
            rest = [Span(_after(after.position or (me, 0)), (1 << 62, 0))]
        while rest and most_bytes > 0:
            found, span, rest = await self._held(rest[0], most_bytes), rest[0], rest[1:]
            tallies |= dict.fromkeys(found)
            most_bytes -= sum(map(len, found))
            if found:
                after = Cursor.at(last := tally.decode(found[-1]).label.last)
                rest = [span._replace(first=_after(last))] * (
                    most_bytes <= 0 and last < span.last
                ) + rest
        labels = [tally.decode(its).label for its in tallies] if request.only_labels else []
        sent, cursor = [*tallies] * (not labels), after if request.wanted is None else Cursor()
        return TallyReply(
            request.nonce, cursor, bool(rest), sent, labels, self.is_short_of_room, rest, me
        )


def _after(position: Position) -> Position:
    return position[0], position[1] + 1


def _first(tallies: Iterable[bytes], span: Span, most_bytes: int) -> list[bytes]:
    """Of those with a position in the span, until they pass so many bytes. The next page begins
    after a position, so this one has all that end there."""
    found, last = [], span.first
    for data in tallies:
        if (label := tally.decode(data).label).reaches(span):
            if most_bytes <= 0 and last < min(label.last, span.last):
                break
            found.append(data)
            most_bytes, last = most_bytes - len(data), label.last
    return found

"""Maps that are held for a series of reads, so that all of an export is of one version."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass
from typing import Protocol, TypeVar

from wakemap import model
from wakemap.node.reading.snapshots import Snapshot
from wakemap.node.reading.views import Answer, Brief, Views
from wakemap.node.refusal import Refusal

NEW = "new"
_LAST = ",last"
"""Follows the digest in a series' last read."""
_MOST_HELD = 2
"""Each takes as much memory as the current map."""
_GIVES_WAY_AFTER_S = 5.0
_HELD_FOR_S = 30.0
_T = TypeVar("_T")


class Maps(Protocol):
    async def with_map(self, answer: Answer[_T], brief: Brief | None = None) -> _T: ...


@dataclass
class _Held:
    views: Views
    snapshot: Snapshot
    fused: model.FleetMap
    readers: int = 0
    series: int = 0
    """Those that have begun, and have not said that they end."""
    used_at: float = 0.0
    expiry: asyncio.TimerHandle | None = None

    @property
    def wanted_until(self) -> float:
        return self.used_at + _GIVES_WAY_AFTER_S * bool(self.series)

    async def with_map(self, answer: Answer[_T], brief: Brief | None = None) -> _T:
        return await self.views.in_worker(lambda: answer(self.snapshot, self.fused))


class HeldMaps:
    def __init__(self, views: Views, current: Maps) -> None:
        self._views, self._current = views, current
        self._held: dict[str, _Held] = {}
        """By digest."""

    @asynccontextmanager
    async def maps(self, hold: str, tokens: str) -> AsyncIterator[Maps]:
        """For a read that was admitted. Without `hold`, the current ones."""
        if not hold:
            yield self._current
            return
        is_last, hold = hold.endswith(_LAST), hold.removesuffix(_LAST)
        held = self._held.get(hold)
        if held is None or tokens not in ("", held.snapshot.fields["token"]):
            held = await self._hold_current(hold)
        if held.expiry:
            held.expiry.cancel()
        held.readers += 1
        try:
            yield held
            held.series = max(held.series + (hold == NEW) - is_last, 0)
        finally:
            held.readers, held.used_at = held.readers - 1, time.monotonic()
            if not held.readers:
                held.expiry = asyncio.get_running_loop().call_later(_HELD_FOR_S, self._drop, held)

    async def _hold_current(self, hold: str) -> _Held:
        snapshot, fused = await self._current.with_map(lambda *both: both)
        digest = snapshot.fields["digest"]
        if hold not in (NEW, digest):
            raise Refusal(410, "that map is not held here, or lacks the token; begin with hold=new")
        if digest not in self._held and len(self._held) >= _MOST_HELD:
            idlest = min(self._held.values(), key=lambda it: (it.readers, it.wanted_until))
            if idlest.readers or time.monotonic() < idlest.wanted_until:
                raise Refusal(429, "too many maps are held; retry later, or ask another craft")
            self._drop(idlest)
        held = self._held.setdefault(digest, _Held(self._views, snapshot, fused))
        held.snapshot, held.fused = snapshot, fused  # The answers are the same, but not the token.
        return held

    def _drop(self, held: _Held) -> None:
        if held.expiry:
            held.expiry.cancel()
        del self._held[held.snapshot.fields["digest"]]

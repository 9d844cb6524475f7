"""Decides when a live feeder's seals (see `seal`) are closed and set.

Each costs a batch. So a run closes its own only after rows were held up, or else every ten minutes.
"""

import asyncio
import math
import time
from collections import deque

from wakemap.feeder.backlog import Backlog
from wakemap.feeder.courier import Courier
from wakemap.feeder.fleet import Fleet
from wakemap.feeder.parcel import Parcel
from wakemap.feeder.seal import Seal

_EVERY_S, _SOONEST_S, _HELD_UP_S = 600.0, 60.0, 5.0
_TICK_S, _RETRY_S = 0.5, 5.0
_MOST_DUE = 16


class Sealer:
    def __init__(self, fleet: Fleet, courier: Courier, own: Backlog) -> None:
        self._fleet, self._courier, self._own = fleet, courier, own
        self._due = deque[tuple[Seal, Parcel]](maxlen=_MOST_DUE)
        self._opened_s = self._retry_s = time.monotonic()
        self._closed_s = -math.inf

    async def run(self) -> None:
        while True:
            if self._wants_seal() and (new := await Seal.open(self._fleet, self._courier.able[0])):
                self._own.reseal(new)
                self._opened_s = time.monotonic()
                self._closed_s = self._opened_s if self._own.closed else -math.inf
            if self._due and time.monotonic() >= self._retry_s:
                await self.set_due()
            await asyncio.sleep(_TICK_S)

    def _wants_seal(self) -> bool:
        own = self._own
        if not own.seal:
            return True
        now_s = time.monotonic()
        was_held_up = own.held_up_s > _HELD_UP_S and now_s - self._closed_s > _SOONEST_S
        is_due = was_held_up or now_s - self._opened_s > _EVERY_S
        return bool(own.seal.saves) and (is_due or own.seal.is_void) and not own.closed

    async def collect(self, backlog: Backlog) -> None:
        """Takes its seal over, if all under that is settled."""
        if (seal := await backlog.take_settled_seal()) and backlog.last and not seal.is_void:
            self._due.append((seal, backlog.last))

    async def set_due(self) -> None:
        async def try_one(due: tuple[Seal, Parcel]) -> None:
            if await due[0].set(self._fleet, due[1]) and due in self._due:
                self._due.remove(due)

        await asyncio.gather(*map(try_one, self._due))
        self._retry_s = time.monotonic() + _RETRY_S * bool(self._due)

"""A file's turn among other ledgers' files of the same hours and water, at the craft given.

It lapses unless it is renewed, as when its feeder is paused or cut off. Another may then have fed
the same rows, so no call goes out until the turn is taken anew, and the fleet asked again.
"""

import asyncio
import math
import random
from typing import Self

from wakemap.batch import Batch
from wakemap.feeder.ages import uptime_s
from wakemap.feeder.courier import Tally
from wakemap.feeder.coverage import NO_ROWS, witnesses
from wakemap.feeder.fleet import Fleet
from wakemap.feeder.ledger import Ledger
from wakemap.feeder.memo import machine
from wakemap.readers.reports import track_number

_HELD_S = 30.0
"""A turn outlasts the review of its last batch, also if its feeder is killed."""
_RENEW_S, _TIMEOUT_S, _SLOW_S = 5.0, 5.0, 15.0


class Turn:
    def __init__(self, fleet: Fleet, ledger: Ledger, rows: Batch, tally: Tally) -> None:
        self._tally, self._until_s = tally, -math.inf
        self._keeping: asyncio.Task[None] | None = None
        self._fleet, self._craft, columns = fleet, witnesses(fleet), (rows.t, rows.x, rows.y)
        where = machine(), ledger.path.resolve()  # A copy has the same name.
        self._said = {
            "feeder": f"{ledger.name} {track_number(ascii(where)):x}",
            "least": [float(column.min()) for column in columns],
            "most": [float(column.max()) for column in columns],
        }

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        if self._keeping:
            self._keeping.cancel()
            await self._is_busy(_HELD_S if self._tally.craft or self._tally.waiting > 0 else 0)

    @property
    def has_lapsed(self) -> bool:
        """Or is about to, before a call can arrive."""
        return uptime_s() + _TIMEOUT_S > self._until_s

    async def take(self) -> bool:
        """Two that each get only some of the craft both give way."""
        asked_s, is_busy = await self._ask()
        if is_busy is None:
            return False
        if is_busy:
            self._until_s = -math.inf
            await self._is_busy(0)
            await asyncio.sleep(random.random())
            return False
        self._until_s = asked_s + _HELD_S
        self._keeping = self._keeping or asyncio.create_task(self._keep())
        return True

    async def _keep(self) -> None:
        while True:
            await asyncio.sleep(_RENEW_S)
            if not self.has_lapsed:
                asked_s, is_busy = await self._ask()
                if is_busy is not None and not self.has_lapsed:
                    self._until_s = -math.inf if is_busy else asked_s + _HELD_S

    async def _ask(self) -> tuple[float, bool | None]:
        """With when it asked. It waits long only if no craft answers soon, since one may hang."""
        for timeout_s in _TIMEOUT_S, _SLOW_S:
            asked_s = uptime_s()
            if (is_busy := await self._is_busy(_HELD_S, timeout_s)) is not None:
                break
        return asked_s, is_busy

    async def _is_busy(self, seconds: float, timeout_s: float = _TIMEOUT_S) -> bool | None:
        """None if no craft answers."""
        asked = NO_ROWS | {"sources": [], "turn": self._said | {"seconds": seconds}}
        polled = await self._fleet.poll(self._craft, "/v1/covered", asked, timeout_s)
        said = [bool(it.reply.get("busy")) for it in polled.values() if it.status == 200]
        return max(said, default=None)

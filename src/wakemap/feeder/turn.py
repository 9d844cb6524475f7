"""A file's turn among other ledgers' files of the same hours and water, at the craft given."""

import asyncio
import random
import socket
from typing import Self

from wakemap.batch import Batch
from wakemap.feeder.courier import Tally
from wakemap.feeder.coverage import NO_ROWS, witnesses
from wakemap.feeder.fleet import Fleet
from wakemap.feeder.ledger import Ledger
from wakemap.readers.reports import track_number

_HELD_S = 30.0
"""A turn outlasts the review of its last batch, also if its feeder is killed."""
_RENEW_S, _TIMEOUT_S = 5.0, 5.0


class Turn:
    def __init__(self, fleet: Fleet, ledger: Ledger, rows: Batch, tally: Tally) -> None:
        self._tally = tally
        self._keeping: asyncio.Task[None] | None = None
        self._fleet, self._craft, columns = fleet, witnesses(fleet), (rows.t, rows.x, rows.y)
        where = socket.gethostname(), ledger.path.resolve()  # A copy has the same name.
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

    async def take(self) -> bool:
        """Two that each get only some of the craft both give way."""
        if not self._keeping:
            if await self._is_busy(_HELD_S):
                await self._is_busy(0)
                await asyncio.sleep(random.random())
                return False
            self._keeping = asyncio.create_task(self._keep())
        return True

    async def _keep(self) -> None:
        while True:
            await asyncio.sleep(_RENEW_S)
            await self._is_busy(_HELD_S)

    async def _is_busy(self, seconds: float) -> bool:
        asked = NO_ROWS | {"sources": [], "turn": self._said | {"seconds": seconds}}
        polled = await self._fleet.poll(self._craft, "/v1/covered", asked, _TIMEOUT_S)
        return any(attempt.reply.get("busy") for attempt in polled.values())

"""Proof, in the fleet, that what a backlog held has been sent. A copy of it may be put back later.

1. A backlog names its *seal*: a call that nobody has made yet. Whoever has settled all that it held
   *sets* the seal, by saving an empty batch under that call. A copy whose seal is set is dropped.
2. Call 1 stands for all copies that name that feed, so it is set only after the run itself has
   *closed* the seal, by stopping or by taking another. What a killed run left may be any of those
   copies, so its call has a number that only the same content has.
3. A seal must not outlast its rows. So it is set only if its own craft saved them all, and still
   counts them.
"""

import asyncio
from typing import Any, NamedTuple

from wakemap.client import repeat
from wakemap.feeder.fleet import Fleet
from wakemap.feeder.parcel import Parcel

CLOSED = 1
_TIMEOUT_S, _ASKED_CRAFT = 5.0, 8


class Seal(NamedTuple):
    craft: str
    api: str
    feed: str
    number: int = 0
    """0 while its run may add rows."""
    saves: dict[str, tuple[int, str]] = {}  # noqa: RUF012
    """The place and token of the last of its batches in each stream."""
    is_void: bool = False
    """Whether another craft has saved any."""

    @classmethod
    async def open(cls, fleet: Fleet, craft: str) -> "Seal | None":
        attempt = (await fleet.poll([craft], "/v1/feeds", None, _TIMEOUT_S))[craft]
        feed = attempt.reply.get("feed")
        return cls(craft, attempt.api, feed) if feed else None

    def after(self, saved: Parcel, stream: str, n: int) -> "Seal":
        """A repeat may have no place, and its token then covers all before it."""
        last_n = self.saves.get(stream, (0, ""))[0]
        newer = {} if 0 < n < last_n else {stream: (max(n, last_n), saved.token or "")}
        is_elsewhere = saved.craft != self.craft and saved.api != self.api
        return self._replace(saves=self.saves | newer, is_void=self.is_void or is_elsewhere)

    async def is_set(self, fleet: Fleet, able: list[str]) -> bool | None:
        """None if no craft can tell. Others can once its own has rebooted, or is retired."""
        states = await asyncio.gather(
            *(
                self._call(fleet, craft, number, {})
                for craft in {self.craft, *able[:_ASKED_CRAFT]}
                for number in {CLOSED, self.number}
            )
        )
        return None if set(states) == {"pending"} else "saved" in states

    async def set(self, fleet: Fleet, last: Parcel) -> bool:
        """It repeats the backlog's `last` watch, with no time and no claim to its water."""
        tokens = {token for _, token in self.saves.values()}
        if await fleet.counted(self.craft, [*tokens]) != tokens:
            return False
        watch = last.to_send()["watch"] | {"seconds": 0}
        if squares := watch.get("squares"):
            watch["squares"] = {name: squares[name] for name in ("column", "row")}
        body = dict.fromkeys(("t", "x", "y", "vx", "vy", "track"), ()) | {"watch": watch}
        return await self._call(fleet, self.craft, self.number, body) == "saved"

    async def _call(self, fleet: Fleet, craft: str, number: int, body: dict[str, Any]) -> str:
        endpoint = fleet.endpoint(craft, self.api)
        return (await repeat(endpoint, body, self.feed, number, _TIMEOUT_S)).state

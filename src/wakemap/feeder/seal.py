"""Proof, in the fleet, that a backlog has been sent whole. A copy of it may be put back later.

A feeder that stops leaves its backlog a *seal*: a feed on which nothing was sent. Whoever has
drained the backlog saves one empty batch on it. In any doubt a backlog is sent.
"""

from typing import Any, NamedTuple

from wakemap.client import repeat
from wakemap.feeder.fleet import Fleet
from wakemap.feeder.parcel import Parcel

_TIMEOUT_S = 5.0


class Seal(NamedTuple):
    craft: str
    api: str
    feed: str

    @classmethod
    async def open(cls, fleet: Fleet, craft: str) -> "Seal | None":
        attempt = (await fleet.poll([craft], "/v1/feeds", None, _TIMEOUT_S))[craft]
        feed = attempt.reply.get("feed")
        return cls(craft, attempt.api, feed) if feed else None

    async def is_set(self, fleet: Fleet) -> bool:
        return await self._call(fleet, {})

    async def set(self, fleet: Fleet, last: Parcel) -> None:
        """It repeats the backlog's `last` watch, with no time and no claim to its water."""
        watch = last.to_send()["watch"] | {"seconds": 0}
        if squares := watch.get("squares"):
            watch["squares"] = {name: squares[name] for name in ("column", "row")}
        await self._call(
            fleet, dict.fromkeys(("t", "x", "y", "vx", "vy", "track"), ()) | {"watch": watch}
        )

    async def _call(self, fleet: Fleet, body: dict[str, Any]) -> bool:
        said = await repeat(fleet.endpoint(self.craft, self.api), body, self.feed, 1, _TIMEOUT_S)
        return said.state == "saved"

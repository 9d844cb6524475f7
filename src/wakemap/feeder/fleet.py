"""A fleet as a sensor finds it."""

import asyncio
from collections.abc import Iterable
from dataclasses import dataclass, replace
from typing import Any, Self

import aiohttp

from wakemap.area import Area
from wakemap.client import Attempt, ClientError, Endpoint, Target
from wakemap.errors import WakemapError

TIMEOUT_S = 15.0
_GREETING_S = 8.0  # A first reply over TLS takes three round trips.
_TOKENS_A_CALL = 2000


class Replaced(WakemapError):
    """Another fleet answers at a craft's address, and may have another area."""


@dataclass(frozen=True, slots=True)
class Fleet:
    http: aiohttp.ClientSession
    target: Target
    id: str
    area: Area
    reached: list[str]
    """The craft that could save then; if none could, those that answered."""

    @classmethod
    async def find(cls, http: aiohttp.ClientSession, target: Target) -> Self:
        """Raises `Unavailable` if no craft answers now."""
        fleet = cls(http, target, *await target.renewed().greet(http, _GREETING_S))
        if not fleet.id.replace("-", "").replace("_", "").isalnum():  # It names files.
            raise ClientError(f"{fleet.id!r} is not the id of a fleet")
        able = await fleet.can_save(fleet.reached) if len(fleet.reached) > 1 else []
        return replace(fleet, reached=able or fleet.reached)

    def endpoint(self, craft: str, api: str = "") -> Endpoint:
        """`api` is for a craft that only an earlier run was given."""
        target = self.target.renewed()
        return Endpoint(self.http, target.craft.get(craft, api), target.key, target.reread_key)

    async def poll(
        self, craft: Iterable[str], path: str, body: Any, timeout_s: float = TIMEOUT_S
    ) -> dict[str, Attempt]:
        target = self.target.only(craft).renewed()
        return await target.poll(self.http, path, timeout_s, "POST", body)

    async def confirm(self, craft: str) -> None:
        """Waits until that craft names its fleet. Raises `Replaced` if it is another."""
        while True:
            attempt = await self.endpoint(craft).call("GET", "/v1/area", TIMEOUT_S)
            if (said := attempt.reply.get("fleet")) == self.id:
                return
            if said:
                raise Replaced(f"{craft} now belongs to another fleet")
            await asyncio.sleep(0.5)

    async def can_save(self, craft: Iterable[str]) -> list[str]:
        opened = await self.poll(craft, "/v1/feeds", None, 5)
        return [name for name, attempt in opened.items() if attempt.status == 201]

    async def counted(self, craft: str, tokens: list[str]) -> set[str]:
        """Those whose batches that craft says it counts."""
        found: set[str] = set()
        for start in range(0, len(tokens), _TOKENS_A_CALL):
            some = tokens[start : start + _TOKENS_A_CALL]
            attempt = (await self.poll([craft], "/v1/counted", {"tokens": some}))[craft]
            if attempt.status == 200:
                found |= set(some).difference(attempt.reply["lacking"])
        return found

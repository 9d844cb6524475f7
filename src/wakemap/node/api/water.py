"""The calls by which `feed` learns what other feeds watch."""

from collections.abc import Callable

from aiohttp import web
from msgspec.structs import replace

from wakemap.node.api.http import read_body, reply
from wakemap.node.reading.water import Listener, Listeners, Sample


class WaterCalls:
    def __init__(self, water: Listeners, generation: Callable[[], str]) -> None:
        self._water, self._generation = water, generation

    async def owners(self, request: web.Request) -> web.Response:
        """Say how a live feed fares, and learn which water the AIS feeds in reach own."""
        owners = self._water.owners(await read_body(request, Listener))
        return reply(request, replace(owners, generation=self._generation()))

    async def covered(self, request: web.Request) -> web.Response:
        """Learn whether another ledger has fed a file of the same hours and water."""
        return reply(request, await self._water.covered(await read_body(request, Sample)))

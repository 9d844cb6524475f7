"""The calls by which `feed` learns what other feeds watch."""

from aiohttp import web

from wakemap.node.api.http import read_body, reply
from wakemap.node.reading.water import Listener, Listeners, Sample


class WaterCalls:
    def __init__(self, water: Listeners) -> None:
        self._water = water

    async def owners(self, request: web.Request) -> web.Response:
        """Say how a live feed fares, and learn which water the AIS feeds in reach own."""
        return reply(request, self._water.owners(await read_body(request, Listener)))

    async def covered(self, request: web.Request) -> web.Response:
        """Learn whether another ledger has fed a file of the same hours and water."""
        return reply(request, await self._water.covered(await read_body(request, Sample)))

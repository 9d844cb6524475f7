"""Seeks the added craft that nobody has heard yet. Those in its bundle may all have left."""

import asyncio
from contextlib import suppress

from wakemap.errors import WakemapError
from wakemap.node.driver import Driver
from wakemap.node.links import addresses

_LOOK_UP_EVERY_S = 5.0


async def seek(driver: Driver, port: int) -> None:
    """Until cancelled. Once it has an address, such a craft is probed like any that is silent."""
    craft = driver.craft
    while True:
        await asyncio.sleep(_LOOK_UP_EVERY_S)
        for other in sorted(craft.others - craft.cards.keys()):
            if host := (craft.roster.added_hosts or {}).get(craft.roster.name(other)):
                with suppress(WakemapError):
                    found, *_ = await addresses.look_up(addresses.join(host, port))
                    with driver as core:
                        if other in craft.others and other not in craft.cards:
                            core.peers.locate(other, addresses.join(found, port))

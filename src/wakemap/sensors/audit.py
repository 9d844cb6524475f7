"""Asks the fleet whether it still has what a ledger calls saved. A restore of every craft takes
each craft's last batches, and a repeat of such a call is then `absent`."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

import aiohttp
from msgspec import msgpack

from wakemap.sensors.courier import Fleet

_TIMEOUT_S = 3.0


class Call(NamedTuple):
    batch: int
    craft: str
    feed: str
    number: int


async def lost(
    http: aiohttp.ClientSession, fleet: Fleet, saved: Iterable[Call]
) -> tuple[list[Call], bool]:
    """With whether a craft that was reached has yet to decide on a call of its own."""
    by_craft, found = defaultdict(list), []
    for call in sorted(saved, reverse=True):
        by_craft[call.craft].append(call)

    async def ask(craft: str) -> bool:
        at = craft if craft in fleet.reached else fleet.reached[0]
        endpoint = fleet.target.renewed().endpoint(http, at)
        for call in by_craft[craft]:  # Without rows, so that it can count nothing.
            path = f"/v1/feeds/{call.feed}/batches/{call.number}"
            attempt = await endpoint.call("PUT", path, _TIMEOUT_S, msgpack.encode({}))
            if (state := attempt.reply.get("state")) != "absent":
                return state == "pending" and at == craft
            found.append(call)
        return False

    return found, any(await asyncio.gather(*map(ask, by_craft)))

"""Asks the fleet whether it still has what a ledger calls saved, since a restore of every craft
takes each craft's last batches. A call without rows only asks, and counts nothing."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

import aiohttp
from msgspec import msgpack

from wakemap.feeder.courier import Fleet
from wakemap.feeder.ledger import Call, Ledger

_TIMEOUT_S = 15.0


@dataclass(slots=True)
class Audit:
    lost: list[int] = field(default_factory=list)
    """The ids of batches."""
    untold: set[str] = field(default_factory=set)
    """The craft of calls that only they can tell of, and have not."""


async def audit(
    http: aiohttp.ClientSession, fleet: Fleet, ledger: Ledger, calls: Iterable[Call]
) -> Audit:
    """Each craft's feeds, newest first, until one is too old to tell. A run saves a feed's calls in
    order, so each run's are followed back to the last that is saved, whichever file they hold."""
    found, feeds = Audit(), defaultdict[str, dict[str, None]](dict)
    for call in sorted(calls, reverse=True):
        if call.state == "saved" and call.feed:
            feeds[call.craft][call.feed] = None

    async def ask(craft: str, feed: str, number: int) -> object:
        at = craft if craft in fleet.reached else fleet.reached[0]
        endpoint, path = fleet.target.renewed().endpoint(http, at), f"/v1/feeds/{feed}/batches/"
        attempt = await endpoint.call("PUT", f"{path}{number}", _TIMEOUT_S, msgpack.encode({}))
        if attempt.status in (409, 422):
            return "lost"
        return {200: "saved", 400: "unknown", 410: "unknown"}.get(attempt.status, "pending")

    async def go_back(craft: str) -> None:
        for feed, calls in ((f, calls) for f in feeds[craft] for calls in ledger.saved_calls(f)):
            for batch, number in calls:
                if (state := await ask(craft, feed, number)) == "lost":
                    found.lost.append(batch)
                    continue
                if state == "pending":
                    found.untold.add(craft)
                if state != "saved":
                    return
                break

    await asyncio.gather(*map(go_back, feeds))
    return found

"""Asks the fleet whether it still counts what a ledger calls saved, since a restore of every craft
takes each craft's last batches. Any craft can tell by a batch's token."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable

from wakemap.client import repeat
from wakemap.feeder.fleet import Fleet
from wakemap.feeder.ledger import Call, Ledger

_TIMEOUT_S = 15.0


async def lost(fleet: Fleet, ledger: Ledger, calls: Iterable[Call]) -> set[int]:
    """The ids of the saved batches that the fleet does not show."""

    async def of_craft(craft: str, calls: list[Call]) -> list[int]:
        tokens = await _tokens(fleet, ledger, craft, calls)
        counted = await fleet.counted(craft, list({*filter(None, tokens.values())})) | {""}
        return [call.id for call in calls if tokens.get(call.id) not in counted]

    saved = defaultdict[str, list[Call]](list)
    for call in calls:
        if call.state == "saved" and call.feed:
            saved[call.craft if call.craft in fleet.reached else fleet.reached[0]].append(call)
    return set().union(*await asyncio.gather(*map(of_craft, saved, saved.values())))


async def _tokens(fleet: Fleet, ledger: Ledger, craft: str, calls: list[Call]) -> dict[int, str]:
    """Earlier releases kept none. A call without rows only asks, and its token serves for all that
    its feed saved before. One that is too old to tell is older than any copy, and needs none."""
    tokens, of_feed = {c.id: c.token for c in calls if c.token is not None}, dict[object, str]()
    for call in sorted((c for c in calls if c.token is None), key=lambda call: -call.number):
        if call.feed not in of_feed:
            said = await repeat(fleet.endpoint(craft), {}, call.feed or "", call.number, _TIMEOUT_S)
            if said.state not in ("saved", "unknown"):
                continue
            of_feed[call.feed] = said.token
        tokens[call.id] = of_feed[call.feed]
        ledger.note_token(call, tokens[call.id])
    return tokens

"""Asks the fleet whether it still has what a ledger calls saved. A restore of every craft takes
each craft's last batches, and a repeat of such a call is then `absent`."""

import asyncio
from collections import defaultdict
from collections.abc import Container, Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

import aiohttp
from msgspec import msgpack

from wakemap.feeder.courier import Fleet

_TIMEOUT_S = 3.0
_NEW_LEDGER = "Give a new --state-dir to send what the fleet lacks"


class Call(NamedTuple):
    batch: int
    craft: str
    feed: str
    number: int
    run: str
    claim: int | None
    """None up to 0.5.0."""


@dataclass(slots=True)
class Audit:
    lost: list[Call] = field(default_factory=list)
    pending: set[str] = field(default_factory=set)
    """The craft of calls that only they can tell of, and have not."""
    unheard_of: bool = False
    """The call before such a one is pending too. Any craft knows that one, if it was counted."""
    unknown: bool = False
    """Of some call, nobody will ever tell."""

    def refusal(self) -> str:
        """For a fleet that is known to have lost rows."""
        cause = (
            "this ledger has saved some of these rows, but the fleet does not know of that, as "
            "after a restore from older copies"
        )
        if self.unknown or not self.pending:
            return f"{cause}. {_NEW_LEDGER}"
        return (
            f"{cause}. {min(self.pending)} has yet to tell which are lost: run this again with "
            "every craft up, and give all that the earlier runs had"
        )


async def audit(
    http: aiohttp.ClientSession, fleet: Fleet, saved: Iterable[Call], doubted: Container[int | None]
) -> Audit:
    """Each craft's runs, newest first, as far as one that has left something there. That one may
    be from after a restore, so it goes on from each `doubted` claim, and the last run of 0.5.0."""
    found, runs = Audit(), defaultdict[str, dict[str, list[Call]]](dict)
    for call in sorted(saved, reverse=True):
        runs[call.craft].setdefault(call.run, []).append(call)

    async def ask(call: Call) -> object:
        at = call.craft if call.craft in fleet.reached else fleet.reached[0]
        endpoint = fleet.target.renewed().endpoint(http, at)
        path = f"/v1/feeds/{call.feed}/batches/{call.number}"
        # Without rows, so that it can count nothing.
        attempt = await endpoint.call("PUT", path, _TIMEOUT_S, msgpack.encode({}))
        return attempt.reply.get("state")

    async def go_back(craft: str) -> None:
        done = set[bool]()
        for calls in runs[craft].values():
            if (is_old := calls[0].claim is None) in done and calls[0].claim not in doubted:
                continue
            # A stand-in saves a neighbour's batches among its own, so only numbers tell the order.
            ended = set[str]()
            for call in sorted(calls, key=lambda call: -call.number):
                if call.feed in ended:
                    continue
                if (state := await ask(call)) == "absent":
                    found.lost.append(call)
                    continue
                ended.add(call.feed)
                if state in ("unknown", "invalid"):
                    found.unknown = True
                elif state != "saved":
                    found.pending.add(craft)
                    before = call._replace(number=call.number - 1)
                    if before.number and await ask(before) == "pending":
                        found.unheard_of = True
                    return
            (done.add if ended else done.discard)(is_old)

    await asyncio.gather(*map(go_back, runs))
    return found

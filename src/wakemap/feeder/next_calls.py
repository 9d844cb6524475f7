"""Proof, in the fleet, that a backlog has gone on since a copy of it was made.

1. A backlog names calls that nobody has made: at each craft, the *next* on the feed that carries
   its rows, and a *claim*. One commit records a call and names the one after it.
2. Before its first call on any feed it makes a claim, which is an empty batch. So whichever way its
   rows go out, one of the calls that any earlier copy names is counted first.
3. An heir asks about all of them. If one is counted, it has an old copy, and sets the rows aside.
4. A craft that is away cannot tell. Its heir then waits if it knows that it has a copy. Otherwise
   it looks like any restart, and goes on.
5. A command names nothing until it sends its first batch. A known copy from that time is set aside.
6. A craft answers a claim and its repeat alike. So heirs on two clones take turns: each takes the
   backlog's turn before it asks, and keeps it while it has the backlog.
"""

import asyncio
import secrets
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from wakemap.client import repeat
from wakemap.feeder.fleet import Fleet
from wakemap.readers.reports import track_number

CLAIMED_CRAFT = 3
"""A backlog names a claim at its own craft, and at the first that would stand in."""
_TIMEOUT_S, _ASKED_CRAFT = 5.0, 8
_TURN_S = 90.0


class Call(NamedTuple):
    api: str
    feed: str
    number: int

    def following(self) -> "Call":
        return self._replace(number=self.number + 1)


Calls = dict[str, Call]
"""By craft."""


async def opened(fleet: Fleet, craft: Iterable[str]) -> Calls:
    """The first call of a new feed, at those that can save."""
    polled = await fleet.poll(craft, "/v1/feeds", None, _TIMEOUT_S)
    feeds = ((name, its) for name, its in polled.items() if its.status == 201)
    return {name: Call(attempt.api, attempt.reply["feed"], 1) for name, attempt in feeds}


def unused(calls: Calls) -> Calls:
    """Other calls on the same feeds, for a backlog that begins while no craft can open one."""
    return {
        craft: call._replace(number=(1 << 41) + secrets.randbits(44))
        for craft, call in calls.items()
    }


async def take_turn(fleet: Fleet, craft: list[str], backlog: Path, machine: str) -> bool:
    """Its place lies before all time, so it meets no file's. Two that each get only some of the
    craft both give way."""

    async def is_busy(seconds: float) -> bool:
        turn = {"feeder": f"{heir:x}", "least": place, "most": place, "seconds": seconds}
        asked = {"t": [], "x": [], "y": [], "sources": [], "turn": turn}
        polled = await fleet.poll(craft, "/v1/covered", asked, _TIMEOUT_S)
        return any(its.reply.get("busy") for its in polled.values())

    heir = track_number(ascii([machine, backlog.resolve()]))
    place = -1.0, float(track_number(backlog.name)), 0.0
    if is_anothers := await is_busy(_TURN_S):
        await is_busy(0)
    return not is_anothers


async def in_doubt(fleet: Fleet, able: list[str], *named: Calls) -> list[str] | None:
    """The craft whose calls none can tell of. None if any call is counted."""

    async def ask(craft: str, call: Call) -> str:
        endpoint = fleet.endpoint(craft, call.api)
        return (await repeat(endpoint, {}, call.feed, call.number, _TIMEOUT_S)).state

    async def states(craft: str, call: Call) -> set[str]:
        """Others can tell once its own has rebooted, or is retired."""
        if (state := await ask(craft, call)) != "pending":
            return {state}
        return {state, *await asyncio.gather(*(ask(its, call) for its in able[:_ASKED_CRAFT]))}

    calls = [its for some in named for its in some.items()]
    found = await asyncio.gather(*(states(*its) for its in calls))
    if any("saved" in its for its in found):
        return None
    return sorted(
        {craft for (craft, _), its in zip(calls, found, strict=True) if its == {"pending"}}
    )

"""Proof, in the fleet, that a backlog has gone on since a copy of it was made.

1. A backlog names calls that nobody has made: at each craft, the *next* on the feed that carries
   its rows, and a *claim*. One commit records a call and names the one after it.
2. Before its first call on any feed it makes a claim, which is an empty batch. So whichever way its
   rows go out, one of the calls that any earlier copy names is counted first. An heir that was
   given other addresses makes a claim of the earlier ones, which may be of the same craft.
3. An heir asks about all of them. If one is counted, it has an old copy, and sets the rows aside.
4. A craft that is away cannot tell. Its heir then waits if it knows that it has a copy. Otherwise
   it looks like any restart, and goes on.
5. A command names nothing until it sends its first batch. A known copy from that time is set aside.
6. A craft answers a claim and its repeat alike. So the feeders of two clones take turns: a call
   goes out only under the backlog's turn at that craft. Whoever has not had the turn all along,
   the original too, first asks about the named calls.
7. A craft that restarts forgets turns. So a turn is trusted for seconds only, and an heir on
   another machine or folder waits that long.
8. The original may have a claim in doubt that its clone then makes. So such an heir also makes the
   call after its claim, the *mark*, which the original never makes.
"""

import asyncio
import math
import secrets
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple

from wakemap.client import Attempt, repeat
from wakemap.errors import WakemapError
from wakemap.feeder.ages import uptime_s
from wakemap.feeder.fleet import TIMEOUT_S, Fleet
from wakemap.readers.reports import track_number

CLAIMED_CRAFT = 3
"""A backlog names a claim at its own craft, and at the first that would stand in."""
_TIMEOUT_S, _ASKED_CRAFT = 5.0, 8
TRUSTED_S, _HELD_S = 3.0, 10.0


class Overtaken(WakemapError):
    """The feeder of a clone has a backlog's turn, or has gone on with it."""


class Call(NamedTuple):
    api: str
    feed: str
    number: int

    def following(self) -> "Call":
        return self._replace(number=self.number + 1)


Calls = dict[str, Call]
"""By craft."""
Named = list[tuple[str, Call]]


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


class BacklogTurn:
    """Its place lies before all time, so it meets no file's."""

    def __init__(
        self, fleet: Fleet, backlog: Path, holder: str, named: Callable[[], Named]
    ) -> None:
        self._fleet, self._named = fleet, named
        place = -1.0, float(track_number(backlog.name)), 0.0
        self._turn = {"feeder": holder, "least": place, "most": place}
        self._locks = defaultdict[str, asyncio.Lock](asyncio.Lock)
        self._trusted_s = defaultdict[str, float](lambda: -math.inf)
        self._checked_s = self._trusted_s.copy()

    async def _ask(self, craft: Iterable[str], seconds: float, timeout_s: float) -> list[Attempt]:
        asked = {
            "t": [],
            "x": [],
            "y": [],
            "sources": [],
            "turn": self._turn | {"seconds": seconds},
        }
        return list((await self._fleet.poll(craft, "/v1/covered", asked, timeout_s)).values())

    async def take(self, craft: list[str]) -> bool:
        """As an heir. Two that each get only some of the craft both give way."""
        polled = await self._ask(craft, _HELD_S, _TIMEOUT_S)
        if is_anothers := any(its.reply.get("busy") for its in polled):
            await self._ask(craft, 0, _TIMEOUT_S)
        return not is_anothers

    async def hold(self, craft: str, renews: bool = False) -> Attempt | None:
        """Before a call at that craft. Returns the attempt if the craft did not answer, and the
        call must then not be made. Raises `Overtaken`."""
        if (wanted_s := uptime_s()) < self._trusted_s[craft] and not renews:
            return None
        async with self._locks[craft]:
            if self._checked_s[craft] > wanted_s or craft not in self._fleet.target.craft:
                return None
            asked_s, [attempt] = uptime_s(), await self._ask([craft], _HELD_S, TIMEOUT_S)
            if not attempt.status:
                self._trusted_s[craft] = -math.inf
                return attempt
            if attempt.reply.get("busy"):
                raise Overtaken
            if uptime_s() >= self._trusted_s[craft]:
                named = self._named()
                if {*await counted(self._fleet, [craft], named)} & {*self._named()}:
                    raise Overtaken
            self._trusted_s[craft], self._checked_s[craft] = asked_s + TRUSTED_S, uptime_s()
        return None


async def to_claim(fleet: Fleet, able: list[str], claims: Calls) -> str | None:
    """The craft whose claim can be made now."""
    if found := next((craft for craft in able if craft in claims), None):
        return found
    earlier = [its for its in claims.items() if its[0] not in fleet.target.craft]
    states = await _states(fleet, able, earlier)
    return next((craft for (craft, _), its in states if its != {"pending"}), None)


async def counted(fleet: Fleet, able: list[str], named: Named) -> Named:
    return [its for its, states in await _states(fleet, able, named) if "saved" in states]


async def in_doubt(fleet: Fleet, able: list[str], named: Named) -> list[str] | None:
    """The craft whose calls none can tell of. None if any call is counted."""
    found = await _states(fleet, able, named)
    if any("saved" in states for _, states in found):
        return None
    return sorted({craft for (craft, _), states in found if states == {"pending"}})


async def _states(
    fleet: Fleet, able: list[str], named: Named
) -> list[tuple[tuple[str, Call], set[str]]]:
    async def ask(craft: str, call: Call) -> str:
        endpoint = fleet.endpoint(craft, call.api)
        return (await repeat(endpoint, {}, call.feed, call.number, _TIMEOUT_S)).state

    async def states(craft: str, call: Call) -> set[str]:
        """Others can tell once its own has rebooted, or is retired."""
        if (state := await ask(craft, call)) != "pending":
            return {state}
        return {state, *await asyncio.gather(*(ask(its, call) for its in able[:_ASKED_CRAFT]))}

    return list(zip(named, await asyncio.gather(*(states(*its) for its in named)), strict=True))

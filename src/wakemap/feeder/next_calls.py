"""Proof, in the fleet, that a backlog has gone on since a copy of it was made.

1. A backlog names calls that nobody has made: at each craft, the *next* on the feed that carries
   its rows, and a *claim*. One commit records a call and names the one after it.
2. Before its first call on any feed it names that call, makes a claim, which is an empty batch, and
   waits until that is settled. So whichever way its rows go out, one of the calls that any earlier
   copy names is counted first. If it has no claim at their craft, it makes any that it can.
   If it can make none, it is *stranded*, and waits on disk. Fresh rows go to a new backlog.
3. An heir asks about all of them. If one is counted, it has an old copy, and sets the rows aside.
4. A craft that is away cannot tell. Its heir then waits if it knows that it has a copy. Otherwise
   it looks like any restart, and goes on if it can make a claim.
5. A command names nothing until it sends its first batch. A known copy from that time is set aside.
6. A craft answers a call and its repeat alike. So the feeders of two clones take turns. Each call
   carries its turn's *ticket*, and the craft refuses it if another has had the turn since, or if it
   has restarted. A ticket is used only after asking about the named calls.
7. Whoever has not renewed a turn for some seconds asks again, since a clone may use another craft.
8. A feeder may have a claim in doubt that its clone then makes. So unless it has always had the
   turn, it also makes the calls after its claim, the *marks*, one by one, until it has made two
   under one ticket. Nobody else can have tried the second, so each clone names a counted call.
9. A call at a further craft is named before a claim, and becomes a claim itself only after that.
   So any copy names the one or the other.
"""

import asyncio
import math
import secrets
from collections import defaultdict
from collections.abc import Callable, Iterable
from contextlib import suppress
from itertools import compress, starmap
from pathlib import Path
from typing import NamedTuple

from wakemap.client import Attempt, Endpoint, repeat
from wakemap.errors import WakemapError
from wakemap.feeder.ages import uptime_s
from wakemap.feeder.fleet import TIMEOUT_S, Fleet
from wakemap.readers.reports import track_number

CLAIMED_CRAFT = 3
"""A backlog names a claim at its own craft, and at the first that would stand in."""
_TIMEOUT_S, _ASKED_CRAFT = 5.0, 8
TRUSTED_S, _HELD_S = 3.0, 10.0
_NO_BATCH = b"\x80"
"""An empty map. A call with it only asks."""
_ANOTHERS = "this feed belongs to"
"""So a craft says of the call of another that is not retired."""


class Overtaken(WakemapError):
    """The feeder of a clone has a backlog's turn, or has gone on with it."""


class Stranded(WakemapError):
    """None of a backlog's claims can be made now."""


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
        self._turn = {"feeder": f"{holder} {backlog.stem}", "least": place, "most": place}
        self._locks = defaultdict[str, asyncio.Lock](asyncio.Lock)
        self._trusted_s = defaultdict[str, float](lambda: -math.inf)
        self._checked_s = self._trusted_s.copy()
        self._tickets: dict[str, str] = {}
        self.breaks = -1
        """How often another may have had the turn, since its first ticket."""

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

    async def hold(self, craft: str, renews: bool = False) -> Attempt | str:
        """The ticket for a call at that craft. Returns the attempt if the craft did not answer, and
        the call must then not be made. Raises `Overtaken`."""
        if (wanted_s := uptime_s()) >= self._trusted_s[craft] or renews:
            async with self._locks[craft]:
                is_due = self._checked_s[craft] <= wanted_s and craft in self._fleet.target.craft
                if is_due and (failed := await self._renew(craft)):
                    self._trusted_s[craft] = -math.inf
                    self.breaks += not self._tickets
                    return failed
        return self._tickets.get(craft, "")

    async def _renew(self, craft: str) -> Attempt | None:
        asked_s, [attempt] = uptime_s(), await self._ask([craft], _HELD_S, TIMEOUT_S)
        if not attempt.status:
            return attempt
        if attempt.reply.get("busy"):
            raise Overtaken
        known = self._tickets.get(craft)
        ticket = attempt.reply.get("ticket", known or "")
        has_lapsed = ticket != known or uptime_s() >= self._trusted_s[craft]
        if has_lapsed and (failed := await self._ask_about_named(craft)):
            return failed
        self._tickets[craft], self.breaks = ticket, self.breaks + (ticket != known)
        self._trusted_s[craft], self._checked_s[craft] = asked_s + TRUSTED_S, uptime_s()
        return None

    async def _ask_about_named(self, craft: str) -> Attempt | None:
        """That craft must answer for its own. Any other may be away."""
        named, endpoint = self._named(), self._fleet.endpoint(craft)
        own = [its for its in named if its[0] == craft]
        attempts = await asyncio.gather(*(_ask_about(endpoint, call) for _, call in own))
        found = {its for its, attempt in zip(own, attempts, strict=True) if attempt.status == 200}
        found.update(await counted(self._fleet, [craft], [its for its in named if its not in own]))
        if found.intersection(self._named()):
            raise Overtaken
        return next((attempt for attempt in attempts if not attempt.status), None)


async def to_claim(fleet: Fleet, craft: str, claims: Calls) -> str | None:
    """Whose claim can be made now, before rows that go to that craft. It takes a retired one's."""

    async def can_be_made(other: str, call: Call) -> bool:
        there = fleet.endpoint(other, call.api)
        opening, its, said = await asyncio.gather(
            there.call("POST", "/v1/feeds", _TIMEOUT_S),
            _ask_about(there, call, _TIMEOUT_S),
            _ask_about(fleet.endpoint(craft), call, _TIMEOUT_S),
        )
        return (opening.status == 201 and _is_taken(its)) or _is_taken(said)

    if craft in claims:
        while not (asked := await _ask_about(fleet.endpoint(craft), claims[craft])).status:
            await asyncio.sleep(0.5)
        if _ANOTHERS not in asked.error:
            return craft
    found = await asyncio.gather(*starmap(can_be_made, claims.items()))
    return next(compress(claims, found), None)


async def is_stranded(fleet: Fleet, craft: str, claims: Calls) -> bool:
    """False also if that craft does not say."""
    with suppress(TimeoutError):
        async with asyncio.timeout(2 * _TIMEOUT_S):
            return bool(claims) and not await to_claim(fleet, craft, claims)
    return False


async def are_retired(fleet: Fleet, craft: str, named: Named) -> bool:
    """Whether that craft, which is none of theirs, takes these calls."""
    asked = (_ask_about(fleet.endpoint(craft), call, _TIMEOUT_S) for _, call in named)
    return craft not in dict(named) and all(map(_is_taken, await asyncio.gather(*asked)))


def _is_taken(asked: Attempt) -> bool:
    return "state" in asked.reply and _ANOTHERS not in asked.error


async def _ask_about(endpoint: Endpoint, call: Call, timeout_s: float = TIMEOUT_S) -> Attempt:
    path = f"/v1/feeds/{call.feed}/batches/{call.number}"
    return await endpoint.call("PUT", path, timeout_s, _NO_BATCH)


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

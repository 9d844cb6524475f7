"""A station asks for the positions that it lacks: their craft, then stations, and then anyone."""

import asyncio
import logging
import os
import time
from collections import defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from math import inf

import aiohttp
from yarl import URL

from wakemap.credentials import Bundle
from wakemap.history.relay import ANYONE
from wakemap.history.summaries import positions
from wakemap.history.tally import Label, Position, Span
from wakemap.node.links import addresses
from wakemap.node.past import messages
from wakemap.node.past.keeping import Keeping
from wakemap.node.past.messages import Cursor, TallyReply, TallyRequest
from wakemap.node.past.stock import Stock
from wakemap.replication import Face, Site

_ASK_EVERY_S, _AGAIN_S = 30.0, 5.0
_TIMEOUT = aiohttp.ClientTimeout(sock_connect=5, sock_read=20)
_CALL_EVERY_S, _QUIET_S = 900.0, 10.0
"""At most, through other members, until its batches have paused for so long."""
_PAUSES_S = 10.0, 86_400.0
"""Before a member is asked for the same again. Each is twice the last."""
_ADMITTED_S = 3.0
"""What is still lacking so long after a member has answered is asked of the next."""
_LABELS_WAIT_S = 0.5
_AT_ONCE, _SPANS_OF_A_CALL, _TRIES = 32, 12, 3

log = logging.getLogger(__name__)


@dataclass
class _Source:
    asked_at: float = -inf
    positions: int = -1
    """Of its summary here, when it was last asked."""
    answered: dict[Position, float] = field(default_factory=dict)
    """When it first answered for each span that is still wanted, by where that begins."""
    pauses: dict[Span, tuple[float, float]] = field(default_factory=dict)
    """For each span that it has answered for: when it may be asked again, and the last pause."""
    wanted: list[Span] = field(default_factory=list)
    """Of a call through other members that it has yet to answer."""
    rest: list[Span] = field(default_factory=list)
    """It has said that it has more of these."""
    after: tuple[int, Cursor] = -1, Cursor()
    """If it is of release 0.9.0: how far it has been read into that opening of the archive."""
    fetching: asyncio.Task[None] | None = None
    refined: set[Span] = field(default_factory=set)
    """Its rough tallies here for which it has answered such a call."""
    trouble: str = ""
    failures: int = 0
    """In a row."""
    is_short_of_room: bool = False
    showing: tuple[int, asyncio.Task[list[Label] | None]] | None = None
    """Its labels, asked for when its summary here had so many positions."""

    def due(self, spans: Iterable[Span]) -> list[Span]:
        now = time.monotonic()
        return [span for span in spans if self.pauses.get(span, (now,))[0] <= now]

    def passed_over(self, spans: Iterable[Span]) -> list[Span]:
        before = time.monotonic() - _ADMITTED_S
        return [span for span in spans if self.answered.get(span.first, inf) < before]

    def note_answer(self, spans: Iterable[Span]) -> None:
        now = time.monotonic()
        self.answered = {span.first: self.answered.get(span.first, now) for span in spans}

    def pause(self, asked: Iterable[Span], lacking: Collection[Span]) -> None:
        self.pauses = {span: its for span, its in self.pauses.items() if span in lacking}
        for span in self.due(asked):
            pause_s = min(2 * self.pauses[span][1], _PAUSES_S[1]) if span in self.pauses else 0
            self.pauses[span] = time.monotonic() + (pause_s := pause_s or _PAUSES_S[0]), pause_s


class Gathering:
    def __init__(self, bundle: Bundle, craft: Face, keeping: Keeping, stock: Stock) -> None:
        self._bundle, self._craft, self._keeping, self._stock = bundle, craft, keeping, stock
        self._sources = defaultdict[int, _Source](_Source)
        self._of_stations: list[Span] = []
        """What its own craft cannot be asked for, or does not have."""
        self._of_anyone: list[Span] = []
        """What no station in reach has either. A keeper's draft is rougher than theirs."""
        self._opening = -1
        self._room = asyncio.Semaphore(_AT_ONCE)
        self._session: aiohttp.ClientSession | None = None

    @property
    def short_of_room(self) -> list[int]:
        short = [key for key, its in self._sources.items() if its.is_short_of_room]
        own = [self._craft.me] * self._keeping.is_short_of_room
        return sorted(own + [member for member in short if member in self._craft.everyone])

    async def close(self) -> None:
        for source in self._sources.values():
            for task in filter(None, (source.fetching, source.showing and source.showing[1])):
                task.cancel()
        if self._session:
            await self._session.close()

    def _spans(self, member: int) -> list[Span]:
        """With those of the tallies that have lost to a rival, since their parts lie there."""
        own = self._stock.accounts.get(member)
        return [*self._stock.lacks(member).spans, *(own.contested if own else ())]

    def _overdue(self, in_reach: Collection[int]) -> list[Span]:
        found = []
        for member in self._craft.readings:
            if member not in in_reach:
                found += self._spans(member)
            elif (source := self._sources[member]).answered:
                found += source.passed_over(self._spans(member))
        return found

    def _extras(self, member: int) -> list[Span]:
        """For a direct link, which also has room to replace what is rough."""
        accounts = self._stock.accounts
        if member in self._craft.roster.stations:
            return self._of_stations + [span for own in accounts.values() for span in own.rough]
        return self._of_anyone + (accounts[member].rough if member in accounts else [])

    def fetch_what_is_due(self) -> None:
        """About once a second."""
        craft, now, roster = self._craft, time.monotonic(), self._craft.roster
        if self._opening != self._stock.opening:  # What it has been given may be gone.
            self._opening = self._stock.opening
            for source in self._sources.values():
                source.asked_at, source.pauses = -inf, {}
        heard = craft.everyone.difference(craft.silent())
        linked = {its for its in heard if self._url(its)}
        sound = {its for its in linked if self._sources[its].failures < _TRIES}
        self._of_stations = self._of_anyone = self._overdue(sound) if linked else []
        for station in sound & roster.stations:
            self._of_anyone = self._sources[station].passed_over(self._of_anyone)
        for member in craft.everyone - heard:  # It may come back with another disk.
            self._sources[member].pauses.clear()
        for member in linked:
            source, reading = self._sources[member], craft.readings.get(member)
            if source.fetching and not source.fetching.done():
                continue
            pause_s = _AGAIN_S if 0 < source.failures < _TRIES else _ASK_EVERY_S
            if self._stock.is_behind(member) and reading and all(h.settled for h in reading.heads):
                is_news = source.positions != positions(reading)
                pause_s = 0 if is_news else _AGAIN_S if source.trouble else pause_s
            if source.due(self._extras(member)) and not source.trouble:
                pause_s = min(pause_s, 0 if member in roster.stations else _PAUSES_S[0])
            if now >= source.asked_at + pause_s:
                source.asked_at, source.positions = now, positions(reading)
                source.fetching = asyncio.create_task(self._fetch(member, source))

    def reaches(self, member: int) -> bool:
        """On a direct link, when it was last asked."""
        return not self._sources[member].trouble and bool(self._url(member))

    def _url(self, member: int) -> URL | None:
        """None unless both have a direct link. A radio has no room for HTTP."""
        own, card = map(self._craft.cards.get, (self._craft.me, member))
        if not (own and card and own.presence.address and card.presence.address):
            return None
        host = addresses.split(card.presence.address)[0]
        for site in (URL(note.api) for note in card.presence.notes if isinstance(note, Site)):
            is_here = addresses.is_loopback(host) or card.presence.machine == own.presence.machine
            if is_here or not addresses.is_loopback(site.host or ""):
                is_any = addresses.is_any(site.host or "")
                return (site.with_host(host) if is_any else site).with_path(messages.PATH)
        return None

    def _request(self, member: int, wanted: list[Span], nonce: bytes = b"") -> TallyRequest:
        opening, after = self._sources[member].after
        after = after if opening == self._keeping.archive.openings else Cursor()
        return TallyRequest(member, nonce, after, False, self._stock.is_behind(member), wanted)

    async def _call(self, member: int, wanted: list[Span], only_labels: bool = False) -> TallyReply:
        """Raises ValueError if that fails. The messages vouch for themselves, so TLS need not."""
        if not self._session:
            connector = aiohttp.TCPConnector(ssl=False, limit=0, keepalive_timeout=2 * _ASK_EVERY_S)
            self._session = aiohttp.ClientSession(connector=connector, timeout=_TIMEOUT)
        request = self._request(member, wanted, os.urandom(8))
        request.only_labels = only_labels
        sent, url = messages.sealed(self._bundle, request), self._url(member) or ""
        try:
            async with self._room, self._session.post(url, data=sent, allow_redirects=False) as got:
                got.raise_for_status()
                writer, reply = messages.opened(self._bundle, await got.read(), TallyReply)
        except (aiohttp.ClientError, OSError) as error:
            raise ValueError(str(error) or "it does not answer") from error
        if (writer, reply.nonce) != (member, request.nonce):
            raise ValueError("another member answers at its address")
        return reply

    async def _fetch(self, member: int, source: _Source) -> None:
        wanted, has_more = self._spans(member) + self._extras(member), True
        rest = asked = [*dict.fromkeys([*self._stock.lacks(member).spans, *source.due(wanted)])]
        try:
            while has_more:
                opening = self._keeping.archive.openings
                reply = await self._call(member, rest)
                await self._take(source, reply, opening)
                rest, has_more = reply.rest or rest, reply.has_more
        except (ValueError, OSError) as error:
            if not source.trouble:
                name = self._craft.roster.name(member)
                log.warning("cannot fetch the days of %s: %s", name, error)
            source.trouble, source.failures = str(error), source.failures + 1
            return
        source.trouble, source.failures = "", 0
        source.note_answer(wanted)
        source.pause(asked, {*wanted})

    async def _take(self, source: _Source, reply: TallyReply, opening: int) -> None:
        if reply.tallies:
            await self._keeping.in_thread(self._keeping.archive.add, reply.tallies)
        source.after, source.is_short_of_room = (opening, reply.cursor), reply.is_short_of_room

    def beyond_direct_links(self) -> dict[int, TallyRequest]:
        """For the members that only others can reach, and for `ANYONE`, as far as a call is due.
        Days that have ended come before those that go on."""
        craft, now = self._craft, time.monotonic()
        heard = craft.everyone.difference(craft.silent())
        far = {its for its in heard if not self.reaches(its)}
        due, going_on = dict[int, list[Span]](), dict[int, list[Span]]()
        for member in sorted(far):
            source, own = self._sources[member], self._stock.accounts.get(member)
            spans = [*{*(own.rough if own else ())} - source.refined, *self._spans(member)]
            if source.rest:
                due[member] = source.rest
            elif member in craft.readings and (wanted := source.due(reversed(spans))):
                if self._has_ended(member):
                    due[member] = wanted
                elif source.wanted or now > source.asked_at + _CALL_EVERY_S:
                    going_on[member] = wanted
        if far and (orphans := self._sources[ANYONE].due(self._overdue(heard))):
            due[ANYONE] = sorted(orphans, key=self._sources[ANYONE].pauses.__contains__)
        is_urgent = any(not self._sources[its].wanted for its in due.keys() - {ANYONE})
        calls = due if is_urgent else due | going_on
        return {k: self._request(k, spans[:_SPANS_OF_A_CALL]) for k, spans in calls.items()}

    def _has_ended(self, member: int) -> bool:
        """Whether its batches have paused, or have left a day of which some are lacking."""
        craft, reading = self._craft, self._craft.readings[member]
        ages_s = (craft.age_s(craft.changed_at(its.key)) for its in reading.heads)
        days = {its.last_day for its in self._stock.lacks(member).dated}
        return len(days) > 1 or min(ages_s, default=inf) > _QUIET_S

    def on_called(self, request: TallyRequest) -> None:
        """A reply may be the rest of one to an earlier call. A call to anyone may have none."""
        source, wanted = self._sources[request.to], request.wanted or []
        source.asked_at, source.wanted = time.monotonic(), source.wanted or wanted
        source.after = self._keeping.archive.openings, request.after
        if request.to == ANYONE:
            source.wanted = wanted
            source.pause(wanted, {span for k in self._craft.readings for span in self._spans(k)})

    async def take_relayed(self, member: int, reply: TallyReply) -> None:
        source = self._sources[member]
        if member == ANYONE:
            self._sources[reply.holder].rest = source.wanted
            return
        await self._take(source, reply, source.after[0])
        asked, source.wanted = source.wanted, []
        source.rest = (reply.rest or asked) if reply.has_more else []
        if not reply.has_more:
            firsts, spans = {span.first for span in asked} | {*source.answered}, self._spans(member)
            source.note_answer(span for span in spans if span.first in firsts)
            ends = {span.last for span in asked}
            source.pause((span for span in spans if span.last in ends), {*spans})
            own = self._stock.accounts.get(member)
            source.refined = source.refined.union(asked).intersection(own.rough if own else ())

    async def labels(self, crafts: Iterable[int]) -> list[Label]:
        """In format 8, only these date a craft's newest batches. Each covers all that are counted
        now. It asks a craft once at a time, and only for a new batch."""
        asked = []
        for member in self._craft.everyone.intersection(crafts):
            source, now = self._sources[member], positions(self._craft.readings[member])
            if self.reaches(member):
                if not source.showing or (source.showing[0] != now and source.showing[1].done()):
                    source.showing = (
                        now,
                        asyncio.create_task(self.labels_of(member, self._spans(member))),
                    )
                asked.append(source.showing[1])
        done = (await asyncio.wait(asked, timeout=_LABELS_WAIT_S))[0] if asked else ()
        return [label for task in done for label in task.result() or ()]

    async def labels_of(self, member: int, rest: list[Span]) -> list[Label] | None:
        """Of its tallies in these spans. None if it does not answer."""
        found = list[Label]()
        try:
            while rest:
                reply = await self._call(member, rest, only_labels=True)
                found, rest = found + reply.labels, reply.rest
        except ValueError:
            return None
        return found

"""A station fetches tallies from all members that it reaches, and answers from them."""

import asyncio
import logging
import os
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import compress
from math import inf
from typing import Any, NamedTuple

import aiohttp
import numpy as np
from yarl import URL

from wakemap.credentials import Bundle
from wakemap.history import Grid, accounts, summaries
from wakemap.history.accounts import Account
from wakemap.history.archive import Cursor
from wakemap.history.missing import UNHEARD_ROWS, Lacking
from wakemap.history.past import Past
from wakemap.history.places import Place
from wakemap.history.summaries import positions
from wakemap.history.tally import Label
from wakemap.node.links import addresses
from wakemap.node.past import messages
from wakemap.node.past.absences import Absences
from wakemap.node.past.keeping import Keeping
from wakemap.node.past.messages import TallyReply, TallyRequest
from wakemap.node.reading.recall import Recall
from wakemap.node.refusal import Refusal
from wakemap.replication import Face, Reading, Site

_ASK_EVERY_S, _ASK_STATIONS_EVERY_S, _AGAIN_S = 30.0, 10.0, 5.0
_TIMEOUT = aiohttp.ClientTimeout(sock_connect=5, sock_read=20)
_CALL_EVERY_S = 900.0
"""At most, through other members, while its batches flow."""
_LABELS_WAIT_S = 0.5
_AT_ONCE = 32
_TABLES_EVERY_S = 10.0

log = logging.getLogger(__name__)


class PlaceDays(NamedTuple):
    """What a place has had on some days."""

    whole: dict[str, Any]
    periods: list[dict[str, Any]]
    """Each has the fields of a reply, from `from` and `to` to `missing`."""
    known: list[int]
    """All the days that the station has a tally of, in order."""
    lacked: list[str]
    """The craft of which something may be missing."""


@dataclass
class _Source:
    asked_at: float = -inf
    positions: int = -1
    """Of its summary here, when it was last asked."""
    called_at: float = -inf
    called: int = -1
    relayed: int = -1
    """The same, of its first unanswered call through other members, and of the last with all."""
    fetching: asyncio.Task[None] | None = None
    trouble: str = ""
    is_short_of_room: bool = False
    showing: tuple[int, asyncio.Task[list[Label]]] | None = None
    """Its labels, asked for when its summary here had so many positions."""


@dataclass
class _Waiting:
    """The tallies that the archive has yet to admit."""

    opening: int = -1
    upto: int = 0
    labels: dict[int, Label] = field(default_factory=dict)


class Gathering:
    def __init__(self, bundle: Bundle, craft: Face, grid: Grid, keeping: Keeping, recall: Recall):
        self._bundle, self._craft, self._keeping, self._recall = bundle, craft, keeping, recall
        self.grid, self._archive, self._in_thread = grid, keeping.archive, keeping.in_thread
        self._past = Past(grid, keeping.archive, keeping.folder)
        self._absences = Absences(craft, grid, keeping.folder)
        self._sources: dict[int, _Source] = {}
        self._cursors: dict[int, Cursor] = {}
        self._accounts: Mapping[int, Account] = {}
        self._waiting, self._room = _Waiting(), asyncio.Semaphore(_AT_ONCE)
        self._session: aiohttp.ClientSession | None = None
        self._unmade: set[tuple[int, int]] = set()
        self._tables_at, self._trouble = -inf, ""

    @property
    def short_of_room(self) -> list[int]:
        own = [self._craft.me] * self._keeping.is_short_of_room
        return sorted(own + [key for key, its in self._sources.items() if its.is_short_of_room])

    async def close(self) -> None:
        for source in self._sources.values():
            for task in filter(None, (source.fetching, source.showing and source.showing[1])):
                task.cancel()
        if self._session:
            await self._session.close()

    async def tend(self) -> None:
        """About once a second."""
        try:
            await self._admit()
            generations = self._craft.roster.generations()
            self._accounts = await self._in_thread(self._past.accounts, generations)
            self._cursors = await self._in_thread(self._archive.cursors)
            self._fetch_what_is_due()
            await self._in_thread(self._absences.keep)
            if self._craft.ready:
                self._absences.note(self._accounts)
            await self._make_tables()
            self._trouble = ""
        except (OSError, Refusal) as error:
            if not self._trouble:
                log.error("cannot keep the past (%s); trying on", error)
            self._trouble = str(error) or "its disk is slow or full"

    async def _admit(self) -> None:
        if self._waiting.opening != self._archive.openings:
            self._waiting = _Waiting(self._archive.openings)
        waiting = self._waiting
        waiting.labels |= await self._in_thread(self._archive.waiting, waiting.upto)
        waiting.upto = max([waiting.upto, *waiting.labels])
        if due := {k: its for k, its in waiting.labels.items() if summaries.has(self._craft, its)}:
            await self._recall.wait(self._craft.changes)  # No restart takes that summary back.
            await self._in_thread(self._archive.admit, due)
            waiting.labels = {key: its for key, its in waiting.labels.items() if key not in due}

    async def _make_tables(self) -> None:
        """Those of the days that have ceased to change, for a second at a time."""
        if (now := time.monotonic()) < self._tables_at:
            return
        generations = self._craft.roster.generations()
        was, self._unmade = self._unmade, {*await self._in_thread(self._past.unmade, generations)}
        for day, _ in sorted(was & self._unmade, reverse=True):
            if day < self.grid.day(time.time()):
                await self._in_thread(self._past.make, day, generations)
            if time.monotonic() > now + 1:
                return
        self._tables_at = now + _TABLES_EVERY_S

    def _fetch_what_is_due(self) -> None:
        craft, now = self._craft, time.monotonic()
        for member in craft.everyone.difference(craft.silent()):
            source, reading = (
                self._sources.setdefault(member, _Source()),
                craft.readings.get(member),
            )
            lacks = positions(reading) > self._accounts.get(member, Account()).positions
            pause_s = _ASK_STATIONS_EVERY_S if member in craft.roster.stations else _ASK_EVERY_S
            if lacks and reading and all(head.settled for head in reading.heads):
                is_news = source.positions != positions(reading)
                pause_s = 0 if is_news else _AGAIN_S if source.trouble else pause_s
            is_free = not source.fetching or source.fetching.done()
            if is_free and now >= source.asked_at + pause_s and self._url(member):
                source.asked_at, source.positions = now, positions(reading)
                source.fetching = asyncio.create_task(self._fetch(member, source, lacks))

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

    async def _call(self, member: int, after: Cursor, **wanted: bool) -> TallyReply:
        """Raises ValueError if that fails. The messages vouch for themselves, so TLS need not."""
        if not self._session:
            connector = aiohttp.TCPConnector(ssl=False, limit=0, keepalive_timeout=2 * _ASK_EVERY_S)
            self._session = aiohttp.ClientSession(connector=connector, timeout=_TIMEOUT)
        request = TallyRequest(member, os.urandom(8), after, **wanted)
        sent, url = messages.sealed(self._bundle, request), self._url(member) or ""
        try:
            async with self._session.post(url, data=sent, allow_redirects=False) as response:
                response.raise_for_status()
                writer, reply = messages.opened(self._bundle, await response.read(), TallyReply)
        except (aiohttp.ClientError, OSError) as error:
            raise ValueError(str(error) or "it does not answer") from error
        if (writer, reply.nonce) != (member, request.nonce):
            raise ValueError("another member answers at its address")
        return reply

    async def _fetch(self, member: int, source: _Source, with_drafts: bool) -> None:
        after, has_more = self._cursors.get(member, Cursor()), True
        try:
            while has_more:
                async with self._room:
                    reply = await self._call(member, after, with_drafts=with_drafts)
                    if reply.tallies or reply.cursor != after:
                        await self._in_thread(
                            self._archive.add, reply.tallies, (member, reply.cursor)
                        )
                after, has_more = reply.cursor, reply.has_more
            source.trouble, source.is_short_of_room = "", reply.is_short_of_room
        except (ValueError, OSError) as error:
            if not source.trouble:
                log.warning(
                    "cannot fetch the days of %s: %s", self._craft.roster.name(member), error
                )
            source.trouble = str(error)

    def beyond_direct_links(self) -> dict[int, TallyRequest]:
        """Of the craft whose news is due, and that only other members can reach."""
        craft, found = self._craft, {}
        for member in sorted(craft.others.difference(craft.silent()) & craft.readings.keys()):
            source, reading = self._sources.setdefault(member, _Source()), craft.readings[member]
            had = self._accounts.get(member, Account()).positions
            is_due = source.relayed < 0 or time.monotonic() > source.called_at + _CALL_EVERY_S
            is_due |= all(head.settled for head in reading.heads)
            is_news = source.relayed != positions(reading) > had
            if is_news and is_due and (source.trouble or not self._url(member)):
                after = self._cursors.get(member, Cursor())
                found[member] = TallyRequest(member, b"", after, with_drafts=True)
        return found

    def on_called(self, member: int) -> None:
        """A reply may be the rest of one to an earlier call."""
        source = self._sources[member]
        source.called_at = time.monotonic()
        if source.called < 0:
            source.called = positions(self._craft.readings.get(member))

    async def take_relayed(self, member: int, reply: TallyReply) -> None:
        await self._in_thread(self._archive.add, reply.tallies, (member, reply.cursor))
        source, self._cursors[member] = self._sources[member], reply.cursor
        source.relayed, source.called = -1 if reply.has_more else source.called, -1
        source.is_short_of_room = reply.is_short_of_room

    async def _labels(self, member: int) -> list[Label]:
        try:
            after = self._cursors.get(member, Cursor())
            return (await self._call(member, after, only_labels=True)).labels
        except ValueError:
            return []

    async def ask(self, place: Place, periods: Sequence[range]) -> PlaceDays:
        """`periods` are spans of days that follow each other. Raises OSError if the disk fails."""
        told = await self._in_thread(
            self._past.ask, place, periods, self._craft.roster.generations()
        )
        lacking = await self._lacking(told.accounts, range(periods[0].start, periods[-1].stop))
        replies = await asyncio.to_thread(lacking.replies, told.whole, periods, told.periods)
        return PlaceDays(*replies, told.days, lacking.craft)

    async def _lacking(self, told: Mapping[int, Account], days: range) -> Lacking:
        """A craft's labels date its newest batches, if they are asked for after those have come."""
        readings, roster = dict(self._craft.readings), self._craft.roster
        unheard = self._absences.first_days(told)
        own = {key: told.get(key) or Account(roster.generation(key)) for key in readings}
        behind = [key for key in own if positions(readings[key]) > own[key].positions]
        asked = {key: task for key in behind if (task := self._showing(key, readings[key]))}
        labels = [*self._waiting.labels.values()]
        if asked:
            done, _ = await asyncio.wait(asked.values(), timeout=_LABELS_WAIT_S)
            labels += (label for task in done for label in task.result())

        def by_craft() -> Lacking:
            crafts, describe = sorted({*own, *unheard}), partial(summaries.describe, self.grid)
            rows = np.full((len(crafts), len(days)), -1)
            for craft, its in zip(crafts, rows, strict=True):
                if craft in own:
                    shown = (label for label in labels if label.craft == craft)
                    its[:] = accounts.missing(own[craft], readings[craft], describe, shown, days)
                after = its[max(unheard.get(craft, days.stop) - days.start, 0) :]
                after[:] = after.clip(0) + UNHEARD_ROWS
            lacks = rows.max(axis=1) >= 0
            return Lacking([*map(roster.name, compress(crafts, lacks))], days, rows[lacks])

        return await asyncio.to_thread(by_craft)

    def _showing(self, craft: int, reading: Reading) -> asyncio.Task[list[Label]] | None:
        source = self._sources.setdefault(craft, _Source())
        if source.trouble or not self._url(craft) or craft not in self._craft.everyone:
            return None
        if not source.showing or source.showing[0] != positions(reading):
            source.showing = positions(reading), asyncio.create_task(self._labels(craft))
        return source.showing[1]

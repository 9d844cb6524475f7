"""One caller's stream of server-sent events."""

import asyncio
import time
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Mapping, Set
from contextlib import suppress
from math import inf

import msgspec
from aiohttp import HttpVersion11, web

from wakemap.node.api import http
from wakemap.node.reading.recall import Recall
from wakemap.node.reading.snapshots import finished, name_of
from wakemap.node.reading.tokens import Tokens
from wakemap.node.reading.views import Views
from wakemap.node.refusal import Refusal
from wakemap.replication import Face, Reading, craft_name, owner, round_of, stream_named

_KEEP_ALIVE_S = 10.0
_PERIOD_S = 0.4
"""Each event waits for a commit of its own, which costs as much as the gossip that it tells of."""
_LATEST_S = 0.15  # After a period's end. In a busy fleet, news has woken the craft by then.
_GOLDEN = 0.618034
_FULL_EVENT = 2000  # Streams. An old token may be followed by millions.


class EventStream:
    """Writes an event in the step that puts it on the disk: waking a task would double its cost.

    It sends one event in each period, and all of a craft's callers have the same periods.
    Meanwhile, and while the caller does not read, it holds only which craft have advanced.

    It also tells the last batch of each stream that has finished since the caller's token, or else
    since the call. The `id` of an event is a token from which a later call goes on.
    """

    def __init__(
        self,
        request: web.Request,
        craft: Face,
        views: Views,
        recall: Recall,
        tokens: Tokens,
        since: Mapping[int, int] | None = None,
        clock: Callable[[], float] = time.monotonic,
    ) -> None:
        self._clock, self._phase_s = clock, craft.me * _GOLDEN * _PERIOD_S
        self._rests_until = -inf
        self._reminder: asyncio.TimerHandle | None = None
        self._tokens = tokens if http.TOKEN_HEADER in request.headers else None
        self._request, self._craft, self._views, self._recall = request, craft, views, recall
        self._protocol, self._chunked = request.protocol, request.version >= HttpVersion11
        names = ",".join(request.query.getall("stream", ()))
        self._streams = {stream_named(name) or -1 for name in names.split(",")} if names else None
        self._owners = set(map(owner, self._streams or ()))
        self._pending: set[int] = set()
        self._unkept: tuple[int, bytes] | None = None
        """An event that waits for the disk to have so many changes."""
        self._announced: dict[int, Mapping[int, int]] = {}
        """By craft."""
        self._position = defaultdict[int, dict[int, int]](dict)
        """The same, but as the caller's token has it for a craft that no event has named."""
        for stream, n in (since or {}).items():
            if stream >= 0:
                self._position[owner(stream)][stream] = n
        self._rounds = {c: min(map(round_of, its)) for c, its in self._position.items()}
        """By craft, the first round in which a stream may have finished untold."""
        if since is None and not self._streams:
            self._rounds = {c: reading.before for c, reading in views.readings.items()}
        self._has_more = self._has_told = False
        self._finished: dict[int, dict[str, int]] = {}
        self._open = defaultdict[int, set[int]](set)
        """By craft, the named streams whose last batch may not have been announced."""
        for stream in self._streams or ():
            self._open[owner(stream)].add(stream)
        self._checked: object = None
        """The roster that last accepted the caller's key."""
        self._begun = False
        self._woken = asyncio.Event()
        self.note(views.readings.keys())

    def note(self, advanced: Set[int]) -> None:
        self._pending |= advanced if self._streams is None else advanced & self._owners
        if self._unkept or (self._pending and not self._rests()):
            if not self._begun or self._protocol.writing_paused or not self._is_allowed():
                self._woken.set()
            elif events := self._take_kept():
                self._write(events)
            if self._has_more:
                self._woken.set()

    def _rests(self) -> bool:
        """If so, it sees to it that `note` is called once that is over."""
        left_s = self._rests_until - self._clock()
        if left_s > 0 and not self._reminder:
            loop = asyncio.get_running_loop()
            self._reminder = loop.call_later(left_s + _LATEST_S, self._remind)
        return left_s > 0

    def _remind(self) -> None:
        self._reminder = None
        self.note(frozenset())

    def _rest(self) -> None:
        self._forget_reminder()
        now = self._clock()
        self._rests_until = now + _PERIOD_S - (now + self._phase_s) % _PERIOD_S

    def _forget_reminder(self) -> None:
        if self._reminder:
            self._reminder.cancel()
        self._reminder = None

    def _take_kept(self) -> bytes:
        events, take_more = b"", True
        while True:
            may_take = take_more and self._pending and not (self._unkept or self._rests())
            if may_take and (event := self._take_event()):
                self._unkept, take_more = (self._recall.keep(), event), not self._has_more
                if not self._has_more:
                    self._rest()
            if not (self._unkept and self._recall.has(self._unkept[0])):
                return events
            events, self._unkept = events + self._unkept[1], None

    async def serve(self) -> web.StreamResponse:
        """Until this craft stops answering reads, or the caller's key is revoked."""
        headers = {"Content-Type": "text/event-stream", "Cache-Control": "no-store"}
        headers["X-Accel-Buffering"] = "no"  # Or nginx holds events back until it has 4 kB.
        response = web.StreamResponse(headers=headers)
        await response.prepare(self._request)
        self._begun = True
        if self._tokens and not (self._views.readings or self._streams):
            self._write(self._id() + b"\n")
        try:
            await self._follow()
        finally:
            self._forget_reminder()
        return response

    async def _follow(self) -> None:
        while self._is_allowed():
            if (events := self._take_kept()) or not self._unkept:
                self._write(events or b":\n\n")
            self._woken.clear()
            try:
                if self._unkept:  # `note` writes it, unless the disk fails.
                    await self._recall.wait(self._unkept[0])
            except Refusal:
                break
            with suppress(TimeoutError):
                async with asyncio.timeout(0 if self._has_more else _KEEP_ALIVE_S):
                    await self._woken.wait()
            await self._request.writer.drain()

    def _is_allowed(self) -> bool:
        roster = self._craft.roster
        if roster is not self._checked and http.key_kind(self._request, roster):
            self._checked = roster
        return roster is self._checked and self._craft.ready

    def _take_event(self) -> bytes | None:
        version, ended, wanted, untold = dict[int, int](), {}, self._streams, set()
        readings = self._views.readings
        for craft in self._pending:
            reading, newest = readings.get(craft), self._craft.readings.get(craft)
            if not (reading and newest):
                continue
            announced = self._announced.get(craft, {})
            if newest is not reading and finished(newest) != finished(reading):
                continue  # Only the replica has finished streams' counts. The cut will follow it.
            last_ones = None if len(version) > _FULL_EVENT else self._last_batches(craft, reading)
            if last_ones is None:
                untold.add(craft)
                continue
            version |= last_ones
            self._rounds[craft], self._position[craft] = reading.before, reading.version
            for stream, n in reading.version.items():
                if n > announced.get(stream, 0) and (not wanted or stream in wanted):
                    version[stream] = n
            for stream in [its for its in self._open[craft] if round_of(its) < reading.before]:
                if (last := self._last_batch(stream, reading.finished)) is None:
                    untold.add(craft)
                    continue
                self._open[craft].remove(stream)
                if last > announced.get(stream, 0):
                    version[stream] = last
            self._announced[craft], earlier = reading.version, finished(reading)
            if earlier and earlier != self._finished.get(craft):
                self._finished[craft] = ended[craft_name(craft)] = earlier
        self._views.on_event(self._pending)
        self._pending, self._has_more = untold, bool(untold) and len(version) > _FULL_EVENT
        event: dict[str, object] = {"version": {name_of(s): n for s, n in version.items()}}
        if version and self._tokens:
            event["token"] = self._tokens.token(version)
        if ended:
            event["finished"] = ended
        if not (version or ended):
            return None
        is_first, self._has_told = not self._has_told, True
        mark = self._id() if (ended or is_first) and not wanted else b""
        return b"%bdata: %b\n\n" % (mark, msgspec.json.encode(event))

    def _id(self) -> bytes:
        if not self._tokens:
            return b""
        position = {stream: n for its in self._position.values() for stream, n in its.items()}
        return b"id: %b\n" % self._tokens.token(position).encode()

    def _last_batches(self, craft: int, reading: Reading) -> dict[int, int] | None:
        """Of that craft's streams that have finished untold. None until this craft can tell."""
        first = self._rounds.get(craft)
        if self._streams or not reading.finished or (first is not None and first >= reading.before):
            return {}
        if (counts := self._craft.counts_since(craft, first)) is None:
            return None
        told = self._position[craft]
        return {
            s: n for s, n in counts.items() if round_of(s) < reading.before and n > told.get(s, 0)
        }

    def _last_batch(self, stream: int, most: int) -> int | None:
        """Of a stream that has left the version. None until the craft can tell."""
        reflects = self._craft.reflects
        last = bisect_left(range(1, most + 1), True, key=lambda n: not reflects({stream: n}))
        return None if reflects({stream: last + 1}) is None else last

    def _write(self, event: bytes) -> None:
        transport = self._protocol.transport
        if transport is not None and not transport.is_closing():
            transport.write(b"%x\r\n%b\r\n" % (len(event), event) if self._chunked else event)

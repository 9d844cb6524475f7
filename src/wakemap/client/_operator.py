"""An operator's session: reads that never go backwards, from whichever craft answers."""

import asyncio
import logging
import math
import time
from collections.abc import AsyncGenerator, Callable, Iterable, Mapping, Sequence
from contextlib import aclosing, suppress
from datetime import datetime
from typing import Any, cast
from urllib.parse import quote, urlencode

import aiohttp
import msgspec
import numpy as np
from numpy.typing import ArrayLike

from wakemap.client import _vessels, shapes
from wakemap.client._arrays import unix_seconds
from wakemap.client._edits import Edits
from wakemap.client._http import (
    TOKEN_HEADER,
    Attempt,
    ClientError,
    Endpoint,
    Unavailable,
    encode,
    pauses_s,
)
from wakemap.client._past import AsyncPast
from wakemap.places import Place, of_geojson
from wakemap.replies import LOSSES, Forecasts, Gate, Matches, Zone
from wakemap.tracks import SECONDS

_TOKENS_PER_READ = 32
_MAX_EVENT_BYTES = 1 << 22
_ANY_READ = "/v1/area"
"""The cheapest that checks the key."""
_LONG_READS, _LONG_BYTES = ("/v1/density", "/v1/flows", "/v1/grid", "/v1/gate", "/v1/zone"), 4096
"""A sound craft may take longer than any timeout to solve these, or a body so large."""
_HOLDS, _CONFLICTS = 3, 10
_SLOW_S = 0.2
"""A failure that took longer is too dear to meet at one craft after another."""

log = logging.getLogger(__name__)

Reply = dict[str, Any]
Period = str | None
"""`present`, or `all` for all traffic ever counted."""
Time = float | datetime | np.datetime64 | None
"""In place of a period: the traffic that is usual at this time of the day and week."""


def with_period(path: str, period: Period, at: Time = None, **query: Any) -> str:
    if period not in (None, "present"):
        query["period"] = period
    if at is not None:
        query["at"] = unix_seconds(at)
    return f"{path}?{urlencode(query)}" if query else path


def is_finished(reply: Mapping[str, Any], stream: str) -> bool:
    """Whether the read counts every saved batch of the stream, which has left its `version`."""
    craft, round_ = stream.partition("-")[0], int(stream.partition(".")[2] or 0)
    return bool(round_ < reply.get("finished", {}).get(craft, {"before": 0})["before"])


def reflects(reply: Mapping[str, Any], stream: str, n: int) -> bool:
    """Whether the read counts the batch that was saved as number `n` of this stream."""
    return bool(reply.get("version", {}).get(stream, 0) >= n) or is_finished(reply, stream)


class _Event(msgspec.Struct):
    version: dict[str, int]
    token: str = ""
    position: str = ""
    """The `id` of some, from which a later watch goes on."""


def _turns_away(attempt: Attempt) -> bool:
    """Another member may know the key, or be a station."""
    return attempt.denied or "stations" in attempt.reply


class _Search:
    """One call's way through the craft."""

    def __init__(
        self, endpoints: Sequence[Endpoint], timeout_s: float, patience_s: float, started_s: float
    ) -> None:
        self.untried = set(endpoints)
        self._timeout_s, self._patience_s = timeout_s, patience_s
        self._started_s, self._pauses = started_s, pauses_s()
        self._failure: Attempt | None = None
        self._first = True

    @property
    def timeout_s(self) -> float:
        """For the next call, which must not overrun the search."""
        return self._timeout_s if self._first else min(self._timeout_s, max(self._left_s, 0.5))

    @property
    def _left_s(self) -> float:
        patience_s = max(self._patience_s, 2 * self._timeout_s if self.untried else 0)
        return self._started_s + patience_s - time.monotonic()

    def failed(self, endpoint: Endpoint, attempt: Attempt | None) -> None:
        """A craft's own explanation beats a denial, since another may be behind on keys; and that
        beats a silence."""
        self.untried.discard(endpoint)
        self._first = False
        found = filter(None, [attempt, self._failure])
        self._failure = max(
            found, key=lambda a: 1 if _turns_away(a) else 2 * bool(a.status), default=None
        )

    async def go_on(self) -> None:
        failure, over = self._failure, self._left_s <= 0
        if failure and _turns_away(failure) and (over or not self.untried):
            raise ClientError(failure.error, failure.status, failure.reply)
        if over and failure:
            raise Unavailable(failure.error, failure.status, failure.reply)
        if over:
            raise Unavailable("every craft is behind what this session has seen; try again")
        if not self.untried:
            await asyncio.sleep(min(next(self._pauses), self._left_s))


class AsyncOperator(AsyncPast):
    """Asks the first of `apis`, and moves on to the next when a craft cannot answer.

    Calls take turns, so each carries the token of the one before: even concurrent callers get
    their replies in an order that never goes backwards. A call raises `Unavailable` after
    `patience_s`; but while some craft are untried, not before twice `timeout_s`.

    Reads go back only if the fleet says that batches which they had counted are lost. The session
    then logs a warning, notes them in `lost`, and goes on. It also warns of a read's `left_out`.
    """

    def __init__(
        self,
        http: aiohttp.ClientSession,
        apis: str | Sequence[str],
        key: str,
        *,
        token: str = "",
        timeout_s: float = 5.0,
        patience_s: float = 10.0,
        on_attempt: Callable[[Attempt], None] | None = None,
    ) -> None:
        self._token = token
        """Of the last read."""
        self._event_tokens: dict[str, str] = {}
        """By stream, those of the events that no read has covered yet."""
        self._endpoints = [
            Endpoint(http, a, key) for a in ([apis] if isinstance(apis, str) else apis)
        ]
        if not self._endpoints:
            raise ClientError("an operator needs the address of at least one craft")
        self._current = 0
        self._timeout_s = timeout_s
        self._patience_s = patience_s
        self._on_attempt = on_attempt
        self._turn = asyncio.Lock()
        self._answered_s, self._failure = -math.inf, (-math.inf, Unavailable(""))
        self._announced: dict[str, int] = {}
        self._version: dict[str, int] = {}
        """That of the last read."""
        self._left_out: list[str] = []
        self._edits = Edits()
        self.lost: dict[str, int] = {}
        """The streams that it had seen up to these counts, which no craft has any more."""

    @property
    def token(self) -> str:
        """Covers all that was read or watched. Give it to a later session, to go on from here."""
        return ",".join(filter(None, dict.fromkeys([self._token, *self._event_tokens.values()])))

    @property
    def api(self) -> str:
        """The craft that is asked next."""
        return self._endpoints[self._current].api

    def move_to(self, index: int) -> None:
        """Asks `apis[index]` from now on."""
        self._current = index % len(self._endpoints)

    async def status(self) -> shapes.Status:
        return cast(shapes.Status, await self.read("/v1/status"))

    async def places(self) -> list[Place]:
        return of_geojson(await self.read("/v1/places"))

    async def set_places(self, geojson: Mapping[str, Any]) -> None:
        """The call names what it replaces, so a copy that comes late undoes no later change."""
        first: dict[str, Reply] = {}  # By craft, since an earlier one may have been behind.
        for tries_left in reversed(range(_CONFLICTS)):
            read = await self.read("/v1/places")
            seen = first.setdefault(self.api, read).get("seen", {}) | {" call": time.time_ns()}
            body = {"seen": seen, **geojson, "if_edits": read.get("edits")}
            try:
                await self.read("/v1/places", body)
                return
            except ClientError as error:
                if error.status != 409 or not tries_left:
                    raise

    async def patterns(self, period: Period = "present", *, at: Time = None) -> shapes.Patterns:
        return cast(shapes.Patterns, await self.read(with_period("/v1/patterns", period, at)))

    async def pattern(
        self, pattern_id: str, period: Period = "present", *, at: Time = None
    ) -> shapes.OnePattern:
        path = with_period(f"/v1/patterns/{quote(pattern_id, safe='')}", period, at)
        return cast(shapes.OnePattern, await self.read(path))

    async def flows(self, period: Period = "present", *, at: Time = None) -> shapes.Flows:
        return cast(shapes.Flows, await self.read(with_period("/v1/flows", period, at)))

    async def velocity(
        self, period: Period = "present", *, at: Time = None, **points: Any
    ) -> shapes.Points:
        """At `x=, y=` or `lon=, lat=`: two columns of up to 10,000 points."""
        return cast(shapes.Points, await self.read(with_period("/v1/velocity", period, at), points))

    async def velocity_at(
        self, period: Period = "present", *, at: Time = None, **point: float
    ) -> shapes.Point:
        """At one point: `x=, y=` or `lon=, lat=`."""
        place = {name: float(value) for name, value in point.items()}
        return cast(shapes.Point, await self.read(with_period("/v1/velocity", period, at, **place)))

    async def forecast(
        self,
        rows: Any,
        seconds: ArrayLike = SECONDS,
        period: Period = "present",
        *,
        at: Time = None,
    ) -> Forecasts:
        """Where each vessel will be, so many seconds after its last row."""
        path, times = with_period("/v1/forecast", period, at), {"seconds": np.ravel(seconds)}
        return msgspec.convert(await self._of_vessels(path, rows, times), Forecasts)

    async def match(self, rows: Any, period: Period = "present", *, at: Time = None) -> Matches:
        """Which pattern each vessel follows at its last row, and how odd it is."""
        path = with_period("/v1/match", period, at)
        return msgspec.convert(await self._of_vessels(path, rows, {}), Matches)

    async def _of_vessels(self, path: str, rows: Any, more: dict[str, Any]) -> Reply:
        replies = await self.read_one_map(path, [body | more for body in _vessels.bodies(rows)])
        return replies[-1] | {"vessels": [each for reply in replies for each in reply["vessels"]]}

    async def read_one_map(
        self,
        path: str,
        parts: Sequence[Any],
        body: Callable[[Any], Mapping[str, Any]] = dict,
        kept: Callable[[Reply], Any] = dict,
    ) -> list[Any]:
        """The parts of one question, all answered from one map, which the craft holds. Each is sent
        as its `body`. Of its reply, which may be large, only what is `kept` stays in memory."""
        if len(parts) < 2:
            return [kept(await self.read(path, body(part))) for part in parts]
        answers, called_s = list[Any](), time.monotonic()
        async with self._turn:  # Another read would take the token past that map.
            announced = dict(self._announced), dict(self._event_tokens)

            async def ask(part: Any, hold: str) -> str:
                hold += ",last" * (len(answers) == len(parts) - 1)
                held = f"{path}{'&' if '?' in path else '?'}{urlencode({'hold': hold})}"
                reply = await self._read(held, encode(body(part)), (), called_s, *announced)
                answers.append(kept(reply))
                return str(reply["digest"])

            for tries_left in reversed(range(_HOLDS)):
                try:
                    digest = "new"
                    for part in parts:
                        digest = await ask(part, digest)
                    break
                except ClientError as error:
                    if error.status != 410 or not tries_left:
                        raise
                    answers.clear()  # Its craft has gone, or has let go of the map.
        return answers

    async def gate(self, period: Period = "present", *, at: Time = None, **line: ArrayLike) -> Gate:
        """The vessels an hour that cross a line: `x=, y=` or `lon=, lat=`."""
        return msgspec.convert(await self.read(with_period("/v1/gate", period, at), line), Gate)

    async def zone(
        self, period: Period = "present", *, at: Time = None, **corners: ArrayLike
    ) -> Zone:
        """The vessels under way in a polygon: `x=, y=` or `lon=, lat=`."""
        return msgspec.convert(await self.read(with_period("/v1/zone", period, at), corners), Zone)

    async def include(self, *tokens: str) -> None:
        """Makes later reads reflect these tokens too: of saves, or of another session."""
        for start in range(0, len(tokens), _TOKENS_PER_READ):
            await self.read("/v1/status", tokens=tokens[start : start + _TOKENS_PER_READ])

    async def read(
        self, path: str, body: Mapping[str, Any] | None = None, tokens: Iterable[str] = ()
    ) -> Reply:
        """Any read of the API: a GET, or a POST of `body`."""
        data, called_s = None if body is None else encode(body), time.monotonic()
        async with self._turn:
            announced = dict(self._announced), dict(self._event_tokens)
            return await self._read(path, data, tokens, called_s, *announced)

    async def _read(
        self,
        path: str,
        data: bytes | None,
        tokens: Iterable[str],
        called_s: float,
        announced: dict[str, int],
        events: Mapping[str, str],
    ) -> Reply:
        method = "GET" if data is None else "POST"
        # Waiting behind calls that found no craft is part of this one's patience.
        search = self._search(since_s := max(called_s, self._answered_s))
        failed_s, failure = self._failure
        if failed_s > since_s and 0 < self._patience_s < time.monotonic() - since_s + _SLOW_S:
            raise Unavailable(str(failure), failure.status, failure.reply)
        token = ",".join(filter(None, [self._token, *(given := [*tokens])]))
        unsent = ",".join(dict.fromkeys(events.values()))
        is_long = len(data or b"") > _LONG_BYTES or path.startswith(_LONG_READS)
        alive = _ANY_READ if is_long else None
        while True:
            endpoint = self._endpoints[self._current]
            attempt = await endpoint.call(method, path, search.timeout_s, data, token, alive=alive)
            if self._on_attempt:
                self._on_attempt(attempt)
            if unsent and "token" in attempt.reply and "version" not in attempt.reply:
                token, unsent = f"{token},{unsent}", ""  # Only the craft can check a bare file.
                continue
            if attempt.status == 200 and self._take(attempt.reply, announced, events):
                self._answered_s = attempt.ended_s
                return attempt.reply
            if attempt.status == 410 and "lost" in attempt.reply and not given:
                token = self._go_on_without(attempt.reply, announced)
                continue
            if attempt.status == 200 and unsent and not search.untried:
                token, unsent = f"{token},{unsent}", ""  # Only the craft can tell if they are lost.
            if 400 <= attempt.status < 500 and attempt.status != 429 and not _turns_away(attempt):
                raise ClientError(attempt.error, attempt.status, attempt.reply)
            try:
                await self._move_on(search, endpoint, attempt if attempt.status != 200 else None)
            except Unavailable as error:
                self._failure = time.monotonic(), error
                raise

    def _go_on_without(self, gone: Reply, announced: dict[str, int]) -> str:
        """Returns the token that covers all the rest."""
        log.warning("reads go back, since no craft has these batches any more: %s", gone["lost"])
        self.lost |= gone["lost"]
        for stream in gone["lost"]:
            for table in announced, self._announced, self._event_tokens, self._version:
                table.pop(stream, None)
        self._token = str(gone["token"])
        return self._token

    def _take(self, reply: Reply, announced: Mapping[str, int], events: Mapping[str, str]) -> bool:
        if "edits" in reply and not self._edits.take(reply["edits"], time.monotonic()):
            return False
        if "version" in reply:
            if not all(reflects(reply, stream, n) for stream, n in announced.items()):
                return False
            self._version, left_out = reply["version"], reply.get("left_out", [])
            if left_out and left_out != self._left_out:
                log.warning("%s", LOSSES["left_out"][1].format(craft=", ".join(left_out)))
            self._left_out = left_out
        if "token" in reply:  # The area has none, say.
            self._token = reply["token"]
            self._event_tokens = dict(self._event_tokens.items() - events.items())
        for stream in announced:
            if is_finished(reply, stream):  # The token covers it from now on.
                self._announced.pop(stream, None)
        return True

    def _search(self, started_s: float | None = None) -> _Search:
        started_s = time.monotonic() if started_s is None else started_s
        return _Search(self._endpoints, self._timeout_s, self._patience_s, started_s)

    async def _move_on(self, search: _Search, endpoint: Endpoint, attempt: Attempt | None) -> None:
        """To the next craft; but after a silence to any that answers, since more may be silent."""
        search.failed(endpoint, attempt)
        if endpoint is self._endpoints[self._current]:
            self.move_to(self._current + 1)
        await search.go_on()
        silent = attempt and not attempt.status and attempt.ended_s - attempt.started_s > _SLOW_S
        if silent and len(self._endpoints) > 2:
            await self._scout(search, endpoint)
            await search.go_on()

    async def _scout(self, search: _Search, silent: Endpoint) -> None:
        in_turn = self._endpoints[self._current :] + self._endpoints[: self._current]
        calls = {
            asyncio.create_task(its.call("GET", _ANY_READ, search.timeout_s)): its
            for its in in_turn
            if its is not silent and (its in search.untried or not search.untried)
        }
        try:
            while calls:
                done, _ = await asyncio.wait(calls, return_when=asyncio.FIRST_COMPLETED)
                for call in [call for call in calls if call in done]:
                    if call.result().status == 200:
                        return self.move_to(self._endpoints.index(calls[call]))
                    search.failed(calls.pop(call), call.result())
        finally:
            for call in calls:
                call.cancel()

    async def watch(self, streams: Iterable[str] = ()) -> AsyncGenerator[dict[str, int], None]:
        """Yields `{stream: batches}` for the streams that advanced. Later reads reflect each."""
        names = streams if isinstance(streams, str) else ",".join(streams)
        query = {"stream": names} if names else {}
        seen: dict[str, int] = {}
        position = "" if names else self._token
        search: _Search | None = self._search()
        while True:
            if (self.token or self._announced) and len(self._endpoints) > 1:
                await self.status()  # It passes over craft that are behind.
            endpoint, started_s = self._endpoints[self._current], time.monotonic()
            status, cause, denied = 0, "the stream of events ended", False
            try:
                async with aclosing(self._events(endpoint, query, search, position)) as events:
                    async for event in events:
                        search, position = None, event.position or position
                        if news := self._news(event, seen):
                            yield news
            except ClientError as error:
                if error.status in (400, 404):
                    raise
                if error.status == 410:
                    position = error.reply.get("token", "")
                    continue
                status, cause, denied = error.status, error.reply["error"], error.status < 404
            except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
                cause = str(error) or "no reply"
            times, reply = (started_s, time.monotonic()), {"error": cause}
            attempt = Attempt(endpoint.api, "GET", "/v1/watch", *times, status, reply, True, denied)
            search = search or self._search()
            await self._move_on(search, endpoint, attempt)
            await asyncio.sleep(0.02)  # Streams that end at once must not make it spin.

    def _news(self, event: _Event, seen: dict[str, int]) -> dict[str, int]:
        found = event.version.items()
        news = {its: n for its, n in found if seen.get(its, 0) < n >= self._version.get(its, 0)}
        seen |= news
        for stream, n in news.items():
            if n > self._announced.get(stream, 0):
                self._announced[stream], self._event_tokens[stream] = n, event.token
        return news

    async def _events(
        self, endpoint: Endpoint, query: dict[str, str], search: _Search | None, since: str
    ) -> AsyncGenerator[_Event, None]:
        async with asyncio.timeout(search.timeout_s if search else self._timeout_s):
            response = await endpoint.http.get(
                endpoint.api + "/v1/watch",
                params=query,
                headers=endpoint.headers | {"Accept": "text/event-stream", TOKEN_HEADER: since},
                allow_redirects=False,
                read_bufsize=_MAX_EVENT_BYTES,
                timeout=aiohttp.ClientTimeout(sock_read=30),
            )
        async with response:
            if response.status != 200:
                reply = {"error": (text := await response.text())}
                with suppress(msgspec.DecodeError):
                    reply = msgspec.json.decode(text, type=Reply) | reply
                raise ClientError(f"{endpoint.api}: {text}", response.status, reply)
            yield _Event({})
            guard = asyncio.create_task(self._close_if_silent(endpoint, response))
            try:
                event, position = _Event({}), ""
                async for line in response.content:
                    if line.startswith(b"data:"):
                        event = msgspec.json.decode(line[5:], type=_Event)
                    elif line.startswith(b"id:"):
                        position = line[3:].strip().decode()
                    elif not line.strip() and (event.version or position):
                        yield _Event(event.version, event.token, position)
                        event, position = _Event({}), ""
            finally:
                guard.cancel()

    async def _close_if_silent(self, endpoint: Endpoint, response: aiohttp.ClientResponse) -> None:
        """A quiet fleet's stream is silent too, so the craft is asked."""
        while True:
            before = response.content.total_bytes
            await asyncio.sleep(self._timeout_s / 2)
            if response.content.total_bytes == before:
                answer = await endpoint.call("GET", _ANY_READ, self._timeout_s)
                if not answer.status and response.content.total_bytes == before:
                    return response.close()

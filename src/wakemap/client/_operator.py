"""An operator's session: reads that never go backwards, from whichever craft answers."""

import asyncio
import time
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterable, Mapping, Sequence
from itertools import count
from typing import Any
from urllib.parse import quote, urlencode

import aiohttp
import msgspec

from wakemap.client._http import Attempt, ClientError, Endpoint, Unavailable, encode, pauses_s

_TOKENS_PER_READ = 32
_MAX_EVENT_BYTES = 1 << 22

Reply = dict[str, Any]
Period = str | None
"""`present`, or `all` for all traffic ever counted."""


def with_period(path: str, period: Period, query: Mapping[str, Any] | None = None) -> str:
    query = {**(query or {}), **({} if period in (None, "present") else {"period": period})}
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


class AsyncOperator:
    """Asks the first of `apis`, and moves on to the next when a craft cannot answer.

    Calls take turns, so each carries the token of the one before: even concurrent callers get
    their replies in an order that never goes backwards. A call raises `Unavailable` once every
    craft was tried and `patience_s` has passed, or at three times that.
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
        self.token = token
        """Covers all that was read. Give it to a later session, to go on from here."""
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
        self._announced: dict[str, int] = {}

    @property
    def api(self) -> str:
        """The craft that is asked next."""
        return self._endpoints[self._current].api

    def move_to(self, index: int) -> None:
        """Asks `apis[index]` from now on."""
        self._current = index % len(self._endpoints)

    async def status(self) -> Reply:
        return await self.read("/v1/status")

    async def patterns(self, period: Period = "present") -> Reply:
        return await self.read(with_period("/v1/patterns", period))

    async def pattern(self, pattern_id: str, period: Period = "present") -> Reply:
        return await self.read(with_period(f"/v1/patterns/{quote(pattern_id, safe='')}", period))

    async def flows(self, period: Period = "present") -> Reply:
        return await self.read(with_period("/v1/flows", period))

    async def velocity(self, period: Period = "present", **points: Any) -> Reply:
        """At `x=, y=` or `lon=, lat=`: two columns of up to 10,000 points."""
        return await self.read(with_period("/v1/velocity", period), points)

    async def velocity_at(self, period: Period = "present", **point: float) -> Reply:
        """At one point: `x=, y=` or `lon=, lat=`."""
        place = {name: float(value) for name, value in point.items()}
        return await self.read(with_period("/v1/velocity", period, place))

    async def include(self, *tokens: str) -> None:
        """Makes later reads reflect these tokens too: of saves, or of another session."""
        for start in range(0, len(tokens), _TOKENS_PER_READ):
            await self.read("/v1/status", tokens=tokens[start : start + _TOKENS_PER_READ])

    async def read(
        self, path: str, body: Mapping[str, Any] | None = None, tokens: Iterable[str] = ()
    ) -> Reply:
        """Any read of the API: a GET, or a POST of `body`."""
        method, data = ("GET", None) if body is None else ("POST", encode(body))
        async with self._turn:
            token = ",".join(filter(None, [self.token, *tokens]))
            announced = dict(self._announced)
            started_s, pauses = time.monotonic(), pauses_s()
            failure: Attempt | None = None
            for tries in count(1):
                endpoint = self._endpoints[self._current]
                attempt = await endpoint.call(method, path, self._timeout_s, data, token)
                if self._on_attempt:
                    self._on_attempt(attempt)
                if attempt.status == 200:
                    reply = attempt.reply
                    if all(reflects(reply, stream, n) for stream, n in announced.items()):
                        self.token = reply.get("token", self.token)
                        for stream in announced:
                            if is_finished(reply, stream):  # The token covers it from now on.
                                del self._announced[stream]
                        return reply
                elif attempt.denied or (400 <= attempt.status < 500 and attempt.status != 429):
                    raise ClientError(attempt.error, attempt.status, attempt.reply)
                elif failure is None or attempt.status or not failure.status:
                    failure = attempt  # A craft's own explanation beats a silence.
                self.move_to(self._current + 1)
                if self._out_of_patience(started_s, tries):
                    break
                if tries % len(self._endpoints) == 0:
                    await asyncio.sleep(next(pauses))
        if failure is None:
            raise Unavailable("every craft is behind what this session has seen; try again")
        raise Unavailable(failure.error, failure.status, failure.reply)

    async def watch(self, streams: Iterable[str] = ()) -> AsyncGenerator[dict[str, int], None]:
        """Yields `{stream: batches}` for the streams that advanced. Later reads reflect each."""
        query = {"stream": names} if (names := ",".join(streams)) else {}
        seen: dict[str, int] = {}
        started_s, pauses, tries = time.monotonic(), pauses_s(), 0
        while True:
            endpoint = self._endpoints[self._current]
            try:
                async for version in self._events(endpoint, query):
                    started_s, pauses, tries = time.monotonic(), pauses_s(), 0
                    if news := {s: n for s, n in version.items() if n > seen.get(s, 0)}:
                        seen |= news
                        for stream, n in news.items():
                            self._announced[stream] = max(n, self._announced.get(stream, 0))
                        yield news
                cause = "the stream of events ended"
            except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
                cause = str(error) or "no reply"
            if tries == 0:
                started_s = time.monotonic()
            tries += 1
            if endpoint is self._endpoints[self._current]:
                self.move_to(self._current + 1)
            if self._out_of_patience(started_s, tries):
                raise Unavailable(f"{endpoint.api}: {cause}")
            await asyncio.sleep(next(pauses))

    async def _events(
        self, endpoint: Endpoint, query: dict[str, str]
    ) -> AsyncIterator[dict[str, int]]:
        async with endpoint.http.get(
            endpoint.api + "/v1/watch",
            params=query,
            headers=endpoint.headers | {"Accept": "text/event-stream"},
            allow_redirects=False,
            read_bufsize=_MAX_EVENT_BYTES,
            timeout=aiohttp.ClientTimeout(sock_connect=self._timeout_s, sock_read=30),
        ) as response:
            if response.status in (400, 401, 403, 404):
                raise ClientError(f"{endpoint.api}: {await response.text()}", response.status)
            response.raise_for_status()
            yield {}
            async for line in response.content:
                if line.startswith(b"data:"):
                    yield msgspec.json.decode(line[5:], type=_Event).version

    def _out_of_patience(self, started_s: float, tries: int) -> bool:
        waited_s = time.monotonic() - started_s
        if tries < len(self._endpoints):
            return waited_s >= 3 * max(self._patience_s, self._timeout_s)
        return waited_s >= self._patience_s

"""The API's listening socket, and the bounds on what callers can hold open through it."""

import asyncio
import fcntl
import logging
import resource
import socket
import ssl
import termios
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from typing import Any, NamedTuple, cast

from aiohttp import StreamReader, web
from aiohttp.http import RawRequestMessage
from aiohttp.http_exceptions import BadHttpMessage, LineTooLong

from wakemap.errors import WakemapError
from wakemap.node.api import http
from wakemap.node.host import memory
from wakemap.node.links import addresses

_RELAYED_FILES = 3
# An open connection holds on to its last request and reply, and to TLS buffers of their size.
_HEAVY_BYTES = 48 << 10
_BACKLOG = 512
_CROWD = 100
"""Each TLS connection leaves a quarter of a megabyte, which the allocator would keep."""
_SWEEPS, _SWEEP_S = 3, 1.0
_ACCEPT_AGAIN_S = 0.01
_CLOSING_S = 86_400.0
"""Then TLS drops what it has yet to send. A caller that stops reading is ended by TCP before."""
_SEGMENT_BYTES = 1220  # Both ends then keep to IP packets of 1,280 bytes, which any path carries.
# Connections inherit these. Without them a caller that went out of range is held for two hours,
# and one that has stopped reading for ever. Not every system has them all.
_TCP_OPTIONS = {"TCP_KEEPIDLE": 30, "TCP_KEEPINTVL": 10}


class Limits(NamedTuple):
    connections: int = 2000
    unanswered_bytes: int = 32 << 20
    heavy_connections: int = 32
    spent_for_s: float = 15.0


_LIMITS = Limits()


def _connections_allowed(most: int) -> int:
    """Half of the file descriptors at most, so that the craft can always open its own files."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    wanted = 2 * most
    files = wanted if hard == resource.RLIM_INFINITY else min(wanted, hard)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, files), hard))
    return files // 2


def listen(host: str, port: int, unread_s: float = 60) -> socket.socket:
    """A caller that takes nothing of its reply for `unread_s` is cut off."""
    try:
        listener = socket.create_server(
            (host, port),
            family=addresses.family(host),
            backlog=_BACKLOG,
            dualstack_ipv6=host == "::",
        )
    except OSError as error:
        where = addresses.join(host, port)
        raise WakemapError(f"cannot serve on {where}: {error.strerror}") from error
    listener.setblocking(False)
    if not addresses.is_loopback(host):
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, _SEGMENT_BYTES)
    for name, value in (_TCP_OPTIONS | {"TCP_USER_TIMEOUT": round(1000 * unread_s)}).items():
        if hasattr(socket, name):
            listener.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)
    return listener


def _is_of_headers(error: BaseException | None) -> bool:
    """aiohttp answers 400 at any of its limits."""
    if isinstance(error, LineTooLong):
        return str(error.args[1]) == str(http.MAX_TOKEN_BYTES)
    return isinstance(error, BadHttpMessage) and error.message.startswith("Too many headers")


class _Connections:
    """Makes room by breaking connections, so that idle or bloated ones lock no sensor out.

    Sensors, operators and callers without a key each pay for the room that their own kind takes.
    """

    def __init__(self, files_each: int = 1, limits: Limits = _LIMITS) -> None:
        self._limits = limits
        self._allowed = _connections_allowed(limits.connections) // files_each
        self._unanswered: defaultdict[str | None, dict[_Connection, int]] = defaultdict(dict)
        """Bytes of requests that have no reply yet, by kind of key and connection, oldest first."""
        self._totals: Counter[str | None] = Counter()
        self._heavy: set[_Connection] = set()
        self._sweeps = 0
        self._most = 0
        """That were open at once, since memory was last given back."""

    def __len__(self) -> int:
        return sum(map(len, self._unanswered.values()))

    def add(self, connection: "_Connection") -> None:
        if len(self) >= self._allowed:
            commonest = max(self._unanswered.values(), key=len)
            self._break(next(iter(commonest)))
        self._unanswered[connection.kind][connection] = 0
        self._most = max(self._most, len(self))

    def received(self, connection: "_Connection", size: int) -> None:
        if connection in (its_kind := self._unanswered[connection.kind]):
            its_kind[connection] += size
            self._totals[connection.kind] += size
            if self._totals.total() > self._limits.unanswered_bytes:
                greediest = self._unanswered[max(self._totals, key=self._totals.__getitem__)]
                self._break(max(greediest, key=greediest.__getitem__))

    def identify(self, request: web.Request, kind: str) -> None:
        connection = cast(_Connection, request.protocol)
        if kind != connection.kind and connection in self._unanswered[connection.kind]:
            size = self._unanswered[connection.kind].pop(connection)
            self._totals[connection.kind] -= size
            connection.kind = kind
            self._unanswered[kind][connection] = size
            self._totals[kind] += size

    async def on_reply(self, request: web.Request, response: web.StreamResponse) -> None:
        """Only a few connections stay open after a large call. The reply tells the others."""
        connection = cast(_Connection, request.protocol)
        its_kind = self._unanswered[connection.kind]
        size = connection.asked_bytes + its_kind.get(connection, 0) + (response.content_length or 0)
        if size > _HEAVY_BYTES and connection in its_kind and connection not in self._heavy:
            if len(self._heavy) < self._limits.heavy_connections:
                self._heavy.add(connection)
            else:
                response.force_close()
                response.headers["Connection"] = "close"

    def answered(self, connection: "_Connection") -> None:
        connection.asked_bytes = self._unanswered[connection.kind].get(connection, 0)
        self.received(connection, -connection.asked_bytes)

    def remove(self, connection: "_Connection") -> None:
        self._totals[connection.kind] -= self._unanswered[connection.kind].pop(connection, 0)
        self._heavy.discard(connection)
        if len(self) <= self._most - _CROWD:
            self._most = len(self)
            self._sweeps = _SWEEPS

    async def sweep(self) -> None:
        """A connection's buffers are freed only some time after it is removed."""
        while True:
            await asyncio.sleep(_SWEEP_S)
            if self._sweeps:
                self._sweeps -= 1
                memory.give_back()

    async def drop_the_spent(self) -> None:
        """Breaks those that have had their last answer for a while, and do not say goodbye."""
        spent = set[_Connection]()
        while True:
            await asyncio.sleep(self._limits.spent_for_s)
            every = (connection for kind in self._unanswered.values() for connection in kind)
            were, spent = spent, {connection for connection in every if connection.is_spent()}
            for connection in were & spent:
                self._break(connection)

    def _break(self, connection: "_Connection") -> None:
        self.remove(connection)
        connection.abort()


class _Connection(web.RequestHandler):
    """aiohttp bounds each header and body, but neither their sum nor the number of connections."""

    def __init__(self, server: web.Server, all_of_them: _Connections) -> None:
        super().__init__(
            server,
            loop=asyncio.get_running_loop(),
            access_log=None,  # type: ignore[arg-type]
            max_field_size=http.MAX_TOKEN_BYTES,
            max_headers=http.MAX_HEADERS,
            max_line_size=http.MAX_URL_BYTES,
            auto_decompress=False,  # It would unpack all of a body that nobody reads.
        )
        self._all = all_of_them
        self._body: StreamReader | None = None
        """Of the latest request."""
        self.kind: str | None = None
        """Of the last valid key that it showed."""
        self.asked_bytes = 0
        self._line: asyncio.Transport | None = None

    async def open(self, caller: socket.socket, tls: ssl.SSLContext | None) -> None:
        """It counts from now on, since a caller may never finish its TLS handshake."""
        self.abort = cast(asyncio.Task[None], asyncio.current_task()).cancel
        self._descriptor = caller.fileno()
        self._all.add(self)
        try:
            await asyncio.get_running_loop().connect_accepted_socket(
                lambda: self, caller, ssl=tls, ssl_shutdown_timeout=_CLOSING_S if tls else None
            )
        except OSError:
            self._all.remove(self)

    def connection_made(self, transport: Any) -> None:
        super().connection_made(transport)
        self.abort = transport.abort  # aiohttp forgets a transport that is still closing.
        self._line = transport

    def is_spent(self) -> bool:
        """Whether it is closing, and its caller has acknowledged all that was sent."""
        if not (self._line and self._line.is_closing()):
            return False
        try:
            return not any(fcntl.ioctl(self._descriptor, termios.TIOCOUTQ, bytes(4)))
        except OSError:
            return True

    def data_received(self, data: bytes) -> None:
        super().data_received(data)
        self._all.received(self, len(data))
        for message, body in self._messages:
            if isinstance(message, RawRequestMessage):
                self._body = body
            elif self._body and not self._body.is_eof():
                # aiohttp queues the error behind the very request that waits for this body.
                self._body.set_exception(web.RequestPayloadError())

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        """aiohttp's own reply is not JSON, and quotes the request."""
        super().handle_error(request, status, exc, message)
        if isinstance(exc, UnicodeError):  # aiohttp quotes an unknown `Expect`, whatever its bytes.
            status = 400
        elif _is_of_headers(exc):
            status = 431
        why = {400: http.MALFORMED, 431: http.TOO_MANY_HEADERS}.get(status, http.INTERNAL)
        response = http.reply(request, {"error": why}, status)
        response.headers.update(http.ANY_SITE)
        response.force_close()
        return response

    def finish_response(self, *reply: Any) -> Any:  # type: ignore[override]
        self._all.answered(self)
        return super().finish_response(*reply)

    def connection_lost(self, exc: BaseException | None) -> None:
        self._all.remove(self)
        super().connection_lost(exc)


@asynccontextmanager
async def serving(
    app: web.Application,
    listener: socket.socket,
    tls: ssl.SSLContext | None,
    relayed: Callable[[socket.socket], socket.socket] | None = None,
    limits: Limits = _LIMITS,
) -> AsyncIterator[None]:
    logging.getLogger("aiohttp").setLevel(logging.CRITICAL)  # It would quote bad requests' keys.
    # With cancellation, a caller that left gives up its place in every queue.
    runner = web.AppRunner(app, handler_cancellation=True, shutdown_timeout=0.3)
    connections = _Connections(_RELAYED_FILES if relayed else 1, limits)
    app.on_response_prepare.append(connections.on_reply)
    app[http.ON_KEY] = connections.identify
    await runner.setup()
    opening: set[asyncio.Task[None]] = set()

    def admit(caller: socket.socket) -> None:
        caller = relayed(caller) if relayed else caller
        connection = _Connection(cast(web.Server, runner.server), connections)
        opening.add(task := asyncio.create_task(connection.open(caller, tls)))
        task.add_done_callback(opening.discard)

    async def accept() -> None:
        """All who wait, since on a busy craft each turn of the loop is long."""
        while True:
            try:
                admit((await asyncio.get_running_loop().sock_accept(listener))[0])
                for _ in range(_BACKLOG):
                    admit(listener.accept()[0])
            except BlockingIOError:
                pass
            except OSError:  # The caller has gone, or the files have run out.
                await asyncio.sleep(_ACCEPT_AGAIN_S)

    try:
        async with asyncio.TaskGroup() as group:
            chores = accept(), connections.sweep(), connections.drop_the_spent()
            tasks = [*map(group.create_task, chores)]
            yield
            for task in tasks:
                task.cancel()
    finally:
        for task in opening:
            task.cancel()
        listener.close()
        await runner.cleanup()

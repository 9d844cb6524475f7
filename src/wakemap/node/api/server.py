"""The API's listening socket, and the bounds on what callers can hold open through it."""

import asyncio
import logging
import resource
import socket
import ssl
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Any, cast

from aiohttp import web

from wakemap.errors import WakemapError
from wakemap.node.links import addresses

_MAX_CONNECTIONS = 2000
_MAX_HEADER_BYTES = 2 << 20  # A token of the most streams that a fleet can have takes 1.5 MB.
_MAX_UNANSWERED_BYTES = 32 << 20
# An open connection holds on to its last request and reply, and to TLS buffers of their size.
_HEAVY_BYTES = 48 << 10
_MAX_HEAVY = 32
_BACKLOG = 512
_ACCEPT_AGAIN_S = 0.01
_SEGMENT_BYTES = 1220  # Both ends then keep to IP packets of 1,280 bytes, which any path carries.
# Connections inherit these. Without them a caller that went out of range is held for two hours,
# and one that has stopped reading for ever. Not every system has them all.
_TCP_OPTIONS = {"TCP_KEEPIDLE": 30, "TCP_KEEPINTVL": 10, "TCP_USER_TIMEOUT": 60_000}


def _connections_allowed() -> int:
    """Half of the file descriptors at most, so that the craft can always open its own files."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    wanted = 2 * _MAX_CONNECTIONS
    files = wanted if hard == resource.RLIM_INFINITY else min(wanted, hard)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft, files), hard))
    return files // 2


def listen(host: str, port: int) -> socket.socket:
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
    for name, value in _TCP_OPTIONS.items():
        if hasattr(socket, name):
            listener.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)
    return listener


class _Connections:
    """Makes room by breaking connections, so that idle or bloated ones lock no sensor out."""

    def __init__(self) -> None:
        self._allowed = _connections_allowed()
        self._unanswered: dict[_Connection, int] = {}
        """Bytes of requests that have no reply yet, by connection, the oldest first."""
        self._total = 0
        self._heavy: set[_Connection] = set()

    def add(self, connection: "_Connection") -> None:
        if len(self._unanswered) >= self._allowed:
            self._break(next(iter(self._unanswered)))
        self._unanswered[connection] = 0

    def received(self, connection: "_Connection", size: int) -> None:
        if connection in self._unanswered:
            self._unanswered[connection] += size
            self._total += size
            if self._total > _MAX_UNANSWERED_BYTES:
                self._break(max(self._unanswered, key=self._unanswered.__getitem__))

    async def on_reply(self, request: web.Request, response: web.StreamResponse) -> None:
        """Only a few connections stay open after a large call. The reply tells the others."""
        connection = cast(_Connection, request.protocol)
        size = connection.asked_bytes + self._unanswered.get(connection, 0)
        size += response.content_length or 0
        if size > _HEAVY_BYTES and connection in self._unanswered and connection not in self._heavy:
            if len(self._heavy) < _MAX_HEAVY:
                self._heavy.add(connection)
            else:
                response.force_close()
                response.headers["Connection"] = "close"

    def answered(self, connection: "_Connection") -> None:
        connection.asked_bytes = self._unanswered.get(connection, 0)
        self.received(connection, -connection.asked_bytes)

    def remove(self, connection: "_Connection") -> None:
        self._total -= self._unanswered.pop(connection, 0)
        self._heavy.discard(connection)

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
            max_field_size=_MAX_HEADER_BYTES,
            max_line_size=_MAX_HEADER_BYTES,
            auto_decompress=False,  # It would unpack all of a body that nobody reads.
        )
        self._all = all_of_them
        self.asked_bytes = 0

    async def open(self, caller: socket.socket, tls: ssl.SSLContext | None) -> None:
        """It counts from now on, since a caller may never finish its TLS handshake."""
        self.abort = cast(asyncio.Task[None], asyncio.current_task()).cancel
        self._all.add(self)
        try:
            await asyncio.get_running_loop().connect_accepted_socket(lambda: self, caller, ssl=tls)
        except OSError:
            self._all.remove(self)

    def connection_made(self, transport: Any) -> None:
        super().connection_made(transport)
        self.abort = transport.abort  # aiohttp forgets a transport that is still closing.

    def data_received(self, data: bytes) -> None:
        super().data_received(data)
        self._all.received(self, len(data))

    def finish_response(self, *reply: Any) -> Any:  # type: ignore[override]
        self._all.answered(self)
        return super().finish_response(*reply)

    def connection_lost(self, exc: BaseException | None) -> None:
        self._all.remove(self)
        super().connection_lost(exc)


@asynccontextmanager
async def serving(
    app: web.Application, listener: socket.socket, tls: ssl.SSLContext | None
) -> AsyncIterator[None]:
    logging.getLogger("aiohttp").setLevel(logging.CRITICAL)  # It would quote bad requests' keys.
    # With cancellation, a caller that left gives up its place in every queue.
    runner = web.AppRunner(app, handler_cancellation=True, shutdown_timeout=0.3)
    connections = _Connections()
    app.on_response_prepare.append(connections.on_reply)
    await runner.setup()
    opening: set[asyncio.Task[None]] = set()

    async def accept() -> None:
        while True:
            try:
                caller, _ = await asyncio.get_running_loop().sock_accept(listener)
            except OSError:  # The caller has gone, or the files have run out.
                await asyncio.sleep(_ACCEPT_AGAIN_S)
                continue
            connection = _Connection(cast(web.Server, runner.server), connections)
            opening.add(task := asyncio.create_task(connection.open(caller, tls)))
            task.add_done_callback(opening.discard)

    accepting = asyncio.create_task(accept())
    try:
        yield
    finally:
        for task in (accepting, *opening):
            task.cancel()
        await asyncio.wait([accepting])
        listener.close()
        await runner.cleanup()

"""The craft's TCP connections, and the count of what crosses them.

They carry the same sessions as datagrams would, each packet behind two bytes of length. Whoever
dials first sends the port that it listens on. A link never queues: what the kernel has no room for
is dropped, and a connection that makes no headway is broken and dialled again.
"""

import asyncio
import logging
import socket
from collections.abc import Callable
from contextlib import suppress
from math import inf
from typing import Any

from wakemap.credentials import Bundle
from wakemap.errors import WakemapError
from wakemap.node import addresses
from wakemap.node.sessions import Sessions

_COMPLAIN_EVERY_S = 10.0
_DIAL_S = 1.5
_REDIAL_S = 0.1
_STUCK_MS = 3000
_UNSENT_BYTES = 8192
_MAX_WAITING = 4
_MAX_LINKS = 1024

log = logging.getLogger(__name__)


class _Link(asyncio.Protocol):
    def __init__(self, radio: "Radio", address: str | None = None) -> None:
        self._radio, self._address = radio, address
        self._transport: Any = None
        self._received = b""
        self._waiting: list[bytes] = []

    def connection_made(self, transport: Any) -> None:
        self._transport, option = transport, transport.get_extra_info("socket").setsockopt
        option(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        option(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _STUCK_MS)
        option(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, _UNSENT_BYTES)
        if self._address:
            transport.write(b"".join([self._radio.port.to_bytes(2), *self._waiting]))

    def connection_lost(self, error: Exception | None) -> None:
        if self._address and self._radio.links.get(self._address) is self:
            del self._radio.links[self._address]

    def send(self, packet: bytes) -> None:
        frame = len(packet).to_bytes(2) + packet
        if self._transport is None:
            self._waiting = [*self._waiting[1 - _MAX_WAITING :], frame]
        elif not (self._transport.is_closing() or self._transport.get_write_buffer_size()):
            self._transport.write(frame)
            self._radio.sent_bytes += len(frame)

    def data_received(self, data: bytes) -> None:
        self._radio.received_bytes += len(data)
        data, at, packets = self._received + data, 0, []
        if self._address is None and len(data) >= 2:
            host = self._transport.get_extra_info("peername")[0]
            self._address, at = addresses.join(host, int.from_bytes(data[:2])), 2
        while (end := at + 2 + int.from_bytes(data[at : at + 2])) <= len(data):
            packets.append(data[at + 2 : end])
            at = end
        self._received = data[at:]
        if self._address:
            # If both dialled, a reply goes the way that its request came, and carries the ack.
            self._radio.links[self._address] = self
            self._radio.on_packets(self._address, packets)


class Radio:
    """Its counts leave out IP and TCP headers and acknowledgements, which only the kernel sees."""

    def __init__(self, bundle: Bundle, host: str, port: int) -> None:
        try:
            self.socket = socket.create_server((host, port), family=addresses.family(host))
        except OSError as error:
            where = addresses.join(host, port)
            raise WakemapError(f"cannot listen for craft on {where}: {error.strerror}") from error
        self._host, self.port = host, port
        self._loop = asyncio.get_running_loop()
        self._dialling: set[asyncio.Task[None]] = set()
        self.links: dict[str, _Link] = {}
        self.on_packets: Callable[[str, list[bytes]], None] = lambda address, packets: None
        self.sessions = Sessions(bundle, self._emit)
        self.sent_bytes = self.received_bytes = self.rejected = 0
        self._complained_at = -inf

    async def listen(self) -> asyncio.Server:
        return await self._loop.create_server(lambda: _Link(self), sock=self.socket)

    def _emit(self, address: str, packet: bytes) -> None:
        link = self.links.get(address)
        if link is None:
            if not (target := addresses.numeric(address)) or len(self.links) >= _MAX_LINKS:
                return
            link = self.links[address] = _Link(self, address)
            self._dialling.add(task := self._loop.create_task(self._dial(link, *target)))
            task.add_done_callback(self._dialling.discard)
        link.send(packet)

    async def _dial(self, link: _Link, host: str, port: int) -> None:
        with suppress(OSError):
            async with asyncio.timeout(_DIAL_S):
                local = self._host, 0
                await self._loop.create_connection(lambda: link, host, port, local_addr=local)
                return
        await asyncio.sleep(_REDIAL_S)
        link.connection_lost(None)

    def reject(self, address: str, error: Exception, now: float) -> None:
        self.rejected += 1
        if now - self._complained_at > _COMPLAIN_EVERY_S:
            self._complained_at = now
            unexpected = not isinstance(error, ValueError)
            log.warning("dropped a message from %s: %s", address, error, exc_info=unexpected)

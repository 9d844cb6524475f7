"""API callers that come through a radio with a duty cycle.

The kernel would send a reply at once, and the account could only pay for it afterwards. So the
server talks to such a caller through a relay, which passes on one segment at a time, and only while
the account has more than the craft's own saves need. Requests wait too, for their acknowledgements.
"""

import asyncio
import fcntl
import socket
import struct
import termios
from collections.abc import Callable
from contextlib import suppress

from wakemap.node.links.radio import Radio

_SEGMENT_BYTES, _PACKET_BYTES = 1200, 1340  # The second with all headers and a preamble.
_UNACKNOWLEDGED_BYTES = 3 * _SEGMENT_BYTES  # These may yet leave, whatever the account says.
_LOOK_EVERY_S = 0.1
_RECEIVED_BYTES = 1 << 16  # The kernel acknowledges so many unasked, and would let that grow.


class Rationing:
    def __init__(self, radio: Radio, kbit: float, has_spare_duty: Callable[[], bool]) -> None:
        self._radio, self._has_spare_duty = radio, has_spare_duty
        self._packet_s = _PACKET_BYTES * 8e-3 / kbit
        self._turn = asyncio.Lock()
        self._relays: set[asyncio.Task[None]] = set()

    def admit(self, caller: socket.socket) -> socket.socket:
        """The socket on which to serve it."""
        host = caller.getpeername()[0].removeprefix("::ffff:").partition("%")[0]
        if not self._radio.leads_to(host):
            return caller
        caller.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _RECEIVED_BYTES)
        caller.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        served, server = socket.socketpair()
        for each in (caller, served, server):
            each.setblocking(False)
        self._relays.add(relay := asyncio.create_task(self._relay(caller, server)))
        relay.add_done_callback(self._relays.remove)
        return served

    async def _relay(self, caller: socket.socket, server: socket.socket) -> None:
        with caller, server:
            requests = asyncio.create_task(self._pass_requests(caller, server))
            try:
                with suppress(OSError):
                    await self._pass_replies(caller, server)
            finally:
                requests.cancel()
                await asyncio.wait([requests])

    async def _pass_requests(self, caller: socket.socket, server: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        with suppress(OSError):
            while data := await loop.sock_recv(caller, _SEGMENT_BYTES):
                await self._await_turn()
                await loop.sock_sendall(server, data)
        server.shutdown(socket.SHUT_WR)

    async def _pass_replies(self, caller: socket.socket, server: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        while data := await loop.sock_recv(server, _SEGMENT_BYTES):
            while _unacknowledged(caller) > _UNACKNOWLEDGED_BYTES:
                await asyncio.sleep(_LOOK_EVERY_S)
            await self._await_turn()
            await loop.sock_sendall(caller, data)

    async def _await_turn(self) -> None:
        """The packet of the turn before first has time to leave, and to be counted."""
        async with self._turn:
            await asyncio.sleep(self._packet_s)
            self._radio.charge_others()
            while not self._has_spare_duty():
                await asyncio.sleep(_LOOK_EVERY_S)


def _unacknowledged(caller: socket.socket) -> int:
    """Raises OSError once the caller has gone."""
    caller.send(b"")
    return int(struct.unpack("i", fcntl.ioctl(caller, termios.TIOCOUTQ, bytes(4)))[0])

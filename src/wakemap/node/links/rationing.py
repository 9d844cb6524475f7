"""API callers that come through a radio with a duty cycle.

The kernel would send a reply at once, and the account could only pay for it afterwards. So the
server talks to such a caller through a relay, which passes on one segment at a time. While the
account has no more than the craft's own saves need, callers get only a fraction of what it earns.
Requests wait too, for their acknowledgements. The administrator's commands may take all of it.
"""

import asyncio
import fcntl
import socket
import struct
import termios
from collections.abc import Callable
from contextlib import suppress
from math import inf

from wakemap.node.challenges import PROTOCOL
from wakemap.node.links.radio import Radio

_SEGMENT_BYTES, _HEADER_BYTES = 1200, 140  # The second with a preamble.
_LEAST_PART = 0.25  # Of the duty, so that an operator can reach a craft that is at its limit.
_COMMANDS_PART = 0.8  # All that a craft earns, so that its saves wait instead.
_SAVED_UP_S = 20.0  # Of the first part. At the usual duty, it holds a handshake and a short call.
_UNACKNOWLEDGED_BYTES = 3 * _SEGMENT_BYTES  # These may yet leave, whatever the account says.
_LOOK_EVERY_S = 0.1
_RECEIVED_BYTES = 1 << 16  # The kernel acknowledges so many unasked, and would let that grow.


class Rationing:
    def __init__(
        self, radio: Radio, kbit: float, duty: float, has_spare_duty: Callable[[], bool]
    ) -> None:
        self._radio, self._has_spare_duty = radio, has_spare_duty
        self._byte_s, self._duty = 8e-3 / kbit, duty
        self._turn, self._commands_turn, self._paid_until = asyncio.Lock(), asyncio.Lock(), -inf
        self._commands: set[socket.socket] = set()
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
            ways = self._pass_requests(caller, server), self._pass_replies(caller, server)
            tasks = [*map(asyncio.create_task, ways)]
            try:  # The server too takes the end of its requests for the caller's leaving.
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            finally:
                self._commands.discard(caller)
                for task in tasks:
                    task.cancel()
                await asyncio.gather(*tasks, return_exceptions=True)

    async def _pass_requests(self, caller: socket.socket, server: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        if PROTOCOL.encode() in (data := await loop.sock_recv(caller, _SEGMENT_BYTES)):
            self._commands.add(caller)
        while data:
            await self._await_turn(caller, 0)
            with suppress(OSError):  # Its last reply may still be waiting.
                await loop.sock_sendall(server, data)
            data = await loop.sock_recv(caller, _SEGMENT_BYTES)

    async def _pass_replies(self, caller: socket.socket, server: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        while data := await loop.sock_recv(server, _SEGMENT_BYTES):
            while _unacknowledged(caller) > _UNACKNOWLEDGED_BYTES:
                await asyncio.sleep(_LOOK_EVERY_S)
            await self._await_turn(caller, len(data))
            await loop.sock_sendall(caller, data)

    async def _await_turn(self, caller: socket.socket, size: int) -> None:
        """No faster than the radio sends, so that earlier packets have been counted."""
        span_s, clock = (size + _HEADER_BYTES) * self._byte_s, asyncio.get_running_loop().time
        is_command = caller in self._commands
        cost_s = span_s / self._duty / (_COMMANDS_PART if is_command else _LEAST_PART)
        saved_up_s = _SAVED_UP_S * (_LEAST_PART / _COMMANDS_PART if is_command else 1)
        async with self._commands_turn if is_command else self._turn:
            earliest = clock() - saved_up_s
            await asyncio.sleep(span_s)
            self._radio.charge_others()
            while (due_at := max(self._paid_until, earliest) + cost_s) > clock():
                if self._has_spare_duty():
                    break
                await asyncio.sleep(_LOOK_EVERY_S)
            self._paid_until = min(due_at, clock())


def _unacknowledged(caller: socket.socket) -> int:
    """Raises OSError once the caller has gone."""
    caller.send(b"")
    return int(struct.unpack("i", fcntl.ioctl(caller, termios.TIOCOUTQ, bytes(4)))[0])

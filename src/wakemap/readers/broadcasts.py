"""Listens beside a program that has the port, such as a plotter, and takes nothing from it.

Of two sockets on all addresses, only one gets what is sent to this machine alone. So this binds
each broadcast address by itself.
"""

import asyncio
import errno
import socket
from contextlib import ExitStack, suppress
from ipaddress import IPv4Interface

import psutil

EVERYONE = "255.255.255.255"
BUFFER_BYTES = 1 << 22
_LOOK_EVERY_S = 1.0


def are_heard(port: int) -> bool:
    """By another program."""
    for address in EVERYONE, *_of_subnets():
        with socket.socket(type=socket.SOCK_DGRAM) as trial:
            try:
                trial.bind((address, port))
            except OSError as error:
                if error.errno == errno.EADDRINUSE:
                    return True
    return False


def _of_subnets() -> set[str]:
    held = (its for each in psutil.net_if_addrs().values() for its in each)
    own = (f"{its.address}/{its.netmask or 32}" for its in held if its.family == socket.AF_INET)
    subnets = (IPv4Interface(its).network for its in own)
    return {str(subnet.broadcast_address) for subnet in subnets if subnet.prefixlen < 31}


class Subnets:
    def __init__(self, port: int, protocol: asyncio.DatagramProtocol, stack: ExitStack) -> None:
        self._port, self._protocol, self._stack = port, protocol, stack
        self._bound: set[str] = set()

    async def listen(self) -> None:
        open_on = asyncio.get_running_loop().create_datagram_endpoint
        for address in _of_subnets() - self._bound:
            with suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as udp:
                udp.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_BYTES)
                udp.bind((address, self._port))
                transport, _ = await open_on(lambda: self._protocol, sock=udp.dup())
                self._stack.callback(transport.close)
                self._bound.add(address)

    async def follow(self) -> None:
        """An interface may come late."""
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            await self.listen()

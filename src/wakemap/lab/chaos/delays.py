"""Delays the UDP between chosen addresses of a private network. Not every kernel has `netem`.

A rule turns those datagrams to another port. They wait in a process of their own, since the busy
recorder would add its lag, and go on from their first sender's address and port. All craft must
have one port, as those of a local fleet do.
"""

import asyncio
import socket
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, closing, suppress

from wakemap.lab.chaos.means import Network
from wakemap.lab.worker import Link, Worker
from wakemap.node.links.port import IP_PKTINFO

Delays = Mapping[tuple[str, str], float]
"""In seconds, by sender and receiver."""
_DETOUR_PORT = 7499
_BUFFER_BYTES = 4 << 20


async def _delay(link: Link, port: int, delays_s: Delays) -> None:
    loop = asyncio.get_running_loop()

    def hold() -> None:
        with suppress(OSError):
            while True:
                data, ((_, _, reached),), _, (sender, _) = detour.recvmsg(2048, 64)
                receiver = socket.inet_ntoa(reached[8:12])
                loop.call_later(delays_s[sender, receiver], send, sender, receiver, data)

    def send(sender: str, receiver: str, data: bytes) -> None:
        source = socket.IPPROTO_IP, IP_PKTINFO, bytes(4) + socket.inet_aton(sender) + bytes(4)
        with suppress(OSError):
            detour.sendmsg([data], [source], 0, (receiver, port))

    with socket.socket(type=socket.SOCK_DGRAM) as detour:
        detour.setblocking(False)
        detour.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _BUFFER_BYTES)
        detour.setsockopt(socket.IPPROTO_IP, IP_PKTINFO, 1)
        detour.bind(("", _DETOUR_PORT))
        loop.add_reader(detour.fileno(), hold)
        await link.ready()


@asynccontextmanager
async def delayed(network: Network, port: int, delays_s: Delays) -> AsyncIterator[None]:
    with closing(Worker(_delay, port, delays_s, on_message=lambda _: None)) as worker:
        await asyncio.to_thread(worker.wait_ready)
        network.divert(delays_s, port, _DETOUR_PORT)
        try:
            yield
        finally:
            network.divert((), port, _DETOUR_PORT)

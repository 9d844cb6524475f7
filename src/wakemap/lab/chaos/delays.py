"""Delays the UDP between chosen addresses of a private network. Not every kernel has `netem`.

A rule turns those datagrams to another port. They wait here, and go on from their first sender's
address and port. All craft must have one port, as those of a local fleet do.
"""

import asyncio
import socket
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress

from wakemap.lab.chaos.means import Network
from wakemap.node.links.port import IP_PKTINFO


@contextmanager
def delayed(
    network: Network, port: int, delays_s: Mapping[tuple[str, str], float]
) -> Iterator[None]:
    """By sender and receiver."""
    loop = asyncio.get_running_loop()

    def hold() -> None:
        with suppress(OSError, KeyError):
            data, ((_, _, reached),), _, (sender, _) = detour.recvmsg(2048, 64)
            receiver = socket.inet_ntoa(reached[8:12])
            loop.call_later(delays_s[sender, receiver], send, sender, receiver, data)

    def send(sender: str, receiver: str, data: bytes) -> None:
        source = socket.IPPROTO_IP, IP_PKTINFO, bytes(4) + socket.inet_aton(sender) + bytes(4)
        with suppress(OSError):
            detour.sendmsg([data], [source], 0, (receiver, port))

    with socket.socket(type=socket.SOCK_DGRAM) as detour:
        detour.setblocking(False)
        detour.setsockopt(socket.IPPROTO_IP, IP_PKTINFO, 1)
        detour.bind(("", 0))
        network.divert(delays_s, port, detour.getsockname()[1])
        loop.add_reader(detour, hold)
        try:
            yield
        finally:
            loop.remove_reader(detour)
            network.divert((), port, 0)

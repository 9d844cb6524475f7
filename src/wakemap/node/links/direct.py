"""A direct link: one UDP socket, on which any craft may be sought.

Links are known by their addresses. So a socket on all interfaces answers from the address at which
it was reached, and otherwise sends from the advertised one wherever that is on the route.

A datagram for a machine that is off waits 3 s for ARP, in the socket's buffer. So those for
addresses that have been silent get only half of that.

Nothing is sent through a radio that has a duty cycle: pulls alone would take several times that.
"""

import fcntl
import socket
import sys
import termios
import time
from collections.abc import Callable, Iterator

from wakemap.credentials import Bundle
from wakemap.errors import WakemapError
from wakemap.node.links import addresses
from wakemap.node.links.port import IP_PKTINFO, Port, header_bytes
from wakemap.node.links.sessions import Sessions

_MOST_REMEMBERED = 8192
_SEND_BYTES = 1 << 18  # Linux doubles it, up to twice its stock size: 500 short datagrams.
_MAPPED = "::ffff:"  # How an IPv6 socket writes an IPv4 address.

_Source = list[tuple[int, int, bytes]]


class Direct(Port):
    def __init__(self, bundle: Bundle, host: str, port: int, advertised: str) -> None:
        self.socket = socket.socket(addresses.family(host), socket.SOCK_DGRAM)
        self.socket.setblocking(False)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SEND_BYTES)
        self._room_bytes = self.socket.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) // 2
        self._is_ipv6 = self.socket.family == socket.AF_INET6
        self._advertised = advertised if addresses.is_any(host) else None
        try:
            if self._advertised and self._is_ipv6:
                self.socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
                self.socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO, 1)
            elif self._advertised:
                self.socket.setsockopt(socket.IPPROTO_IP, IP_PKTINFO, 1)
            self.socket.bind((host, port))
        except OSError as error:
            where = addresses.join(host, port)
            raise WakemapError(f"cannot listen for craft on {where}: {error.strerror}") from error
        super().__init__()
        self.sessions = Sessions(bundle, self._emit)
        self.is_behind_duty: Callable[[str], bool] = lambda host: False
        self._sources: dict[str, _Source] = {}
        self._heard: set[str] = set()
        self._heard_before: set[str] = set()
        """Since the last sweep, and since the one before."""

    def _has_room_for(self, address: str) -> bool:
        if address in self._heard or address in self._heard_before or sys.platform != "linux":
            return True
        queued = fcntl.ioctl(self.socket, termios.TIOCOUTQ, bytes(4))
        return int.from_bytes(queued, sys.byteorder) < self._room_bytes

    def _emit(self, address: str, packet: bytes) -> None:
        if (target := addresses.numeric(address)) is None or not self._has_room_for(address):
            return
        host, port = target
        if self.is_behind_duty(host):
            self._troubles[address] = "its route is the radio, which --duty keeps for broadcasts"
            return
        if (source := self._sources.get(address)) is None:
            source = self._sources[address] = self._source_towards(host)
        try:
            sent = self.socket.sendmsg([packet], source, 0, (self._spelled(host), port))
            self.sent_bytes += sent + header_bytes(host)
        except OSError as error:  # No route, a firewall or a full queue: a lost datagram.
            self._troubles[address] = f"cannot send there: {error.strerror}"
            del self._sources[address]

    def _spelled(self, host: str) -> str:
        return _MAPPED + host if self._is_ipv6 and ":" not in host else host

    def _source_towards(self, host: str) -> _Source:
        if not (self._advertised and addresses.is_on_route(self._advertised, host)):
            return []
        packed = socket.inet_pton(self.socket.family, self._spelled(self._advertised))
        if self._is_ipv6:
            return [(socket.IPPROTO_IPV6, socket.IPV6_PKTINFO, packed + bytes(4))]
        return [(socket.IPPROTO_IP, IP_PKTINFO, bytes(4) + packed + bytes(4))]

    def receive(self, now: float, most: int) -> Iterator[tuple[int, str, bytes]]:
        """The messages that have arrived, each with its craft and address."""
        if len(self._sources) + len(self._troubles) + len(self._heard) > _MOST_REMEMBERED:
            self._sources, self._troubles, self._heard = {}, {}, set()
        for _ in range(most):
            try:
                packet, reached, _, origin = self.socket.recvmsg(2048, 64)
            except OSError:
                return
            host = origin[0].removeprefix(_MAPPED)
            self.received_bytes += len(packet) + header_bytes(host)
            address = addresses.join(host, origin[1])
            if reached:
                level, kind, info = reached[0]  # Without its interface, which routing is to choose.
                info = info[:16] + bytes(4) if self._is_ipv6 else bytes(4) + info[4:]
                self._sources[address] = [(level, kind, info)]
            self._heard.add(address)
            try:
                if opened := self.sessions.receive(address, packet, now):
                    yield opened[0], address, opened[1]
            except Exception as error:
                self.reject(address, error, now)

    def losses(self, now: float) -> dict[int, float]:
        return self.sessions.losses(now)

    def sweep(self, now: float) -> None:
        """Forgets idle links, and the way to silent addresses, since routes change."""
        super().sweep(now)
        self.sessions.sweep(now)
        self._sources = {a: source for a, source in self._sources.items() if a in self._heard}
        self._heard_before, self._heard = self._heard, set()

    def trouble(self, address: str) -> str | None:
        """Why nothing has come from this address lately, if so."""
        guess = self.sessions.trouble(address, time.monotonic())
        return guess and self._troubles.get(address, guess)

"""A radio of short range: a socket, bound to its interface, that needs no route.

Frames go to the limited broadcast address. Handshakes, keys and a retired craft's farewell go by
unicast, to where a frame came from. The interface may come late, go, or change its address.

Links are known by their addresses, so both kinds leave from one. Left alone, Linux would choose
one for broadcasts and another for unicast.
"""

import asyncio
import errno
import socket
import struct
import time
from collections.abc import Callable, Collection, Iterator
from contextlib import ExitStack, suppress
from ipaddress import IPv4Address, IPv4Interface
from math import inf

from wakemap.credentials import RADIO_PORT, Bundle
from wakemap.errors import WakemapError
from wakemap.node.links import addresses, bell, interfaces
from wakemap.node.links.port import IP_PKTINFO, Port, header_bytes
from wakemap.node.links.sessions import is_broadcast

_BROADCAST = "255.255.255.255"
_EVERYONE = addresses.join(_BROADCAST, RADIO_PORT)
_HEADER_BYTES = header_bytes("0.0.0.0")
_LONGEST_BYTES = 1 << 16  # A farewell is a whole roster.
_MOST_AT_ONCE = 512
_LOOK_EVERY_S = 1.0
"""While it cannot send or hears nobody, which is how a change of the interface shows."""
_QUIET_AFTER_S = 5.0


class Radio(Port):
    def __init__(self, bundle: Bundle, interface: str) -> None:
        if not 0 < len(interface.encode()) < 16 or not hasattr(socket, "SO_BINDTODEVICE"):
            raise WakemapError("--radio takes the name of a Linux network interface, such as wlan0")
        super().__init__(bundle)
        self.interface = interface.partition(":")[0]  # The rest is an address's label.
        self.on_unicast: Callable[[int, str, bytes], None] = lambda craft, address, message: None
        self.on_unread: Callable[[str], None] = lambda address: None
        """Told of the sender of a frame that it cannot open."""
        self.on_addressed: Callable[[], None] = lambda: None
        self._craft = bundle.craft
        self._looked_at = self._heard_at = -inf
        self._socket: socket.socket | None = None
        self._opened = ExitStack()
        self._index = 0
        self._own: IPv4Interface | None = None
        self._host = ""
        self._source: list[tuple[int, int, bytes]] = []
        self._buffer = memoryview(bytearray(_LONGEST_BYTES))
        self._fault = ""
        self._heard: dict[str, float] = {}
        """When each host was last heard."""

    def tend(self, now: float) -> None:
        """Keeps the socket on the interface. Call it at every tick."""
        sound = not self._fault and now - self._heard_at < _LOOK_EVERY_S
        if now - self._looked_at < (_QUIET_AFTER_S if sound else _LOOK_EVERY_S):
            return
        self._looked_at = now
        try:
            index = socket.if_nametoindex(self.interface)
        except OSError:
            index = 0
        held = interfaces.addresses(index)
        self._heard = {host: at for host, at in self._heard.items() if now - at < _QUIET_AFTER_S}
        if index != self._index or not held:
            self.close()
        self._index = index
        if not index:
            self._fault = "there is no such interface; `ip link` lists them"
        elif not held:
            self._fault = "it has no IPv4 address; give it one that no other craft has"
        else:
            own = self._own = self._choose(held, now) if held[1:] else held[0]
            self._host, described = str(own.ip), struct.pack("I4s4x", index, own.packed)
            self._source = [(socket.IPPROTO_IP, IP_PKTINFO, described)]
            if not self._socket:
                self._open()

    def _choose(self, held: list[IPv4Interface], now: float) -> IPv4Interface:
        """An address in the subnet of craft that it hears. Until it hears any, each in turn: craft
        drop what comes from an address of their own, such as the radio maker's."""
        if not self._heard:
            return held[int(now / _QUIET_AFTER_S) % len(held)]
        hosts = list(map(IPv4Address, self._heard))
        near = [own for own in held if any(host in own.network for host in hosts)] or held
        return self._own if self._own in near else near[0]

    def _open(self) -> None:
        def ring() -> None:
            with suppress(OSError):
                ringer.recv(1)
            self.on_addressed()

        both = [self._opened.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in "12"]
        main, ringer = both
        try:
            for each in both:
                each.setblocking(False)
                each.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, self.interface.encode())
            main.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
            main.bind(("", RADIO_PORT))
            for each in both:  # Only now, so that a second craft on this radio is refused.
                each.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            bell.tune(ringer, self._craft)
            ringer.bind((_BROADCAST, RADIO_PORT))
        except OSError as error:
            self._fault = f"cannot listen on UDP port {RADIO_PORT}: {error.strerror}"
            if error.errno == errno.EPERM:
                self._fault += "; before Linux 5.7, --radio needs the capability CAP_NET_RAW"
            return self.close()
        loop = asyncio.get_running_loop()
        loop.add_reader(ringer, ring)
        self._opened.callback(loop.remove_reader, ringer)
        self._socket, self._fault = main, ""

    def close(self) -> None:
        self._opened.close()
        self._socket = None

    def _emit(self, address: str, packet: bytes) -> None:
        if self._socket and (target := addresses.numeric(address)):
            try:
                sent = self._socket.sendmsg([packet], self._source, 0, target)
                self.sent_bytes += sent + _HEADER_BYTES
                self._fault = ""
            except OSError as error:  # A lost frame.
                down = error.errno in (errno.ENETUNREACH, errno.ENETDOWN)
                self._fault = "it is down" if down else f"cannot send: {error.strerror}"

    def broadcast(self, frame: bytes, audience: Collection[int], now: float) -> None:
        sealed = self.sessions.seal_broadcast(frame, audience, now)
        self._emit(_EVERYONE, bell.with_hints(sealed, audience))

    def receive(
        self, now: float, farewell: Callable[[], bytes]
    ) -> Iterator[tuple[int, str, bytes, bool]]:
        """Each frame that has arrived: its craft, its source, itself, and whether it is vouched.

        A retired craft cannot read the frame that says so. It is sent the `farewell`.
        """
        if not self._socket:
            return
        read, own, sessions = self._socket.recvfrom_into, self._host, self.sessions
        for _ in range(_MOST_AT_ONCE):
            try:
                size, (host, port) = read(self._buffer)
            except OSError:
                return
            if host == own:
                continue
            address, packet = f"{host}:{port}", bytes(self._buffer[:size])
            self.received_bytes += size + _HEADER_BYTES
            self._heard[host] = self._heard_at = now
            try:
                if not is_broadcast(packet):
                    if unicast := sessions.receive(address, packet, now):
                        self.on_unicast(unicast[0], address, unicast[1])
                elif opened := sessions.open_broadcast(address, bell.without_hints(packet), now):
                    yield opened[0], address, opened[1], opened[2]
                else:
                    sessions.bid_farewell(address, farewell(), now)
                    self.on_unread(address)
            except Exception as error:
                self.reject(address, error, now)

    def trouble(self) -> str:
        """Why it may reach too few craft."""
        try:
            why = self._cause(time.monotonic())
        except OSError as error:  # The interface has just gone.
            why = str(error)
        return f"radio {self.interface}: {why}"

    def _cause(self, now: float) -> str:
        if not self._heard and (bridge := interfaces.bridge(self._index)):
            return f"it is a port of {bridge}; give --radio {bridge}"
        if self._fault:
            return self._fault
        # Linux drops a twin's packets unseen, so a shared address can only be suspected.
        hosts = sorted(self._heard)
        other = f"do two craft share an address? It has {self._host}"
        other += f", and hears {', '.join(hosts[:3])}" * bool(hosts)
        if filters := " and ".join(interfaces.source_filters(self.interface)):
            other += f". Or rp_filter drops craft that it has no route to; set {filters} to 0"
        if not hosts:
            why = f"nothing is heard; is a craft in range, and is UDP port {RADIO_PORT} open?"
        elif self._troubles:
            return "{}: {}".format(*min(self._troubles.items()))
        elif self.sessions.trouble(f"{hosts[0]}:{RADIO_PORT}", now):
            why = "craft are heard, but no handshake ends; do they hear it, and does unicast work?"
        else:
            why = "too few craft are in range."
        return f"{why} Or {other}"

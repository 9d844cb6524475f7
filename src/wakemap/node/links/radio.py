"""A radio of short range: a socket, bound to its interface, that needs no route.

Frames go to the limited broadcast address. Handshakes, keys and a retired craft's farewell go by
unicast, to where a frame came from. The interface may come late, go, or change its address.
"""

import asyncio
import errno
import fcntl
import socket
import time
from collections.abc import Callable, Collection, Iterator
from contextlib import ExitStack, suppress
from math import inf

from wakemap.credentials import RADIO_PORT, Bundle
from wakemap.errors import WakemapError
from wakemap.node.links import addresses, bell
from wakemap.node.links.port import Port, header_bytes
from wakemap.node.links.sessions import is_broadcast

_BROADCAST = "255.255.255.255"
_EVERYONE = addresses.join(_BROADCAST, RADIO_PORT)
_HEADER_BYTES = header_bytes("0.0.0.0")
_LONGEST_BYTES = 1 << 16  # A farewell is a whole roster.
_MOST_AT_ONCE = 512
_LOOK_EVERY_S = 1.0
_QUIET_AFTER_S = 5.0
_SIOCGIFADDR = 0x8915


class Radio(Port):
    def __init__(self, bundle: Bundle, interface: str) -> None:
        if not 0 < len(interface.encode()) < 16 or not hasattr(socket, "SO_BINDTODEVICE"):
            raise WakemapError("--radio takes the name of a Linux network interface, such as wlan0")
        super().__init__(bundle)
        self.interface = interface
        self.on_roster: Callable[[bytes], None] = lambda signed: None
        self._craft = bundle.craft
        self._socket: socket.socket | None = None
        self._opened = ExitStack()
        self._bound: tuple[int, str] | None = None
        """The interface's index and address."""
        self._buffer = memoryview(bytearray(_LONGEST_BYTES))
        self._fault = ""
        self._heard = -inf, ""

    async def listen(self, on_addressed: Callable[[], None]) -> None:
        """Keeps the socket on the interface, until cancelled. Call `receive` regularly too."""
        try:
            while True:
                if (found := self._find()) != self._bound:
                    self._close()
                    if found:
                        self._open(found, on_addressed)
                await asyncio.sleep(_LOOK_EVERY_S)
        finally:
            self._close()

    def _find(self) -> tuple[int, str] | None:
        try:
            with socket.socket(type=socket.SOCK_DGRAM) as probe:
                found = fcntl.ioctl(probe, _SIOCGIFADDR, self.interface.encode().ljust(40, b"\0"))
            return socket.if_nametoindex(self.interface), socket.inet_ntoa(found[20:24])
        except OSError as error:
            self._fault = {
                errno.ENODEV: "there is no such interface; `ip link` lists them",
                errno.EADDRNOTAVAIL: "it has no IPv4 address; give it one that no other craft has",
            }.get(error.errno or 0, str(error))
            return None

    def _open(self, found: tuple[int, str], on_addressed: Callable[[], None]) -> None:
        def ring() -> None:
            with suppress(OSError):
                ringer.recv(1)
            on_addressed()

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
            return self._close()
        loop = asyncio.get_running_loop()
        loop.add_reader(ringer, ring)
        self._opened.callback(loop.remove_reader, ringer)
        self._socket, self._bound, self._fault = main, found, ""

    def _close(self) -> None:
        self._opened.close()
        self._socket = self._bound = None

    def _emit(self, address: str, packet: bytes) -> None:
        if self._socket and (target := addresses.numeric(address)):
            try:
                self.sent_bytes += self._socket.sendto(packet, target) + _HEADER_BYTES
                self._fault = ""
            except OSError as error:  # A lost frame.
                down = error.errno in (errno.ENETUNREACH, errno.ENETDOWN)
                self._fault = "it is down" if down else f"cannot send: {error.strerror}"

    def broadcast(self, frame: bytes, audience: Collection[int], now: float) -> None:
        sealed = self.sessions.seal_broadcast(frame, audience, now)
        self._emit(_EVERYONE, bell.with_hints(sealed, audience))

    def receive(self, now: float, roster: bytes) -> Iterator[tuple[int, str, bytes, bool]]:
        """Each frame that has arrived: its craft, its source, itself, and whether it is vouched.

        A retired craft cannot read the frame that says so. It is sent the signed `roster`.
        """
        if not (self._socket and self._bound):
            return
        read, own, sessions = self._socket.recvfrom_into, self._bound[1], self.sessions
        for _ in range(_MOST_AT_ONCE):
            try:
                size, (host, port) = read(self._buffer)
            except OSError:
                return
            if host == own:
                continue
            address, packet = f"{host}:{port}", bytes(self._buffer[:size])
            self.received_bytes += size + _HEADER_BYTES
            self._heard = now, address
            try:
                if not is_broadcast(packet):
                    if farewell := sessions.receive(address, packet, now):
                        self.on_roster(farewell[1])
                elif opened := sessions.open_broadcast(address, bell.without_hints(packet), now):
                    yield opened[0], address, opened[1], opened[2]
                else:
                    sessions.bid_farewell(address, roster, now)
            except Exception as error:
                self.reject(address, error, now)

    def trouble(self) -> str:
        """Why it may reach too few craft."""
        now, (heard_at, address) = time.monotonic(), self._heard
        if self._fault:
            why = self._fault
        elif now - heard_at > _QUIET_AFTER_S:
            why = f"nothing is heard; is a craft in range, and is UDP port {RADIO_PORT} open?"
        elif self._troubles:
            why = "{}: {}".format(*min(self._troubles.items()))
        elif self.sessions.trouble(address, now):
            why = "craft are heard, but no handshake ends; do they hear it, and does unicast work?"
        else:
            why = "too few craft are in range"
        return f"radio {self.interface}: {why}"

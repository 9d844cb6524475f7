"""Packets without IP and UDP, which take a craft the capability CAP_NET_RAW to send or to hear.

So a craft that has it listens for both kinds, and sends by IP while any in its range *needs* that.
One that does sends from the radio's port, as every craft without the capability does. Others send
from another port, so that the need does not spread from craft to craft.

A craft that hears no raw packet is in need itself, since the radios may pass only IP. While it
sends by IP it also sends an empty raw packet now and then, from which the others learn better.
"""

import socket
from collections.abc import Iterator
from enum import Enum, auto
from math import inf

HEADER_BYTES = 1
"""A short packet's length, since Ethernet pads it."""
_ETHERTYPE = 0x88B5  # IEEE's first for local use.
_EVERYONE = b"\xff" * 6
_MOST_BYTES = 1280  # Every radio carries these, and only IP can cut up more.
_RAW_LASTS_S, _NEED_LASTS_S, _IP_EVERY_S, _RAW_EVERY_S = 30, 10, 10, 3


class Way(Enum):
    RAW = auto()
    IP_FOR_OTHERS = auto()
    IP_IN_NEED = auto()


class Ways:
    """Which way the next packet goes. No I/O. Times are longer by the `slowness` of a duty."""

    def __init__(self, slowness: float) -> None:
        self._slowness = slowness
        self.raw_heard_at = self.need_heard_at = -inf
        self._raw_at = self._ip_at = -inf

    def choose(self, size: int, now: float) -> tuple[Way, bool]:
        """With whether an empty raw packet follows. A few go by IP unasked, for a retired craft:
        that sends nothing until it has heard another."""
        is_needed = self._is_within(_NEED_LASTS_S, self.need_heard_at, now) or size >= _MOST_BYTES
        if not self._is_within(_RAW_LASTS_S, self.raw_heard_at, now):
            way = Way.IP_IN_NEED
        elif is_needed or not self._is_within(_IP_EVERY_S, self._ip_at, now):
            way = Way.IP_FOR_OTHERS
        else:
            self._raw_at = now
            return Way.RAW, False
        self._ip_at = now
        if is_due := not self._is_within(_RAW_EVERY_S, self._raw_at, now):
            self._raw_at = now
        return way, is_due

    def _is_within(self, span_s: float, since: float, now: float) -> bool:
        return now - since < span_s * self._slowness


class RawSocket:
    def __init__(self, interface: str) -> None:
        """Raises OSError if the craft may not."""
        self._to = interface, _ETHERTYPE, 0, 0, _EVERYONE
        self._socket = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)

    def bind(self) -> None:
        """Again whenever the interface has come back."""
        self._socket.bind(self._to[:2])

    def send(self, packet: bytes) -> int:
        return self._socket.sendto(bytes([min(len(packet), 255)]) + packet, self._to)

    def receive(self, most: int) -> Iterator[bytes]:
        for _ in range(most):
            try:
                data = self._socket.recv(_MOST_BYTES)
            except OSError:
                return
            yield data[1 : 1 + data[0]] if data and data[0] < 255 else data[1:]

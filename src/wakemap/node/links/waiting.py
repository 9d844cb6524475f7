"""Packets that await their turn on a radio. No I/O.

Each has a *place*, such as its addressee. A later one for that place replaces it, and inherits its
turn. So a sender may repeat itself at any rate, and neither loses its turn nor takes another's.
"""

from collections.abc import Callable, Hashable
from typing import NamedTuple

from wakemap.node.links.pace import Pace

_MOST_PLACES = 1024  # Only a bound on memory: a longest roster, and two for each craft in range.


class Packet(NamedTuple):
    data: bytes
    pace: Pace | None = None
    """In bytes. Others may overtake it while it awaits that."""
    stamp: int | None = None
    """That its reader will echo."""
    is_urgent: bool = True

    @property
    def goes_on(self) -> bool:
        """From a receipt. It overtakes the letters that are only repeats."""
        return self.is_urgent and self.stamp is not None


class Waiting:
    def __init__(self, try_to_send: Callable[[Packet], bool]) -> None:
        self._try_to_send = try_to_send
        self._packets: dict[Hashable, Packet] = {}

    def __contains__(self, place: Hashable) -> bool:
        return place in self._packets

    def put(self, place: Hashable, packet: Packet, now: float) -> None:
        if place in self._packets or len(self._packets) < _MOST_PLACES:
            self._packets[place] = packet
        self.send(now)

    def withdraw(self, place: Hashable) -> None:
        self._packets.pop(place, None)

    def clear(self) -> None:
        self._packets.clear()

    def send(self, now: float) -> None:
        for place, packet in sorted(self._packets.items(), key=lambda its: not its[1].goes_on):
            if (pace := packet.pace) and not pace.allows(now):
                continue
            if not self._try_to_send(packet):
                return
            del self._packets[place]
            if pace:
                pace.take(now, len(packet.data))

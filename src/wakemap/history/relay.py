"""Carries a craft's tallies to a station that no direct link joins it to, from hop to hop.

1. The station floods a small *call* for one craft. Whoever hears it notes which of its neighbours
   are fewer hops from the station, as in AODV's route discovery (RFC 3561).
2. The craft cuts its reply into parts. Each member hands a part to such a neighbour until one has
   acknowledged it. So a tally is heard along one path, and not everywhere.
3. The station calls one craft at a time, and only as often as its budget of bytes allows.
4. A call may be for anyone. Of the members that answer it, each in one part, the first is heard.

Nothing here is on a disk. A reply that breaks off goes on at the next call for that craft.
"""

import zlib
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass, field
from itertools import count
from math import inf
from random import Random

from msgspec import DecodeError, Struct, msgpack

from wakemap.replication import remember

BYTES_S = 25.0
"""Of all stations' replies and calls together. Each byte is heard a few times at any place."""
_CALL_BYTES = 800
"""What a flood counts for."""
_BURST_BYTES = 600_000
"""Over the fleet's size. A small fleet's channel has room."""
_PART_BYTES, _AT_ONCE, _MOST_QUEUED = 500, 4, 64
_AGAIN_S, _TRIES = 8.0, 8
"""On a busy channel, a message and its answer each wait seconds for a frame."""
_ENOUGH_COPIES, _STUBBORN = 3, 0.15
"""After so many copies of a call, a member passes it on only by this chance."""
_FEW_NEIGHBOURS = 6
"""Among no more, a flood has too few paths to outlast losses."""
_HOP_S = 5.0
"""There and back, if nothing is lost."""
_RECALLED, _MOST_RECALLS = 64, 2

ANYONE = -1
Trip = tuple[int, int]
"""A station, and its number for one call."""


class _Message(Struct, array_like=True):
    trip: Trip


class _Call(_Message, tag=0):
    hops: int
    craft: int
    request: bytes
    begun: tuple[int, int] = 0, 0
    """The checksum of a reply that broke off, and how many of its first parts have come."""


class _Part(_Message, tag=1):
    check: int
    index: int
    last: int
    data: bytes


class _Taken(_Message, tag=2):
    index: int


_decode = msgpack.Decoder(_Call | _Part | _Taken).decode


@dataclass
class _Way:
    heard: dict[int, int] = field(default_factory=dict)
    """By neighbour, its hops from the station."""
    hops: float = inf
    """This member's, once it has dealt with the call."""
    begun: tuple[int, int] = 0, 0
    taken: set[int] = field(default_factory=set)


@dataclass
class _Sending:
    part: _Part
    tries: int = 0
    due_at: float = -inf


class Relay:
    """Every member has one. `tell` gives some neighbours a message, which may be lost."""

    def __init__(self, me: int, tell: Callable[[Iterable[int], bytes], None], random: Random):
        self._me, self._tell, self._random = me, tell, random
        self._ways: dict[Trip, _Way] = {}
        self._queue: dict[tuple[Trip, int], _Sending] = {}
        self._last_reply = b""
        self._owed: list[tuple[list[int], bytes]] = []
        """What nobody acknowledges goes again at the next tick, since its loss costs far more."""
        self.requests: list[tuple[Trip, bytes]] = []
        """For this member. Its driver takes them from here, and has each `answer`ed."""
        self.arrived: list[_Part] = []
        """For this station."""

    @property
    def is_busy(self) -> bool:
        return bool(self._queue or self._owed)

    def call(
        self, craft: int, request: bytes, begun: tuple[int, int], neighbours: Collection[int]
    ) -> Trip:
        trip = self._me, self._random.getrandbits(16)
        remember(self._ways, trip, _Way(hops=0), _RECALLED)
        self._flood(_Call(trip, 0, craft, request, begun), neighbours)
        return trip

    def _flood(self, call: _Call, neighbours: Collection[int]) -> None:
        readers = [its for its in neighbours if its not in self._ways[call.trip].heard]
        self._tell(readers, data := msgpack.encode(call))
        if len(neighbours) <= _FEW_NEIGHBOURS:
            self._owed.append((readers, data))

    def answer(self, trip: Trip, reply: bytes) -> None:
        """It goes on with its last reply instead, if the station has a part of that."""
        its, first = self._ways.get(trip, _Way()).begun
        if its and its == zlib.crc32(self._last_reply):
            reply = self._last_reply
        elif len(reply) > _PART_BYTES:
            self._last_reply = reply
        last, check = (len(reply) - 1) // _PART_BYTES, zlib.crc32(reply)
        for index in range(first * (its == check), last + 1):
            data = reply[index * _PART_BYTES : (index + 1) * _PART_BYTES]
            self._queue[trip, index] = _Sending(_Part(trip, check, index, last, data))

    def tick(
        self, now: float, told: Iterable[tuple[int, bytes]], neighbours: Collection[int]
    ) -> None:
        """About once a second, with all that neighbours have told it since."""
        calls: dict[Trip, _Call] = {}
        while self._owed:
            self._tell(*self._owed.pop())
        for sender, data in told:
            try:
                message = _decode(data)
            except DecodeError:
                continue
            if isinstance(message, _Call):
                way = self._ways.get(message.trip) or _Way()
                remember(self._ways, message.trip, way, _RECALLED)
                way.heard[sender], calls[message.trip] = message.hops, message
            elif isinstance(message, _Part):
                self._on_part(sender, message)
            else:
                self._queue.pop((message.trip, message.index), None)
        for call in calls.values():
            self._on_call(call, neighbours)
        self._hand_on(now, neighbours)

    def _on_call(self, call: _Call, neighbours: Collection[int]) -> None:
        if (way := self._ways.get(call.trip)) is None or way.hops < inf:
            return
        if not (near := [hops for member, hops in way.heard.items() if member in neighbours]):
            return  # None of them hears this member.
        way.hops = call.hops = min(near) + 1
        if call.craft in (self._me, ANYONE):
            way.begun = call.begun
            self.requests.append((call.trip, call.request))
        if call.craft != self._me and (
            len(way.heard) < _ENOUGH_COPIES
            or call.craft in neighbours
            or self._random.random() < _STUBBORN
        ):
            self._flood(call, neighbours)

    def _on_part(self, sender: int, part: _Part) -> None:
        if (way := self._ways.get(part.trip)) is None or len(self._queue) >= _MOST_QUEUED:
            return
        self._tell([sender], taken := msgpack.encode(_Taken(part.trip, part.index)))
        self._owed.append(([sender], taken))
        if part.index not in way.taken:
            way.taken.add(part.index)
            if part.trip[0] == self._me:
                self.arrived.append(part)
            else:
                self._queue[part.trip, part.index] = _Sending(part)

    def _hand_on(self, now: float, neighbours: Collection[int]) -> None:
        for key, sending in [*self._queue.items()][:_AT_ONCE]:
            if now < sending.due_at:
                continue
            way = self._ways.get(key[0], _Way())
            nearer = [
                its for its, hops in way.heard.items() if hops < way.hops and its in neighbours
            ]
            if sending.tries == _TRIES:  # The rest would be of no use.
                self._queue = {k: its for k, its in self._queue.items() if k[0] != key[0]}
                return
            nearer.sort(key=way.heard.__getitem__)
            if nearer:  # If not, one may be heard again by the next try.
                self._tell([nearer[sending.tries // 2 % len(nearer)]], msgpack.encode(sending.part))
            sending.tries, sending.due_at = sending.tries + 1, now + _AGAIN_S


class Calling:
    """A station's turns. It has a budget of `bytes_s`, so a backlog makes delay, and not load."""

    def __init__(
        self, relay: Relay, now: float, members: int, bytes_s: float = BYTES_S, pause_s: float = 60
    ) -> None:
        """It calls again once a reply is whole, or none of it has come for `pause_s`. A small
        fleet has few hops, so it waits less."""
        pause_s = min(pause_s, _HOP_S * (members - 1))
        self._relay, self._bytes_s, self._burst = relay, bytes_s, _BURST_BYTES / members
        self._credit, self._now, self._ends_at, self._pause_s = self._burst, now, -inf, pause_s
        self._called_at: dict[int, float] = {}
        self._recalls = 0
        """How often in a row it has called out of turn."""
        self._trips: dict[Trip, int] = {}
        """With their craft. The newest comes last."""
        self._parts: dict[int, tuple[int, dict[int, bytes]]] = {}
        """By craft, the checksum and the parts of a reply that is not whole yet."""

    def is_due(self, now: float) -> bool:
        credit = self._credit + (now - self._now) * self._bytes_s
        self._credit, self._now = min(credit, self._burst), now
        return now >= self._ends_at and self._credit > 0

    def call(self, requests: Mapping[int, bytes], neighbours: Collection[int]) -> int:
        """For that of these craft which has waited longest, or whose reply has broken off."""
        craft = min(requests, key=lambda craft: self._called_at.get(craft, -inf))
        last = max(self._called_at, key=self._called_at.__getitem__, default=craft)
        goes_on = last in self._parts and last in requests and self._recalls < _MOST_RECALLS
        craft, self._recalls = (last, self._recalls + 1) if goes_on else (craft, 0)
        self._called_at[craft], self._ends_at = self._now, self._now + self._pause_s
        self._credit -= _CALL_BYTES
        check, parts = self._parts.get(craft, (0, {}))
        begun = check, next(index for index in count() if index not in parts)
        self._trips = {trip: its for trip, its in self._trips.items() if its != craft}
        trip = self._relay.call(craft, requests[craft], begun, neighbours)
        remember(self._trips, trip, craft, _RECALLED)
        return craft

    def replies(self, now: float) -> list[tuple[int, bytes]]:
        """Those that are now whole, with their craft."""
        arrived, self._relay.arrived, found = self._relay.arrived, [], []
        for part in arrived:
            self._credit -= len(part.data)
            if (craft := self._trips.get(part.trip)) is None:
                continue
            check, parts = self._parts.pop(craft, (0, {}))
            parts = (parts if check == part.check else {}) | {part.index: part.data}
            if part.trip == next(reversed(self._trips)):
                self._ends_at = now + self._pause_s * (len(parts) <= part.last)
            if len(parts) > part.last:
                found.append((craft, b"".join(data for _, data in sorted(parts.items()))))
                del self._trips[part.trip]
            else:
                self._parts[craft] = part.check, parts
        return found

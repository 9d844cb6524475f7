"""Who is in radio range, whom each of them hears, and what each holds.

Every craft broadcasts its version vector as a chain of changes, and its neighbours mirror it. The
mirror names the steps in its frames in about a byte each, and shows who has what this craft lacks.
A set of neighbours is an integer, with one bit for each.
"""

from array import array
from collections import deque
from dataclasses import dataclass, field
from itertools import accumulate, count, pairwise
from math import inf

from wakemap.kernels import rice
from wakemap.replication.recent import remember
from wakemap.replication.spread import frames
from wakemap.replication.spread.shown import LOGGED_CHANGES
from wakemap.replication.spread.vectors import COUNTED_TAGS, Vector
from wakemap.replication.state.replica import Entry, Replica

GONE_AFTER_S = 7.0  # Some 30 frames in a row: at 70% loss, a live link misses them once in hours.
_MOST_NEIGHBOURS = 256  # Only a bound on memory: a channel is full long before.
_HELD_FRAMES = 24  # As many as the changes that a sender can repeat.
_MOST_WORTHS = 2048  # Only a bound on memory.


@dataclass(slots=True, eq=False)
class Neighbour:
    craft: int
    address: str
    bit: int
    heard_at: float
    met_at: float
    serial: int | None = None
    hears: frozenset[int] = frozenset()
    reach: int = 0
    """The neighbours that hear it, and itself."""
    beacon: frames.Beacon = field(default_factory=lambda: frames.Beacon(False, False, 0, None))
    mirror: Vector | None = None
    order: "array[int]" = field(default_factory=lambda: array("i"))
    """The mirror's slots, as the frames that follow it rank them."""
    own_slots: "array[int]" = field(default_factory=lambda: array("i"))
    their_slots: dict[int, int] = field(default_factory=dict)
    """By key."""
    matched: tuple[object, int] = (None, 0)
    mirrored_at: float = -inf
    awaited: int | None = None
    """The vector that its last frame followed, if the mirror has not reached that."""
    asked_at: float = -inf
    asks: int = 0
    changes: dict[int, frames.Change] = field(default_factory=dict)
    """Those that came before their base, by base."""
    held: deque[tuple[int, bytes]] = field(default_factory=lambda: deque(maxlen=_HELD_FRAMES))
    """The same for steps."""

    @property
    def lost(self) -> bool:
        return self.awaited is not None

    @property
    def unmirrored(self) -> bool:
        """Whether only a snapshot would do."""
        return self.lost and self.behind() > LOGGED_CHANGES

    def as_helper(self) -> tuple[int, int]:
        """All craft sort their neighbours by this, and so prefer the same ones."""
        return -len(self.hears), self.craft

    def is_deaf_to(self, craft: int) -> bool:
        """By its last list, if one has come."""
        return bool(self.hears) and craft not in self.hears

    def missed_before(self, serial: int) -> int:
        """How many of its frames were lost before this one. -1 if this one was thought lost."""
        missed = 0 if self.serial is None else (serial - self.serial - 1) % frames.SERIALS
        if missed >= frames.SERIALS * 2 // 3:
            return -1
        self.serial = serial
        return missed

    def regain(self) -> None:
        self.awaited, self.asks = None, 0
        self.held.clear()
        self.changes.clear()

    def follow(self, mirror: Vector) -> None:
        if not (self.mirror and self.mirror.keys is mirror.keys):
            self.their_slots = dict(zip(mirror.keys, count()))
        self.mirror, self.order, self.asks = mirror, mirror.next_ranks(), 0

    def hold(self, change: frames.Change) -> None:
        remember(self.changes, change.base, change, _HELD_FRAMES)

    def behind(self) -> float:
        """How many changes its mirror lacks."""
        return ((self.awaited or 0) - self.mirror.tag) % COUNTED_TAGS if self.mirror else inf

    def later(self) -> int:
        """A bit for each change after its mirror that is held."""
        tag = self.mirror.tag if self.mirror else 0
        places = {(base - tag) % COUNTED_TAGS for base in self.changes}
        return sum(1 << place for place in places if place < _HELD_FRAMES)

    def match(self, replica: Replica, mirror: Vector) -> None:
        """Pairs its slots with the replica's, if either's have changed."""
        if self.matched[0] is not mirror.keys or self.matched[1] != replica.rekeyed:
            self.matched = mirror.keys, replica.rekeyed
            self.own_slots = replica.paired(mirror.keys)[0]

    def version(self, key: int) -> tuple[int, int]:
        """Its epoch and mark of a register, as last shown."""
        slot = self.their_slots.get(key, 0)
        return (self.mirror.epochs[slot], self.mirror.marks[slot]) if self.mirror else (-1, 0)

    def is_ahead(self, key: int, entry: Entry | None) -> bool:
        return self.version(key) > ((entry.epoch, entry.mark) if entry else (-1, 0))


class Neighbours:
    def __init__(self) -> None:
        self.by_address: dict[str, Neighbour] = {}
        self.by_bit: dict[int, Neighbour] = {}
        self.all = 0
        self.changed = False
        self._worths: dict[int, float] = {}

    def __len__(self) -> int:
        return len(self.by_bit)

    def heard(self, craft: int, address: str, now: float) -> Neighbour:
        known = self.by_address.get(address)
        if known and known.craft == craft:
            known.heard_at = now
            return known
        if known or len(self) == _MOST_NEIGHBOURS:
            self._remove(known or min(self.by_bit.values(), key=lambda n: n.heard_at))
        bit = next(1 << place for place in count() if not self.all >> place & 1)
        new = self.by_address[address] = self.by_bit[bit] = Neighbour(craft, address, bit, now, now)
        self._review()
        return new

    def on_beacon(self, neighbour: Neighbour, beacon: frames.Beacon) -> int:
        """How many links it has made since its last list. A veteran's first list is of old ones."""
        neighbour.beacon, before = beacon, neighbour.hears
        if beacon.hears is not None:
            hears = frozenset(accumulate(rice.unpack(beacon.hears, 1)[0]))
            if hears != neighbour.hears:
                neighbour.hears = hears
                self._find_reaches()
        return len(neighbour.hears - before) if before or not beacon.caught_up else 0

    def listed(self) -> bytes:
        self.changed = False
        crafts = sorted({neighbour.craft for neighbour in self.by_bit.values()})
        return rice.pack([b - a for a, b in pairwise((0, *crafts))])

    def expire(self, now: float) -> None:
        for gone in [n for n in self.by_bit.values() if now - n.heard_at > GONE_AFTER_S]:
            self._remove(gone)

    def worth(self, bits: int) -> float:
        """Of serving these. One that hears few has few others to serve it, and counts for more."""
        if (worth := self._worths.get(bits)) is None:
            if len(self._worths) > _MOST_WORTHS:
                self._worths.clear()
            worth = self._worths[bits] = sum(1 / (len(n.hears) or 1) for n in self.among(bits))
        return worth

    def in_range_of_each_other(self) -> list[Neighbour]:
        """Some of the best helpers. They wait for each other's frames, which so never collide."""
        chosen: list[Neighbour] = []
        for neighbour in sorted(self.by_bit.values(), key=Neighbour.as_helper):
            if not neighbour.unmirrored and all(neighbour.reach & n.bit for n in chosen):
                chosen.append(neighbour)
        return chosen

    def among(self, bits: int) -> list[Neighbour]:
        return [neighbour for bit, neighbour in self.by_bit.items() if bit & bits]

    def _remove(self, neighbour: Neighbour) -> None:
        del self.by_address[neighbour.address], self.by_bit[neighbour.bit]
        self._review()

    def _review(self) -> None:
        self.all, self.changed = sum(self.by_bit), True
        self._find_reaches()

    def _find_reaches(self) -> None:
        self._worths.clear()
        everyone = self.by_bit.values()
        for sender in everyone:
            sender.reach = sender.bit | sum(n.bit for n in everyone if sender.craft in n.hears)

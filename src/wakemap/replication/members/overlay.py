"""Chooses the few craft that this one pulls from.

Every craft sorts the fleet into the same few pseudo-random rings, and takes the next craft that
answers in each. So each serves as many as it pulls from, and the graph is an expander.

Rings may miss a lone link between two groups. The craft beyond it then fall silent, so a sweep
probes each silent craft in turn, and one that answers yet stays silent is pulled from as a guest.
That takes at most 8 s to fall silent, 12 for the sweep and 3 to be sure, of the 30 s for agreement.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import islice
from math import inf

from wakemap.replication.part import Part, Shared

RINGS = 5  # With a quarter of the links dead, hardly any craft loses all five.
_FEWEST_LINKS = 3  # Two to save with, and one to spare.
_SMALL_FLEET = 40
_MAX_GUESTS = 8  # Each takes a turn of the pulls from the rings.
_FIRST_STAY_S = 30.0  # As long as agreement may take.
_GUEST_MEMORY_S = 60.0  # Well over the 8 s in which its leaving would show.
_SWEEP_EVERY_S = 12.0  # What the sum above leaves.
_REVIEW_EVERY_S = 0.5
_SILENT_THOUGH_UP_S = 3.0  # A heartbeat: by then gossip would have brought its news.
_HUNT_BURST_TICKS = 14  # Doubling from 2 to 96 a tick, about 900 pings.


@dataclass(slots=True)
class _Guest:
    stay_s: float
    until: float


class Overlay(Part):
    def __init__(self, shared: Shared, seeds: Sequence[str]) -> None:
        super().__init__(shared)
        self._seeds = seeds
        self._seeds_pinged_at = -_SWEEP_EVERY_S + shared.io.now
        self._ring_links: list[int | None] = [None] * RINGS
        self._guests: dict[int, _Guest] = {}
        self._silent: set[int] = set()
        self._up_but_silent: dict[int, float] = {}
        self._swept = 0.0
        """How far the sweep has come along a ring, in craft."""
        self._reviewed = shared.io.now, -1
        self._hunt_ticks = 0
        self._hunted_at = shared.io.now
        self.links: list[int] = []
        self.backlog_at = -inf
        """When gossip last ran behind. Silence then means a full radio, not a missing link."""

    def tick(self) -> None:
        self._hunt()
        reviewed_at, changes = self._reviewed
        due = self._io.now - reviewed_at >= _REVIEW_EVERY_S
        if due and self._io.now - self.backlog_at > _SILENT_THOUGH_UP_S:
            self._look_for_bridges(self._io.now - reviewed_at)
        if due or changes != self._peers.changes:
            self._reviewed = self._io.now if due else reviewed_at, self._peers.changes
            self._choose_links()

    def _up(self) -> dict[int, None]:
        """But for those that only the radio reaches."""
        return dict.fromkeys(filter(self._peers.is_linked, self._peers.up))

    def _choose_links(self) -> None:
        up, now = self._up(), self._io.now
        links: list[int] = []
        for ring in range(RINGS):
            # In a large fleet a repeat is rare, and skipping it would overload the next craft.
            taken = links if len(self._members.others) < _SMALL_FLEET else []
            craft = self._ring_links[ring] = self._next_in_ring(ring, taken)
            if craft is not None:
                links.append(craft)
        for craft, guest in self._guests.items():
            if guest.until > now and craft not in links:
                self._peers.watch(craft)
                links += [craft] if craft in up else []
        spare = (c for c in dict.fromkeys([*self.links, *up]) if c in up and c not in links)
        self.links = [*links, *islice(spare, max(_FEWEST_LINKS - len(set(links)), 0))]

    def _next_in_ring(self, ring: int, taken: list[int]) -> int | None:
        peers, probed = self._peers, False
        for position, craft in enumerate(self._members.ring(ring)):
            if craft in taken:
                continue
            if craft in peers.up:
                if peers.is_linked(craft):
                    return craft
                continue
            if not peers.is_down(craft):
                peers.watch(craft)
                break
            probed = probed or peers.probe(craft, 30.0 if position else 1.0)
        current = self._ring_links[ring]
        return current if current in peers.up and current not in taken else None

    def _hunt(self) -> None:
        """With too few craft in reach, pings the whole fleet in a burst, and then slowly."""
        peers = self._peers
        if len(self._up()) >= min(_FEWEST_LINKS, len(self._members.others)):
            self._hunt_ticks = 0
            return
        if self._io.now - self._hunted_at < peers.rtt_s:  # Replies to the last round may be near.
            return
        self._hunted_at = self._io.now
        self._hunt_ticks += 1
        burst = self._hunt_ticks <= _HUNT_BURST_TICKS
        ring = self._members.ring(RINGS)
        start = 0 if burst or not ring else self._io.random.randrange(len(ring))
        out_of_reach = (c for c in ring[start:] + ring[:start] if c not in peers.up)
        self._probe(
            out_of_reach, 1 + 8 * peers.rtt_s, min(1 << self._hunt_ticks, 96) if burst else 1
        )
        self._ping_seeds(0.25 if burst else 1.0, {peer.address for peer in peers.up.values()})

    def _probe(self, crafts: Iterable[int], every_s: float, most: int) -> None:
        for craft in crafts:
            most -= self._peers.probe(craft, every_s)
            if not most:
                return

    def _ping_seeds(self, every_s: float, known: Iterable[str | None]) -> None:
        if self._io.now - self._seeds_pinged_at >= every_s:
            self._seeds_pinged_at = self._io.now
            for seed in sorted(set(self._seeds).difference(known)):
                self._peers.parcels.send(seed, self._peers.ping())

    def _look_for_bridges(self, elapsed_s: float) -> None:
        now, peers = self._io.now, self._peers
        silent = self._members.silent()
        self._guests = {c: g for c, g in self._guests.items() if now < g.until + _GUEST_MEMORY_S}
        if not self._silent.issuperset(silent):
            for guest in self._guests.values():
                if guest.until <= now:  # It left, and others fell silent: it may be the bridge.
                    guest.stay_s *= 4
                    guest.until = now + guest.stay_s
        self._silent = set(silent)
        strangers = (c for c in silent if c in peers.up and c not in self.links)
        self._up_but_silent = {c: self._up_but_silent.get(c, now) for c in strangers}
        for craft, since in self._up_but_silent.items():
            if now - since >= _SILENT_THOUGH_UP_S:
                self._guests[craft] = _Guest(_FIRST_STAY_S, now + _FIRST_STAY_S)
                if len(self._guests) > _MAX_GUESTS:
                    del self._guests[min(self._guests, key=lambda c: self._guests[c].until)]
                break
        if silent and len(self._up_but_silent) < 2:  # More answer after a heal, and need no bridge.
            self._sweep(min(elapsed_s / _SWEEP_EVERY_S, 1))
            self._ping_seeds(_SWEEP_EVERY_S, map(peers.address, self._members.others))

    def _sweep(self, share: float) -> None:
        """Each craft's ring starts elsewhere, so one that returns is not mobbed."""
        ring, start = self._members.ring(RINGS), self._swept
        self._swept += share * len(ring)
        for place in range(int(start), int(self._swept)):
            if (craft := ring[place % len(ring)]) in self._silent:
                self._peers.probe(craft, _REVIEW_EVERY_S)

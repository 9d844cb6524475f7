"""Chooses the few craft that this one pulls from.

Every craft sorts the fleet into the same few pseudo-random rings, and takes the next craft that
answers in each. So each serves as many as it pulls from, and the graph is an expander.

Rings may miss a lone link between two groups, so other craft are pulled from as *guests*:

- One that pulls from this craft, and has long had what it lacks. So news crosses every link that
  is pulled either way, and a group that is left out has no such link to the rest.
- One that answers, yet stays silent. A sweep seeks each such craft in turn. That takes 5 s of
  quiet, 1.5 to 12 for the sweep and 3 to be sure, of the 30 s for agreement. Where a large fleet
  is cut, the smaller side's end does that, and the first rule then adds the way back. Otherwise
  the whole fleet would pull from a craft that is only slow, and it would never catch up.

News that is pushed or broadcast hides a silence, so its senders are *checked*: pulled from now and
then, whatever they hold. So are past guests. Nothing limits the number of either.
"""

from collections.abc import Iterable, Sequence
from itertools import filterfalse, islice
from math import inf

from wakemap.replication.members.members import SILENT_AFTER_S
from wakemap.replication.part import Part, Shared
from wakemap.replication.recent import since

RINGS = 5  # With a quarter of the links dead, hardly any craft loses all five.
_FEWEST_LINKS = 3  # Two to save with, and one to spare.
_SMALL_FLEET = 40
_STAY_S = 30.0  # As long as agreement may take.
_CHECKED_FOR_S = 60.0  # Twenty checks. One that is needed is a guest again within a few.
_QUIET_AFTER_S = 5.0  # A heartbeat, and its time to spread.
_SWEEP_CRAFT_S = 50  # Also the pings a second that the fleet sends to a craft that is off.
_SWEEP_EVERY_S = 1.5, 12.0  # At least, and at most: what the sum above leaves.
_REVIEW_EVERY_S = 0.5
_SILENT_THOUGH_UP_S = 3.0  # A heartbeat: by then gossip would have brought its news.
_BACKLOG_S = 3.0  # After a reply that was cut short. Silence may then mean only a full radio.
_ENOUGH_STRANGERS = 4
"""The sweep waits for so many to be heard of, or invited: after a heal all would answer."""
_CROWD = 100
"""More craft than this could overwhelm a slow one, if all pulled from it."""
_HEARD_FOR_EACH_SILENT = 1.5
"""Over one, it is on the larger side, though pushes hide a few silences. A third may be off."""
_HUNT_BURST_TICKS = 14  # Doubling from 2 to 96 a tick, about 900 pings.


class Overlay(Part):
    def __init__(self, shared: Shared, seeds: Sequence[str]) -> None:
        super().__init__(shared)
        self._seeds = seeds
        self._seeds_pinged_at = -inf
        self._ring_links: list[int | None] = [None] * RINGS
        self._invited_at: dict[int, float] = {}
        self._up_but_silent: dict[int, float] = {}
        self._swept = 0.0
        """How far the sweep has come along a ring, in craft."""
        self._reviewed = shared.io.now, -1
        self._hunt_ticks = self._skipped = 0
        self._hunted_at = shared.io.now
        self.links: list[int] = []
        self.guests: list[int] = []
        """Those of the links that are known to be needed."""
        self.checked: list[int] = []
        self._added_at = self.backlog_at = -inf
        """When it last took a guest, and when gossip last ran behind."""

    def invite(self, craft: int, at_once: bool = False) -> None:
        """In a backlog the links that it has are full, so new ones come one by one."""
        now = self._io.now
        if craft not in self.links and not at_once:
            if self._in_backlog and now - self._added_at < _BACKLOG_S * self._peers.patience:
                return
            self._added_at = now
        self._invited_at[craft] = now

    @property
    def is_sparse(self) -> bool:
        """Whether too few craft are in reach to fill the rings."""
        return len(self.links) < RINGS and len(self._up()) < 2 * RINGS

    @property
    def reaches_few(self) -> bool:
        """Whether the rings had to pass over most craft, so that any link may be a bridge."""
        return self._skipped > 2 * RINGS or self.is_sparse

    def is_cheap(self, craft: int) -> bool:
        """Whether pulling from it adds no link, or one to very few."""
        return self.is_sparse or craft in self._invited_at or craft in self.links

    @property
    def _in_backlog(self) -> bool:
        return self._io.now - self.backlog_at < _BACKLOG_S * self._peers.patience

    def tick(self) -> None:
        self._hunt()
        reviewed_at, changes = self._reviewed
        due = self._io.now - reviewed_at >= _REVIEW_EVERY_S
        if due:
            self._look_for_bridges(self._io.now - reviewed_at)
        if due or changes != self._peers.changes:
            self._reviewed = self._io.now if due else reviewed_at, self._peers.changes
            self._choose_links()

    def _up(self) -> dict[int, None]:
        """But for those that only the radio reaches."""
        return dict.fromkeys(filter(self._peers.is_linked, self._peers.up))

    def _choose_links(self) -> None:
        up, now, peers = self._up(), self._io.now, self._peers
        links, self._skipped = list[int](), 0
        for ring in range(RINGS):
            # In a large fleet a repeat is rare, and skipping it would overload the next craft.
            taken = links if len(self._members.everyone) < _SMALL_FLEET else []
            craft = self._ring_links[ring] = self._next_in_ring(ring, taken)
            if craft is not None:
                links.append(craft)
        invited = [c for c, at in self._invited_at.items() if now - at < _STAY_S]
        for craft in invited:
            peers.watch(craft)
        self.guests = [craft for craft in invited if craft in up]
        links += [craft for craft in self.guests if craft not in links]
        spare = (c for c in dict.fromkeys([*self.links, *up]) if c in up and c not in links)
        self.links = [*links, *islice(spare, max(_FEWEST_LINKS - len(set(links)), 0))]
        others = sorted({*self._invited_at, *peers.pushed_at}.difference(self.links))
        self.checked = [c for c in others if peers.is_linked(c) and not peers.is_down(c)]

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
            self._skipped += 1
            probed = probed or peers.probe(craft, 30.0 if position else 1.0)
        current = self._ring_links[ring]
        return current if current in peers.up and current not in taken else None

    def _hunt(self) -> None:
        """With too few craft in reach, pings the whole fleet in a burst, and then slowly."""
        peers = self._peers
        if len(self._up()) >= min(_FEWEST_LINKS, len(self._members.everyone)):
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
            for seed in sorted({*self._seeds, *self._peers.former}.difference(known)):
                self._peers.parcels.send(seed, self._peers.ping())

    def _look_for_bridges(self, elapsed_s: float) -> None:
        now, peers, members = self._io.now, self._peers, self._members
        self._invited_at = since(self._invited_at, now - _STAY_S - _CHECKED_FOR_S)
        peers.pushed_at = since(peers.pushed_at, now - SILENT_AFTER_S)
        quiet = set(members.silent(_QUIET_AFTER_S))
        heard = len(members.everyone) - len(quiet)
        is_in_a_crowd = heard > max(_CROWD, _HEARD_FOR_EACH_SILENT * len(quiet))
        strangers = (c for c in self._up() if c in quiet and c not in self.links)
        if is_in_a_crowd:  # One whose roster lacks this craft would never seek it.
            strangers = (c for c in strangers if not members.is_listed_by(c))
        self._up_but_silent = {c: self._up_but_silent.get(c, now) for c in strangers}
        patience_s = _SILENT_THOUGH_UP_S * peers.patience
        for craft in self._up_but_silent:
            peers.watch(craft)
        overdue = (c for c, at in self._up_but_silent.items() if now - at >= patience_s)
        for craft in islice(filter(members.is_silent, overdue), 1):  # One may do for all.
            self.invite(craft)
        if len(self._up_but_silent) < (1 if self._in_backlog else _ENOUGH_STRANGERS):
            self._sweep(quiet.union(filterfalse(peers.is_linked, peers.pushed_at)), elapsed_s)

    def _sweep(self, sought: set[int], elapsed_s: float) -> None:
        """Each craft's ring starts elsewhere, so one that returns is not mobbed."""
        ring, start = self._members.ring(RINGS), self._swept
        least_s, most_s = _SWEEP_EVERY_S
        every_s = min(max(len(ring) / _SWEEP_CRAFT_S, least_s) * self._peers.patience, most_s)
        self._swept += min(elapsed_s / every_s, 1) * len(ring)
        for place in range(int(start), int(self._swept)):
            if (craft := ring[place % len(ring)]) in sought and craft not in self.links:
                self._peers.seek(craft, _REVIEW_EVERY_S)
        if sought:
            self._ping_seeds(every_s, map(self._peers.address, self._members.everyone))

"""Answers other craft's pulls.

A narrow radio takes on no more wholes than its queue holds. Its other nearby askers turn to their
next link, where they would otherwise lose fragments and wait for seconds.
"""

from array import array
from collections.abc import Container
from dataclasses import dataclass, field
from math import inf

from msgspec.structs import replace

from wakemap.kernels import scans
from wakemap.replication import wire
from wakemap.replication.part import Part, Shared
from wakemap.replication.recent import remember, since
from wakemap.replication.spread import runs, trails
from wakemap.replication.spread.bridges import LACK_S, Bridges
from wakemap.replication.spread.vectors import Vector
from wakemap.replication.state.entry import LOGGED_STEPS, Entry

REMEMBERED_S = 30.0  # Of a link that is not pulled. Its next pull then names every register.
_MOST_ASKERS = 4096  # Only a bound on memory.
_REPLY_WINDOWS = 2  # Nothing of a reply is passed on before its end, and a pull costs a round trip.
_KEPT_VECTORS = 2 * wire.AWAITED_PULLS + 1  # Those that are awaited, and the base of each.
_SHORT_GAP = 4  # So few steps are smaller than a whole, without packing it to see.
_STUCK_AFTER_PULLS = 4  # By then no other neighbour has had the steps either.
_STUCK_AFTER_S = 2.0  # The same, where pulls are rare.
_GIVEN_FOR_S = 10.0  # This craft has heard by then of a head that contains it, if any does.
_WHOLE_HEAD_BYTES = 24
_FRESH_MARKS = LOGGED_STEPS
"""Half of the log. Such steps wait for the wholes, which have been lacking longer. Older ones do
not, or they would turn into wholes too."""
_Lack = tuple[int, Entry]
"""Its rank in the asker's vector; -1 if it is not there."""


@dataclass(slots=True)
class _Asker:
    """A craft that pulls from this one."""

    pulled_at: float
    apart_s: float = 0.0
    """Between its last two pulls."""
    compared_at: float = -inf
    owed: tuple[int, int] | None = None
    """The tag and the parcel of a long reply that it has not yet built on."""
    vectors: dict[int, Vector] = field(default_factory=dict)
    matched: "tuple[array[int], int] | None" = None
    """The asker's keys and this replica's `rekeyed`, for which the next two hold."""
    own_slots: "array[int]" = field(default_factory=lambda: array("i"))
    lacking: list[Entry] = field(default_factory=list)
    given: dict[int, dict[int, float]] = field(default_factory=dict)
    """By vector, the keys that it lacks and has been sent, and when. One that it still lacks with
    the next pull is in another head, which would come late if this craft kept the link busy."""


class Replies(Part):
    def __init__(self, shared: Shared, bridges: Bridges) -> None:
        super().__init__(shared)
        self._bridges = bridges
        self._askers: dict[str, _Asker] = {}

    def on_pull(self, address: str, pull: wire.Pull, caught_up: bool) -> None:
        now = self._io.now
        asker = self._askers.get(address) or _Asker(now)
        asker.pulled_at, asker.apart_s = now, now - asker.pulled_at
        remember(self._askers, address, asker, _MOST_ASKERS)
        base = Vector.empty(pull.base) if pull.base < 0 else asker.vectors.get(pull.base)
        if base is None:
            self._peers.parcels.send(address, wire.Forgotten(pull.base))
            return
        if base.tag not in asker.vectors:  # It has begun anew.
            asker.owed = None
        remember(asker.vectors, base.tag, base, _KEPT_VECTORS)
        owed, parcels = asker.owed, self._peers.parcels
        if owed and owed[0] != pull.base and parcels.remind(address, owed[1]):
            return
        vector = base.after(pull)
        repeated = vector.tag in asker.vectors
        remember(asker.vectors, vector.tag, vector, _KEPT_VECTORS)
        self._match(asker, vector.keys)
        if now - asker.compared_at > LACK_S and address in self._peers.craft_at:
            asker.compared_at, ahead = now, vector.ahead_of(self._replica, asker.own_slots)
            self._bridges.on_shown(self._peers.craft_at[address], ahead)
        given = since(asker.given.get(base.tag, {}), now - _GIVEN_FOR_S)
        if vector.keys is not base.keys:  # What it has dropped is contained in another.
            given |= dict.fromkeys({*base.keys} - {*vector.keys}, now)
        paths, is_bridge = self._peers.paths, address in self._peers.paths.bridges
        if paths.is_booked_up(now) and paths.is_near_and_narrow(address):
            pull = replace(pull, wholes=False)
        news = self._news(asker, vector, pull, caught_up, given)
        if news.wholes and self._peers.narrow and not is_bridge:
            paths.book(len(wire.encode(news)), now)
        sent = given | {whole.key: now for whole in news.wholes}
        if repeated:  # It may take either reply.
            sent = {key: at for key, at in asker.given.get(vector.tag, {}).items() if key in sent}
        asker.given = {tag: its for tag, its in asker.given.items() if tag in asker.vectors}
        asker.given[vector.tag] = sent
        parcel = parcels.send_numbered(address, news, pull.window, pull.is_long_bridge)
        asker.owed = None if parcel is None else (vector.tag, parcel)

    def forget_idle_askers(self) -> None:
        idle_since = self._io.now - 2 * REMEMBERED_S
        for address in [a for a, asker in self._askers.items() if asker.pulled_at < idle_since]:
            del self._askers[address]

    def _match(self, asker: _Asker, keys: "array[int]") -> None:
        rekeyed = self._replica.rekeyed
        if asker.matched and asker.matched[0] is keys and asker.matched[1] == rekeyed:
            return
        asker.matched = keys, rekeyed
        asker.own_slots, asker.lacking = self._replica.paired(keys)

    def _news(
        self, asker: _Asker, vector: Vector, pull: wire.Pull, caught_up: bool, given: Container[int]
    ) -> wire.News:
        replica, lanes, extent = self._replica, pull.lanes, wire.Extent.ALL
        room = _REPLY_WINDOWS * pull.window * wire.FRAGMENT_BYTES
        has_others = caught_up and not pull.is_long_bridge
        if not caught_up:
            extent = wire.Extent.ALL_OF_A_NEWCOMER
        lacking = (e for e in asker.lacking if lanes >> e.key % wire.LANES & 1)
        early = {*pull.early}
        far: list[_Lack] = [(-1, e) for e in lacking if not (e.key in given or e.key in early)]
        patience = self._peers.patience
        short: list[runs.Run] = []
        logged: list[_Lack] = []
        unlogged: list[_Lack] = []
        theirs = vector.ranked, vector.epochs, vector.marks
        for rank, own in scans.behind(*theirs, asker.own_slots, replica.epochs, replica.marks):
            entry, slot = replica.slots[own - 1], vector.ranked[rank]
            if not lanes >> entry.key % wire.LANES & 1 or entry.key in early:
                continue
            epoch, mark = vector.epochs[slot], vector.marks[slot]
            if entry.mark - mark <= 2 * _SHORT_GAP and (steps := entry.steps_from(epoch, mark)):
                short.append((rank, steps))
            elif entry.mark - mark > 2 * LOGGED_STEPS:
                far.append((rank, entry))
            elif entry.log and entry.log[0][:2] <= (epoch, mark):
                logged.append((rank, entry))
            elif has_others and _others_have_steps(entry, vector, slot, asker.apart_s, patience):
                extent = wire.Extent.NEARLY_ALL
            else:
                unlogged.append((rank, entry))
        if not (logged or unlogged or far) and len(parts := runs.pack(short)) < room:
            return wire.News(vector.tag, extent, parts, [])
        near = [
            (rank, replica.slots[asker.own_slots[vector.ranked[rank]] - 1]) for rank, _ in short
        ]
        urgent: list[_Lack] = []
        fresh: list[_Lack] = []
        for rank, entry in logged + near:
            is_fresh = entry.mark - vector.marks[vector.ranked[rank]] < _FRESH_MARKS
            (fresh if is_fresh and entry.is_stream else urgent).append((rank, entry))
        turns = [self._turned(lacks) for lacks in (urgent, far, fresh, unlogged)]
        news = self._fill(vector, turns, room, pull.wholes)
        return replace(news, extent=max(news.extent, extent))

    def _turned(self, lacks: list[_Lack]) -> list[_Lack]:
        """From a random one on, so that what does not fit a reply does not starve for long."""
        first = int(self._io.random.random() * len(lacks))
        return sorted(lacks[first:] + lacks[:first], key=lambda lack: lack[1].is_stream)

    def _fill(
        self, vector: Vector, turns: list[list[_Lack]], room: int, may_be_whole: bool
    ) -> wire.News:
        """One reply's worth. It touches nothing else, or a backlog would slow its own cure.

        The first of each list always goes, so that none starves.
        """
        taken, wholes = [], []
        for lacks in turns:
            for place, (rank, entry) in enumerate(lacks):
                if place and room <= 0:
                    break
                slot = vector.ranked[rank] if rank >= 0 else 0
                steps = entry.steps_from(vector.epochs[slot], vector.marks[slot]) or []
                size = sum(map(len, steps))
                may_be_larger = len(steps) > _SHORT_GAP and size > entry.whole_bytes
                if not steps or (may_be_larger and size > len(entry.whole(self._codec).data)):
                    if entry.is_stream and not may_be_whole:
                        continue
                    wholes.append(entry)
                    room -= len(entry.whole(self._codec).data) + _WHOLE_HEAD_BYTES
                else:
                    taken.append((rank, steps))
                    room -= size
        is_all = len(taken) + len(wholes) == sum(map(len, turns))
        return wire.News(
            vector.tag,
            wire.Extent.ALL if is_all else wire.Extent.PART,
            runs.pack(sorted(taken)),
            [entry.whole(self._codec) for entry in wholes],
            [trails.of(entry) for entry in wholes],
        )


def _others_have_steps(
    entry: Entry, vector: Vector, slot: int, apart_s: float, patience: float
) -> bool:
    """An asker that is close behind and still advancing gets the steps from another neighbour.

    Sent whole, the summary would leave it without steps to pass on, and so on through the fleet.
    In another epoch it may be advancing along a fork, from which no steps lead here.
    """
    quiet = vector.quiet[slot] / patience
    stuck = quiet >= _STUCK_AFTER_PULLS or quiet * apart_s >= _STUCK_AFTER_S
    return entry.is_stream and entry.epoch == vector.epochs[slot] and not stuck

"""Answers other craft's pulls, at once or when a wave passes (see `pace`)."""

from array import array
from dataclasses import dataclass, field
from math import inf
from operator import attrgetter
from typing import TypeVar

from wakemap.replication import _steps, wire
from wakemap.replication._steps import LOGGED_STEPS, Entry
from wakemap.replication.part import Part, Shared
from wakemap.replication.spread.pace import Pace
from wakemap.replication.spread.vectors import Vector
from wakemap.replication.state.registers import Whole

MAX_LINKS = 24
_REPLY_BYTES = 16_000
_KEPT_VECTORS = 3
_SHORT_GAP = 4
_STUCK_AFTER_PULLS = 4
_WHOLE_HEAD_BYTES = 24
_T = TypeVar("_T")


@dataclass(slots=True)
class _Asker:
    """A craft that pulls from this one."""

    vectors: dict[int, Vector] = field(default_factory=dict)
    matched: "tuple[array[int], int] | None" = None
    """The asker's keys and the size of this replica, for which the next two hold."""
    own_slots: "array[int]" = field(default_factory=lambda: array("i"))
    lacking: list[Entry] = field(default_factory=list)


@dataclass(slots=True)
class _Held:
    craft: int
    asker: _Asker
    vector: Vector
    lanes: int
    since: float
    until: float


class Replies(Part):
    def __init__(self, shared: Shared, pace: Pace) -> None:
        super().__init__(shared)
        self._pace = pace
        self._askers: dict[str, _Asker] = {}
        self._held: dict[str, _Held] = {}
        self.due_at = inf
        """When the first hold ends."""

    def on_pull(self, craft: int, address: str, pull: wire.Pull, caught_up: bool) -> None:
        asker = self._askers.pop(address, None) or _Asker()
        put_newest(self._askers, address, asker)
        self._held.pop(address, None)
        base = Vector.empty(pull.base) if pull.base < 0 else asker.vectors.pop(pull.base, None)
        if base is None:
            self._peers.parcels.send(address, wire.Forgotten(pull.base))
            return
        put_newest(asker.vectors, base.tag, base, _KEPT_VECTORS)
        vector = base.after(pull)
        put_newest(asker.vectors, vector.tag, vector, _KEPT_VECTORS)
        if pull.hold_ms and caught_up and len(self._held) < MAX_LINKS:
            until = self._io.now + pull.hold_ms / 1000 * self._pace.share_of_hold()
            self._held[address] = _Held(craft, asker, vector, pull.lanes, self._io.now, until)
            self.due_at = min(self.due_at, until)
        else:
            self._send(address, self._news(asker, vector, pull.lanes, caught_up))

    def start_wave(self) -> None:
        self._release(inf, None)

    def pass_wave(self, ring: int | None) -> None:
        if self._held:
            self._release(self._pace.ripe_s(), ring)

    def _release(self, ripe_s: float, ring: int | None) -> None:
        now, self.due_at = self._io.now, inf
        for address, held in list(self._held.items()):
            if now < held.until and now - held.since < ripe_s:
                self.due_at = min(self.due_at, held.until)
                continue
            del self._held[address]
            if not self._members.roster.retired & {held.craft, self._members.me}:
                news = self._news(held.asker, held.vector, held.lanes, caught_up=True)
                held_ms = min(round((now - held.since) * 1000), wire.MAX_HOLD_MS)
                news.wave = wire.Wave(held_ms, ring)
                self._send(address, news)

    def _send(self, address: str, news: wire.News) -> None:
        self._pace.on_sent(len(news.steps))
        self._peers.parcels.send(address, news)

    def _match(self, asker: _Asker, keys: "array[int]") -> None:
        entries = self._replica.entries
        if asker.matched and asker.matched[0] is keys and asker.matched[1] == len(entries):
            return
        asker.matched = keys, len(entries)
        asker.own_slots, asker.lacking = self._replica.match(keys, asker.own_slots)

    def _news(self, asker: _Asker, vector: Vector, lanes: int, caught_up: bool) -> wire.News:
        self._match(asker, vector.keys)
        theirs = vector, asker.own_slots, lanes
        index, parts, rest = self._replica.ahead_of(*theirs, _SHORT_GAP, _REPLY_BYTES)
        extent = wire.Extent.ALL if caught_up else wire.Extent.ALL_OF_A_NEWCOMER
        if not rest and not asker.lacking:
            return wire.News(vector.tag, extent, index, parts, [])

        far = [entry for entry in asker.lacking if lanes >> entry.key % wire.LANES & 1]
        short: list[tuple[int, Entry]] = []
        long: list[tuple[int, Entry]] = []
        for rank, entry, steps in self._replica.ahead_of(*theirs, 0, 0)[2]:
            if steps:
                (short if steps <= _SHORT_GAP else long).append((rank, entry))
            elif caught_up and _others_have_steps(entry, vector, vector.ranked[rank]):
                extent = wire.Extent.NEARLY_ALL
            else:
                far.append(entry)
        far = sorted(self._turned(far), key=attrgetter("is_stream"))
        runs, wholes = self._fill(vector, self._turned(short) + self._turned(long), far)
        if len(runs) + len(wholes) < len(short) + len(long) + len(far):
            extent = wire.Extent.PART
        return wire.News(vector.tag, extent, *_steps.pack(sorted(runs)), wholes)

    def _turned(self, things: list[_T]) -> list[_T]:
        """From a random one on, so that what does not fit a reply does not starve for long."""
        first = int(self._io.random.random() * len(things))
        return things[first:] + things[:first]

    def _fill(
        self, vector: Vector, logged: list[tuple[int, Entry]], far: list[Entry]
    ) -> tuple[list[tuple[int, list[bytes]]], list[Whole]]:
        """One reply's worth. It touches nothing else, or a backlog would slow its own cure.

        Steps go first, so that a bulk catch-up does not starve fresh batches; but one whole
        always goes.
        """
        runs, wholes, room = [], [], _REPLY_BYTES
        for rank, entry in logged:
            if room <= 0:
                break
            slot = vector.ranked[rank]
            steps = entry.steps_from(vector.epochs[slot], vector.counts[slot]) or []
            size = sum(map(len, steps))
            may_be_larger = len(steps) > _SHORT_GAP and size > entry.whole_bytes
            if may_be_larger and size > len((whole := entry.whole(self._codec)).data):
                wholes.append(whole)
                room -= len(whole.data) + _WHOLE_HEAD_BYTES
            else:
                runs.append((rank, steps))
                room -= size
        for entry in far:
            wholes.append(entry.whole(self._codec))
            room -= len(wholes[-1].data) + _WHOLE_HEAD_BYTES
            if room <= 0:
                break
        return runs, wholes


def _others_have_steps(entry: Entry, vector: Vector, slot: int) -> bool:
    """An asker that is close behind and still advancing gets the steps from another neighbour.

    Sent whole, the summary would leave it without steps to pass on, and so on through the fleet.
    """
    close_behind = entry.n - vector.counts[slot] <= LOGGED_STEPS
    return entry.is_stream and close_behind and vector.quiet[slot] < _STUCK_AFTER_PULLS


def put_newest(table: dict, key: object, value: object, most: int = MAX_LINKS) -> None:
    table[key] = value
    if len(table) > most:
        del table[next(iter(table))]

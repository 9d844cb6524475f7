"""Answers other craft's pulls, at once or when a wave passes (see `pace`)."""

from array import array
from dataclasses import dataclass, field
from math import inf

from wakemap.replication import _steps, wire
from wakemap.replication._steps import LOGGED_STEPS, Entry
from wakemap.replication.pace import Pace
from wakemap.replication.part import Part, Shared
from wakemap.replication.registers import Whole
from wakemap.replication.vectors import Vector

MAX_LINKS = 24
_REPLY_BYTES = 16_000
_KEPT_VECTORS = 3
_SHORT_GAP = 4
_STUCK_AFTER_PULLS = 4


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
        theirs = vector.ranked, vector.epochs, vector.counts, asker.own_slots, lanes
        index, parts, rest = self._replica.ahead_of(*theirs, _SHORT_GAP)
        extent = wire.Extent.ALL if caught_up else wire.Extent.ALL_OF_A_NEWCOMER
        if not rest and not asker.lacking and len(parts) <= _REPLY_BYTES:
            return wire.News(vector.tag, extent, index, parts, [])

        runs, room = [], _REPLY_BYTES
        far = [entry for entry in asker.lacking if lanes >> entry.key % wire.LANES & 1]
        for rank, entry, steps in self._replica.ahead_of(*theirs, 0)[2]:
            slot = vector.ranked[rank]
            if steps is None:
                if caught_up and _others_have_steps(entry, vector.counts[slot], vector.quiet[slot]):
                    extent = wire.Extent.NEARLY_ALL
                else:
                    far.append(entry)
            elif len(steps) > _SHORT_GAP and _size(steps) > len(entry.whole(self._codec).data):
                far.append(entry)
            else:
                runs.append((rank, steps))
                room -= _size(steps)

        # Steps go first, so that a bulk catch-up does not starve fresh batches; but one whole
        # always goes. What does not fit is left out at random, so that nothing starves for long.
        if room < 0:
            extent = wire.Extent.PART
            self._io.random.shuffle(runs)
            while room < 0 and len(runs) > 1:
                room += _size(runs.pop()[1])
        wholes: list[Whole] = []
        self._io.random.shuffle(far)
        for entry in sorted(far, key=lambda entry: entry.is_stream):
            if wholes and room <= 0:
                extent = wire.Extent.PART
                break
            wholes.append(entry.whole(self._codec))
            room -= len(wholes[-1].data) + 24
        return wire.News(vector.tag, extent, *_steps.pack(sorted(runs)), wholes)


def _others_have_steps(entry: Entry, n: int, quiet_pulls: int) -> bool:
    """An asker that is close behind and still advancing gets the steps from another neighbour.

    Sent whole, the summary would leave it without steps to pass on, and so on through the fleet.
    """
    return entry.is_stream and entry.n - n <= LOGGED_STEPS and quiet_pulls < _STUCK_AFTER_PULLS


def _size(steps: list[bytes]) -> int:
    return sum(map(len, steps))


def put_newest(table: dict, key: object, value: object, most: int = MAX_LINKS) -> None:
    table[key] = value
    if len(table) > most:
        del table[next(iter(table))]

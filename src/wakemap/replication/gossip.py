"""Pull gossip: the one way by which updates spread, gaps are repaired and newcomers catch up.

Each tick a craft sends its version vector to its next neighbour, and gets back what it lacks. One
pull is awaited at a time, so an update crosses a craft's radio once, and a slow radio pulls less
often instead of queueing.

A reply carries a pull in return, unless its sender awaits one already. So three datagrams serve
both directions, and each craft ticks less often.

When replies take long, waiting for each would leave the radio half idle. The registers are then
split into lanes, and each lane is pulled from another neighbour at the same time.
"""

from array import array
from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf

from wakemap.replication import _scans, rice, wire
from wakemap.replication.overlay import Overlay
from wakemap.replication.part import Part, Shared
from wakemap.replication.registers import USUAL_STEP, Summary, Whole
from wakemap.replication.replica import LOGGED_STEPS, Entry
from wakemap.replication.vectors import Vector

_REPLY_BYTES = 16_000
_MAX_LINKS = 24
_KEPT_VECTORS = 3
_SHORT_GAP = 4
_SLOW_REPLY_S = 0.25
_LONGEST_BACK_OFF_S = 2.0
_STUCK_AFTER_PULLS = 4


@dataclass(slots=True)
class _Source:
    """A craft that this one pulls from."""

    agreed: Vector
    sent: Vector | None = None
    sent_at: float = -inf
    lanes: int = 0
    unanswered: int = 0


@dataclass(slots=True)
class _Round:
    lanes: int = 0
    extent: wire.Extent = wire.Extent.ALL
    began: float = inf


@dataclass(slots=True)
class _Asker:
    """A craft that pulls from this one."""

    vectors: dict[int, Vector] = field(default_factory=dict)
    matched: "tuple[array[int], int] | None" = None
    """The asker's keys and the size of this replica, for which the next two hold."""
    own_slots: "array[int]" = field(default_factory=lambda: array("i"))
    lacking: list[Entry] = field(default_factory=list)


class Gossip(Part):
    def __init__(
        self, shared: Shared, overlay: Overlay, on_pulled: Callable[[wire.Extent, float], None]
    ) -> None:
        super().__init__(shared)
        self._overlay = overlay
        self._on_pulled = on_pulled
        self._sources: dict[int, _Source] = {}
        self._askers: dict[str, _Asker] = {}
        self._turn = 0
        self._awaited: dict[int, _Source] = {}
        self._due = False
        self._reply_s = 0.0
        self._lane = 0
        self._round = _Round()

    def tick(self) -> None:
        self._due = True
        for craft, source in list(self._awaited.items()):
            if self._io.now - source.sent_at > self._peers.timeout_s and not self._peers.busy(
                craft
            ):
                del self._awaited[craft]
        self._pull_next()

    def _pull_next(self) -> None:
        lanes = wire.ALL_LANES - sum(source.lanes for source in self._awaited.values())
        slow = self._reply_s > _SLOW_REPLY_S
        if not lanes or (self._awaited and not slow):
            return
        if slow:
            while not lanes >> (lane := self._lane % wire.LANES) & 1:
                self._lane += 1
            lanes, self._lane = 1 << lane, lane + 1
        links, timeout_s = self._overlay.links, self._peers.timeout_s
        for _ in links:
            self._turn += 1
            craft = links[self._turn % len(links)]
            source = self._source(craft)
            back_off_s = timeout_s + min(timeout_s * source.unanswered, _LONGEST_BACK_OFF_S)
            if source.sent is None or (
                self._io.now - source.sent_at > back_off_s and not self._peers.busy(craft)
            ):
                self._due = False
                self._peers.ask(craft, self._pull(craft, source, lanes))
                return

    def _source(self, craft: int) -> _Source:
        source = self._sources.pop(craft, None) or _Source(self._empty_vector())
        _put_newest(self._sources, craft, source)
        return source

    def _empty_vector(self) -> Vector:
        return Vector.empty(-1 - self._io.random.getrandbits(31))

    def _pull(self, craft: int, source: _Source, lanes: int) -> wire.Pull:
        replica = self._replica
        versions = replica.keys, replica.epochs, replica.counts
        pull, source.sent = source.agreed.pull_to(*versions, lanes)
        source.sent_at, source.lanes = self._io.now, lanes
        source.unanswered += 1
        self._awaited[craft] = source
        return pull

    def on_forgotten(self, craft: int, message: wire.Forgotten) -> None:
        self._peers.answered(craft)
        source = self._sources.get(craft)
        if source is not None and source.agreed.tag == message.base:
            del self._sources[craft]

    def on_news(self, craft: int, news: wire.News) -> None:
        source = self._sources.get(craft)
        if source is None or source.sent is None or source.sent.tag != news.tag:
            self._peers.answered(craft)
            return
        took_s = self._io.now - source.sent_at
        one_datagram = not news.wholes and len(news.steps) < wire.FRAGMENT_BYTES - 100
        self._peers.answered(craft, took_s if one_datagram and source.agreed.tag >= 0 else None)
        self._reply_s += (min(took_s, 1.0) - self._reply_s) * 0.15
        if news.extent == wire.Extent.PART or (took_s > 1 and not one_datagram):
            self._overlay.backlog_at = self._io.now
        vector = source.agreed = source.sent
        source.sent, source.unanswered = None, 0
        misfit = None
        for rank, steps in _unpack_steps(news):
            slot = vector.ranked[rank] if rank < len(vector.ranked) else 0
            if not slot:
                raise ValueError("a step for no register")
            key, epoch, n = vector.keys[slot], vector.epochs[slot], vector.counts[slot]
            try:
                self._replica.apply(key, epoch, n, steps)
            except ValueError as error:  # It may come in every reply, and must not block the rest.
                misfit = error
        for whole in news.wholes:
            self._replica.offer_whole(whole)
        self._count_reply(source, news.extent)
        if self._awaited.pop(craft, None) and (self._due or news.extent == wire.Extent.PART):
            self._pull_next()
        if misfit:
            raise misfit

    def _count_reply(self, source: _Source, extent: wire.Extent) -> None:
        """Reports once every lane has had a reply: the worst extent, and the earliest pull."""
        seen = _Round() if source.lanes == wire.ALL_LANES else self._round
        self._round = seen = _Round(
            seen.lanes | source.lanes, max(seen.extent, extent), min(seen.began, source.sent_at)
        )
        if seen.lanes == wire.ALL_LANES:
            self._round = _Round()
            self._on_pulled(seen.extent, seen.began)

    def on_pull(
        self, address: str, pull: wire.Pull, caught_up: bool, swap_with: int | None = None
    ) -> None:
        asker = self._askers.pop(address, None) or _Asker()
        _put_newest(self._askers, address, asker)
        base = Vector.empty(pull.base) if pull.base < 0 else asker.vectors.pop(pull.base, None)
        if base is None:
            self._peers.parcels.send(address, wire.Forgotten(pull.base))
            return
        _put_newest(asker.vectors, base.tag, base, _KEPT_VECTORS)
        vector = base.after(pull)
        _put_newest(asker.vectors, vector.tag, vector, _KEPT_VECTORS)
        news = self._news(asker, vector, pull.lanes, caught_up)
        calm = news.extent == wire.Extent.ALL and self._reply_s <= _SLOW_REPLY_S
        if swap_with is not None and calm and not self._awaited:
            back = self._pull(swap_with, self._source(swap_with), wire.ALL_LANES)
            self._peers.parcels.send(address, wire.Swap(news, back))
        else:
            self._peers.parcels.send(address, news)

    def _match(self, asker: _Asker, keys: "array[int]") -> None:
        entries = self._replica.entries
        if asker.matched and asker.matched[0] is keys and asker.matched[1] == len(entries):
            return
        asker.matched = keys, len(entries)
        asker.own_slots = array("i", [entries[k].slot if k in entries else 0 for k in keys])
        asker.lacking = [entries[key] for key in entries.keys() - set(keys)]

    def _news(self, asker: _Asker, vector: Vector, lanes: int, caught_up: bool) -> wire.News:
        self._match(asker, vector.keys)
        replica = self._replica
        own = asker.own_slots, replica.epochs, replica.counts
        behind = _scans.behind(vector.ranked, vector.epochs, vector.counts, *own)
        extent = wire.Extent.ALL if caught_up else wire.Extent.ALL_OF_A_NEWCOMER
        far = [entry for entry in asker.lacking if lanes >> entry.register.key % wire.LANES & 1]
        runs, room = [], _REPLY_BYTES
        for rank, slot, epoch, n in behind:
            entry = replica.by_slot[slot]
            if not lanes >> entry.register.key % wire.LANES & 1:
                continue
            steps = entry.steps_from(epoch, n)
            if steps is None:
                if caught_up and _others_have_steps(entry, n, vector.quiet[vector.ranked[rank]]):
                    extent = wire.Extent.NEARLY_ALL
                else:
                    far.append(entry)
            elif len(steps) > _SHORT_GAP and _size(steps) > len(entry.whole(self._codec).data):
                far.append(entry)
            else:
                runs.append((rank, steps))
                for step in steps:
                    room -= len(step)

        # Steps go first, so that a bulk catch-up does not starve fresh batches; but one whole
        # always goes. What does not fit is left out at random, so that nothing starves for long.
        if room < 0:
            extent = wire.Extent.PART
            self._io.random.shuffle(runs)
            while room < 0 and len(runs) > 1:
                room += _size(runs.pop()[1])
            runs.sort()
        wholes: list[Whole] = []
        self._io.random.shuffle(far)
        for entry in sorted(far, key=lambda entry: isinstance(entry.register, Summary)):
            if wholes and room <= 0:
                extent = wire.Extent.PART
                break
            wholes.append(entry.whole(self._codec))
            room -= len(wholes[-1].data) + 24
        return wire.News(vector.tag, extent, *_pack_steps(runs), wholes)


def _others_have_steps(entry: Entry, n: int, quiet_pulls: int) -> bool:
    """An asker that is close behind and still advancing gets the steps from another neighbour.

    Sent whole, the summary would leave it without steps to pass on, and so on through the fleet.
    """
    register = entry.register
    return (
        isinstance(register, Summary)
        and register.n - n <= LOGGED_STEPS
        and quiet_pulls < _STUCK_AFTER_PULLS
    )


def _pack_steps(runs: list[tuple[int, list[bytes]]]) -> tuple[bytes, bytes]:
    """The index and the bytes. A size's low bit says that the step has an unusual first byte."""
    if not runs:
        return b"", b""
    gaps, sizes, parts, previous = [], [], [], 0
    for rank, steps in runs:
        for step in steps:
            gaps.append(rank - previous)
            parts.append(part := step if step[0] else step[1:])
            sizes.append(len(part) << 1 | (step[0] > 0))
            previous = rank
    return rice.pack(gaps, sizes), b"".join(parts)


def _unpack_steps(news: wire.News) -> list[tuple[int, list[bytes]]]:
    runs: list[tuple[int, list[bytes]]] = []
    data, rank, at = news.steps, 0, 0
    for gap, size in zip(*rice.unpack(news.index, 2), strict=True) if news.index else ():
        step = data[at : (at := at + (size >> 1))]
        step = step if size & 1 else USUAL_STEP + step
        if gap or not runs:
            runs.append((rank := rank + gap, [step]))
        else:
            runs[-1][1].append(step)
    if at != len(data):
        raise ValueError("steps of the wrong length")
    return runs


def _size(steps: list[bytes]) -> int:
    return sum(map(len, steps))


def _put_newest(table: dict, key: object, value: object, most: int = _MAX_LINKS) -> None:
    table[key] = value
    if len(table) > most:
        del table[next(iter(table))]

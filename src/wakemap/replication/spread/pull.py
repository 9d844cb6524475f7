"""Spreading on direct links: one exchange carries updates, repairs gaps and fills newcomers.

A craft sends its version vector to its next neighbour, and gets back what it lacks. One pull is
awaited at a time, so an update crosses a craft's radio once, and a slow radio pulls less often
instead of queueing. `pace` says when, and `replies` is the other end.

When replies take long, waiting for each would leave the radio half idle. The registers are then
split into lanes, and each lane is pulled from another neighbour at the same time.
"""

from dataclasses import dataclass
from math import inf

from wakemap.replication import wire
from wakemap.replication.members.overlay import Overlay
from wakemap.replication.part import Part, Shared
from wakemap.replication.recent import remember
from wakemap.replication.spread import OnExchanged, pace, runs
from wakemap.replication.spread.replies import MAX_LINKS, Replies
from wakemap.replication.spread.vectors import Vector

_SLOW_REPLY_S = 0.25  # Two pulls' time: waiting for each then halves the pace.
_LONGEST_BACK_OFF_S = 2.0  # A neighbour that is back is pulled from this soon.


@dataclass(slots=True)
class _Source:
    """A craft that this one pulls from."""

    agreed: Vector
    sent: Vector | None = None
    sent_at: float = -inf
    lanes: int = 0
    unanswered: int = 0


@dataclass(slots=True)
class _Exchange:
    lanes: int = 0
    extent: wire.Extent = wire.Extent.ALL
    began: float = inf


class Pulling(Part):
    def __init__(self, shared: Shared, overlay: Overlay, on_exchanged: OnExchanged) -> None:
        super().__init__(shared)
        self._overlay = overlay
        self._on_exchanged = on_exchanged
        self.replies = Replies(shared)
        self.due_at = shared.io.now
        self._sources: dict[int, _Source] = {}
        self._turn = 0
        self._awaited: dict[int, _Source] = {}
        self._due = False
        self._reply_s = 0.0
        self._lane = 0
        self._exchange = _Exchange()

    def tick(self, caught_up: bool, ready: bool) -> None:
        io, peers = self._io, self._peers
        self._due = True
        for craft, source in list(self._awaited.items()):
            if io.now - source.sent_at > peers.timeout_s and not peers.busy(craft):
                del self._awaited[craft]
        self._pull_next()
        calm = ready and not peers.worried and peers.rtt_s <= pace.TICK_S / 2
        size = len(self._members.others) + 1
        self.due_at = io.now + pace.pause_s(size, calm, io.random)

    def _pull_next(self) -> None:
        lanes, slow = wire.ALL_LANES, self._reply_s > _SLOW_REPLY_S
        for awaited in self._awaited.values():
            lanes -= awaited.lanes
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
            source = self._sources.get(craft) or _Source(self._empty_vector())
            remember(self._sources, craft, source, MAX_LINKS)
            back_off_s = timeout_s + min(timeout_s * source.unanswered, _LONGEST_BACK_OFF_S)
            if source.sent is None or (
                self._io.now - source.sent_at > back_off_s and not self._peers.busy(craft)
            ):
                self._pull(craft, source, lanes)
                return

    def _empty_vector(self) -> Vector:
        return Vector.empty(-1 - self._io.random.getrandbits(31))

    def _pull(self, craft: int, source: _Source, lanes: int) -> None:
        replica, now = self._replica, self._io.now
        versions = replica.keys, replica.epochs, replica.marks
        pull, source.sent = source.agreed.pull_to(*versions, lanes)
        source.sent_at, source.lanes = now, lanes
        source.unanswered += 1
        self._awaited[craft], self._due = source, False
        self._peers.ask(craft, pull)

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
        self._time_reply(craft, source, news)
        vector = source.agreed = source.sent
        source.sent, source.unanswered = None, 0
        misfit = self._take(vector, runs.unpack(news.steps, len(vector.ranked)))
        for whole in news.wholes:
            self._replica.offer_whole(whole)
        self._count_reply(source, news.extent)
        if self._awaited.pop(craft, None) and (self._due or news.extent == wire.Extent.PART):
            self._pull_next()
        if misfit:
            raise misfit

    def _take(self, vector: Vector, taken: list[runs.Run]) -> ValueError | None:
        """A malformed step ends its run and no other: it may come in every reply."""
        ranked, replica, misfit = vector.ranked, self._replica, None
        for rank, steps in taken:
            slot = ranked[rank]
            try:
                if not slot:
                    raise ValueError("a step for no register")
                if entry := replica.entries.get(vector.keys[slot]):
                    replica.offer_steps(entry, vector.epochs[slot], vector.marks[slot], steps)
            except ValueError as error:
                misfit = error
        return misfit

    def _time_reply(self, craft: int, source: _Source, news: wire.News) -> None:
        took_s = self._io.now - source.sent_at
        one_datagram = not news.wholes and len(news.steps) < wire.FRAGMENT_BYTES - 100
        self._peers.answered(craft, took_s if one_datagram and source.agreed.tag >= 0 else None)
        self._reply_s += (min(took_s, 1.0) - self._reply_s) * 0.15
        if news.extent == wire.Extent.PART or (took_s > 1 and not one_datagram):
            self._overlay.backlog_at = self._io.now

    def _count_reply(self, source: _Source, extent: wire.Extent) -> None:
        """Reports once every lane has had a reply: the worst extent, and the earliest pull."""
        seen = _Exchange() if source.lanes == wire.ALL_LANES else self._exchange
        seen.lanes |= source.lanes
        seen.extent, seen.began = max(seen.extent, extent), min(seen.began, source.sent_at)
        if seen.lanes == wire.ALL_LANES:
            self._exchange = _Exchange()
            self._on_exchanged(seen.extent, seen.began)

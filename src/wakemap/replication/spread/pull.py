"""Spreading on direct links: one exchange carries updates, repairs gaps and fills newcomers.

A craft sends its version vector to its next neighbour, and gets back what it lacks. One pull is
awaited at a time, so an update crosses a craft's radio once, and a slow radio pulls less often
instead of queueing. `pace` says when, and `replies` is the other end.

When replies take long, waiting for each would leave the radio half idle. The registers are then
split into lanes, and each lane is pulled from another neighbour at the same time.

Whatever has waited longest goes next, so every lane of every link has its turn. A link that is far
slower than the rest holds up no other. A guest whose turn is late is pulled from out of turn.
On a long bridge several pulls are awaited at once, so that neither a round trip nor a loss adds up
along a chain. While a long reply is on its way, the other end answers no other.
"""

from dataclasses import dataclass, field
from itertools import islice, takewhile
from math import ceil, inf
from typing import NamedTuple

from wakemap.replication import wire
from wakemap.replication.members.overlay import Overlay
from wakemap.replication.part import Part, Shared
from wakemap.replication.recent import remember
from wakemap.replication.spread import OnExchanged, pace, runs, trails
from wakemap.replication.spread.replies import REMEMBERED_S, Replies
from wakemap.replication.spread.vectors import Vector

_SLOW_REPLY_S = 0.25  # Two pulls' time: waiting for each then halves the pace.
_LONGEST_BACK_OFF_S = 2.0  # A neighbour that is back is pulled from this soon.
_BACK_OFF_S = 0.5  # At most, for each pull that was not answered.
_CHECK_EVERY_S = 3.0  # A heartbeat.
_GUESTS_TURN_S = 2.0  # So a chain of ten lone links still agrees in time.
_PASSED_OVER_S = 1.5  # Two rounds of the lanes, on links of a quarter of a second.
_KEPT_PULLS = 3 * wire.AWAITED_PULLS  # A long reply may outlast many repeats of its pull.
_FAR_TIMEOUTS = 3  # Of a typical link. Loss and jitter alone make no link so slow.


class _Sent(NamedTuple):
    vector: Vector
    lanes: int
    at: float
    parcel: int | None
    """If the pull itself is long."""


@dataclass(slots=True)
class _Source:
    """A craft that this one pulls from."""

    agreed: Vector
    pulled_at: list[float]
    """By lane."""
    sent: dict[int, _Sent] = field(default_factory=dict)
    """Those that are not answered, by tag."""
    turn: int = 0
    unanswered: int = 0
    """The same, but not counting those from before it was last out of reach."""
    has_more: bool = False

    @property
    def sent_at(self) -> float:
        return max(self.pulled_at)

    @property
    def waits_since(self) -> float:
        return min(self.pulled_at)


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
        self._awaited: dict[int, _Sent] = {}
        """The pulls whose lanes are taken."""
        self._due = False
        self._reply_s = 0.0
        self._exchange = _Exchange()

    def tick(self, caught_up: bool, ready: bool) -> None:
        io, peers = self._io, self._peers
        self._due = True
        for craft, sent in list(self._awaited.items()):
            if io.now - sent.at > min(
                peers.timeout_s, peers.retry_s(craft)
            ) and not self._is_under_way(craft):
                del self._awaited[craft]
        for address in self.replies.take_needed(self._overlay.is_cheap):
            if (asker := peers.craft_at.get(address)) is not None:
                self._overlay.invite(asker)
        if peers.narrow and peers.parcels.paced:
            self._overlay.backlog_at = io.now
        self._review_sources()
        self._pull_next()
        self._pull_guests()
        calm = ready and not peers.worried and peers.rtt_s <= pace.TICK_S / 2
        size = len(self._members.others) + 1
        self.due_at = io.now + pace.pause_s(size, calm, io.random)

    def _review_sources(self) -> None:
        wanted, since = [*self._overlay.links, *self._overlay.checked], self._io.now - REMEMBERED_S
        self._sources = {c: s for c, s in self._sources.items() if c in wanted or s.sent_at > since}
        for craft in filter(self._peers.is_down, self._sources):
            self._sources[craft].unanswered = 0
        for craft in wanted:
            if craft not in self._sources:
                self._sources[craft] = self._new_source()

    def _new_source(self) -> _Source:
        empty = Vector.empty(-1 - self._io.random.getrandbits(31))
        return _Source(empty, [self._io.now - _CHECK_EVERY_S] * wire.LANES)

    def _is_far(self, craft: int) -> bool:
        peers = self._peers
        usual_s = _FAR_TIMEOUTS * peers.caution * peers.timeout_s
        return peers.timeout_for(craft) > usual_s or self._is_long_bridge(craft)

    def _is_long_bridge(self, craft: int) -> bool:
        """On a narrow radio, many would bring the same steps and crowd each other out."""
        peers = self._peers
        is_open = (self._overlay.is_sparse or not peers.narrow) and not peers.is_down(craft)
        return peers.is_distant(craft) and is_open and self._overlay.needs(craft)

    def _is_free(self, craft: int) -> bool:
        source, timeout_s = self._sources[craft], self._peers.retry_s(craft)
        if source.unanswered < _KEPT_PULLS and self._is_long_bridge(craft):
            due = source.has_more or self._io.now - source.sent_at > timeout_s / wire.AWAITED_PULLS
            return due and not self._peers.parcels.news_is_coming(self._peers.address(craft))
        back_off_s = min(
            min(timeout_s, _BACK_OFF_S * self._peers.patience) * source.unanswered,
            _LONGEST_BACK_OFF_S,
        )
        is_due = self._io.now - source.sent_at > timeout_s + back_off_s
        return not source.unanswered or (is_due and not self._is_under_way(craft))

    def _is_under_way(self, craft: int) -> bool:
        """A long pull, or its reply. What this craft serves meanwhile is no reason to wait."""
        address, parcels = self._peers.address(craft), self._peers.parcels
        pulls = self._sources[craft].sent.values() if craft in self._sources else ()
        is_going = any(parcels.is_going(address, pull.parcel) for pull in pulls)
        return is_going or parcels.news_is_coming(address)

    def _pull_next(self) -> None:
        free, slow = wire.ALL_LANES, self._reply_s > _SLOW_REPLY_S
        for awaited in self._awaited.values():
            free &= ~awaited.lanes
        if not free or (self._awaited and not slow):
            return
        overlay, checked_by = self._overlay, self._io.now - _CHECK_EVERY_S * self._peers.caution
        turns = sorted(
            (at, craft, lane)
            for craft, source in self._sources.items()
            for lane, at in enumerate(source.pulled_at)
            if free >> lane & 1
            and (craft in overlay.links or (at < checked_by and craft in overlay.checked))
        )
        for at, craft, lane in turns:
            if self._is_free(craft):
                far, self._due = self._is_far(craft), False
                one = slow and not far and not self._is_late(craft)
                sent = self._pull(craft, self._lane(craft, lane, at) if one else wire.ALL_LANES)
                if not far:
                    self._awaited[craft] = sent._replace(lanes=1 << lane) if slow else sent
                return

    def _lane(self, craft: int, free: int, its_at: float) -> int:
        """The free one, unless another keeps being taken just when this link is free."""
        source = self._sources[craft]
        passed_over = its_at - source.waits_since > _PASSED_OVER_S * self._peers.patience
        return 1 << (source.pulled_at.index(source.waits_since) if passed_over else free)

    def _is_late(self, craft: int) -> bool:
        """On a narrow or full radio, a guest waits like any other: more pulls would only queue."""
        return (
            self._io.now - self._sources[craft].waits_since > _GUESTS_TURN_S
            and craft in self._overlay.guests
            and not (self._peers.narrow or self._peers.parcels.paced)
        )

    def _pull_guests(self) -> None:
        guests = sorted(self._overlay.guests, key=lambda craft: self._sources[craft].waits_since)
        late = filter(self._is_free, takewhile(self._is_late, guests))
        for craft in islice(late, ceil(len(guests) * pace.TICK_S / _GUESTS_TURN_S)):
            self._pull(craft, wire.ALL_LANES)

    def _pull(self, craft: int, lanes: int) -> _Sent:
        replica, source, now = self._replica, self._sources[craft], self._io.now
        peers, versions = self._peers, (replica.keys, replica.epochs, replica.marks)
        spares = peers.parcels.spares_from(peers.address(craft)) * self._is_long_bridge(craft)
        pull, vector = source.agreed.pull_to(*versions, lanes, source.turn, spares)
        sent = _Sent(vector, lanes, now, peers.ask(craft, pull))
        peers.time(craft)
        remember(source.sent, vector.tag, sent, _KEPT_PULLS)
        source.pulled_at = [now if lanes >> i & 1 else at for i, at in enumerate(source.pulled_at)]
        source.unanswered, source.turn, source.has_more = (
            source.unanswered + 1,
            source.turn + 1,
            False,
        )
        return sent

    def on_forgotten(self, craft: int, message: wire.Forgotten) -> None:
        self._peers.answered(craft)
        source = self._sources.get(craft)
        if source is not None and source.agreed.tag == message.base:
            self._sources[craft] = self._new_source()

    def on_news(self, craft: int, news: wire.News) -> None:
        source = self._sources.get(craft)
        if source is None or news.tag not in source.sent:
            self._peers.answered(craft)
            self._take_wholes(news)
            return
        sent = source.sent[news.tag]
        self._time_reply(craft, source, news, sent)
        source.agreed = sent.vector
        source.sent = {tag: its for tag, its in source.sent.items() if its.at > sent.at}
        source.unanswered = source.turn = 0
        self._awaited.pop(craft, None)
        misfit = self._take(sent.vector, runs.unpack(news.steps, len(sent.vector.ranked)))
        self._take_wholes(news)
        self._count_reply(sent, news.extent)
        source.has_more = news.extent == wire.Extent.PART and not misfit
        links = filter(None, map(self._sources.get, self._overlay.links))
        if self._due or any(link.has_more for link in links):
            self._pull_next()
        if misfit:
            raise misfit

    def _take_wholes(self, news: wire.News) -> None:
        for whole in news.wholes:
            self._replica.offer_whole(whole)
        for whole, trail in zip(news.wholes, news.trails, strict=False):
            if entry := self._replica.entries.get(whole.key):
                trails.extend_log(entry, whole, trail)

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

    def _time_reply(self, craft: int, source: _Source, news: wire.News, sent: _Sent) -> None:
        took_s = self._io.now - sent.at
        one_datagram = not news.wholes and len(news.steps) < wire.FRAGMENT_BYTES - 100
        timed = one_datagram and source.agreed.tag >= 0
        self._peers.answered(craft, took_s if timed else None)
        if self._is_far(craft):
            return
        self._reply_s += (min(took_s, 1.0) - self._reply_s) * 0.15
        if news.extent == wire.Extent.PART or (took_s > 1 and not one_datagram):
            self._overlay.backlog_at = self._io.now

    def _count_reply(self, sent: _Sent, extent: wire.Extent) -> None:
        """Reports once every lane has had a reply: the worst extent, and the earliest pull."""
        seen = _Exchange() if sent.lanes == wire.ALL_LANES else self._exchange
        seen.lanes |= sent.lanes
        seen.extent, seen.began = max(seen.extent, extent), min(seen.began, sent.at)
        if seen.lanes == wire.ALL_LANES:
            self._exchange = _Exchange()
            self._on_exchanged(seen.extent, seen.began)

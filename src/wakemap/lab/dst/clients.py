"""Sensors that follow the write protocol, and readers that carry tokens."""

from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial

from wakemap.lab.dst import toy
from wakemap.lab.dst.checker import Call, Checker, Place, Violation
from wakemap.lab.dst.hosts import Host
from wakemap.lab.dst.world import Clock
from wakemap.replication.craft import Craft
from wakemap.replication.effects import Fold, Folded
from wakemap.replication.saving.origin import FeedId
from wakemap.replication.saving.writer import Outcome, State
from wakemap.replication.state.registers import FEED_TABLE_SIZE

_TIMEOUT_S = 2.5
_RETRY_S = 0.25
_MAX_QUEUED = 100


def put(
    host: Host, checker: Checker, batch: int, place: Place, done: Callable[[Outcome], None]
) -> Call:
    """One call to save a batch, under the checker's eyes."""
    call = checker.new_call(batch, place)

    def fold(asked: Fold) -> Folded:
        checker.on_fold(call)
        return toy.fold_both(asked.body, asked.fine, call.id, asked.absorbed.values())

    def answer(outcome: Outcome) -> None:
        checker.on_outcome(host, call, outcome)
        done(outcome)

    def submit(craft: Craft) -> None:
        checker.on_taken(call, craft)
        craft.submit(*place, fold, answer)

    host.step(submit)
    return call


@dataclass(eq=False, slots=True)
class _Lane:
    """A feed, and the batch that it is busy with."""

    batch: int
    feed: FeedId | None = None
    number: int = 1
    request: int = 0
    """Counts up, so that a late reply is told from the awaited one."""
    stalled: bool = False


class Sensor:
    """Sends to one craft, and so to either copy of it when there are two."""

    def __init__(
        self, me: int, clock: Clock, checker: Checker, hosts: list[Host], batches: Iterator[int]
    ) -> None:
        self.me = me
        self.saved_at: dict[int, float] = {}
        self.token: dict[int, int] = {}
        """Covers all that this sensor has had saved."""
        self.parallel_feeds = 1
        self.feed_churn = 0.0
        """The chance that a feed is dropped after a save."""
        self.mishaps = 0.0
        """The chance that a reply is lost, and that some old call is made again."""
        self._clock = clock
        self._checker = checker
        self._hosts = hosts
        self._batches = batches
        self._queue: deque[int] = deque()
        self._busy: list[_Lane] = []
        self._idle: list[tuple[FeedId, int]] = []
        self._sent: list[tuple[int, Place]] = []

    @property
    def undecided(self) -> list[int]:
        return [*self._queue, *(lane.batch for lane in self._busy)]

    def drop_feeds_that_may_be_unknown(self) -> None:
        if len({feed for _, (feed, _) in self._sent}) > FEED_TABLE_SIZE:
            self._idle.clear()

    def submit(self) -> int:
        """A fresh batch. With a full queue it is dropped before any craft has seen it."""
        batch = next(self._batches)
        if len(self._queue) < _MAX_QUEUED:
            self._queue.append(batch)
            self._start_lanes()
        return batch

    def _start_lanes(self) -> None:
        while self._queue and sum(not lane.stalled for lane in self._busy) < self.parallel_feeds:
            lane = _Lane(self._queue.popleft(), *(self._idle.pop() if self._idle else ()))
            self._busy.append(lane)
            self._request(lane, 0.0)

    def _host(self) -> Host | None:
        running = [host for host in self._hosts if host.me == self.me and host.craft]
        return self._clock.random.choice(running) if running else None

    def _request(self, lane: _Lane, delay_s: float) -> None:
        lane.request += 1
        self._clock.after(delay_s + 0.001, partial(self._send, lane, lane.request))

    def _send(self, lane: _Lane, request: int) -> None:
        def if_awaited(handle: Callable[[], None]) -> None:
            if request == lane.request:
                handle()

        def reply(handle: Callable[[], None]) -> None:
            if self._clock.random.random() >= self.mishaps:
                self._clock.after(0.001, partial(if_awaited, handle))

        host = self._host()
        if host is None:
            self._request(lane, _RETRY_S)
            return
        self._clock.after(_TIMEOUT_S, partial(if_awaited, partial(self._stall, lane)))
        if lane.feed is None:
            host.step(lambda c: c.open_feed(lambda feed: reply(partial(self._on_feed, lane, feed))))
            return
        place = lane.feed, lane.number
        self._sent.append((lane.batch, place))
        put(host, self._checker, lane.batch, place, lambda o: reply(partial(self._on, lane, o)))
        if self._clock.random.random() < self.mishaps:
            recent = self._sent[-self._clock.random.choice((1, 5, len(self._sent))) :]
            again = partial(self._resend, *self._clock.random.choice(recent))
            self._clock.after(self._clock.random.expovariate(1.0), again)

    def _resend(self, batch: int, place: Place) -> None:
        if host := self._host():
            put(host, self._checker, batch, place, lambda outcome: None)

    def _on_feed(self, lane: _Lane, feed: FeedId | None) -> None:
        lane.feed, lane.number = feed, 1
        self._request(lane, 0.0 if feed else _RETRY_S)

    def _stall(self, lane: _Lane) -> None:
        lane.stalled = lane.feed is not None
        self._request(lane, _RETRY_S)
        self._start_lanes()

    def _on(self, lane: _Lane, outcome: Outcome) -> None:
        match outcome.state:
            case State.PENDING:
                self._stall(lane)
            case State.REFUSED:
                self._request(lane, _RETRY_S)
            case State.ABSENT:
                lane.feed, lane.stalled = None, False
                self._request(lane, 0.0)
            case State.SAVED | State.UNKNOWN | State.INVALID:
                lane.request += 1
                self._busy.remove(lane)
                if outcome.state == State.SAVED and lane.feed:
                    self._on_saved(lane, lane.feed, outcome.n)
                self._start_lanes()

    def _on_saved(self, lane: _Lane, feed: FeedId, n: int) -> None:
        self.saved_at[lane.batch] = self._clock.now
        self.token[feed.stream] = max(n, self.token.get(feed.stream, 0))
        if not lane.stalled and self._clock.random.random() >= self.feed_churn:
            self._idle.append((feed, lane.number + 1))


class Reader:
    """Roams among the craft with its token."""

    def __init__(self) -> None:
        self.token: dict[int, int] = {}
        self.answers = 0

    def read(self, craft: Craft) -> None:
        if craft.lacks(self.token) or not craft.ready:
            return
        version = {key: summary.n for key, summary in craft.replica.summaries.items()}
        absorbed = craft.replica.absorbed.cover
        if any(version.get(key, 0) < n and not absorbed(key) for key, n in self.token.items()):
            raise Violation(f"backwards: craft {craft.me} answered below a reader's token")
        self.token = version
        self.answers += 1

"""A craft's own streams: which one takes a new feed, and the verdict on earlier writers' feeds.

For a new feed it tries, in this order: a stream that this boot writes; one that it can claim; a new
one. While it writes a stream, it moves that to better keepers whenever there are any.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from wakemap.replication.effects import Fold
from wakemap.replication.part import Part, Shared
from wakemap.replication.saving.claims import Claims
from wakemap.replication.saving.placement import Placement
from wakemap.replication.saving.saves import QUORUM, Saves
from wakemap.replication.saving.writer import (
    ABSENT,
    MAX_QUEUED,
    PENDING,
    UNKNOWN,
    Outcome,
    State,
    Submission,
    Writer,
    skipped,
)
from wakemap.replication.state.registers import COUNTS, Summary, Term, new_stream

_OPEN_WAIT_S = 2.0
_VERDICT_WAIT_S = 1.0
_OLD_STREAMS_WAIT_S = 0.4
_OLD_STREAMS_WAIT_AT_BOOT_S = 1.9
_BRIEF_S = 0.5
_STALLED_AFTER_S = 4.0
_CONTESTED_S = 30.0
_REVIEW_EVERY_S = 2.0
_MAX_OPENING = 256


@dataclass(frozen=True, slots=True)
class FeedId:
    stream: int
    epoch: int
    """Its writer's first."""
    serial: int
    term: Term
    """The one in which it was opened, so that a craft which lost its disk can still claim it."""


class Origin(Part):
    def __init__(self, shared: Shared, placement: Placement, saves: Saves, claims: Claims) -> None:
        super().__init__(shared)
        self._placement = placement
        self._saves = saves
        self._claims = claims
        self._new_writer = partial(Writer, shared, saves=saves, usable=self._usable)
        self._booted_at = self._review_at = shared.io.now
        self._made_streams_at: deque[float] = deque(maxlen=4)
        self._started = False
        self._writers: dict[int, Writer] = {}
        self._opening: list[tuple[float, Callable[[FeedId | None], None]]] = []
        self._wanted = shared.io.now, shared.io.now - _OPEN_WAIT_S
        """Since when, and until when, a stream has been looked for."""
        self._undecided: list[tuple[FeedId, Submission]] = []
        self._contested_until: dict[int, float] = {}

    def start(self) -> None:
        """Called once this craft has caught up. Whatever it left unpublished is sent again."""
        self._started = True
        for floor in filter(None, self._ledger.floors.values()):
            self._replica.offer(floor)
        for summary in self._ledger.own.values():
            if summary.version > (0, 0):
                self._saves.start(summary)
        self._serve()

    def take_over(self, stream: int, term: Term) -> None:
        """Has the stream claimed, unless this boot has written it since that term."""
        writer = self._writers.get(stream)
        if self._started and (writer is None or writer.tip.epoch < term.epoch):
            self._close(stream)
            self._claims.begin(stream, term)

    def on_foreign(self, summary: Summary) -> None:
        """A published summary of an own stream is newer than the one on this disk."""
        self._ledger.put_own(summary)
        self._close(summary.key)

    def _close(self, stream: int) -> None:
        if writer := self._writers.pop(stream, None):
            self._contested_until[stream] = self._io.now + _CONTESTED_S
            self._claims.drop(stream)
            writer.close()

    def on_won(self, best: Summary, term: Term) -> None:
        writer = self._writers.get(best.key)
        if writer and writer.tip.version == best.version:
            writer.move(term)
        else:
            self._close(best.key)
            writer = self._writers[best.key] = self._new_writer(best.in_term(term, False))
            writer.open()

    def open_feed(self, done: Callable[[FeedId | None], None]) -> None:
        if len(self._opening) >= _MAX_OPENING:
            done(None)
        else:
            self._opening.append((self._io.now, done))
            self._serve()

    def writes(self, feed: FeedId) -> bool:
        writer = self._writers.get(feed.stream)
        return writer is not None and writer.tip.since == feed.epoch

    def submit(self, feed: FeedId, batch: Submission) -> None:
        if self.writes(feed):
            self._writers[feed.stream].submit(batch)
        elif verdict := self._verdict(feed, batch.number):
            batch.done(verdict)
        elif len(self._undecided) >= MAX_QUEUED:
            batch.done(PENDING)
        else:
            self._undecided.append((feed, batch))
            self._serve()

    def take_fold(self) -> Fold | None:
        return next(filter(None, map(Writer.take_fold, self._writers.values())), None)

    def _verdict(self, feed: FeedId, number: int) -> Outcome | None:
        published = self._replica.summaries.get(feed.stream)
        if published is None or published.since < feed.epoch:
            return None
        counted = published.feed(feed.epoch, feed.serial)
        if counted is None:
            return UNKNOWN
        if number <= counted.batches:
            sayable = self._ledger.may_say_saved(feed.stream, counted.n)
            return Outcome(State.SAVED, n=counted.n) if sayable else None
        if published.since == feed.epoch:
            return None
        return ABSENT if number == counted.batches + 1 else skipped(counted.batches)

    def tick(self) -> None:
        if review := self._io.now >= self._review_at:
            self._review_at = self._io.now + _REVIEW_EVERY_S
        for stream, writer in list(self._writers.items()):
            if writer.busy or stream == self._ledger.last:
                self._tend(writer, review)
            writer.tick()
        self._serve()

    def _tend(self, writer: Writer, review: bool) -> None:
        tip = writer.tip
        if self._members.me in self._members.roster.retired or self._io.disk_is_slow:
            return  # No keeper would mend that.
        for keeper in tip.keepers:
            self._post.watch(keeper)
        better = review and writer.stalled_s < _BRIEF_S and self._placement.can_improve(tip.term)
        usable = self._usable(writer)
        if (
            self._saves.refused_by(tip.key)
            or not usable
            or (better and self._claims.may_vote(tip.term))
        ):
            self._claims.begin(tip.key)
        if not (usable or self._opening) and tip.key == self._ledger.last:
            self._find_writer()  # So that the wait is over when the next feed is asked for.

    def _serve(self) -> None:
        now = self._io.now
        undecided, self._undecided = self._undecided, []
        for feed, batch in undecided:
            verdict = self._verdict(feed, batch.number)
            if verdict is None:
                self.take_over(feed.stream, feed.term)
            if verdict or now - batch.since > _VERDICT_WAIT_S:
                batch.done(verdict or PENDING)
            else:
                self._undecided.append((feed, batch))
        writer = self._find_writer() if self._opening and self._started else None
        while self._opening and (writer or now - self._opening[0][0] > _OPEN_WAIT_S):
            _, done = self._opening.pop(0)
            if writer is None or writer.saved is None:
                done(None)
                continue
            saved = writer.saved
            self._ledger.put_last(saved.key)
            feed = FeedId(saved.key, saved.since, writer.open_feed(), saved.term)
            self._io.when_durable(partial(done, feed))

    def _usable(self, writer: Writer) -> bool:
        tip = writer.tip
        keepers = set(filter(self._post.reaches, self._members.serving(tip.keepers)))
        if (refused_by := self._saves.refused_by(tip.key)) and not self._claims.may_win_soon(
            tip.key
        ):
            keepers -= refused_by
        return (
            len(keepers) >= QUORUM
            and self._placement.are_safe(tip.keepers)
            and writer.stalled_s < _STALLED_AFTER_S + 16 * self._peers.rtt_s
            and tip.n + 1 < COUNTS
            and self._members.me not in self._members.roster.retired
        )

    def _find_writer(self) -> Writer | None:
        if self._io.disk_is_slow:
            return None
        now, last = self._io.now, self._ledger.last
        candidates = sorted(self._ledger.own.values(), key=lambda s: (s.key != last, -s.n))
        # A copy of a craft leaves a contested stream to the other copy. But a sensor that talks to
        # both contests every stream, and streams are for ever: so after one more they take turns.
        contested = {stream for stream, until in self._contested_until.items() if until > now}
        made_lately = sum(now - at < _CONTESTED_S for at in self._made_streams_at)
        take_turns = bool(contested) and made_lately > 0
        shunned = () if take_turns else contested
        candidates = [s for s in candidates if s.key not in shunned and s.n + 1 < COUNTS]
        usable = [w for s in candidates if (w := self._writers.get(s.key)) and self._usable(w)]
        for writer in usable:
            for keeper in writer.tip.keepers:
                self._post.watch(keeper)
            if writer.saved and sum(map(self._peers.can_keep, writer.tip.keepers)) >= QUORUM:
                return writer

        since, until = self._wanted
        self._wanted = now if now - until > _OPEN_WAIT_S / 2 else since, now
        waited_s = now - self._wanted[0]
        keepers = self._placement.keepers((), waited_s)
        if usable:
            return None
        for summary in candidates:
            self._claims.begin(summary.key)
            if self._claims.may_win_soon(summary.key):
                return None
        old_streams_may_do = candidates and (
            waited_s < _OLD_STREAMS_WAIT_S * (1 + 8 * self._peers.rtt_s)
            or now - self._booted_at < _OLD_STREAMS_WAIT_AT_BOOT_S
            # Taking turns, or a network that keeps changing, would otherwise cost many.
            or (
                (take_turns or made_lately > 2) and now - self._made_streams_at[-1] < 2**made_lately
            )
        )
        if keepers is None or old_streams_may_do or not self._opening:
            return None
        cut_off = bool(candidates) and not any(self._claims.may_vote(s.term) for s in candidates)
        term = self._placement.first_term(keepers, cut_off)
        summary = Summary.empty(new_stream(self._members.me, self._io.random), term)
        self._made_streams_at.append(now)
        self._ledger.put_own(summary)
        self._claims.on_opened(summary.key, 0)
        writer = self._writers[summary.key] = self._new_writer(summary)
        return writer

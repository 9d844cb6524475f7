"""A craft's own streams: which one takes a new feed, and the verdict on feeds of earlier epochs.

For a new feed it tries, in this order: a stream that this boot already writes; an old one that it
can claim; a new one, with keepers that are in reach.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from wakemap.replication import wire
from wakemap.replication.members.overlay import KEEPERS, Overlay
from wakemap.replication.part import Part, Shared
from wakemap.replication.saving.claims import Claims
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
)
from wakemap.replication.state.registers import COUNTS, Summary, new_stream

_OPEN_WAIT_S = 2.0
_VERDICT_WAIT_S = 1.0
_OLD_KEEPERS_WAIT_S = 0.4
_OLD_KEEPERS_WAIT_AT_BOOT_S = 1.9
_PROBE_OLD_KEEPERS_S = 0.05
_CLAIM_WAIT_S = 1.5
_STALLED_AFTER_S = 4.0
_CONTESTED_S = 30.0
_THIRD_KEEPER_AFTER_S = 5.0
_MAX_OPENING = 256


@dataclass(frozen=True, slots=True)
class FeedId:
    stream: int
    keepers: tuple[int, ...]
    """So that a craft which lost its disk can still ask about the stream."""
    epoch: int
    serial: int


class Origin(Part):
    def __init__(self, shared: Shared, overlay: Overlay, saves: Saves) -> None:
        super().__init__(shared)
        self._overlay = overlay
        self._saves = saves
        self._new_writer = partial(Writer, shared, saves=saves, usable=self._usable)
        self.claims = Claims(shared, saves, self._on_won)
        self._booted_at = shared.io.now
        self._made_streams_at: deque[float] = deque(maxlen=4)
        self._started = False
        self._writers: dict[int, Writer] = {}
        self._opening: list[tuple[float, Callable[[FeedId | None], None]]] = []
        self._wanted = shared.io.now, shared.io.now - _OPEN_WAIT_S
        """Since when, and until when, a stream has been looked for."""
        self._undecided: list[tuple[FeedId, Submission]] = []
        self._contested_until: dict[int, float] = {}
        self._to_claim: dict[int, int] = {}
        """Streams whose state only a claim can settle, each with an epoch to exceed."""

    def start(self) -> None:
        """Called once this craft has caught up. Whatever it left unpublished is sent again."""
        self._started = True
        for floor in self._ledger.floors.values():
            if floor.version > (0, 0):
                self._replica.offer(floor)
        for summary in self._ledger.own.values():
            if summary.version > (0, 0):
                self._saves.start(summary)
        self._serve()

    def learn_of(self, stream: int, keepers: tuple[int, ...]) -> None:
        if stream not in self._ledger.own:
            self._ledger.put_own(Summary(stream, 0, 0, keepers))

    def settle(self, stream: int, epoch: int) -> None:
        """Has the stream claimed past `epoch`, as soon as its keepers are there."""
        writer = self._writers.get(stream)
        if writer is None or writer.saved.epoch < epoch:
            self._close(stream)
            self._to_claim[stream] = max(epoch, self._to_claim.get(stream, 0))

    def on_foreign(self, summary: Summary) -> None:
        """A published summary of an own stream is newer than the one on this disk."""
        self._ledger.put_foreign(summary)
        self._close(summary.key)

    def on_fenced(self, craft: int, fenced: wire.Fenced) -> None:
        own = self._ledger.own.get(fenced.stream)
        if own is None or craft not in own.keepers:
            return
        if fenced.stream in self.claims:
            self.claims.on_fenced(fenced)
        elif fenced.epoch > own.epoch:
            self.settle(fenced.stream, fenced.epoch)

    def _close(self, stream: int) -> None:
        if writer := self._writers.pop(stream, None):
            self._contested_until[stream] = self._io.now + _CONTESTED_S
            writer.close()

    def _on_won(self, summary: Summary) -> None:
        self._writers[summary.key] = self._new_writer(summary)
        self._serve()

    def open_feed(self, done: Callable[[FeedId | None], None]) -> None:
        if len(self._opening) >= _MAX_OPENING:
            done(None)
        else:
            self._opening.append((self._io.now, done))
            self._serve()

    def writes(self, feed: FeedId) -> bool:
        writer = self._writers.get(feed.stream)
        return writer is not None and writer.saved.epoch == feed.epoch

    def submit(self, feed: FeedId, batch: Submission) -> None:
        if self.writes(feed):
            self._writers[feed.stream].submit(batch)
        elif verdict := self._verdict(feed, batch.number):
            batch.done(verdict)
        elif len(self._undecided) >= MAX_QUEUED:
            batch.done(PENDING)
        else:
            self.learn_of(feed.stream, feed.keepers)
            self.settle(feed.stream, feed.epoch)
            self._undecided.append((feed, batch))
            self._serve()

    def _verdict(self, feed: FeedId, number: int) -> Outcome | None:
        published = self._replica.summaries.get(feed.stream)
        if published is None or published.epoch < feed.epoch:
            return None
        counted = published.feed(feed.epoch, feed.serial)
        if counted is None:
            return UNKNOWN
        if number <= counted.batches:
            sayable = self._ledger.may_say_saved(feed.stream, counted.n)
            return Outcome(State.SAVED, n=counted.n) if sayable else None
        return ABSENT if published.epoch > feed.epoch else None

    def tick(self) -> None:
        for writer in list(self._writers.values()):
            if writer.saved.key == self._ledger.last:
                self._watch(writer.saved)
                if not self._opening and not self._usable(writer):
                    self._find_writer()  # So that the wait is over when the next feed is asked for.
            writer.tick(self._peers.rtt_s)
        self.claims.tick()
        self._serve()

    def _serve(self) -> None:
        now = self._io.now
        for stream, epoch in list(self._to_claim.items()):
            if self._replica.version(stream)[0] > epoch or stream in self._writers:
                del self._to_claim[stream]
            elif self._started:
                self.claims.attempt(stream, epoch)
        undecided, self._undecided = self._undecided, []
        for feed, batch in undecided:
            verdict = self._verdict(feed, batch.number)
            if verdict or now - batch.since > _VERDICT_WAIT_S:
                batch.done(verdict or PENDING)
            else:
                self._undecided.append((feed, batch))
        writer = self._find_writer() if self._opening and self._started else None
        while self._opening and (writer or now - self._opening[0][0] > _OPEN_WAIT_S):
            _, done = self._opening.pop(0)
            if writer is None:
                done(None)
                continue
            saved = writer.saved
            self._ledger.put_last(saved.key)
            feed = FeedId(saved.key, saved.keepers, saved.epoch, writer.open_feed())
            self._io.when_durable(partial(done, feed))

    def _watch(self, summary: Summary) -> None:
        for keeper in summary.keepers:
            self._peers.watch(keeper)

    def _outgrown(self, summary: Summary) -> bool:
        """It lacks a keeper for good, and a stream with all of them can be had; or it is full."""
        if summary.n + 1 == COUNTS:
            return True
        serving = len(self._members.serving(summary.keepers))
        if serving == KEEPERS:
            return False
        made_at = self._made_streams_at
        if serving == QUORUM and made_at and self._io.now - made_at[-1] < _THIRD_KEEPER_AFTER_S:
            return False  # Two will do while craft come and go.
        self._peers.watch_a_few()
        members = self._members.admitted.intersection(self._peers.up)
        return serving < QUORUM or sum(map(self._peers.can_keep, members)) >= KEEPERS

    def _usable(self, writer: Writer) -> bool:
        keepers = self._members.serving(writer.saved.keepers)
        return (
            sum(not self._peers.cannot_keep(keeper) for keeper in keepers) >= QUORUM
            and writer.flight_s < _STALLED_AFTER_S + 16 * self._peers.rtt_s
            and not self._outgrown(writer.saved)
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
        candidates = [s for s in candidates if s.key not in shunned and not self._outgrown(s)]
        for summary in candidates:
            self._watch(summary)
            writer = self._writers.get(summary.key)
            confirmed = sum(map(self._peers.can_keep, summary.keepers)) >= QUORUM
            if writer and confirmed and self._usable(writer):
                return writer

        since, until = self._wanted
        self._wanted = now if now - until > _OPEN_WAIT_S / 2 else since, now
        waited_s, slack = now - self._wanted[0], 1 + 8 * self._peers.rtt_s
        for summary in candidates:
            if summary.key not in self._writers:
                self.claims.attempt(summary.key)
                if summary.key in self.claims and all(map(self._peers.can_keep, summary.keepers)):
                    if take_turns or waited_s < _CLAIM_WAIT_S * slack:
                        return None
                    break
        old_keepers = {keeper for summary in candidates for keeper in summary.keepers}
        for keeper in filter(self._peers.is_down, sorted(old_keepers)):
            if waited_s < _OPEN_WAIT_S:  # It may only be restarting.
                self._peers.probe(keeper, _PROBE_OLD_KEEPERS_S + self._peers.rtt_s)
        keepers = self._overlay.choose_keepers(waited_s, old_keepers)
        old_keepers_may_answer = candidates and (
            waited_s < _OLD_KEEPERS_WAIT_S * slack
            or now - self._booted_at < _OLD_KEEPERS_WAIT_AT_BOOT_S
            # Each turn needs all of a stream's keepers, so a changing network would cost many.
            or (take_turns and now - self._made_streams_at[-1] < 2**made_lately)
        )
        if keepers is None or old_keepers_may_answer or not self._opening:
            return None
        stream = new_stream(self._members.me, self._io.random)
        self._made_streams_at.append(now)
        self.learn_of(stream, keepers)
        writer = self._writers[stream] = self._new_writer(self._ledger.own[stream])
        return writer

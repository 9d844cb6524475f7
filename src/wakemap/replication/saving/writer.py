"""One stream while this boot writes it: its feeds, and one batch at a time through a save.

    fold -> this disk -> two keepers' disks -> publish -> this disk again -> "saved"

A batch is folded at most once, and only as the next number of a live feed. Once folded it is never
withdrawn. A feed that has been told `absent` never folds again. Feeds go on when the stream moves
to a new term, and so does the batch in flight.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from enum import StrEnum
from functools import partial

from msgspec.structs import replace

from wakemap.replication import wire
from wakemap.replication.effects import Fold, Folded
from wakemap.replication.part import Part, Shared
from wakemap.replication.saving.finishing import Finishing
from wakemap.replication.saving.saves import Saves
from wakemap.replication.state.registers import Advance, Feed, Summary, Term

MAX_QUEUED = 32  # More would not be saved within _MAX_QUEUE_S.
_MAX_FEEDS = 4096  # Only a bound on memory: older feeds end.
_MAX_QUEUE_S = 1.0  # A sensor's next batch is due by then.
_MAX_WAIT_S = 2.0  # A call is answered within this, if only by `pending`.


class State(StrEnum):
    SAVED = "saved"
    PENDING = "pending"
    REFUSED = "refused"
    ABSENT = "absent"
    UNKNOWN = "unknown"
    INVALID = "invalid"


@dataclass(frozen=True, slots=True)
class Outcome:
    state: State
    why: str = ""
    n: int = 0
    """When saved: a count of the stream's batches that includes this one."""
    placed: bool = True
    """That count ends with this very batch, unless the call is so old that this is forgotten."""


PENDING = Outcome(State.PENDING, "the batch is not saved yet; retry this call")
ABSENT = Outcome(State.ABSENT, "this feed has ended without the batch; send it on a new feed")
UNKNOWN = Outcome(State.UNKNOWN, "this feed is too old to tell; do not send the batch again")
OVERLOADED = Outcome(State.REFUSED, "the craft is overloaded; retry this call later")
_QUEUED = Outcome(State.REFUSED, "earlier batches still wait for their keepers; retry later")
_SLOW_DISK = Outcome(State.REFUSED, "the craft's disk is slow or full; retry this call later")
_EARLY = Outcome(State.REFUSED, "the batch before this one is still pending; retry later")
_NOT_FOLDED = Outcome(State.REFUSED, "the model failed on this batch; see the craft's log")


@dataclass(slots=True)
class Submission:
    serial: int
    number: int
    rows: object
    done: Callable[[Outcome], None]
    since: float
    instead: Outcome | None = None
    """What to answer in place of folding it, since its rows are invalid."""


def saved_at(place: int | None, counted: Feed) -> Outcome:
    return Outcome(State.SAVED, n=place or counted.n, placed=place is not None)


class Writer(Part):
    def __init__(
        self,
        shared: Shared,
        saves: Saves,
        finishing: Finishing,
        usable: Callable[["Writer"], bool],
        summary: Summary,
    ) -> None:
        super().__init__(shared)
        self.tip = summary
        """The newest summary, which is `saved` unless it is on its way to the keepers."""
        self.saved: Summary | None = None
        """None until the opening of the writer's first term is saved."""
        self._amending = False
        """The opening of its term awaits a fold without rows."""
        self._sent_at = shared.io.now
        self._saves, self._finishing, self._usable = saves, finishing, usable
        self._open_feeds: set[int] = set()
        self._serials = 0
        self._queue: deque[Submission] = deque()
        self._flight: Submission | None = None
        self._awaiting_flight: list[Submission] = []
        self._stopped = False
        self._advances: deque[Advance] = deque(maxlen=wire.MAX_ADVANCES)

    @property
    def busy(self) -> bool:
        return self.tip is not self.saved

    @property
    def stalled_s(self) -> float:
        return self._io.now - self._sent_at if self.busy else 0.0

    def open(self, best: Summary | None, amending: bool = False) -> None:
        """Saves the tip as the first summary of its term, which follows that copy."""
        self._advances.clear()
        self._amending = amending
        if not amending:
            opening = best and self._codec.opening(best, self.tip)
            self._save(self.tip, [opening] if opening else [])

    def move(self, term: Term, amending: bool) -> None:
        best = self._base()
        self.tip = best.opening(term, same_writer=True)
        self.open(best, amending)

    def _on_amended(self, folded: Folded | None) -> None:
        if folded:
            self.tip = replace(self.tip, body=folded.body, fine=folded.fine, settled=False)
        self.open(None)

    def open_feed(self) -> int:
        self._serials += 1
        self._open_feeds.add(self._serials)
        self._open_feeds.discard(self._serials - _MAX_FEEDS)
        return self._serials

    def submit(self, batch: Submission) -> None:
        flight = self._flight
        if flight and (flight.serial, flight.number) == (batch.serial, batch.number):
            if self._usable(self) and len(self._awaiting_flight) < MAX_QUEUED:
                self._awaiting_flight.append(batch)
            else:
                batch.done(PENDING)
        elif flight and (flight.serial, flight.number + 1) == (batch.serial, batch.number):
            batch.done(_EARLY)  # Not invalid: another copy of this craft may have said saved.
        elif outcome := self._outcome_without_folding(batch):
            batch.done(outcome)
        elif batch.instead:
            call = batch.serial, batch.number
            waits = any((other.serial, other.number) == call for other in self._queue)
            batch.done(PENDING if waits else batch.instead)
        elif self._io.disk_is_slow:
            batch.done(_SLOW_DISK)
        elif len(self._queue) >= MAX_QUEUED:
            batch.done(OVERLOADED)
        else:
            self._queue.append(batch)

    def _outcome_without_folding(self, batch: Submission) -> Outcome | None:
        saved, history = self.saved, self._ledger.history
        if saved is None:
            return PENDING
        listed = saved.feed(saved.since, batch.serial)
        counted = listed or history.feed(saved.key, saved.since, batch.serial)
        if counted is None:
            return UNKNOWN
        if batch.number <= counted.batches:
            return saved_at(history.place(saved.key, counted, batch.number, saved), counted)
        if listed is None or batch.serial not in self._open_feeds:
            return ABSENT
        if batch.number > counted.batches + 1:
            why = f"batch {counted.batches + 1} of this feed is not saved yet; send it first"
            return Outcome(State.INVALID, why)
        if not self._usable(self):
            self._open_feeds.remove(batch.serial)
            return ABSENT
        return None

    def _base(self) -> Summary:
        published = self._replica.summaries.get(self.tip.key)
        settled = published and published.settled and published.version == self.tip.version
        return self.tip.settle() if settled else self.tip

    def take_fold(self) -> Fold | None:
        if self._amending:
            tip = self.tip
            return Fold(tip.key, tip.body, tip.exact or b"", None, {}, self._on_amended)
        if self.busy or not self._queue:
            return None
        self._resubmit()  # Verdicts may have changed while they waited.
        if not self._queue:
            return None
        batch, base = self._queue.popleft(), self._base()
        heir, absorbed = self._finishing.absorb(base)
        done = partial(self._on_folded, batch, base, heir)
        return Fold(base.key, base.body, base.exact or b"", batch.rows, absorbed, done)

    def _on_folded(
        self, batch: Submission, base: Summary, heir: Summary, folded: Folded | None
    ) -> None:
        if folded is None:
            batch.done(_NOT_FOLDED)
            return
        summary = heir.advanced(batch.serial, *folded)
        self._advances.append(self._codec.advance(base, summary))
        self._flight, self._awaiting_flight = batch, [batch]
        self._ledger.put_last(summary.key)
        self._save(summary, [*self._advances])
        self._resubmit()  # A repeat of this batch now waits for it.

    def _save(self, summary: Summary, advances: list[Advance]) -> None:
        self.tip, self._sent_at = summary, self._io.now
        self._ledger.put_own(summary)
        done = partial(self._on_published, summary)
        start = partial(self._saves.start, summary, advances, done, self._flight is not None)
        self._io.when_durable(start)

    def _on_published(self, summary: Summary) -> None:
        """Publishing has written the floor."""
        if self._replica.version(summary.key) == summary.version:
            self._io.when_durable(partial(self._on_saved, summary))

    def _on_saved(self, summary: Summary) -> None:
        if self._stopped or summary is not self.tip:
            return
        self.saved, self._flight = summary, None
        for waiting in self._awaiting_flight:
            waiting.done(Outcome(State.SAVED, n=summary.n))
        self._awaiting_flight = []

    def _resubmit(self) -> None:
        queue, self._queue = self._queue, deque()
        for batch in queue:
            self.submit(batch)

    def tick(self) -> None:
        now = self._io.now
        while self._queue and now - self._queue[0].since > _MAX_QUEUE_S:
            self._queue.popleft().done(_QUEUED)
        usable, awaiting = self._usable(self), self._awaiting_flight
        while awaiting and (not usable or now - awaiting[0].since > _MAX_WAIT_S):
            awaiting.pop(0).done(PENDING)
        if not usable:
            self._resubmit()

    def stop(self) -> None:
        """Another writer has taken the stream. A retry finds out what became of each batch."""
        self._stopped = True
        for batch in (*self._awaiting_flight, *self._queue):
            batch.done(PENDING)
        self._awaiting_flight, self._queue = [], deque()

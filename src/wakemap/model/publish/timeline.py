"""A stream's time: its books, laid side by side."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import lulls, marks, pauses
from wakemap.model.publish.body import MAX_TIME_S
from wakemap.model.publish.book import Book, laid
from wakemap.model.publish.lulls import Lull
from wakemap.model.publish.runs import Run
from wakemap.model.publish.watched import LISTED_OUTAGES, Watched
from wakemap.model.settings.present import GAP_S


class Leap(msgspec.Struct, array_like=True):
    """A gap that a run left when it began ahead."""

    from_t: int
    to_t: int
    on_time: bool
    """Whether it landed on the fleet's time."""

    @property
    def length_s(self) -> int:
        return self.to_t - self.from_t


class Timeline(msgspec.Struct):
    runs: list[Run] = []
    """The last batch's is last."""
    closed: Book = msgspec.field(default_factory=Book)
    """Of the runs that are no longer kept, and of absorbed bodies."""
    watched: Watched = msgspec.field(default_factory=Watched)
    """That of all books."""
    leaps: list[Leap] = []
    lag_s: int = 0
    """By how much the stream's time lags the fleet's, while it is live."""
    sample: list[int] = []
    """See `marks`."""
    longest: list[Lull] = []

    @property
    def now(self) -> int:
        return self.watched.now

    @property
    def since_t(self) -> int:
        """When it would have begun, had it watched without a break."""
        return min(max(self.now - self.watched.seconds + 1, 0), MAX_TIME_S)

    @property
    def books(self) -> list[Book]:
        return [b for b in (self.closed, *(run.book for run in self.runs)) if b.watched.spans]

    @property
    def front(self) -> Book:
        """The book that holds the stream's time."""
        return max(self.books, key=lambda book: book.end_t, default=self.closed)

    @property
    def memory_s(self) -> Floats:
        return self.front.memory_s

    def current(self, but: Run | None = None) -> list[Run]:
        """The runs that have come as far as the stream's time, the latest first."""
        near = [r for r in self.runs if r is not but and r.end_t >= self.now - 2 * r.slack_s]
        return sorted(near, key=lambda run: -run.end_t)

    def is_abreast(self, run: Run) -> bool:
        """Whether it is live, and so not past, though it may lie a little behind."""
        wait_s = max(run.slack_s, run.paces[0].step_s * run.is_second)
        return abs(self.now - run.live_t) <= 2 * wait_s

    def vessels(self, ids: Ints) -> Floats:
        """(n, 2): those of some components that are present now and recently."""
        found, memory_s = np.zeros((len(ids), 2)), self.memory_s
        abreast = [run.book for run in self.runs if self.is_abreast(run)]
        for book in self.books:
            late = any(book is each for each in abreast)
            watched = self.watched.until(book.end_t) if late else self.watched
            found += book.vessels(ids, watched, memory_s)
        return found

    def seen(self, ids: Ints) -> Floats:
        """As in `pauses`."""
        seen = [book.seen[ids] + book.offset_s for book in self.books] or [pauses.never(len(ids))]
        return pauses.of_all(seen, self.watched) if len(seen) > 1 else seen[0]

    def note(self, ids: Ints, ages_s: Floats) -> None:
        """Gives components lives that began and ended so long ago, and no others."""
        if len(ids) and (books := self.books):
            for book in books:
                book.seen[ids] = np.nan
            t = self.watched.before(self.now, ages_s).clip(max=books[-1].end_t)
            books[-1].seen[ids, 0] = t - books[-1].offset_s

    def mark(self, after_t: int, until_t: int) -> None:
        """Samples what it has watched between two times."""
        if (after_t + self.lag_s) // GAP_S < (until_t + self.lag_s) // GAP_S:
            spans = [(max(a, after_t), b, gap) for a, b, gap in self.watched.until(until_t).spans]
            self.sample = marks.least(self.sample, marks.within(spans, self.lag_s))

    def note_lulls(self, book: Book, t: Floats, new: list[Lull]) -> None:
        """Of a batch with these times and lulls on a book's clock, before `watched` has it."""
        if new or self.longest:
            new = [lull._replace(start_t=lull.start_t + book.offset_s) for lull in new]
            kept = [lull for lull in self.longest if not lull.holds(t + book.offset_s)]
            new = [lull for lull in new if not self.watched.holds(lull.start_t + GAP_S)]
            self.longest = lulls.longest(kept + new)

    def tag(self) -> bytes:
        """Its lulls, and the marks of the time before the outages that a body lists."""
        unlisted = self.watched.spans[:-LISTED_OUTAGES]
        earlier = marks.encode(self.sample, unlisted[-1][1] + self.lag_s) if unlisted else b""
        return lulls.tagged(self.longest, earlier)

    def absorb(self, book: Book, lag_s: int, records: NDArray[np.void]) -> float:
        """Of a body with these components. Returns by how much the present has moved on."""
        earlier, stated = marks.of(records), lulls.of(records)[1].tolist()
        self.longest = lulls.longest([*self.longest, *map(Lull._make, stated)])
        was_t, listed = self.now, book.spans[bool(earlier) :]
        self.sample = marks.least(self.sample, earlier, marks.within(listed, lag_s))
        self.closed.close(book)
        self.watched, self.lag_s = laid(self.books), self.lag_s if was_t >= book.end_t else lag_s
        return float(self.watched.since(was_t))

"""A *book* holds what some rows say of time, on their own clock.

It is laid on the stream's time by its offset alone. So it may be moved at any moment, and the
result is as if its rows had always been dated so.
"""

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.learn.moments import Ints, starts
from wakemap.model.publish import pauses
from wakemap.model.publish.body import MAX_COMPONENTS
from wakemap.model.publish.watched import Span, Watched
from wakemap.model.settings import present as settings


class Book(msgspec.Struct):
    offset_s: int = 0
    watched: Watched = msgspec.field(default_factory=Watched)
    weight_s: float = 0.0
    """The vessel time that was measured on this clock."""
    memory_s: Floats = msgspec.field(
        default_factory=lambda: np.array([settings.NOW_S, settings.RECENT_S])
    )
    spans_s: Floats = msgspec.field(default_factory=lambda: np.zeros(2))
    """The time that it has watched, faded as now and as recently."""
    fading: Floats = msgspec.field(default_factory=lambda: np.zeros((MAX_COMPONENTS, 2)))
    """By id: the vessel time, faded alike."""
    seen: Floats = msgspec.field(default_factory=lambda: pauses.never(MAX_COMPONENTS))
    """By id, as in `pauses`."""

    @property
    def start_t(self) -> int:
        """On the stream's time, as the next two."""
        return self.watched.spans[0][0] + self.offset_s

    @property
    def end_t(self) -> int:
        return self.watched.now + self.offset_s

    @property
    def spans(self) -> list[Span]:
        return [(a + self.offset_s, b + self.offset_s, gap) for a, b, gap in self.watched.spans]

    def vessels(self, ids: Ints, watched: Watched, memory_s: Floats) -> Floats:
        """(n, 2): what it adds to those present now and recently, by its share of `watched`. The
        shares of several add up only if they have one memory."""
        share = watched.faded(self.spans, memory_s) / watched.faded_all(memory_s)
        return self.fading[ids] * (share / self.spans_s.clip(1))

    def watch(self, spans: list[Span], fast_memory_s: float) -> None:
        """Fades by the time that these add."""
        was = Watched(self.watched.spans)
        self.watched.join(spans)
        if self.watched.now > was.now:
            self.memory_s[0] = fast_memory_s
        left = np.exp(-self.watched.since(was.now) / self.memory_s)
        added_s = self.watched.faded_all(self.memory_s) - was.faded_all(self.memory_s) * left
        self.spans_s = self.spans_s * left + added_s
        self.fading *= left

    def observe(
        self, ids: Ints, t: Floats, firm: NDArray[np.bool_], seconds: Floats, step_s: float
    ) -> None:
        """Adds the rows of a batch that stands for `step_s`. Only `firm` dates begin a life."""
        order = np.lexsort((t, ids))
        ids, t, firm, seconds = ids[order], t[order], firm[order], seconds[order]
        own = ids[firsts := starts(ids)]
        # A row stands for the time before it. That matters where all vessels report at once.
        apart_s = min(step_s / len(set(t.tolist())), float(seconds.mean()))
        faded = np.exp(-(self.watched.since(t).clip(0)[:, None] + apart_s / 2) / self.memory_s)
        self.fading[own] += np.add.reduceat(seconds[:, None] * faded, firsts)
        self.weight_s += float(seconds.sum())

        dates = np.where(firm, t, np.nan)
        first_t, last_t = np.fmin.reduceat(dates, firsts), np.fmax.reduceat(dates, firsts)
        was_first_t, was_last_t = self.seen[own, 0].T
        unusual = np.fmax(np.fmax(last_t - was_last_t, was_last_t - first_t), last_t - first_t)
        for key in own[unusual > settings.GAP_S].tolist():
            times = dates[ids == key][:, None, None, None].repeat(2, axis=-1)
            self.seen[key] = pauses.of_all([self.seen[key, None], *times], self.watched)[0]
        if (
            t.max() >= self.watched.now
        ):  # The codec expects whatever a batch has seen to have its time.
            last_t[last_t >= self.watched.now - settings.EPISODE_S] = self.watched.now
        self.seen[own, 0] = np.transpose(
            [np.fmin(was_first_t, first_t), np.fmax(was_last_t, last_t)]
        )

    def merge(self, source: int, target: int) -> None:
        self.fading[target] += self.fading[source]
        self.seen[target] = pauses.of_all([*self.seen[[source, target], None]], self.watched)[0]
        self.forget(source)

    def forget(self, ids: Ints | int) -> None:
        self.fading[ids], self.seen[ids] = 0, np.nan

    def close(self, other: "Book") -> None:
        """Takes in another for good, where it lies. This one must have no offset."""
        books = [book for book in (self, other) if book.watched.spans]
        if not other.watched.spans:
            return
        watched, ids = laid(books), np.arange(MAX_COMPONENTS)
        self.memory_s = max(books, key=lambda book: book.end_t).memory_s.copy()
        vessels = sum(book.vessels(ids, watched, self.memory_s) for book in books)
        self.watched, self.spans_s = watched, watched.faded_all(self.memory_s)
        self.fading = vessels * self.spans_s
        self.seen = pauses.of_all([self.seen, other.seen + other.offset_s], watched)
        self.weight_s += other.weight_s * (abs(other.offset_s) <= settings.GAP_S)

    def redate(self, after_t: float, by_s: int) -> None:
        """Moves back all from a time on."""
        self.watched.redate(after_t, by_s)
        self.seen -= by_s * (self.seen >= after_t)
        self.seen.sort(axis=-1)


def laid(books: list[Book]) -> Watched:
    """The time that any of them has watched."""
    watched = Watched()
    watched.join([span for book in books for span in book.spans])
    return watched

"""How each component's traffic stands now and has stood recently, beside its long run.

Cells never fade. Instead a body has a few small integers for each component:

    now           3 sqrt(vessels present), over the last NOW_S or NOW_REPORTS
    usual         8 log2(vessels present over the stream's watch / LEAST_VESSELS), rounded down
    recent        4 log2(vessels present over the last RECENT_S / those over its watch)
    now_speed     log(speed now / its cells' speed), in SPEED_STEPS
    recent_speed  the same over the last RECENT_S
    drift         the deviation of that logarithm over the stream's watch, in DRIFT_STEP
    silence       2 log2(1 + the longest silence after which it came back / SILENCE_S)

Above its six bits, a fine body's `drift` also holds the eighths that rounding took off `now` and
`recent`, each as three signed bits.
"""

from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import pauses, rounding
from wakemap.model.publish.body import FIELDS, MAX_COMPONENTS, PULSE, REST, STRAY
from wakemap.model.publish.book import Book
from wakemap.model.publish.clock import Tick
from wakemap.model.publish.leaves import EMPTY_SECONDS
from wakemap.model.publish.timeline import Timeline
from wakemap.model.publish.watched import WATCH, Watched
from wakemap.model.settings import present as settings

LEAST_VESSELS = 2.0**-32
SPEED_STEPS = {"now_speed": 0.02, "recent_speed": 0.005}
DRIFT_STEP = 0.03
SILENCE_S = 300
_DRIFTS = 64
_LIMITS = np.transpose([FIELDS[name] for name in PULSE])


def vessels(records: NDArray[np.void]) -> tuple[Floats, Floats, Floats]:
    """Those present now, recently and usually."""
    usual = LEAST_VESSELS * rounding.power(records["usual"], 8)
    now, recent = ((records["drift"] // (_DRIFTS * place) + 4) % 8 - 4 for place in (1, 8))
    recent = usual * rounding.power(8 * records["recent"] + recent, 32) * (records["recent"] > -32)
    return (records["now"] + now / 8) ** 2 / 9, recent, usual


def drift_steps(records: NDArray[np.void]) -> Ints:
    steps: Ints = records["drift"] % _DRIFTS
    return steps


def speeds(records: NDArray[np.void]) -> Floats:
    """(n, 2): the logarithm of the speed now and recently, over that of the cells."""
    return np.column_stack([records[name] * step for name, step in SPEED_STEPS.items()])


def silence_s(records: NDArray[np.void]) -> Floats:
    return SILENCE_S * (rounding.power(records["silence"], 2) - 1)


def patience_s(longest_s: Floats, life_s: Any, passes: Any, most_s: float = np.inf) -> Floats:
    """The one rule for silence: traffic is dormant after this much of it, in watched water.

    That is twice its longest. One that has outlasted an episode with few passes may be a ferry's
    first run, and gets many lives more, up to `most_s`.
    """
    wait_s = np.clip((life_s - settings.EPISODE_S) * settings.RUN_PAUSE, 0, most_s)
    young = passes < settings.RUN_PASSES
    return np.maximum(2 * longest_s + wait_s * young, settings.LEAST_SILENCE_S)


class Pulses(msgspec.Struct):
    """What depends on dates is in the line's books."""

    seconds: Floats = msgspec.field(default_factory=lambda: np.zeros(MAX_COMPONENTS))
    """The vessel time by id."""
    drift: Floats = msgspec.field(default_factory=lambda: np.zeros(MAX_COMPONENTS))
    """That times the squared drift."""
    moving: Floats = msgspec.field(default_factory=lambda: np.zeros((0, 2)))
    """For each book, how much of the vessel time that was last taken out was now and recent."""

    def absorb(self, records: NDArray[np.void], seconds: Floats, homes: Ints, its: Watched) -> Book:
        """Adds a body's components, each with its `seconds`, to their `homes`. Returns its book."""
        book, held = Book(watched=its, weight_s=float(seconds.sum())), seconds > 0
        records, seconds, homes = records[held], seconds[held], homes[held]
        np.add.at(self.seconds, homes, seconds)
        np.add.at(self.drift, homes, seconds * (drift_steps(records) * DRIFT_STEP) ** 2)
        book.spans_s = its.faded_all(book.memory_s)
        np.add.at(book.fading, homes, np.column_stack(vessels(records)[:2]) * book.spans_s)
        # A body does not say when its longest silence was.
        first_t, last_t = records["first_t"], records["last_t"]
        paused_t = its.before(last_t, silence_s(records)).clip(first_t)
        seen = np.column_stack([first_t, last_t, paused_t, last_t]).reshape(-1, 1, 2, 2)
        for home, own in zip(homes.tolist(), seen, strict=True):
            book.seen[home] = pauses.of_all([book.seen[home, None], own], its)[0]
        return book

    def fading(self, ids: Ints, line: Timeline) -> Floats:
        """(n, 2): the shares of their vessel time that count as now and as recent."""
        faded_s = line.vessels(ids) * line.watched.faded_all(line.memory_s)
        return faded_s / np.maximum(self.seconds[ids, None], 1e-9)

    def patience_s(self, passes: Ints, line: Timeline) -> Floats:
        """By id. Strays are no flow, and have no history."""
        history_s, ids = np.zeros((2, len(passes))), np.flatnonzero(self.seconds > 0)
        history_s[:, ids] = self._history(ids, line.seen(ids), line.watched)
        history_s[:, STRAY] = 0
        return patience_s(history_s[1], history_s[0], passes)

    def observe(self, ids: Ints, tick: Tick, seconds: Floats, line: Timeline) -> None:
        """Adds new rows to their components."""
        added_s = np.bincount(ids, seconds, MAX_COMPONENTS)
        self.remove(np.flatnonzero((added_s > 0) & (self.seconds <= 0)), line)
        self.seconds += added_s
        tick.book.observe(ids, tick.t, tick.firm, seconds, tick.step_s)

    def move(self, seconds: Floats, age_s: float, line: Timeline) -> None:
        """Takes earlier vessel time out, by id, and then puts it in: as recent as it was."""
        ids, books = seconds.nonzero()[0], line.books
        born, shares = ids[self.seconds[ids] <= 0], self.moving[:, None]
        self.remove(born, line)
        if seconds.sum() < 0:
            shares = np.array([book.fading[ids] for book in books])
            shares /= np.maximum(self.seconds[ids, None], 1e-9)
            self.moving = seconds[ids] @ shares / seconds.sum()
        for book, its in zip(books, shares, strict=False):
            book.fading[ids] = (book.fading[ids] + seconds[ids, None] * its).clip(0)
        self.seconds[ids] = (self.seconds[ids] + seconds[ids]).clip(0)
        # The join trusts young pieces less, and such a one is as old as its rows. But no older
        # than the book that takes its dates, which may yet be moved.
        most_s = min([settings.THIN_S, *(book.watched.seconds - 1 for book in books[1:][-1:])])
        line.note(born, age_s + np.outer(seconds[born].clip(0, most_s), [1, 0]))

    def backdate(self, age_s: Floats, born: Ints, line: Timeline) -> None:
        """A component that began with earlier rows was not seen later than those, by id."""
        last_t = line.seen(born)[:, 0, 1]
        born = born[age_s[born] > line.watched.since(last_t) + settings.EPISODE_S]
        line.note(born, np.outer(age_s[born], [1, 1]))

    def merge(self, source: int, target: int, line: Timeline) -> None:
        if self.seconds[source] > 0:
            self.remove(np.flatnonzero(self.seconds[[target]] <= 0) + target, line)
            self.seconds[target] += self.seconds[source]
            self.drift[target] += self.drift[source]
            for book in line.books:
                book.merge(source, target)
        self.remove(np.array([source]), line)

    def remove(self, ids: Ints, line: Timeline) -> None:
        if len(ids):
            self.seconds[ids] = self.drift[ids] = 0
            for book in line.books:
                book.forget(ids)

    def _history(self, ids: Ints, seen: Floats, watched: Watched) -> tuple[Floats, Floats]:
        """For how long each has been seen, and its longest silence."""
        since_s = watched.since(seen[:, 0])
        life_s = np.fmax(since_s[:, 0] - since_s[:, 1], 0)
        busy = np.minimum(self.seconds[ids] / (life_s + 1), 1)
        return life_s, pauses.lengths_s(seen[:, 1:], seen[:, 0, 1], busy, watched).max(axis=1)

    def fill(
        self, records: NDArray[np.void], speed: Floats, new_s: Floats, live: bool, line: Timeline
    ) -> None:
        """Rounds into the records. `speed` (n, 2) is as in `speeds`. `new_s` is this batch's, which
        is `live` if it holds only the last moments."""
        ids, watched = records["id"], line.watched
        # The noise of the one pulse is nearly independent of the other's, so it drops out.
        self.drift[ids] += new_s * speed[:, 0] * speed[:, 1]
        seconds, (now, recent) = np.maximum(self.seconds[ids], 1e-9), line.vessels(ids).T
        usual = np.rint(8 * np.log2(seconds / max(watched.seconds, 1) / LEAST_VESSELS) - 0.5)
        usual = usual.clip(*FIELDS["usual"])
        pulse = np.transpose(
            [
                np.maximum(3 * np.sqrt(now), (new_s > 0) & live),
                usual,
                4 * np.log2(np.maximum(recent / LEAST_VESSELS, 1e-9)) - usual / 2,
                speed[:, 0] / SPEED_STEPS["now_speed"] * (now > 0.02),
                speed[:, 1] / SPEED_STEPS["recent_speed"],
                np.sqrt(np.maximum(self.drift[ids], 0) / seconds) / DRIFT_STEP - 0.5,
            ]
        ).clip(*_LIMITS)
        pulse[:, -1] = pulse[:, -1].clip(0, _DRIFTS - 1)
        unused = (seconds < EMPTY_SECONDS) | (rest := ids == REST)
        pulse[unused, 1:] = 0
        rounded = np.rint(pulse)
        eighths = np.rint(8 * (pulse - rounded)[:, [0, 2]]).clip(-4, 3) % 8
        rounded[:, -1] += _DRIFTS * (eighths @ [1, 8])
        for name, column in zip(PULSE, rounded.T, strict=True):
            records[name] = column
        seen = line.seen(ids)
        longest_s = self._history(ids, seen, watched)[1] * ~unused
        records["silence"] = np.rint(2 * np.log2(1 + longest_s / SILENCE_S)).clip(
            *FIELDS["silence"]
        )
        first_t, last_t = np.where(unused[:, None], (line.since_t, line.now), seen[:, 0]).T
        last_t = np.fmin(last_t, line.now).clip(0)
        records["first_t"], records["last_t"] = np.fmin(first_t, last_t).clip(0), last_t
        records[WATCH][rest] = watched.told(line.lag_s)
        for key, tag in (REST, watched.outages()), (STRAY, line.tag()):
            records[["tag_bytes", "tag"]][ids == key] = len(tag), tag

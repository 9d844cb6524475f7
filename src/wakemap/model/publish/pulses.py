"""How each component's traffic stands now and has stood recently, beside its long run.

Cells never fade. Instead a body has a few small integers for each component:

    now           3 sqrt(vessels present), over the last NOW_S or NOW_REPORTS
    usual         8 log2(vessels present over the stream's watch / LEAST_VESSELS), rounded down
    recent        4 log2(vessels present over the last RECENT_S / those over its watch)
    now_speed     log(speed now / its cells' speed), in SPEED_STEPS
    recent_speed  the same over the last RECENT_S
    drift         the deviation of that logarithm over the stream's watch, in DRIFT_STEP
    silence       2 log2(1 + the longest silence after which it came back / SILENCE_S)
"""

from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.learn.moments import Ints, starts
from wakemap.model.publish import pauses, rounding
from wakemap.model.publish.body import FIELDS, MAX_COMPONENTS, PULSE, REST, STRAY
from wakemap.model.publish.clock import Clock, Tick
from wakemap.model.publish.leaves import EMPTY_SECONDS
from wakemap.model.publish.watched import WATCH, Watched
from wakemap.model.settings import present as settings

LEAST_VESSELS = 2.0**-32
SPEED_STEPS = {"now_speed": 0.02, "recent_speed": 0.005}
DRIFT_STEP = 0.03
SILENCE_S = 300

# A component's columns: its vessel time in all, now and recently; the part of those two from before
# the last outage; its vessel time times the squared drift; its first and last time. The first is
# infinite while no row has had a date of its own.
_SECONDS, _FADING, _BEFORE, _DRIFT, _FIRST_T, _LAST_T = 0, slice(1, 3), slice(3, 5), 5, 6, 7
_LIMITS = np.transpose([FIELDS[name] for name in PULSE])


def vessels(records: NDArray[np.void]) -> tuple[Floats, Floats, Floats]:
    """Those present now, recently and usually."""
    usual = LEAST_VESSELS * rounding.power(records["usual"], 8)
    recent = usual * rounding.power(records["recent"], 4) * (records["recent"] > -32)
    return records["now"] ** 2 / 9, recent, usual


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
    table: Floats = msgspec.field(default_factory=lambda: np.zeros((MAX_COMPONENTS, 8)))
    """By id, as the next."""
    paused: Floats = msgspec.field(
        default_factory=lambda: np.zeros((MAX_COMPONENTS, pauses.MAX_PAUSES, 2))
    )
    memory_s: Floats = msgspec.field(
        default_factory=lambda: np.array([settings.NOW_S, settings.RECENT_S])
    )
    spans_s: Floats = msgspec.field(default_factory=lambda: np.zeros(2))
    """The time for which the stream has watched, faded as now and as recently."""
    moving: Floats = msgspec.field(default_factory=lambda: np.zeros(2))
    """`fading` of the vessel time that was last taken out of its components."""

    def absorb(
        self, records: NDArray[np.void], seconds: Floats, homes: Ints, its: Watched, own: Watched
    ) -> None:
        """Adds a body's components, each with its `seconds`, to their `homes`."""
        left = np.exp(-own.since(its.now) / self.memory_s)
        spans_s = -self.memory_s * np.expm1(-its.seconds / self.memory_s) * left
        fading = np.column_stack(vessels(records)[:2]) * spans_s
        before = fading * (len(own.spans) > 1 and its.now <= own.spans[-1][0])
        drift, last_t = seconds * (records["drift"] * DRIFT_STEP) ** 2, records["last_t"]
        rows = np.column_stack([seconds, fading, before, drift, records["first_t"], last_t])
        # A body does not say when its longest silence was.
        paused = np.zeros((len(rows), pauses.MAX_PAUSES, 2))
        paused[:, 0] = np.column_stack([its.before(last_t, silence_s(records)), last_t])
        for row, its_pauses, home in zip(rows, paused, homes.tolist(), strict=True):
            self._add(home, row, its_pauses, own)

    def fading(self, ids: Ints) -> Floats:
        """(n, 2): the shares of their vessel time that count as now and as recent."""
        return self.table[ids, _FADING] / np.maximum(self.table[ids, _SECONDS, None], 1e-9)

    def patience_s(self, passes: Ints, watched: Watched) -> Floats:
        """By id. Strays are no flow, and have no history."""
        ids = np.arange(len(passes))
        life_s, longest_s = self._history(ids, watched)
        return patience_s(longest_s * (ids != STRAY), life_s * (ids != STRAY), passes)

    def follow(self, was: Watched, watched: Watched, at_t: int) -> Floats:
        """Fades by the time that is newly watched, up to `at_t`. Returns what is left of the
        latest rows, as now and as recently."""
        ends_t = np.array([was.spans[-2][1] if len(was.spans) > 1 else was.now, was.now])
        since_s = watched.since(ends_t) - was.since(ends_t)
        older, left = np.exp(-since_s[:, None] / self.memory_s)
        earlier_s = watched.seconds - was.seconds - since_s[0]
        earlier = -np.expm1(-earlier_s / self.memory_s) * np.exp(
            -watched.since(at_t) / self.memory_s
        )
        self.spans_s = self.spans_s * older + self.memory_s * (1 - older + earlier)
        fading, before = self.table[:, _FADING], self.table[:, _BEFORE]
        fading[:] = (fading - before).clip(0) * left + before * older
        if was.spans and watched.spans[-1][0] > was.now:
            before[:] = fading
        else:
            before *= older * (watched.spans[-1][0] > ends_t[0] if was.spans else 0)
        return left

    def observe(self, ids: Ints, tick: Tick, seconds: Floats, watched: Watched) -> None:
        """Adds new rows to their components."""
        order, table = np.lexsort((tick.t, ids)), self.table
        ids, t, age_s, firm = ids[order], tick.t[order], tick.age_s[order], tick.firm[order]
        own = ids[firsts := starts(ids)]
        born = own[table[own, _SECONDS] <= 0]
        table[born, _FIRST_T:], self.paused[born] = (np.inf, t[0]), 0
        # A row stands for the time before it. That matters where all vessels report at once.
        apart_s = min((tick.at_t - tick.before_t) / len(set(t.tolist())), float(seconds.mean()))
        faded = np.exp(-(age_s[:, None] + apart_s / 2) / self.memory_s)
        weights = np.column_stack(
            [np.ones(len(t)), faded, faded * (t < watched.spans[-1][0])[:, None]]
        )
        table[own, :_DRIFT] += np.add.reduceat(seconds[order, None] * weights, firsts)

        first_t = np.minimum.reduceat(np.where(firm, t, np.inf), firsts)
        last_t, (was_first_t, was_last_t) = np.maximum.reduceat(t, firsts), table[own, _FIRST_T:].T
        dated, known = was_first_t < np.inf, np.logical_or.reduceat(age_s < np.inf, firsts)
        unusual = np.where(dated, np.maximum(last_t - was_last_t, was_last_t - first_t), 0)
        unusual = np.maximum(unusual, last_t - first_t) > settings.GAP_S
        for k in np.flatnonzero(unusual & (first_t < np.inf)).tolist():
            times = t[(ids == own[k]) & firm]
            life = table[own[k], _FIRST_T:] if dated[k] else times[[0, 0]]
            both = [self.paused[own[k]], pauses.between(times)]
            self.paused[own[k]] = pauses.of_both(np.array([life, times[[0, -1]]]), both, watched)
        if tick.before_t < tick.at_t == watched.now:
            # The codec expects whatever a batch has seen to have its time.
            last_t[last_t >= tick.at_t - settings.EPISODE_S] = tick.at_t
        table[own, _FIRST_T] = np.minimum(was_first_t, first_t)
        table[own, _LAST_T] = np.where(dated, np.maximum(was_last_t, last_t * known), last_t)

    def move(self, seconds: Floats, at_t: int, watched: Watched) -> None:
        """Takes earlier vessel time out, by id, and then puts it in: as recent as it was."""
        ids = seconds.nonzero()[0]
        born, shares = ids[self.table[ids, _SECONDS] <= 0], self.moving
        if seconds.sum() < 0:
            shares = self.fading(ids)
            self.moving = seconds[ids] @ shares / seconds.sum()
        self.table[born, _LAST_T], self.paused[born] = at_t, 0
        # The join trusts young pieces less, and such a one is as old as its rows.
        self.table[born, _FIRST_T] = watched.before(at_t, seconds[born].clip(0, 60))
        self.table[ids, _FADING] += seconds[ids, None] * shares
        self.table[ids, _SECONDS] += seconds[ids]
        self.table[ids, :_DRIFT] = self.table[ids, :_DRIFT].clip(0)
        self.table[ids, _BEFORE] = np.minimum(self.table[ids, _BEFORE], self.table[ids, _FADING])

    def backdate(self, seen_t: Floats) -> None:
        """A component that began with earlier rows was not seen later than those, by id."""
        late = (seen_t > 0) & (seen_t < self.table[:, _LAST_T] - settings.EPISODE_S)
        self.table[late, _LAST_T] = seen_t[late]
        self.table[late, _FIRST_T] = np.minimum(self.table[late, _FIRST_T], seen_t[late])

    def redate(self, after_t: float, by_s: int) -> None:
        for t in self.table[:, _FIRST_T:], self.paused:
            t -= by_s * (t >= after_t)

    def merge(self, source: int, target: int, watched: Watched) -> None:
        self._add(target, self.table[source], self.paused[source], watched)
        self.table[source] = 0

    def _add(self, home: int, row: Floats, paused: Floats, watched: Watched) -> None:
        kept = self.table[home]
        if row[_SECONDS] > 0 >= kept[_SECONDS]:
            kept[:], self.paused[home] = row, paused
        elif row[_SECONDS] > 0:
            lives = np.array([kept[_FIRST_T:], row[_FIRST_T:]])
            lives[:, 0] = lives.min(axis=1)
            self.paused[home] = pauses.of_both(lives, [self.paused[home], paused], watched)
            kept[_FIRST_T:] = min(kept[_FIRST_T], row[_FIRST_T]), lives[:, 1].max()
            kept[:_FIRST_T] += row[:_FIRST_T]

    def _history(self, ids: Ints, watched: Watched) -> tuple[Floats, Floats]:
        """For how long each has been seen, and its longest silence."""
        own, since_s = self.table[ids], watched.since(self.table[ids, _FIRST_T:])
        life_s = (since_s[:, 0] - since_s[:, 1]).clip(0)
        busy = np.minimum(own[:, _SECONDS] / (life_s + 1), 1)
        lengths_s = pauses.lengths_s(self.paused[ids], own[:, _LAST_T], busy, watched)
        return life_s, lengths_s.max(axis=1)

    def fill(
        self, records: NDArray[np.void], speed: Floats, new_s: Floats, live: bool, clock: Clock
    ) -> None:
        """Rounds into the records. `speed` (n, 2) is as in `speeds`. `new_s` is this batch's, which
        is `live` if it holds only the last moments."""
        watched = clock.watched
        # The noise of the one pulse is nearly independent of the other's, so it drops out.
        self.table[records["id"], _DRIFT] += new_s * speed[:, 0] * speed[:, 1]
        own, rest = self.table[records["id"]], records["id"] == REST
        seconds = np.maximum(own[:, _SECONDS], 1e-9)
        now, recent = (own[:, _FADING] / self.spans_s.clip(1)).T
        usual = seconds / max(watched.seconds, 1)
        pulse = [
            np.maximum(3 * np.sqrt(now), (new_s > 0) & live),
            8 * np.log2(usual / LEAST_VESSELS) - 0.5,
            4 * np.log2(np.maximum(recent / usual, 1e-9)),
            speed[:, 0] / SPEED_STEPS["now_speed"] * (now > 0.02),
            speed[:, 1] / SPEED_STEPS["recent_speed"],
            np.sqrt(np.maximum(own[:, _DRIFT], 0) / seconds) / DRIFT_STEP - 0.5,
        ]
        rounded = np.rint(np.transpose(pulse).clip(*_LIMITS))
        unused = (own[:, _SECONDS] < EMPTY_SECONDS) | rest
        rounded[unused, 1:], own[unused, _FIRST_T:] = 0, (clock.since_t, clock.now)
        for name, column in zip(PULSE, rounded.T, strict=True):
            records[name] = column
        last_t = own[:, _LAST_T].clip(0, max(clock.now, 0))
        records["first_t"], records["last_t"] = own[:, _FIRST_T].clip(0, last_t), last_t
        longest_s = self._history(records["id"], watched)[1] * ~unused
        records["silence"] = np.rint(2 * np.log2(1 + longest_s / SILENCE_S))
        records[WATCH][rest] = watched.told(clock.lag_s)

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
from wakemap.model.publish import rounding
from wakemap.model.publish.body import FIELDS, MAX_COMPONENTS, PULSE, REST, STRAY
from wakemap.model.publish.clock import WATCH, Clock
from wakemap.model.publish.leaves import EMPTY_SECONDS
from wakemap.model.settings import present as settings

LEAST_VESSELS = 2.0**-32
SPEED_STEPS = {"now_speed": 0.02, "recent_speed": 0.005}
DRIFT_STEP = 0.03
SILENCE_S = 300

# A component's columns: its vessel time in all, now and recently; that times the squared drift; its
# first and last time; the last moved along with outages; its longest silence.
_SECONDS, _FADING, _DRIFT, _FIRST_T, _LAST_T, _SEEN_T, _SILENCE = 0, slice(1, 3), 3, 4, 5, 6, 7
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


def longest_s(longest: Floats, silent_s: Floats, busy_s: Any) -> Floats:
    """The longest silence of what is seen again, and has had traffic for `busy_s` more."""
    return np.maximum(longest - busy_s / settings.FORGETTING, silent_s).clip(0)


def _merge(gone: Floats, kept: Floats) -> None:
    if gone[_SECONDS] > 0 >= kept[_SECONDS]:
        kept[:] = gone
    elif gone[_SECONDS] > 0:
        # One may begin where the other left off, as when a ferry runs again.
        early, late = sorted((gone, kept), key=lambda row: row[_SEEN_T])
        between_s = late[_FIRST_T:_SILENCE].min() - early[_SEEN_T]
        kept[_SILENCE] = max(max(gone, kept, key=lambda row: row[_SECONDS])[_SILENCE], between_s)
        kept[_FIRST_T] = min(kept[_FIRST_T], gone[_FIRST_T])
        kept[_LAST_T:_SILENCE] = np.maximum(kept, gone)[_LAST_T:_SILENCE]
        kept[:_FIRST_T] += gone[:_FIRST_T]
    gone[:] = 0


class Pulses(msgspec.Struct):
    table: Floats = msgspec.field(default_factory=lambda: np.zeros((MAX_COMPONENTS, 8)))
    """By id."""
    memory_s: Floats = msgspec.field(
        default_factory=lambda: np.array([settings.NOW_S, settings.RECENT_S])
    )
    spans_s: Floats = msgspec.field(default_factory=lambda: np.zeros(2))
    """The time for which the stream has watched, faded as now and as recently."""
    moving: Floats = msgspec.field(default_factory=lambda: np.zeros(2))
    """`fading` of the vessel time that was last taken out of its components."""

    def absorb(
        self, records: NDArray[np.void], seconds: Floats, homes: Ints, its: Clock, clock: Clock
    ) -> None:
        """Adds a body's components, each with its `seconds`, to their `homes`."""
        left = np.exp((clock.shifted(its.now) - clock.now) / self.memory_s)
        spans_s = -self.memory_s * np.expm1(-its.watched_s / self.memory_s) * left
        fading = np.column_stack(vessels(records)[:2]) * spans_s
        drift = seconds * (records["drift"] * DRIFT_STEP) ** 2
        times = records["first_t"], records["last_t"], clock.shifted(records["last_t"])
        rows = np.column_stack([seconds, fading, drift, *times, silence_s(records)])
        for row, home in zip(rows, homes.tolist(), strict=True):
            _merge(row, self.table[home])
        self.spans_s = np.minimum(self.spans_s + spans_s, self.memory_s)

    def fading(self, ids: Ints) -> Floats:
        """(n, 2): the shares of their vessel time that count as now and as recent."""
        return self.table[ids, _FADING] / np.maximum(self.table[ids, _SECONDS, None], 1e-9)

    def patience_s(self, passes: Ints) -> Floats:
        """By id. Strays are no flow, and have no history."""
        first_t, last_t, _, longest = self.table[:, _FIRST_T:].T * (np.arange(len(passes)) != STRAY)
        return patience_s(longest, last_t - first_t, passes)

    def date(self, t: Floats, seconds: Floats, others: tuple[int, int], clock: Clock) -> Floats:
        """Moves the clock on by a batch. Returns each row's time, age and seconds, as (3, n)."""

        def in_sight(times: Floats, at_t: float) -> Floats:
            left = np.exp(min(before_t - at_t, 0) / self.memory_s)
            faded = np.exp((times[times <= at_t, None] - at_t) / self.memory_s)
            seen_s = self.table[:, _FADING].sum(axis=0) * left + seconds[times <= at_t] @ faded
            return seen_s / (self.spans_s * left + self.memory_s * (1 - left)).clip(report_s)

        before_t, report_s = clock.now, float(seconds.mean())
        self.memory_s[0] = max(settings.NOW_S, settings.NOW_REPORTS * report_s)
        return np.array([*clock.tick(t, report_s, others, in_sight), seconds])

    def tick(self, clock: Clock) -> Floats:
        """Follows the clock. Returns what is left of now and of recently."""
        left = np.exp(-clock.elapsed_s / self.memory_s)
        self.table[:, _FADING] *= left
        self.table[:, _SEEN_T] += clock.skipped_s
        self.spans_s = self.spans_s * left + self.memory_s * (1 - left)
        return left

    def observe(self, ids: Ints, rows: Floats, clock: Clock) -> None:
        """Adds new rows, as `date` gave them, to their components."""
        order, table = np.lexsort((-rows[1], ids)), self.table
        ids, (t, age_s, seconds) = ids[order], rows[:, order]
        firsts = starts(ids)
        own, lasts, seen_t = ids[firsts], np.append(firsts[1:], len(ids)) - 1, clock.now - age_s
        born, before_t = table[own, _SECONDS] <= 0, np.roll(seen_t, 1)
        before_t[firsts] = np.where(born, clock.now, table[own, _SEEN_T])
        silent_s = np.maximum.reduceat(seen_t - before_t - seconds, firsts)
        weights = seconds[:, None] * np.exp(-age_s[:, None] / (np.inf, *self.memory_s))
        table[own, :_DRIFT] += (added := np.add.reduceat(weights, firsts))
        busy_s = added[:, 0].clip(0, clock.elapsed_s)
        table[own, _SILENCE] = longest_s(table[own, _SILENCE], silent_s, busy_s)
        # One that earlier rows have just begun may have begun sooner, unless the clock went back.
        young = born | (table[own, _FIRST_T] <= clock.now) & (t[firsts] < table[own, _FIRST_T])
        table[own[young], _FIRST_T] = t[firsts[young]]
        # The codec expects whatever a batch has seen to have its time, so only long ones differ.
        early = age_s[lasts] > settings.EPISODE_S
        table[own, _LAST_T:_SILENCE] = np.where(early, [t[lasts], seen_t[lasts]], clock.now).T

    def move(self, seconds: Floats, clock: Clock) -> None:
        """Takes earlier vessel time out, by id, and then puts it in: as recent as it was."""
        ids = seconds.nonzero()[0]
        born, shares = ids[self.table[ids, _SECONDS] <= 0], self.moving
        if seconds.sum() < 0:
            shares = self.fading(ids)
            self.moving = seconds[ids] @ shares / seconds.sum()
        self.table[born, _LAST_T:_SILENCE] = clock.now
        # The join trusts young pieces less, and such a one is as old as its rows.
        self.table[born, _FIRST_T] = (clock.now - seconds[born].clip(0, 60)).clip(clock.since)
        self.table[ids, _FADING] += seconds[ids, None] * shares
        self.table[ids, _SECONDS] += seconds[ids]
        self.table[ids, :_DRIFT] = self.table[ids, :_DRIFT].clip(0)

    def backdate(self, seen_t: Floats) -> None:
        """A component that began with earlier rows was not seen later than those, by id."""
        late = (seen_t > 0) & (seen_t < self.table[:, _SEEN_T])
        self.table[late, _SEEN_T] = seen_t[late]

    def merge(self, source: int, target: int) -> None:
        _merge(self.table[source], self.table[target])

    def fill(self, records: NDArray[np.void], speed: Floats, new_s: Floats, clock: Clock) -> None:
        """Rounds into the records. `speed` (n, 2) is as in `speeds`, and `new_s` this batch's."""
        # The noise of the one pulse is nearly independent of the other's, so it drops out.
        self.table[records["id"], _DRIFT] += new_s * speed[:, 0] * speed[:, 1]
        own, rest = self.table[records["id"]], records["id"] == REST
        seconds = np.maximum(own[:, _SECONDS], 1e-9)
        now, recent = (own[:, _FADING] / self.spans_s.clip(1)).T
        usual = seconds / clock.watched_s
        pulse = [
            np.maximum(3 * np.sqrt(now), (new_s > 0) & (clock.elapsed_s < settings.NOW_S)),
            8 * np.log2(usual / LEAST_VESSELS) - 0.5,
            4 * np.log2(np.maximum(recent / usual, 1e-9)),
            speed[:, 0] / SPEED_STEPS["now_speed"] * (now > 0.02),
            speed[:, 1] / SPEED_STEPS["recent_speed"],
            np.sqrt(np.maximum(own[:, _DRIFT], 0) / seconds) / DRIFT_STEP - 0.5,
        ]
        rounded = np.rint(np.transpose(pulse).clip(*_LIMITS))
        unused = (own[:, _SECONDS] < EMPTY_SECONDS) | rest
        rounded[unused, 1:], own[unused, _FIRST_T:] = 0, (clock.since, clock.now, clock.now, 0)
        for name, column in zip(PULSE, rounded.T, strict=True):
            records[name] = column
        last_t = own[:, _LAST_T:_SILENCE].min(axis=1).clip(0)
        records["first_t"], records["last_t"] = own[:, _FIRST_T].clip(0, last_t), last_t
        records["silence"] = np.rint(2 * np.log2(1 + own[:, _SILENCE] / SILENCE_S))
        records[WATCH][rest] = clock.told

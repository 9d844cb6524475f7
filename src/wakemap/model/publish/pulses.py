"""How each component's traffic stands now and has stood recently, beside its long run.

Cells never fade. Instead a body has a few small integers for each component:

    now           3 sqrt(vessels present), over the last NOW_S
    usual         8 log2(vessels present over the stream's life / LEAST_VESSELS), rounded down
    recent        4 log2(vessels present over the last RECENT_S / those over its life)
    now_speed     log(speed over the last NOW_S / its cells' speed), in SPEED_STEPS
    recent_speed  the same over the last RECENT_S
    drift         the deviation of that logarithm over the stream's life, in DRIFT_STEP
    silence       2 log2(1 + the longest silence after which it came back / SILENCE_S)
"""

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import rounding
from wakemap.model.publish.body import MAX_COMPONENTS, PULSE, REST
from wakemap.model.publish.clock import Clock
from wakemap.model.publish.leaves import EMPTY_SECONDS
from wakemap.model.publish.weights import MOST_S
from wakemap.model.settings import publish as settings

LEAST_VESSELS = 2.0**-32
SPEED_STEPS = {"now_speed": 0.02, "recent_speed": 0.005}
DRIFT_STEP = 0.03
SILENCE_S = 300
MEMORY_S = np.array([settings.NOW_S, settings.RECENT_S])

# A component's columns: its vessel time in all, now and recently; that times the squared drift.
_SECONDS, _FADING, _DRIFT, _FIRST_T, _LAST_T, _SILENCE = 0, slice(1, 3), 3, 4, 5, 6
_LEAST = np.array([0, 0, -32, -511, -511, 0])
_MOST = np.array([255, 511, 255, 511, 511, 63])
_FORGETTING = 30
"""So many seconds of traffic take one second off the longest silence."""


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


def patience_s(longest_s: Floats, arrivals: Floats | Ints, life_s: Floats | float = 0) -> Floats:
    """The silence that is far longer than history makes likely. Few arrivals say little, and if
    they are too far apart for one episode, they may be the first run of a timetable."""
    doubt_s = 40 * np.maximum(longest_s - settings.EPISODE_S, 0) / np.maximum(arrivals, 1)
    first_run = (arrivals < settings.RUN_VESSELS) & (life_s > 3 * settings.EPISODE_S)
    least_s = np.where(first_run, settings.FIRST_PAUSE_S, settings.LEAST_SILENCE_S)
    return np.maximum(least_s, 2 * longest_s + doubt_s)


def has_drained(now: Floats, recent: Floats) -> NDArray[np.bool_]:
    """Whether a stream with so many vessels in all has seen them leave. A sensor that fails does
    so with its usual number in sight. The root of a Poisson count has a deviation of a half."""
    return (4 * now < recent) & (2 * (np.sqrt(recent) - np.sqrt(now)) > settings.TRAFFIC_SIGMAS)


def longest_s(longest: Floats, last_t: Floats, clock: Clock) -> Floats:
    """The longest silence of what is seen again now. A pause of the whole stream is none."""
    paused = (last_t <= clock.paused_t) & (clock.paused_t < clock.before)
    silent = min(clock.before, clock.now) - last_t - clock.pause_s * paused
    faded = longest - min(clock.elapsed_s, MOST_S) / _FORGETTING
    return np.maximum(faded, silent.clip(0) * (silent <= settings.LONGEST_SILENCE_S))


def _merge(gone: Floats, kept: Floats) -> None:
    if gone[_SECONDS] > 0:
        between_s = gone[_FIRST_T] - kept[_LAST_T]  # As when a ferry runs again.
        kept[_FIRST_T] = min(kept[_FIRST_T], gone[_FIRST_T]) if kept[0] else gone[_FIRST_T]
        if gone[_SECONDS] > kept[_SECONDS]:
            kept[_SILENCE] = gone[_SILENCE]
        if kept[_SECONDS] > 0 and between_s <= settings.LONGEST_SILENCE_S:
            kept[_SILENCE] = max(kept[_SILENCE], between_s)
        kept[_LAST_T] = max(kept[_LAST_T], gone[_LAST_T])
        kept[:_FIRST_T] += gone[:_FIRST_T]
    gone[:] = 0


class Pulses(msgspec.Struct):
    table: Floats = msgspec.field(default_factory=lambda: np.zeros((MAX_COMPONENTS, 7)))
    """By id."""
    now_s: float = 1.0
    """The faded time for which the stream has watched."""

    def absorb(
        self, records: NDArray[np.void], seconds: Floats, homes: Ints, its: Clock, clock: Clock
    ) -> None:
        """Adds a body's components, each with its `seconds`, to their `homes`."""
        now_s = min(settings.NOW_S, its.watched_s)
        fading = np.column_stack(vessels(records)[:2]) * Pulses(now_s=now_s)._spans_s(its)
        fading *= np.exp(min(its.now - clock.now, 0) / MEMORY_S)
        drift = seconds * (records["drift"] * DRIFT_STEP) ** 2
        times = np.minimum([records["first_t"], records["last_t"]], clock.now)
        rows = np.column_stack([seconds, fading, drift, *times, silence_s(records)])
        for row, home in zip(rows, homes.tolist(), strict=True):
            _merge(row, self.table[home])
        self.now_s = max(self.now_s, now_s)

    def fading(self, ids: Ints) -> Floats:
        """(n, 2): the shares of their vessel time that count as now and as recent."""
        return self.table[ids, _FADING] / np.maximum(self.table[ids, _SECONDS, None], 1e-9)

    def overdue(self, arrivals: Ints, clock: Clock) -> NDArray[np.bool_]:
        """By id: whether it has been silent for far longer than its history makes likely."""
        first_t, last_t, longest = self.table[:, _FIRST_T:].T
        late = clock.now - last_t > patience_s(longest, arrivals, last_t - first_t)
        return late & (self.table[:, _SECONDS] > 0)

    def wait(self, gap_s: float, clock: Clock) -> None:
        """A gap before the next batch is a silence of the last traffic, if it was seen to go."""
        if settings.LEAP_S < gap_s <= settings.LONGEST_SILENCE_S:
            now, recent = self.table[:, _FADING].sum(axis=0) / self._spans_s(clock)
            last = self.table[:, _LAST_T] > clock.now - settings.RECENT_S
            last &= has_drained(now, recent)
            self.table[last, _SILENCE] = self.table[last, _SILENCE].clip(gap_s)

    def tick(self, clock: Clock, fade: Floats) -> None:
        self.table[:, _FADING] *= fade
        self.now_s = self.now_s * float(fade[0]) + min(clock.elapsed_s, clock.span_s + MOST_S)
        if clock.now < clock.before:
            self.table[:, _LAST_T] = np.minimum(self.table[:, _LAST_T], clock.now)

    def observe(self, seconds: Floats, clock: Clock) -> None:
        """Adds new vessel time, by id."""
        ids = seconds.nonzero()[0]
        own = self._own(ids, clock)
        own[:, _SILENCE] = longest_s(own[:, _SILENCE], own[:, _LAST_T], clock)
        own[:, _LAST_T] = clock.now
        own[:, :3] += seconds[ids, None] * (1, 1, clock.recent_share)
        self.table[ids] = own

    def begin(self, ids: Ints, t: Floats, clock: Clock) -> None:
        """A component that is born in a long batch began with its first row there."""
        first_t, start_t = self.table[:, _FIRST_T], max(clock.now - clock.span_s, clock.since)
        born = first_t[ids] <= clock.now  # Or else the clock has gone back.
        np.minimum.at(first_t, ids[born], t[born].clip(start_t))

    def move(self, seconds: Floats, clock: Clock) -> None:
        """Adds or takes earlier vessel time. It is as recent as the rest of its component's."""
        ids = seconds.nonzero()[0]
        own = self._own(ids, clock)
        born = own[:, _SECONDS] <= 0
        own[born, _FIRST_T] = np.maximum(clock.now - seconds[ids[born]].clip(0, 60), clock.since)
        shares = np.where(born[:, None], (0, 1), self.fading(ids))
        own[:, _FADING] += seconds[ids, None] * shares
        own[:, _SECONDS] += seconds[ids]
        self.table[ids] = own.clip(0)

    def backdate(self, last_t: Floats) -> None:
        """A component that began with earlier rows was not seen later than those, by id."""
        times = self.table[:, _FIRST_T : _LAST_T + 1]
        np.minimum(times, last_t[:, None], out=times, where=last_t[:, None] > 0)

    def merge(self, source: int, target: int) -> None:
        _merge(self.table[source], self.table[target])

    def fill(self, records: NDArray[np.void], speed: Floats, new_s: Floats, clock: Clock) -> None:
        """Rounds into the records. `speed` (n, 2) is as in `speeds`, and `new_s` this batch's."""
        # The noise of the one pulse is nearly independent of the other's, so it drops out.
        self.table[records["id"], _DRIFT] += new_s * speed[:, 0] * speed[:, 1]
        own = self._own(records["id"], clock)
        seconds = np.maximum(own[:, _SECONDS], 1e-9)
        now, recent = (own[:, _FADING] / self._spans_s(clock)).T
        usual = seconds / clock.watched_s
        pulse = [
            np.maximum(3 * np.sqrt(now), new_s > 0),
            8 * np.log2(usual / LEAST_VESSELS) - 0.5,
            4 * np.log2(np.maximum(recent / usual, 1e-9)),
            speed[:, 0] / SPEED_STEPS["now_speed"] * (now > 0.02),
            speed[:, 1] / SPEED_STEPS["recent_speed"],
            np.sqrt(np.maximum(own[:, _DRIFT], 0) / seconds) / DRIFT_STEP - 0.5,
        ]
        rounded = np.rint(np.minimum(np.maximum(np.transpose(pulse), _LEAST), _MOST))
        unused = (own[:, _SECONDS] < EMPTY_SECONDS) | (records["id"] == REST)
        rounded[unused, 1:], own[unused, _FIRST_T:] = 0, (clock.since, clock.now, 0)
        for name, column in zip(PULSE, rounded.T, strict=True):
            records[name] = column
        records["first_t"], records["last_t"] = own[:, _FIRST_T], own[:, _LAST_T]
        records["silence"] = np.rint(2 * np.log2(1 + own[:, _SILENCE] / SILENCE_S))

    def _own(self, ids: Ints, clock: Clock) -> Floats:
        """A copy of these components' rows, in which those that are new begin now."""
        own = self.table[ids]
        born = own[:, _SECONDS] <= 0
        if born.any():
            own[born, _FIRST_T] = clock.since if clock.watched_s == 1 else clock.now
            own[born, _LAST_T] = clock.now
        return own

    def _spans_s(self, clock: Clock) -> Floats:
        recent_s = -settings.RECENT_S * np.expm1(-clock.watched_s / settings.RECENT_S)
        return np.array([self.now_s, recent_s])

"""How each component's traffic stands now and has stood recently, beside its long run.

Cells never fade. Instead a body has a few small integers for each component:

    usual         16 log2(its vessel time / the stream's watched time / LEAST_VESSELS)
    now, recent   12 sqrt(sum of w exp((t - the stream's time) / memory) / `faded_watch_s`)
    now_speed     log(speed now / its cells' speed), in SPEED_STEPS
    recent_speed  the same, recently
    drift         the deviation of that logarithm over the stream's watch, in DRIFT_STEP
    silence       2 log2(1 + the longest silence after which it came back / SILENCE_S)
    radar, ais    the 64ths of its vessel time that came with a watch of that kind

The faded sums are kept for blocks of time, each from its own start. So the order of the rows plays
no part, and rows that are dated far ahead fade no others for good.
"""

from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.batch import Batch
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import pauses, rounding, stays
from wakemap.model.publish.body import FIELDS, MAX_COMPONENTS, PULSE, REST, STRAY
from wakemap.model.publish.lapses import Lapses
from wakemap.model.publish.leaves import EMPTY_SECONDS
from wakemap.model.publish.spans import Spans
from wakemap.model.settings import present as settings

LEAST_VESSELS = 2.0**-32
USUAL_STEPS, ROOT_STEPS, SHARE_STEPS = 16, 12, 64
SPEED_STEPS = {"now_speed": 0.02, "recent_speed": 0.005}
DRIFT_STEP = 0.03
SILENCE_S = 300
MEMORY_S = np.array(settings.MEMORY_S)
_BLOCK_S, _BLOCKS = 300, 36
_LIMITS = np.transpose([FIELDS[name] for name in PULSE])


def usual(records: NDArray[np.void]) -> Floats:
    return LEAST_VESSELS * rounding.power(records["usual"], USUAL_STEPS)


def lately(records: NDArray[np.void]) -> Floats:
    """(2, n): the vessels in sight now and recently."""
    return (np.array([records["now"], records["recent"]]) / ROOT_STEPS) ** 2


def faded_watch_s(watched_s: Any) -> Floats:
    """(2, n): what an unbroken watch of this length comes to, now and recently."""
    return -MEMORY_S[:, None] * np.expm1(-np.maximum(watched_s, 1) / MEMORY_S[:, None])


def speeds(records: NDArray[np.void]) -> Floats:
    """(n, 2): the logarithm of the speed now and recently, over that of the cells."""
    return np.column_stack([records[name] * step for name, step in SPEED_STEPS.items()])


def shares(records: NDArray[np.void]) -> Floats:
    """(2, n): of the vessel time, that of RADAR and of AIS."""
    return np.array([records["radar"], records["ais"]]) / SHARE_STEPS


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
    """The arrays are by id."""

    seconds: Floats = msgspec.field(default_factory=lambda: np.zeros((3, MAX_COMPONENTS)))
    """The vessel time, by sensor."""
    drift: Floats = msgspec.field(default_factory=lambda: np.zeros(MAX_COMPONENTS))
    """The vessel time times the squared drift."""
    seen: Floats = msgspec.field(default_factory=lambda: pauses.never(MAX_COMPONENTS))
    lapses: Lapses = msgspec.field(default_factory=Lapses)
    late_s: Floats = msgspec.field(default_factory=lambda: np.zeros(MAX_COMPONENTS))
    """How far its latest rows trailed the stream's time, if their caller says nothing. Its water
    is then taken as watched already, so its pulses are those of that earlier time."""
    trailing: Floats = msgspec.field(default_factory=lambda: np.zeros((2, MAX_COMPONENTS)))
    trailed: tuple[float, float, float] = 0.0, 1.0, 0.0
    """Where a steadily late caller shares components with another: its faded sums, from when to
    when they are, and up to when it is taken to go on so."""
    blocks: Floats = msgspec.field(default_factory=lambda: np.zeros(0))
    """Their starts."""
    faded: Floats = msgspec.field(default_factory=lambda: np.zeros((0, 2, MAX_COMPONENTS)))

    def observe(self, ids: Ints, batch: Batch, seconds: Floats, watched: Spans, now: float) -> None:
        """Adds new rows, each of which stands for the time before it."""
        t, sensor, apart_s = batch.t, stays.ASSUMED, float(settings.SLACK_S)
        if watch := batch.watch:  # Where all vessels are measured at once, that time is long.
            sensor = stays.AIS if watch.ais else stays.RADAR
            if np.ptp(t) < apart_s:
                apart_s = max(apart_s, watch.seconds)
            elif len(scans := np.unique(t)) < len(t):
                apart_s = max(apart_s, np.diff(scans).min())
        self.seconds[sensor] += np.bincount(ids, seconds, MAX_COMPONENTS)
        self._fade(ids, t, seconds.clip(max=apart_s), seconds, now)
        self.lapses.observe(ids, batch, seconds)
        self._note(ids, t, t, watched)

    def trail(self, ids: Ints, t: Floats, seconds: Floats, late_s: float, steady: bool) -> None:
        """Before `observe`: for how long past these rows their water is taken as watched."""
        shared, last_t = t <= self.seen[ids, 0, 1], float(t.max())
        self.late_s[ids[~shared]] = late_s if settings.PAUSE_S < late_s < settings.LATE_S else 0
        since_t, was_t, until_t = self.trailed
        going = last_t + late_s < until_t
        if late_s and last_t > was_t and (steady or (going and last_t < was_t + settings.GAP_S)):
            self.trailing *= going * np.exp((was_t - last_t) / MEMORY_S[:, None])
            left = np.exp((t - last_t)[:, None] / MEMORY_S)
            np.add.at(self.trailing.T, ids, (seconds * shared)[:, None] * left)
            since_t = since_t if going else float(min(t.min(), last_t - seconds.mean()))
            self.trailed = since_t, last_t, last_t + late_s + settings.GAP_S

    def move(self, ends: Ints, times: Floats, seconds: Floats, watched: Spans, now: float) -> None:
        """Moves stretches of track. `ends` (2, n) are from where to where, and `times` (2, n) their
        first and last."""
        (source, target), (first_t, last_t) = ends, times
        held = self.seconds[:, source] + 1e-12
        for own, moved in zip(self.seconds, seconds * held / held.sum(axis=0), strict=True):
            own += np.bincount(target, moved, MAX_COMPONENTS) - np.bincount(
                source, moved, MAX_COMPONENTS
            )
        self.seconds.clip(0, out=self.seconds)
        for ids, sign in (source, -1), (target, 1):
            self._fade(ids, last_t, last_t - first_t + 1, sign * seconds, now)
        self._note(target, first_t, last_t, watched)

    def _note(self, ids: Ints, first_t: Floats, last_t: Floats, watched: Spans) -> None:
        were = self.seen[:, 1:].copy()
        if len(at := pauses.note(self.seen, ids, first_t, last_t, watched)):
            self.lapses.keep(at, were[at], self.seen[at, 1:], watched)

    def merge(self, source: int, target: int, watched: Spans) -> None:
        for column in self.seconds, self.drift, self.faded, self.trailing:
            column[..., target] += column[..., source]
        self.seen[target] = pauses.of_all([*self.seen[[source, target], None]], watched)[0]
        self.lapses.merge(source, target)
        self.remove(source)

    def remove(self, key: int) -> None:
        self.seconds[:, key] = self.drift[key] = self.faded[:, :, key] = self.trailing[:, key] = 0
        self.seen[key] = np.nan
        self.lapses.remove(key)

    def absorb(
        self,
        records: NDArray[np.void],
        seconds: Floats,
        lapsed: Floats,
        homes: Ints,
        its: tuple[float, float],
        watched: Spans,
        now: float,
    ) -> None:
        """Adds a body's components, each with its `seconds` and `lapsed` share, to their `homes`.
        `its` time and watched seconds are those of the body."""
        self.lapses.absorb(homes, lapsed * its[1], records["last_t"])
        records, homes, seconds = records[seconds > 0], homes[seconds > 0], seconds[seconds > 0]
        stated = shares(records)
        np.add.at(self.seconds.T, homes, (seconds * [*stated, (1 - stated.sum(axis=0)).clip(0)]).T)
        np.add.at(self.drift, homes, seconds * (records["drift"] * DRIFT_STEP) ** 2)
        if (at := self._block(start := its[0] // _BLOCK_S * _BLOCK_S, now)) >= 0:
            faded = (
                lately(records)
                * faded_watch_s(its[1])
                * np.exp((its[0] - start) / MEMORY_S[:, None])
            )
            np.add.at(self.faded[at].T, homes, faded.T)
        # A body does not say when its longest silence was.
        first_t, last_t = records["first_t"], records["last_t"]
        paused_t = watched.before(last_t, silence_s(records)).clip(first_t)
        seen = np.column_stack([first_t, last_t, paused_t, last_t]).reshape(-1, 1, 2, 2)
        for home, own in zip(homes.tolist(), seen, strict=True):
            self.seen[home] = pauses.of_all([self.seen[home, None], own], watched)[0]

    def lately_s(self, ids: Ints, now: float) -> Floats:
        """(2, n): their vessel time, faded as now and as recently."""
        left = (
            np.exp((self.blocks - now).clip(max=0)[:, None] / MEMORY_S)
            * (self.blocks <= now)[:, None]
        )
        faded: Floats = np.einsum("bm,bmi->mi", left, self.faded[:, :, ids]).clip(0)
        late_s = np.fmin(self._trail_s(ids), now - self.seen[ids, 0, 1]).clip(0)
        faded *= np.exp(late_s / MEMORY_S[:, None])
        since_t, last_t, until_t = self.trailed
        if last_t + settings.THIN_S < now < until_t:
            owed, paid = (
                np.expm1(-s / MEMORY_S[:, None]) for s in (now - last_t, last_t - since_t)
            )
            faded += self.trailing[:, ids] * owed / paid
        return faded

    def come_back(self, now: float) -> None:
        """The stream's time has done so. What was seen later counts as seen now."""
        self.seen[:, 0, 1] = self.seen[:, 0, 1].clip(max=now)
        self.seen[:, 1:][self.seen[:, 1:, 1] > now] = np.nan

    def shift(self, start: float, end: float, by_s: float) -> None:
        """Moves all that was dated in a span, near which there is nothing else."""
        self.blocks[(self.blocks > start - _BLOCK_S) & (self.blocks <= end)] += by_s
        self.seen[(self.seen >= start) & (self.seen <= end)] += by_s
        self.seen = pauses.of_all([self.seen], Spans([0, settings.LATEST_T]))

    def patience_s(self, passes: Ints, watched: Spans) -> Floats:
        """By id. Strays are no flow, and have no history."""
        history_s, ids = np.zeros((2, len(passes))), np.flatnonzero(self.seconds.any(axis=0))
        history_s[:, ids] = self._history(ids, watched)
        history_s[1, ids] += self._trail_s(ids)
        history_s[:, STRAY] = 0
        return patience_s(history_s[1], history_s[0], passes)

    def fill(
        self, records: NDArray[np.void], speed: Floats, new_s: Floats, watched: Spans, now: float
    ) -> None:
        """Rounds into the records. `speed` (n, 2) is as in `speeds`. `new_s` is this batch's."""
        ids, watched_s = records["id"], max(round(watched.seconds), 1)
        # The noise of the one pulse is nearly independent of the other's, so it drops out.
        self.drift[ids] += new_s * speed[:, 0] * speed[:, 1]
        seconds = (by_sensor := self.seconds[:, ids]).sum(axis=0) + 1e-9
        vessels = self.lately_s(ids, now) / faded_watch_s(watched_s)
        pulse = np.transpose(
            [
                ROOT_STEPS * np.sqrt(vessels[0]),
                USUAL_STEPS * np.log2(seconds / watched_s / LEAST_VESSELS),
                ROOT_STEPS * np.sqrt(vessels[1]),
                speed[:, 0] / SPEED_STEPS["now_speed"] * (vessels[0] > 0.02),
                speed[:, 1] / SPEED_STEPS["recent_speed"] * (vessels[1] > 0.002),
                np.sqrt(np.maximum(self.drift[ids], 0) / seconds) / DRIFT_STEP - 0.5,
            ]
        ).clip(*_LIMITS)
        unused = (seconds < EMPTY_SECONDS) | (ids == REST)
        pulse[unused, 1:] = 0
        for name, column in zip(PULSE, np.rint(pulse).T, strict=True):
            records[name] = column
        records["radar"], records["ais"] = np.rint(SHARE_STEPS * by_sensor[:2] / seconds) * ~unused
        longest_s = np.maximum(self._history(ids, watched)[1], self._trail_s(ids)) * ~unused
        records["silence"] = np.rint(2 * np.log2(1 + longest_s / SILENCE_S)).clip(
            *FIELDS["silence"]
        )
        first_t, last_t = np.where(unused[:, None], (watched.start, now), self.seen[ids, 0]).T
        last_t = np.fmin(last_t, now).clip(0)
        last_t[last_t > now - settings.SLACK_S] = max(now, 0)  # As the codec expects.
        records["first_t"], records["last_t"] = np.fmin(first_t, last_t).clip(0), last_t

    def lapsed(self, records: NDArray[np.void], watched: Spans) -> Floats:
        """By id, the share of the stream's watch that lies in the lapses of these components."""
        seconds, seen = self.lapses.earlier_s.copy(), self.seen[ids := records["id"]]
        if self.lapses.square.any() and np.isfinite(seen[:, 1]).any():
            life_s = -np.diff(watched.since(seen[:, 0]))[:, 0]
            self.lapses.judge(ids, life_s, self.seconds[:, ids].sum(axis=0), records["vessels"])
            seconds[ids] += self.lapses.within(ids, seen[:, 1:], watched)
        return seconds / max(watched.seconds, 1)

    def _trail_s(self, ids: Ints) -> Floats:
        """A source that is late may also be polled seldom."""
        return self.late_s[ids] + np.minimum(2 * self.late_s[ids], settings.POLL_S)

    def _fade(self, ids: Ints, t: Floats, spans_s: Floats, seconds: Floats, now: float) -> None:
        starts = t // _BLOCK_S * _BLOCK_S
        weights = seconds * stays.share_faded(-spans_s, 0, 0, MEMORY_S[:, None])
        weights *= np.exp((t - starts) / MEMORY_S[:, None])
        for start in sorted(set(starts.tolist()))[-_BLOCKS:]:
            if (at := self._block(start, now)) >= 0:
                for faded, own in zip(self.faded[at], weights * (starts == start), strict=True):
                    faded += np.bincount(ids, own, MAX_COMPONENTS)

    def _block(self, start: float, now: float) -> int:
        """Its place, or -1 if all that are kept are nearer to `now`."""
        if start not in self.blocks:
            if len(self.blocks) < _BLOCKS:
                self.blocks = np.append(self.blocks, start)
                self.faded = np.pad(self.faded, ((0, 1), (0, 0), (0, 0)))
            elif abs(start - now) < (off_s := np.abs(self.blocks - now)).max():
                self.blocks[off_s.argmax()], self.faded[off_s.argmax()] = start, 0
            else:
                return -1
        return int((self.blocks == start).argmax())

    def _history(self, ids: Ints, watched: Spans) -> tuple[Floats, Floats]:
        """For how long each has been seen, and its longest silence."""
        seen = self.seen[ids]
        since_s = watched.since(seen[:, 0])
        life_s = np.fmax(since_s[:, 0] - since_s[:, 1], 0)
        busy = np.minimum(self.seconds[:, ids].sum(axis=0) / (life_s + 1), 1)
        return life_s, pauses.lengths_s(seen[:, 1:], seen[:, 0, 1], busy, watched).max(axis=1)

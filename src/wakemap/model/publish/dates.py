"""Dates each row once, as it comes, and keeps the stream's time.

A live row is dated by its age and the craft's clock. Any other keeps its `t`, unless that cannot
be: it lies ahead of a clock that the fleet confirms or keeps step far behind it, is of an era of
unset clocks, or stands still. Such rows go on from the stream's time.

That time is the latest date, but it comes back from a leap that later rows show to be wrong.
"""

from collections import Counter
from dataclasses import replace
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec import structs

from wakemap.area import Floats
from wakemap.batch import Batch
from wakemap.model.settings import present as settings

_MOST_SOURCES = 64


class Outside(NamedTuple):
    """What the other streams say of time. See `FleetTime`."""

    fleet_t: int = 0
    clock_error_s: int = 0


class _Sensor(msgspec.Struct, array_like=True):
    last_t: float = -1.0
    """By its own clock."""
    shift_s: float = 0.0
    lag: tuple[float, float] = 0.0, 0.0
    """By how much it has been behind the craft's clock, and since when."""
    pace_s: float = 1.0
    """Between a vessel's reports, while it last ran."""
    repeats: dict[int, int] = {}
    """How often each track has been measured at `last_t`, until that is too often."""

    def keeps_step(self, t: float, clock: float) -> bool:
        """Whether it has been equally far off the craft's clock for a while."""
        if abs(clock - t - self.lag[0]) > settings.STEP_S / 2:
            self.lag = clock - t, clock
        return clock - self.lag[1] >= settings.STEP_S

    def stands(self, batch: Batch, t: float) -> bool:
        """Whether its clock does, given a batch that has just one time."""
        if t != self.last_t:
            self.repeats = {}
        if max(self.repeats.values(), default=0) > settings.MOST_REPEATS:
            return True
        if batch.track is not None:
            self.repeats = dict(Counter(self.repeats) + Counter(batch.track.tolist()))
        elif len(batch) >= settings.MAJORITY_ROWS:
            self.repeats[0] = self.repeats.get(0, 0) + 1
        return False


class Clock(msgspec.Struct):
    now: float = -1.0
    live: bool = False
    """Whether `now` is by a craft's clock."""
    leap: tuple[float, float] = -1.0, -1.0
    """From when to when `now` last leapt."""
    behind: tuple[float, float, float] | None = None
    """Of the earlier rows that have come since `now` moved: the first and last date, and when the
    first came."""
    sensors: dict[str, _Sensor] = {}

    def date(self, batch: Batch, outside: Outside, usual_s: float) -> Batch:
        """The batch with its dates in place of its times."""
        watch, t = batch.watch, batch.t
        name = "+" + watch.source if watch else ""
        sensor = self.sensors[name] = self.sensors.pop(name, _Sensor())
        if len(self.sensors) > _MOST_SOURCES:
            del self.sensors[next(iter(self.sensors))]
        clock = batch.arrived_t + outside.clock_error_s
        if not batch.arrived_t or clock < settings.UNSET_T:
            clock = 0.0
        if not watch:
            t = _gathered(t)
        every = np.append(t, watch.t) if watch else t
        ages_s = np.full(len(every), np.nan)
        if batch.age_s is not None:
            ages_s[: len(t)] = batch.age_s
        if watch and watch.age_s is not None:
            ages_s[-1] = watch.age_s
        if live := bool(clock) and not np.isnan(ages_s).all():
            dates = _by_age(sensor, every, clock - ages_s)
        else:
            dates = self._by_time(sensor, batch, every, clock, outside.fleet_t, usual_s)
        dates = dates.clip(0, settings.LATEST_T)
        self._advance(float(dates.min()), float(dates.max()), clock, batch.arrived_t, live)
        dated = watch and structs.replace(watch, t=float(dates[-1]))
        return replace(batch, t=dates[: len(t)], watch=dated)

    def absorb(self, now: float) -> None:
        self.now = max(self.now, float(now))

    def _by_time(
        self, sensor: _Sensor, batch: Batch, t: Floats, clock: float, fleet_t: int, usual_s: float
    ) -> Floats:
        first_t, last_t = float(t.min()), float(t.max())
        if first_t == last_t and len(batch) and sensor.stands(batch, last_t):
            turns = _turns(batch)
            turns = np.append(turns, turns.max())[: len(t)]  # The watch ends with the last.
            return max(self.now, fleet_t) + sensor.pace_s * (1 + turns)
        known_t = max(self.now, fleet_t)
        if not sensor.repeats or last_t != sensor.last_t:
            sensor.pace_s = usual_s
        confirmed = min(abs(self.now - clock), abs(fleet_t - clock)) < settings.GAP_S
        most_s = settings.LATE_S if confirmed else settings.DOUBTED_S
        possible = confirmed or 0 < self.now <= clock
        ahead = clock and possible and first_t > max(clock, known_t) + most_s
        fleet_confirms, behind = clock and abs(fleet_t - clock) < settings.GAP_S, False
        if (
            fleet_confirms
            and abs(last_t - clock) > settings.LATE_S
            and sensor.keeps_step(last_t, clock)
        ):
            ahead = last_t > clock
            # Beside live rows of its own, they may be a backlog.
            behind = not ahead and (sensor.shift_s > 0 or self.now <= clock - settings.STEP_S)
        if not (ahead or behind or last_t < settings.UNSET_T < known_t):
            if not sensor.shift_s:
                sensor.last_t = last_t
            return t
        turned = (ahead and sensor.shift_s > 0) or (behind and sensor.shift_s < 0)
        if turned or not sensor.shift_s or abs(first_t - sensor.last_t) > settings.QUIET_S:
            sensor.shift_s = clock - last_t if clock and confirmed else known_t + usual_s - first_t
        sensor.last_t = last_t
        return t + sensor.shift_s

    def _advance(
        self, first_t: float, last_t: float, clock: float, came_t: float, live: bool
    ) -> None:
        now, gap_s = self.now, settings.GAP_S
        if last_t >= now - gap_s:
            if first_t > now + gap_s:  # A leap back to where it was shows that both times go on.
                again = self.leap[0] < 0 and abs(first_t - self.leap[1]) < gap_s
                self.leap = (-1.0, -1.0) if again else (max(now, 0.0), first_t)
            if last_t > now:
                self.now, self.live, self.behind = last_t, live, None
            return
        began_t, ended_t, began_at = self.behind or (first_t, last_t, came_t)
        if abs(first_t - ended_t) > gap_s + last_t - first_t:
            began_t, began_at = first_t, came_t
        self.behind = began_t, last_t, began_at
        if abs(now - clock) > gap_s and (abs(last_t - clock) < gap_s or self._is_outrun(came_t)):
            self.now, self.live, self.behind, self.leap = last_t, live, None, (-1.0, now)

    def _is_outrun(self, came_t: float) -> bool:
        """Whether the earlier rows are the present after all: they keep step with real time, go on
        as if there had been no leap, or have long outlasted a short one."""
        (began_t, ended_t, began_at), (left_t, landed_t) = self.behind or (0, 0, 0), self.leap
        run_s, real_s, lasted_s = ended_t - began_t, came_t - began_at, self.now - landed_t
        if real_s > settings.STEP_S and abs(run_s / real_s - 1) < 0.25:
            return True
        if left_t < 0:
            return False
        if abs(began_t - left_t - lasted_s) < settings.GAP_S:
            return run_s >= min(lasted_s, settings.STEP_S)
        return lasted_s < settings.EPISODE_S and run_s > settings.OUTRUN * max(
            lasted_s, settings.SLACK_S
        )


def _by_age(sensor: _Sensor, t: Floats, dates: Floats) -> Floats:
    """Calls take uneven times, so the sensor's own clock is followed while it keeps step."""
    shift_s, last_t = float(np.nanmedian(dates - t)), float(t.max())
    stands = last_t == sensor.last_t and abs(shift_s - sensor.shift_s) > 0.5
    if stands or abs(shift_s - sensor.shift_s) > settings.SLACK_S:
        sensor.shift_s = shift_s if abs(shift_s) > settings.SLACK_S else 0.0
    sensor.last_t, shifted = last_t, t + sensor.shift_s
    return np.where(np.abs(shifted - dates) > settings.STEP_S, dates, shifted)


def _gathered(t: Floats) -> Floats:
    """A few rows that lie far apart from a batch of a few moments are dated with it."""
    if len(t) < settings.MAJORITY_ROWS or np.ptp(t) <= settings.STEP_S / 2:
        return t
    middle = np.sort(t)[len(t) // 2]
    deviation_s = np.median(off_s := np.abs(t - middle))
    far = off_s > max(settings.STEP_S / 2, settings.FENCE * deviation_s)
    return np.where(far & (deviation_s <= settings.THIN_S), middle, t)


def _turns(batch: Batch) -> Floats:
    """How many earlier rows of the batch have each one's track."""
    if batch.track is None or len(set(batch.track.tolist())) == len(batch):
        return np.zeros(len(batch))
    return np.tril(batch.track[:, None] == batch.track, -1).sum(axis=1).astype(float)

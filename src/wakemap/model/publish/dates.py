"""Dates each row once, as it comes, and keeps the stream's time.

A row with an age is dated by that and the craft's clock. Any other keeps its `t`, unless its
caller has one of the `lags`, or that time cannot be: it lies far ahead, is of an era of unset
clocks, or stands still. Such rows go on from the present.

The present is the craft's clock, if the fleet or the stream has confirmed it, and else the date of
the last batch. The stream's time is the latest date, but it comes back from a leap that later rows
show to be wrong.
"""

from collections import Counter
from dataclasses import replace
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec import structs

from wakemap.area import Floats
from wakemap.batch import Batch
from wakemap.model.publish import stays
from wakemap.model.publish.lags import MOST_LAGS, Lags, Trial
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
    """What its ages add to its times."""
    pace_s: float = 1.0
    """Between a vessel's reports, while it last ran."""
    repeats: dict[int, int] = {}
    """How often each track has been measured at `last_t`, until that is too often."""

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
    gap: tuple[float, float] = np.inf, np.inf
    """The same, even if it has come back."""
    behind: tuple[float, float, float] | None = None
    """Of the earlier rows that have come since `now` moved: the first and last date, and when the
    first came."""
    sensors: dict[str, _Sensor] = {}
    lags: Lags = msgspec.field(default_factory=Lags)
    misdated: tuple[float, float, float] | None = None
    """If the last batch has shown a great lag: the span of its caller's earlier ones, and that."""
    on_time: bool = False
    """Whether its rows have been at the craft's clock, and have not outrun it."""
    last_t: float = -1.0
    rows: int = 0
    """The date and the size of the last batch."""
    heard: list[float] = []
    """The times of the last few batches without a watch."""

    def date(self, batch: Batch, outside: Outside, usual_s: float) -> Batch:
        """The batch with its dates in place of its times."""
        watch, t, self.misdated = batch.watch, batch.t.clip(0, settings.LATEST_T), None
        name = "+" + watch.source if watch else ""
        sensor = self.sensors[name] = self.sensors.pop(name, _Sensor())
        if len(self.sensors) > _MOST_SOURCES:
            del self.sensors[next(iter(self.sensors))]
        clock = batch.arrived_t + outside.clock_error_s
        if not batch.arrived_t or clock < settings.UNSET_T:
            clock = 0.0
        if not watch:
            t = self._gathered(t)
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
        self.last_t, self.rows = float(dates.max()), len(t)
        if abs(self.last_t - clock) < settings.STEP_S or self.last_t > clock + settings.GAP_S:
            self.on_time = self.last_t < clock + settings.STEP_S
        dated = watch and structs.replace(watch, t=float(dates[-1]))
        batch = replace(batch, t=dates[: len(t)], watch=dated)
        if self.last_t > self.now and not live:
            self.lags.follow(batch)
        self._advance(float(dates.min()), self.last_t, clock, batch.arrived_t, live)
        return batch

    def absorb(self, now: float) -> None:
        self.now = max(self.now, float(now))

    def _gathered(self, t: Floats) -> Floats:
        """A few rows that lie far apart from a batch of a few moments are dated with it. One that
        lies days from any other of the last few batches is dated now."""
        heard, self.heard = [*self.heard, self.now], [*self.heard[-MOST_LAGS:], float(t.max())]
        if len(t) >= settings.MAJORITY_ROWS and np.ptp(t) <= settings.THIN_S:
            return t
        middle = np.sort(t)[len(t) // 2]
        deviation_s = np.median(off_s := np.abs(t - middle))
        if len(t) >= settings.MAJORITY_ROWS and deviation_s <= settings.THIN_S:
            return np.where(off_s > max(settings.THIN_S, settings.FENCE * deviation_s), middle, t)
        near = np.abs(t[:, None] - np.append(t, heard)) < settings.DOUBTED_S
        return np.where((near.sum(axis=1) == 1) & (self.now > 0), self.now, t)

    def _by_time(
        self, sensor: _Sensor, batch: Batch, t: Floats, clock: float, fleet_t: int, usual_s: float
    ) -> Floats:
        first_t, last_t = float(t.min()), float(t.max())
        if first_t < last_t:
            sensor.repeats = {}
        elif len(batch) and sensor.stands(batch, last_t):
            turns = _turns(batch)
            turns = np.append(turns, turns.max())[: len(t)]  # The watch ends with the last.
            return max(self.now, fleet_t) + sensor.pace_s * (1 + turns)
        if not sensor.repeats or last_t != sensor.last_t:
            sensor.pace_s = usual_s
        sensor.last_t, known_t = last_t, max(self.now, fleet_t)
        confirmed = clock > 0 and (self.on_time or abs(fleet_t - clock) < settings.GAP_S)
        presents = (clock,) if confirmed else (self.last_t, known_t)

        def misfit_s(shift_s: float) -> float:
            return min(max(first_t + shift_s - now, now - last_t - shift_s) for now in presents)

        known = min(self.lags.shown, key=misfit_s, default=0)
        unset = last_t < settings.UNSET_T < known_t
        most_s = settings.LATE_S if confirmed and not _is_filed(batch) else settings.GAP_S
        most_s = settings.QUIET_S if unset and not confirmed else most_s
        if misfit_s(known) < min(misfit_s(0), most_s):
            self.lags.use(known)
            return t + known

        most_s = settings.LATE_S if confirmed else settings.DOUBTED_S
        ahead = (confirmed or 0 < self.now <= clock) and first_t > max(clock, known_t) + most_s
        if unset or ahead:
            lag_s, since_t = clock - last_t if confirmed else known_t + usual_s - first_t, first_t
        elif trial := self._tried(batch, t, clock * confirmed, fleet_t):
            lag_s, since_t = trial.least_s, trial.since_t
            self.now = min(self.now, presents[0]) if lag_s < 0 else self.now
        else:
            return t
        self.lags.use(lag_s)
        if abs(lag_s) > settings.GAP_S:
            self.misdated = since_t - min(settings.EPISODE_S, abs(lag_s) / 4), last_t, lag_s
        return t + lag_s

    def _tried(self, batch: Batch, t: Floats, clock: float, fleet_t: int) -> Trial | None:
        """The lag that a batch shows, if any. `clock` is 0 unless it is confirmed."""
        last_t, present_t = float(t.max()), clock or self.last_t
        # A backlog fills a gap. So do the right rows after a leap that was wrong.
        fills = self.gap[0] - settings.GAP_S < last_t < (self.gap[1] if clock else self.now)
        if fills or _is_filed(batch) or abs(last_t - (clock or fleet_t)) < settings.THIN_S:
            return None
        stepped = t.min() < self.now - settings.THIN_S or 0 < clock < last_t
        if stepped and (trial := self.lags.sailed(batch)):
            return trial
        if not clock and (batch.watch or len(t) >= settings.FULL_ROWS):
            return None  # Two files may keep step with one another.
        # Rows that lead may be the fresh ones beside a backlog, unless few or the fleet says not.
        lead_s = settings.LATE_S if 4 * len(t) < self.rows else settings.BACKLOG_S
        if clock or abs(fleet_t - present_t) < settings.STEP_S:
            lead_s = settings.THIN_S
        if -(settings.TRAILING_S if clock else settings.LATE_S) < last_t - present_t < lead_s:
            return None
        leapt = t.min() > self.last_t + settings.THIN_S  # A fast simulation drifts ahead instead.
        far = not 0 < last_t - present_t < settings.LATE_S
        return self.lags.tried(last_t, present_t, leapt or far)

    def _advance(
        self, first_t: float, last_t: float, clock: float, came_t: float, live: bool
    ) -> None:
        now, gap_s = self.now, settings.GAP_S
        if last_t >= now - gap_s:
            if first_t > now + gap_s:  # A leap back to where it was shows that both times go on.
                again = self.leap[0] < 0 and abs(first_t - self.leap[1]) < gap_s
                self.leap = (-1.0, -1.0) if again else (max(now, 0.0), first_t)
                self.gap = self.gap if again or now < 0 else (now, first_t)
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
        if real_s > settings.STEP_S and abs(run_s / real_s - 1) < settings.UNSTEADY:
            return True
        if left_t < 0:
            return False
        if abs(began_t - left_t - lasted_s) < settings.GAP_S:
            return run_s >= min(lasted_s, settings.STEP_S)
        return lasted_s < settings.EPISODE_S and run_s > settings.OUTRUN * max(
            lasted_s, settings.SLACK_S
        )


def _is_filed(batch: Batch) -> bool:
    """A live sensor sends what it has, and soon."""
    named = batch.watch and stays.is_file(stays.source_number(batch.watch.source))
    return bool(named or (len(batch) and np.ptp(batch.t) > settings.STEP_S))


def _by_age(sensor: _Sensor, t: Floats, dates: Floats) -> Floats:
    """Calls take uneven times, so the sensor's own clock is followed while it keeps step."""
    shift_s, last_t = float(np.nanmedian(dates - t)), float(t.max())
    stands = last_t == sensor.last_t and abs(shift_s - sensor.shift_s) > 0.5
    if stands or abs(shift_s - sensor.shift_s) > settings.SLACK_S:
        sensor.shift_s = shift_s if abs(shift_s) > settings.SLACK_S else 0.0
    sensor.last_t, shifted = last_t, t + sensor.shift_s
    return np.where(np.abs(shifted - dates) > settings.STEP_S, dates, shifted)


def _turns(batch: Batch) -> Floats:
    """How many earlier rows of the batch have each one's track."""
    if batch.track is None or len(set(batch.track.tolist())) == len(batch):
        return np.zeros(len(batch))
    return np.tril(batch.track[:, None] == batch.track, -1).sum(axis=1).astype(float)

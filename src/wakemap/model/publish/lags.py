"""Finds the live callers that give no ages and have wrong clocks.

Such a caller has a *lag*: it keeps step with the present, but well apart from it. That takes three
batches to show, or one if the vessels that were last seen sail on. A backlog may keep step as well,
but for no longer than its lag.

The present is the craft's clock, if the fleet or the stream has confirmed it, and else the date of
the last batch.
"""

from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import KNOT_M_S, Floats
from wakemap.batch import Batch
from wakemap.model.publish.stream_time import StreamTime, is_filed
from wakemap.model.settings import present as settings

MOST_LAGS, _FEWEST_VESSELS = 8, 3
_NOISE_PLACES = 8
"""A way of so many median steps aside is no noise."""
_NOISE_STEPS = 2
"""Noise exceeds so many of its median steps in one row of 256."""
_SLOW_M_S = 2.0
"""Slower vessels are found again by their places, more than by their velocities."""
_EARLIER_S = 30
"""A knot takes a vessel beyond the noise of most sensors in this time."""


class Outside(NamedTuple):
    """What the other streams say of time, by `FleetTime`, and what a batch's tracks do."""

    fleet_t: int = 0
    clock_error_s: int = 0
    outvoted: bool = False
    tracked_s: float = np.nan
    """`Weigher.lag_s`."""
    scattered: bool = False
    """As in a `Hint`."""


class Move(NamedTuple):
    """All that was dated in a span belongs so much later."""

    start: float
    end: float
    by_s: float


class Trial(msgspec.Struct, array_like=True):
    """By how much some batches lay behind the present."""

    least_s: float
    most_s: float
    since_t: float
    last_t: float
    """The times of the first and the last."""
    batches: int = 1
    resumes: bool = False
    """Whether the first went on with tracks that had been left behind, as a backlog does."""

    @property
    def keeps_step(self) -> bool:
        proof_s = 2 * settings.SLACK_S + (self.most_s - self.least_s) / settings.UNSTEADY
        return self.batches >= settings.STEADY_BATCHES and self.last_t - self.since_t >= proof_s

    @property
    def is_no_backlog(self) -> bool:
        return self.last_t - self.since_t > abs(self.least_s) + settings.STEP_S

    @property
    def move(self) -> Move:
        return Move(self.since_t, self.last_t, self.least_s)


class Lags(msgspec.Struct):
    shown: list[float] = []
    trials: list[Trial] = []
    """In both, the latest come last."""
    sailing: Floats = msgspec.field(default_factory=lambda: np.zeros((6, 0)))
    """The track, date, x, y, vx and vy of the newest batch."""
    earlier: list[Floats] = []
    """The same of two before it. The first is as old as may be, up to twice _EARLIER_S."""
    raw_t: float = -1.0
    """The last batch's own time."""
    was_on_clock: bool = True
    """Whether the craft's clock read the same."""
    misdated: Move | None = None
    """What it has shown of its caller's earlier ones."""
    trailing: Trial | None = None
    """Of that caller, if it is steadily late and keeps its dates."""
    doubted: Move | None = None
    """The last move that only the fleet's pace has shown."""

    def follow(self, newest: Batch) -> None:
        self.sailing = _motion(newest)
        if len(newest) and not (
            self.earlier and abs(newest.t[0] - self.earlier[-1][1, 0]) < _EARLIER_S
        ):
            self.earlier = [*self.earlier[-1:], self.sailing]

    def of(
        self, batch: Batch, t: Floats, own: StreamTime, clock: float, fleet: Outside, usual_s: float
    ) -> float:
        """What to add to a batch's times, `t`."""
        first_t, last_t, known_t = float(t.min()), float(t.max()), max(own.now, fleet.fleet_t)
        was_t, self.raw_t = self.raw_t, last_t
        # Its sensor's clock has stepped onto the craft's, which has not moved with it.
        is_on_clock = abs(last_t - (clock or batch.arrived_t)) < settings.THIN_S
        joins, self.was_on_clock = clock and is_on_clock and not self.was_on_clock, is_on_clock
        confirmed = clock > 0 and (own.on_time or abs(fleet.fleet_t - clock) < settings.GAP_S)
        present_t, other_t = (clock, clock) if confirmed else (own.last_t, known_t)

        def misfit_s(lag_s: float) -> float:
            near, far = (
                max(first_t + lag_s - at, at - last_t - lag_s) for at in (present_t, other_t)
            )
            return min(near, far + settings.STEP_S)

        known, unset = min(self.shown, key=misfit_s, default=0), last_t < settings.UNSET_T < known_t
        most_s: float = settings.GAP_S if is_filed(batch) else settings.LATE_S
        most_s = settings.QUIET_S if unset and not confirmed else most_s
        if self.shown and min(misfit_s(known), misfit_s(0)) > settings.THIN_S:
            # A late batch may lie nearest to the present with the wrong lag. Its tracks tell.
            tracked = min([0, *self.shown], key=lambda each: abs(each - fleet.tracked_s))
            if abs(tracked - fleet.tracked_s) < settings.THIN_S and not is_filed(batch):
                if tracked:
                    return tracked
                most_s = -np.inf
        if misfit_s(known) < min(misfit_s(0), most_s, max(abs(known) / 2, settings.THIN_S)):
            beside = not confirmed and abs(was_t - own.now) < settings.GAP_S < abs(known) / 2
            return self._again(known, last_t, own, fleet.fleet_t, beside)

        most_s = settings.LATE_S if confirmed else settings.DOUBTED_S
        ahead = (confirmed or 0 < own.now <= clock) and first_t > max(clock, known_t) + most_s
        if unset or ahead:
            lag_s = clock - last_t if confirmed else known_t + usual_s - first_t
            return self._adopt(Move(first_t, last_t, lag_s), own.now)
        right_t = clock if confirmed else fleet.fleet_t
        if is_filed(batch) or joins or abs(last_t - right_t) < settings.THIN_S:
            return 0
        if move := self._shown(batch, t, own, clock * confirmed, fleet):
            if own.leapt_by(move.by_s) and not confirmed:  # The clock has been put right.
                return self._take_back(own, own.leap[1], move.by_s)
            own.now = min(own.now, present_t) if move.by_s < 0 else own.now
            newest_t = float(right_t + settings.STEP_S - move.by_s)
            if move.end < newest_t < own.now - settings.GAP_S:  # Others may have overtaken it.
                move = move._replace(end=newest_t)
        if move or (not confirmed and (move := self._outvoted(batch, last_t, own, fleet))):
            return self._adopt(move, own.now)
        # It takes a second batch to believe in a leap of days that the vessels sail across.
        leaps = min(first_t - max(was_t, known_t), abs(last_t - clock)) > settings.DOUBTED_S
        return move.by_s if leaps and (move := self._sailed(batch)) else 0

    def _again(self, lag_s: float, t: float, own: StreamTime, fleet_t: int, beside: bool) -> float:
        """A known lag. It puts no batch ahead of another caller's that it comes `beside`. One that
        is in doubt is taken back if its caller soon loses the fleet's pace."""
        self._drop(lag_s)
        young = (move := self.doubted) and move.by_s == lag_s and t <= move.end + settings.LATE_S
        if move and young and fleet_t and abs(t + lag_s - fleet_t) > settings.GAP_S:
            return self._take_back(own, move.start + lag_s, lag_s)
        if beside and 0 < t + lag_s - own.now < settings.GAP_S:
            lag_s = own.now - t
        self._use(lag_s)
        return lag_s

    def _adopt(self, move: Move, now: float) -> float:
        self._use(move.by_s)
        start = move.start - min(settings.EPISODE_S, abs(move.by_s) / 4)
        among_others = move.by_s < 0 and start < now
        self.misdated = move._replace(start=now + 1 if among_others else start)
        return move.by_s

    def _take_back(self, own: StreamTime, since_t: float, lag_s: float) -> float:
        self.misdated, self.doubted = Move(since_t - settings.STEP_S, own.now, -lag_s), None
        own.shift(-lag_s)
        return 0

    def _shown(
        self, batch: Batch, t: Floats, own: StreamTime, clock: float, fleet: Outside
    ) -> Move | None:
        """A new lag behind the present. `clock` is 0 unless it is confirmed."""
        last_t, present_t, fleet_t = float(t.max()), clock or own.last_t, fleet.fleet_t
        stepped = t.min() < own.now - settings.THIN_S or 0 < clock < last_t
        leaps_alone = abs(fleet_t - own.now) < settings.LATE_S < t.min() - max(own.now, fleet_t)
        if (stepped or (leaps_alone and _is_small(batch))) and (move := self._sailed(batch)):
            return move
        if abs(lead_s := last_t - present_t) < settings.THIN_S or not (clock or _is_small(batch)):
            return None
        if 0 < -lead_s < (settings.TRAILING_S if clock else settings.LATE_S):  # Perhaps only late.
            self.trailing = self._tried(last_t, present_t, True) if stepped else None
            return None
        # A backlog fills a gap. So do the right rows after a leap that was wrong.
        if own.gap[0] - settings.GAP_S < last_t < (own.gap[1] if clock else own.now):
            return None
        # Rows that lead may be the fresh ones beside a backlog, unless few or the fleet says not.
        most_s = settings.LATE_S if own.is_slight(batch) else settings.BACKLOG_S
        sure = clock > 0 or not 0 < lead_s < most_s or abs(fleet_t - present_t) < settings.STEP_S
        far = not 0 < lead_s < settings.LATE_S
        leapt = t.min() > own.last_t + settings.THIN_S  # A fast simulation drifts ahead instead.
        resumes = bool(stepped and abs(fleet.tracked_s) < settings.THIN_S)
        resumes &= bool(own.first_t + settings.GAP_S < last_t < present_t)
        trial = self._tried(last_t, present_t, leapt or far, resumes) if sure or far else None
        if not trial or 0 < trial.least_s < settings.TRAILING_S:
            return None
        if not (clock or far or own.is_slight(batch)):
            # For so long, a stream that has ended may seem to confirm it.
            sure &= trial.last_t - trial.since_t > 2 * settings.STEP_S
        sure &= not (trial.resumes and trial.least_s < settings.BACKLOG_S)
        return trial.move if sure or trial.is_no_backlog else None

    def _outvoted(self, batch: Batch, t: float, own: StreamTime, fleet: Outside) -> Move | None:
        """The lag of the stream's own time, if that keeps step with the fleet's."""
        apart = fleet.fleet_t > settings.UNSET_T and abs(t - fleet.fleet_t) > settings.LATE_S
        if not (apart and t > own.now and _is_small(batch)):
            return None
        trial = self._tried(t, fleet.fleet_t, True)
        if not (trial and fleet.outvoted and t > trial.since_t + settings.GAP_S):
            return None
        # The fleet's time is known only roughly, and many wrong clocks are in the wrong time zone.
        lag_s, zones_s = trial.least_s, round(trial.least_s / settings.ZONE_S) * settings.ZONE_S
        lag_s = zones_s if abs(zones_s - lag_s) <= settings.STEP_S + settings.SLACK_S else lag_s
        own.shift(lag_s)
        self.doubted = trial.move._replace(by_s=lag_s)
        return self.doubted

    def _use(self, lag_s: float) -> None:
        """It replaces any that is nearly the same."""
        self._drop(lag_s)
        self.shown = [*self.shown, lag_s][-MOST_LAGS:]

    def _drop(self, lag_s: float) -> None:
        self.shown = [each for each in self.shown if abs(each - lag_s) > settings.THIN_S]
        self.trials = [each for each in self.trials if abs(each.least_s - lag_s) > settings.STEP_S]

    def _sailed(self, batch: Batch) -> Move | None:
        """A clock's step, if most of a batch's vessels are those of the newest, a little later.
        Without ids, they are those that keep their line and their speed, and agree on the step.

        A moored vessel is where it was, however much time has passed. So only those count that
        were seen to move, or that make a knot by more than the noise of their velocities."""
        new = _motion(batch[np.hypot(batch.vx, batch.vy) > KNOT_M_S])
        other, later_s, x, y, vx, vy = new[:, :, None] - self.sailing[:, None]
        velocity = self.sailing[4] + 1j * self.sailing[5] + 1e-9
        took_s = (x + 1j * y) / velocity
        near = (other == 0) & (np.abs(took_s - settings.THIN_S / 2) < settings.THIN_S)
        lags_s, vessel, fewest = took_s.real - later_s, new[0], _FEWEST_VESSELS
        if batch.track is None:
            near &= np.abs(took_s.imag * velocity) < settings.NOISE_M
            near &= np.hypot(vx, vy) < KNOT_M_S * np.where(np.abs(velocity) < _SLOW_M_S, 2.5, 1)
            places = new[2:4] - new[4:] * (new[1] - new[1, :1])
            vessel, fewest = (1, 1j) @ (places // settings.BESIDE_M), 2 * fewest
        if not near.any():
            return None
        noisy_m_s = KNOT_M_S + _NOISE_STEPS * np.median(np.hypot(vx[near], vy[near]))
        noise_m = float(np.median(np.abs(took_s.imag * velocity)[near]))
        still, moved = self._by_places(noise_m, batch.track is not None)
        least_m_s, speed = np.where(moved, KNOT_M_S, noisy_m_s), np.hypot(*new[4:])
        on = near & ~still & (np.minimum(speed[:, None], np.abs(velocity)) > least_m_s)
        under_way = on.any(axis=1) | (speed > noisy_m_s) & ~(near & still).any(axis=1)
        if batch.track is None:
            on &= np.abs(lags_s - _commonest(lags_s[on])) < settings.SLACK_S / 4
        if len(set(vessel[on.any(axis=1)])) < max(fewest, len(set(vessel[under_way])) / 2):
            return None
        move = Move(float(batch.t.min()), float(batch.t.max()), float(np.median(lags_s[on])))
        return move if abs(move.by_s) > settings.THIN_S else None

    def _by_places(
        self, noise_m: float, has_ids: bool
    ) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
        """The vessels of the newest batch that an earlier one has in the same place, and those that
        it has elsewhere. Without ids, those must lie as far astern as their velocities say."""
        other, ago_s, x, y, _, _ = self.sailing[:, :, None] - self.earlier[0][:, None]
        way, sailed = x + 1j * y, (self.sailing[4] + 1j * self.sailing[5])[:, None] * ago_s
        telling = (other == 0) & (np.abs(sailed) > (least_m := _NOISE_PLACES * noise_m + 1))
        still = (telling & (np.abs(way) < least_m / 2)).any(axis=1)
        astern = telling & (np.abs(way - sailed) < np.abs(sailed) / 2)
        left = (other == 0) & (np.abs(way) > np.maximum(least_m, KNOT_M_S * ago_s))
        moved = (left if has_ids else astern).any(axis=1)
        return still, moved & ~still

    def _tried(
        self, t: float, present_t: float, may_begin: bool, resumes: bool = False
    ) -> Trial | None:
        """The trial that a batch of this time belongs to, if that keeps step."""
        lag_s = present_t - t
        near = (each for each in self.trials if abs(each.least_s - lag_s) < settings.STEP_S)
        if abs(lag_s) < settings.LATE_S:  # Odd batches may be equally late by chance.
            near = (each for each in near if abs(t - each.last_t) < settings.GAP_S)
        if own := next(near, None):
            self.trials.remove(own)
        # Outages of equal length also put rows equally far ahead, but the present then follows.
        if own and not (lag_s < 0 and present_t >= own.last_t):
            lags_s = min(own.least_s, lag_s), max(own.most_s, lag_s)
            own = Trial(*lags_s, own.since_t, t, own.batches + 1, own.resumes)
        elif may_begin:
            own = Trial(lag_s, lag_s, t, t, resumes=resumes)
        else:
            return None
        self.trials = [*self.trials, own][-MOST_LAGS:]
        return own if own.keeps_step else None


def _is_small(batch: Batch) -> bool:
    """Whether its pace tells anything, with no clock. Two files may keep step with one another."""
    return not batch.watch and len(batch) < settings.FULL_ROWS


def _motion(batch: Batch) -> Floats:
    track = np.zeros(len(batch)) if batch.track is None else batch.track
    return np.array([track, batch.t, batch.x, batch.y, batch.vx, batch.vy], float)


def _commonest(seconds: Floats) -> float:
    values, counts = np.unique(np.append(seconds.round(), np.inf), return_counts=True)
    return float(values[counts.argmax()])

"""Finds the live callers that give no ages and have wrong clocks.

Such a caller has a *lag*: it keeps step with the present, but well apart from it. That takes three
batches to show, or one if the vessels that were last seen sail on.
"""

import msgspec
import numpy as np

from wakemap.area import KNOT_M_S, Floats
from wakemap.batch import Batch
from wakemap.model.settings import present as settings

MOST_LAGS, _FEWEST_VESSELS = 8, 3


class Trial(msgspec.Struct, array_like=True):
    """By how much some batches lay behind the present."""

    least_s: float
    most_s: float
    since_t: float
    last_t: float
    """The times of the first and the last."""
    batches: int = 1

    def keeps_step(self, t: float, lag_s: float) -> bool:
        self.least_s, self.most_s = min(self.least_s, lag_s), max(self.most_s, lag_s)
        self.batches, self.last_t = self.batches + 1, t
        proof_s = 2 * settings.SLACK_S + (self.most_s - self.least_s) / settings.UNSTEADY
        return self.batches >= settings.STEADY_BATCHES and t - self.since_t >= proof_s


class Lags(msgspec.Struct):
    shown: list[float] = []
    trials: list[Trial] = []
    """In both, the latest come last."""
    sailing: Floats = msgspec.field(default_factory=lambda: np.zeros((6, 0)))
    """The track, date, x, y, vx and vy of the newest batch."""

    def use(self, lag_s: float) -> None:
        self.shown = [*(each for each in self.shown if each != lag_s), lag_s][-MOST_LAGS:]

    def follow(self, newest: Batch) -> None:
        if newest.track is not None:
            motion = newest.t, newest.x, newest.y, newest.vx, newest.vy
            self.sailing = np.array([newest.track, *motion], float)

    def sailed(self, batch: Batch) -> Trial | None:
        """A clock's step, if most of a batch's vessels are those of the newest, a little later."""
        if batch.track is None:
            return None
        track, *motion = self.sailing
        batch = batch[np.hypot(batch.vx, batch.vy) > KNOT_M_S]
        ids = np.asarray(batch.track, float)
        _, new, old = np.intersect1d(ids, track, return_indices=True)
        t, x, y, vx, vy = np.array(motion)[:, old]
        took_s = (batch.x[new] - x + 1j * (batch.y[new] - y)) / (vx + 1j * vy + 1e-9)
        on = np.abs(took_s - settings.THIN_S / 2) < settings.THIN_S
        if on.sum() < max(_FEWEST_VESSELS, len(np.unique(ids)) / 2):
            return None
        lag_s = float(np.median((t + took_s.real - batch.t[new])[on]))
        trial = Trial(lag_s, lag_s, float(batch.t.min()), float(batch.t.max()))
        return trial if abs(lag_s) > settings.THIN_S else None

    def tried(self, t: float, present_t: float, may_begin: bool) -> Trial | None:
        """The trial that a batch of this time has just passed."""
        lag_s = present_t - t
        near = (each for each in self.trials if abs(each.least_s - lag_s) < settings.STEP_S)
        if abs(lag_s) < settings.LATE_S:  # Odd batches may be equally late by chance.
            near = (each for each in near if abs(t - each.last_t) < settings.GAP_S)
        if own := next(near, None):
            self.trials.remove(own)
        # Outages of equal length also put rows equally far ahead, but the present then follows.
        if not own or (lag_s < 0 and present_t >= own.last_t):
            own = Trial(lag_s, lag_s, t, t) if may_begin else None
        elif own.keeps_step(t, lag_s):
            return own
        if own:
            self.trials = [*self.trials, own][-MOST_LAGS:]
        return None

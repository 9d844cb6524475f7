"""A stream's time. It is its latest date, but comes back from a leap that later rows disprove."""

import msgspec
import numpy as np

from wakemap.batch import Batch
from wakemap.model.publish import stays
from wakemap.model.settings import present as settings


def is_filed(batch: Batch) -> bool:
    """A live sensor sends what it has, and soon."""
    named = batch.watch and stays.is_file(stays.source_number(batch.watch.source))
    return bool(named or (len(batch) and np.ptp(batch.t) > settings.STEP_S))


class StreamTime(msgspec.Struct):
    now: float = -1.0
    live: bool = False
    """Whether `now` is what a craft's clock read then, and so a vote on the time."""
    leap: tuple[float, float] = -1.0, -1.0
    """From when to when `now` last leapt."""
    gap: tuple[float, float] = np.inf, np.inf
    """The same, even if it has come back."""
    behind: tuple[float, float, float] | None = None
    """Of the earlier rows that have come since `now` moved: the first and last date, and when the
    first came."""
    on_time: bool = False
    """Whether its rows have been at the craft's clock, and have not outrun it."""
    rows: int = 0
    """The size of the larger among the last few batches."""
    first_t: float = -1.0
    last_t: float = -1.0
    """The dates of the first batch and of the last. One that is far smaller does not count as the
    last unless it follows on."""

    def advance(self, batch: Batch, clock: float, live: bool) -> None:
        """Takes note of a batch that has been dated."""
        dates = np.append(batch.t, batch.watch.t) if batch.watch else batch.t
        first_t, last_t, now, gap_s = (
            float(dates.min()),
            float(dates.max()),
            self.now,
            settings.GAP_S,
        )
        live = live and clock - last_t < settings.FRESH_S
        if not self.is_slight(batch) or 0 < last_t - self.last_t < settings.LATE_S:
            self.last_t = last_t
        self.rows = max(len(batch), 3 * self.rows // 4)
        self.first_t = first_t if now < 0 else self.first_t
        if abs(last_t - clock) < settings.STEP_S or last_t > clock + gap_s:
            self.on_time = last_t < clock + settings.STEP_S
        if self.leap[0] >= 0 and 0 <= self.leap[1] - last_t < settings.THIN_S:
            self.leap = -1.0, -1.0  # Rows lead up to where it landed.
        if last_t >= now - gap_s:
            if first_t > now + gap_s:  # A leap back to where it was shows that both times go on.
                again = self.leap[0] < 0 and first_t - gap_s < self.leap[1] < last_t
                self.leap = (-1.0, -1.0) if again else (max(now, 0.0), first_t)
                # A first glimpse before the right time was by a wrong clock, and left no backlog.
                begins = now < 0 or (self.on_time and now < self.first_t + settings.STEP_S)
                self.gap = self.gap if again or begins else (now, first_t)
            if last_t > now:
                self.now, self.live, self.behind = last_t, live, None
            return
        began_t, ended_t, began_at = self.behind or (first_t, last_t, batch.arrived_t)
        if abs(first_t - ended_t) > gap_s + last_t - first_t:
            began_t, began_at = first_t, batch.arrived_t
        self.behind = began_t, last_t, began_at
        filed = is_filed(batch) or len(batch) >= settings.FULL_ROWS
        if filed and self.leap[0] >= 0 and self.leap[1] - self.leap[0] < settings.DOUBTED_S:
            self.leap = -1.0, -1.0  # Files come in any order.
        if abs(now - clock) <= gap_s or (self.on_time and now < clock):
            return
        if abs(last_t - clock) < gap_s or self._is_outrun(
            began_t, last_t, batch.arrived_t - began_at
        ):
            self.now, self.live, self.behind, self.leap = last_t, live, None, (-1.0, now)

    def is_slight(self, batch: Batch) -> bool:
        return 4 * len(batch) < self.rows

    def leapt_by(self, seconds: float) -> bool:
        left_t, landed_t = self.leap
        return left_t > 0 and abs(landed_t - left_t - seconds) < settings.STEP_S

    def shift(self, by_s: float) -> None:
        """Its latest rows have been moved."""
        self.now, self.leap, self.gap = self.now + by_s, (-1.0, -1.0), (np.inf, np.inf)

    def _is_outrun(self, began_t: float, ended_t: float, real_s: float) -> bool:
        """Whether some earlier rows are the present after all: they keep step with real time, go on
        as if there had been no leap, or have long outlasted a short one."""
        left_t, landed_t = self.leap
        run_s, lasted_s = ended_t - began_t, self.now - landed_t
        if real_s > settings.STEP_S and abs(run_s / real_s - 1) < settings.UNSTEADY:
            return True
        if left_t < 0:
            return False
        if abs(began_t - left_t - lasted_s) < settings.GAP_S:
            return run_s >= min(lasted_s, settings.STEP_S)
        return max(lasted_s, settings.SLACK_S) < min(settings.EPISODE_S, run_s / settings.OUTRUN)

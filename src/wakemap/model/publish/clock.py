"""A stream's own time, which follows its batches but not a single one that is far off."""

import math

import msgspec
import numpy as np

from wakemap.area import Floats
from wakemap.model.publish.body import MAX_TIME_S
from wakemap.model.settings import publish as settings

_DAY_S = 86_400


class Clock(msgspec.Struct):
    """Whole Unix seconds."""

    now: int = -1
    since: int = 0
    """Moved along with any leap that is not believed to be time passing."""
    before: int = 0
    """`now` of the previous batch."""
    elapsed_s: int = 0
    """The time that has passed since then."""
    span_s: int = 0
    """From the batch's first row to its last."""
    paused_t: int = 0
    pause_s: int = 0
    """The start and length of the last leap ahead that was taken for time passing."""
    doubted: int = 0
    """1 if the last batch was far ahead, -1 if it was far behind."""

    @property
    def watched_s(self) -> int:
        return max(self.now - self.since, 0) + 1

    @property
    def recent_share(self) -> float:
        """How far the batch's rows have faded on average, if they are spread over its span."""
        span = max(self.span_s, 1) / settings.RECENT_S
        return -math.expm1(-span) / span

    def join(self, other: "Clock") -> None:
        """Takes in the time that another stream of the craft watched. If that lies too far off to
        be believed, only its length counts."""
        if self.now < 0:
            self.now, self.since = other.now, other.since
        self.before, self.elapsed_s = self.now, 0
        if max(other.since - self.now, self.since - other.now) > settings.LONGEST_SILENCE_S:
            self.since = max(self.since - other.watched_s, 0)
        else:
            self.since, self.now = min(self.since, other.since), max(self.now, other.now)
            self.elapsed_s = self.now - self.before

    def tick(self, t: Floats) -> None:
        t = np.sort(t)
        middle = t[(len(t) - 1) // 2]
        own = t[t.searchsorted(middle - _DAY_S) : t.searchsorted(middle + _DAY_S, "right")]
        first, last = (int(min(max(own[at], 0), MAX_TIME_S)) for at in (0, -1))
        if self.now < 0:
            self.now, self.since = last, first
        self.before, self.span_s, leap = self.now, last - first, last - self.now
        # Batches that come an hour apart may go on doing so.
        usual_s = max(settings.LEAP_S, min(4 * self.elapsed_s, _DAY_S)) + self.span_s
        side = (leap > usual_s) - (leap < -settings.LEAP_S)
        self.elapsed_s = 0
        if side and side != self.doubted:
            self.doubted = side
            return
        self.doubted = 0
        if side or leap > 0:
            self.now = last
            self.elapsed_s = leap if 0 < leap <= settings.LONGEST_SILENCE_S else 0
            # A leap back shows that the pause, as far as it goes, was a wrong clock.
            undone_s = min(self.pause_s, max(-leap, 0))
            self.since = max(self.since + leap - self.elapsed_s + undone_s, 0)
        if side:
            self.paused_t, self.pause_s = self.before, self.elapsed_s

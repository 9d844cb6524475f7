"""Gives a sensor's scans the watch that their rows stand for, where it states less than that.

A picture's watch has no seconds, but its rows stand for the time since the last. And if times are
coarser than scans, several scans state the same seconds. The parts of one scan do so too, but their
next time comes one scan later, and not as many as there were. Nor are the parts of a longer watch
scans, since some of their rows are from before its end.
"""

from dataclasses import replace

import msgspec
from msgspec import structs

from wakemap.batch import Batch, Squares, Watch
from wakemap.model.learn.pace import FIRST_S
from wakemap.model.learn.weights import MOST_S

_UNEVEN = 0.1
"""By this share, the scans of one time may not add up to its step."""


class Scans(msgspec.Struct, array_like=True):
    """Of one source."""

    t: float = -1.0
    """Of its last watch."""
    repeats: int = 0
    """How often that has been stated again."""
    tick_s: float = 0.0
    """The step of its times, if each holds several scans."""
    owed_s: float = 0.0
    """What the repeats of the time before have stated, if that was not known yet."""
    has_seconds: bool = False
    """Whether any of its watches had."""
    is_spread: bool = False
    """Whether its last watch had rows of another time."""

    def timed(self, batch: Batch, watch: Watch) -> Batch:
        gap_s, self.t, scan_s = watch.t - self.t, watch.t, watch.seconds
        self.has_seconds |= scan_s > 0
        if not (self.has_seconds or isinstance(watch.water, Squares)):
            seconds = gap_s if 0 <= gap_s <= MOST_S else FIRST_S * bool(len(batch))
            return replace(batch, watch=structs.replace(watch, seconds=seconds))
        if not scan_s or watch.age_s is not None:
            return batch
        self.is_spread = (self.is_spread and not gap_s) or bool((batch.t != watch.t).any())
        if self.is_spread:
            self.repeats, self.tick_s, self.owed_s = 0, 0.0, 0.0
            return batch
        if not gap_s:
            self.repeats += 1
            later_s = min(self.repeats * scan_s, self.tick_s)
            watch = structs.replace(watch, t=watch.t + later_s)
            return replace(batch, t=batch.t + later_s, watch=watch) if later_s else batch
        again_s, owed_s, was_known = self.repeats * scan_s, self.owed_s, bool(self.tick_s)
        if gap_s > 1.5 * scan_s and abs(again_s + scan_s - gap_s) < scan_s / 2 + _UNEVEN * gap_s:
            self.tick_s = gap_s
        elif gap_s < self.tick_s or not again_s:  # A longer gap is a pause.
            self.tick_s = 0.0
        self.repeats, self.owed_s = 0, again_s
        if was_known or not self.tick_s:
            return batch
        seconds = scan_s + gap_s + min(owed_s, gap_s)
        return replace(batch, watch=structs.replace(watch, seconds=seconds))

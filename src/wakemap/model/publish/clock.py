"""A stream's own time, and how much of it the stream has watched.

A gap in its rows was watched if it is short, or if the vessels were seen to leave and it is no
longer than a night. Any other leap, either way, is an *outage*: nothing fades or falls silent.
"""

import math
from collections.abc import Callable
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.learn.moments import Ints
from wakemap.model.publish.body import MAX_TIME_S, REST
from wakemap.model.settings import present as settings

WATCH = ["first_t", "vessels", "adopted"]
"""REST is in no pattern. These fields of its record hold `Clock.told`."""


def told(records: NDArray[np.void], stream: Ints, streams: int) -> Ints:
    """(3, streams): that of each stream, from the records of all."""
    found, rest = np.zeros((3, streams), np.int64), records["id"] == REST
    found[:, stream[rest]] = [records[field][rest] for field in WATCH]
    return found


def saw_them_leave(now: Any, recent: Any) -> Any:
    """Of a stream with so many vessels in sight, moored ones too."""
    return now < settings.FEW_VESSELS + settings.FEW_SHARE * recent


def watched_since(t: Any, now: Any, resumed_t: Any, outage_s: Any) -> Any:
    return np.maximum(now - t - np.clip(resumed_t - t, 0, outage_s), 0)


class Clock(msgspec.Struct):
    """Whole Unix seconds."""

    now: int = -1
    since: int = 0
    """Moved along with each outage."""
    resumed_t: int = 0
    outage_s: int = 0
    """The end and length of the last outage. Those within QUIET_S of each other add up.

    A stream that begins far behind its craft's last one tells that one's last time, and one second.
    By their clocks alone, no reader could tell which of the two has ended.
    """
    behind_s: int = 0
    """By how much its live feed's clock lags the foremost in the fleet."""
    elapsed_s: int = 0
    skipped_s: int = 0
    """What the last batch moved `now` by: watched, and not."""
    doubted: int = 0
    """1 if the last batch was far ahead, -1 if it was far behind."""
    unproven: int = 0
    """The short batches that it still takes to make a live feed."""

    @property
    def watched_s(self) -> int:
        return max(self.now - self.since, 0) + 1

    @property
    def told(self) -> tuple[int, int, int]:
        return self.resumed_t, min(max(self.outage_s, 0), 1 << 31), self.behind_s

    def shifted(self, t: Any) -> Any:
        """A time, moved along with the outage since."""
        return self.now - watched_since(t, self.now, *self.told[:2])

    def tick(
        self,
        t: Floats,
        report_s: float,
        others: tuple[int, int],
        in_sight: Callable[[Floats, float], Floats],
    ) -> tuple[Floats, Floats]:
        """Returns the rows' times as it believes them, and how long it has watched since each.

        `others` are the latest times of the fleet's streams, and of the craft's own.
        `in_sight` gives the vessels now and recently at a time, from the rows' times.
        """
        middle = np.partition(t, (len(t) - 1) // 2)[(len(t) - 1) // 2]
        t = np.where(np.abs(t - middle) < settings.DOUBTED_S, t, middle).clip(0, MAX_TIME_S)
        first, last, step_s = int(t.min()), int(t.max()), math.ceil(report_s)
        fleet_t, craft_t = others
        if self.now < 0:
            self.now, self.since = first - step_s, first - step_s + 1
            if craft_t - last > settings.GAP_S:
                self.resumed_t, self.outage_s = craft_t, 1
        side = (last - self.now > settings.DOUBTED_S) - (last - self.now < -settings.GAP_S)
        self.doubted, self.elapsed_s, self.skipped_s = side * (side != self.doubted), 0, 0
        if self.doubted:  # It is taken to follow on.
            t, first, last = t + self.now - first, self.now, last + self.now - first
        elif side < 0:
            self._skip(first, first - self.now)
        shifted = t.copy()
        if last - self.now > settings.GAP_S:
            times = np.sort(np.append(t[t > self.now], self.now))
            for at in np.flatnonzero(np.diff(times) > settings.GAP_S):
                start, end = times[at : at + 2]
                # After a leap back, one ahead is more likely the return of the other clock.
                quiet = self.outage_s >= 0 and saw_them_leave(*in_sight(t, start))
                if end - start > settings.QUIET_S or not quiet:
                    self._skip(int(end), skipped_s := int(end - start) - step_s)
                    shifted[t <= start] += skipped_s
        self.elapsed_s += max(last - self.now, 0)
        self.now = max(self.now, last)

        live = last - first <= settings.GAP_S
        self.unproven = max(self.unproven - 1, 0) if live else settings.LIVE_BATCHES
        behind_s = min(max(fleet_t - self.now, 0), self.behind_s if self.unproven else MAX_TIME_S)
        if abs(behind_s - self.behind_s) > settings.LAG_STEP_S:
            self.behind_s = behind_s
        return t, np.maximum(self.now - shifted, 0)

    def join(self, other: "Clock") -> None:
        """Takes in the time that another stream of the craft watched."""
        if self.now < 0:
            self.now, self.since, self.behind_s = other.now, other.now + 1, other.behind_s
            self.resumed_t, self.outage_s = other.resumed_t, other.outage_s
        gap_s = max(other.since - self.now, self.since - other.now)
        both_s = self.now - self.since + other.watched_s + gap_s * (0 < gap_s <= settings.GAP_S)
        self.elapsed_s = self.skipped_s = 0
        if 0 < other.now - self.now <= settings.DOUBTED_S:
            if other.since - self.now > settings.GAP_S:
                self._skip(other.since, other.since - self.now)
            self.elapsed_s, self.now = other.now - self.now, other.now
        elif self.since - other.now > settings.GAP_S:
            self.resumed_t = max(self.resumed_t, self.since)
            self.outage_s = max(self.outage_s, self.since - other.now)
        span_s = max(self.now, other.now) - min(self.since - max(self.outage_s, 0), other.since)
        self.since = self.now - min(both_s, span_s)

    def _skip(self, end: int, skipped_s: int) -> None:
        """Moves on to the end of an outage."""
        self.elapsed_s += end - skipped_s - self.now
        earlier_s = self.outage_s * (end - skipped_s - self.resumed_t < settings.QUIET_S)
        self.now, self.resumed_t, self.outage_s = end, end, earlier_s + skipped_s
        self.since, self.skipped_s = self.since + skipped_s, self.skipped_s + skipped_s

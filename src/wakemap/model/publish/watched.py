"""The time for which a stream has watched: a union of spans, whatever the order of their rows.

A gap between rows was watched if it is short, or if the vessels were seen to leave and it is no
longer than a night. Any other is an *outage*, in which nothing fades or falls silent.
"""

from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.learn.moments import Ints
from wakemap.model.publish.body import MAX_TAG_BYTES, REST
from wakemap.model.settings import present as settings

WATCH = ["first_t", "vessels", "adopted"]
"""REST is in no pattern. These fields of its record hold what `Watched.told` gives, and its
tag `Watched.outages`."""
_EDGE = ">u4"
LISTED_OUTAGES = MAX_TAG_BYTES // 8
MAX_SPANS = 128
"""Beyond that the oldest is moved up to the next."""
_LAGS = 1 << 40  # A lag is stated modulo this, since it may be negative.

Span = tuple[int, int, int]
"""In whole Unix seconds: the start, the end, and the longest gap after it that would be watched."""


def told(records: NDArray[np.void], stream: Ints, streams: int) -> Ints:
    """(3, streams): the end and length of each stream's last outage, and its clock's lag."""
    found, rest = np.zeros((3, streams), np.int64), records["id"] == REST
    found[:, stream[rest]] = [records[field][rest] for field in WATCH]
    found[2] = (found[2] + _LAGS // 2) % _LAGS - _LAGS // 2
    return found


def listed(records: NDArray[np.void]) -> tuple[Ints, Ints, Ints]:
    """Of each outage that some bodies list: its record, its start and its end."""
    at = np.flatnonzero(records["id"] == REST)
    edges = np.frombuffer(records["tag"][at].tobytes(), _EDGE).reshape(-1, LISTED_OUTAGES, 2)
    held = 8 * np.arange(LISTED_OUTAGES) < records["tag_bytes"][at, None]
    start_t, end_t = edges[held].astype(np.int64).T
    return at[held.nonzero()[0]], start_t, end_t


def saw_them_leave(now: Any, recent: Any) -> Any:
    """Of a stream with so many vessels in sight, moored ones too."""
    return now < settings.FEW_VESSELS + settings.FEW_SHARE * recent


def longest_gap_s(now: float, recent: float) -> int:
    """That a stream with so many vessels in sight watches through."""
    return settings.QUIET_S if saw_them_leave(now, recent) else settings.GAP_S


def watched_since(t: Any, now: Any, resumed_t: Any, outage_s: Any) -> Any:
    """`Watched.since`, as far as a body tells it."""
    return np.maximum(now - t - np.clip(resumed_t - t, 0, outage_s), 0)


class Watched(msgspec.Struct):
    spans: list[Span] = []
    """In order."""

    @classmethod
    def of(cls, head: np.void, records: NDArray[np.void], gap_s: int = settings.GAP_S) -> "Watched":
        """From a body. The time before the outages that it lists is moved up to them."""
        since_t, now = int(head["since_t"]), int(head["last_t"])
        edges = np.transpose(listed(records)[1:]).ravel().tolist()
        resumed_t, outage_s, _ = told(records, 0 * records["id"], 1)[:, 0].tolist()
        if not edges and outage_s and resumed_t > since_t:  # As before 0.6.0.
            edges = [min(resumed_t, now) - 1 - outage_s, min(resumed_t, now) - 1]
        starts, ends = [since_t - 1, *edges[1::2]], [*edges[::2], now]
        starts[0] -= sum(starts[1:]) - sum(ends[:-1])
        spans = [(start, end, 0) for start, end in zip(starts, ends, strict=True) if start < end]
        (watched := cls()).join([*spans, (now - 1, now, gap_s)])
        return cls([(start, end, max(gap, settings.GAP_S)) for start, end, gap in watched.spans])

    @property
    def now(self) -> int:
        """The stream's time, or -1."""
        return self.spans[-1][1] if self.spans else -1

    @property
    def seconds(self) -> int:
        return sum(end - start for start, end, _ in self.spans)

    def told(self, lag_s: int) -> tuple[int, int, int]:
        """See `told`. Outages within QUIET_S of each other add up."""
        outage_s, later = 0, self.spans[:0:-1]
        for (start, end, _), (_, left_t, _) in zip(later, self.spans[-2::-1], strict=True):
            if outage_s and end - start >= settings.QUIET_S:
                break
            outage_s += start - left_t
        return max(later[0][0] + 1, 0) if later else 0, min(outage_s, 1 << 31), lag_s % _LAGS

    def outages(self) -> bytes:
        """The starts and ends of the latest, if their dates are possible."""
        spans = self.spans[-1 - LISTED_OUTAGES :]
        edges = np.array([t for span in spans for t in span[:2]][1:-1], np.int64)
        return b"" if (edges >> 32).any() else edges.astype(_EDGE).tobytes()

    def since(self, t: Any) -> Any:
        """The seconds watched from each time on."""
        if len(self.spans) < 2:
            start, end, _ = self.spans[0] if self.spans else (0, 0, 0)
            return end - np.minimum(np.maximum(t, start), end)
        return np.interp(t, *self._scale())

    def faded(self, spans: list[Span], memory_s: Floats) -> Floats:
        """The seconds of some of its time, each faded by those watched since."""
        left = np.exp(-self.since(np.array(spans)[:, :2, None]) / memory_s)
        return memory_s * (left[:, 1] - left[:, 0]).sum(axis=0)

    def faded_all(self, memory_s: Floats) -> Floats:
        return -memory_s * np.expm1(-self.seconds / memory_s)

    def before(self, t: Any, seconds: Any) -> Any:
        """The times from which so many seconds were watched, up to `t`."""
        edges, since_s = self._scale()
        return np.minimum(np.interp(-self.since(t) - seconds, -since_s, edges), t)

    def _scale(self) -> tuple[Ints, Ints]:
        """The spans' starts and ends, and the seconds watched from each on."""
        edges = np.array(self.spans or [(0, 0, 0)])[:, :2].ravel()
        upto = (np.diff(edges, prepend=0) * (np.arange(len(edges)) % 2)).cumsum()
        return edges, upto[-1] - upto

    def until(self, t: int) -> "Watched":
        return Watched([(start, min(end, t), gap) for start, end, gap in self.spans if start < t])

    def holds(self, t: int, early_s: int = 0) -> bool:
        return any(start - early_s < t <= end for start, end, _ in self.spans)

    def join(self, spans: list[Span]) -> None:
        merged: list[Span] = []
        for start, end, gap_s in sorted(self.spans + spans, key=lambda span: span[0]):
            if not merged or start > merged[-1][1] + merged[-1][2]:
                merged.append((start, end, gap_s))
            elif (
                start + settings.GAP_S < merged[-1][1]
                and abs(end - merged[-1][1]) <= settings.GAP_S
            ):
                # Of two sensors, both must have seen their vessels leave.
                merged[-1] = merged[-1][0], max(end, merged[-1][1]), min(gap_s, merged[-1][2])
            elif end >= merged[-1][1]:
                merged[-1] = merged[-1][0], end, gap_s
        while len(merged) > MAX_SPANS:
            (first, last, _), (start, *rest) = merged[:2]
            merged[:2] = [(start - (last - first), rest[0], rest[1])]
        self.spans = merged

    def redate(self, after_t: float, by_s: int) -> None:
        """Moves back all from a time on."""
        spans, self.spans = self.spans, []
        moved = [[t - by_s * (t >= after_t) for t in span[:2]] for span in spans]
        self.join([(a, max(b, a + 1), old[2]) for (a, b), old in zip(moved, spans, strict=True)])

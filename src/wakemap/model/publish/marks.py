"""A sample of the time that a stream has watched, which tells how far two watches overlapped.

A body can list only its last outages. For the time before them it states *marks*: of the instants
on a grid of the fleet's time that it has watched, those of least rank. All streams rank alike, so
below both their highest ranks, two have a mark in common just if both watched then (Cohen and
Kaplan's bottom-k sketch). Ranks go by the golden ratio, which spreads the marks evenly.
"""

from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from wakemap.model.learn.moments import Ints
from wakemap.model.publish import lulls
from wakemap.model.publish.body import MAX_TAG_BYTES, STRAY, tag
from wakemap.model.publish.watched import Span, Watched
from wakemap.model.settings.present import GAP_S

_GOLDEN, _RANKS = 2_654_435_769, 1 << 32
_FIRST, _STEP = ">u4", ">u2"
_MOST = MAX_TAG_BYTES // 2 - 2


def _rank(mark: int) -> int:
    return mark * _GOLDEN % _RANKS


def least(*marks: Iterable[int]) -> list[int]:
    """The sample of a union, from those of its parts."""
    return sorted(set[int]().union(*marks), key=_rank)[:_MOST]


def within(spans: Iterable[Span], lag_s: int) -> list[int]:
    """The sample of some spans, on a clock that lags the fleet's."""
    ends = (((start + lag_s) // GAP_S, (end + lag_s) // GAP_S) for start, end, _ in spans)
    return least(*(range(max(first + 1, 0), last + 1) for first, last in ends))


def encode(marks: list[int], before_t: int) -> bytes:
    """Those up to a time: the latest, and then the steps back for as long as they fit."""
    stated = np.array(sorted((m for m in marks if m * GAP_S <= before_t), reverse=True), np.int64)
    steps = -np.diff(stated)
    steps = steps[np.logical_and.accumulate(steps <= np.iinfo(_STEP).max)]
    return stated[:1].astype(_FIRST).tobytes() + steps.astype(_STEP).tobytes()


def of(records: NDArray[np.void]) -> list[int]:
    """Those that a body states, after its lulls."""
    data = b"".join(map(tag, records[records["id"] == STRAY]))
    data = data[1 + lulls.STATED.itemsize * data[0] :] if data else data
    first, steps = np.frombuffer(data[:4], _FIRST), np.frombuffer(data[4:], _STEP)
    marks: Ints = np.r_[first, -steps.astype(np.int64)].cumsum()
    return marks.tolist()


def new_share(samples: Sequence[list[int]], listed: Watched, lag_s: int) -> float:
    """Of some streams' summed earlier time: the share that is left if each instant counts once, and
    not at all where it is `listed`."""
    highest = min(max(map(_rank, marks)) for marks in samples)
    pooled = [mark for marks in samples for mark in marks if _rank(mark) <= highest]
    return sum(not listed.holds(mark * GAP_S - lag_s) for mark in set(pooled)) / len(pooled)

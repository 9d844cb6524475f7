"""The least and the most vessel time that one source's rows with ids can stand for.

These follow from the rows alone, and know none of the model's rules for weights. So they catch a
wrong rule, which `sums` would repeat.

A vessel was there between two rows that came at its own pace, within an unbroken watch. And no row
stands for more than the time since its vessel's last or, if it is a first, than the longest that
its source ever took to see a vessel again.
"""

import math

import numpy as np

from wakemap.area import Floats
from wakemap.batch import Batch, Watch

_SOON_S, _SLOWER, _STEADY_S, _GONE_S = 10.0, 3, 120.0, 600.0
_UNSAID_S, _JITTER_S, _LEAST_S = 300.0, 0.5, 0.02
_IN_SIGHT = 0.9
"""A vessel at the rim of the water may leave it between two rows."""


class VesselTime:
    def __init__(self) -> None:
        self._tracks: dict[int, tuple[float, float]] = {}
        """The time of each one's newest row, and the gap before that."""
        self._unbroken = math.inf, -math.inf
        self._last: Watch | None = None
        self._sure_s = self._most_s = self._longest_s = 0.0
        self._loose_rows = 0
        """Those that follow no other."""

    def add(self, batch: Batch) -> None:
        """Of every batch, with the rows that lie in its water."""
        since_t, watch = self._watched_since(batch), batch.watch
        if batch.track is None:
            return
        unknown_s = (watch.seconds if watch else _UNSAID_S) * (not self._longest_s)
        for t, key in sorted(zip(batch.t.tolist(), batch.track.tolist(), strict=True)):
            newest_t, before_s = self._tracks.get(key, (-math.inf, 0))
            if 0 <= (gap_s := t - newest_t) <= _GONE_S:
                at_its_pace = gap_s <= min(max(_SOON_S, _SLOWER * before_s), _STEADY_S)
                self._sure_s += gap_s * (at_its_pace and newest_t >= since_t)
                self._most_s += max(gap_s, _LEAST_S)
                self._longest_s, self._tracks[key] = max(self._longest_s, gap_s), (t, gap_s)
                continue
            self._loose_rows += 1
            if gap_s < 0:
                self._most_s += _STEADY_S
            else:
                self._most_s, self._tracks[key] = self._most_s + unknown_s, (t, 0)

    @property
    def bounds_s(self) -> Floats:
        most_s = self._most_s + self._loose_rows * max(self._longest_s, 1)
        return np.array([_IN_SIGHT * self._sure_s, most_s])

    def _watched_since(self, batch: Batch) -> float:
        """A caller that states no watch has one for as long as its rows keep coming. Water
        that moves may not have held a vessel for longer than the last two watches."""
        if batch.watch:
            start, end, break_s = batch.watch.t - batch.watch.seconds, batch.watch.t, _JITTER_S
        else:
            start, end, break_s = float(batch.t.min()), float(batch.t.max()), _SOON_S
        since_t, until_t = self._unbroken
        if (last := self._last) and batch.watch and last.water != batch.watch.water:
            since_t = max(since_t, last.t - last.seconds + _LEAST_S)
        self._last = batch.watch
        self._unbroken = start if start > until_t + break_s else since_t, max(end, until_t)
        return self._unbroken[0]

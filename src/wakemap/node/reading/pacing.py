"""When a craft that is being read fuses its next map, so that fuses take a bounded share of it.

That share is of processor time. A long rest after a fuse that only waited for a processor would
save nothing, since each fuse costs by the shapes that have changed since the last.
"""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from math import inf
from typing import NamedTuple


class Timing(NamedTuple):
    shared_for_s: float = 1.0
    """Reads share a snapshot for so long after the cut has gone beyond it."""
    asked_for_s: float = 4.0
    """Maps are fused in the background while reads come closer together than this."""
    fields_for_s: float = 3.0
    """Their fields are solved there too while reads of those come closer together than this,"""
    fields_after_s: float = 6.0
    """and have for so long. Fields take as much memory as the rest of a map."""
    forget_after_s: float = 20.0
    """Without reads, the map and the fuser's earlier work are then dropped."""
    least_rest_s: float = 0.5
    usual_share: float = 0.15
    """Of the time, for fuses in the background."""
    most_rest_s: float = 2.5
    """Rather than rest longer, and let answers trail further, they take up to `most_share`."""
    most_share: float = 0.5
    """Of a core, also while reads wait for them."""
    longest_held_s: float = 10.0
    """A craft that cannot fuse so often makes its reads wait, and lets nothing trail further."""
    credit_s: float = 2.0
    """Of that share, what was not used within so long may be used at once."""
    many_craft: int = 32
    """Among so many, a fuse is slow enough for a craft to fuse its own reviews ahead."""
    flowing_s: float = 3.0
    """It holds one back only while batches come closer together. Its map waits so long for it."""


class Pacing:
    """Of one fuser. Its first fuse is from nothing, and says little about the next."""

    def __init__(self, timing: Timing, clock: Callable[[], float] = time.monotonic) -> None:
        self._timing, self._clock = timing, clock
        self._reads = 0
        self._read_at = self._due_at = self._rested_at = -inf
        self._began_at = self._fields_since = self._fields_at = self._large_at = -inf
        self._has_fused = self._is_series = False

    @contextmanager
    def reading(self) -> Iterator[None]:
        self._is_series = self.is_read or self._clock() < self._read_at + self._timing.asked_for_s
        self._reads += 1
        try:
            yield
        finally:
            self._reads, self._read_at = self._reads - 1, self._clock()

    def on_read_of_fields(self, is_large: bool = False) -> None:
        if (now := self._clock()) >= self._fields_at + self._timing.fields_for_s:
            self._fields_since = now
        self._fields_at, self._large_at = now, now if is_large else self._large_at

    @property
    def needs_fields(self) -> bool:
        has_lasted = self._fields_at >= self._fields_since + self._timing.fields_after_s
        return has_lasted and self._clock() < self._fields_at + self._timing.fields_for_s

    @property
    def spares_memory(self) -> bool:
        """From the first large read on, as of an open page, unless fields are read steadily."""
        return self._large_at > -inf and not self.needs_fields

    @property
    def had_large_reads(self) -> bool:
        """A few since the last fuse, and not steady ones."""
        return self._large_at > self._began_at and not self.needs_fields

    @property
    def is_read(self) -> bool:
        return bool(self._reads)

    @property
    def is_asked(self) -> bool:
        """Whether another read may be expected. A lone one that has ended is no reason to."""
        is_recent = self._clock() < self._read_at + self._timing.asked_for_s
        return self.is_read or (self._is_series and is_recent)

    def next_at(self, is_awaited: bool) -> float:
        """It lets a few large reads end first, or their memory and its own would add up. Some
        may follow any first read of the fields."""
        rest_s = self._timing.least_rest_s
        free_at = max(self._large_at + rest_s, self._fields_since + 2 * rest_s)
        free_at = -inf if self.needs_fields else free_at
        return self._rested_at if is_awaited else max(self._rested_at, self._due_at, free_at)

    def begin_fuse(self) -> None:
        self._began_at = self._clock()

    def end_fuse(self, processor_s: float) -> None:
        timing, now = self._timing, self._clock()
        took_s, used_s = (now - self._began_at, processor_s) if self._has_fused else (0, 0)
        self._has_fused = True
        usual_s = took_s / timing.usual_share - took_s
        # A step may be held through this fuse, the rest, the next fuse and the wait for a batch.
        spare_s = timing.longest_held_s - 2 * took_s - timing.flowing_s
        self._due_at = now + max(timing.least_rest_s, min(usual_s, timing.most_rest_s, spare_s))
        paid_until = max(self._rested_at, self._began_at - timing.credit_s)
        self._rested_at = paid_until + used_s / timing.most_share

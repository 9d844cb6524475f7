"""A stream's week: the vessel time under way and the time watched in each of its hours, in UTC."""

import msgspec
import numpy as np

from wakemap.area import Floats
from wakemap.model.learn.moments import Ints
from wakemap.model.publish.spans import Span

HOUR_S, HOURS = 3600, 168
LIMITS = (0, HOURS - 1), (0, 1023), (0, 1023)
"""A body has a row for each hour: its number, its seconds watched and its mean vessels."""
_STEPS = np.array([8, 16])
_LEAST = np.array([1, 2.0**-8])
_MONDAY_T = 4 * 24 * HOUR_S


def of(t: Floats) -> Ints:
    """Hour 0 begins a Monday."""
    return ((t - _MONDAY_T) // HOUR_S).astype(np.int64) % HOURS


def restored(rows: Ints) -> Floats:
    """(n, 2): each row's seconds watched and vessel time."""
    return np.cumprod(_LEAST * 2 ** (rows[:, 1:] / _STEPS), axis=1)


def is_stale(old: Ints, new: Ints) -> Ints:
    """Whether each row is worth sending again."""
    stale: Ints = (np.abs(new - old) > (0, 7, 4)).any(axis=1)
    return stale


class Week(msgspec.Struct):
    sums: Floats = msgspec.field(default_factory=lambda: np.zeros((HOURS, 2)))
    order: list[int] = []
    """The hours as they came, so that a row keeps its place."""

    def add(self, watched: list[Span], t: Floats, seconds: Floats) -> None:
        self.sums[:, 1] += np.bincount(of(t), seconds, HOURS)
        for start, end in watched:
            weeks = (end - start) // (HOURS * HOUR_S)
            start += weeks * HOURS * HOUR_S
            edges = np.arange(start // HOUR_S, end // HOUR_S + 2) * HOUR_S
            lengths_s = np.diff(edges.clip(start, end))
            self.sums[:, 0] += np.bincount(of(edges[:-1]), lengths_s, HOURS) + weeks * HOUR_S

    def absorb(self, rows: Ints) -> None:
        np.add.at(self.sums, rows[:, 0], restored(rows))

    def rounded(self) -> Ints:
        held = np.flatnonzero(self.sums[:, 0] >= 60)
        if len(held) > len(self.order):
            self.order += [hour for hour in held.tolist() if hour not in self.order]
        watched_s, seconds = self.sums[self.order].T
        steps = _STEPS * np.log2((np.transpose([watched_s, seconds / watched_s]) / _LEAST).clip(1))
        return np.column_stack([self.order, np.rint(steps).clip(max=1023)]).astype(np.int64)

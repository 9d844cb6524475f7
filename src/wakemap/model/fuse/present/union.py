"""The times in which some points were watched, where several watches may cover the same seconds."""

from typing import NamedTuple

import numpy as np

from wakemap.area import Floats
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import hours, pulses, stays
from wakemap.model.settings import present as settings

_SPANS_AT_ONCE = 4096
_DUTY_STEPS = 2**24  # So that sums of shares come back to zero exactly.
_MIXING = np.uint64(0x9E37_79B9_7F4A_7C15)


class Members(NamedTuple):
    """Each is a stay that covers a group of points, for a share of its seconds. The stays of one
    *layer* are united, and layers add up. An odd layer is of AIS."""

    group: Ints
    stay: Ints
    share: Floats
    """A negative share takes its stay's times out of the layer."""
    layer: Ints


def numbered(keys: Floats | Ints) -> Ints:
    """Each key's place among the distinct ones. It is quick where equal keys come in runs."""
    first = np.flatnonzero(np.diff(keys, prepend=keys[:1] - 1))
    return np.unique(keys[first], return_inverse=True)[1].repeat(np.diff(first, append=len(keys)))


def alike(point: Ints, what: Ints, points: int) -> tuple[Ints, Ints]:
    """Groups the points that are paired with the same numbers. Returns each point's group, and the
    pairs of one point of each group."""
    mixed = (what.astype(np.uint64) + np.uint64(1)) * _MIXING
    mixed = (mixed ^ mixed >> np.uint64(29)) * _MIXING >> np.uint64(24)
    names = np.bincount(point, mixed.astype(float), points)
    group = numbered(names)
    (example := np.empty(points, np.int64))[group] = np.arange(points)
    return group, np.flatnonzero(example[group[point]] == point)


class Union:
    """Results have a row for either kind of sensor, and a column for each point."""

    def __init__(self, table: stays.Table, members: Members, group: Ints) -> None:
        """`group` has each point's."""
        self.group, self._count = group, int(group.max(initial=-1)) + 1
        start, end, seconds = (table[name][members.stay] for name in ("start", "end", "seconds"))
        duty = np.rint(members.share * seconds / (end - start) * _DUTY_STEPS)
        t, layer, of = np.append(start, end), np.tile(members.layer, 2), np.tile(members.group, 2)
        order = np.lexsort((t, layer, of))
        level, t = np.append(duty, -duty)[order].cumsum() / _DUTY_STEPS, t[order]
        held = np.flatnonzero((level[:-1] > 0) & (np.diff(t) > 0))
        self._of, self._start, self._end = of[order[held]], t[held], t[held + 1]
        is_kind = layer[order[held]] % 2 == [[0], [1]]
        self._seconds = (self._end - self._start) * level[held].clip(max=1) * is_kind

    @property
    def first_t(self) -> Floats:
        return -self._most(-self._start.clip(0))[self.group]

    @property
    def last_t(self) -> Floats:
        return self._most(self._end)[self.group]

    @property
    def seconds(self) -> Floats:
        """(2, n)"""
        return self._sums(self._seconds).take(self.group, axis=1)

    def faded(self, now: Floats) -> tuple[Floats, Floats]:
        """(2, 3, n) the seconds in all, now and recently. Then as of when: its last watch, or
        each group's `now` if that is later."""
        now = np.maximum(self._most(self._end), now)
        left = stays.share_faded(self._start, self._end, now[self._of], pulses.MEMORY_S[:, None])
        sums = np.stack([self._sums(self._seconds * own) for own in (1, *left)], axis=1)
        return sums.take(self.group, axis=2), now[self.group]

    def since(self, at: Ints, t: Floats) -> Floats:
        """(2, n): the seconds for which these points were watched from these times on."""
        point, span = stays.matches(self._of, self.group[at])
        share = ((self._end[span] - t[point]) / (self._end - self._start)[span]).clip(0, 1)
        return np.array(
            [np.bincount(point, s[span] * share, len(at)) for s in self._seconds], float
        )

    def hourly(self, at: Ints, columns: Floats, duty: Floats) -> Floats:
        """(2, n, k): these points' seconds in each hour of the week, times (HOURS, k) columns.
        A span has its gaps in the hours of little `duty`."""
        wanted, place = np.unique(self.group[at], return_inverse=True)
        sums, (row, spans) = (
            np.zeros((2, len(wanted), columns.shape[1])),
            stays.matches(self._of, wanted),
        )
        for first in range(0, len(spans), _SPANS_AT_ONCE):
            own = spans[some := slice(first, first + _SPANS_AT_ONCE)]
            weeks, seconds = hours.spread(self._start[own], self._end[own]), self._seconds[:, own]
            weeks[seconds.sum(axis=0) < settings.UNBROKEN * weeks.sum(axis=1)] *= duty
            for total, its in zip(sums, seconds, strict=True):
                np.add.at(total, row[some], hours.shares(weeks) @ columns * its[:, None])
        return sums[:, place]

    def _sums(self, values: Floats) -> Floats:
        return np.array([np.bincount(self._of, own, self._count) for own in values], float)

    def _most(self, values: Floats) -> Floats:
        np.maximum.at(most := np.full(self._count, -np.inf), self._of, values)
        return most

"""The watch of callers that say nothing, and stand. It is the union of their times, since they may
have shared the vessels out. But the times of those that are seen to be `repeats` add up.

A *station* is a stream's box. It watches the cells that its own traffic has sailed beside. It
also watches a piece that lived only before or after its time, or whose station it takes turns
with. For that it must have seen much of that station's traffic, or else the piece must lie in its
box and be of a pattern that it has never seen.
"""

from collections.abc import Callable
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.batch import SQUARE_M
from wakemap.model.fuse.present import lulls, repeats
from wakemap.model.fuse.present.traffic import Traffic
from wakemap.model.fuse.watches import Watches
from wakemap.model.learn import moments
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import hours, pulses, stays
from wakemap.model.settings import present as settings

_AROUND_M = SQUARE_M / 2 * (np.indices((3, 3)).reshape(2, -1, 1) - 1)
_OVERLAP = 0.1  # Of their time, two stations that take turns may share so much.
_RIM_M, _ALONG = 40, np.sqrt(2) * (np.arange(8) - 3.5) / 8
_SPANS_AT_ONCE = 4096
_DUTY_STEPS = 2**24  # So that sums of shares come back to zero exactly.


class Assumed:
    def __init__(self, watches: Watches, vessels: Floats, cells: Traffic, labels: Ints) -> None:
        """`vessels` are each stream's recent ones, and `labels` each cell's pattern or -1."""
        self._watches = watches
        table, stream = lulls.watched(watches, vessels)
        keys = np.vstack([stays.columns(table)[:, 6:10].T, stream])
        order = np.lexsort(keys)
        begins = np.diff(keys[:, order], prepend=-1).any(axis=0)
        self._cells, self._table, self._station = cells, table[order], begins.cumsum() - 1
        self._boxes, self._stream = self._table[begins], stream[order][begins]
        self._boxes["shape"] = stays.BOX
        self._small = np.maximum(self._boxes["rx"], self._boxes["ry"]) <= settings.SIGHT_M / 2

        self.own = np.full(len(cells.x), -1)
        """Each cell's station, or -1."""
        cell, station = stays.matches(self._stream, cells.stream)
        inside = self._holds(station, cell, settings.BESIDE_M)
        self.own[cell[inside]] = station[inside]
        self._plots = self._sailed()
        pairs = self._beside(cells.x, cells.y, settings.BESIDE_M)
        self._end_relieved(labels, *pairs)
        self._pairs = np.hstack([pairs, self._in_turn(labels, *pairs)])
        self._repeats, spans = repeats.among([watch.sighted for watch in watches.each])
        if self._repeats:
            self._refute_lulls()
            self._cut(spans)
        self.union = self._united(self._pairs, len(cells.x))
        self.seconds, self.now, self.faded = self.union.totals(watches.now[self._stream])
        """By cell: the seconds watched, their streams' latest time, and (2, n) faded as of then."""
        if self._repeats:  # A cell may lie partly in another's water.
            at = np.flatnonzero(self.is_repeated(cells.stream))
            once_s, _, faded = self.once.totals(watches.now[self._stream])
            along = self._along(at).ravel()
            shares = self.shares(along.real, along.imag).reshape(3, len(at), len(_ALONG))
            known = np.isfinite(shares[0]).any(axis=1)
            at, mean = at[known], np.nanmean(shares[:, known], axis=2)
            self.seconds[at], self.faded[:, at] = once_s[at] / mean[0], faded[:, at] / mean[1:]

    def is_repeated(self, stream: Ints) -> NDArray[np.bool_]:
        return np.isin(stream, list(self._repeats))

    def shares(self, x: Floats, y: Floats) -> Floats:
        """(3, n): the watch of one sensor at a time over that of all, in all, now and recently. It
        is NaN where no traffic has sailed."""
        pairs, sums = self._beside(x, y, _RIM_M), []
        for once in True, False:
            seconds, _, faded = self._united(pairs, len(x), once).totals()
            sums.append(np.vstack([seconds, faded]))
        return np.where(sums[0][0] > 0, (sums[0] + 1e-9) / (sums[1] + 1e-9), np.nan)

    def _along(self, at: Ints) -> stays.Places:
        """(n, k): points that lie evenly along each of some cells."""
        _, front, back = probes = self._cells.probes[:, at, None]
        return np.asarray(probes.mean(axis=0) + (front - back) * _ALONG)

    @cached_property
    def _strengths(self) -> repeats.Strengths:
        cells = self._cells
        along = self._along(at := np.flatnonzero(self.is_repeated(cells.stream))).ravel()
        point, station = self._beside(along.real, along.imag, _RIM_M)
        cell = at[point // len(_ALONG)]
        keys, pair = np.unique(
            cells.stream[cell] << 24 | self._stream[station], return_inverse=True
        )
        shares = np.bincount(
            pair, cells.seconds[cell] / np.bincount(cells.stream, cells.seconds)[cells.stream[cell]]
        )
        weeks = [watch.timetables.week for watch in self._watches.each]
        pairs = (divmod(key, 1 << 24) for key in keys.tolist())
        return repeats.strengths(weeks, dict(zip(pairs, shares.tolist(), strict=True)))

    @cached_property
    def once(self) -> "Union":
        """As `union`, of one sensor at a time."""
        return self._united(self._pairs, len(self.own), once=True) if self._repeats else self.union

    @cached_property
    def alone(self) -> "Union":
        """The same, without the stations that repeat each cell's own stream."""
        if not self._repeats:
            return self.union
        keys = self._cells.stream[self._pairs[0]] << 24 | self._stream[self._pairs[1]]
        return self._united(self._pairs[:, ~np.isin(keys, self._twice)], len(self.own), once=True)

    def _cut(self, spans: Floats) -> None:
        """Parts each stay where its stream begins and ceases to repeat others."""
        start, end, seconds = (self._table[name] for name in ("start", "end", "seconds"))
        since, until = np.sort(spans, axis=0)[:, self._stream[self._station]].clip(start, end)
        edges, table = np.transpose([start, since, until, end]), self._table.repeat(3)
        table["start"], table["end"] = edges[:, :3].ravel(), edges[:, 1:].ravel()
        table["seconds"] = (np.diff(edges) * (seconds / (end - start))[:, None]).ravel()
        at = np.flatnonzero(table["end"] > table["start"])
        self._table, self._station, self._adds = table[at], self._station[at // 3], at % 3 == 1

    def _refute_lulls(self) -> None:
        """One was an outage if a stream that repeats it then saw a vessel in its water."""
        its, stream = repeats.joined([watch.sighted for watch in self._watches.each])
        seen, station = self._beside(its.place.real, its.place.imag, 0)
        own = np.isin(stream[seen] << 24 | self._stream[station], self._twice)
        quiet = np.flatnonzero(self._table["shape"] == stays.LULL)
        at, lull = stays.matches(self._station[quiet], station[own])
        t, spans = its.t[seen[own][at]], self._table[quiet[lull]]
        during = (spans["start"] + settings.GAP_S < t) & (t < spans["end"] - settings.GAP_S)
        self._table["seconds"][quiet[lull[during]]] = 0

    def _end_relieved(self, labels: Ints, cell: Ints, station: Ints) -> None:
        """So was a station's last, if a sensor of another kind has long since seen a piece of its
        own pattern, which lies mostly in its water. The arguments are as for `_in_turn`."""
        cells, table = self._cells, self._table
        silent_t = self._watches.now[self._stream]
        other = (self.own[cell] < 0) & (cells.life[1, cell] > silent_t[station] + settings.LATE_S)
        if not other.any():
            return
        sailed = (labels << 24 | self.own)[(labels >= 0) & (self.own >= 0)]
        other &= np.isin(labels[cell] << 24 | station, sailed)
        cell, station = cell[other], station[other]
        keys, pair = np.unique(cells.component[cell] << 24 | station, return_inverse=True)
        whole_s = np.bincount(cells.component, cells.seconds)[keys >> 24]
        relieved = keys[np.bincount(pair, cells.seconds[cell]) > whole_s / 2] & (1 << 24) - 1
        last = (table["shape"] == stays.LULL) & (table["start"] >= silent_t[self._station])
        table["seconds"][last & np.isin(self._station, relieved)] = 0

    @cached_property
    def _twice(self) -> list[int]:
        return [one << 24 | other for one, others in self._repeats.items() for other in others]

    def _united(self, pairs: Ints, points: int, once: bool = False) -> "Union":
        def layers(groups: Ints, stations: Ints, member: Ints, stay: Ints) -> Floats:
            its = repeats.layers(groups, self._stream[stations], self._repeats, self._strengths)
            return np.where(self._adds[stay], np.take(its, member, axis=1), [[0], [1]])

        return Union(
            self._table,
            self._station,
            pairs,
            points,
            layers if self._repeats and not once else None,
        )

    def at(
        self, x: Floats, y: Floats, hour: int | None, once: bool = False
    ) -> tuple[Floats, Floats]:
        """For how long some points were watched, or in one hour of the day, and up to when."""
        if not len(self._table):
            return np.zeros(len(x)), np.full(len(x), -np.inf)
        point, box, _ = stays.Stays(self._boxes[self._small], np.zeros((0, 3))).covering(x, y)
        east, north = (_AROUND_M + np.array([x, y])[:, None]).reshape(2, -1)
        near, station = self._beside(east, north, SQUARE_M / 2)
        pairs = np.hstack([[point, np.flatnonzero(self._small)[box]], [near % len(x), station]])
        seconds, last_t, _ = (union := self._united(pairs, len(x), once)).totals()
        if hour is not None:
            seconds = union.hourly(
                np.arange(len(x)), hours.IN_SLOTS[:, [hour]], self._watches.boxed_duty
            )[:, 0]
        return seconds, last_t

    def _holds(self, station: Ints, cell: Ints, margin_m: float = 0) -> NDArray[np.bool_]:
        x, y, rx, ry = stays.columns(self._boxes)[station, 6:10].T
        off_m = np.maximum(abs(self._cells.x[cell] - x) - rx, abs(self._cells.y[cell] - y) - ry)
        return np.less_equal(off_m, margin_m)

    def _sailed(self) -> tuple[Ints, Ints, Floats]:
        """Squares, stations, and (4, n) the greatest x, y, -x and -y of their traffic there."""
        cells, at = self._cells, np.flatnonzero(self.own >= 0)
        keys = stays.tiles_of(cells.x[at], cells.y[at], SQUARE_M) << 24 | self.own[at]
        order = keys.argsort(kind="stable")
        first, at = moments.starts(keys[order]), at[order]
        middle, half = np.array([cells.x[at], cells.y[at]]), cells.half_m[:, at]
        edges = np.maximum.reduceat(np.vstack([middle + half, half - middle]), first, axis=1)
        return keys[order][first] >> 24, self.own[at][first], edges

    def _beside(self, x: Floats, y: Floats, margin_m: float) -> Ints:
        """(2, n): points, and the stations whose traffic has sailed beside them."""
        squares, stations, edges = self._plots
        point, plot = stays.matches(squares, stays.tiles_of(x, y, SQUARE_M))
        near = (np.array([x, y, -x, -y]).take(point, 1) <= (edges + margin_m).take(plot, 1)).all(0)
        return np.array([point[near], stations[plot[near]]])

    def _in_turn(self, labels: Ints, cell: Ints, station: Ints) -> Ints:
        """(2, n): cells, and the stations that watched them before or after their piece's life.
        The last two arguments are as `_beside` gives them."""
        (first_t, last_t), count = self._cells.life, len(self._stream)
        began = np.minimum.reduceat(self._table["start"], firsts := moments.starts(self._station))
        boxed = self._table["shape"] == stays.BOX
        ended = np.maximum.reduceat(self._table["end"] * boxed, firsts)
        after = np.maximum(last_t - settings.STEP_S, first_t + settings.STEP_S)
        before = np.minimum(first_t + settings.STEP_S, last_t - settings.STEP_S)
        able = (began > after.min(initial=np.inf)) | (ended < before.max(initial=-np.inf))
        seconds = np.add.reduceat(self._table["seconds"] * boxed, firsts)
        both_s = np.maximum.outer(ended, ended) - np.minimum.outer(began, began)
        turns = seconds + seconds[:, None] < (1 + _OVERLAP) * both_s
        turns &= np.minimum.outer(ended, ended) > np.maximum.outer(began, began)
        np.fill_diagonal(turns, False)
        if not (able := able | turns.any(axis=0)).any():
            return np.zeros((2, 0), np.int64)
        outside = (began[able] > after[:, None]) | (ended[able] < before[:, None])
        near, other = (outside | turns[:, able][self.own] & (self.own >= 0)[:, None]).nonzero()
        other, seen = np.flatnonzero(able)[other], np.zeros((count + 1, count + 1))
        np.add.at(seen, (self.own[cell], station), self._cells.seconds[cell])
        kin = seen > settings.KIN_SHARE * seen.diagonal()[:, None]
        kin[-1] = False  # Of the cells that have no station.
        watched = kin[self.own[near], other] | kin[other, self.own[near]]
        sailed = (labels * count + self.own)[(labels >= 0) & (self.own >= 0)]
        unseen = ~np.isin(labels[near] * count + other, sailed)
        watched |= unseen & self._small[other] & self._holds(other, near)
        return np.array([near[watched], other[watched]])


class Union:
    """The times in which any of its stations watched each point. Points with the same stations are
    a group, and share the work."""

    def __init__(
        self,
        table: stays.Table,
        stations: Ints,
        pairs: Ints,
        points: int,
        layers: Callable[[Ints, Ints, Ints, Ints], Floats] | None = None,
    ) -> None:
        """`stations` are those of the stays, and `pairs` (2, n) points and theirs. `layers` numbers
        each group's stays, and weighs them. The times of different numbers add up."""
        keys = np.sort(pairs[0] << 24 | pairs[1])
        keys = keys[moments.starts(keys)]
        point, station = keys >> 24, keys & (1 << 24) - 1
        names = np.bincount(point, np.modf(np.sqrt(station + np.pi) * 1e4)[0] + 1, points)
        _, example, self._group = np.unique(names, return_index=True, return_inverse=True)
        chosen, self._count = example[self._group[point]] == point, len(example)
        self._members = self._group[point[chosen]], station[chosen]
        member, stay = stays.matches(stations, station[chosen])
        own, group = table[stay], np.tile(self._members[0][member], 2)
        layer, worth = layers(*self._members, member, stay) if layers else np.ones((2, len(stay)))
        duty = np.rint(worth * own["seconds"] / (own["end"] - own["start"]) * _DUTY_STEPS)
        order = np.lexsort((t := np.append(own["start"], own["end"]), np.tile(layer, 2), group))
        level, t = np.append(duty, -duty)[order].cumsum() / _DUTY_STEPS, t[order]
        held = np.flatnonzero((level[:-1] > 0) & (np.diff(t) > 0))
        self._of, self._start, self._end = group[order][held], t[held], t[held + 1]
        self._seconds = (self._end - self._start) * level[held].clip(max=1)

    def totals(self, later_t: Floats | None = None) -> tuple[Floats, Floats, Floats]:
        """As of the end of each point's watch, or of a `later_t` of one of its stations."""
        np.maximum.at(now := np.full(self._count, -np.inf), self._of, self._end)
        if later_t is not None:
            np.maximum.at(now, self._members[0], later_t[self._members[1]])
        faded = stays.share_faded(self._start, self._end, now[self._of], pulses.MEMORY_S[:, None])
        sums = [np.bincount(self._of, self._seconds * own, self._count) for own in (1, *faded)]
        by_point = np.array(sums, float)[:, self._group]
        return by_point[0], now[self._group], by_point[1:]

    def hourly(self, at: Ints, columns: Floats, duty: Floats) -> Floats:
        """(n, k): these points' seconds in each hour of the week, times (HOURS, k) columns.
        A span has its gaps in the hours of little `duty`."""
        sums = np.zeros((self._count, columns.shape[1]))
        spans = np.flatnonzero(np.isin(self._of, self._group[at]))
        for own in np.array_split(spans, len(spans) // _SPANS_AT_ONCE + 1):
            weeks = hours.spread(self._start[own], self._end[own])
            weeks[self._seconds[own] < settings.UNBROKEN * weeks.sum(axis=1)] *= duty
            np.add.at(sums, self._of[own], hours.shares(weeks) @ columns * self._seconds[own, None])
        return sums[self._group[at]]

    def since(self, at: Ints, t: Floats) -> Floats:
        """The seconds for which these points were watched from these times on."""
        point, span = stays.matches(self._of, self._group[at])
        share = ((self._end[span] - t[point]) / (self._end - self._start)[span]).clip(0, 1)
        return np.bincount(point, self._seconds[span] * share, len(at)).astype(float)

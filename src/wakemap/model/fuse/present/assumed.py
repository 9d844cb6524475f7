"""The watch of callers that say nothing, and stand. It is the union of their times, since they may
have shared the vessels out.

A *station* is a stream's box. It watches the cells that its own traffic has sailed beside. It
also watches a piece that lived only before or after its time, if that lies in its box, or if it
has seen much of the traffic of the piece's station.
"""

from collections.abc import Sequence

import numpy as np

from wakemap.area import Floats
from wakemap.batch import SQUARE_M
from wakemap.model.fuse.present.traffic import Traffic
from wakemap.model.fuse.watches import Watch
from wakemap.model.learn import moments
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import pulses, stays
from wakemap.model.settings import present as settings

_FEWEST_STREAMS = 3


class Assumed:
    def __init__(self, watches: Sequence[Watch], vessels: Floats, cells: Traffic) -> None:
        """`vessels` are each stream's recent ones."""
        self._cells, (table, stream) = cells, _watched(watches, vessels)
        now = np.array([watch.now for watch in watches], float)
        boxes = np.column_stack([stream, stays.columns(table)[:, 6:10]])
        boxes, station = np.unique(boxes, axis=0, return_inverse=True)
        self._stream, self._boxes = boxes[:, 0].astype(np.int64), boxes[:, 1:].T
        order = station.ravel().argsort(kind="stable")
        self._table, self._first = (
            table[order],
            np.append(moments.starts(station.ravel()[order]), len(order)),
        )
        self.own = self._stations()
        """Each cell's station, or -1."""
        self._plots = self._sailed()
        cell, station = self._beside(cells.x, cells.y, settings.BESIDE_M)
        pairs = np.hstack([[cell, station], self._in_turn(cell, station)])
        self._spells = _Spells(self._table, self._first, pairs, len(cells.x))
        self.seconds, self.now, self.faded = self._spells.totals(now[self._stream])
        """By cell: the seconds watched, their streams' latest time, and (2, n) faded as of then."""

    def since(self, at: Ints, t: Floats) -> Floats:
        """The seconds for which these cells were watched from these times on."""
        return self._spells.since(at, t)

    def at(self, x: Floats, y: Floats) -> tuple[Floats, Floats]:
        """The seconds for which some points were watched, and up to when."""
        small = np.flatnonzero(self._boxes[2:].max(axis=0, initial=0) <= settings.SIGHT_M / 2)
        boxes = np.zeros(len(small), stays.STAY)
        boxes["shape"], stays.columns(boxes)[:, 6:10] = stays.BOX, self._boxes.T[small]
        point, station, _ = stays.Stays(boxes, np.zeros((0, 3))).covering(x, y)
        pairs = [np.array([point, small[station]])]
        for east, north in np.ndindex(3, 3):
            point, station = self._beside(
                x + (east - 1) * SQUARE_M / 2, y + (north - 1) * SQUARE_M / 2, SQUARE_M / 2
            )
            pairs.append(np.array([point, station]))
        return _Spells(self._table, self._first, np.hstack(pairs), len(x)).totals()[:2]

    def _stations(self) -> Ints:
        cells, own = self._cells, np.full(len(self._cells.x), -1)
        first, stop = (self._stream.searchsorted(cells.stream, side) for side in ("left", "right"))
        cell, station = np.arange(len(own)).repeat(stop - first), moments.runs(first, stop - first)
        inside = self._hold(station, cells.x[cell], cells.y[cell], settings.BESIDE_M)
        own[cell[inside]] = station[inside]
        return own

    def _hold(self, station: Ints, x: Floats, y: Floats, margin_m: float = 0) -> Ints:
        east, north, rx, ry = self._boxes[:, station]
        held: Ints = (np.abs(x - east) <= rx + margin_m) & (np.abs(y - north) <= ry + margin_m)
        return held

    def _sailed(self) -> tuple[Ints, Ints, Floats]:
        """Squares, stations, and (4, n) the greatest x, y, -x and -y of their traffic there."""
        cells, at = self._cells, np.flatnonzero(self.own >= 0)
        keys = _squares(cells.x[at], cells.y[at]) << 24 | self.own[at]
        order = keys.argsort(kind="stable")
        first, at = moments.starts(keys[order]), at[order]
        middle, half = np.array([cells.x[at], cells.y[at]]), cells.half_m[:, at]
        edges = np.maximum.reduceat(np.vstack([middle + half, half - middle]), first, axis=1)
        return keys[order][first] >> 24, self.own[at][first], edges

    def _beside(self, x: Floats, y: Floats, margin_m: float) -> tuple[Ints, Ints]:
        """Points, and the stations whose traffic has sailed beside them."""
        (squares, stations, edges), wanted = self._plots, _squares(x, y)
        first, stop = (squares.searchsorted(wanted, side) for side in ("left", "right"))
        point, plot = np.arange(len(x)).repeat(stop - first), moments.runs(first, stop - first)
        near = (np.array([x, y, -x, -y])[:, point] <= edges[:, plot] + margin_m).all(axis=0)
        return point[near], stations[plot[near]]

    def _in_turn(self, cell: Ints, station: Ints) -> Ints:
        """(2, n): cells, and the stations that watched them before or after their piece's life."""
        cells, count, slack_s = self._cells, len(self._stream), settings.STEP_S
        began = np.minimum.reduceat(self._table["start"], self._first[:-1])
        ended = np.maximum.reduceat(self._table["end"], self._first[:-1])
        first_t, last_t = cells.life
        later, earlier = (
            np.maximum(last_t - slack_s, first_t + slack_s),
            np.minimum(first_t + slack_s, last_t - slack_s),
        )
        at = np.flatnonzero(
            (later < began.max(initial=-np.inf)) | (earlier > ended.min(initial=np.inf))
        )
        others = np.flatnonzero(
            (began > later.min(initial=np.inf)) | (ended < earlier.max(initial=-np.inf))
        )
        near, other = (
            (began[others] > later[at, None]) | (ended[others] < earlier[at, None])
        ).nonzero()
        near, other = at[near], others[other]
        if not len(near):
            return np.zeros((2, 0), np.int64)
        housed = self.own[cell] >= 0
        seen = np.bincount(
            self.own[cell[housed]] * count + station[housed], cells.seconds[cell[housed]], count**2
        )
        seen = seen.reshape(count, count)
        kin = seen > settings.KIN_SHARE * seen.diagonal()[:, None]
        kin = (kin | kin.T)[self.own[near], other] & (self.own[near] >= 0)
        small = self._boxes[2:, other].max(axis=0) <= settings.SIGHT_M / 2
        watched = kin | small & self._hold(other, cells.x[near], cells.y[near])
        return np.array([near[watched], other[watched]])


class _Spells:
    """The times in which any of its stations watched each point. Points with the same stations
    share the work."""

    def __init__(self, table: stays.Table, first: Ints, pairs: Ints, points: int) -> None:
        point, station = np.divmod(np.unique(pairs[0] * len(first) + pairs[1]), len(first))
        names = np.bincount(
            point, np.random.default_rng(0).integers(1, 1 << 40, len(first))[station], points
        )
        _, example, self._group = np.unique(names, return_index=True, return_inverse=True)
        chosen = example[self._group[point]] == point
        self._members = self._group[point[chosen]], station[chosen]
        sizes = np.diff(first)[station[chosen]]
        own = table[moments.runs(first[station[chosen]], sizes)]
        duty = np.rint(own["seconds"] / (own["end"] - own["start"]) * 2**24)
        group, t = (
            np.tile(self._group[point[chosen]].repeat(sizes), 2),
            np.r_[own["start"], own["end"]],
        )
        order = np.lexsort((t, group))
        level, t, group = np.r_[duty, -duty][order].cumsum() / 2**24, t[order], group[order]
        held = np.flatnonzero((level[:-1] > 0) & (np.diff(t) > 0))
        self._of, self._start, self._end = group[held], t[held], t[held + 1]
        self._seconds, self._groups = (
            (self._end - self._start) * level[held].clip(max=1),
            len(example),
        )

    def totals(self, later_t: Floats | None = None) -> tuple[Floats, Floats, Floats]:
        """As of the end of each point's watch, or of a `later_t` of one of its stations."""
        np.maximum.at(now := np.full(self._groups, -np.inf), self._of, self._end)
        if later_t is not None:
            np.maximum.at(now, self._members[0], later_t[self._members[1]])
        faded = stays.share_faded(self._start, self._end, now[self._of], pulses.MEMORY_S[:, None])
        sums = np.array(
            [np.bincount(self._of, self._seconds * own, self._groups) for own in (1, *faded)], float
        )
        return sums[0, self._group], now[self._group], sums[1:, self._group]

    def since(self, at: Ints, t: Floats) -> Floats:
        first, stop = (self._of.searchsorted(self._group[at], side) for side in ("left", "right"))
        point, spell = np.arange(len(at)).repeat(stop - first), moments.runs(first, stop - first)
        share = ((self._end[spell] - t[point]) / (self._end - self._start)[spell]).clip(0, 1)
        return np.bincount(point, self._seconds[spell] * share, len(at)).astype(float)


def _watched(watches: Sequence[Watch], vessels: Floats) -> tuple[stays.Table, Ints]:
    """The stays, and each one's stream. One that saw its vessels leave has nothing to send, and is
    in a lull for as long as the fleet goes on."""
    every = stays.joined([watch.stays for watch in watches]).table
    stream = np.arange(len(watches)).repeat([len(watch.boxed) for watch in watches])
    now, seconds = (
        np.array([(watch.now, watch.seconds) for watch in watches], float).reshape(-1, 2).T
    )
    boxed = np.concatenate([np.zeros(0, bool), *(watch.boxed for watch in watches)])
    table, own = every[boxed], stream[boxed]
    ahead = table["start"] > now[own] + settings.GAP_S
    for name in "start", "end":  # What is dated ahead counts only in the long run.
        table[name][ahead] -= 2.0**41
    quiet = np.array([watch.quiet for watch in watches], bool)
    at = np.flatnonzero(
        quiet[own] & (table["end"] == now[own]) & (now[own] < now.max(initial=0) - settings.GAP_S)
    )
    if len(at):
        lulls, waiting = table[at], now[own[at], None]
        waited_s = np.minimum(now - waiting, seconds).clip(0, settings.QUIET_S)
        # A stream that is far ahead may have a wrong clock, and one that is behind may have ended.
        beside = (now > waiting + settings.GAP_S) & (now - seconds < waiting + settings.QUIET_S)
        beside |= (np.abs(now - waiting) <= settings.GAP_S) & ~quiet
        waited_s = np.sort(np.where(beside, waited_s, -1))[
            np.arange(len(at)), -((beside.sum(axis=1) + 1) // 2)
        ]
        lulls["shape"], lulls["mark"] = stays.LULL, 8 * vessels[own[at]]
        lulls["start"], lulls["end"], lulls["seconds"] = (
            lulls["end"],
            lulls["end"] + waited_s,
            waited_s,
        )
        table, own = np.r_[table, lulls[waited_s > 0]], np.r_[own, own[at][waited_s > 0]]
    kept = ~_failed_together(table)
    return table[kept], own[kept]


def _failed_together(table: stays.Table) -> Ints:
    """The lulls that were an outage. A lane that empties falls silent craft by craft."""
    at = np.flatnonzero(
        (table["shape"] == stays.LULL) & (table["mark"] < 16 * settings.FEW_VESSELS)
    )
    at = at[table["start"][at].argsort(kind="stable")]
    began, upto = table["start"][at], np.r_[0, table["mark"][at].cumsum() / 8]
    first, stop = (
        began.searchsorted(began),
        began.searchsorted(began + settings.TOGETHER_S, "right"),
    )
    around = began.searchsorted([began - settings.MEMORY_S[1], began + settings.MEMORY_S[1]])
    together = (stop - first >= _FEWEST_STREAMS) & (stop - first > 0.6 * (around[1] - around[0]))
    together &= upto[stop] - upto[first] > settings.FEW_VESSELS
    outages, failed = np.r_[began[together], np.inf], np.zeros(len(table), bool)
    failed[at] = outages[outages.searchsorted(began - settings.TOGETHER_S)] < began + settings.GAP_S
    return failed


def _squares(x: Floats, y: Floats) -> Ints:
    column, row = (
        np.floor(np.clip(each / SQUARE_M, -8191, 8191)).astype(np.int64) for each in (x, y)
    )
    return column + 8192 << 14 | row + 8192

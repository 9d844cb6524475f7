"""Finds where voyages end and others begin just beyond, on the same course, by their tracks' ids.

The rows of two close berths lie much as those of a lane, but no vessel crosses between them.

1. A *voyage* goes on while its vessel keeps ahead at a quarter of its speed, for up to ten minutes.
   It counts once it has come 200 m, which a moored vessel's swing does not.
2. A start counts if about as many voyages have ended just astern as have begun beside it; if none
   of those leads to it, as when a radar changes an id; and if the water astern was being watched.
3. It marks the leaves from those ends to itself. A cell names the ninths of its square whose marks
   are a good share of the passes on its course, and says how large a share.
"""

from collections.abc import Callable

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.batch import Batch
from wakemap.model.learn import moments
from wakemap.model.learn.moments import LEAF_M, Ints
from wakemap.model.publish import rounding
from wakemap.model.publish.stays import Places, Stays

_ROW = np.dtype([("t", "<f8"), ("z", "<c16"), ("v", "<c16")])
_VOYAGE = np.dtype([("track", "<i8"), ("first", _ROW), ("last", _ROW)])
_MARK = np.dtype([("z", "<c16"), ("way", "<c16"), ("count", "<f8")])
_Table = NDArray[np.void]

_UNDER_WAY_M_S, _AHEAD, _NOISE_M, _SAILED_M = 1.0, 0.25, 50.0, 200.0
_HALT_S, _LOST_S, _LAPSE_S = 30.0, 600.0, 60.0
"""No shorter silence ends a voyage, and any longer does. A lost track has a new id so soon."""
_RECALLED, _MOST_MARKS = 512, 1024
_APART_M, _BESIDE_M, _ALIKE = 400.0, 250.0, 0.7
"""Ends and starts lie so far apart and aside, and their courses have at least this cosine."""
_LEAST, _SHARES = 2, np.array([0.1, 0.15, 0.3, 0.45])
"""Each of these that its marks reach stands for a quarter of its traffic, since some are missed."""
_ASTERN = np.array([1 + 0.3j, 1 - 0.3j])
"""Whence a vessel may have come. A lane may run along the rim of the watched water."""
NINTHS = (np.arange(9) % 3 + 0.5 + 1j * (np.arange(9) // 3 + 0.5)) / 3
"""The middle of each bit's part of a cell."""


class Berths(msgspec.Struct):
    voyages: _Table = msgspec.field(default_factory=lambda: np.zeros(0, _VOYAGE))
    marks: _Table = msgspec.field(default_factory=lambda: np.zeros(0, _MARK))
    named: Ints = msgspec.field(default_factory=lambda: np.zeros((2, 0), np.int64))
    """The addresses of cells in order, and their ninths."""
    has_news: bool = False

    def follow(self, batch: Batch, row_s: float, watched: Callable[[], Stays]) -> None:
        if batch.track is None:
            return
        new = np.empty(len(batch), _VOYAGE)
        new["track"], rows = batch.track, new["last"]
        rows["t"], rows["z"], rows["v"] = batch.t, batch.x + 1j * batch.y, batch.vx + 1j * batch.vy
        new["first"], is_under_way = rows, abs(rows["v"]) > _UNDER_WAY_M_S
        if not len(at := np.flatnonzero(is_under_way & (batch.track >= 0))):
            return
        both = _joined(self.voyages, new.take(at))
        both = both.take(np.lexsort((both["last"]["t"], both["track"])))
        before, after = both["last"][:-1], both["first"][1:]
        took_s, speeds = after["t"] - before["t"], (abs(before["v"]), abs(after["v"]))
        ahead_m = ((after["z"] - before["z"]) * (before["v"] + after["v"]).conj()).real
        goes_on = ahead_m / np.add(*speeds) + _NOISE_M > _AHEAD * np.minimum(*speeds) * took_s
        goes_on = (goes_on | (took_s < _HALT_S)) & (took_s <= max(_LOST_S, 2.5 * row_s))
        goes_on &= np.diff(both["track"]) == 0
        voyages = both.take(np.flatnonzero(np.append(True, ~goes_on)))
        had_sailed, voyages["last"] = _have_sailed(voyages), both["last"][np.append(~goes_on, True)]
        sailed, now = _have_sailed(voyages), batch.t.max()
        if (sailed & ~had_sailed).any():
            new, ended_t = voyages["first"][sailed & ~had_sailed], now - 2.5 * row_s
            self._judge(new[-_RECALLED // 8 :], voyages[sailed], ended_t, row_s, watched)
        kept = np.flatnonzero(sailed | (abs(now - voyages["last"]["t"]) < _LOST_S))
        ago_s = abs(now - voyages["last"]["t"][kept])
        self.voyages = voyages.take(kept[ago_s.argsort(kind="stable")[:_RECALLED]])

    def _judge(
        self, new: _Table, known: _Table, ended_t: float, row_s: float, watched: Callable[[], Stays]
    ) -> None:
        """Of `new` starts, among the `known` voyages."""
        way, row_m = new["v"] / abs(new["v"]), row_s * abs(new["v"])

        def near(rows: _Table, from_m: Floats, to_m: Floats) -> tuple[Floats, NDArray[np.bool_]]:
            off = (rows["z"] - new["z"][:, None]) * way[:, None].conj()
            found = (from_m[:, None] < off.real) & (off.real < to_m[:, None])
            found &= (rows["v"] * way[:, None].conj()).real > _ALIKE * abs(rows["v"])
            return off.real, found & (abs(off.imag) < _BESIDE_M)

        ends = known["last"][known["last"]["t"] < ended_t]
        ahead_m, astern = near(ends, -_APART_M - 2 * row_m, 0 * row_m + _NOISE_M)
        if not (counts := astern.sum(axis=1) >= _LEAST).any():
            return
        beside = near(known["first"], -row_m - _NOISE_M, row_m + _APART_M / 4)[1]
        counts &= 2 * astern.sum(axis=1) >= beside.sum(axis=1)
        took_s = new["t"][:, None] - ends["t"]
        beyond = ends["z"] + took_s * ends["v"] - new["z"][:, None]
        beyond[(took_s <= 0) | (took_s > 2.5 * row_s + _LAPSE_S)] = np.inf
        # In dense traffic one leads there by chance, as one then does to a place nearby.
        leads = abs(beyond[:, :, None] + way[:, None, None] * _NOISE_M * np.array([0, -2, 2]))
        is_led = (leads < _NOISE_M).any(axis=1)
        counts &= ~is_led[:, 0] | is_led[:, 1:].any(axis=1)
        if not len(at := np.flatnonzero(counts)):
            return
        stays, back_s = watched(), 1.5 * row_s + _NOISE_M / abs(new["v"][at])
        before = (new["z"][at] - _ASTERN[:, None] * back_s * new["v"][at]).ravel()
        point, stay, share = stays.covering(before.real, before.imag)
        start, end, seconds = (stays.table[name][stay] for name in ("start", "end", "seconds"))
        then_t = (new["t"][at] - back_s)[point % len(at)]
        share = share * seconds / (end - start).clip(1) * ((start <= then_t) & (then_t <= end))
        for k in at[
            (np.bincount(point, share, len(before)).reshape(-1, len(at)) > 0.9).all(axis=0)
        ]:
            from_m = min(np.sort(ahead_m[k, astern[k]])[-_LEAST], 0)
            self._mark(new["z"][k] + way[k] * np.arange(from_m, 1, LEAF_M / 2), way[k])

    def _mark(self, places: Places, way: complex, count: float = 1) -> None:
        leaves = np.floor(places.real / LEAF_M) + 1j * np.floor(places.imag / LEAF_M)
        for z in (np.unique(leaves) + 0.5 + 0.5j) * LEAF_M:
            marks = self.marks
            if (own := (marks["z"] == z) & ((marks["way"] / way).real > _ALIKE)).any():
                marks["count"][own.argmax()] += count
            else:
                self.marks = _joined(marks, np.array([(z, way, count)], _MARK))
        if len(self.marks) > _MOST_MARKS:
            self.marks = self.marks[self.marks["count"].argsort(kind="stable")[_MOST_MARKS // 4 :]]
        self.has_news = True

    def absorb(self, rows: rounding.Rows) -> None:
        """Takes the ninths out of a body's cells."""
        cells = rows[rounding.ninths(rows) > 0]
        (seconds, mean, _), size_m = rounding.restore(cells), rounding.size_m(cells)
        count = moments.passes(seconds, mean, size_m) * doubted(rounding.ninths(cells)) / 2
        corner = _corners(cells)
        for k, ninth in np.argwhere(rounding.ninths(cells)[:, None] >> np.arange(9) & 1):
            way = np.exp(1j * np.arctan2(mean[k, 3], mean[k, 2]))
            self._mark(corner[k] + size_m[k] * NINTHS[[ninth]], way, max(count[k], _LEAST + 1))
        rows[:, rounding.DORMANT] &= 1

    def name(self, rows: rounding.Rows, is_recut: bool) -> rounding.Rows:
        """A body's cells, with their ninths."""
        if len(self.marks) and (self.has_news or is_recut):
            self.has_news, ninths = False, self._ninths(rows)
            self.named = np.array([rounding.addresses(rows), ninths])[:, ninths > 0]
        if self.named.size and len(rows):
            at = (addresses := rounding.addresses(rows)).searchsorted(self.named[0]) % len(rows)
            held = addresses[at] == self.named[0]
            rows[at[held], rounding.DORMANT] |= (self.named[1, held] << 1).astype(np.int16)
        return rows

    def _ninths(self, rows: rounding.Rows) -> Ints:
        z, way, count = (self.marks[name] for name in ("z", "way", "count"))
        corner, size_m = _corners(rows), rounding.size_m(rows)
        off = z[:, None] - (corner + size_m * (0.5 + 0.5j))
        mark, cell = (np.maximum(abs(off.real), abs(off.imag)) < size_m / 2 + LEAF_M).nonzero()
        seconds, mean, _ = rounding.restore(rows[cell])
        velocity, part = mean[:, 2] + 1j * mean[:, 3], off[mark, cell] / size_m[cell] + 0.5 + 0.5j
        is_alike = (velocity * way[mark].conj()).real > _ALIKE * abs(velocity)
        column, row = np.floor(3 * np.array([part.real, part.imag])).astype(np.int64)
        is_within = (np.minimum(column, row) >= 0) & (np.maximum(column, row) < 3)
        passes = moments.passes(seconds, mean, size_m[cell]) * is_alike
        np.maximum.at(
            among := np.bincount(mark, passes * is_within, len(z)).clip(1.0), mark, passes
        )

        apart = (z - z[:, None]) * way[:, None].conj()
        is_abreast = (abs(apart.real) <= LEAF_M / 2) & (abs(apart.imag) < _BESIDE_M)
        abreast = (is_abreast & ((way * way[:, None].conj()).real > _ALIKE)) @ count
        share = abreast * (abreast > _LEAST) / among
        quarters = _SHARES.searchsorted(share)[mark] * is_alike
        bits = (quarters > 0) << column.clip(0, 2) + 3 * row.clip(0, 2) | (
            1 << quarters
        ) - 1 >> 1 << 9
        np.bitwise_or.at(ninths := np.zeros(len(rows), np.int64), cell, bits)
        return ninths


def doubted(ninths: Ints) -> Floats:
    """The share of each cell's traffic that may end there. Three more bits each add a quarter."""
    return np.asarray((ninths > 0) + (ninths[:, None] >> np.arange(9, 12) & 1).sum(axis=1)) / 4


def _have_sailed(voyages: _Table) -> NDArray[np.bool_]:
    return np.asarray(abs(voyages["last"]["z"] - voyages["first"]["z"]) > _SAILED_M)


def _corners(rows: rounding.Rows) -> Places:
    corner = (rows[:, rounding.COLUMN] + 1j * rows[:, rounding.ROW]) * rounding.size_m(rows)
    return np.asarray(corner + moments.ORIGIN_M * (1 + 1j))


def _joined(first: _Table, second: _Table) -> _Table:
    """Faster than `concatenate`, which compares their fields."""
    return np.frombuffer(bytearray(first.tobytes() + second.tobytes()), first.dtype)

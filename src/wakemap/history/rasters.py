"""A *raster*: what one kind of sensor of one craft has seen and watched on one day, by square.

Vessel time and watched time stay together, so water whose raster is lacking reads as unwatched, and
not as empty.
"""

import lzma
import math
import zlib
from enum import IntEnum
from typing import Any, NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.history.grid import Cover, Grid, Ints, Places

WAYS = np.exp(2j * np.pi * np.arange(8) / 8)
SECONDS, WATCHED, TOUCHED, REACH, LAYERS = range(8, 13)
"""The first eight layers are the metres sailed in each of the WAYS. Then come the seconds of
vessels under way, the seconds watched times the share of the square, the seconds for which any of
it was watched, and the largest share that was watched at once."""

_STEPS, _UNITS = 8, np.array([16.0] * 8 + [2.0])
"""A sealed sum of traffic takes a byte, with so many steps to a doubling beyond its unit."""
_RIM_STEPS = np.array([4, 16])
"""Likewise for `TOUCHED` over `WATCHED`, and for `REACH`."""
_PARTS_OF_A_SQUARE, _MOST_PARTS = 4, 64
_GOLDEN = 0.618
_MOST_WAITING = 32
_LZMA: Any = {
    "format": lzma.FORMAT_RAW,
    "filters": [{"id": lzma.FILTER_LZMA2, "lc": 4, "pb": 0, "dict_size": 1 << 16}],
}
"""It saves a fifth of a radio's bytes over zlib."""


class Kind(IntEnum):
    RADAR = 0
    AIS = 1
    """It sees only the vessels that report themselves."""
    GUESSED = 2
    """It does not say what it watched, or its feeder has guessed that."""
    FILED_RADAR = 3
    FILED_AIS = 4
    """Another file of the same hours may have other vessels, or the same."""


class Raster(NamedTuple):
    squares: Ints
    sums: Floats
    """(squares, LAYERS)"""
    hours: NDArray[np.uint32]
    """Of each square: a bit for each hour of the day in which it was watched."""
    busy: NDArray[np.uint32]
    """If that was guessed: likewise for the hours in which it had traffic. In a file's raster:
    the union of the marks of the sources that watched it."""


class PackedRaster(Struct, frozen=True, array_like=True):
    day: int
    kind: Kind
    first_s: float
    last_s: float
    """Its watch began and ended so long after the day's start."""
    most_s: float
    """The longest that any square was watched. It is 0 while the sums are kept exactly."""
    data: bytes
    leeway: tuple[float, ...] = 0, 0, 0
    """The vessel time of a guessed watch: as it was weighed, at least and at most."""

    def unpacked(self) -> Raster:
        width = 12 + LAYERS * (1 if self.most_s else 4)
        plain = lzma.decompress(self.data, **_LZMA) if self.most_s else zlib.decompress(self.data)
        data = np.frombuffer(plain, np.uint8).reshape(width, -1).T
        steps, hours, busy = data[:, :12].copy().view("<u4").T
        if self.most_s:
            sums = np.empty((len(data), LAYERS))
            sums[:, :WATCHED] = _SCALE[data[:, 12:-3]] * _UNITS
            sums[:, WATCHED] = self.most_s * (data[:, -3] / 255) ** 2
            longer, smaller = np.exp2(data[:, -2:] / _RIM_STEPS).T
            sums[:, TOUCHED], sums[:, REACH] = sums[:, WATCHED] * longer, 1 / smaller
        else:
            sums = data[:, 12:].copy().view("<f4").astype(float)
        return Raster(steps.cumsum(dtype=np.int64), sums, hours, busy)


_SCALE = np.exp2(np.arange(256) / _STEPS) - 1


class Sums(NamedTuple):
    """All that a raster has, as a `PackedRaster` names it."""

    day: int
    kind: Kind
    first_s: float
    last_s: float
    leeway: Floats
    raster: Raster

    def packed(self, exactly: bool = False) -> PackedRaster:
        (squares, sums, hours, busy), most_s = self.raster, 0.0
        if exactly:
            codes = sums.astype("<f4").view(np.uint8)
        else:
            most_s = float(sums[:, WATCHED].max(initial=1e-9))
            traffic = _STEPS * np.log2(1 + sums[:, :WATCHED].clip(0) / _UNITS)
            watched_s, touched_s, reach = sums[:, WATCHED:].clip(1e-12).T
            rims = _RIM_STEPS * np.log2(np.c_[touched_s / watched_s, 1 / reach])
            rims[:, 0] += 0.4  # It bounds the traffic from below, so it is rather too long.
            levels = np.c_[traffic, 255 * np.sqrt(watched_s / most_s), rims]
            codes = np.rint(levels).clip(0, 255).astype(np.uint8)
        where = np.c_[np.diff(squares, prepend=0), hours, busy].astype("<u4").view(np.uint8)
        plain = np.hstack([where, codes]).T.tobytes()
        data = zlib.compress(plain, 1) if exactly else lzma.compress(plain, **_LZMA)
        watch = self.first_s, self.last_s, most_s
        return PackedRaster(self.day, self.kind, *watch, data, tuple(self.leeway.tolist()))


class OpenRaster:
    """One that still takes batches. It adds them up when it is read, or a few at a time."""

    def __init__(self, grid: Grid, day: int, kind: Kind) -> None:
        self._grid, self._day, self._kind, self._start = grid, day, kind, grid.start(day)
        self._first_s, self._last_s = math.inf, -math.inf
        marks = np.zeros((2, 0), np.uint32)
        self._raster = Raster(np.zeros(0, np.int64), np.zeros((0, LAYERS)), *marks)
        self._leeway, self._busy = np.zeros(3), list[tuple[Ints, NDArray[np.uint32]]]()
        self._rows: list[tuple[Places, Places, Floats, Places]] = []
        self._watches: list[tuple[Ints, Floats, Floats, int]] = []
        self._sums: Sums | None = None

    @classmethod
    def of(cls, grid: Grid, packed: PackedRaster) -> "OpenRaster":
        raster = cls(grid, packed.day, packed.kind)
        raster._first_s, raster._last_s = packed.first_s, packed.last_s
        kept, raster._leeway = packed.unpacked(), np.array(packed.leeway, float)
        raster._raster = kept._replace(sums=np.ascontiguousarray(kept.sums))
        return raster

    def sail(self, places: Places, ways: Places, seconds: Floats, drawn: Places) -> None:
        """Of vessels that have come these ways to these places. Each is spread along `drawn`."""
        self._rows.append((places, ways, seconds, drawn))
        if len(self._rows) >= _MOST_WAITING:
            self._add_up()

    def doubt(self, places: Places, t: Floats, leeway: Floats) -> None:
        """Of the vessels that a guessed watch is about to `sail`."""
        at, inside = self._grid.squares(places)
        self._busy.append((at, np.exp2((t[inside] - self._start) // 3600).astype(np.uint32)))
        self._leeway += leeway

    def mark(self, squares: Ints, source: int) -> None:
        """Of a file. Each mark has half of the bits, so that two different ones have more."""
        half = source >> 1 & 0xFFFF
        self._busy.append((squares, np.array(half << 16 | half ^ 0xFFFF, np.uint32)))

    def watch(self, water: Cover, duty: Floats | float, from_t: float, until_t: float) -> None:
        """`duty` is the share of that time for which each square was watched."""
        from_s, until_s = from_t - self._start, until_t - self._start
        self._first_s, self._last_s = min(self._first_s, from_s), max(self._last_s, until_s)
        hours = (1 << math.ceil(until_s / 3600)) - (1 << int(from_s // 3600))
        self._watches.append((*water, np.asarray(duty * (until_s - from_s)), hours))
        if len(self._watches) >= _MOST_WAITING or len(water[0]) * 8 > self._grid.size:
            self._add_up()

    def watch_as_before(self, water: Ints) -> None:
        """Takes these squares, and all its others, for watched as long as any has been."""
        if not np.isin(water, self._raster.squares, assume_unique=True).all():
            self._watches.append((water, np.ones(len(water)), np.zeros(len(water)), 0))
            self._add_up()
            _, sums, hours, _ = self._raster
            sums[:, WATCHED:] = sums[:, WATCHED:].max(axis=0)
            hours[:] = np.bitwise_or.reduce(hours)

    def _add_up(self) -> None:
        new, (sailed, layers, amounts) = self._raster, self._drawn()
        used = np.concatenate([sailed, *(its[0] for its in (*self._watches, *self._busy))])
        place = np.full(self._grid.size, -1, np.int32)
        place[new.squares] = np.arange(len(new.squares))
        if len(added := used[place[used] < 0]):
            before = np.searchsorted(new.squares, added := np.unique(added))
            rest: list[Any] = [np.insert(its, before, 0, axis=0) for its in new[1:]]
            new = self._raster = Raster(np.insert(new.squares, before, added), *rest)
            place[new.squares] = np.arange(len(new.squares))
        np.add.at(new.sums.reshape(-1), place[sailed] * LAYERS + layers, amounts)
        for some, bits in self._busy:
            np.bitwise_or.at(new.busy, place[some], bits)
        for water, shares, seconds, hours in self._watches:
            at = place[water]
            new.sums[at, WATCHED] += shares * seconds
            new.sums[at, TOUCHED] += seconds
            new.sums[at, REACH] = np.maximum(new.sums[at, REACH], shares)
            new.hours[at] |= hours
        self._sums, self._rows, self._watches, self._busy = None, [], [], []

    def _drawn(self) -> tuple[Ints, Ints, Floats]:
        """The squares, layers and amounts of the rows that wait. A long way is cut into parts."""
        if not self._rows:
            return np.zeros(0, np.int64), np.zeros(0, np.int64), np.zeros(0)
        places, ways, seconds, drawn = map(np.concatenate, zip(*self._rows, strict=True))
        parts = np.ceil(abs(drawn) * _PARTS_OF_A_SQUARE / self._grid.square_m).clip(1, _MOST_PARTS)
        row = np.repeat(np.arange(len(ways)), parts.astype(int))
        # A lane's spread ways share their ends, so even parts would favour some squares.
        into = np.where(drawn == ways, 0.5, (0.5 + _GOLDEN * np.arange(len(ways))) % 1)
        back = (np.arange(len(row)) - (parts.cumsum() - parts - into)[row]) / parts[row]
        at, inside = self._grid.squares(places[row] - back * drawn[row])
        row = row[inside]
        way, beyond = np.divmod(np.angle(ways), np.pi / 4)
        metres = abs(ways) * 2**0.5 * np.sin([np.pi / 4 - beyond, beyond])  # They add up to it.
        layers = np.array([way % 8, (way + 1) % 8, np.full(len(way), SECONDS)], np.int64)
        amounts = np.vstack([metres, seconds]) / parts
        return np.tile(at, 3), layers[:, row].ravel(), amounts[:, row].ravel()

    def sums(self) -> Sums:
        """The same object until it takes more. It is valid only until then."""
        if self._rows or self._watches or self._busy or not self._sums:
            self._add_up()
            span = self._first_s, self._last_s
            self._sums = Sums(self._day, self._kind, *span, self._leeway, self._raster)
        return self._sums

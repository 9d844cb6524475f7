"""Where one stream's stays lie, whatever their times. A sensor that stands keeps this for good."""

import math
from collections.abc import Iterable
from hashlib import blake2b

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.kernels import sight
from wakemap.model.learn.moments import Ints
from wakemap.model.publish import stays

PIXELS = 8
"""Along each side of a tile."""
PIXEL_M = stays.TILE_M / PIXELS
_WATER = np.r_[0, 1, 6:14]
"""The columns of a stay that say which sensor watched what."""
_UNTIMED = np.r_[2, _WATER]
_FEW = 2
"""A sensor that stands has no more waters than this."""
_OUTWARD = np.array([[-1], [-1], [1], [1]])
_CENTRES = (np.indices((PIXELS, PIXELS)).reshape(2, 1, -1) + 0.5) * PIXEL_M

_Pair = tuple[Ints, Ints, Floats]
_Small = NDArray[np.integer]


def meet(boxes: Floats, tiles: Ints) -> NDArray[np.bool_]:
    """(n, tiles): whether each of (4, n) boxes reaches into each tile."""
    (west, south, east, north), (x, y) = boxes[:, :, None], stays.tile_corners(tiles)
    across = (west <= x + stays.TILE_M) & (x <= east)
    return np.asarray(across & (south <= y + stays.TILE_M) & (y <= north))


def _untimed(own: stays.Stays) -> tuple[bytes, bytes]:
    return stays.columns(own.table).take(_UNTIMED, axis=1).tobytes(), own.corners.tobytes()


class Waters:
    """Its methods are pure functions. It only remembers earlier work."""

    def __init__(self, own: stays.Stays) -> None:
        self._stays, table = own, own.table
        self.kinds = sorted(set(stays.kinds(table).tolist()))
        """Of its sensors. Its sums have a row for each."""
        filed = (table["source"] % 2 == 1) & (table["shape"] < stays.BOX)
        is_assumed = table["sensor"] == stays.ASSUMED
        self.guessed = filed | is_assumed & (table["shape"] >= stays.BOX)
        """The stays of files, and of a caller that says nothing and stands."""
        self.filed = not len(table) or bool(filed.any())
        """Whether it has a file's. It may then have rows of water that another craft has stated."""
        self.roves = bool((is_assumed & ~self.guessed).any())
        """Whether a caller that says nothing has moved."""
        self.is_alone = bool(stays.is_marked(table, stays.ALONE).any())
        """Whether the batches that say nothing are one sensor's."""
        self.idles = bool(stays.may_idle(table["source"]).any())
        """Whether a sensor may have been in standby while it was said to watch."""
        places = stays.columns(table)[:, 6:13]
        self.differ = bool((places != places[:1]).any())
        self._boxes = own.boxes()[:, ~self.guessed]
        self.box = (_OUTWARD * self._boxes).max(axis=1, initial=-np.inf) * _OUTWARD[:, 0]
        """The west, south, east and north of the stays that are not guessed."""
        self._near, self._reached = b"", np.zeros(0, np.int64)
        self._parts: dict[bool, tuple[stays.Stays, Ints, Ints]] = {}
        self._covered: dict[object, tuple[bytes, tuple[_Small, _Small, Floats]]] = {}
        """By their use: a digest of the last points, and how its few stays cover those."""

    @classmethod
    def of(cls, own: stays.Stays, earlier: "Waters | None") -> "Waters":
        return earlier if earlier and _untimed(earlier._stays) == _untimed(own) else cls(own)

    def reached(self, near: Ints) -> Ints:
        """Those of some tiles that its stated stays reach. It is the same array for the same."""
        if near.tobytes() != self._near:
            tiles = near[meet(self._boxes, near).any(axis=0)]
            if tiles.tobytes() != self._reached.tobytes():
                self._reached = tiles
            self._near = near.tobytes()
        return self._reached

    def at_pixels(self, tiles: Ints, seconds: Floats) -> Floats:
        """(kinds, 3, tiles, pixels): the sums of (3, stays) seconds, over the stated stays."""
        if (pairs := self._kept("pixels", tiles)) is None:
            x, y = (stays.tile_corners(tiles)[:, :, None] + _CENTRES).reshape(2, -1)
            pairs = self._cover("pixels", tiles, x, y, guessed=False)
        return self._sums(pairs, False, seconds, (len(tiles), PIXELS**2))

    def at_probes(self, z: stays.Places, guessed: bool, seconds: Floats) -> Floats:
        """The same at some points, over the guessed stays or over the others."""
        if (pairs := self._kept(guessed, z)) is None:
            pairs = self._cover(guessed, z, z.real.ravel(), z.imag.ravel(), guessed)
        return self._sums(pairs, guessed, seconds, z.shape)

    def _kept(self, use: object, asked: NDArray[np.generic]) -> Iterable[_Pair] | None:
        if not (last := self._covered.get(use)) or last[0] != blake2b(asked.tobytes()).digest():
            return None
        point, stay, share = last[1]
        return [(point.astype(np.int64), stay.astype(np.int64), share)]

    def _cover(
        self, use: object, asked: NDArray[np.generic], x: Floats, y: Floats, guessed: bool
    ) -> Iterable[_Pair]:
        distinct = self._part(guessed)[0]
        if len(distinct.table) > _FEW:
            return distinct.covering_in_parts(x, y)
        point, stay, share = distinct.covering(x, y)
        small = point.astype(np.int32), stay.astype(np.int8), share.copy()  # With no spare room.
        self._covered[use] = blake2b(asked.tobytes()).digest(), small
        return [(point, stay, share)]

    def _sums(
        self, pairs: Iterable[_Pair], guessed: bool, seconds: Floats, shape: tuple[int, ...]
    ) -> Floats:
        (distinct, at, slot), width = self._part(guessed), 3 * len(self.kinds)
        values, sums = np.zeros((len(distinct.table), width)), np.zeros((math.prod(shape), width))
        np.add.at(values.reshape(-1, 3), slot, seconds.T.take(at, axis=0))
        for part in pairs:
            sight.add(sums, *part, values)
        return sums.T.reshape(len(self.kinds), 3, *shape)

    def _part(self, guessed: bool) -> tuple[stays.Stays, Ints, Ints]:
        """The waters of its guessed stays or of the others. Then those stays, and each one's row in
        a table by water and kind."""
        if guessed not in self._parts:
            at = np.flatnonzero(self.guessed == guessed)
            own = self._stays if len(at) == len(self.guessed) else self._stays.take(at)
            same, kinds = np.arange(len(at)), stays.kinds(own.table) * (len(self.kinds) > 1)
            if (own.table["shape"] == stays.POLYGON).sum() > 1:  # Each file states the same water.
                _, first, same = np.unique(stays.columns(own.table)[:, _WATER], True, True, axis=0)
                own = own.take(first)
            self._parts[guessed] = own, at, len(self.kinds) * same.ravel() + kinds
        return self._parts[guessed]

"""How much of each cell's traffic to expect at a point, and where the fleet knows the water.

A cell's *footprint* is a Student's t density of vessel time, which fades out at its reach:

    peak (1 + q)^-2 min(1, 2 - 2 r^2 / reach^2),    q = d^T form d,    r = |d|

where d is the point less the centroid. Both q and r^2 are quadratic in the point, so for a tile of
points each is one matrix product.
"""

from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.fuse import cells as stored
from wakemap.model.fuse.cells import Cells
from wakemap.model.learn.moments import Ints
from wakemap.model.settings import posterior as settings

Mask = NDArray[np.bool_]
Land = Callable[[Floats], Mask]
"""Whether each of (n, 2) points is ashore."""

_CELLS_AT_ONCE = 4000  # A megabyte of scratch memory.
_HEADINGS = 32
_RUN = np.arange(32)
_PAIRS_IN_TILE = 60_000
"""Of points and cells. Fewer would leave numpy's overhead, and more the processor's cache."""


class Near(NamedTuple):
    """Some cells in the order of their patterns, with what the map says of each."""

    cells: Cells
    labels: Ints
    rates: Floats
    """They turn a cell's seconds into the vessels to expect in it."""
    broad: Floats
    watched_s: Floats

    def take(self, at: Ints) -> "Near":
        return Near._make(column.take(at) for column in self)


class Tile(NamedTuple):
    """Some points, and the cells that may reach them, in their order."""

    points: Ints  # (p,)
    cells: Ints  # (c,)
    density: Floats  # (p, c), vessels a square metre
    peak: Floats  # (c,), the density at each centroid
    fade: Floats  # (p, c)
    nearest_m: Floats  # (p,), at least the distance to the nearest centroid


class Support(NamedTuple):
    """Where a pattern's vessels were measured: its cells. Vectors are x + iy."""

    place: NDArray[np.complex128]
    velocity: NDArray[np.complex128]
    size_m: Floats
    passes: Floats
    form: Floats  # (c, 3)
    root: Floats  # (c, 2, 2) the lower Cholesky factor of its positions' covariance


def support(cells: Cells, broad: float) -> Support:
    place, velocity = cells["mean"].copy().view(complex).T
    form, root = _shapes(cells, broad)[:3].T, cells["root"][:, :2, :2]
    return Support(place, velocity, cells["size_m"], cells["passes"], form, root)


def _shapes(cells: Cells, broad: Floats | float) -> Floats:
    """(4, n): each footprint's form as xx, xy, yy, and its peak in vessel seconds a square metre.

    Future tracks lie around the past ones, and widely if those are few or the pattern is broad.
    """
    root, (east, north) = cells["root"], stored.polar(cells["mean"][:, 2:])[1].T
    unseen_m = cells["size_m"] / (1 + cells["passes"])
    onward = (settings.ONWARD * unseen_m) ** 2
    blur = ((settings.SIDEWAYS + settings.BROAD * broad**2) * unseen_m) ** 2 + settings.BLUR_M**2
    a, b, c = root[:, 0, 0], root[:, 1, 0], root[:, 1, 1]
    onward += settings.ALONG * ((a * east + b * north) ** 2 + (c * north) ** 2)
    xx = a * a + onward * east * east + blur
    xy = a * b + onward * east * north
    yy = b * b + c * c + onward * north * north + blur
    # The integral of (1 + q)^-2, less what a cut in the middle of the fading takes along each axis.
    det, faded = xx * yy - xy * xy, 0.75 * cells["reach_m"] ** 2
    volume = np.pi * np.sqrt(det / (1 + (xx + yy) / faded + det / faded**2))
    return np.array([yy / det, -xy / det, xx / det, cells["seconds"] / volume])


def box(xy: Floats) -> Floats:
    """(2, 2, 1): the lowest and the highest of (n, 2) points."""
    own = xy.T.copy()
    return np.array([own.min(axis=1, initial=np.inf), own.max(axis=1, initial=-np.inf)])[:, :, None]


def reaching(box: Floats, place: Floats) -> Ints:
    """Which of some cells, given as rows of x, y and reach, reach a `box`."""
    gap = np.maximum(np.maximum(box[0] - place[:2], place[:2] - box[1]), 0) ** 2
    return (gap[0] + gap[1] < place[2] ** 2).nonzero()[0]


class Index:
    """Finds the cells that reach a box. Those in a row lie together, so whole runs are left out."""

    def __init__(self, place: Floats) -> None:
        """As `places` gives them."""
        self._place, firsts = place, np.arange(0, place.shape[1], len(_RUN))
        self._low = np.minimum.reduceat(place[:2] - place[2], firsts, axis=1)
        self._high = np.maximum.reduceat(place[:2] + place[2], firsts, axis=1)

    def reaching(self, box: Floats) -> Ints:
        meets = (self._low <= box[1]) & (self._high >= box[0])
        at = ((meets[0] & meets[1]).nonzero()[0][:, None] * len(_RUN) + _RUN).ravel()
        at = at[: at.searchsorted(self._place.shape[1])]
        return at.take(reaching(box, self._place.take(at, axis=1)))


def places(cells: Cells) -> Floats:
    return np.array([*cells["mean"].T[:2], cells["reach_m"]], float)


def within_ends(cells: Cells) -> Cells:
    """A lane's cells, none of which reaches over END_M past all of them, ahead or astern."""
    cells = cells.view(np.uint8).copy().view(cells.dtype)  # Far quicker than field by field.
    turns = 2 * np.pi * np.arange(_HEADINGS) / _HEADINGS
    way = np.array([np.cos(turns), np.sin(turns)])
    along_m = cells["mean"][:, :2] @ way
    end_m = (along_m + cells["size_m"][:, None] / 2).max(axis=0)
    course = (cells["mean"][:, 2:] @ way).argmax(axis=1)
    both = np.array([course, (course + _HEADINGS // 2) % _HEADINGS])
    left_m = (end_m[both] - along_m[np.arange(len(cells)), both]).min(axis=0)
    cells["reach_m"] = np.minimum(cells["reach_m"], left_m + settings.END_M)
    return cells


def tiles(xy: Floats, near: Near) -> Iterator[Tile]:
    """Cuts the points into compact groups."""
    shapes = np.empty((4, len(near.cells)))
    for some in (slice(at, at + _CELLS_AT_ONCE) for at in range(0, len(shapes.T), _CELLS_AT_ONCE)):
        shapes[:, some] = _shapes(stored.widened(near.cells[some]), near.broad[some])
    shapes[3] *= near.rates
    waiting = [(np.arange(len(xy)), np.arange(len(near.cells)), places(near.cells))][: len(xy)]
    while waiting:
        points, cells, place = waiting.pop()
        own = xy.take(points, axis=0)
        kept = reaching(around := box(own), place)
        cells, place = cells[kept], place.take(kept, axis=1)
        if len(points) > 1 and len(points) * len(cells) > _PAIRS_IN_TILE:
            order, cut = own[:, (around[1] - around[0]).argmax()].argsort(), len(points) // 2
            waiting += [(points[side], cells, place) for side in (order[:cut], order[cut:])]
        elif len(cells):
            x, y = (own - own[0]).T
            powers = np.array([x * x, x * y, y * y, x, y, np.ones(len(x))]).T
            centre, per_reach2 = place[:2] - own[0, :, None], -2 / place[2] ** 2
            *form, peak = shapes.take(cells, axis=1)
            fade = powers @ _fading(centre, per_reach2)
            nearest_m = place[2].max() * np.sqrt(np.abs(1 - fade.max(axis=1) / 2))
            np.clip(fade, 0, 1, out=fade)
            q = powers @ _quadratic(centre, *form)
            q *= q
            density = np.divide(fade, q, out=q)
            density *= peak
            yield Tile(points, cells, density, peak, fade, nearest_m)


def _fading(centre: Floats, factor: Floats) -> Floats:
    """(6, c): the coefficients of 2 + factor |d|^2."""
    found = np.zeros((6, len(factor)))
    found[0] = found[2] = factor
    np.multiply(centre, -2 * factor, out=found[3:5])
    found[5] = 2 + factor * (centre[0] * centre[0] + centre[1] * centre[1])
    return found


def _quadratic(centre: Floats, xx: Floats, xy: Floats, yy: Floats) -> Floats:
    """(6, c): the coefficients of 1 + d^T [[xx, xy], [xy, yy]] d, for d = point - centre."""
    east, north = xx * centre[0] + xy * centre[1], xy * centre[0] + yy * centre[1]
    constant = 1 + east * centre[0] + north * centre[1]
    return np.array([xx, 2 * xy, yy, -2 * east, -2 * north, constant])


def known(tile: Tile, xy: Floats, cells: Cells, ashore: Mask) -> Mask:
    """Whether each point of a tile is near enough to measured traffic to have an answer.

    Beside a first track, the next may well lie some way off. What none of thousands has touched is
    probably no water. So the margin shrinks as they pass, and is nil ashore.
    """
    track_m = tile.fade @ (cells["passes"][tile.cells] * cells["size_m"][tile.cells]).astype(float)
    margin_m = settings.NEAR_M + settings.LONE_M / (1 + track_m / settings.BUSY_M)
    margin_m[ashore[tile.points]] = 0
    answered = (tile.nearest_m < margin_m) & (track_m > 0)  # That settles most points cheaply.

    def settle(point: Ints, column: Ints) -> None:
        near = stored.widened(cells.take(tile.cells[column]))
        east, north = (xy[tile.points[point]] - near["mean"][:, :2]).T
        within = beyond_m(east, north, near["root"], settings.EXTENT) <= margin_m[point]
        answered[point[within & (tile.fade[point, column] > 0)]] = True

    if len(doubtful := np.flatnonzero(~answered)):  # The likeliest cell settles most of the rest.
        settle(doubtful, tile.density[doubtful].argmax(axis=1))
    if len(doubtful := np.flatnonzero(~answered)):
        row, column = (tile.fade[doubtful] > 0).nonzero()
        settle(doubtful[row], column)
    return answered


def beyond_m(east: Floats, north: Floats, root: Floats, deviations: float) -> Floats:
    """How far these offsets from the cells' centroids lie outside so many standard deviations."""
    first, second = standardised(east, north, root)
    found = np.sqrt(first * first + second * second) + 1e-9
    return np.sqrt(east * east + north * north) * (1 - deviations / found)


def standardised(east: Floats, north: Floats, root: Floats) -> tuple[Floats, Floats]:
    """Offsets from the cells' centroids, in standard deviations along their two axes."""
    blur_m = settings.BLUR_M
    first = east / np.sqrt(root[:, 0, 0] ** 2 + blur_m**2)
    return first, (north - root[:, 1, 0] * first) / np.sqrt(root[:, 1, 1] ** 2 + blur_m**2)

"""Holds a map's `vessels` and density against the truth, beside a central counter.

The truth is the density that the world's vessels keep to on average, in the water that some craft
has seen. The counter is told the true place of every vessel in sight of any craft, once, and which
water is in sight. In each square it divides vessel time by watched time. So its error is only that
of the vessels that happened to come by, which no method can avoid without smoothing.
"""

import itertools

import msgspec
import numpy as np

from wakemap.area import Floats
from wakemap.lab.accuracy.answers import Source
from wakemap.lab.worlds import World

SQUARE_M = 500
_SIDE = 5
"""A square is sampled at so many points each way."""
_LOOK_S = 10


class Counts(msgspec.Struct):
    watched: float
    """The share of the area that was ever in sight."""
    vessels: float
    """The sum over the patterns, as a share of the truth. By `period=all`, like the errors."""
    present_vessels: float
    central_vessels: float
    error: float
    """The RMS over the squares of the density's error, as a share of the mean density."""
    present_error: float
    central_error: float


class Counter:
    """For a world whose patterns all run from the start."""

    def __init__(self, world: World, until_s: int) -> None:
        self._size_m = size_m = np.array([world.area.width_m, world.area.height_m])
        self._shape = np.maximum(np.round(size_m / SQUARE_M), 1).astype(int)
        nodes = np.indices(self._shape * _SIDE).reshape(2, -1).T
        xy = (nodes + 0.5) / (self._shape * _SIDE) * size_m
        square, squares = self._square(xy), int(self._shape.prod())
        point_km2 = size_m.prod() / len(xy) / 1e6
        looks, seen, in_sight = np.zeros(len(xy)), np.zeros(squares), None
        # In steps of a second, or they would not be the vessels that the sensors saw.
        for second, vessels in itertools.islice(world.sailing(range(until_s)), 0, None, _LOOK_S):
            if world.patrols or in_sight is None:
                in_sight = np.unique(world.seeing(xy, second)[0])
            looks[in_sight] += 1
            places = vessels.xy[vessels.under_way]
            places = places[np.unique(world.seeing(places, second)[0])]
            seen += np.bincount(self._square(places), minlength=squares)
        self._watched = float(np.mean(looks > 0))
        self.xy, self._of = xy[looks > 0], square[looks > 0]
        self._points = np.bincount(self._of, minlength=squares)
        self._km2 = self._points[self._points > 0] * point_km2
        exposure_km2 = np.bincount(square, looks, squares) * point_km2
        self._central = seen[self._points > 0] / exposure_km2[self._points > 0]
        each = [n * world.flows.steady_shares(k, xy) for k, n in enumerate(world.vessel_counts)]
        self.truth = np.sum(each, axis=0)[looks > 0] / point_km2
        """The density at each of the points `xy`, which `score` asks about."""
        self._truth = self._by_square(self.truth)
        self.vessels = float(self._truth @ self._km2)

    def score(self, long_run: Source, present: Source) -> Counts:
        usual, now = long_run(self.xy), present(self.xy)
        return Counts(
            watched=self._watched,
            vessels=usual.vessels / self.vessels,
            present_vessels=now.vessels / self.vessels,
            central_vessels=float(self._central @ self._km2) / self.vessels,
            error=self._error(self._by_square(usual.density)),
            present_error=self._error(self._by_square(now.density)),
            central_error=self._error(self._central),
        )

    def _square(self, xy: Floats) -> np.ndarray:
        at = (xy / self._size_m * self._shape).astype(int)
        return np.ravel_multi_index(tuple(at.T), tuple(self._shape), mode="clip")  # type: ignore[return-value]

    def _by_square(self, density: Floats) -> Floats:
        """The mean over each square's watched points, for the squares that have any."""
        sums = np.bincount(self._of, density, len(self._points))
        return sums[self._points > 0] / self._points[self._points > 0]

    def _error(self, density: Floats) -> float:
        error = np.average((density - self._truth) ** 2, weights=self._km2) ** 0.5
        return float(error / np.average(self._truth, weights=self._km2))

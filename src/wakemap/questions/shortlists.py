"""The few cells that suit a place and a velocity best, so that a particle need not try them all."""

import numpy as np

from wakemap.model import MapCells
from wakemap.questions import ellipses
from wakemap.questions.ellipses import ROUND, Array, dot, falloff, whitened

LISTED = 12
_SQUARE_M, _ACROSS = 256, 4
_TILE_M = _SQUARE_M * _ACROSS
_SPEEDS_M_S, _BETWEEN_M_S = (1.4, 4.3, 9.5), (2.5, 6.5)
_COURSES = np.radians(np.arange(15, 360, 30))
_VELOCITIES = np.kron(np.round([np.cos(_COURSES), np.sin(_COURSES)], 5), _SPEEDS_M_S)
_LISTS_IN_TILE = _ACROSS**2 * len(_VELOCITIES.T)
_TAN_30 = 0.57735


class Shortlists:
    """There is one for each square, course and class of speed. Those of a tile are drawn up when
    it is first entered."""

    def __init__(self, cells: MapCells, odds: Array) -> None:
        self._place, velocity = cells.mean.T[:2].astype("f4"), cells.mean.T[2:]
        spread = ellipses.of(cells.root[:, :2]) + ROUND * (130**2 + (0.15 * cells.size_m) ** 2)
        self._whitener = ellipses.whitener(spread).astype("f4")
        self._reach_m = (3.5 * np.sqrt(spread[::2]) + _TILE_M / 2).astype("f4")
        blur = ROUND * (0.6**2 + 0.25**2 * dot(velocity, velocity))
        by = ellipses.whitener(ellipses.of(cells.root[:, 2:]) + blur).astype("f4")
        fit = falloff(whitened(by, (_VELOCITIES[:, :, None] - velocity[:, None]).astype("f4")))
        peak = odds * by[0] * by[2] * self._whitener[0] * self._whitener[2]
        self._odds = fit * peak.astype("f4")

        # The tiles at the rim are beyond every cell's reach, and stand for all that lie farther.
        self._corner = (self._place - self._reach_m).min(axis=1, initial=0) // _TILE_M - 1
        far = (self._place + self._reach_m).max(axis=1, initial=0) // _TILE_M + 2
        self._starts = np.full((far - self._corner).astype(int), -1, np.int32)
        self._lists = np.full((_LISTS_IN_TILE, LISTED), len(odds), np.min_scalar_type(len(odds)))
        self._used = _LISTS_IN_TILE  # The first tile's lists stay empty.

    def at(self, place: Array, velocity: Array) -> Array:
        """(LISTED, n) indices. One past the last cell stands for none."""
        last = _ACROSS * np.array(self._starts.shape, "f4")[:, None] - 1
        square = (place / _SQUARE_M - _ACROSS * self._corner[:, None]).clip(0, last)
        tile, within = np.divmod(square.astype(np.int32), _ACROSS)
        key = tile[0] * self._starts.shape[1] + tile[1]
        for new in set(key[self._starts.take(key) < 0].tolist()):
            self._starts.flat[new] = self._draw_up(divmod(new, self._starts.shape[1]))
        own = (within[0] * _ACROSS + within[1]) * len(_VELOCITIES.T) + _nearest(velocity)
        return self._lists.take(self._starts.take(key) + own, axis=0).T.astype(np.intp, order="C")

    def _draw_up(self, tile: tuple[int, int]) -> int:
        """Returns where its lists start."""
        offset = ((self._corner + tile + 0.5) * _TILE_M).astype("f4")[:, None] - self._place
        near = np.flatnonzero(np.logical_and(*(abs(offset) < self._reach_m)))
        if not len(near):
            return 0
        steps = (np.arange(_ACROSS, dtype="f4") + 0.5) * _SQUARE_M - _TILE_M / 2
        offsets = offset[0, near] + steps[:, None, None], offset[1, near] + steps[:, None]
        odds = falloff(whitened(self._whitener[:, near], offsets))[:, :, None] * self._odds[:, near]
        # Positive floats sort as their bits do. The low bits name the cell, so there are no ties.
        low = (1 << len(near).bit_length()) - 1
        ranks = odds.reshape(-1, len(near)).view("i4") & ~low | np.arange(len(near), dtype="i4")
        ranks.sort(axis=1)
        start, self._used = self._used, self._used + _LISTS_IN_TILE
        if start == len(self._lists):
            self._lists = np.pad(self._lists, [(0, start), (0, 0)], constant_values=len(offset.T))
        self._lists[start : self._used, : len(near)] = near[ranks[:, -LISTED:] & low]
        return start


def _nearest(velocity: Array) -> Array:
    """Its index in _VELOCITIES, by comparisons alone."""
    (east, north), speed = abs(velocity), ellipses.length(velocity)
    course = (north > _TAN_30 * east).astype(np.int32) + (_TAN_30 * north > east)
    course = np.where(velocity[0] < 0, 5 - course, course)
    course = np.where(velocity[1] < 0, 11 - course, course)
    return course * len(_SPEEDS_M_S) + (speed > _BETWEEN_M_S[0]) + (speed > _BETWEEN_M_S[1])

"""The vessels that stand for a map's cells. Gates, zones and grids all count these."""

import math
from collections.abc import Iterator
from functools import cache
from statistics import NormalDist

import numpy as np

from wakemap.area import Floats
from wakemap.model import FleetMap, MapCells
from wakemap.questions.ellipses import Array, dot, length, to_port
from wakemap.tracks import Ints

_DRAWS_IN_ALL, DRAWS_AT_ONCE = 1 << 20, 1 << 15
_MOST_DRAWS, _LEAST_DRAWS = 2048, 16
_WIDEST = 3.7
"""Of the draws, in standard deviations."""
_SLICES, _MOST_SLICED = 16, 256
_SLICES_A_SCOUT, _EVEN = 3, 0.9
"""A cell is not sliced if a few of its slices are watched so evenly."""
_LEAST_AFLOAT = 0.1
"""If less of a slice is afloat, the coastline is what errs."""
_SCOUTS = 32
"""So many draws tell whether a cell reaches land. Fewer have hardly any abreast of them."""
_SPOTS, _MOST_SPOTS = 16, 2048
_BOW = math.sqrt(0.8)
"""The deviation of the square of a uniform draw."""
_FOLLOWS = 0.5, 0.8
"""Traffic follows a bend as far as that explains the variance of its courses, between these."""


def samples(
    fleet_map: FleetMap, cells: MapCells, some: Ints, in_all: int, afloat: bool = True
) -> Iterator[tuple[Ints, Floats, Floats, Floats]]:
    """A few cells at a time, with (2, cells, draws) places and velocities, and weights of mean 1.
    The more cells a question has `in_all`, the fewer draws each needs. Traffic is even along its
    course, so the samples of a lane's cells meet without a gap.

    If `afloat`, the draws on land give their weight to those abreast of them."""
    count = min(max(_DRAWS_IN_ALL >> in_all.bit_length(), _LEAST_DRAWS), _MOST_DRAWS)
    slice_ = ((_draws()[0, :count] / 12**0.5 + 0.5) * _SLICES).astype(int)
    abreast = np.eye(_SLICES)[slice_]
    abreast /= abreast.sum(axis=0).clip(1)
    shares, row = _own_shares(fleet_map, some)
    for first in range(0, len(some), step := DRAWS_AT_ONCE // count):
        at, weight = some[first : first + step], shares[row[first : first + step]][:, slice_]
        drawn = (cells.mean[at, :, None] + _bent(cells, at, _draws()[:, :count])).swapaxes(0, 1)
        if afloat and count > _SCOUTS:
            wet = np.ones(weight.shape, bool)
            coastal = _ashore(fleet_map, drawn[..., :_SCOUTS]).any(axis=1)
            wet[coastal] = ~_ashore(fleet_map, drawn[:, coastal])
            share = (wet @ abreast)[:, slice_]
            weight = weight * np.where(share < _LEAST_AFLOAT, 1, wet / share.clip(_LEAST_AFLOAT))
        yield at, drawn[:2], drawn[2:], weight / weight.mean(axis=1, keepdims=True)


def _ashore(fleet_map: FleetMap, drawn: Floats) -> Array:
    return fleet_map.ashore(drawn[0].ravel(), drawn[1].ravel()).reshape(drawn[0].shape)


def _own_shares(fleet_map: FleetMap, some: Ints) -> tuple[Floats, Ints]:
    """(rows, slices), and each one's row: where along their course the vessels of some cells are.
    A stream stands for less of them where others have watched too, as under a camera within its
    radar's water. Among very many cells, only those are sliced in which most vessels could move
    farthest."""
    cells, row = fleet_map.cells, np.zeros(len(some), np.int64)
    most = np.argsort(-(cells.usual * reach(cells, 0))[some], kind="stable")[:_MOST_SLICED]
    along = _turned(cells, at := some[most])[:, :2, :1] * (evenly(_SLICES) - 0.5) * 12**0.5
    places = (cells.mean[at, :2, None] + along).swapaxes(0, 1)
    scouted = fleet_map.own_share(at, *places[..., ::_SLICES_A_SCOUT])
    uneven = np.fmin.reduce(scouted, axis=1) < _EVEN * np.fmax.reduce(scouted, axis=1)
    shares = np.ones((1 + np.count_nonzero(uneven), _SLICES))
    shares[1:] = fleet_map.own_share(at[uneven], *places[:, uneven])
    row[most[uneven]] = np.arange(1, len(shares))
    known = np.isfinite(shares)
    usual = np.nansum(shares, axis=1) / np.count_nonzero(shares > 0, axis=1).clip(1)
    return np.where(known, shares, usual[:, None]) + 1e-6, row


class InView:
    """The share of each cell's part in an answer that lies in water watched at the map's hour."""

    def __init__(self, fleet_map: FleetMap) -> None:
        self._map = fleet_map
        self._parts = [(np.zeros(0, np.int64), np.zeros(0), np.zeros((0, _SPOTS), np.complex64))]

    def add(self, at: Ints, place: Floats, weight: Floats) -> None:
        """Some cells' draws count with these weights, at these places."""
        if self._map.t is not None:
            upto = weight[counts := weight.any(axis=1)].cumsum(axis=1)
            picks = (upto[:, None] < (upto[:, -1:] * evenly(_SPOTS))[..., None]).sum(axis=2)
            spots = np.take_along_axis((place[0] + 1j * place[1])[counts], picks, axis=1)
            self._parts.append((at[counts], upto[:, -1], spots.astype(np.complex64)))

    def add_whole(self, some: Ints) -> None:
        if (its := self._map).t is not None:
            for at, place, _, weight in samples(its, its.cells, some, _DRAWS_IN_ALL, afloat=False):
                self.add(at, place, weight)

    def shares(self) -> Floats:
        (at, weight, spots), its = map(np.concatenate, zip(*self._parts, strict=True)), self._map
        if not len(at):
            return np.ones(len(its.cells.usual))
        step_m = 8 * spots.size // _MOST_SPOTS + 1
        while len((found := np.unique((spots / step_m).round(), True, True))[0]) > _MOST_SPOTS:
            step_m *= 2
        asked = spots.ravel()[found[1]]
        watched = (each.watched(asked.real, asked.imag)[0] > 0 for each in (its, its.during("all")))
        then, ever = (
            np.bincount(
                at.repeat(_SPOTS),
                weight.repeat(_SPOTS) * own[found[2].ravel()],
                len(its.cells.usual),
            )
            for own in watched
        )
        # What nobody ever watched is the tail of a cell, and goes with the rest of it.
        return np.divide(then, ever, out=np.ones(len(ever)), where=ever > 0)


def evenly(count: int) -> Floats:
    return (np.arange(count) + 0.5) / count


def reach(cells: MapCells, first: int) -> Floats:
    """How far a draw may be from its cell's mean: in place for 0, and in velocity for 2."""
    return _WIDEST * np.sqrt((cells.root[:, first : first + 2] ** 2).sum(axis=(1, 2)))


@cache
def _draws() -> Floats:
    """(4, n) of variance 1: the first is uniform, and the rest normal. Any even number of them,
    from the start, is symmetrical and evenly spread (a Kronecker sequence)."""
    shares = np.outer(1.1673039783 ** -np.arange(1, 5), np.arange(_MOST_DRAWS // 2) + 0.5) % 1
    normal = np.vectorize(NormalDist().inv_cdf)(shares[1:]).clip(-_WIDEST, _WIDEST)
    return np.kron([(shares[0] - 0.5) * math.sqrt(12), *normal], (1, -1))


def _turned(cells: MapCells, at: Ints) -> Floats:
    """Their roots, with the first axis along their course."""
    root = cells.root[at]
    ahead = np.einsum("nij,ni->jn", root[:, :2, :2], cells.mean[at, 2:]) + 1e-9
    turn = np.array([ahead, to_port(ahead)]) / length(ahead)
    root[:, :, :2] = root[:, :, :2] @ turn.T
    return root


def bends(cells: MapCells, at: Ints) -> Floats:
    """How fast their traffic turns to port, in radians a metre."""
    root, velocity = _turned(cells, at), cells.mean[at, 2:].T
    aside = np.einsum("nij,in->jn", root[:, 2:], to_port(velocity))
    follows = np.interp(aside[0] ** 2 / ((aside**2).sum(axis=0) + 1e-12), _FOLLOWS, (0, 1))
    along = dot(root[:, :2, 0].T, velocity) * length(velocity)
    return np.asarray(follows * aside[0] / along.clip(1))


def _bent(cells: MapCells, at: Ints, draws: Floats) -> Floats:
    """(cells, 4, n): some draws as offsets from each one's mean, with its moments. As much of its
    breadth as its bend explains becomes the bow of an arc."""
    root, velocity = _turned(cells, at), cells.mean[at, 2:].T
    breadth_m = dot(root[:, :2, 1].T, to_port(velocity)) / length(velocity).clip(1e-9) + 1e-9
    bow_m = bends(cells, at) / 2 * length(root[:, :2, 0].T) ** 2 * _BOW
    share, own = (bow_m / breadth_m).clip(-1, 1)[:, None], np.tile(draws, (len(at), 1, 1))
    own[:, 1] = np.sqrt(1 - share**2) * draws[1] + share * (draws[0] ** 2 - 1) / _BOW
    return np.asarray(root @ own)

"""What the tables of some days say of a line, a polygon or a grid of cells.

A margin has three parts: a share of the figure; what moving the place by half a square changes,
since a lane may lie anywhere within its squares; and the chance of its few passages. Where a watch
was guessed, it is then widened to hold the other readings.
"""

from itertools import pairwise
from typing import Any, NamedTuple, Protocol

import numpy as np
import shapely

from wakemap import gis
from wakemap.area import Floats
from wakemap.history.grid import Grid, Ints
from wakemap.history.rasters import SECONDS, WATCHED, WAYS
from wakemap.history.tables import CHANCE, GUESSED, HIGH, HOURS, LAST_S, LOW, REACHED, SPAN, Table

_PROBES = 8
"""Across a square."""
_MOST_PROBES_ACROSS = 400
_DETOUR = 1.055
"""A way is so much longer on average, once it is split between two of the eight directions."""
_WIDE = 0.5


class Total(NamedTuple):
    """Of some days, with a row for each of a place's squares."""

    sums: Floats
    last_t: Floats
    """When each was last watched, or 0."""


class Place(Protocol):
    squares: Ints

    def of_day(self, rows: Table) -> Table:
        """A day's rows of its squares, as they are to be added up."""

    def figures(self, total: Total) -> dict[str, Any]:
        """The fields of a reply."""


class _Errors(NamedTuple):
    share: float
    of_moving: float
    each: float
    """The variance that a passage adds, even if it was watched throughout."""


_OF_GATES, _OF_ZONES, _OF_CELLS = (
    _Errors(0.12, 1, 0.25),
    _Errors(0.08, 0.5, 0.125),
    _Errors(0.12, 0.5, 0.5),
)


class _Watch(NamedTuple):
    """Of a place, or with an entry for each cell."""

    share: Any
    touched: Any
    """The share that was watched, and that which lies in squares of which any part was."""
    hours: Any
    chance: Any
    fewer: Any
    more: Any
    """The factors between which guessed watches, and the edges of any, leave the traffic."""
    guessed: Any
    """The share of the traffic whose watch was guessed."""

    @classmethod
    def of(cls, shares: Any, sums: Floats) -> "_Watch":
        """`shares` has each square's share of the place."""
        seen = shares @ (sums[:, HOURS] > 0).astype(float)
        reached = shares @ (sums[:, REACHED] / sums[:, SPAN].clip(1e-12))
        columns = [HOURS, CHANCE, GUESSED, SECONDS, LOW]
        hours, chance, guessed, seconds, low = (shares @ sums).T[columns]
        span = shares @ (sums[:, SPAN] * (sums[:, HOURS] > 0))
        high = shares @ (sums[:, HIGH] * sums[:, SPAN] / sums[:, HOURS].clip(1e-12))
        means = span / np.maximum(seen, 1e-12), chance / np.maximum(hours, 1e-12)
        fewer, more = np.add([low, high], 1e-12) / (seconds + 1e-12)
        share, touched = np.minimum(np.round([reached, seen], 6), 1)
        return cls(share, touched, *means, fewer, more, guessed / (seconds + 1e-12))

    def margins(
        self, errors: _Errors, value: Any, moved: Any, passages: Any, one: Any
    ) -> tuple[Any, Any, Any]:
        """Low, high and the cause. `one` is what a passage would add, if there were none."""
        unit = np.where(passages > 0.5, value / np.maximum(passages, 0.5), one)
        few, unseen = (unit**2 * (passages + 1) * its for its in (errors.each, self.chance))
        known = (errors.share * value) ** 2 + (errors.of_moving * moved) ** 2
        half = 1.96 * np.sqrt(known + few + unseen)
        share, touched = np.where(self.share > 0, [self.share, self.touched], 1)
        high = (value + half) * np.maximum(self.more / touched, 1 / share)
        readings = (value * (self.more - self.fewer) / 1.5) ** 2
        unseen += ((value + half) * (1 / share - 1) / 1.96) ** 2 + readings * (1 - self.guessed)
        parts = np.array([few, unseen, readings * self.guessed])
        is_wide = 1.96 * np.sqrt(parts.sum(axis=0)) > _WIDE * value
        cause = np.where(self.share > 0, np.where(is_wide, parts.argmax(axis=0), 3), 1)
        causes = np.array(["few_vessels", "unwatched", "guessed_watch", None], object)
        return np.maximum(value - half, 0) * self.fewer, high, causes[cause]

    @property
    def hourly(self) -> Any:
        return (self.hours > 0) / np.maximum(self.hours, 1e-9)

    def fields(self, shares: Floats, total: Total) -> dict[str, Any]:
        newest_t = float(total.last_t[shares > 0].max(initial=0)) or None
        return {
            "hours": round(float(self.hours), 3),
            "watched": float(self.share),
            "watched_s": round(float(shares @ total.sums[:, WATCHED] / (self.share or 1)), 1),
            "last_watched": newest_t,
            "last_watched_margin": (newest_t and newest_t - 3600, newest_t),
        }


def _of_day(shares: Floats, rows: Table) -> Table:
    """Gives all squares the hours of their place. A stated watch's traffic keeps its rate, and any
    other its number."""
    hours = rows[:, HOURS]
    mean = shares @ hours / np.maximum(shares @ (hours > 0), 1e-12)
    span = hours[(shares > 0) & (rows[:, SECONDS] > 0)].max(initial=float(mean))
    longer = span * (hours > 0) / hours.clip(1e-12)
    guessed = (rows[:, GUESSED] / rows[:, SECONDS].clip(1e-12)).clip(max=1)
    scale = np.minimum(longer, longer + guessed * (1 - longer))
    new = rows * scale[:, None]
    new[:, [HOURS, REACHED, HIGH]] = rows[:, [HOURS, REACHED, HIGH]] * longer[:, None]
    new[:, CHANCE] = longer * ((hours + rows[:, CHANCE]) * scale - hours).clip(0)
    new[:, [WATCHED, LAST_S]], new[:, SPAN] = rows[:, [WATCHED, LAST_S]], span
    return new.astype(np.float32)


class GateLine:
    """Its passages are the metres sailed across a band along it, over the band's width."""

    def __init__(self, grid: Grid, line: shapely.LineString) -> None:
        size, corners = grid.square_m, shapely.get_coordinates(line) @ np.array([1, 1j])
        aside = (np.arange(-_PROBES, _PROBES) + 0.5) / _PROBES
        band, shift = abs(aside) < 0.5, np.sign(aside) / 2
        legs = [(a, b, band, shift, 0 * aside) for a, b in pairwise(corners) if abs(b - a) > 1e-9]
        for end, (a, b, *_) in (corners[0], legs[0]), (corners[-1], legs[-1]):
            reach = size / 4 * (b - a) / abs(b - a)
            legs.append((end - reach, end + reach, 0 * aside, 0 * aside, band / 2))
        weights = np.zeros((3, len(legs), grid.size), np.float32)
        """Metres of each leg in each square: of the line, of moving it aside, and of its ends."""
        for leg, (a, b, *parts) in enumerate(legs):
            steps = int(abs(b - a) * _PROBES // size) + _PROBES
            along = a + (b - a) * (np.arange(steps) + 0.5) / steps
            at, inside = grid.squares(
                (along[:, None] + 1j * size * aside * (b - a) / abs(b - a)).ravel()
            )
            for own, part in zip(weights, parts, strict=True):
                metres = np.tile(part, steps)[inside] * abs(b - a) / steps / _PROBES
                own[leg] = np.bincount(at, metres, grid.size)
        self.squares = np.flatnonzero(weights.any(axis=(0, 1)))
        used = weights[:, :, self.squares].astype(float)
        normals = np.outer([-1j, 1j], [(b - a) / abs(b - a) for a, b, *_ in legs])
        across = (WAYS / normals[..., None]).real.clip(0) / size**2
        self._weights = np.einsum("kls,rlw->rksw", used, across).reshape(2, 3, -1)
        self._shares = used[0].sum(axis=0) / line.length

    def of_day(self, rows: Table) -> Table:
        return _of_day(self._shares, rows)

    def figures(self, total: Total) -> dict[str, Any]:
        watch = _Watch.of(self._shares, total.sums)
        passages, *moved = (self._weights @ total.sums[:, :SECONDS].ravel()).T
        rates = passages * watch.hourly
        doubts = np.abs(moved).sum(axis=0) * watch.hourly, passages, watch.hourly
        low, high, causes = watch.margins(_OF_GATES, rates, *doubts)
        sides = "rightward", "leftward"
        return watch.fields(self._shares, total) | {
            **dict(zip(sides, rates.round(4).tolist(), strict=True)),
            "margins": dict(zip(sides, np.c_[low, high].round(4).tolist(), strict=True)),
            "margin_causes": dict(zip(sides, causes.tolist(), strict=True)),
        }


class ZoneWater:
    def __init__(self, grid: Grid, polygon: shapely.Polygon) -> None:
        rim_m, weights = grid.square_m / 4, np.zeros((3, grid.size))
        for own, by_m in zip(weights, (0, rim_m, -rim_m), strict=True):
            at, share = grid.cover(polygon.buffer(by_m, quad_segs=2) if by_m else polygon)
            own[at] = share
        self.squares = np.flatnonzero(weights.any(axis=0))
        self._inside, larger, smaller = weights[:, self.squares]
        self._rim, self._across_m = (larger - smaller) / 2, polygon.area**0.5
        self._shares = self._inside * grid.square_m**2 / polygon.area

    def of_day(self, rows: Table) -> Table:
        return _of_day(self._shares, rows)

    def figures(self, total: Total) -> dict[str, Any]:
        sums, watch = total.sums, _Watch.of(self._shares, total.sums)
        vessels = sums[:, SECONDS] / 3600 * watch.hourly
        value, within = self._inside @ vessels, self._inside @ sums
        passages = within[:SECONDS].sum() / _DETOUR / self._across_m
        doubts = self._rim @ vessels, passages, _one_passage(self._across_m) * watch.hourly
        low, high, cause = watch.margins(_OF_ZONES, value, *doubts)
        return watch.fields(self._shares, total) | {
            "vessels": round(float(value), 5),
            "margin": (round(float(low), 5), round(float(high), 5)),
            "margin_cause": cause,
        }


def _one_passage(across_m: Any) -> Any:
    """In vessel-hours, at ten knots."""
    return across_m / 5 / 3600


class DensityCells:
    """Of a grid in degrees, by rows from the south."""

    def __init__(self, grid: Grid, box: gis.Box, columns: int, rows: int) -> None:
        from scipy import sparse  # A craft that is asked nothing never loads it.

        west, south, east, north = box
        high_m = (north - south) * 111_200 / rows
        wide_m = (east - west) * 111_200 * np.cos(np.radians((north + south) / 2)) / columns
        across, up = (
            int(np.clip(3 * size_m / grid.square_m + 1, 1, _MOST_PROBES_ACROSS // cells))
            for size_m, cells in ((wide_m, columns), (high_m, rows))
        )
        lon, lat = gis.centres(box, columns * across, rows * up)
        x, y = grid.area.to_xy(*np.meshgrid(gis.unwrap(lon, 0), lat))
        at, inside = grid.squares(
            (np.nan_to_num(x, posinf=-1) + 1j * np.nan_to_num(y, posinf=-1)).ravel()
        )
        cell = np.arange(len(lat))[:, None] // up * columns + np.arange(len(lon)) // across
        self.squares, square = np.unique(at, return_inverse=True)
        entries = np.full(len(at), 1 / (across * up)), (cell.ravel()[inside], square)
        self._shares = sparse.csr_array(entries, (columns * rows, len(self.squares)))
        self._cells = np.arange(columns * rows).repeat(np.diff(self._shares.indptr))
        self._square_m, self._across_m = grid.square_m, max((wide_m * high_m) ** 0.5, grid.square_m)

    def of_day(self, rows: Table) -> Table:
        return rows

    def figures(self, total: Total) -> dict[str, Any]:
        sums, shares, watch = total.sums, self._shares, _Watch.of(self._shares, total.sums)
        vessels = shares @ (sums[:, SECONDS] / 3600 / sums[:, HOURS].clip(1e-9))
        density = vessels / (self._square_m / 1000) ** 2
        metres = shares @ sums[:, :SECONDS].sum(axis=1) / _DETOUR
        passages = metres * self._across_m / self._square_m**2
        one = _one_passage(self._across_m) * watch.hourly / (self._across_m / 1000) ** 2
        moved = density * self._square_m / self._across_m  # A lane may lie in the next cell.
        low, high, causes = watch.margins(_OF_CELLS, density, moved, passages, one)
        np.maximum.at(last_t := np.zeros(len(low)), self._cells, total.last_t[shares.indices])
        times = [t or None for t in last_t.tolist()]
        seen = watch.share > 0
        return {
            "hours": round(float(watch.hours[seen].mean()), 3) if seen.any() else 0.0,
            "densities": density.round(5).tolist(),
            "density_margins": np.c_[low, high].round(5).tolist(),
            "margin_causes": causes.tolist(),
            "watched_s": np.ceil(shares @ sums[:, WATCHED]).tolist(),
            "last_watched": times,
            "last_watched_margins": [(t and t - 3600, t) for t in times],
        }

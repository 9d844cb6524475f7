"""`Map` checks rows as the client and a craft do, and answers with a craft's own replies."""

import importlib.util
import sys
import warnings
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from copy import deepcopy
from typing import Any, Self

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from wakemap import model, replies
from wakemap.area import Area, Floats
from wakemap.batch import Batch
from wakemap.client import ClientError, Table, names_of
from wakemap.errors import MissingExtra, WakemapError
from wakemap.library import likelihood
from wakemap.library.summaries import Summaries
from wakemap.library.units import LEAST_SCALE, Units
from wakemap.node import inputs
from wakemap.node.reading import answers
from wakemap.node.refusal import Refusal
from wakemap.node.writing import batches
from wakemap.roster import Roster
from wakemap.velocities import Velocities

_POINTS_AT_ONCE = 500
_VAGUE_M_S = 6.0
"""The standard deviation of a velocity in the model's units, where no traffic is known."""
_CRAMPED_M, _ROOMY_M = 1000.0, 2000.0
"""A site under the first is too small for the model, and one of the second suits it."""
_CROSSINGS = 3
"""Rows have shown the whole site once there has been time to cross it so often."""


@contextmanager
def _refusals() -> Iterator[None]:
    """Raises what a craft would answer, as the client does."""
    try:
        yield
    except Refusal as refusal:
        raise ClientError(str(refusal.fields["error"]), refusal.status, refusal.fields) from None
    except ClientError as error:
        raise ClientError(str(error).replace("othing was sent", "othing has changed")) from None


class Map:
    """The patterns of some traffic, learned online in this process.

    `centre` is the (lon, lat) of the site, and is needed for positions in degrees. `scale` is the
    site's size beside a harbour's, such as 0.01 for a hall. Rows and answers are in real metres and
    seconds at any scale.

        traffic = wakemap.Map(scale=0.01).update(rows)
        traffic.velocity(x=3, y=6).to_frame()
    """

    def __init__(self, centre: tuple[float, float] | None = None, scale: float = 1.0) -> None:
        if not (isinstance(scale, int | float | np.floating) and LEAST_SCALE <= scale <= 1):
            raise WakemapError(f"`scale` is a number from {LEAST_SCALE} to 1, not {scale!r}")
        self._units, self._centre = Units(float(scale)), _checked_centre(centre)
        side_m = Area().width_m * self.scale
        self._area = Area(*(self._centre or (Area().lon, Area().lat)), side_m, side_m)
        self._summaries = Summaries({})
        self._bounds = np.array([[np.inf] * 4, [-np.inf] * 4])
        """The least and the greatest t, x, y and speed that the model was given."""
        self._fused: model.FleetMap | None = None

    @property
    def centre(self) -> tuple[float, float] | None:
        return self._centre

    @property
    def scale(self) -> float:
        return self._units.metre

    @property
    def measurements(self) -> int:
        """How many rows it has counted, with those of the maps that were merged."""
        return self._summaries.measurements

    @property
    def other(self) -> int:
        """How many of those are in no pattern."""
        return self._map().other

    def __repr__(self) -> str:
        return f"<Map of {self.measurements:,} rows, centre={self.centre}, scale={self.scale:g}>"

    def __getstate__(self) -> dict[str, Any]:
        """Even a shallow copy has summaries of its own."""
        return vars(self) | {"_summaries": deepcopy(self._summaries), "_fused": None}

    def update(self, rows: Any, watch: Mapping[str, Any] | None = None) -> Self:
        """Learns rows of any number and order, as a `Sensor` takes them. If any is refused, the
        map stays as it was."""
        with _refusals():
            batch = self._batch(rows, watch)
        if batch:
            self._fused = None
            self._summaries.fold(batch)
            self._widen(np.c_[batch.t, batch.x, batch.y, np.hypot(batch.vx, batch.vy)])
            self._warn_if_cramped()
        return self

    def merge(self, other: "Map") -> Self:
        """Adds what another map has learned or merged. Nothing counts twice, however it comes."""
        if not isinstance(other, Map):
            raise WakemapError(f"`merge` takes a Map, not a {type(other).__name__}; use `update`")
        for name in "centre", "scale":
            if (own := getattr(self, name)) != (its := getattr(other, name)):
                why = f"the maps must have the same `{name}`, but have {own} and {its}"
                raise WakemapError(why)
        self._fused = None
        self._summaries.merge(other._summaries)
        if np.isfinite(other._bounds).all():
            self._widen(other._bounds)
        return self

    def patterns(self) -> list[replies.Pattern]:
        """As in `/v1/patterns?period=all`. Each one's `craft` names the streams that saw it."""
        self._warn_if_cramped()
        describer = answers.Describer(self._area, Roster(0, ()), self._map())
        described = [
            describer.pattern(self._units.pattern(found)) | {"craft": list(found.streams)}
            for found in self._map().patterns
        ]
        return list(msgspec.json.decode(msgspec.json.encode(described)))

    def velocity(self, **points: ArrayLike) -> Velocities:
        """Over all time, at `x=, y=` or `lon=, lat=`, which broadcast to any shape."""
        if set(points) not in ({"x", "y"}, {"lon", "lat"}):
            raise ClientError("give the points as x= and y=, or as lon= and lat=")
        try:
            arrays = np.broadcast_arrays(*(np.asarray(its, float) for its in points.values()))
        except (TypeError, ValueError) as error:
            raise ClientError(f"the points must be numbers of one shape: {error}") from None
        flat = {name: array.ravel().tolist() for name, array in zip(points, arrays, strict=True)}
        self._require_centre(flat)
        with _refusals():
            x, y = inputs.metres(
                inputs.columns_of(inputs.Positions(**flat), sys.maxsize), self._area
            )
        x, y = np.divide(inputs.moved_in(x, y, self._area), self.scale)
        some = [self._velocities(x[at], y[at]) for at in _portions(np.arange(len(x)))]
        return Velocities.joined(arrays[0].shape, some)

    def _velocities(self, x: Floats, y: Floats) -> Velocities:
        found = (fleet_map := self._map()).velocity(x, y)
        steps = answers.rounded(self._units.candidates(found), fleet_map.ids, 0, len(x))
        reply = self._units.water(answers.water(fleet_map, x, y, found.density))
        reply["densities"] = steps.densities
        reply["points"] = msgspec.to_builtins(answers.candidates(steps))
        return Velocities.of(x.shape, [reply])

    def log_density(self, rows: Any) -> Floats:
        """Of each row's velocity in m/s, given its place and that it is under way. Rows need no
        `t`. Where the map knows no traffic, the density is one wide Gaussian about zero."""
        with _refusals():
            given = {name: rows[name] for name in names_of(rows) - {"watch"}}
            unused = np.zeros(np.shape(given.get("x", given.get("lon", ()))))
            batch = self._batch(given | dict.fromkeys(("t", "track", "age_s"), unused), None)
        velocity, logs = np.c_[batch.vx, batch.vy], np.zeros(len(batch))
        for at in _portions(np.lexsort((batch.y, batch.x // 1000))):  # Neighbours share cells.
            found = self._map().velocity(batch.x[at], batch.y[at])
            each = likelihood.log_densities(found, found.parts, velocity[at][found.point])
            logs[at] = likelihood.by_point(each, found.point, len(at))
        vague = -(velocity**2).sum(axis=1) / (2 * _VAGUE_M_S**2) - np.log(2 * np.pi * _VAGUE_M_S**2)
        return np.where(np.isnan(logs), vague, logs) - 2 * np.log(self._units.speed)

    def plot(self, ax: Any = None) -> Any:
        """Draws each pattern's flow lines on these Matplotlib axes, or on new ones, and returns
        them. They are in degrees if the map has a `centre`, and else in metres."""
        if not importlib.util.find_spec("matplotlib"):
            raise MissingExtra("a plot", "plots", "matplotlib")
        from wakemap.library.plot import draw

        return draw(ax, self._map(), self._units, self._area if self._centre else None)

    def _map(self) -> model.FleetMap:
        self._fused = self._fused or self._summaries.fused().during("all")
        return self._fused

    def _batch(self, rows: Any, watch: Mapping[str, Any] | None) -> Batch:
        """Checked, in the model's units, and in the order given."""
        if rows is not None and not self._centre and {"x", "y"} <= (names := names_of(rows)):
            rows = {name: rows[name] for name in names - {"lon", "lat"}}
        table = Table.of(rows, watch)
        self._require_centre(table.columns | (table.watch or {}))
        if not len(table) and table.watch is None:
            return Batch(*np.zeros((5, 0)))
        body = table.batch(np.arange(len(table)))
        body = msgspec.to_builtins(body, enc_hook=_plain)
        batch = batches.read(body, self._area, sys.maxsize)
        batches.refuse_if_far_outside(batch, self._area)
        return self._units.batch(batch)

    def _require_centre(self, given: Mapping[str, Any]) -> None:
        corners = given["polygon"] if isinstance(given.get("polygon"), Mapping) else {}
        if not self._centre and "lon" in {*given, *corners}:
            raise WakemapError("positions in degrees need the site's: Map(centre=(lon, lat))")

    def _widen(self, points: Floats) -> None:
        least, most = (np.vstack([edge, points]) for edge in self._bounds)
        self._bounds = np.array([least.min(axis=0), most.max(axis=0)])

    def _warn_if_cramped(self) -> None:
        (lasted_s, *sides_m, _), top_m_s = np.diff(self._bounds, axis=0)[0], self._bounds[1, 3]
        side_m = max(sides_m)
        if 0 < side_m < min(_CRAMPED_M, lasted_s * top_m_s / _CROSSINGS) and not self._map().ids:
            scale = max(self.scale * side_m / _ROOMY_M, LEAST_SCALE)
            warnings.warn(
                f"all rows lie within {_CRAMPED_M * self.scale:g} m, and no pattern is so short."
                f" If that is the whole site, learn them with Map(scale={scale:.1g})",
                stacklevel=3,
            )


def _checked_centre(centre: Any) -> tuple[float, float] | None:
    if centre is None:
        return None
    try:
        lon, lat = np.asarray(centre, float).tolist()
        if abs(lon) <= 180 and abs(lat) <= 90:
            return lon, lat
    except (TypeError, ValueError):
        pass
    raise WakemapError(f"`centre` is (lon, lat) in degrees, not {centre!r}")


def _plain(value: Any) -> Any:
    """What is no array is left for the checks to name."""
    return value.tolist() if hasattr(value, "tolist") else repr(value)


def _portions(order: NDArray[np.intp]) -> list[NDArray[np.intp]]:
    return [order[at : at + _POINTS_AT_ONCE] for at in range(0, len(order), _POINTS_AT_ONCE)]

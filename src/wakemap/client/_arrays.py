"""Between numpy arrays and the API's columns and candidates."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, fields
from datetime import UTC, datetime
from typing import Any

import numpy as np
from numpy.typing import NDArray

from wakemap.area import KNOT_M_S, MAX_SPEED_M_S, Floats
from wakemap.batch import MAX_ROWS
from wakemap.client._http import ClientError

Columns = dict[str, NDArray[Any]]
_SPEEDS_M_S = {
    "speed_kn": KNOT_M_S,
    "sog_kn": KNOT_M_S,
    "sog": KNOT_M_S,
    "speed_m_s": 1,
    "speed": 1,
}
_COURSES = ("course_deg", "cog_deg", "cog", "course")


def to_columns(data: Any) -> Columns:
    """The checked columns of a mapping, a data frame or a structured array. Others are ignored."""
    names = set(
        getattr(getattr(data, "dtype", None), "names", None) or getattr(data, "columns", data)
    )
    position = ("x", "y") if {"x", "y"} <= names else ("lon", "lat")
    speed = next((name for name in _SPEEDS_M_S if name in names), "speed")
    course = next((name for name in _COURSES if name in names), "course")
    polar = not {"vx", "vy"} <= names and (speed in names or course in names)
    required = ("t", *position, *((speed, course) if polar else ("vx", "vy")))
    if missing := [name for name in required if name not in names]:
        raise ClientError(
            f"no column {', '.join(missing)}: give t, then x and y or lon and lat, then vx and vy, "
            "or speed (m/s) or speed_kn with course"
        )
    columns = {name: _numbers(name, data[name]) for name in required}
    if "track" in names:
        columns["track"] = _tracks(np.asarray(data["track"]))
    if len({column.shape for column in columns.values()}) > 1 or columns["t"].ndim != 1:
        shapes = ", ".join(f"{name} {column.shape}" for name, column in columns.items())
        raise ClientError(f"the columns must be flat and of one length: {shapes}")
    for name in required:
        _refuse(~np.isfinite(columns[name]), f"{name} is missing or not finite")
    if polar:
        speeds, courses = columns.pop(speed), columns.pop(course)
        # AIS says "not available" with 102.3 knots, and with a course of 360.
        _refuse((speeds < 0) | (speeds > 102.15), f"{speed} is negative or not available")
        last_deg = 359.99 if course.startswith("cog") else 360
        _refuse((courses < 0) | (courses > last_deg), f"{course} is not within 0 to {last_deg}")
        columns["vx"] = _SPEEDS_M_S[speed] * speeds * np.sin(np.radians(courses))
        columns["vy"] = _SPEEDS_M_S[speed] * speeds * np.cos(np.radians(courses))
    fast = np.hypot(columns["vx"], columns["vy"]) > MAX_SPEED_M_S
    _refuse(fast, f"the speed is over {MAX_SPEED_M_S:g} m/s")
    return columns


def split(columns: Columns) -> Iterator[Columns]:
    for start in range(0, len(columns["t"]), MAX_ROWS):
        yield {name: column[start : start + MAX_ROWS] for name, column in columns.items()}


def _refuse(bad: NDArray[np.bool_], cause: str) -> None:
    if bad.any():
        raise ClientError(f"row {bad.argmax()}: {cause} ({bad.sum()} in all); nothing was sent")


def _numbers(name: str, values: Any) -> Floats:
    array = np.asarray(values)
    if name == "t" and array.dtype.kind == "M":
        return (array - np.datetime64(0, "s")) / np.timedelta64(1, "s")
    try:
        if name == "t" and array.dtype == object and array.size and isinstance(array[0], datetime):
            return np.array([(t if t.tzinfo else t.replace(tzinfo=UTC)).timestamp() for t in array])
        return array.astype(float)
    except (TypeError, ValueError, AttributeError) as error:
        raise ClientError(f"column {name} must hold numbers ({error})") from error


def _tracks(array: NDArray[Any]) -> NDArray[Any]:
    if array.dtype.kind in "iuU":
        return array
    if array.dtype.kind == "f":
        _refuse(~np.isfinite(array) | (array != np.round(array)), "track is missing or a fraction")
        return array.astype(np.int64)
    whole = np.array([isinstance(value, str | int | np.integer) for value in array.flat], bool)
    _refuse(~whole, "track is neither an integer nor a string")
    return array


@dataclass(frozen=True, slots=True)
class Velocities:
    """The K candidates at all the points asked, by point and then heaviest first."""

    shape: tuple[int, ...]
    """Of the points, as they were given."""
    point: NDArray[np.intp]
    """(K,) index into the flattened points."""
    pattern: NDArray[np.object_]
    """(K,) pattern ids; None for moving traffic that fits no pattern."""
    weight: Floats
    vx: Floats
    vy: Floats
    cov: Floats
    """(K, 2, 2) of one vessel's measured velocity."""
    mean_cov: Floats
    """(K, 2, 2) of the estimate itself."""
    density: Floats
    """(K,) moving vessels per square kilometre at the candidate's point, of all patterns."""
    parts: NDArray[np.object_]
    """(K,) lists of `{"weight", "vx", "vy", "cov"}`; None where one Gaussian describes it."""

    @classmethod
    def of(
        cls,
        shape: tuple[int, ...],
        points: Sequence[Sequence[Any]],
        densities: Sequence[float] = (),
    ) -> "Velocities":
        flat = [candidate for candidates in points for candidate in candidates]
        point = np.repeat(np.arange(len(points)), [len(candidates) for candidates in points])

        def column(name: str) -> Floats:
            return np.array([candidate[name] for candidate in flat], float)

        return cls(
            shape,
            point,
            np.array([candidate["pattern"] for candidate in flat], object),
            column("weight"),
            column("vx"),
            column("vy"),
            column("cov").reshape(-1, 2, 2),
            column("mean_cov").reshape(-1, 2, 2),
            np.array(densities, float)[point] if densities else np.full(len(point), np.nan),
            np.fromiter((candidate.get("parts") for candidate in flat), object, len(flat)),
        )

    @property
    def speed_kn(self) -> Floats:
        return np.hypot(self.vx, self.vy) / KNOT_M_S

    @property
    def course_deg(self) -> Floats:
        return np.degrees(np.arctan2(self.vx, self.vy)) % 360

    def columns(self) -> Columns:
        """Every field as a flat column, and each covariance as three."""
        names = ("point", "pattern", "weight", "vx", "vy", "speed_kn", "course_deg")
        columns = {name: getattr(self, name).ravel() for name in names}
        for name in "cov", "mean_cov":
            for pair, i, j in ("xx", 0, 0), ("xy", 0, 1), ("yy", 1, 1):
                columns[f"{name}_{pair}"] = getattr(self, name)[..., i, j].ravel()
        return columns | {"density": self.density.ravel(), "parts": self.parts.ravel()}

    def to_frame(self) -> Any:
        """A pandas data frame with a row for each candidate."""
        try:
            import pandas
        except ImportError:
            raise ClientError("a data frame needs pandas: pip install pandas") from None
        return pandas.DataFrame(self.columns())

    def heaviest(self) -> "Velocities":
        """One candidate a point, in the points' shape; NaN where the fleet knows nothing."""
        return self._on_points(np.flatnonzero(np.diff(self.point, prepend=-1)))

    def of_pattern(self, pattern_id: str) -> "Velocities":
        """One pattern's field, in the points' shape; NaN where it does not reach."""
        return self._on_points(np.flatnonzero(self.pattern == pattern_id))

    def _on_points(self, chosen: NDArray[np.intp]) -> "Velocities":
        size = int(np.prod(self.shape))

        def spread(values: NDArray[Any]) -> NDArray[Any]:
            fill = None if values.dtype == object else np.nan
            dense = np.full((size, *values.shape[1:]), fill, values.dtype)
            dense[self.point[chosen]] = values[chosen]
            return dense.reshape(self.shape + values.shape[1:])

        spread_out = (spread(getattr(self, field.name)) for field in fields(self)[2:])
        return Velocities(self.shape, np.arange(size).reshape(self.shape), *spread_out)

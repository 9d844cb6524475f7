"""From numpy arrays to the API's columns."""

import math
from collections.abc import Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import Any

import numpy as np
from msgspec.structs import asdict
from numpy.typing import NDArray

from wakemap.area import KNOT_M_S, MAX_SPEED_M_S, Floats
from wakemap.batch import MAX_ROWS, Batch, Disc, Polygon, Watch, misspelt
from wakemap.client._http import ClientError, in_seconds

Columns = dict[str, NDArray[Any]]
Body = dict[str, Any]
"""A batch as the API takes it: columns, and perhaps a `watch`."""
_SPEEDS_M_S = {
    "speed_kn": KNOT_M_S,
    "sog_kn": KNOT_M_S,
    "sog": KNOT_M_S,
    "speed_m_s": 1,
    "speed": 1,
}
_DURATIONS = ("age_s", "seconds")
_COURSES = ("course_deg", "cog_deg", "cog", "course")


def body_of(batch: Batch) -> Body:
    return batch.columns() | ({"watch": _said(batch.watch)} if batch.watch else {})


def _said(watch: Watch) -> dict[str, Any]:
    said = {name: value for name, value in asdict(watch).items() if value is not None}
    if isinstance(water := said.pop("water"), Disc):
        return said | asdict(water)
    return said | {"polygon" if isinstance(water, Polygon) else "squares": asdict(water)}


def unix_seconds(time: Any) -> float:
    """Of a number, or of a date, which is in UTC unless it says otherwise."""
    return float(_numbers("t", [time])[0])


def has_age(body: Mapping[str, Any]) -> bool:
    watch = body.get("watch")
    has_own = "age_s" in body or "waited_s" in body
    return has_own or (isinstance(watch, Mapping) and "age_s" in watch)


def oldest_s(body: Mapping[str, Any]) -> float:
    """How long ago the first of all that it tells was measured."""
    try:
        watch = body.get("watch") or {}
        watched_s = watch["age_s"] + watch["seconds"] if "age_s" in watch else 0
        return float(max(body.get("waited_s", 0), watched_s, *body.get("age_s", ())))
    except (TypeError, ValueError, KeyError):  # The craft names what is wrong.
        return math.inf


def older(body: Mapping[str, Any], by_s: float) -> Body:
    """The same batch, after it has been held for so much longer."""
    aged = dict(body)
    with suppress(TypeError):  # The craft names what is wrong.
        if "age_s" in body:
            aged["age_s"] = [age_s + by_s for age_s in body["age_s"]]
        if "waited_s" in body:
            aged["waited_s"] += by_s
        if "age_s" in (watch := body.get("watch") or {}):
            aged["watch"] = {**watch, "age_s": watch["age_s"] + by_s}
    return aged


@dataclass(frozen=True)
class Table:
    """A caller's rows, checked, and what their sensor watched."""

    columns: Columns
    watch: dict[str, Any] | None
    ignored: tuple[str, ...]

    @classmethod
    def of(cls, data: Any, watch: Mapping[str, Any] | None = None) -> "Table":
        """From a mapping, a data frame or a structured array."""
        names = set() if data is None else names_of(data)
        if watch is None and isinstance(data, Mapping) and isinstance(data.get("watch"), Mapping):
            watch, names = data["watch"], names - {"watch"}
        if watch is None:
            if isinstance(data, Mapping):
                _refuse_near_misses((n for n in names if isinstance(data[n], Mapping)), ["watch"])
            columns, used = _columns(data, names)
            return cls(columns, None, tuple(sorted(map(str, names - used))))
        if not isinstance(watch, Mapping):
            raise ClientError("`watch` is a mapping: seconds, a position and range_m, or a polygon")
        columns, used = _columns(data, names) if names else ({"t": np.zeros(0)}, names)
        said = dict(watch)
        for name in "seconds", "age_s":
            if isinstance(span := said.get(name), timedelta):
                said[name] = span.total_seconds()
        if said.get("t") is not None:
            said["t"] = unix_seconds(said["t"])
        elif len(columns["t"]):  # Or each batch would move it to its own newest row.
            said["t"] = float(columns["t"].max())
        else:  # It ends now, however long it has to wait.
            said.setdefault("age_s", 0.0)
        return cls(columns, said, tuple(sorted(map(str, names - used))))

    def __len__(self) -> int:
        return len(self.columns["t"])

    def rows_by_batch(self, most: int = MAX_ROWS) -> list[NDArray[np.intp]]:
        """In order of time, since the model follows vessels forwards. A watch is a batch too."""
        order = np.argsort(self.columns["t"], kind="stable")
        starts = range(0, max(len(self), self.watch is not None), most)
        return [order[start : start + most] for start in starts]

    def batch(self, rows: NDArray[np.intp]) -> Body:
        """Each repeats the watch, which counts once."""
        said = {} if self.watch is None else {"watch": self.watch}
        return {name: its[rows] for name, its in self.columns.items() if len(rows)} | said


def names_of(data: Any) -> set[Any]:
    if names := getattr(getattr(data, "dtype", None), "names", None):
        return set(names)
    if hasattr(type(data), "column_names"):  # Arrow's `columns` are the arrays.
        return set(data.column_names)
    if hasattr(data, "columns") or hasattr(data, "keys"):
        return set(getattr(data, "columns", data))
    raise ClientError(
        f"rows are columns, not a {type(data).__name__}: give a data frame, a structured array or"
        ' a mapping such as {"t": [...], "x": [...], ...}. pandas.DataFrame(rows) makes one from a'
        " list of rows"
    )


def _columns(data: Any, names: set[Any]) -> tuple[Columns, set[str]]:
    """With the names of those that were used."""
    # Beside degrees, `x` and `y` may be anything: the same again, or another grid's metres.
    position = ("x", "y") if {"x", "y"} <= names and not {"lon", "lat"} <= names else ("lon", "lat")
    speed = next((name for name in _SPEEDS_M_S if name in names), "speed")
    course = next((name for name in _COURSES if name in names), "course")
    polar = not {"vx", "vy"} <= names and (speed in names or course in names)
    required = ["t", *position, *((speed, course) if polar else ("vx", "vy"))]
    if missing := [name for name in required if name not in names]:
        raise ClientError(
            f"no column {', '.join(missing)}: give t, then x and y or lon and lat, then vx and vy, "
            "or speed (m/s) or speed_kn with course"
        )
    required += [name for name in _DURATIONS if name in names]
    for name in (used := names.intersection([*required, "track"])):
        if np.ma.isMaskedArray(data[name]):
            _refuse(np.ma.getmaskarray(data[name]), f"{name} is masked")
    _refuse_near_misses(names - used, [n for n in ("track", "age_s") if n not in names])
    columns = {name: _numbers(name, data[name]) for name in required}
    if "track" in names:
        columns["track"] = _tracks(data["track"])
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
    return columns, used


def _refuse_near_misses(unused: Iterable[object], lacking: list[str]) -> None:
    if why := misspelt(unused, lacking):
        raise ClientError(f"{why}. Nothing was sent")


def _refuse(bad: NDArray[np.bool_], cause: str) -> None:
    if bad.any():
        raise ClientError(f"row {bad.argmax()}: {cause} ({bad.sum()} in all); nothing was sent")


def _numbers(name: str, values: Any) -> Floats:
    array = np.asarray(values)
    if name in _DURATIONS and array.dtype == object and isinstance(next(array.flat, 0), timedelta):
        array = array.astype("timedelta64[us]")
    if array.dtype.kind == ("M" if name == "t" else "m" if name in _DURATIONS else None):
        return in_seconds(array)
    if array.dtype.kind in "mMc":
        raise ClientError(f"column {name} must hold numbers, not {array.dtype}")
    try:
        if name == "t" and array.dtype == object and isinstance(next(array.flat, 0), datetime):
            return np.array([(t if t.tzinfo else t.replace(tzinfo=UTC)).timestamp() for t in array])
        return array.astype(float)
    except (TypeError, ValueError, AttributeError) as error:
        raise ClientError(f"column {name} must hold numbers ({error})") from error


def _tracks(values: Any) -> NDArray[Any]:
    array = np.asarray(values)
    if array.dtype.kind == "f" and (abs(array) >= 1 << 53).any():
        array = np.array(values, object)  # Or integers of both sides of 2**63 lose digits.
    if array.dtype.kind in "iu":
        return array
    if array.dtype.kind == "f":
        _refuse(~np.isfinite(array) | (array != np.round(array)), "track is missing or a fraction")
        return array.astype(np.int64)
    given = np.array(values, object)  # Among names, numpy makes a name of NaN.
    whole = np.array([isinstance(value, str | int | np.integer) for value in given.flat], bool)
    _refuse(~whole, "track is neither an integer nor a string")
    return array

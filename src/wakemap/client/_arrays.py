"""From numpy arrays to the API's columns."""

from collections.abc import Iterator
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
    # Beside degrees, `x` and `y` may be anything: the same again, or another grid's metres.
    position = ("x", "y") if {"x", "y"} <= names and not {"lon", "lat"} <= names else ("lon", "lat")
    speed = next((name for name in _SPEEDS_M_S if name in names), "speed")
    course = next((name for name in _COURSES if name in names), "course")
    polar = not {"vx", "vy"} <= names and (speed in names or course in names)
    required = ("t", *position, *((speed, course) if polar else ("vx", "vy")))
    if missing := [name for name in required if name not in names]:
        raise ClientError(
            f"no column {', '.join(missing)}: give t, then x and y or lon and lat, then vx and vy, "
            "or speed (m/s) or speed_kn with course"
        )
    for name in names.intersection([*required, "track"]):
        if np.ma.isMaskedArray(data[name]):
            _refuse(np.ma.getmaskarray(data[name]), f"{name} is masked")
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

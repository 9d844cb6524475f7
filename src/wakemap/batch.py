"""One batch of measurements, and what its sensor watched, as the model takes them."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, fields, replace
from difflib import get_close_matches
from typing import Any, Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats

MAX_ROWS = 200
LATEST_T = 4_133_980_800
"""The end of the year 2100."""
ONLY_COUNTED = -(1 << 63)
"""The track of a row that is not learned from."""
UNTRACKED = ONLY_COUNTED + 1
"""Beside such rows, that of all the others if their sensor gave no tracks."""
SQUARE_M = 1024.0
"""The side of a square of `Squares`."""
_LONGEST_NAME = 20


def misspelt(unknown: Iterable[object], lacking: Sequence[str]) -> str:
    """Why one of these names must not be ignored: it resembles a field that was not given."""
    for name in (name for name in unknown if isinstance(name, str) and len(name) < _LONGEST_NAME):
        for meant in get_close_matches(name.lower().strip(), lacking, 1, 0.75):
            return f"{name!a} is no field, and `{meant}` is missing; rename it, or leave it out"
    return ""


class Disc(msgspec.Struct, frozen=True, array_like=True, tag=True):
    x: float
    y: float
    range_m: float


class Polygon(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Its corners, in either order. It need not be convex."""

    x: tuple[float, ...]
    y: tuple[float, ...]


class Squares(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Each square's floor(x / SQUARE_M) and floor(y / SQUARE_M)."""

    column: tuple[int, ...]
    row: tuple[int, ...]
    grades: tuple[int, ...] | None = None
    """If the sensor owns them now: how well it hears each, from 1 to 7."""
    listened_s: int = 0
    """With grades: for how long it has listened without a break, up to 255."""


Water = Disc | Polygon | Squares


class Watch(msgspec.Struct, frozen=True, array_like=True):
    """A sensor would have seen any vessel in `water`, for `seconds` up to `t` of its clock."""

    t: float
    seconds: float
    water: Water
    source: str = ""
    """Names the sensor within its craft. Track ids are each source's own."""
    ais: bool = False
    """Whether it sees only the vessels that report themselves."""
    age_s: float | None = None
    """Of a live sensor: how long before the batch's arrival the watch ended."""


@dataclass(frozen=True, slots=True)
class Batch:
    """Columns of one length: Unix seconds, metres in the area, and metres a second.

    A batch with a `watch` may have no rows.
    """

    t: Floats
    x: Floats
    y: Floats
    vx: Floats
    vy: Floats
    track: NDArray[np.int64] | None = None
    watch: Watch | None = None
    age_s: Floats | None = None
    """Of a live sensor: how long before the batch's arrival each row was read."""
    seconds: Floats | None = None
    """The vessel time that each row stands for, if its sensor knows more reports than it sends."""
    arrived_t: float = 0.0
    """By the craft's own clock, or 0 if that is not known."""

    @classmethod
    def empty(cls, watch: Watch, arrived_t: float = 0.0) -> Self:
        none = np.zeros(0)
        return cls(none, none, none, none, none, watch=watch, arrived_t=arrived_t)

    @classmethod
    def joined(cls, parts: Sequence[Mapping[str, Any]]) -> Self:
        """The rows of these sets of columns, with the columns that the first has."""
        columns: Any = {name: np.concatenate([part[name] for part in parts]) for name in parts[0]}
        return cls(**columns)

    def __len__(self) -> int:
        return len(self.t)

    def __bool__(self) -> bool:
        """Whether it has anything to count: rows, or a watch."""
        return bool(len(self)) or self.watch is not None

    def __getitem__(self, rows: Any) -> Self:
        """Some of its rows, with all else that it says."""
        return replace(self, **{name: column[rows] for name, column in self.columns().items()})

    def columns(self) -> dict[str, Any]:
        held = {field.name: getattr(self, field.name) for field in fields(self)}
        return {name: value for name, value in held.items() if isinstance(value, np.ndarray)}

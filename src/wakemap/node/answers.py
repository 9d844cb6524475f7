"""The model's results in the shapes that the API promises."""

from typing import Any

import msgspec

from wakemap import model
from wakemap.area import Area
from wakemap.node import _lists

_BLANK = 0.123456789
"""Stands for each number in the sample candidate that the others are written after."""


def box(area: Area, x0: float, y0: float, x1: float, y1: float) -> dict[str, float]:
    lon, lat = area.to_lonlat([x0, x0, x1, x1], [y0, y1, y0, y1])
    degrees = {"west": lon[:2].min(), "south": lat.min(), "east": lon[2:].max(), "north": lat.max()}
    metres = {"x0": x0, "y0": y0, "x1": x1, "y1": y1}
    return {side: round(float(value), 6) for side, value in (metres | degrees).items()}


def pattern(area: Area, found: "model.Pattern") -> dict[str, Any]:
    return {
        "id": found.id,
        "measurements": found.measurements,
        "aliases": found.aliases,
        "extent": box(area, *found.extent),
        "speed": found.speed_m_s,
        "course": found.course_deg,
        "first_seen": found.first_seen,
        "last_seen": found.last_seen,
    }


class CandidateLists:
    """Encodes candidates with no object for each: a reply may hold over a million numbers."""

    def __init__(self, patterns: "list[model.Pattern]", msgpack: bool) -> None:
        encode = (msgspec.msgpack if msgpack else msgspec.json).encode
        numbers = dict.fromkeys(("weight", "vx", "vy"), _BLANK)
        matrices = dict.fromkeys(("cov", "mean_cov"), [[_BLANK] * 2] * 2)
        head, *self._texts = encode({"pattern": None} | numbers | matrices).split(encode(_BLANK))
        ids = [*(pattern.id for pattern in patterns), None]
        self._heads = [head.replace(encode(None), encode(name)) for name in ids]
        self._msgpack = msgpack

    def encode(self, solved: "model.Solved", first: int, last: int) -> bytes:
        """A list for each point from `first` up to `last`, as a run of an array's items."""
        found = solved.candidates(first, last)
        return _lists.write(found, first, last, self._heads, self._texts, self._msgpack)

"""Checks what callers send: queries and positions. Rows are numbered from 0, as in the arrays."""

from typing import Annotated, TypeVar

import msgspec
import numpy as np
from aiohttp import web
from numpy.typing import NDArray

from wakemap.area import MARGIN_M, Area, Floats
from wakemap.model import Period
from wakemap.node.api.http import Refusal
from wakemap.velocities import MAX_POINTS


class Query(msgspec.Struct):
    """The query parameters that a read takes: none, but for those of a subclass."""


_Q = TypeVar("_Q", bound=Query)


class WatchQuery(Query):
    stream: Annotated[str, msgspec.Meta(description="Only these, joined by commas.")] = ""


class MapQuery(Query):
    period: Period = "present"
    hold: Annotated[
        str,
        msgspec.Meta(description="`new` holds the answer's map. Its `digest` then reads it again."),
    ] = ""


class PointQuery(MapQuery):
    x: float | None = None
    y: float | None = None
    lon: float | None = None
    lat: float | None = None


class SignedRoster(msgspec.Struct):
    roster: bytes


class Decree(SignedRoster):
    """Only the authority's own key may give more than the roster."""

    hand_over: bool = False
    """A retired craft is to reply with what it holds."""
    bequest: bytes = b""
    """One item of such a reply, signed by the authority, to keep."""
    discard: bool = False
    """The roster discards this craft's rows now."""


class Positions(msgspec.Struct, kw_only=True):
    """Columns of one length: `lon` and `lat` in WGS 84 degrees, or `x` and `y` in metres east and
    north of the area's south-west corner."""

    x: list[float] | None = None
    y: list[float] | None = None
    lon: list[float] | None = None
    lat: list[float] | None = None


def query(request: web.Request, kind: type[_Q]) -> _Q:
    known = kind.__struct_fields__
    given: dict[str, object] = {}
    for name, text in request.query.items():
        if name not in known:
            takes = ", ".join(known) or "none"
            raise Refusal(400, f"unknown query parameter `{name:.100}`; this call takes {takes}")
        try:
            given[name] = float(text) if name in Positions.__struct_fields__ else text
        except ValueError as error:
            raise Refusal(422, f"a coordinate is not a number: {error!s:.100}") from None
    try:
        return msgspec.convert(given, kind)
    except msgspec.ValidationError:
        raise Refusal(400, "`period` is `present` or `all`") from None


def require(good: NDArray[np.bool_], cause: str) -> None:
    if not good.all():
        raise Refusal(422, f"row {good.argmin()} {cause}")


def columns_of(body: Positions, most: int) -> dict[str, Floats]:
    given = {k: v for k, v in msgspec.structs.asdict(body).items() if isinstance(v, list)}
    if given.keys() & {"x", "y", "lon", "lat"} not in ({"x", "y"}, {"lon", "lat"}):
        raise Refusal(422, "give positions either as `x` and `y`, or as `lon` and `lat`")
    lengths = {name: len(column) for name, column in given.items()}
    if max(lengths.values()) > most:
        raise Refusal(413, f"{max(lengths.values()):,} rows; send at most {most:,} in one call")
    if len(set(lengths.values())) > 1:
        raise Refusal(422, f"the columns must have one length, but have {lengths}")
    columns = {name: np.array(column, float) for name, column in given.items() if name != "track"}
    for name, column in columns.items():
        require(np.isfinite(column), f"has a `{name}` that is not finite")
    return columns


def metres(columns: dict[str, Floats], area: Area) -> tuple[Floats, Floats]:
    if "x" in columns:
        return columns["x"], columns["y"]
    require(abs(columns["lat"]) <= 90, "has a `lat` beyond 90 degrees")
    require(abs(columns["lon"]) <= 180, "has a `lon` beyond 180 degrees")
    return area.to_xy(columns["lon"], columns["lat"])


def points(body: Positions, area: Area) -> tuple[Floats, Floats]:
    """Points that lie far off are moved in, though still beyond all data."""
    x, y = metres(columns_of(body, MAX_POINTS), area)
    far_m = 2 * MARGIN_M
    return x.clip(-far_m, area.width_m + far_m), y.clip(-far_m, area.height_m + far_m)

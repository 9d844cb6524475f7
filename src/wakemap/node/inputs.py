"""Checks what callers send: queries and positions. Rows are numbered from 0, as in the arrays."""

from typing import Annotated, Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from wakemap import gis
from wakemap.area import MARGIN_M, Area, Floats
from wakemap.batch import LATEST_T
from wakemap.model import FleetMap, Period
from wakemap.node.refusal import Refusal
from wakemap.velocities import MAX_CELLS_ACROSS, MAX_POINTS


class Query(msgspec.Struct):
    """The query parameters that a read takes: none, but for those of a subclass."""


class WatchQuery(Query):
    stream: Annotated[str, msgspec.Meta(description="Only these, joined by commas.")] = ""


class MapQuery(Query):
    period: Period | None = None
    at: (
        Annotated[
            float,
            msgspec.Meta(
                ge=0, le=LATEST_T, description="Unix seconds: as usual at that time of the week."
            ),
        ]
        | None
    ) = None
    hold: Annotated[
        str,
        msgspec.Meta(description="`new` holds the answer's map. Its `digest` then reads it again."),
    ] = ""

    def view(self, fused: FleetMap) -> FleetMap:
        """The map of the time that is asked for."""
        return fused.during(self.period or "present") if self.at is None else fused.at(self.at)

    def fields(self) -> dict[str, Any]:
        """What a reply says of that time."""
        if self.at is None:
            return {"period": self.period or "present"}
        return {"period": "present", "at": self.at}


class PointsQuery(MapQuery):
    shape: Literal["columns"] | None = None


class DensityQuery(MapQuery):
    """A box in degrees, by default the area's, and the cells to cut it into."""

    west: Annotated[float, msgspec.Meta(ge=-540, le=540)] | None = None
    south: Annotated[float, msgspec.Meta(ge=-90, le=90)] | None = None
    east: Annotated[float, msgspec.Meta(ge=-540, le=540)] | None = None
    north: Annotated[float, msgspec.Meta(ge=-90, le=90)] | None = None
    columns: Annotated[int, msgspec.Meta(ge=1, le=MAX_CELLS_ACROSS)] = 100
    rows: Annotated[int, msgspec.Meta(ge=1, le=MAX_CELLS_ACROSS)] = 100
    patterns: Annotated[str, msgspec.Meta(description="Only these: their ids, with commas.")] = ""

    def box(self, area: Area) -> gis.Box:
        west, south, east, north = self.west, self.south, self.east, self.north
        if west is south is east is north is None:
            return gis.bounds(area)
        if west is None or south is None or east is None or north is None or north <= south:
            raise Refusal(400, "give `west`, `south`, `east` and a greater `north`, or none")
        return west, south, east if east > west else east + 360, north


class PointQuery(MapQuery):
    x: float | None = None
    y: float | None = None
    lon: float | None = None
    lat: float | None = None


class Decree(msgspec.Struct, omit_defaults=True):
    """Only a call that the authority has signed may give more than the roster."""

    roster: bytes
    hand_over: bool = False
    """A retired craft is to reply with what it holds."""
    bequest: bytes = b""
    """One item of such a reply, signed by the authority, to keep."""
    discard: bool = False
    """The roster discards this craft's rows now."""
    after: bytes = b""
    """With `hand_over`, as the last reply gave it."""
    awaits_disks: bool = False
    """The reply is to wait until two craft have the roster, beside the folder, or else be 503."""


class Positions(msgspec.Struct, kw_only=True):
    """Columns of one length: `lon` and `lat` in WGS 84 degrees, or `x` and `y` in metres east and
    north of the area's south-west corner."""

    x: list[float] | None = None
    y: list[float] | None = None
    lon: list[float] | None = None
    lat: list[float] | None = None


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
    return moved_in(*metres(columns_of(body, MAX_POINTS), area), area)


def moved_in(x: Floats, y: Floats, area: Area) -> tuple[Floats, Floats]:
    """Points that lie far off come nearer, though still beyond all data."""
    far_m = 2 * MARGIN_M
    return x.clip(-far_m, area.width_m + far_m), y.clip(-far_m, area.height_m + far_m)

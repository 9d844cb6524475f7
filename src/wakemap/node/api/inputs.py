"""Checks what callers send: positions, and batches. Rows are numbered from 0, as in the arrays."""

from hashlib import blake2b
from math import inf
from typing import Annotated, TypeVar

import msgspec
import numpy as np
from aiohttp import web
from numpy.typing import NDArray

from wakemap.area import MARGIN_M, MAX_SPEED_M_S, Area, Floats
from wakemap.batch import LATEST_T, ONLY_COUNTED, Batch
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


class Rows(Positions):
    """A batch: positions as x and y or as lon and lat, Unix seconds, and metres a second east and
    north, in columns of one length. `track` means something only within one craft.
    A row of track -2^63 is only counted, in `other`. So is one whose `age_s`, the seconds for
    which the caller has held it, dates it before the craft heard of its last `discard`."""

    t: list[float]
    vx: list[float]
    vy: list[float]
    track: list[int | str] | None = None
    age_s: list[float] | None = None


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


def _require(good: NDArray[np.bool_], cause: str) -> None:
    if not good.all():
        raise Refusal(422, f"row {good.argmin()} {cause}")


def _columns(body: Positions, most: int) -> dict[str, Floats]:
    given = {k: v for k, v in msgspec.structs.asdict(body).items() if v is not None}
    if given.keys() & {"x", "y", "lon", "lat"} not in ({"x", "y"}, {"lon", "lat"}):
        raise Refusal(422, "give positions either as `x` and `y`, or as `lon` and `lat`")
    lengths = {name: len(column) for name, column in given.items()}
    if max(lengths.values()) > most:
        raise Refusal(413, f"{max(lengths.values()):,} rows; send at most {most:,} in one call")
    if len(set(lengths.values())) > 1:
        raise Refusal(422, f"the columns must have one length, but have {lengths}")
    columns = {name: np.array(column, float) for name, column in given.items() if name != "track"}
    for name, column in columns.items():
        _require(np.isfinite(column), f"has a `{name}` that is not finite")
    return columns


def _metres(columns: dict[str, Floats], area: Area) -> tuple[Floats, Floats]:
    if "x" in columns:
        return columns["x"], columns["y"]
    _require(abs(columns["lat"]) <= 90, "has a `lat` beyond 90 degrees")
    _require(abs(columns["lon"]) <= 180, "has a `lon` beyond 180 degrees")
    return area.to_xy(columns["lon"], columns["lat"])


def points(body: Positions, area: Area) -> tuple[Floats, Floats]:
    """Points that lie far off are moved in, though still beyond all data."""
    x, y = _metres(_columns(body, MAX_POINTS), area)
    far_m = 2 * MARGIN_M
    return x.clip(-far_m, area.width_m + far_m), y.clip(-far_m, area.height_m + far_m)


def _check_times(t: Floats) -> None:
    _require(t >= 0, "has a `t` below 0; give Unix seconds, not a time relative to now")
    unit = float(t[(t > LATEST_T).argmax()]) / LATEST_T
    likely = "milliseconds" if unit <= 1e3 else "microseconds" if unit <= 1e6 else "nanoseconds"
    _require(t <= LATEST_T, f"has a `t` past the year 2100; give Unix seconds, not {likely}")


def batch(body: Rows, area: Area, max_rows: int, discarded_s_ago: float = inf) -> Batch:
    columns = _columns(body, max_rows)
    if not body.t:
        raise Refusal(422, "a batch needs at least one row")
    _check_times(columns["t"])
    x, y = _metres(columns, area)
    vx, vy = columns["vx"], columns["vy"]
    with np.errstate(over="ignore"):
        _require(
            area.distance_m(x, y) <= MARGIN_M, f"lies over {MARGIN_M / 1e3:g} km from the area"
        )
        _require(np.hypot(vx, vy) <= MAX_SPEED_M_S, f"moves faster than {MAX_SPEED_M_S:g} m/s")
    track = None if body.track is None else np.array(list(map(_track_number, body.track)))
    if (age_s := columns.get("age_s")) is not None:
        _require(age_s >= 0, "has an `age_s` below 0")
        if (early := age_s > discarded_s_ago).any():  # Without tracks, the batch goes whole.
            track = np.full(len(x), ONLY_COUNTED) if track is None else track
            track[early] = ONLY_COUNTED
    return Batch(columns["t"], x, y, vx, vy, track)


def _track_number(track: int | str) -> int:
    if isinstance(track, int) and (0 <= track < 1 << 62 or track == ONLY_COUNTED):
        return track
    digest = blake2b(ascii(track).encode(), digest_size=8).digest()
    return 1 << 62 | int.from_bytes(digest) >> 2

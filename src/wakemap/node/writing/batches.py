"""Checks a batch that a sensor sends: its rows, and what it says that it watched."""

import re
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from hashlib import blake2b
from typing import Annotated, Any

import msgspec
import numpy as np
import shapely
from msgspec import Meta, Struct, field

from wakemap import model
from wakemap.area import MARGIN_M, MAX_SPEED_M_S, Area, Floats
from wakemap.batch import (
    LATEST_T,
    ONLY_COUNTED,
    SQUARE_M,
    Batch,
    Disc,
    Polygon,
    Squares,
    Watch,
    Water,
    misspelt,
)
from wakemap.node.inputs import Positions, columns_of, metres, require
from wakemap.node.refusal import Refusal
from wakemap.node.shapes import MeasuredFor
from wakemap.node.writing.received import Known, Received

MAX_CORNERS = 32
_MAX_SQUARES = 16_384
_LONGEST_S = 86_400
"""Of a watch, or of a row. A mistaken unit would thin the water's density for good."""
_NAMED, _NAME_LENGTH = 32, 100
_OPTIONAL: dict[type | tuple[type, ...], list[str]] = {
    list: ["track", "age_s"],
    dict: ["watch"],
    (int, float, str): ["waited_s", "generation"],
}
"""By the type of their values, the fields that a batch may lack, and whose near misses are
refused. `seconds` is not among them, since tables often have a column `second`."""
_TOO_FAR = f"lies over {MARGIN_M / 1e3:g} km from the area"
_Indices = Annotated[
    list[Annotated[int, Meta(ge=-(1 << 20), le=1 << 20)]],
    Meta(max_length=_MAX_SQUARES),
]


class WatchedSquares(Struct, forbid_unknown_fields=True):
    """Each square's floor(x / 1024) and floor(y / 1024). With `grades`, the sensor owns them now,
    hears each so well, and has listened for at least `listened_s` without a break.
    Empty lists give up what it owned."""

    column: _Indices
    row: _Indices
    grades: list[Annotated[int, Meta(ge=1, le=7)]] | None = None
    listened_s: Annotated[int, Meta(ge=0, le=255)] = 0


class Watched(Struct, forbid_unknown_fields=True):
    """The sensor would have seen any vessel in some water, for `seconds` up to `t`, which is by
    default that of the newest row, or else the batch's arrival. The water is a disc (a position and
    `range_m`), a `polygon` of 3 to 32 corners, or `squares`. `source` names the sensor within its
    craft, and `ais` says that it sees only vessels that report themselves, as is the default for
    squares. `age_s` is as a row's, of the watch's end. `booted` is no longer used."""

    seconds: Annotated[float, Meta(ge=0, le=_LONGEST_S)]
    t: Annotated[float, Meta(ge=0, le=LATEST_T)] | None = None
    x: float | None = None
    y: float | None = None
    lon: float | None = None
    lat: float | None = None
    range_m: Annotated[float, Meta(ge=1, le=MARGIN_M)] | None = None
    polygon: Positions | None = None
    squares: WatchedSquares | None = None
    source: Annotated[str, Meta(max_length=64)] = ""
    ais: bool | None = None
    age_s: Annotated[float, Meta(ge=0, le=LATEST_T)] | None = None
    booted: tuple[int, float] | None = None


class Rows(Positions):
    """A batch: positions as x and y or as lon and lat, Unix seconds, and metres a second east and
    north, in columns of one length. With a `watch` it may have no rows. `track` means something
    only within one source of one craft. `age_s` is the time for which a live sensor has held the
    row, and `seconds` the vessel time that it stands for, if the sensor knows more reports than it
    sends. A row of track -2^63 is only counted, in `other`. So is one outside the watched water,
    and one from before the craft's last `discard`. To tell that, `generation` is the latest that
    any reply had given when the oldest row was measured, and `waited_s` is how long the sensor has
    held the whole batch. `measured_for` is as the craft that the sensor was then feeding gave it.
    Only that craft's discards take the rows."""

    t: list[float] = field(default_factory=list)
    vx: list[float] = field(default_factory=list)
    vy: list[float] = field(default_factory=list)
    track: list[int | str] | None = None
    age_s: list[float] | None = None
    seconds: list[float] | None = None
    watch: Watched | None = None
    waited_s: Annotated[float, Meta(ge=0, le=LATEST_T)] = 0.0
    generation: Annotated[str, Meta(max_length=100)] | None = None
    measured_for: MeasuredFor | None = None


def read(body: dict[str, Any], area: Area, max_rows: int) -> Batch:
    return receive(body, area, max_rows, 0.0, lambda _: Known()).batch


def receive(
    body: dict[str, Any], area: Area, max_rows: int, uptime_s: float, unseal: Callable[[str], Known]
) -> Received:
    """`uptime_s` is when its request began."""
    try:
        rows = msgspec.convert(body, Rows)
    except (msgspec.ValidationError, UnicodeError) as error:
        raise Refusal(422, f"the body has the wrong shape: {error}") from None
    _refuse_near_misses(body)
    known = measured_for = None
    with suppress(ValueError):  # Another fleet's proves nothing.
        known = None if rows.generation is None else unseal(rows.generation)
    with suppress(ValueError):
        if its := rows.measured_for:
            measured_for = Known(0, its.craft, unseal(its.generation).generation_of(its.craft))
    batch = _whole(body, rows, area, max_rows)
    return Received(batch, uptime_s, known, rows.waited_s, measured_for=measured_for)


def _refuse_near_misses(body: dict[str, Any]) -> None:
    """Rows that were learned without their tracks or their watch cannot be taken back."""
    unknown = sorted(body.keys() - Rows.__struct_fields__)[:_NAMED]
    for kind, names in _OPTIONAL.items() if unknown else ():
        alike = (name for name in unknown if isinstance(body[name], kind))
        if why := misspelt(alike, [name for name in names if name not in body]):
            raise Refusal(422, why)


def refuse_if_far_outside(batch: Batch, area: Area) -> None:
    """Its watch or its rows are then in the wrong place, or unit. But a sensor may well see a
    vessel somewhat beyond the water in which it would see them all."""
    meant = area.distance_m(batch.x, batch.y) == 0
    if batch.track is not None:
        meant &= batch.track != ONLY_COUNTED
    if batch.watch and meant.any():
        water = batch.watch.water
        if not model.in_water(water, batch, _radius_m(water)).any():
            raise Refusal(
                422,
                "every row lies far outside the `watch`, so none would reach the map. Check its"
                " position, and that `range_m` is in metres. To have such rows counted in `other`,"
                " add ?outside=true",
            )


def _radius_m(water: Water) -> float:
    if isinstance(water, Polygon):
        return float(np.hypot(np.ptp(water.x), np.ptp(water.y))) / 2
    return water.range_m if isinstance(water, Disc) else SQUARE_M


def _whole(body: dict[str, Any], rows: Rows, area: Area, max_rows: int) -> Batch:
    filled = {name for name, value in body.items() if isinstance(value, list) and value}
    missing = [name for name in ("t", "vx", "vy") if name not in body]
    if filled and missing:  # Columns under other names must not pass for water that is empty.
        raise Refusal(422, f"the rows have no `{missing[0]}`")
    if filled.intersection(Rows.__struct_fields__):
        return _batch(rows, area, max_rows)
    if not rows.watch:
        raise Refusal(422, "a batch needs at least one row, or a `watch`")
    if rows.watch.t is None:  # It ends now, or as long ago as it says.
        age_s = rows.watch.age_s or 0.0
        watch = _watch(rows.watch, area, max(time.time() - age_s, 0), age_s)
    else:
        watch = _watch(rows.watch, area, rows.watch.t, None)
    return Batch.empty(watch, time.time())


def remarks(body: dict[str, Any], received: Received) -> dict[str, Any]:
    """What the `saved` reply says of a batch that was read."""
    said: dict[str, Any] = {} if body.get("watch") else {"watch": "assumed"}
    batch = received.batch
    if batch.watch and len(batch) and not (held := model.in_water(batch.watch.water, batch)).all():
        said["outside"] = int((~held).sum())
    unused = body.keys() - Rows.__struct_fields__
    for name, read in ("generation", received.known), ("measured_for", received.measured_for):
        if body.get(name) is not None and read is None:
            unused.add(name)
    if ignored := sorted(unused)[:_NAMED]:
        said["ignored"] = [
            name[:_NAME_LENGTH].encode(errors="replace").decode() for name in ignored
        ]
    return said


def checked(rows: Rows, area: Area, max_rows: int) -> Batch:
    """The rows alone."""
    columns = columns_of(rows, max_rows)
    t, vx, vy = columns["t"], columns["vx"], columns["vy"]
    _check_times(t)
    x, y = placed(columns, area)
    with np.errstate(over="ignore"):
        require(np.hypot(vx, vy) <= MAX_SPEED_M_S, f"moves faster than {MAX_SPEED_M_S:g} m/s")
    if (seconds := columns.get("seconds")) is not None:
        require((seconds >= 0) & (seconds <= _LONGEST_S), f"has `seconds` not in 0 to {_LONGEST_S}")
    if (age_s := columns.get("age_s")) is not None:
        require(age_s >= 0, "has an `age_s` below 0")
    track = None if rows.track is None else np.array(list(map(_track_number, rows.track)))
    return Batch(t, x, y, vx, vy, track, None, age_s, seconds, time.time())


def _batch(rows: Rows, area: Area, max_rows: int) -> Batch:
    batch = checked(rows, area, max_rows)
    if not rows.watch:
        return batch
    newest = int(batch.t.argmax())
    newest_age_s = None if batch.age_s is None else float(batch.age_s[newest])
    return replace(batch, watch=_watch(rows.watch, area, float(batch.t[newest]), newest_age_s))


def placed(columns: dict[str, Floats], area: Area) -> tuple[Floats, Floats]:
    x, y = metres(columns, area)
    with np.errstate(over="ignore"):
        require(area.distance_m(x, y) <= MARGIN_M, _TOO_FAR)
    return x, y


def _check_times(t: Floats) -> None:
    require(t >= 0, "has a `t` below 0; give Unix seconds, not a time relative to now")
    unit = next(iter(t[t > LATEST_T]), 0) / LATEST_T
    likely = "milliseconds" if unit <= 1e3 else "microseconds" if unit <= 1e6 else "nanoseconds"
    require(t <= LATEST_T, f"has a `t` past the year 2100; give Unix seconds, not {likely}")


def _track_number(track: int | str) -> int:
    if isinstance(track, int) and (0 <= track < 1 << 62 or track == ONLY_COUNTED):
        return track
    digest = blake2b(ascii(track).encode(), digest_size=8).digest()
    return 1 << 62 | int.from_bytes(digest) >> 2


def _watch(said: Watched, area: Area, newest_t: float, newest_age_s: float | None) -> Watch:
    """Its time and its age follow from the newest row's, unless it gives them."""
    t, age_s = newest_t if said.t is None else said.t, said.age_s
    if age_s is None and newest_age_s is not None:
        age_s = max(newest_age_s + newest_t - t, 0)
    if not said.source.isprintable():
        raise Refusal(422, "the `source` of a `watch` must be printable text")
    ais = bool(said.squares) if said.ais is None else said.ais
    return Watch(t, said.seconds, _water(said, area), said.source, ais, age_s)


def _water(said: Watched, area: Area) -> Water:
    given = {name: getattr(said, name) for name in Positions.__struct_fields__}
    centre = {name: [value] for name, value in given.items() if value is not None}
    forms = [bool(centre or said.range_m), bool(said.polygon), bool(said.squares)]
    if sum(forms) != 1 or bool(centre) != bool(said.range_m):
        why = "a `watch` needs one of: a position with `range_m`, a `polygon`, or `squares`"
        raise Refusal(422, why)
    if said.range_m:
        (x,), (y,) = _corners(Positions(**centre), area, "the `watch`'s position", "")
        return Disc(x, y, said.range_m)
    if said.squares:
        return _squares(said.squares, area)
    xs, ys = _corners(said.polygon or Positions(), area, "the `polygon`", r"'s corner \1")
    shape = polygon(list(zip(xs, ys, strict=True)), MAX_CORNERS)
    return Polygon(*zip(*shape.exterior.coords[:-1], strict=True))


def polygon(corners: list[tuple[float, float]], most: int) -> shapely.Polygon:
    if corners[1:] and corners[0] == corners[-1]:  # Closed, as in GeoJSON.
        corners = corners[:-1]
    if not 3 <= len(corners) <= most:
        raise Refusal(422, f"the `polygon` has {len(corners)} corners; give 3 to {most}")
    if not ((shape := shapely.Polygon(corners)).is_valid and shape.area >= 1):
        why = "the `polygon` crosses itself, or holds no water; give its corners in order"
        raise Refusal(422, why)
    return shape


def _squares(said: WatchedSquares, area: Area) -> Squares:
    grades = None if said.grades is None else tuple(said.grades)
    if len({len(each) for each in (said.column, said.row, grades) if each is not None}) > 1:
        raise Refusal(422, "the columns of `squares` must have one length")
    if len(set(zip(said.column, said.row, strict=True))) < len(said.row):
        raise Refusal(422, "one of the `squares` is given twice")
    centres = (np.array([said.column, said.row]) + 0.5) * SQUARE_M
    if (area.distance_m(*centres) > MARGIN_M + SQUARE_M).any():
        raise Refusal(422, f"one of the `squares` {_TOO_FAR}")
    return Squares(tuple(said.column), tuple(said.row), grades, said.listened_s)


def _corners(said: Positions, area: Area, what: str, each: str) -> tuple[list[float], list[float]]:
    """An error calls them `what`. For one of them it adds `each`, in which \\1 is its number."""
    try:
        x, y = placed(columns_of(said, 1 << 20), area)
    except Refusal as refusal:
        why = str(refusal.fields["error"])
        why, named = re.subn(r"^row (\d+)", what + each, why)
        raise Refusal(422, why if named else f"{what}: {why}") from None
    return x.tolist(), y.tolist()

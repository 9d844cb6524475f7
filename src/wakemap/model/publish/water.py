"""What a body tells the feeds and the status of the water that its stream watches."""

from typing import Any

import numpy as np

from wakemap.area import Floats
from wakemap.batch import SQUARE_M, Squares
from wakemap.model import migrate
from wakemap.model.publish import body as bodies
from wakemap.model.publish.stays import (
    AIS,
    ASSUMED,
    BOX,
    DISC,
    LULL,
    MIGRATED,
    POLYGON,
    RADAR,
    TWICE,
    is_file,
    outlines_of,
)
from wakemap.model.settings import present as settings


def owned_water(body: bytes) -> dict[int, Squares]:
    """The squares that each of its sources owns, by `source_number`, as of its last review."""
    table, now, owned = bodies.watched(body).table, bodies.header(body)["review_t"], {}
    table = table[(table["shape"] == BOX) & (table["sensor"] != ASSUMED)]
    table = table[(table["mark"] > 0) & (table["end"] >= now - settings.OWNED_S)]
    for source in np.unique(table["source"]).tolist():
        own = table[table["source"] == source]
        own = own[np.unique(own["x"] + 1j * own["y"], return_index=True)[1]]
        columns = own["x"] // SQUARE_M, own["y"] // SQUARE_M, own["mark"]
        column, row, grades = (tuple(each.astype(int).tolist()) for each in columns)
        listened_s = int(np.clip(own["end"].max() - own["listening_t"].max(), 0, 255))
        owned[int(source)] = Squares(column, row, grades, listened_s)
    return owned


def owned_until(body: bytes, source: int) -> tuple[int, bool]:
    """When an owner's last watch of its squares ended, and whether it is *alone*: no other sensor
    has watched lately, and no file ever, so that the stream's next batches will be its own."""
    table, now = bodies.watched(body).table, bodies.header(body)["review_t"]
    own, others = table[table["source"] == source], table[table["source"] != source]
    has_files = any(is_file(int(number)) for number in np.unique(others["source"]))
    is_alone = not (has_files or (others["end"] >= now - settings.OWNED_S).any())
    return int(own["end"][own["mark"] > 0].max()), is_alone


def filed_in(
    body: bytes, t: Floats, x: Floats, y: Floats, or_live: bool = False, live_after_s: float = 0
) -> list[tuple[Any, list[int]]]:
    """Each stay of a file that holds any of these times and places, with those that it holds. Its
    times are rounded down, and it began before its first row. A lull had no rows.

    `or_live` adds the stays of live AIS and of named radars. With `live_after_s`, these hold all
    times until so long after their end.

    An old body does not say when its moored vessels were seen, so its stays share one box here."""
    every = bodies.watched(migrate.current(body))
    if (old := (table := every.table)["source"] == MIGRATED).any():
        for middle, half in ("x", "rx"), ("y", "ry"):
            edges = table[middle][old] + np.outer((-1, 1), table[half][old])
            table[middle][old], table[half][old] = (
                (edges.min() + edges.max()) / 2,
                np.ptp(edges) / 2,
            )
    point, stay, share = every.covering(x, y)
    own = every.table[stay]
    is_filed = np.array([is_file(int(source)) for source in table["source"]], bool)[stay]
    is_radar = (own["sensor"] == RADAR) & (own["source"] > TWICE) & ~is_filed
    is_live = or_live & (is_radar | (own["sensor"] == AIS) & (own["shape"] == BOX)) & ~is_filed
    after_s = live_after_s * is_live
    held = ((share > 0.5) | is_radar) & (own["shape"] != LULL) & (is_filed | is_live)
    held &= ((t[point] >= own["start"] + 1) | (after_s > 0)) & (t[point] < own["end"] + 1 + after_s)
    return [(table[k], sorted(point[held & (stay == k)].tolist())) for k in np.unique(stay[held])]


def watched_hours(body: bytes, sources: set[int] | None = None) -> Floats:
    """(n, 2): the start and the end of each stay of these sources, or else of any file."""
    table = bodies.watched(migrate.current(body)).table
    if sources is None:
        sources = set(filter(is_file, table["source"].astype(int).tolist()))
    return np.column_stack([table["start"], table["end"]])[np.isin(table["source"], [*sources])]


def dates(body: bytes) -> tuple[float, float]:
    """All that a fine body has watched, or seen under way, lies between these. The first is the
    later if it has nothing."""
    table, records = bodies.watched(body := migrate.current(body)).table, bodies.components(body)
    records = records[(records["count"] > 0) & (records["id"] != bodies.REST)]
    every = np.r_[table["start"], table["end"], records["first_t"], records["last_t"]]
    return (float(every.min()), float(every.max())) if len(every) else (1.0, 0.0)


def last_water(body: bytes, within_s: float) -> tuple[float, float, float, float] | None:
    """The box around all that it watched within so long of its last watch: x0, y0, x1 and y1."""
    table, corners = bodies.watched(body)
    if not len(table):
        return None
    table = table[table["end"] >= table["end"].max() - within_s]
    high = np.array([table["rx"], table["ry"]])
    low, (number, turn) = -high, outlines_of(table)
    for at in np.flatnonzero(table["shape"] == POLYGON):
        outline = corners[corners[:, 0] == number[at], 1:] @ (1, 1j) * turn[at] * table["rx"][at]
        xy = np.array([outline.real, outline.imag])
        low[:, at], high[:, at] = xy.min(axis=1, initial=0), xy.max(axis=1, initial=0)
    middle = np.array([table["x"], table["y"]])
    swept = np.sqrt(3 * np.array([table["xx"], table["yy"]]))
    low, high = (middle - swept + low).min(axis=1), (middle + swept + high).max(axis=1)
    return (*low.tolist(), *high.tolist())


def is_assumed_to_move(body: bytes) -> bool:
    """Whether it has a caller that says nothing, and whose rows show that it moves."""
    sensor, shape = bodies.tables(body).stays[:, :2].T
    return bool(((sensor == ASSUMED) & (shape == DISC)).any())


def moves(body: bytes) -> bool:
    """Whether it has watched discs whose centres lie over half their range apart."""
    table = bodies.watched(body).table
    if not len(discs := table[table["shape"] == DISC]):
        return False
    apart_m = np.hypot(np.ptp(discs["x"]), np.ptp(discs["y"]))
    spread_m = 2 * np.sqrt(discs["xx"] + discs["yy"]).max()
    return bool(max(apart_m, spread_m) > discs["rx"].min() / 2)

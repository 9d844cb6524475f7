"""Lanes whose vessels leave at given times, and sensors that state their watch of them."""

import numpy as np
import shapely

from wakemap import questions
from wakemap.batch import Disc, Polygon
from wakemap.lab.accuracy.timetables import HOUR_S, MIDDLE, MONDAY_T, Harbour, Lane


def disc(centre=MIDDLE, range_m=4000):
    return Disc(centre.real, centre.imag, range_m)


def box(centre, half):
    corners = centre + np.array([-half, half.conjugate(), half, -half.conjugate()])
    return Polygon(tuple(corners.real.tolist()), tuple(corners.imag.tolist()))


def departures(hours, an_hour=30):
    """Evenly, in these hours after MONDAY_T. The usual `route` holds a third of an hour's."""
    return MONDAY_T + HOUR_S * np.add.outer(list(hours), np.arange(an_hour) / an_hour).ravel()


def route(left_t, middle=MIDDLE, length_m=6000, speed=5.0, way=1):
    own, aside_m = np.random.default_rng(0).normal((1, 0), (0.03, 30), (len(left_t), 2)).T
    return Lane(middle - way * length_m / 2, way, length_m, left_t, speed * own, aside_m)


def reports(*lanes, every_s=30, in_scans=True, moored=()):
    harbour = Harbour(MONDAY_T, max(lane.left_t.max() for lane in lanes), list(lanes), list(moored))
    return harbour.reports(np.random.default_rng(1), every_s, in_scans)


def seen(rows, t, seconds, water):
    rows = rows[slice(*rows[:, 0].searchsorted([t - seconds, t], "right"))]
    if isinstance(water, Disc):
        return rows[np.hypot(rows[:, 1] - water.x, rows[:, 2] - water.y) < water.range_m]
    if isinstance(water, Polygon):
        shape = shapely.Polygon(zip(water.x, water.y, strict=True))
        return rows[shapely.contains_xy(shape, rows[:, 1], rows[:, 2])]
    return rows


def ends(first_hour, last_hour, step_s):
    return (MONDAY_T + step_s + np.arange(first_hour * HOUR_S, last_hour * HOUR_S, step_s)).tolist()


def observe(fleet, craft, rows, hours, step_s=300, water=None, **said):
    for t in ends(*hours, step_s):
        fleet.watch(
            craft, seen(rows, t, step_s, water or disc()), t, step_s, water or disc(), **said
        )
    return fleet


def at(fleet, hour, settled=True):
    return fleet.map(settled=settled).at(MONDAY_T + hour * HOUR_S)


def vessels(fleet_map):
    return fleet_map.cells.vessels.sum()


def gate(fleet_map, place=MIDDLE, half_m=400):
    """An eastbound route crosses it rightward."""
    line = [(place.real, place.imag - half_m), (place.real, place.imag + half_m)]
    return questions.gate(fleet_map, shapely.LineString(line))


def watched_s(fleet_map, place=MIDDLE):
    return fleet_map.watched([place.real], [place.imag])[0][0]


def is_useful(margin, truth, most=4):
    """Whether it holds the truth, and ends within so many times that. Any margin can be widened
    until it holds."""
    return margin[0] <= truth <= margin[1] <= most * truth


def holds(fleet_map, truth, most=4):
    """Whether the margin of all its vessels does, and is useful."""
    return is_useful(fleet_map.margin(), truth, most)

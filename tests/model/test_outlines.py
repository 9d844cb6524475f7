"""Which points the outlines of standing sensors cover."""

import numpy as np
import pytest
import shapely
from passages import Fleet
from regular_traffic import box, departures, ends, reports, route, seen, vessels

from wakemap.batch import Polygon
from wakemap.lab.accuracy.timetables import MIDDLE, MONDAY_T

NONE = np.zeros((0, 6))


@pytest.mark.parametrize("points", [50, 5000])
def test_outlines_of_any_shape_cover_what_lies_within_them(points):
    rng, fleet, shapes = np.random.default_rng(points), Fleet(), []
    for corners in 3, 4, 9, 32:
        turns = 2 * np.pi * (np.arange(corners) + rng.uniform(0, 0.4, corners)) / corners
        z = MIDDLE + rng.uniform(-999, 999) + rng.uniform(1000, 3000, corners) * np.exp(1j * turns)
        fleet.watch(str(corners), NONE, MONDAY_T, 100, Polygon(tuple(z.real), tuple(z.imag)))
        shapes.append(shapely.Polygon(np.c_[z.real, z.imag]))
    xy = rng.uniform(-3500, 3500, (points, 2)) + MIDDLE.real
    xy = xy[~shapely.dwithin(shapely.union_all(shapely.boundary(shapes)), shapely.points(xy), 30)]
    truth = 100 * np.sum([shapely.contains_xy(shape, xy) for shape in shapes], axis=0)
    assert len(set(truth)) > 3 and fleet.map().watched(*xy.T)[0] == pytest.approx(truth)


def test_stays_of_the_same_water_add_up_and_those_of_other_water_do_not():
    rows, fleet = reports(route(departures(range(-1, 6)), length_m=3000)), Fleet()
    waters = box(MIDDLE, 2000 + 900j), box(MIDDLE + 5000j, 2000 + 900j)
    for hour in range(6):
        for t in ends(hour, hour + 0.5, 600):
            fleet.watch("craft", seen(rows, t, 600, water := waters[hour % 2]), t, 600, water)
    assert vessels(fleet.map("all")) == pytest.approx(5, rel=0.05)


def test_rounding_leaves_no_crack_between_sectors_and_widens_none():
    fleet, edge = Fleet(), MIDDLE.real + 3.3
    for craft, width_m in enumerate((-3003, 2995)):
        x = edge, edge + width_m, edge + width_m, edge
        fleet.watch(str(craft), NONE, MONDAY_T, 100, Polygon(x, (0, 0, 1997, 1997)))
    x = edge + np.arange(-20.0, 20, 0.25)
    assert fleet.map().watched(x, 0 * x + 1000)[0].min() == 100
    assert fleet.map().watched(x, 0 * x + 2010)[0].max() == 0

"""Cells are cut where their traffic lies on both sides of empty water."""

import numpy as np
import pytest
from open_bugs import known
from passages import Fleet, cut, in_order, lane

from wakemap import model
from wakemap.area import Area


@pytest.mark.parametrize(
    ("y", "course", "half_m"),
    [
        (9000, 0, 80),
        (9000, 0.6, 80),
        (8700, 0, 150),
        pytest.param(9024, 0, 40, marks=known("the island lies within a leaf")),
    ],
)
def test_no_flow_line_runs_along_a_narrow_island_that_no_coastline_shows(y, course, half_m):
    middle, way, area = complex(9000, y), np.exp(1j * course), Area()
    rows = lane(np.random.default_rng(0), middle, 6 * way, (0, 2), every_s=60, length_m=6000)

    def aside_m(x, y):
        return abs(((x + 1j * y - middle) / way).imag)

    rows = in_order(rows[aside_m(*rows.T[1:3]) > half_m])
    fleet_map = Fleet().fold("craft", *cut(rows)).map("all")
    lonlat = np.vstack([line.lonlat for own in model.flow_lines(fleet_map, area) for line in own])
    assert aside_m(*area.to_xy(*lonlat.T)).min() > half_m / 2

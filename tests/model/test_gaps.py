"""Cells are cut where their traffic lies on both sides of empty water."""

import numpy as np
from passages import Fleet, cut, in_order, lane

from wakemap import model
from wakemap.area import Area


def test_no_flow_line_runs_along_a_narrow_island_that_no_coastline_shows():
    rows = lane(np.random.default_rng(0), 9000 + 9000j, 6, (0, 2), every_s=60, length_m=6000)
    rows, area = in_order(rows[np.abs(rows[:, 2] - 9000) > 80]), Area()
    fleet_map = Fleet().fold("craft", *cut(rows)).map("all")
    lonlat = np.vstack([line.lonlat for own in model.flow_lines(fleet_map, area) for line in own])
    assert np.abs(area.to_xy(*lonlat.T)[1] - 9000).min() > 40

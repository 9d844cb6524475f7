"""Cells are cut where their traffic lies on both sides of empty water."""

import numpy as np
import pytest
from open_bugs import known
from passages import START_T, Fleet, cut, in_order, lane

from wakemap import model
from wakemap.area import Area
from wakemap.model.publish.body import read


def deepest_m(rows, middle, way, half_m):
    """How far the flow lines run into an island, which these rows keep off."""

    def aside_m(x, y):
        return abs(((x + 1j * y - middle) / way).imag)

    rows, area = in_order(rows[aside_m(*rows.T[1:3]) > half_m]), Area()
    fleet_map = Fleet().fold("craft", *cut(rows)).map("all")
    lonlat = np.vstack([line.lonlat for own in model.flow_lines(fleet_map, area) for line in own])
    return half_m - aside_m(*area.to_xy(*lonlat.T)).min()


def sailing(asides_m, every_s=60):
    """Four vessels every twelve minutes, each so far north of the middle of a row of leaves."""
    age_s = np.arange(0, 1000, every_s) + np.arange(len(asides_m))[:, None] // 4 * 23 % every_s
    track = np.arange(len(asides_m))[:, None]
    t, y = START_T + 720 * (track // 4) + age_s, 9024 + np.reshape(asides_m, (-1, 1))
    columns = np.broadcast_arrays(t, 6000 + 6 * age_s, y, 6.0, 0, track)
    return in_order(np.stack(columns, axis=-1).reshape(-1, 6))


@pytest.mark.parametrize(
    ("y", "course", "half_m"), [(9000, 0, 80), (9000, 0.6, 80), (8700, 0, 150)]
)
def test_no_flow_line_runs_along_a_narrow_island_that_no_coastline_shows(y, course, half_m):
    middle, way = complex(9000, y), np.exp(1j * course)
    rows = lane(np.random.default_rng(0), middle, 6 * way, (0, 2), every_s=60, length_m=6000)
    assert deepest_m(rows, middle, way, half_m) < half_m / 2


@pytest.mark.parametrize(
    "each_side", [6, pytest.param(3, marks=known("a few vessels on a side pass for strays"))]
)
def test_nor_along_a_wide_one_between_narrow_channels_that_few_have_sailed(each_side):
    middle = 9000 + 8700j
    rows = lane(np.random.default_rng(0), middle, 6, (0, 2), every_s=60, length_m=6000)
    sides = (np.unique(rows[way * (rows[:, 2] - middle.imag) > 165, 5]) for way in (1, -1))
    rows = rows[np.isin(rows[:, 5], [tracks[:each_side] for tracks in sides])]
    assert deepest_m(rows, middle, 1, 150) < 64


@pytest.mark.parametrize("half_m", [20, 44])
def test_an_island_within_a_leaf_has_the_summary_of_open_water(half_m):
    """In which half of the nearest vessels sail right down the middle, so a line belongs there."""
    beside = [-200, -120, 120, 200]
    bodies = [
        Fleet().fold("craft", *cut(sailing((beside + [half_m * it for it in nearest]) * 20))).fine
        for nearest in ([-1, -1, 1, 1], [-(2**0.5), 0, 0, 2**0.5])
    ]
    island, open_water = (read(body["craft"]).rows for body in bodies)
    assert len(island) and np.array_equal(island, open_water)


def test_open_water_that_few_have_sailed_has_such_gaps_by_chance():
    """So the same rows may come from a lane with no island, whose line belongs in its middle."""
    rng = np.random.default_rng(0)
    for passes, width_m in (25, 100), (15, 160), (10, 220):
        gaps_m = np.diff(np.sort(rng.uniform(0, 450, (10_000, passes))))
        assert np.mean(gaps_m.max(axis=1) > width_m) > 0.01


@pytest.mark.parametrize("is_sailed", [False, True])
def test_a_gap_in_one_flow_is_cut_only_if_no_other_sails_there(is_sailed):
    rng, middle = np.random.default_rng(0), 9000 + 8700j
    east, west = (lane(rng, middle, v, (0, 2), every_s=60, length_m=6000) for v in (6, -6))
    west[:, 5] += 10_000
    east = east[abs(east[:, 2] - middle.imag) > 100]
    west = west[(abs(west[:, 2] - middle.imag) > 100) | is_sailed]
    cells = Fleet().fold("craft", *cut(in_order(east, west))).map("all").cells
    assert (cells.size_m[cells.mean[:, 2] > 0] < 1024).any() != is_sailed

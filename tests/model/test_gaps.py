"""Cells are cut where their traffic lies on both sides of empty water."""

import numpy as np
import pytest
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


def few(seed, course, port, starboard):
    """So many vessels on either side of an island of 300 m, with its middle and its direction."""
    middle, way = 9000 + 8700j, np.exp(1j * course)
    rows = lane(np.random.default_rng(seed), middle, 6 * way, (0, 2), every_s=60, length_m=6000)
    aside_m = ((rows[:, 1] + 1j * rows[:, 2] - middle) / way).imag
    left, right = (np.unique(rows[side * aside_m > 165, 5]) for side in (1, -1))
    return rows[np.isin(rows[:, 5], [*left[:port], *right[:starboard]])], middle, way


@pytest.mark.parametrize("course", [0, 0.6])
@pytest.mark.parametrize("vessels", [(6, 6), (3, 3), (4, 4), (6, 2), (4, 1)])
def test_nor_along_a_wide_one_between_narrow_channels_that_few_have_sailed(vessels, course):
    assert deepest_m(*few(0, course, *vessels), 150) < 64


def margins_m(rows, middle, way):
    """Each line's margin, and how far it runs from the nearest of these straight tracks."""

    def aside_m(x, y):
        return ((x + 1j * y - middle) / way).imag

    area, fleet_map = Area(), Fleet().fold("craft", *cut(in_order(rows))).map("all")
    for lines in model.flow_lines(fleet_map, area):
        for line in lines:
            off_m = aside_m(*area.to_xy(*line.lonlat.T))[:, None] - aside_m(*rows.T[1:3])
            yield line.margin_m, abs(off_m).min(axis=1).max()


def test_a_line_in_a_gap_that_chance_may_have_left_has_its_vessels_within_its_margin():
    rows = sailing([-260, -110, 110, 185, 260, -185])
    margin_m, off_m = np.transpose(list(margins_m(rows, 9024j, 1)))
    assert off_m.max() > 64
    assert np.all(off_m <= margin_m)


@pytest.mark.parametrize("vessels", [(3, 2), (3, 3), (7, 1)])
def test_every_line_beside_an_island_has_vessels_within_its_margin(vessels):
    found = [it for seed in range(4) for it in margins_m(*few(seed, seed, *vessels))]
    assert found and all(off_m <= margin_m for margin_m, off_m in found)


def test_a_narrow_channel_has_a_narrow_margin():
    margin_m, _ = np.transpose(list(margins_m(sailing([-20, -10, 10, 20] * 5), 9024j, 1)))
    assert margin_m.max() < 100


def test_a_cut_at_few_passes_is_taken_back_when_others_sail_the_gap():
    rows = sailing([-220, 200, -180, 220, -200, 180, 190, -190, *range(-150, 151, 20)])
    fleet = Fleet().fold("craft", *cut(rows[rows[:, 5] < 8]))
    assert fleet.map("all").cells.size_m.min() < 1024
    fleet.fold("craft", *cut(rows[rows[:, 5] >= 8]))
    assert fleet.map("all").cells.size_m.min() == 1024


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

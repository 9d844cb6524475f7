"""Counts of vessels that sail close together, from a sensor that gives no track ids."""

import numpy as np
import pytest
from passages import START_T, Fleet, cut, in_order, lane
from regular_traffic import departures, disc, reports, route, seen, vessels

from wakemap.lab.accuracy.timetables import MONDAY_T


def counted_share(an_hour, breadth, seed=0, noise_m=5, plots_s=(0,)):
    """Each vessel gives a plot at each of `plots_s` in a turn."""
    rng, seconds = np.random.default_rng(seed), 100
    rows = lane(rng, 9000 + 9000j, 6, (-0.2, 0.1), 1, 0, an_hour=an_hour)
    rows = in_order(*(rows + own * np.eye(6)[0] for own in plots_s))
    rows = rows[(rows[:, 0] >= START_T) & (rows[:, 0] < START_T + seconds)]
    rows[:, 2] = 9000 + breadth * (rows[:, 2] - 9000)
    rows[:, 1:5] += rng.normal(0, (noise_m, noise_m, 0.3, 0.3), (len(rows), 4))
    patterns = Fleet().fold("craft", *cut(rows, 1), ids=False).map("all").patterns
    return sum(each.vessels for each in patterns) * seconds * len(plots_s) / len(rows)


def test_the_distance_between_neighbours_does_not_pass_for_noise():
    assert counted_share(400, 1) == pytest.approx(1, rel=0.1)


@pytest.mark.parametrize("seed", range(3))
def test_a_narrow_crowded_lane_has_all_its_vessels(seed):
    assert counted_share(700, 0.2, seed) == pytest.approx(1, rel=0.1)


@pytest.mark.parametrize(("noise_m", "seed"), [(15, 0), (15, 1), (25, 2)])
def test_so_has_one_whose_vessels_are_hardly_farther_apart_than_its_noise(noise_m, seed):
    assert counted_share(700, 0.2, seed, noise_m) == pytest.approx(1, rel=0.05)


@pytest.mark.parametrize(
    ("every_s", "tick_s", "batch_s", "noise_m"),
    [
        (1, 2, 2, 5),
        (1, 2, 1, 5),
        (1, 2, 2, 1),
        (1, 2, 20, 5),
        (0.25, 1, 1, 5),
        (2, 10, 2, 5),
        (2.5, 30, 10, 5),
    ],
)
def test_plots_count_once_if_their_times_are_coarser_than_their_scans(
    every_s, tick_s, batch_s, noise_m
):
    rows = seen(
        reports(route(departures(range(-1, 1))), every_s=every_s),
        MONDAY_T + 80 * tick_s,
        80 * tick_s,
        None,
    )
    batches = cut(
        rows + np.random.default_rng(0).normal(0, (0, noise_m, noise_m, 0.1, 0.1, 0), rows.shape),
        batch_s,
    )
    for own in batches:
        own[:, 0] -= own[:, 0] % tick_s
    found = vessels(Fleet().fold("craft", *batches, ids=False).map("all"))
    assert found == pytest.approx(len(rows) * every_s / (80 * tick_s), rel=0.06)


def test_so_they_do_in_a_crowd_whose_ticks_come_in_parts():
    rows = seen(reports(route(departures(range(-1, 1), 300)), every_s=1), MONDAY_T + 80, 80, None)
    batches = cut(rows + np.random.default_rng(0).normal(0, (0, 5, 5, 0.1, 0.1, 0), rows.shape), 1)
    for own in batches:
        own[:, 0] -= own[:, 0] % 2
    found = vessels(Fleet().fold("craft", *batches, ids=False).map("all"))
    assert found == pytest.approx(len(rows) / 80, rel=0.1)


@pytest.mark.parametrize("scans_at_once", [1, 2])
def test_so_they_do_under_a_stated_watch(scans_at_once):
    rows, fleet = reports(route(departures(range(-1, 1))), every_s=1), Fleet()
    for t in MONDAY_T + np.arange(scans_at_once, 160, scans_at_once):
        own = seen(rows, t, scans_at_once, None).copy()
        own[:, 0] = np.ceil(own[:, 0] / 2) * 2
        fleet.watch("craft", own, float(own[:, 0].max()), scans_at_once, disc(), ids=False)
    assert vessels(fleet.map("all")) == pytest.approx(len(own) / scans_at_once, rel=0.1)


def test_a_tug_and_its_barge_in_one_scan_are_two_vessels():
    tugs = seen(reports(route(departures(range(-1, 1))), every_s=2), MONDAY_T + 160, 160, None)
    rows = in_order(tugs, tugs - 40 * np.eye(6)[1])
    found = vessels(Fleet().fold("craft", *cut(rows, 2), ids=False).map("all"))
    assert found == pytest.approx(len(rows) / 80, rel=0.06)


@pytest.mark.parametrize("later_s", [0.01, 0.3])
def test_a_vessel_with_two_plots_in_a_turn_counts_once(later_s):
    assert counted_share(100, 1, plots_s=(0, later_s)) == pytest.approx(1, rel=0.15)


def test_a_thin_lane_that_is_scanned_faster_keeps_its_own_pace():
    rng, far = np.random.default_rng(0), 9000 + 12_000j
    thin = lane(rng, far, 6, (-0.2, 0.1), 2, an_hour=30)
    rows = in_order(lane(rng, 9000 + 9000j, 6, (-0.2, 0.1), 6, an_hour=300), thin)
    rows = rows[(rows[:, 0] >= START_T) & (rows[:, 0] < START_T + 300)]
    cells = Fleet().fold("craft", *cut(rows, 6), ids=False).map("all").cells
    found = cells.vessels[cells.mean[:, 1] > 11_000].sum()
    assert found == pytest.approx(2 * np.sum(rows[:, 2] > 11_000) / 300, rel=0.25)

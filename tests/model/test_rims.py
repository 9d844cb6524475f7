"""Several craft watch one disc, which hardly holds its lane."""

from dataclasses import replace

import numpy as np
import pytest
from open_bugs import require
from passages import Fleet
from regular_traffic import departures, disc, gate, is_useful, observe, reports, route, vessels

from wakemap.lab.accuracy.timetables import MIDDLE, MONDAY_T

CENTRE, IDS = 20_100 + 6900j, np.arange(50)


@pytest.mark.parametrize("seed", [0, 31])
def test_a_young_lane_counts_once_under_five_of_them(seed):
    """With seed 31, a cell lies inside the water, and the centre of its pixel outside."""
    rng, fleet = np.random.default_rng(seed), Fleet()
    speed, start_m = rng.uniform((7, 0), (9, 2000), (len(IDS), 2)).T
    way = np.exp(1j * rng.uniform(0, 7))
    for craft in "abcde":
        for second in rng.uniform(0, 10) + 10 * np.arange(15):
            lap, along_m = np.divmod(speed * second + start_m, 2000)
            z = CENTRE + way * (along_m - 1000 + 60j * np.sin(5 * IDS + lap))
            v, t = speed * way + rng.normal(0, 0.1, (len(IDS), 2)) @ (1, 1j), MONDAY_T + second
            columns = np.broadcast_arrays(t, z.real, z.imag, v.real, v.imag, 1000 * lap + IDS)
            fleet.watch(craft, np.transpose(columns), t, 10, disc(CENTRE, 1100))
    require(48 < (found := vessels(fleet.map("all"))) < 58)
    assert found < 52.5


@pytest.mark.long
def test_a_second_crafts_glimpse_adds_nothing_to_an_old_lane():
    def rise(seed):
        rng, fleet = np.random.default_rng(seed), Fleet()
        speed, start_m = rng.uniform((7, 0), (9, 2000), (12, 2)).T
        way, centre = np.exp(1j * rng.uniform(0, 7)), CENTRE + rng.uniform(0, 1000, 2) @ (1, 1j)

        def scan(craft, second, seconds):
            lap, along_m = np.divmod(speed * second + start_m, 2000)
            z = centre + way * (along_m - 1000 + 60j * np.sin(5 * IDS[:12] + lap))
            v, t = speed * way, MONDAY_T + second
            columns = np.broadcast_arrays(t, z.real, z.imag, v.real, v.imag, 1000 * lap + IDS[:12])
            fleet.watch(craft, np.transpose(columns), t, seconds, disc(centre, 1100))

        for second in range(30, 3601, 30):
            scan("old", second, 30)
        before = vessels(fleet.map("all"))
        for second in 3601, 3602, 3603:
            scan("new", second, 1)
        return vessels(fleet.map("all")) / before

    rises = [rise(seed) for seed in range(12)]
    require(max(rises) < 1.1)
    assert max(rises) < 1.05


@pytest.mark.parametrize(
    ("east_m", "south_m"), [(-500, 1020), (0, 1020), (-500, 1060), (170, 1060)]
)
def test_a_margin_holds_a_lane_whose_fringe_its_craft_watched_far_longer(east_m, south_m):
    """One sensor sees all of the lane for half an hour, and another a sliver for three hours."""
    left_t, place = departures(range(-1, 3), 60), MIDDLE + east_m
    lane = replace(route(left_t), aside_m=np.random.default_rng(2).normal(0, 60, len(left_t)))
    fleet = observe(Fleet(), "craft", rows := reports(lane), (0, 0.5), 1800, source="wide")
    observe(fleet, "craft", rows, (0, 3), 1800, disc(place - 1j * south_m, 1000), source="shore")
    assert is_useful(gate(fleet.map("all"), place)["margins"].rightward, 60, most=3)
    low, high = gate(fleet.map("all"), place + 2000)["margins"].rightward
    assert 30 < low < 60 < high < 100

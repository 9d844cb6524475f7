"""A row stands for the time that its own source watched its vessel, at whatever pace it looks."""

from itertools import pairwise

import numpy as np
import pytest
from passages import Fleet
from regular_traffic import (
    departures,
    disc,
    ends,
    observe,
    reports,
    route,
    seen,
    vessels,
    watched_s,
)

from wakemap import model
from wakemap.lab.accuracy.timetables import MIDDLE
from wakemap.lab.sums import RowSums


class Summed(Fleet):
    """Holds each body against the oracle of weights."""

    def __init__(self):
        super().__init__()
        self.sums, self.batches = RowSums(), 0

    def add(self, stream, batch, *more):
        self.batches += 1
        self.sums.add(stream, self.batches, batch)
        return super().add(stream, batch, *more)

    def vessels(self):
        assert self.sums.expected().problems(model.totals(self.fine["craft"])) == []
        return vessels(self.map("all"))


@pytest.mark.parametrize(
    ("every_s", "batch_s", "ids"), [(180, 180, False), (180, 2880, False), (900, 900, True)]
)
def test_scans_that_follow_no_vessel_count_them_all(every_s, batch_s, ids):
    rows = reports(route(departures(range(-1, 8), 31)), every_s=every_s)
    fleet = observe(Summed(), "craft", rows, (0, 8), batch_s, ids=ids)
    assert fleet.vessels() == pytest.approx(31 / 3, rel=0.1)


def test_so_do_those_of_a_sensor_that_states_no_watch():
    rows, fleet = reports(route(departures(range(-1, 6), 31)), every_s=180), Summed()
    fleet.fold("craft", *(seen(rows, t, 1, None) for t in ends(0, 6, 180)), ids=False)
    assert fleet.vessels() == pytest.approx(31 / 3, rel=0.1)


@pytest.mark.parametrize("ids", [True, False])
@pytest.mark.parametrize("look_s", [0.1, 2.5])
def test_the_length_of_a_look_changes_no_count(look_s, ids):
    rows, fleet = reports(route(departures(range(-1, 1))), every_s=10), Summed()
    for t in ends(0, 0.4, 10):
        fleet.watch("craft", seen(rows, t, 1, disc()), t, look_s, disc(), ids=ids)
    assert fleet.vessels() == pytest.approx(10, rel=0.1)


def test_a_camera_that_looks_at_discs_in_turn_pays_only_for_each_turn():
    rows, fleet = reports(route(departures(range(-1, 1))), every_s=5), Summed()
    for turn, t in enumerate(ends(0, 0.4, 5)):
        water = disc(MIDDLE - 2250 + 1500 * (turn % 4), 750)
        fleet.watch("craft", seen(rows, t, 5, water), t, 5, water)
    assert fleet.vessels() == pytest.approx(10, rel=0.1)


def test_a_ferry_that_comes_back_does_not_count_while_it_was_away():
    left_t = departures(range(2), 10)
    rows = reports(*(route(left_t + 90 * way, length_m=600, way=way) for way in (1, -1)), every_s=2)
    rows[:, 5] = 7
    fleet = observe(Summed(), "craft", rows, (-0.05, 1.95), 60, disc(MIDDLE, 200))
    assert fleet.vessels() == pytest.approx(20 * 80 / 3600, rel=0.1)


def test_moored_vessels_lend_their_slow_reports_to_no_ferry():
    ferries = route(departures(range(3), 6), length_m=1000, speed=10)
    rows = reports(ferries, every_s=6, in_scans=False, moored=MIDDLE + 900j + 10 * np.arange(80))
    fleet = observe(Summed(), "craft", rows, (0, 3), ais=True)
    assert fleet.vessels() == pytest.approx(1 / 6, rel=0.1)


def test_scans_without_ids_may_overtake_each_other():
    rows, fleet, times = (
        reports(route(departures(range(-1, 1))), every_s=1),
        Summed(),
        ends(0, 0.06, 1),
    )
    for t in np.random.default_rng(0).permuted(np.reshape(times, (-1, 4)), axis=1).ravel().tolist():
        fleet.watch("craft", seen(rows, t, 1, disc()), t, 1, disc(), ids=False)
    assert fleet.vessels() == pytest.approx(10, rel=0.1)


def test_a_slow_camera_lists_its_lane_beside_a_fast_radar():
    lane, far, fleet = route(left_t := departures(range(-1, 1))), MIDDLE + 9000j, Summed()
    slow, fast = reports(lane, every_s=60), reports(route(left_t, far), every_s=2)
    for t in ends(0, 0.5, 20):
        fleet.watch("craft", seen(fast, t, 20, None), t, 20, disc(far), source="radar")
        if t % 60 == 0:
            fleet.watch("craft", seen(slow, t, 60, None), t, 60, disc(), ids=False, source="camera")
    assert [each.vessels for each in fleet.map("all").patterns] == pytest.approx([10, 10], rel=0.1)


def test_calls_that_waited_for_a_paused_craft_keep_their_dates():
    rows, fleet, times = (
        reports(route(departures(range(-1, 1))), every_s=1),
        Fleet(),
        ends(0, 0.02, 1),
    )
    for t in times:
        arrived_t = times[50] if times[20] < t < times[50] else t
        fleet.watch("craft", seen(rows, t, 1, disc()), t, 1, disc(), arrived_t, age_s=0)
    assert watched_s(fleet.map()) == len(times)


def test_vessels_that_each_leave_one_row_in_a_sector_are_no_slow_scans():
    rows = reports(route(departures(range(6), 6), length_m=50), every_s=10, in_scans=False)
    rows = rows[np.unique(rows[:, 5], return_index=True)[1]]
    assert observe(Summed(), "craft", rows, (0, 6), 3600).vessels() < 1.5 * 10 / 600


def test_a_flotilla_does_not_stand_for_the_quiet_watch_before_it():
    rows, fleet = (
        reports(route(departures(range(1, 4), 1).repeat(6), length_m=2000), every_s=20),
        Summed(),
    )
    for was_t, t in pairwise([rows[0, 0] - 3200, *np.unique(rows[:, 0])]):
        fleet.watch("craft", seen(rows, t, 1, None), t, t - was_t, disc())
    assert fleet.vessels() == pytest.approx(2 / 3, rel=0.1)


def test_a_moving_radar_may_follow_one_vessel_faster_than_it_scans():
    rows, fleet = reports(route(departures(range(-1, 1))), every_s=1), Summed()
    for t in ends(0, 0.3, 10):
        own = seen(rows, t, 10, None)
        own = own[(own[:, 0] == t) | (own[:, 5] == own[:, 5].max())]
        fleet.watch("craft", own, t, 10, disc(MIDDLE + t % 700))
    assert fleet.vessels() == pytest.approx(10, rel=0.1)


def test_a_slow_turn_over_each_of_two_waters_is_one_look():
    places, fleet = [MIDDLE, MIDDLE + 10_000j], Summed()
    rows = reports(
        *(route(departures(range(-1, 1)), z) for z in places), every_s=10, in_scans=False
    )
    for t in ends(0, 0.2, 10):
        for water in map(disc, places):
            fleet.watch("craft", seen(rows, t, 10, water), t, 10, water)
    assert fleet.vessels() == pytest.approx(20, rel=0.1)


@pytest.mark.parametrize("ids", [True, False])
@pytest.mark.parametrize("drift_m", [0, 0.2])
def test_a_late_scan_pays_for_all_of_its_watch_whenever_in_it_each_vessel_was_seen(ids, drift_m):
    rows, fleet = reports(route(departures(range(-1, 1))), every_s=1, in_scans=False), Summed()
    for k in range(len(times := ends(0, 0.04, 1))):
        t, water = times[k ^ 1], disc(MIDDLE + 1j * drift_m * (k ^ 1))
        fleet.watch("craft", seen(rows, t, 1, water), t, 1, water, ids=ids)
    assert fleet.vessels() == pytest.approx(10, rel=0.07)

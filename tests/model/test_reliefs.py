"""A sensor without a watch saw its last vessels leave. It may watch on, or have been relieved."""

import numpy as np
import pytest
from open_bugs import require
from passages import Fleet, cut, in_order
from regular_traffic import departures, disc, observe, reports, route, vessels, watched_s

from wakemap.lab.accuracy.timetables import HOUR_S, MIDDLE, MONDAY_T

NORTH = MIDDLE + 3000j


def between(rows, first_hour, last_hour):
    hours = (rows[:, 0] - MONDAY_T) / HOUR_S
    return rows[(first_hour < hours) & (hours <= last_hour)]


def thin(last_hour, middle=MIDDLE):
    return route(departures(range(-1, last_hour), 3), middle)


@pytest.fixture(scope="module")
def rush():
    left_t = np.sort(np.r_[thin(12).left_t, departures(range(4, 8)) + 60])
    return reports(route(left_t), every_s=60)


def relieved(rows, **said):
    fleet = Fleet().fold("night", *cut(between(rows, 0, 4), 600))
    return observe(fleet, "day", rows, (4, 8), 600, **said)


@pytest.mark.parametrize("ais", [False, True])
def test_it_has_stopped_if_a_stated_one_sees_its_lane_go_on(rush, ais):
    fleet = relieved(rush, ais=ais)
    assert watched_s(fleet.map("all")) == pytest.approx(8 * HOUR_S, rel=0.02)
    assert vessels(fleet.map("all")) == pytest.approx(len(between(rush, 0, 8)) / 480, rel=0.05)
    assert vessels(fleet.map()) == pytest.approx(11, rel=0.1)


@pytest.mark.parametrize("beside_it", [False, True])
def test_it_watches_on_if_its_lane_has_closed_and_a_stated_one_sees_another(beside_it):
    """Its lull adds nothing to the hours of which the stated watch is sure."""
    closed, other = reports(thin(4), every_s=60), reports(thin(8, NORTH), every_s=60)
    both = in_order(closed, other + 1000 * np.eye(6)[5])
    fleet = Fleet().fold("night", *cut(between(closed, 0, 8), 600))
    water = disc() if beside_it else disc(NORTH, 2000)
    observe(fleet, "day", both, (0, 8), 600, water)
    assert watched_s(fleet.map("all")) == pytest.approx((8 + 4 * beside_it) * HOUR_S, rel=0.02)


def test_it_had_stopped_meanwhile_if_it_comes_back(rush):
    fleet = relieved(rush).fold("night", *cut(between(rush, 8, 12), 600))
    share = vessels(fleet.map("all")) / (len(between(rush, 0, 12)) / 720)
    require(0.5 < share < 1.1)
    assert share > 0.9


def test_it_watches_on_if_only_the_stated_one_can_see_the_vessels_that_are_left(rush):
    closed = between(reports(thin(3, MIDDLE + 5000j), every_s=60), 0, 4) + 1000 * np.eye(6)[5]
    fleet = Fleet().fold("radar", *cut(in_order(between(rush, 0, 4), closed), 600))
    observe(fleet, "ais", rush, (0, 8), 600, disc(range_m=3500), ais=True)
    require(3.5 < (hours := watched_s(fleet.map("all"), MIDDLE + 5000j) / HOUR_S) < 8.5)
    assert hours > 7.5

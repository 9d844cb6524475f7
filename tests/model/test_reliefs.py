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


def closing_as_it_is_relieved(first, relief, relief_lanes_m, overlap_h=0):
    """A lane at NORTH closes after two hours, when its sensor stops. Others go on, at MIDDLE and
    so far north of it, and a relief that says nothing sees them for three hours more."""
    closing = reports(route(departures([-1, 0, 1], 60)[:-20], NORTH), every_s=60)
    lanes = (route(departures(range(-1, 5)), MIDDLE + 1j * north) for north in relief_lanes_m)
    others, fleet = reports(*lanes, every_s=60) + 1000 * np.eye(6)[5], Fleet()
    rows = in_order(closing, others)
    if first == "says nothing":
        fleet.fold("first", *cut(between(rows, 0, 2 + overlap_h), 300))
    else:
        observe(fleet, "first", rows, (0, 2 + overlap_h), water=disc(range_m=16_000), source=first)
    fleet.fold(relief, *cut(between(others, 2, 5), 300))
    ever = fleet.map("all")
    (lane,) = (p for p in ever.patterns if p.extent[1] < NORTH.imag < p.extent[3])
    return fleet, lane


FIRST = pytest.mark.parametrize(
    ("first", "relief", "overlap_h"),
    [
        ("says nothing", "relief", 0),
        ("says nothing", "relief", 0.25),
        ("radar", "relief", 0),
        ("radar", "first", 0),
        ("file", "relief", 0),
        ("file", "first", 0),
    ],
)


@FIRST
def test_a_lane_that_has_closed_between_the_lanes_of_a_relief_is_dormant(first, relief, overlap_h):
    _, lane = closing_as_it_is_relieved(first, relief, (0, 6000), overlap_h)
    assert lane.state == "dormant"


@FIRST
@pytest.mark.parametrize("lanes_m", [(0,), (0, 12_000)], ids=["beyond them", "far from both"])
def test_any_other_may_be_out_of_its_sight_and_the_answer_says_so(
    first, relief, overlap_h, lanes_m
):
    """The relief sends the same rows if the lane has closed, and if it runs on unseen."""
    fleet, lane = closing_as_it_is_relieved(first, relief, lanes_m, overlap_h)
    low, high, cause = fleet.map().margin(lane.id)
    assert (low, cause) == (0, "guessed_watch") and 0.8 * 20 <= high <= 2.5 * 20

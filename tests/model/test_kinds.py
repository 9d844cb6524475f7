"""Radar beside AIS: each counts for the vessels that it can see."""

import numpy as np
import pytest
from open_bugs import require
from passages import Fleet, cut
from regular_traffic import (
    box,
    departures,
    disc,
    ends,
    gate,
    observe,
    reports,
    route,
    seen,
    vessels,
)

from wakemap.lab.accuracy.timetables import MIDDLE

WEST, NORTH = box(MIDDLE - 2000 + 3000j, 2000 + 7000j), MIDDLE + 8000j


def test_ais_does_not_close_a_lane_of_boats_that_have_none():
    boats = reports(route(departures(range(46, 50), 60)))
    fleet = observe(Fleet(), "ais", boats[:0], (0, 50), 1800, ais=True)
    observe(fleet, "radar", boats, (47.5, 48), 60)
    assert [each.state for each in fleet.map("all").patterns] == ["active"]
    assert [gate(fleet.map(own))["rightward"] for own in ("present", "all")] == pytest.approx(
        [60] * 2, rel=0.15
    )


@pytest.mark.parametrize("one_in", [1, 3])
@pytest.mark.parametrize("hours", [(4.5, 4.55), (3, 6)])
def test_a_radar_at_a_rush_shows_only_the_vessels_that_ais_missed_then(hours, one_in):
    left_t = np.sort(np.r_[departures(range(-1, 12), 18), departures(range(3, 6), 90) + 1])
    rows = reports(route(left_t))
    fleet = observe(Fleet(), "ais", rows[rows[:, 5] % one_in == 0], (0, 12), 600, ais=True)
    observe(fleet, "radar", rows, hours, 90)
    assert vessels(fleet.map("all")) == pytest.approx(6 + 30 / 4, rel=0.15)


@pytest.mark.parametrize("one_in", [1, 3, 1000])
@pytest.mark.parametrize("receiver", ["radar", "other"])
def test_ais_does_not_thin_what_a_sensor_without_a_watch_sees(receiver, one_in):
    rows, fleet = reports(route(departures(range(-1, 3)))), Fleet()
    heard = rows[(rows[:, 5] + 1) % one_in == 0]
    observe(fleet, receiver, heard, (0, 1.75), 900, **(ais := {"ais": True, "source": "ais"}))
    for t in ends(1.75, 2, 60):
        fleet.fold("radar", *cut(seen(rows, t, 60, None)))
        fleet.watch(receiver, seen(heard, t, 60, None), t, 60, disc(), **ais)
    require(7 < vessels(fleet.map()) < 12)
    assert [vessels(fleet.map()), vessels(fleet.map("all"))] == pytest.approx([10, 10], rel=0.15)


@pytest.mark.parametrize(("ais", "states_its_watch"), [(False, False), (True, False), (True, True)])
def test_a_visitors_glimpse_of_one_vessel_does_not_discount_a_long_watch(ais, states_its_watch):
    rows = reports(route(departures(range(8), 1) + 3300, length_m=1500))
    hours = 8 - 1 / 12, 8
    fleet = observe(Fleet(), "long", rows, (0, 8), 900, ais=ais)
    if states_its_watch:
        observe(fleet, "visitor", rows, hours, 60)
    else:
        fleet.fold("visitor", *cut(seen(rows, ends(*hours, 300)[0], 300, None), 60))
    require(0.8 < (found := gate(fleet.map("all"))["rightward"]) < 14)
    assert found < 1.3


def test_an_old_ais_file_of_half_a_lane_does_not_move_a_radars_vessels_to_the_other_half():
    rows = reports(route(departures(range(23, 25), 60)))
    fleet = observe(Fleet(), "craft", rows[:0], (0, 4), 3600, WEST, ais=True, source="file")
    present = observe(fleet, "craft", rows, (24, 24.1), 30).map()
    found = [gate(present, MIDDLE + east)["rightward"] for east in (-1500, 1500)]
    assert found == pytest.approx([60, 60], rel=0.15)


@pytest.mark.parametrize(
    ("an_hour", "length_m", "east_m"), [(60, 6000, 0), (40, 1500, -2000)], ids=["half", "unlisted"]
)
def test_new_traffic_in_an_old_files_water_does_not_multiply_a_lane_that_is_not_watched_now(
    an_hour, length_m, east_m
):
    steady, new = (
        reports(route(departures(range(11, 13), 60))),
        reports(route(departures(range(23, 25), an_hour), NORTH + east_m, length_m), every_s=5),
    )
    fleet = observe(Fleet(), "craft", new[:0], (0, 4), 3600, WEST, ais=True, source="file")
    observe(fleet, "craft", steady, (12, 12.1), 30, source="replay")
    observe(fleet, "craft", new, (24, 24.03), 5, box(NORTH, 4000 + 1000j), ais=True, source="ais")
    cells = fleet.map().cells
    assert cells.vessels[cells.mean[:, 1] < NORTH.imag - 2000].sum() == pytest.approx(20, rel=0.2)

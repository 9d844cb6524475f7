"""A gate counts the same under any sensors, at the speeds of its time."""

import numpy as np
import pytest
import shapely
from passages import Fleet
from regular_traffic import departures, disc, gate, observe, reports, route

from wakemap.lab.accuracy.timetables import MIDDLE
from wakemap.questions import zone


@pytest.mark.parametrize("off_m", [0, 80])
def test_the_unwatched_water_beside_a_small_camera_is_not_empty(off_m):
    rows = reports(route(departures(range(-1, 2), 60), speed=8), every_s=2)
    fleet = observe(Fleet(), "craft", rows, (0, 2), water=disc(MIDDLE, 130))
    assert gate(fleet.map("all"), MIDDLE + off_m, 90)["rightward"] == pytest.approx(60, rel=0.15)


def test_it_goes_by_the_presents_speed():
    left_t = departures(range(-1, 8), 60)
    rows = reports(route(left_t, speed=np.where(left_t < left_t[-120], 7.5, 4.8)), every_s=60)
    found = gate(observe(Fleet(), "craft", rows, (0, 8)).map())
    assert (found["rightward"], found["patterns"][0].speed) == pytest.approx((60, 4.8), rel=0.12)


def test_sensors_that_saw_the_same_vessels_do_not_narrow_its_margin():
    rows, fleet, margins = reports(route(departures(range(-1, 2), 6))), Fleet(), []
    for craft in "abcd":
        margins.append(gate(observe(fleet, craft, rows, (0, 2)).map("all"))["margins"].rightward)
    assert margins[-1] == pytest.approx(margins[0], rel=0.05)


def test_a_steady_ferrys_margin_holds_whatever_a_far_lane_does():
    fleet, far = Fleet(), MIDDLE + 15_000j
    ferry = reports(route(departures(range(-1, 40), 2), length_m=2000))
    busy = reports(route(departures([*range(8, 12), *range(32, 36)], 60), far), every_s=60)
    for hours in (0, 35), (35, 38):
        observe(observe(fleet, "near", ferry, hours, 1200), "far", busy, hours, 1200, disc(far))
        low, high = gate(fleet.map())["margins"].rightward
        assert low < 2 < high


def test_a_camera_within_a_radars_water_adds_no_vessels():
    rows, places, fleet = (
        reports(route(departures(range(-1, 4), 60)), every_s=10),
        MIDDLE + np.array([-900, 300]),
        Fleet(),
    )
    for k, place in enumerate(places):
        observe(fleet, "cameras", rows, (0, 4), 600, disc(place, 150), source=str(k))
    its = observe(fleet, "radar", rows, (3.5, 4), 60).map("all")
    found = [
        zone(its, shapely.Point(z.real, z.imag).buffer(150).envelope)["vessels"] for z in places
    ]
    assert found == pytest.approx([1, 1], rel=0.25)

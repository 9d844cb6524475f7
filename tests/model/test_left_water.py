"""Water that a sensor has left is no longer watched, even if the sensor has not gone far."""

import numpy as np
import pytest
from passages import Fleet
from regular_traffic import departures, disc, ends, gate, reports, route, seen

from wakemap.lab.accuracy.timetables import HOUR_S, MIDDLE, MONDAY_T

WATERS = {
    "moves": lambda h: disc(MIDDLE - 3000j - 1800j * (h > 2)),
    "sails off": lambda h: disc(MIDDLE - 3000j - 1800j * np.clip(6 * (h - 2), 0, 1) + h % 0.1),
    "shrinks": lambda h: disc(MIDDLE - 10_700j, 12_000 - 1800 * (h > 2)),
}


@pytest.mark.parametrize("how", WATERS)
def test_a_lane_that_is_now_just_out_of_sight_keeps_its_traffic(how):
    rows, fleet = reports(route(departures(range(-1, 5), 60), length_m=2000)), Fleet()
    for t in ends(0, 5, 90):
        water = WATERS[how]((t - MONDAY_T) / HOUR_S)
        fleet.watch("craft", seen(rows, t, 90, water), t, 90, water)
    (last_t,) = fleet.map().watched([MIDDLE.real], [MIDDLE.imag])[1]
    assert (last_t - MONDAY_T) / HOUR_S == pytest.approx(2, abs=0.3)
    assert [each.state for each in fleet.map("all").patterns] == ["active"]
    found = [gate(fleet.map(period))["rightward"] for period in ("all", "present")]
    assert found == pytest.approx([60, 60], rel=0.15)

"""A cell of a grid keeps the vessels of sensors that do not reach its centre."""

import numpy as np
import pytest
from calls import eventually

import wakemap
from wakemap.area import Area


@pytest.mark.long
def test_a_cell_has_the_vessels_of_two_small_sensors_on_either_side(make_fleet):
    fleet, (t, track) = make_fleet(3, Area(width_m=4000, height_m=4000)), np.mgrid[1:61, 0:10]
    rows = {"t": 1.7e9 + t, "x": 1800 + 2 * t + 25 * track, "vx": 0 * t + 2, "vy": 0 * t}
    with (
        wakemap.Sensor.of_fleet(fleet.folder) as sensor,
        wakemap.Operator.of_fleet(fleet.folder) as operator,
    ):
        for y in 600, 3400:
            seen = {k: v.ravel() for k, v in (rows | {"y": y + track, "track": track}).items()}
            watch = {"seconds": 60, "x": 2000, "y": y, "range_m": 400, "source": str(y)}
            operator.include(sensor.send(seen, watch).token)
        eventually(lambda: not operator.status()["holding_back"])
        (density,) = operator.read("/v1/density?columns=1&rows=1&period=all")["densities"]
        zone = operator.zone("all", x=[0, 4000, 4000, 0], y=[0, 0, 4000, 4000])
    assert [16 * density, zone.vessels] == pytest.approx([20, 20], rel=0.1)

"""A known bug: many short-lived lanes in one craft's water unlist one another."""

import numpy as np
import pytest
from open_bugs import known, require

from wakemap.client import Operator, Sensor

pytestmark = pytest.mark.long

CENTRE, SPEED, START_T = 16_000 + 16_000j, 6, 1.79e9


def scans(number, rng):
    """Two straight lanes of eight vessels. Every twelfth batch, a new lane replaces the older."""
    lane, vessel, later = np.mgrid[number // 12 : number // 12 + 2, :8, :2].reshape(3, -1)
    lap, along = np.divmod(450 * vessel + 20 * SPEED * number, 3600)
    way, noise = np.exp(1j * (2 + 2.1 * lane)), rng.normal(size=(2, len(lane), 2)) @ [1, 1j]
    at = CENTRE + way * (along - 1800 + 10 * SPEED * later + 500j * (lane % 5 - 2)) + 15 * noise[0]
    velocity, t = SPEED * way + 0.2 * noise[1], START_T + 20 * number + 10 * later
    rows = {"t": t, "x": at.real, "y": at.imag, "vx": velocity.real, "vy": velocity.imag}
    watch = {"t": t.max(), "seconds": 20, "x": CENTRE.real, "y": CENTRE.imag, "range_m": 2600}
    return rows | {"track": 1000 * lane + 10 * lap + vessel}, watch


@known("the first round of listing takes all of a craft's other lanes for a crowd")
def test_more_lanes_do_not_unlist_the_earlier_ones(make_fleet):
    fleet, rng, listed = make_fleet(3), np.random.default_rng(0), []
    with Sensor.of_fleet(fleet.folder) as sensor, Operator.of_fleet(fleet.folder) as operator:
        for batches in range(72), range(72, 144):
            for rows, watch in (scans(number, rng) for number in batches):
                saved = sensor.send(rows, watch=watch)
            operator.include(saved.token)
            listed.append(len(operator.patterns(period="all")["patterns"]))
    require(listed[0] == 7)
    assert listed[1] >= listed[0]

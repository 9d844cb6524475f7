"""An old file of other water changes nothing in the present of its craft's live sensor."""

from dataclasses import replace

import numpy as np
import pytest
from model.test_repeats import sensed
from passages import Fleet, batch_of
from regular_traffic import box

from wakemap.lab.accuracy.shares import share_out
from wakemap.lab.accuracy.timetables import MONDAY_T

LIVE_T, VESSELS = MONDAY_T + 30 * 86_400, 20


def watch(fleet, second):
    ids, t = np.arange(VESSELS), LIVE_T + second
    lap, along_m = np.divmod(5.0 * second + 400 * ids, 8000)
    vx, vy = np.random.default_rng(second).normal([[5], [0]], 0.1, (2, VESSELS))
    columns = t, 1000 + along_m, 4000 + ids % 5 * 20, vx, vy, 100 * lap + ids
    rows = np.transpose(np.broadcast_arrays(*columns))
    return fleet.watch("craft", rows, t, 1, box(5000 + 4000j, 4200 + 1000j), arrived_t=t)


def present(fleet, seconds):
    """The live lane's vessels by the coarse bodies, at every tenth of some further scans."""
    found = []
    for second in seconds:
        watch(fleet, second)
        if second % 10 == 0:
            listed = fleet.map(settled=False).patterns
            found.append(sum(each.vessels for each in listed if each.last_seen > LIVE_T - 100))
    return found


@pytest.mark.parametrize("has_file", [False, True])
def test_a_young_lane_keeps_its_vessels(has_file):
    fleet = Fleet()
    for second in range(5):
        watch(fleet, second)
    rows = sensed((0, 5.5), every_s=60, an_hour=90) + 367_000_000 * np.eye(6)[5]
    for batch in share_out(batch_of(rows), 1)[0] * has_file:
        fleet.add("craft", replace(batch, arrived_t=LIVE_T + 5))
    found = present(fleet, range(5, 100))
    assert min(found) > 18 and max(found) < 23

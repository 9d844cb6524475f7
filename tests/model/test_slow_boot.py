"""A craft restarts with a clock that is too little slow for the fleet to correct it."""

import pytest
from model.test_retried_scans import VESSELS, scan
from open_bugs import known, require
from passages import START_T, Fleet
from regular_traffic import vessels

from wakemap.batch import Disc


@pytest.mark.parametrize(
    "slow_s", [0, pytest.param(40, marks=known("dates step back into seconds that were watched"))]
)
def test_a_live_radar_without_ids_keeps_its_vessels(slow_s):
    fleet, water = Fleet(), Disc(9000, 9000, 3000)
    for second in range(95):
        t = START_T + second
        arrived_t = t - slow_s * (second >= 55)
        fleet.watch("craft", scan(second), t, 1, water, arrived_t, age_s=0, ids=False)
    require(0.95 < (share := vessels(fleet.map("all")) / VESSELS) < 1.8)
    assert share < 1.05

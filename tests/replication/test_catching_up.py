"""Radios that are far behind their neighbours."""

import pytest
from replication.script import Script, all_in_range


@pytest.mark.parametrize("seed", range(3))
def test_steps_from_a_rival_head_of_the_same_count_lead_to_asking_for_the_whole(seed):
    fleet = Script(5, all_in_range, seed=seed)
    origin, left, right = fleet.origin, fleet.hosts[1:3], fleet.hosts[3:]
    image = fleet.copies()[origin]
    for side, flights in (left, [1, 1]), (right, [2, 1, 1]):
        fleet.partition([origin, *side])
        fleet.put_back({origin: image}, as_images=True)
        for batches in flights:
            fleet.restart(origin)
            fleet.fresh(batches)
            fleet.wait(20)
        fleet.stop(origin)
    fleet.end(7)

"""A learner that has only its published body goes on much as the lost one would have."""

import numpy as np
import pytest
from scenes import Fleet, field, fuse, lane, wanderers

from wakemap import model
from wakemap.model.publish import body as bodies


def restarted(flows, seconds, every_s, across=2):
    fleet = Fleet(across)
    for start in range(0, seconds, every_s):
        fleet.learners.clear()
        fleet.watch(flows, range(start, min(start + every_s, seconds)))
    return fleet


def total(fleet, value):
    return sum(value(bodies.read(body)).sum() for body in fleet.bodies.values())


@pytest.mark.parametrize("every_s", [3, 20])
def test_restarts_do_not_make_a_pattern_of_a_few_vessels(every_s):
    fleet = restarted([lane((2, 5), (8, 5), vessels=3), wanderers(12)], 120, every_s, across=1)
    assert fuse(fleet.bodies).patterns == []
    assert total(fleet, lambda summary: summary.components["vessels"]) <= 18


def test_restarts_keep_the_patterns_their_ids_and_the_counts():
    flows = [field(course, vessels=160) for course in (0, 60, 200)]
    fleet = Fleet().watch(flows, range(60))
    ids = {pattern.id for pattern in fuse(fleet.bodies).patterns}
    for start in range(60, 150, 30):
        fleet.learners.clear()
        fleet.watch(flows, range(start, start + 30))
    assert {pattern.id for pattern in fuse(fleet.bodies).patterns} == ids
    assert len(ids) == 3
    assert sum(map(model.measurements, fleet.bodies.values())) == fleet.rows


def test_the_time_that_the_dead_band_held_back_is_not_lost():
    flows = [lane((1, 8), (19, 9))]
    steady, resumed = (
        total(restarted(flows, 200, every_s), lambda summary: summary.cells.seconds)
        for every_s in (200, 10)
    )
    assert resumed == pytest.approx(steady, rel=0.25)


def test_a_vessel_in_sight_takes_up_the_cells_in_its_wake():
    flows = [field(90, vessels=30)]
    fleet = Fleet(1).watch(flows, range(60))
    fleet.learners.clear()
    table = fleet.watch(flows, [60]).learners["craft-0"]._atoms.table
    assert np.count_nonzero(table["rows"][table["live"] == 1] > 1) >= 24
    assert table["rows"].sum() == fleet.rows

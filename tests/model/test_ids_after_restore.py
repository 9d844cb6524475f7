"""A name is given to an id, so other traffic must never get the id of a pattern that was lost."""

import numpy as np

from wakemap import model
from wakemap.batch import Batch


def ids_of_a_lane_at(y):
    learner, vessels, same = model.Learner(), np.arange(20), np.ones(20)
    for t in range(0, 200, 4):
        place = 5000.0 + 150 * vessels + 5 * t, y + 10.0 * (vessels % 7)
        body = learner.fold(Batch((1.7e9 + t) * same, *place, 5 * same, 0 * same, vessels))
    return {pattern.id for pattern in model.Fuser().fuse({"000-abcdef.1": body}).patterns}


def test_lanes_that_differ_only_in_their_place_get_different_ids():
    north = ids_of_a_lane_at(20_000)
    assert north and north == ids_of_a_lane_at(20_000)
    assert not north & ids_of_a_lane_at(12_000)

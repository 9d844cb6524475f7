"""The measures of real traffic's patterns, on labellings whose faults are known."""

import numpy as np
import pytest

from wakemap.batch import Batch
from wakemap.lab.accuracy.voyages import Voyages

ROWS = 101


@pytest.fixture(scope="module")
def voyages():
    """Vessel 0 sails 10 km east, vessel 1 back again, and vessel 2 east, 5 km to the north."""
    run, vessel = np.tile(np.linspace(0, 10_000, ROWS), 3), np.arange(3).repeat(ROWS)
    back = vessel == 1
    x, y, vx = np.where(back, 10_000 - run, run), 5000.0 * (vessel == 2), np.where(back, -5.0, 5)
    return Voyages(Batch(run / 5, x, y, vx, 0 * vx, vessel))


def test_a_pattern_for_each_way_is_perfect(voyages):
    score = voyages.score(voyages.voyage)
    assert (score.listed, score.stays, score.sails, score.apart) == pytest.approx((1, 1, 1, 0))


def test_cut_joined_and_unlisted_ways_each_show(voyages):
    own = voyages.voyage
    assert voyages.score(2 * own + (voyages.xy[:, 0] > 5000)).stays == pytest.approx(0.5, abs=0.02)
    joined = voyages.score(own % 2)
    assert (joined.stays, joined.sails, joined.apart) == pytest.approx((1, 2 / 3, 1 / 3))
    assert voyages.score(own - 1).listed == pytest.approx(2 / 3)


def test_each_direction_of_a_waterway_has_its_pattern(voyages):
    found = voyages.passages(voyages.voyage, ["a", "b", "c"], "reach", np.array([5000, 0]))
    assert [(p.course_deg, p.pattern, p.share) for p in found] == [(90, "a", 1), (270, "b", 1)]
    nowhere = voyages.passages(voyages.voyage, ["a", "b", "c"], "land", np.array([5000, 2500]))
    assert [p.pattern for p in nowhere] == [None, None]

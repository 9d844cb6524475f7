"""A tide changes a whole lane's speed, and does not make two patterns of it."""

import numpy as np
import pytest
from passages import HOUR_S, START_T, Fleet, cut, in_order, lane

from wakemap import model
from wakemap.area import Area
from wakemap.lab.bench import ageing
from wakemap.lab.worlds import make_world

HERE = 9000 + 9000j


def tidal(rng, speed, hours, an_hour=60, phase=0):
    """Its speed swings by 30% either way in three hours."""
    starts = np.arange(0, hours, 0.1)
    speeds = speed * (1 + 0.3 * np.sin(2 * np.pi * starts / 3 + phase))
    pairs = zip(starts, speeds, strict=True)
    return in_order(*(lane(rng, HERE, v, (h, h + 0.1), 60, an_hour=an_hour) for h, v in pairs))


def speeds(fleet):
    return sorted(each.speed_m_s for each in fleet.map("all").patterns)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("seed", range(2))
def test_a_lane_in_a_tide_is_one_piece_for_a_craft_that_watches_it_now_and_then(seed, restarts):
    rows, fleet = tidal(np.random.default_rng(seed), 7, 3), Fleet()
    sortie, since_s = np.divmod(rows[:, 0] - START_T, 1.125 * HOUR_S)
    for each in range(3):
        fleet.fold("craft", *cut(rows[(sortie == each) & (since_s < 1500)], 60))
        if restarts:
            fleet.learners["craft"] = model.Learner.resume(fleet.fine["craft"])
    assert speeds(fleet) == pytest.approx([6.5], rel=0.15)
    assert np.count_nonzero(model.components(fleet.fine["craft"])["vessels"] > 8) == 1


@pytest.mark.parametrize(("old", "new"), [(120, 120), (20, 120), (120, 10)])
def test_a_faster_flow_that_opens_beside_a_lane_is_not_taken_for_its_tide(old, new):
    rng = np.random.default_rng(old + new)
    slow = lane(rng, HERE, 4, (0, 4), 60, an_hour=old)
    rows = in_order(slow, lane(rng, HERE, 7.5, (2, 4), 60, an_hour=new))
    assert speeds(Fleet().fold("craft", *cut(rows, 120))) == pytest.approx([4, 7.5], rel=0.05)


@pytest.mark.long
def test_patrols_in_a_tide_list_each_flow_once():
    world = make_world("patrol", 177_010, Area(width_m=4600, height_m=4600), 4, tide=0.3)
    aged = ageing.age_here(world, 3 * HOUR_S, range(4))
    fleet_map = model.Fuser().fuse({str(craft): its.coarse for craft, its in aged.items()})
    assert len(fleet_map.during("all").patterns) == len(world.flows)


@pytest.mark.long
@pytest.mark.parametrize(("slow", "fast"), [(60, 60), (15, 15), (100, 15)])
def test_two_flows_on_one_water_keep_their_own_speeds_in_a_tide(slow, fast):
    rng = np.random.default_rng(0)
    rows = in_order(tidal(rng, 4, 6, slow), tidal(rng, 7.5, 6, fast))
    assert speeds(Fleet().fold("craft", *cut(rows, 120))) == pytest.approx([4, 7.5], rel=0.1)


@pytest.mark.parametrize("phase", range(4))
def test_so_they_do_for_a_craft_that_comes_back_at_another_tide(phase):
    rng = np.random.default_rng(phase)
    rows = in_order(*(tidal(rng, speed, 6, phase=phase) for speed in (4, 7.5)))
    rows = rows[(rows[:, 0] - START_T) % (1.125 * HOUR_S) < 1500]
    assert speeds(Fleet().fold("craft", *cut(rows, 120))) == pytest.approx([4, 7.5], rel=0.1)


@pytest.mark.long
def test_so_they_do_for_a_craft_that_has_only_its_body_to_go_on_from():
    rng, fleet = np.random.default_rng(0), Fleet()
    rows = in_order(tidal(rng, 4, 6), tidal(rng, 7.5, 6))
    for half in np.array_split(rows, 2):
        fleet.fold("craft", *cut(half, 120))
        fleet.learners["craft"] = model.Learner.resume(fleet.fine["craft"])
    assert speeds(fleet) == pytest.approx([4, 7.5], rel=0.1)

"""Craft that move, what every sensor says that it watched, and the counter that scores density."""

import itertools

import numpy as np
import pytest
import shapely

from wakemap.area import Area
from wakemap.lab.accuracy.answers import Answers
from wakemap.lab.accuracy.counts import Counter
from wakemap.lab.worlds import make_world
from wakemap.lab.worlds.sectors import LAYOUTS

AREA = Area(width_m=9000, height_m=7000)


def batches(world, craft, seconds):
    scans = itertools.chain(*itertools.islice(world.traffic([craft], 1000.0), seconds))
    return [batch for _, batch, _ in scans]


@pytest.mark.parametrize("kind", ["patrol", "roam"])
def test_a_third_are_off_at_their_docks_and_one_lands_every_15_s(kind):
    world = make_world(kind, 1)
    places, on = map(np.array, zip(*map(world.places, range(0, 300, 5)), strict=True))
    assert set(on.sum(axis=1)) == {200}
    assert (on[:-1] & ~on[1:]).sum() in (19, 20)
    assert (places == world.patrols.docks)[~on].all()
    speeds = np.hypot(*np.diff(places, axis=0)[on[:-1] & on[1:]].T) / 5
    assert speeds.max() == pytest.approx(15) == np.median(speeds)


@pytest.mark.parametrize(("kind", "least", "most"), [("patrol", 1, 1), ("roam", 4, 8)])
def test_a_roamer_has_another_sector_at_each_sortie(kind, least, most):
    world = make_world(kind, 2, AREA, 12, off=0)
    visited = set()
    for at_s in range(0, 8 * 4500, 4500):
        tour = np.array([world.places(at_s + s)[0][5] for s in range(0, 4500, 100)])
        visited.add(np.bincount(world.sectors.seeing(tour)[1]).argmax())
    assert least <= len(visited) <= most


def test_a_craft_that_moves_states_the_water_and_the_time_of_its_rows():
    world = make_world("patrol", 1, AREA, 12, cycle_s=90, noise_m=(1, 1), stated_range=1.2)
    sent = batches(world, 3, 90)
    assert sum(batch.watch.seconds for batch in sent) == 60
    assert len({len(batch) for batch in sent}) > 5
    for batch in sent:
        disc = batch.watch.water
        assert disc.range_m == 2160
        assert np.hypot(batch.x - disc.x, batch.y - disc.y).max() < 1830
        assert [disc.x, disc.y] == world.places(batch.watch.t - 1001)[0][3].tolist()


def test_a_sensor_that_sees_nothing_says_so_unless_it_is_silent():
    knobs = {"sight_m": 100, "off": 0, "report_hz": (1e-6, 1e-6)}
    sent = batches(make_world("patrol", 1, AREA, 12, **knobs), 0, 30)
    assert [(len(batch), batch.watch.seconds) for batch in sent] == [(0, 10)] * 3
    assert batches(make_world("patrol", 1, AREA, 12, silent=1, **knobs), 0, 30) == []


def test_silence_changes_no_row():
    said, silent = (batches(make_world("mixed", 1, AREA, 12, silent=s), 4, 3) for s in (0, 1))
    assert [batch.x.tolist() for batch in said] == [batch.x.tolist() for batch in silent]
    assert all(batch.watch for batch in said)
    assert not any(batch.watch for batch in silent)


@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_craft_that_stands_states_its_sector(layout):
    world = make_world("fields4", 0, AREA, 12, layouts=(layout,))
    xy = np.random.default_rng(0).random((20_000, 2)) * (9000, 7000)
    point, sector = world.seeing(xy, 0)
    for craft, batch, _ in next(world.traffic(range(12), 0)):
        water = batch.watch.water
        assert len(water.x) <= 32
        stated = shapely.contains_xy(shapely.Polygon(np.c_[water.x, water.y]), *xy.T)
        seen = np.isin(np.arange(len(xy)), point[sector == craft])
        assert (stated != seen).sum() < 0.03 * seen.sum()


def test_the_counter_is_near_the_truth_and_tells_a_map_that_is_not():
    world = make_world("roam", 1, AREA, 6, sight_m=900, vessels=300)
    counter = Counter(world, 600)

    def times(factor):
        density = factor * counter.truth
        return lambda _: Answers([], *[None] * 7, density=density, vessels=density.sum() / 100)

    counts = counter.score(times(1), times(1.5))
    assert 0.2 < counts.watched < 0.9
    assert (counts.vessels, counts.present_vessels) == pytest.approx((1, 1.5))
    assert counts.central_vessels == pytest.approx(1, abs=0.05)
    assert counts.error == pytest.approx(0, abs=1e-9)
    assert counts.present_error >= 0.5
    assert 0 < counts.central_error < 1

import itertools

import numpy as np
import pytest

from wakemap.area import MAX_SPEED_M_S, Area
from wakemap.errors import WakemapError
from wakemap.lab.worlds import AT_REST, CLUTTER, KINDS, make_world
from wakemap.lab.worlds.sectors import LAYOUTS, Sectors
from wakemap.lab.worlds.vessels import Vessels

SMALL = Area(width_m=9000, height_m=7000)


def seconds(world, count, sectors=None):
    sectors = range(len(world.sectors)) if sectors is None else sectors
    return list(itertools.islice(world.traffic(sectors, 1000.0), count))


@pytest.mark.long
@pytest.mark.parametrize("kind", KINDS)
def test_every_kind_gives_valid_batches(kind):
    scans = list(itertools.chain(*seconds(make_world(kind, 3, SMALL, 12), 3)))
    assert scans
    for _, batch, labels in scans:
        assert 1 <= len(batch) == len(labels) <= 200
        assert (
            batch.watch.t - batch.watch.seconds <= batch.t.min() <= batch.t.max() <= batch.watch.t
        )
        assert np.isfinite([batch.t, batch.x, batch.y]).all()
        assert np.hypot(batch.vx, batch.vy).max() < MAX_SPEED_M_S
        assert SMALL.distance_m(batch.x, batch.y).max() < 500


@pytest.mark.parametrize("kind", ["lanes", "fields"])
def test_full_load_is_200_rows_from_about_50_vessels(kind):
    (scans,) = seconds(make_world(kind, 0), 1)
    assert [len(batch) for _, batch, _ in scans] == [200] * 300
    assert 45 <= np.mean([len(set(batch.track)) for _, batch, _ in scans]) <= 60


def test_a_shard_of_another_copy_sees_the_same_batches():
    whole = seconds(make_world("harbour", 1, SMALL, 12), 5)
    shard = seconds(make_world("harbour", 1, SMALL, 12), 5, [7, 2])
    assert all(shard)
    for all_scans, scans in zip(whole, shard, strict=True):
        expected = {sector: batch for sector, batch, _ in all_scans}
        for sector, batch, _ in scans:
            np.testing.assert_array_equal(batch.vx, expected[sector].vx)


def test_vessels_move_as_they_report_and_keep_their_own_speed():
    world = make_world("fields4", 0, SMALL, 4, noise_m=(0.01, 0.01), noise_m_s=(0.01, 0.01))
    scans = seconds(world, 11, [0])
    (_, early, labels), (_, late, _) = scans[0][0], scans[10][0]
    _, i, j = np.intersect1d(early.track, late.track, return_indices=True)
    assert len(i) > 30
    before, after = (np.column_stack([b.x, b.y, b.vx, b.vy]) for b in (early, late))
    moved = (after[j, :2] - before[i, :2]) / (late.t[j] - early.t[i])[:, None]
    np.testing.assert_allclose(moved, (before[i, 2:] + after[j, 2:]) / 2, atol=0.1)
    first, second = (
        np.hypot(*rows[:, 2:].T) / np.hypot(*world.flows.velocity(labels[i], rows[:, :2]).T)
        for rows in (before[i], after[j])
    )
    assert first.std() > 0.03
    np.testing.assert_allclose(first, second, atol=0.02)


def test_craft_that_see_the_same_vessels_give_them_other_ids():
    (scans,) = seconds(make_world("fields4", 0, SMALL, 12, layouts=("overlapping",)), 1)
    ids = np.concatenate([np.unique(batch.track) for _, batch, _ in scans])
    assert len(set(ids)) == len(ids) > 1.2 * 12 * 50


@pytest.mark.parametrize("kind", ["narrow", "uneven"])
def test_traffic_keeps_its_density_through_an_hour(kind):
    flows, rng = make_world(kind, 2, SMALL, 12).flows, np.random.default_rng(0)
    vessels = Vessels(flows, np.full(len(flows), 400), "normal", 0.02, 0, 0, rng)
    for _ in range(900):
        vessels.advance(4)
    assert (vessels.id >= len(vessels.id)).mean() > 0.8
    for pattern in range(len(flows)):
        sailed, drawn = vessels.xy[vessels.pattern == pattern], flows.sample(pattern, 400, rng)
        assert (np.abs(sailed.mean(axis=0) - drawn.mean(axis=0)) < 0.3 * drawn.std(axis=0)).all()
        typical = np.median(flows.density(pattern, drawn))
        assert np.median(flows.density(pattern, sailed)) == pytest.approx(typical, rel=0.25)


def test_a_full_birth_is_sudden_and_leaves_the_other_flows_alone():
    plain, world = make_world("lanes", 0, SMALL, 12), make_world("lanes", 0, SMALL, 12, birth_s=3)
    born = len(plain.flows)
    rows = [sum((labels == born).sum() for *_, labels in scans) for scans in seconds(world, 4)]
    assert rows[:3] == [0, 0, 0]
    assert rows[3] > 20
    xy = plain.flows.sample(0, 50, np.random.default_rng(0))
    np.testing.assert_array_equal(plain.flows.velocity(0, xy), world.flows.velocity(0, xy))


def test_a_gradual_birth_grows_from_the_entry():
    world = make_world("gradual", 0, SMALL, 60)
    born = len(world.flows) - 1
    assert world.twentieth_s[born] > world.recipe.birth_s
    early, late = (p.xy[p.pattern == born] for p in map(world.fresh, (200, 1500)))
    assert 0 < len(early) < len(late) / 2
    assert np.ptp(early[:, 0]) < np.ptp(late[:, 0]) / 2


def test_clutter_rest_and_missing_tracks():
    scans = list(itertools.chain(*seconds(make_world("clutter", 0, SMALL, 12, tracked=0), 3)))
    labels = np.concatenate([labels for *_, labels in scans])
    speed = np.concatenate([np.hypot(batch.vx, batch.vy) for _, batch, _ in scans])
    assert all(batch.track is None for _, batch, _ in scans)
    assert np.median(speed[labels == AT_REST]) < 0.5 < 3 < np.median(speed[labels == CLUTTER])


@pytest.mark.parametrize("count", [3, 7, 300, 1000])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_every_sector_has_water(layout, count):
    rng = np.random.default_rng(0)
    point, sector = Sectors(SMALL, count, layout, rng).seeing(rng.random((40_000, 2)) * (9e3, 7e3))
    assert set(sector) == set(range(count))
    assert layout == "discs" or len(set(point)) == 40_000


@pytest.mark.parametrize(
    ("kind", "knobs", "cause"),
    [
        ("swamp", {}, "no world of kind 'swamp'"),
        ("lanes", {"lanez": 3}, "no setting lanez"),
        ("lanes", {"lanes": 0}, "at least one pattern"),
        ("lanes", {"spread": (0.2, 0.1)}, "`spread` must run from low to high"),
        ("lanes", {"vessels": "many"}, "vessels"),
        ("lanes", {"sectors": 0}, "sectors"),
    ],
)
def test_bad_settings_are_named(kind, knobs, cause):
    with pytest.raises(WakemapError, match=cause):
        make_world(kind, 0, **knobs)


def test_vessels_enter_on_their_lane():
    side_m = 40_000 * 0.1**0.5
    flows = make_world("roam", 7102, Area(width_m=side_m, height_m=side_m), 30).flows
    for pattern, entries in enumerate(flows.entries):
        usual = np.median(
            flows.density(pattern, flows.sample(pattern, 99, np.random.default_rng(0)))
        )
        assert np.median(flows.density(pattern, entries)) < 20 * usual

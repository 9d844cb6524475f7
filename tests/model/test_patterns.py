"""The pattern list of small fleets, after a few seconds of plain scenes."""

from types import SimpleNamespace

import numpy as np
import pytest
import scenes
from scenes import EAST, NORTH, SCENES, START_T, WEST, Fleet, clutter, fuse, lane, wanderers
from sizes import FULL

from wakemap import model
from wakemap.batch import Batch, Disc, Watch


@pytest.mark.long
@pytest.mark.parametrize("across", [1, 2, 5])
@pytest.mark.parametrize("scene", SCENES)
def test_each_flow_is_listed_once(scene, across):
    if across == 1 and scene == "currents":
        across = 3  # One batch cannot hold them all.
    fleet = Fleet(across).watch(SCENES[scene], range(10))
    fleet_map = fuse(fleet.bodies)
    assert len(fleet_map.patterns) == len(SCENES[scene])
    assert fleet_map.other < 0.05 * fleet.rows
    assert fleet_map.other + sum(p.measurements for p in fleet_map.patterns) == fleet.rows


@pytest.mark.parametrize("step_s", [1, 60])
def test_track_ids_and_frequent_reports_are_not_needed(step_s):
    fleet = Fleet(tracks=False).watch([EAST, WEST, NORTH], range(0, 10 * step_s, step_s))
    assert len(fuse(fleet.bodies).patterns) == 3


@pytest.mark.parametrize(
    "noise",
    [clutter(), clutter(20, (4000, 15_000), 50), wanderers(), wanderers(speed=0)],
    ids=["false returns", "a hot spot", "vessels on their own", "moored"],
)
def test_noise_is_no_pattern_and_hides_none(noise):
    alone = Fleet(tracks=False).watch([noise], range(60))
    assert (fuse(alone.bodies).patterns, fuse(alone.bodies).other) == ([], alone.rows)
    (pattern,) = fuse(Fleet(tracks=False).watch([EAST, noise], range(60)).bodies).patterns
    assert pattern.measurements == pytest.approx(60 * 60, rel=0.05)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("rate", [5, 20, 100])
def test_a_sensor_without_ids_that_has_seen_no_vessel_gives_no_traffic(rate, seed):
    fleet = Fleet(1, seed=seed, tracks=False).watch([clutter(rate)], range(120))
    assert not len(fuse(fleet.bodies).velocity([10_000], [10_000]).point)


@pytest.mark.parametrize("seed", range(4))
def test_vessels_in_sight_count_once_towards_the_listing_when_a_stream_is_absorbed(seed):
    flow = lane((1, 8), (19, 9), vessels=8)
    old, young = (Fleet(1, seed=seed).watch([flow], range(start, start + 30)) for start in (0, 30))
    body = old.learners["craft-0"].absorb(young.bodies["craft-0"])
    assert 6 <= model.components(body)["vessels"].sum() <= 8


@pytest.mark.parametrize("seed", range(12 if FULL else 1))
@pytest.mark.long
def test_twelve_crossing_lanes_in_one_sector_are_listed_as_the_oldest_are_replaced(seed):
    """A count alone would let two joined lanes make up for a closed one that is still listed."""
    fleet, first_lanes = Fleet(1), set()

    def see(z, ids, second):
        first_lanes.update(ids[:5] if second <= 7200 else ())
        fleet.see(z, ids, second)

    next(scenes.twelve_lanes(SimpleNamespace(see=see), np.random.default_rng(seed)))
    fleet_map = fuse(fleet.bodies)
    rows = sorted(pattern.measurements for pattern in fleet_map.during("all").patterns)
    assert rows == pytest.approx([1800] * 2 + [3600] * 11, rel=0.1)
    may_be_a_ferry = len(first_lanes) < 32
    assert len(fleet_map.patterns) == 12 + may_be_a_ferry


def test_a_pattern_tells_where_when_and_how_fast():
    (pattern,) = fuse(Fleet().watch([lane((2, 2), (18, 18), speed=5)], range(20)).bodies).patterns
    assert pattern.extent == pytest.approx((2000, 2000, 18_000, 18_000), abs=1000)
    assert pattern.speed_m_s == pytest.approx(5, abs=0.2)
    assert pattern.course_deg == pytest.approx(45, abs=2)
    assert (pattern.first_seen, pattern.last_seen) == pytest.approx((START_T, START_T + 19), abs=8)


def test_opposed_flows_are_both_offered_on_the_same_water():
    fleet_map = fuse(Fleet().watch([EAST, WEST], range(20)).bodies)
    found = fleet_map.velocity(np.array([5500.0]), np.array([8250.0]))
    assert sorted(found.mean[:2, 0]) == pytest.approx([-6, 6], abs=0.5)


def test_a_new_lane_is_listed_at_once_and_the_old_one_keeps_its_id():
    fleet = Fleet().watch([EAST], range(60))
    (old,) = fuse(fleet.bodies).patterns
    first, second = fuse(fleet.watch([EAST, NORTH], range(60, 65)).bodies).patterns
    assert first.id == old.id != second.id


def test_an_id_stays_while_its_pattern_grows():
    fleet = Fleet(4, name="z").watch([lane((11, 8), (19, 8))], range(500, 510))
    (before,) = fuse(fleet.bodies).patterns
    fleet.name = "a"  # Other streams, which sort first, and whose clocks are behind.
    fleet.watch([lane((1, 8), (11, 8))], range(10))
    (after,) = fuse(fleet.bodies).patterns
    assert after.id == before.id
    assert after.measurements > before.measurements


def test_a_lane_learned_on_both_sides_of_a_partition_becomes_one_under_the_older_id():
    west = Fleet(name="z").watch([lane((1, 8), (10, 8))], range(10))
    east = Fleet(name="a", seed=1).watch([lane((10, 8), (19, 8))], range(5, 15))
    (older,), (younger,) = fuse(west.bodies).patterns, fuse(east.bodies).patterns
    healed = fuse(west.bodies | east.bodies)
    (joined,) = healed.patterns
    assert joined.id == older.id
    assert younger.id in joined.aliases
    assert healed.resolve(younger.id) == joined
    assert healed.resolve("unknown") is None


def test_many_streams_over_the_same_water_agree():
    bodies = {}
    for seed in range(12):
        bodies |= Fleet(1, f"boot{seed}", seed).watch([EAST, WEST, NORTH], range(5)).bodies
    assert len(fuse(bodies).patterns) == 3


def test_a_learner_resumes_from_its_body_alone():
    fleet = Fleet().watch([EAST, WEST], range(20))
    before = fuse(fleet.bodies)
    for second in range(20, 50, 3):
        fleet.learners.clear()
        fleet.watch([EAST, WEST], range(second, second + 3))
    after = fuse(fleet.bodies)
    assert [p.id for p in after.patterns] == [p.id for p in before.patterns]
    assert after.other < 0.01 * fleet.rows


@pytest.mark.parametrize("seed", range(4))
def test_a_few_lone_rows_of_another_stream_do_not_join_parallel_lanes(seed):
    fleet = Fleet(1)
    next(scenes.lone_rows(fleet, np.random.default_rng(seed)))
    assert len(fuse(fleet.bodies).patterns) == 8


def hear(fleet, stream, way, second, ids=range(8)):
    """Some of the eight vessels of a short lane, by AIS."""
    t, ids = START_T + second, np.array(ids)
    at = 10_000 + 10_000j + way * (3000 + 170 * ids + 1.5 * second)
    z = at.real, at.imag, *np.outer([way.real, way.imag], np.full(len(ids), 1.5))
    watch = Watch(t, 1, Disc(10_000, 10_000, 6000), stream, ais=True)
    fleet.fold(stream, Batch(np.full(len(ids), t), *z, ids + 8 * (way == -1), watch=watch))


def rows_by_course(fleet):
    return {round(its.course_deg): its.measurements for its in fuse(fleet.bodies).patterns}


@pytest.mark.parametrize("scans", [1, 2, 3, 10])
@pytest.mark.parametrize("busy_s", [10, 45])
def test_a_young_lane_keeps_its_listing_when_a_busy_stream_glimpses_it(scans, busy_s):
    """As when a feed's backlog is saved at two craft."""
    fleet = Fleet()
    for second in range(busy_s):
        hear(fleet, "busy", 1j, second)
    for second in range(busy_s, busy_s + 20):
        hear(fleet, "busy" if second < busy_s + scans else "other", -1, second)
    assert rows_by_course(fleet) == {0: 8 * busy_s, 270: 160}


@pytest.mark.parametrize("busy_s", [0, 45])
def test_a_glimpse_completes_a_young_lane_that_is_too_short_without_it(busy_s):
    fleet = Fleet()
    for second in range(busy_s):
        hear(fleet, "busy", 1j, second)
    for second in range(45, 65):
        hear(fleet, "other", -1, second, range(3, 8))
    for second in 63, 64:
        hear(fleet, "busy", -1, second, range(3))
    assert rows_by_course(fleet).get(0, 0) == 8 * busy_s
    assert rows_by_course(fleet).get(270) == 106


@pytest.mark.parametrize("rows", [2, 6, 30])
def test_one_fresh_vessel_does_not_make_a_pattern_of_a_few_old_glimpses(rows):
    fleet, ids = Fleet(), np.arange(8)

    def see(stream, second, x, y, vx, track):
        x, y, vx, track = map(np.ravel, np.broadcast_arrays(x, y, vx, track))
        fleet.fold(stream, Batch(0 * x + START_T + second, x, y, vx, 0 * vx, track))

    for second in range(0, 2400, 10):
        see("busy", second, 19_000 - 400.0 * ids - 5 * second, 15_000.0, -5.0, ids)
        if (age_s := second % 300) < 20:
            vessel = second // 300
            see("busy", second, 3000 + 200.0 * vessel + 6 * age_s, 3000.0, 6.0, 100 + vessel)
    for age_s in range(0, 10 * rows, 10):
        see("fresh", 2400 + age_s, 4500.0 + 6 * age_s, 3000.0, 6.0, 200)
    assert [its.course_deg for its in fuse(fleet.bodies).patterns] == [270]

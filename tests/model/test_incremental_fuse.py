"""A `Fuser` that has seen any history of replicas answers exactly as a new one does."""

import numpy as np
import passages
import pytest
from regular_traffic import box, departures, observe, reports, route
from scenes import Fleet, clutter, field, fuse, lane, wanderers

from wakemap import model
from wakemap.model.fuse import pieces
from wakemap.model.fuse.census import Decoder
from wakemap.model.fuse.join import Joiner

FORK = [lane((1, 9), (9, 9), (18, 3)), lane((1, 9), (9, 9), (18, 15))]
PARALLEL = [lane((1, y), (19, y), vessels=30) for y in (2, 4, 17, 19)]
SCENES = {
    "fields": [*(field(course, vessels=120) for course in range(0, 360, 60)), clutter()],
    "lanes": [*FORK, *PARALLEL, wanderers()],
    "both": [*FORK, field(80, vessels=150), field(200, vessels=40)],
}


def check(replicas):
    """Every link is compared too, since a wrong one seldom changes a pattern."""
    fuser, decoder, joiner, listed = model.Fuser(), Decoder(), Joiner(), set()
    for replica in replicas:
        found = pieces.of(decoder.census({key: body for key, body in replica.items() if body}))
        if len(found.at):
            sought = (found.key % 3 > 0) | (found.flow.n % 2 > 0)
            np.testing.assert_equal(joiner.close(found), Joiner().close(found))
            np.testing.assert_equal(joiner.far(found, sought), Joiner().far(found, sought))
        warm, cold = fuser.fuse(replica), fuse(replica)
        assert (warm.patterns, warm.other) == (cold.patterns, cold.other)
        listed.add(len(cold.patterns))
    return listed


def wander(history, rng, steps):
    """Streams appear, leap ahead or back, are copied under another key, empty, and vanish."""
    replica = {}
    for _ in range(steps):
        source = history[rng.integers(len(history))]
        for stream in rng.permutation(list(source))[: rng.choice([1, 3, 12])].tolist():
            replica[stream] = source[stream]
            match rng.integers(20):
                case 0:
                    del replica[stream]
                case 1:
                    replica[stream] = b""
                case 2:
                    replica[f"copy-{rng.integers(3)}"] = source[stream]
        yield dict(replica)


@pytest.mark.long
@pytest.mark.parametrize("scene", SCENES)
def test_the_history_of_calls_changes_nothing(scene):
    fleet = Fleet(5)
    history = [dict(fleet.watch(SCENES[scene], [t]).bodies) for t in range(0, 120, 6)]
    listed = check([*history, {}, *wander(history, np.random.default_rng(0), 150)])
    assert len(listed) > 3


@pytest.mark.long
def test_a_crowd_of_streams_over_the_same_water_may_come_and_go():
    """From about 230 of them, there are more neighbours than there may be links."""
    flows = [lane((1, 8), (6, 8)), lane((6, 8), (1, 8))]
    seen = [Fleet(1, seed=seed).watch(flows, range(5)).bodies["craft-0"] for seed in range(7)]
    counts = (3, 100, 210, 220, 400, 399, 220, 210, 4)
    assert check({f"s{i}": seen[i % 7] for i in range(count)} for count in counts) == {2}


def test_an_older_map_is_unchanged_by_later_fuses():
    fleet, fuser = Fleet(3).watch(FORK, range(10)), model.Fuser()
    older, expected = fuser.fuse(fleet.bodies), fuse(fleet.bodies)
    fuser.fuse(fleet.watch(SCENES["both"], range(10, 20)).bodies).velocity([5000.0], [9000.0])
    alias = expected.patterns[0].aliases[0]
    assert older.resolve(alias) == expected.resolve(alias) == expected.patterns[0]
    got, wanted = (m.velocity([5000.0], [9000.0]) for m in (older, expected))
    np.testing.assert_array_equal(got.mean, wanted.mean)


@pytest.mark.long
def test_velocities_do_not_depend_on_which_maps_and_periods_were_asked_before():
    fleet, rng, fuser, maps = Fleet(3), np.random.default_rng(0), model.Fuser(), []
    seconds = [*range(0, 60, 6), *range(60, 3000, 280)]
    history = [dict(fleet.watch([*SCENES["both"], wanderers()], [t]).bodies) for t in seconds]
    for replica in [*history, *wander(history, rng, 20)]:
        maps = [*maps[-2:], (replica, fuser.fuse(replica))]
        (bodies, warm), period = maps[rng.integers(len(maps))], rng.choice(["present", "all"])
        points = rng.uniform(0, 20_000, (2, rng.choice([1, 5, 200])))
        got, wanted = (m.during(period).velocity(*points) for m in (warm, fuse(bodies)))
        for column in ("pattern", "weight", "mean", "cov", "mean_cov", "density"):
            np.testing.assert_allclose(getattr(got, column), getattr(wanted, column), atol=1e-9)


def test_water_whose_cells_are_gone_makes_no_rim_beside_it():
    """Exposure is sampled in tiles of 2,048 m. A lane runs just south of the edge of one."""
    fleet, edge = passages.Fleet(), 9000 + 10_240j
    rows = reports(route(departures(range(-1, 1)), edge - 110j, 1200))
    observe(fleet, "radar", rows, (0, 0.5), water=box(edge, 900 + 900j))
    for camera in "first", "second":
        observe(fleet, camera, rows[:0], (0, 0.5), water=box(edge + 400j, 900 + 512j))
    beyond = reports(route(departures(range(-1, 1)), edge + 1500j, 1200))
    observe(fleet, "gone", beyond, (0, 0.5), water=box(edge + 1500j, 900 + 300j))
    fuser, later = model.Fuser(), {k: its for k, its in fleet.fine.items() if k != "gone"}
    assert fuser.fuse(fleet.fine).patterns
    assert fuser.fuse(later).patterns == model.Fuser().fuse(later).patterns != []

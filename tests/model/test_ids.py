"""Ids last once they are adopted, and a pattern says who saw it."""

import numpy as np
import pytest
from scenes import EAST, NORTH, START_T, Fleet, fuse, lane

from wakemap import model
from wakemap.batch import Batch
from wakemap.lab.worlds.estuary import Estuary
from wakemap.model.fuse import names, pieces
from wakemap.model.fuse.census import Decoder
from wakemap.model.learn import stamps
from wakemap.model.publish.statistics import Component


def adopt(fleet, second):
    """Every craft adopts, with a batch that holds one moored boat."""
    fleet_map, one = fuse(fleet.bodies), np.ones(1)
    for stream, learner in fleet.learners.items():
        moored = Batch(one * (START_T + second), 10_000 * one, 8500 * one, 0 * one, 0 * one, None)
        fleet.bodies[stream] = learner.fold(moored, model.Hint(adopted=fleet_map.adoptions(stream)))


def ids(bodies, **generations):
    return [pattern.id for pattern in model.Fuser().fuse(bodies, generations).patterns]


def test_an_adopted_id_outlives_the_piece_that_gave_it():
    first = Fleet(1, "a").watch([lane((1, 8), (4, 8), vessels=10)], range(10))
    (given,), rest = ids(first.bodies), Fleet(3, "b")
    rest.bodies |= first.bodies
    rest.watch([lane((4, 8), (19, 8))], range(10, 20))
    assert ids(rest.bodies) == [given] != ids(rest.bodies, **{"a-0": 1})
    adopt(rest, 20)
    assert ids(rest.bodies, **{"a-0": 1}) == [given]
    assert not any(map(fuse(rest.bodies).adoptions, rest.learners))


def test_both_sides_of_a_partition_adopt_their_own_id_and_still_become_one():
    west = Fleet(name="w").watch([lane((1, 8), (10, 8), vessels=40)], range(0, 7200, 120))
    east = Fleet(name="e", seed=1).watch([lane((10, 8), (19, 8))], range(600, 7200, 120))
    for side in west, east:
        adopt(side, 7200)
    (older,), (other,), healed = ids(west.bodies), ids(east.bodies), west.bodies | east.bodies
    (joined,) = fuse(healed).patterns
    assert (joined.id, joined.aliases[0]) == (older, other)
    east.bodies = healed
    adopt(east, 7201)
    assert fuse(healed).resolve(other).id == older


def test_of_two_parts_with_one_id_the_larger_keeps_it():
    fleet = Fleet(10).watch([lane((9, 0.1), (9, 19.9), vessels=200)], range(10))
    (whole,) = ids(fleet.bodies)
    adopt(fleet, 10)
    ends = {key: body for key, body in fleet.bodies.items() if key[-1] in "01789"}
    south, north = sorted(fuse(ends).patterns, key=lambda pattern: pattern.extent[1])
    assert south.id != north.id == whole
    assert fuse(ends).resolve(whole) == north
    assert whole not in south.aliases


def named_in_turn(disorder, *cuts_km):
    """The ids at the two ends of a lane, as it is cut at each place in turn and all adopt."""
    fleet = Fleet(10).watch([lane((9, 0.1), (9, 5.9), vessels=60)], range(2))
    fleet.watch([lane((9, 0.1), (9, 19.9), vessels=200)], range(2, 12))
    census = Decoder().census(fleet.bodies)
    found = pieces.of(census)
    found, y = found._replace(disorder=np.full(len(found.at), disorder)), found.flow.place[1]
    for cut_km in cuts_km:
        named = names.Names(census, found, (y < 1000 * cut_km).astype(int))
        adopted = [named.to_adopt(*each) for each in enumerate(found.adopted.tolist())]
        found = found._replace(adopted=np.array(adopted))
        yield [named.ids[named.labels[end]] for end in (y.argmin(), y.argmax())]


def test_a_harbours_routes_that_merge_and_part_again_both_have_their_ids_back():
    (older, larger), merged, parted = named_in_turn(1, 8, 0, 8)
    assert older != larger
    assert (merged, parted) == ([larger, larger], [older, larger])


def test_tidy_lanes_that_merge_take_the_older_id():
    (older, _), merged = named_in_turn(0, 8, 0)
    assert merged == [older, older]


@pytest.mark.parametrize("text", ["", "aaaaaaaa", "AAAAAAAA", "a" * 16, "é" * 8, "aaaaaaa=", "1"])
def test_other_text_is_no_id(text):
    assert fuse(Fleet(1).watch([EAST], range(5)).bodies).resolve(text) is None


def test_a_pattern_names_its_streams_and_a_discarded_one_counts_in_other():
    fleet = Fleet(1, "a").watch([EAST], range(10))
    bodies = fleet.bodies | Fleet(1, "b", 1).watch([EAST, NORTH], range(10)).bodies
    assert sorted(p.streams for p in fuse(bodies).patterns) == [("a-0", "b-0"), ("b-0",)]
    for period in "present", "all":
        left = model.Fuser().fuse(bodies, {"b-0": 1}).during(period)
        assert left.patterns == fuse(fleet.bodies).during(period).patterns
        assert left.other == fuse(fleet.bodies).other + model.measurements(bodies["b-0"])
        assert not len(left.velocity([7100.0], [3000.0]).point)


def test_craft_adopt_in_turn_every_ten_minutes_and_after_any_long_wait():
    (body,) = Fleet(1).watch([EAST], range(1)).bodies.values()
    times, firsts = START_T + np.arange(1800.0), set()
    for stream in "abcde":
        due = np.flatnonzero([model.adoption_is_due(stream, body, t, t + 1) for t in times])
        assert np.diff(due).tolist() == [names.ADOPT_EVERY_S] * 2
        assert model.adoption_is_due(stream, body, START_T, START_T + 86_400)
        firsts.add(due[0])
    assert len(firsts) == 5
    assert min(firsts) > 100


def test_only_a_small_fleet_adopts_often_while_it_is_young():
    (body,) = Fleet(1).watch([EAST], range(1)).bodies.values()
    times = START_T + np.arange(100.0)
    small, large = (
        sum(model.adoption_is_due("a", body, t, t + 1, streams) for t in times)
        for streams in (12, 300)
    )
    assert (small > 10, large) == (True, 0)


def test_an_id_whose_pattern_is_no_longer_listed_resolves_as_such():
    fleet = Fleet(10).watch([lane((9, 0.1), (9, 19.9), vessels=40)], range(10))
    (name,) = ids(fleet.bodies)
    adopt(fleet, 10)
    having = {key: its for key, its in fleet.bodies.items() if len(model.components(its)) > 2}
    scraps = [fuse({key: body}) for key, body in having.items()]
    scraps = [each for each in scraps if not each.patterns]
    assert scraps
    for each in scraps:
        found = each.resolve(name)
        assert (found.id, found.state) == (name, "unlisted")
        assert 0 < found.measurements <= each.other


@pytest.mark.long
@pytest.mark.parametrize("seed", range(3))
def test_every_id_that_an_estuary_has_listed_resolves_at_every_later_hour(seed):
    rows, fleet, listed = Estuary(seed).reports(2), Fleet(), set()
    sector, hour = rows.x // 12_000 + 4 * (rows.y // 12_000), rows.t // 3600
    fleet_map = fuse({})
    for now in np.unique(hour):
        for craft in np.unique(sector[hour == now]):
            own, stream = rows[(hour == now) & (sector == craft)], f"craft-{craft}"
            learner = fleet.learners.setdefault(stream, model.Learner())
            hint = model.Hint(model.fleet_stamp(fleet.bodies.values()))
            learner.absorb(b"", model.Hint(adopted=fleet_map.adoptions(stream)))
            for first in range(0, len(own), 200):
                fleet.bodies[stream] = learner.fold(own[first : first + 200], hint)
        fleet_map = fuse(fleet.bodies)
        listed |= set(fleet_map.ids)
        assert all(map(fleet_map.resolve, listed))
    assert len(listed) > 5


@pytest.mark.parametrize("named", [{"vessels": 8}, {"vessels": 2, "adopted": 7}])
def test_scraps_that_a_piece_takes_in_never_cost_it_the_stamp_of_a_pattern(named):
    piece, listed = Component(vessels=64, tag=stamps.at(START_T)), []
    for number in range(1, 101):
        stamp = stamps.at(START_T + number)
        piece.inherit(Component(tag=stamp, **({"vessels": 2} if number % 20 != 10 else named)))
        listed += [stamp] * (number % 20 == 10)
    assert stamps.split(piece.tag)[0] == stamps.at(START_T)
    assert set(listed) <= set(stamps.split(piece.tag))


def test_a_piece_keeps_the_six_oldest_stamps_of_the_listed_patterns_that_it_takes_in():
    given = [stamps.at(START_T + k) for k in range(64)]
    assert stamps.split(stamps.inherit(*((stamp, True) for stamp in given[::-1]))) == given[:6]

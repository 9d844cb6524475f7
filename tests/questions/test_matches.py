from dataclasses import replace

import numpy as np
import pytest
from ordered_traffic import BEND, EAST, WEST, reports
from passages import Fleet, batch_of, cut, in_order, lane

from wakemap import model, questions
from wakemap.lab.accuracy import holdout, oddness
from wakemap.lab.worlds.estuary import START_T, Estuary
from wakemap.tracks import Tracks


def match(fleet_map, *tracks):
    passes = questions.Passes(fleet_map.cells)
    return questions.match(fleet_map, passes, [0] * len(tracks), np.vstack(tracks))


def test_an_ordinary_vessel_is_on_its_lanes_pattern_and_not_odd(lanes):
    for arc in EAST, WEST, BEND:
        (found,) = match(lanes, reports(arc, 500, pace=1.05, aside_m=60))
        assert found.patterns[0].weight > 0.9
        speed_m_s = lanes.resolve(found.patterns[0].pattern).speed_m_s
        assert speed_m_s == pytest.approx(arc.speed_m_s, abs=0.3)
        assert (found.rarity, found.reason, found.text) == (1, None, None)


@pytest.mark.parametrize(
    ("reason", "fault"),
    [
        ("wrong_way", {"pace": -1}),
        ("too_fast", {"pace": 2}),
        ("stopped", {"pace": 0}),
        ("off_lane", {"aside_m": -1200}),
    ],
)
def test_a_fault_in_a_tidy_lane_is_rare_and_has_its_reason(lanes, reason, fault):
    odd = reports(EAST, 0, **fault)
    found, _ = match(lanes, odd, reports(EAST, 100))
    assert found.rarity < 0.01 and found.reason == reason and ": 0 of " in found.text
    assert [found] == match(lanes, odd)


def test_three_reports_or_one_wild_one_raise_no_alarm(lanes):
    short, wild = reports(EAST, 0, pace=-1)[:, [2, 2, 2, 3, 4]], reports(EAST, 0)
    wild[0, -1, 3:] = -40, 30
    assert [each.reason for each in match(lanes, short, wild)] == [None, None]


def test_nothing_is_odd_where_the_map_knows_nothing(lanes, empty):
    for found in *match(empty, reports(EAST, 0)), *match(lanes, reports(EAST, 0, 3, -30_000)):
        assert [(each.pattern, each.weight) for each in found.patterns] == [(None, 1)]
        assert found.rarity == 1


@pytest.mark.parametrize("along_m", [-3000, -1000, 3000])
def test_a_vessel_is_too_fast_though_it_was_not_yet_on_the_lane_a_minute_ago(lanes, along_m):
    (found,) = match(lanes, reports(EAST, along_m, pace=51 / EAST.speed_m_s))
    assert found.rarity < 0.01 and found.reason == "too_fast"


@pytest.mark.parametrize(("both_ways", "found"), [(False, 1), (True, 0)])
def test_a_vessel_that_sails_backwards_is_odd_unless_others_sail_its_water_that_way(
    both_ways, found
):
    """Its reports are then those of an ordinary vessel, so nothing can tell the two apart."""
    rng = np.random.default_rng(0)
    east, west = (in_order(lane(rng, 9000 + 9000j, v, (0, 4), 60, length_m=6000)) for v in (6, -6))
    ever = Fleet().fold("craft", *cut(in_order(east, *[west] * both_ways))).map("all")
    backwards = oddness.planted(Tracks(batch_of(east)), 100)[0]
    matches = questions.match(ever, questions.Passes(ever.cells), range(100), backwards)
    assert np.mean([each.rarity < oddness.ALARM for each in matches]) == pytest.approx(
        found, abs=0.05
    )


def test_a_vessel_that_heads_away_from_a_busy_lane_is_off_it_too(lanes):
    northwards = replace(EAST, middle=EAST.middle - 1000j, course=np.pi / 2)
    (found,) = match(lanes, reports(northwards, 0, pace=-0.6))
    assert found.rarity < 0.01 and found.reason == "off_lane"


@pytest.mark.long
def test_most_vessels_that_stray_or_drift_in_a_harbour_are_odd_and_few_ordinary_ones():
    """The best test finds a quarter of those that speed: see `benchmarks/odd_vessels.py`."""
    rows, fine = Estuary(0).reports(5), {}
    taught = rows.t < START_T + 4 * 86_400
    for craft, batches in enumerate(holdout.share_out(rows[taught], 3)):
        *_, fine[str(craft)] = map(model.Learner().fold, batches)
    ever, later = model.Fuser().fuse(fine).during("all"), Tracks(rows[~taught])

    def alarms(runs):
        found = questions.match(ever, questions.Passes(ever.cells), range(len(runs)), runs)
        return [each.rarity < oddness.ALARM for each in found]

    at, starts = oddness.voyages(later)
    assert np.logical_or.reduceat(alarms(later.up_to(at)), starts).mean() < 0.02
    speeding, straying, drifting = (np.mean(alarms(runs)) for runs in oddness.planted(later)[1:])
    assert speeding > 0.1 and straying > 0.5 and drifting > 0.5


@pytest.mark.long
def test_so_are_most_that_drift_after_one_day():
    rows, fine = Estuary(0).reports(2), {}
    taught = rows.t < START_T + 86_400
    for craft, batches in enumerate(holdout.share_out(rows[taught], 3)):
        *_, fine[str(craft)] = map(model.Learner().fold, batches)
    ever = model.Fuser().fuse(fine).during("all")
    *_, drifting = oddness.planted(Tracks(rows[~taught]), 100)
    found = questions.match(ever, questions.Passes(ever.cells), range(100), drifting)
    assert np.mean([each.rarity < oddness.ALARM for each in found]) > 0.5

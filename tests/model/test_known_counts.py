"""Counts and scores that still miss their aims. See journal/counts-that-stay-wrong.md."""

from itertools import islice
from random import Random

import numpy as np
import pytest
from feeder.receivers import Receivers, lanes, run
from feeder.test_ownership import vessels_of
from model.test_repeats import sensed
from open_bugs import known, require
from passages import Fleet, batch_of, cut
from regular_traffic import at, departures, disc, ends, gate, observe, reports, route, seen, vessels

from wakemap import model, questions
from wakemap.area import Area
from wakemap.lab.accuracy import oddness
from wakemap.lab.accuracy.answers import from_map
from wakemap.lab.accuracy.holdout import share_out
from wakemap.lab.accuracy.scoring import Exam
from wakemap.lab.accuracy.timetables import MIDDLE, MONDAY_T
from wakemap.lab.accuracy.trial import run_offline
from wakemap.lab.worlds import make_world
from wakemap.lab.worlds.estuary import Estuary
from wakemap.node.writing.budget import Budget
from wakemap.tracks import Tracks


@known("all callers of a craft that say nothing are one source")
def test_two_sensors_of_one_craft_that_state_no_watch_count_each_vessel_once():
    pairs = zip(*(cut(sensed((0, 0.5), seed=seed), 60) for seed in (0, 1)), strict=True)
    found = vessels(Fleet().fold("craft", *(rows for pair in pairs for rows in pair)).map("all"))
    require(9 < found < 22)
    assert found < 11


@known("callers that name no source share their tracks, but not their watch")
def test_a_sensor_without_a_watch_counts_beside_an_unnamed_one_with_the_same_ids():
    rows, fleet = sensed((0, 0.25)), Fleet()
    for t in ends(0, 0.25, 60):
        own = seen(rows, t, 60, None)
        fleet.watch("craft", own, t, 60, disc()).fold("craft", own)
    require(4 < (found := vessels(fleet.map("all"))) < 11)
    assert found > 9


@known("sectors that overlap a little along a lane pass for overlapping across it")
def test_a_lane_along_the_border_of_two_sectors_without_a_watch_counts_once():
    rows, fleet = sensed((0, 2), an_hour=60), Fleet()
    for side in 1, -1:
        fleet.fold(str(side), *cut(rows[side * (rows[:, 2] - MIDDLE.imag) < 20], 120))
    require(12 < (found := vessels(fleet.map("all"))) < 32)
    assert found == pytest.approx(20, rel=0.1)


@pytest.mark.long
@known("a cell's moments do not say where in it the vessels were")
def test_a_patrols_density_errs_at_most_half_again_as_much_as_a_central_counters():
    world = make_world("overlap", 117101, Area(width_m=5600, height_m=5600), 6, scan_s=10)
    counts = run_offline(world, [4500]).scores[0].counts
    require(counts.error < 3 * counts.central_error)
    assert counts.error < 1.5 * counts.central_error


@known("a sensor that fails with few vessels in sight seems to have seen them leave")
def test_the_failure_of_a_sensor_that_states_no_watch_does_not_thin_its_traffic():
    hours = (0, 2), (6, 8)
    fleet = Fleet().fold("craft", *(b for own in hours for b in cut(sensed(own, an_hour=4), 300)))
    share = vessels(fleet.map("all")) / (4 / 3)
    require(0.4 < share < 1.1)
    assert share > 0.9


@known("velocities that are taken from sparse positions cut the corners")
def test_a_gate_counts_vessels_whose_velocities_come_from_sparse_positions():
    turn, t = np.arange(8)[:, None] * np.pi / 4, np.arange(0, 4 * 3600, 171.0)
    z = MIDDLE + 600 * np.exp(1j * (turn + t * 5 / 600))
    v, z = np.diff(z) / 171, z[:, 1:]
    columns = np.broadcast_arrays(MONDAY_T + t[1:], z.real, z.imag, v.real, v.imag, 10 * turn)
    found = gate(Fleet().fold("craft", *np.transpose(columns)).map("all"), MIDDLE - 600j)
    share = found["rightward"] / (8 * 3600 * 5 / (2 * np.pi * 600))
    require(0.4 < share < 1.1)
    assert share > 0.97


@pytest.mark.long
@known("a receiver takes all water within its reach for heard")
def test_receivers_that_roam_count_all_of_a_busy_traffic():
    rows = lanes(41, 300, an_hour=(60, 90, 120), every_s=5)
    sent = run(rows, Receivers(41, 24, motion="roam", ranges=(0.3, 0.6)), step_s=5)
    require(0.88 < (share := vessels_of(sent) / (len(rows) * 5 / 300)) < 1.05)
    assert share > 0.98


@pytest.mark.long
@known("the budget of detail holds cells back")
def test_a_new_fleet_on_a_narrow_radio_learns_as_fast_as_on_a_wide_one():
    world, seconds = make_world("fields12", 0, Area(width_m=6000, height_m=6000), 6), 300
    learners, fine, coarse = [model.Learner() for _ in range(6)], {}, {}
    budgets = [Budget(1.5, 0, Random(k)) for k in range(6)]
    for now, scans in enumerate(islice(world.traffic(range(6), MONDAY_T), seconds)):
        for k, batch, _ in scans:
            fine[str(k)] = body = learners[k].fold(batch)
            coarse[str(k)] = budgets[k].publish(coarse.get(str(k), b""), body, now)
    narrow, wide = (
        Exam(world, seconds).score(from_map(model.Fuser().fuse(own))).rmse_m_s
        for own in (coarse, fine)
    )
    require(narrow < 4 * wide)
    assert narrow < 1.1 * wide


@pytest.mark.long
@known("a mover that says nothing is taken to have watched a disc around its rows")
def test_patrols_density_is_as_good_if_half_of_them_state_no_watch():
    errors = [
        run_offline(
            make_world("patrol", 0, Area(width_m=5600, height_m=5600), 6, scan_s=10, silent=share),
            [3000],
        )
        .scores[0]
        .counts.error
        for share in (0, 0.5)
    ]
    require(errors[1] < 3 * errors[0])
    assert errors[1] < 1.1 * errors[0]


@known("a timetable moves only once two whole days show it")
def test_a_timetable_is_right_on_the_day_after_the_clocks_change():
    left_t = departures([24 * day + 8 - (day == 62) for day in range(57, 63)], 20)
    fleet = observe(
        Fleet(),
        "craft",
        reports(route(left_t, length_m=2000), every_s=60),
        (24 * 57, 24 * 63),
        3600,
    )
    found = gate(at(fleet, 24 * 63 + 7.5))
    require(found["margins"].rightward[1] > 20)
    assert found["rightward"] == pytest.approx(20, rel=0.25)


@known("an hour is one figure, and is blended with those beside it")
def test_at_finds_a_rush_of_half_an_hour():
    left_t = departures([24 * day + 8 for day in range(3)], 60).reshape(3, -1)[:, :30].ravel()
    fleet = observe(Fleet(), "craft", reports(route(left_t, length_m=2000)), (0, 72), 3600)
    require(20 < (found := gate(at(fleet, 80.3))["rightward"]) < 75)
    assert found > 45


def estuary(rows, swapped=False):
    fine = {}
    for craft, batches in enumerate(share_out(rows, 3)):
        if swapped:
            batches[2:4] = batches[3:1:-1]
        *_, fine[str(craft)] = map(model.Learner().fold, batches)
    return model.Fuser().fuse(fine).during("all")


@pytest.mark.long
@known("seating is greedy, so any change moves a near tie")
def test_the_same_rows_give_as_many_patterns_if_two_batches_change_places():
    days = [Estuary(seed).reports(1) for seed in range(2)]
    counts = np.array([[len(estuary(rows, own).patterns) for own in (0, 1)] for rows in days])
    require((counts.max(axis=1) < 2 * counts.min(axis=1)).all())
    assert not np.diff(counts).any()


@pytest.mark.long
@known("a harbour's water carries traffic both ways")
def test_match_finds_vessels_that_sail_backwards_in_a_harbour():
    ever = estuary(rows := Estuary(0).reports(1))
    backwards = oddness.planted(Tracks(rows), 100)[0]
    found = questions.match(ever, questions.Passes(ever.cells), range(100), backwards)
    require(len(found) == 100 and ever.patterns)
    assert np.mean([each.rarity < oddness.ALARM for each in found]) > 0.5


def test_a_lane_keeps_its_vessels_where_two_radar_logs_adjoin():
    rows, fleet = batch_of(sensed((0, 1))), Fleet()
    for side in 1, -1:
        for batch in share_out(rows[side * (rows.x - MIDDLE.real) > 0], 1)[0]:
            fleet.add(str(side), batch)
    assert 24 < gate(fleet.map("all"))["rightward"] < 36


@pytest.mark.long
@known("the harbour's trend multiplies a long run that is itself only the present")
def test_a_rush_hour_far_away_leaves_a_young_lane_as_it_was_seen():
    far, near = MIDDLE - 12_000, MIDDLE + 12_000

    def found(last_hour):
        left_t = np.r_[departures(range(-1, 3)), departures([3], last_hour)]
        fleet = observe(Fleet(), "far", reports(route(left_t, far)), (0, 4), 30, disc(far))
        rows = reports(route(departures(range(3, 5)), near), every_s=5)
        cells = observe(fleet, "near", rows, (4 - 1 / 24, 4), 5, disc(near)).map().cells
        return cells.vessels[cells.mean[:, 0] > MIDDLE.real].sum()

    beside_a_rush = found(90)
    require(found(30) == pytest.approx(10, rel=0.1) and beside_a_rush < 14)
    assert beside_a_rush < 11

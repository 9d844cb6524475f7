"""Bodies as 0.6.0 stored them: a lane through an outage and a relief, and one that closed.

Later tests have one of 0.7.0: two days of a lane with four vessels from 07:00 to 19:00.
The last have one of 0.8.0.
"""

import json
from base64 import b64decode
from hashlib import sha256
from pathlib import Path

import numpy as np
import pytest
from passages import HOUR_S, START_T, Fleet, cut, in_order, lane
from regular_traffic import at, departures, is_useful, observe, reports, route, vessels

from wakemap import model

STORED = json.loads(Path(__file__).with_name("bodies-0.6.0.json").read_text())


@pytest.fixture
def fleet():
    fleet = Fleet()
    for stream, (whole, finer) in STORED["bodies"].items():
        fleet.coarse[stream] = model.patch(b"", b64decode(whole))
        fleet.fine[stream] = model.patch(fleet.coarse[stream], b64decode(finer))
    return fleet


def test_they_are_stored_again_as_the_same_bytes(fleet):
    for stream, stored in STORED["bodies"].items():
        coarse, fine = fleet.coarse[stream], fleet.fine[stream]
        assert [model.diff(b"", coarse), model.diff(coarse, fine)] == list(map(b64decode, stored))


@pytest.mark.parametrize("resumed", [False, True])
@pytest.mark.parametrize(("period", "share"), [("all", 0.05), ("present", 0.1)])
def test_their_patterns_keep_ids_states_counts_dates_and_vessels(fleet, period, share, resumed):
    if resumed:
        fleet.fine = {key: model.Learner().absorb(fine) for key, fine in fleet.fine.items()}
    found = [
        [p.id, p.state, p.measurements, p.vessels, p.first_seen, p.last_seen]
        for p in fleet.map(period).patterns
    ]
    for own, old in zip(found, STORED["patterns"][period], strict=True):
        assert own[:3] + own[4:] == [*old[:3], old[4], pytest.approx(old[5], abs=10)]
        low, high, _ = fleet.map(period).margin(own[0])
        assert low < old[3] < high
        # Nothing shows that the relief watched the lane that had closed, as 0.6.0 took it to.
        assert own[1] == "dormant" or own[3] == pytest.approx(old[3], rel=share)


def test_the_rounding_of_their_pulses_adds_nothing_to_cells_that_are_up_to_date(fleet):
    found = [each.vessels for each in fleet.map("all").patterns if each.state == "active"]
    (old,) = (old[3] for old in STORED["patterns"]["all"] if old[1] == "active")
    assert found == pytest.approx([old], rel=0.012)


def test_a_stream_goes_on_from_one_and_any_version_leads_to_any_other(fleet):
    old, before = fleet.coarse["relief"], fleet.map().patterns
    fleet.learners["relief"] = model.Learner.resume(fleet.fine["relief"])
    rows = in_order(lane(np.random.default_rng(1), 8000 + 10_000j, 6, (5.8, 7), 30, an_hour=90))
    fleet.fold("relief", *cut(rows[abs(rows[:, 0] - START_T - 6.5 * HOUR_S) < 1800], 120))
    assert [p.id for p in fleet.map(settled=False).patterns] == [p.id for p in before]
    for one, other in (old, new := fleet.coarse["relief"]), (new, old):
        assert model.patch(one, model.diff(one, other)) == other
    assert model.measurements(model.only_counted(old, 7)) == model.measurements(old) + 7


def moved():
    """A file of two hours, with a lane and a vessel that is moored far from it. Six weeks later,
    a quarter of an hour of a lane in other water. Returns the body, and 0.6.0's vessels by id."""
    stored = json.loads(Path(__file__).with_name("moved-0.6.0.json").read_text())
    return model.patch(b"", b64decode(stored["fine"])), stored["vessels"]


@pytest.mark.parametrize("resumed", [False, True])
@pytest.mark.parametrize(("period", "share"), [("all", 0.05), ("present", 0.15)])
def test_the_hours_of_one_water_thin_no_lane_in_another(period, share, resumed):
    fleet, (fine, old) = Fleet(), moved()
    fleet.fine["craft"] = model.Learner().absorb(fine) if resumed else fine
    assert {p.id: p.vessels for p in fleet.map(period).patterns} == pytest.approx(old, rel=share)


@pytest.mark.parametrize("resumed", [False, True])
def test_a_file_s_rows_far_from_its_lanes_are_still_known_as_counted(resumed):
    fine = model.Learner().absorb(moved()[0]) if resumed else moved()[0]
    found = model.filed_in(fine, *np.array([[START_T + 1800.0], [34_000], [6000]]))
    assert [rows for _, rows in found] == [[0]]


@pytest.mark.parametrize("period", ["all", "present"])
def test_margins_hold_in_a_stream_to_whose_two_waters_0_7_0_gave_one_box(period):
    stored, fleet = json.loads(Path(__file__).with_name("moved-0.6.0.json").read_text()), Fleet()
    fleet.fine["craft"] = model.patch(b"", b64decode(stored["after 0.7.0"]))
    for name, true in stored["vessels"].items():
        margin = fleet.map(period).margin(name)
        assert is_useful(margin, true, most=4) and margin.cause in ("guessed_watch", "changing")


@pytest.mark.parametrize("period", ["all", "present"])
def test_so_they_do_where_0_6_0_watched_a_second_water_a_minute_at_a_time(period):
    """Two lanes of ten vessels, 10 km apart. One was watched for 400 s. Ten minutes later the
    other was for 200 s, and after ten more for twelve single minutes, 400 s apart."""
    stored, fleet = json.loads(Path(__file__).with_name("moved-0.6.0.json").read_text()), Fleet()
    fleet.fine["craft"] = model.patch(b"", b64decode(stored["glimpsed"]))
    margins = [fleet.map(period).margin(each.id) for each in fleet.map(period).patterns]
    assert [is_useful(its, 10, most=6) and bool(its.cause) for its in margins] == [True, True]


def test_a_body_without_timetables_keeps_its_bytes_and_its_hours_and_a_stream_goes_on_from_it():
    stored, fleet = json.loads(Path(__file__).with_name("bodies-0.7.0.json").read_text()), Fleet()
    whole, finer = map(b64decode, stored["bodies"]["craft"])
    old = fleet.coarse["craft"] = model.patch(b"", whole)
    fine = fleet.fine["craft"] = model.patch(old, finer)
    assert (model.diff(b"", old), model.diff(old, fine)) == (whole, finer)
    (found,), ((name, count, usual),) = fleet.map("all").patterns, stored["patterns"]
    assert (found.id, found.measurements, found.vessels) == (
        name,
        count,
        pytest.approx(usual, 0.01),
    )
    assert [vessels(at(fleet, hour)) for hour in (2, 12)] == pytest.approx([0, 4], abs=0.4)

    fleet.learners["craft"] = model.Learner.resume(fine)
    observe(
        fleet, "craft", reports(route(departures(range(55, 67), 12)), every_s=60), (48, 72), 1800
    )
    assert [vessels(at(fleet, hour, False)) for hour in (2, 12)] == pytest.approx([0, 4], abs=0.7)
    for one, other in (old, new := fleet.coarse["craft"]), (new, old), (b"", new):
        assert model.patch(one, model.diff(one, other)) == other


@pytest.mark.parametrize("batches", [1, 4])
def test_the_first_step_after_an_upgrade_is_short(batches):
    stored = json.loads(Path(__file__).with_name("bodies-0.7.0.json").read_text())
    old = model.patch(b"", b64decode(stored["bodies"]["craft"][0]))
    step = model.diff(old, new := model.only_counted(old, 150), batches)
    assert model.patch(old, step, batches) == new
    assert len(step) < 24


def patrol_of_0_8_0():
    """A day-old patrol's body without its cells, the same ten minutes later, and what was kept."""
    stored = json.loads(Path(__file__).with_name("bodies-0.8.0.json").read_text())
    old = model.patch(b"", b64decode(stored["whole"]))
    return old, model.patch(old, b64decode(stored["leap"])), stored


def test_a_body_with_timetables_keeps_its_bytes_and_a_stream_goes_on_from_it():
    old, later, stored = patrol_of_0_8_0()
    assert sha256(later).hexdigest() == stored["sha256"]
    assert model.diff(old, later) == b64decode(stored["leap"])
    new = model.only_counted(later, 150)
    for one, other in (old, new), (new, old), (b"", new):
        assert model.patch(one, model.diff(one, other)) == other
    assert len(model.diff(later, new)) < 24


def test_ten_minutes_of_a_patrol_s_timetables_take_fewer_bytes_than_they_did():
    *both, stored = patrol_of_0_8_0()
    old, later = (model.only_counted(body, 0) for body in both)
    assert model.patch(old, leap := model.diff(old, later)) == later
    assert len(leap) < 0.85 * len(b64decode(stored["leap"]))

"""Watched time counts once for each source and water, however it is stated."""

import tracemalloc

import numpy as np
import pytest
from passages import Fleet
from regular_traffic import (
    at,
    box,
    departures,
    disc,
    ends,
    gate,
    observe,
    reports,
    route,
    seen,
    vessels,
    watched_s,
)

from wakemap import model
from wakemap.batch import Batch, Polygon, Squares, Watch
from wakemap.lab.accuracy.timetables import DAY_S, HOUR_S, MIDDLE, MONDAY_T

NONE = np.zeros((0, 6))
SQUARES = Squares((18, 19, 20), (19, 19, 19))


def test_a_watch_that_is_stated_again_from_another_fix_counts_once():
    fleet = Fleet()
    for t in ends(0, 1, 300):
        for off in 0, 3, 2j, -1:
            fleet.watch("craft", NONE, t, 300, disc(MIDDLE + off))
    assert watched_s(fleet.map()) == pytest.approx(HOUR_S, rel=0.02)


def test_a_source_may_watch_two_waters_at_once():
    places, fleet = [MIDDLE, MIDDLE + 3000j], Fleet()
    rows = reports(*(route(departures(range(-1, 1)), place) for place in places), every_s=10)
    for t in ends(0, 1, 50):
        for water in (box(place, 3200 + 1000j) for place in places):
            fleet.watch("craft", seen(rows, t, 50, water), t, 50, water)
    found = [gate(fleet.map("all"), place)["rightward"] for place in places]
    assert found == pytest.approx([30, 30], rel=0.1)


def test_squares_are_watched_for_as_long_in_any_order_and_no_longer_for_a_repeat():
    fleet, times = Fleet(), np.random.default_rng(0).permutation(ends(0, 24, 1800)).tolist()
    for resumes in False, True, False:
        for t in times:
            fleet.watch("craft", NONE, t, 1800, SQUARES, ais=True)
        assert watched_s(fleet.map()) == pytest.approx(DAY_S, rel=0.02)
        hourly_s = [watched_s(at(fleet, hour)) for hour in range(24)]
        assert np.std(hourly_s) < HOUR_S / 6
        if resumes:
            fleet.learners["craft"] = model.Learner.resume(fleet.fine["craft"])


def test_a_range_that_was_cut_is_not_cut_again_after_a_lost_disk():
    rows = reports(route(departures(range(-1, 1), 180), length_m=2000), every_s=2)
    fleet = observe(Fleet(), "craft", rows, (0, 0.4), 10, water := disc(MIDDLE, 1500))
    assert watched_s(fleet.map(), MIDDLE + 1400) == 0
    fleet.learners["craft"] = model.Learner.resume(fleet.fine["craft"])
    observe(fleet, "craft", rows, (0.4, 0.45), 10, water)
    assert watched_s(fleet.map(), MIDDLE + 850) == pytest.approx(0.45 * HOUR_S, rel=0.02)
    assert vessels(fleet.map("all")) == pytest.approx(20, rel=0.1)


@pytest.mark.parametrize("outlines", [False, True])
def test_a_craft_keeps_the_waters_of_many_cameras_apart(outlines):
    fleet, places = Fleet(), [2000 * complex(*divmod(k, 12)) + 2000 + 2000j for k in range(140)]
    for t in ends(0, 0.05, 90):
        for k, place in enumerate(places):
            water = box(place, 900 + 5j * (k + 20)) if outlines else disc(place, 800)
            fleet.watch("craft", NONE, t, 90, water, source=f"camera {k}")
    assert model.patch(b"", model.diff(b"", fleet.fine["craft"])) == fleet.fine["craft"]
    assert fleet.map().watched(np.real(places), np.imag(places))[0] == pytest.approx(180, rel=0.02)


@pytest.mark.parametrize("ends_with_its_newest_row", [False, True])
def test_one_row_that_is_dated_ahead_does_not_move_the_present(ends_with_its_newest_row):
    rows = reports(route(departures(range(-1, 1))))
    fleet, t = observe(Fleet(), "craft", rows, (0, 0.5)), MONDAY_T + 2100
    spoilt = seen(rows, t, 300, disc())
    spoilt[0, 0] += DAY_S
    fleet.watch("craft", spoilt, spoilt[0, 0] if ends_with_its_newest_row else t, 300, disc())
    observe(fleet, "craft", rows, (2100 / HOUR_S, 4))
    assert [each.state for each in fleet.map("all").patterns] == ["dormant"]
    assert model.progress(fleet.fine.values())[0] == MONDAY_T + 4 * HOUR_S


def test_many_points_under_many_outlines_take_little_memory():
    fleet, rng = Fleet(), np.random.default_rng(0)
    for t in ends(0, 0.04, 5):
        corners = MIDDLE + 11_000 * rng.uniform(0.7, 1, 32) * np.exp(
            2j * np.pi * np.arange(32) / 32
        )
        fleet.watch("craft", NONE, t, 5, Polygon(tuple(corners.real), tuple(corners.imag)))
    fleet_map, (x, y) = fleet.map(), rng.uniform(17_000, 23_000, (2, 10_000))
    tracemalloc.start()
    try:
        found_s, peak = fleet_map.watched(x, y)[0], tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak < 60e6
    assert found_s == pytest.approx(145, rel=0.02)


@pytest.mark.long
def test_a_whole_harbour_of_squares_keeps_its_water_through_many_breaks():
    fleet, (column, row) = Fleet(), np.indices((40, 40)).reshape(2, -1)
    for t in ends(0, 6, HOUR_S):
        fleet.watch("craft", NONE, t, 300, Squares(tuple(column), tuple(row)), ais=True)
    found_s = fleet.map().watched(1024 * (column + 0.5), 1024 * (row + 0.5))[0]
    assert found_s == pytest.approx(1800, rel=0.02)
    assert watched_s(fleet.map(), -1000 + 20_000j) == 0


def test_a_second_file_of_the_same_hours_may_go_to_another_craft():
    rows = reports(route(departures([8, 9, 32, 33, 56, 57])), every_s=60)
    fleet = observe(Fleet(), "first", NONE, (0, 62), 3600, source="file")
    for elsewhere in MIDDLE / 2, MIDDLE / 4:
        observe(fleet, "second", NONE, (0, 62), 3600, disc(elsewhere), source="file")
    for t in ends(0, 62, 3600):
        fleet.watch("second", seen(rows, t, 3600, disc()), t, 0, disc(), source="file")
    assert [each.state for each in fleet.map("all").patterns] == ["active"]


def test_its_lane_may_lie_in_the_crack_between_the_waters_of_two_others():
    rows, fleet = reports(route(departures(range(-1, 1)))), Fleet()
    for side in 1, -1:
        observe(
            fleet,
            str(side),
            NONE,
            (0, 1),
            HOUR_S,
            box(MIDDLE + 1030j * side, 4000 + 1000j),
            source="file",
        )
    fleet.watch(
        "added", seen(rows, t := MONDAY_T + HOUR_S, HOUR_S, disc()), t, 0, disc(), source="file"
    )
    assert vessels(fleet.map("all")) == pytest.approx(10, rel=0.1)


def test_squares_that_two_sets_share_count_once_also_after_an_outage():
    fleet = Fleet()
    for t in ends(0, 0.5, 300) + ends(3, 4, 300):
        for water in SQUARES, Squares((19, 21), (19, 19)):
            fleet.watch("craft", NONE, t, 300, water, ais=True)
        fleet.learners["craft"] = model.Learner.restore(fleet.learners["craft"].state())
    found_s = [watched_s(fleet.map(), MIDDLE + by_m) for by_m in (0, 2048)]
    assert found_s == pytest.approx([5400, 5400], rel=0.02)


@pytest.mark.long
def test_the_squares_of_many_sources_fit_a_body():
    learner, (column, row) = model.Learner(), np.indices((60, 63)).reshape(2, -1).tolist()
    for k, water in enumerate([Squares(tuple(column), tuple(row)), *[disc()] * 330]):
        body = learner.fold(Batch.empty(Watch(MONDAY_T + k, 1, water, f"source {k}")))
    assert model.patch(b"", model.diff(b"", body)) == body

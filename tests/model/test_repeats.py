"""Sensors that state no watch, or no source, count each vessel once."""

import numpy as np
import pytest
from passages import Fleet, cut, in_order
from regular_traffic import at, departures, disc, ends, gate, holds, reports, route, seen, vessels

from wakemap import model
from wakemap.lab.accuracy.timetables import HOUR_S, MIDDLE, MONDAY_T


def sensed(hours, every_s=20, noise_m=5, an_hour=30, seed=0):
    """One sensor's own rows of the same lane."""
    rows = reports(route(departures(range(-1, 49), an_hour)), every_s=every_s)
    rows = rows[slice(*rows[:, 0].searchsorted(MONDAY_T + HOUR_S * np.array(hours)))]
    rng = np.random.default_rng(seed)
    return rows + rng.normal(
        (0, 0, 0, 0, 0, 7777 * seed), (0, noise_m, noise_m, 0.1, 0.1, 0), rows.shape
    )


@pytest.mark.parametrize(("ids", "noise_m"), [(True, 5), (True, 25), (False, 5)])
def test_sensors_that_see_the_same_vessels_do_not_add_up(ids, noise_m):
    fleet = Fleet()
    for k, every_s in enumerate((10, 15, 20)):
        fleet.fold(str(k), *cut(sensed((0, 0.5), every_s, noise_m, seed=k), 60), ids=ids)
    for its in fleet.map(), fleet.map("all"), fleet.map(settled=False):
        assert vessels(its) == pytest.approx(10, rel=0.12)
    fleet.fine["0"] = model.Learner().absorb(fleet.fine["0"])
    assert vessels(fleet.map("all")) == pytest.approx(10, rel=0.12)


@pytest.mark.parametrize("an_hour", [30, 300])
def test_the_margin_holds_for_two_that_share_them_out_also_beside_a_third_that_sees_all(an_hour):
    rows, fleet = sensed((0, 1), an_hour=an_hour), Fleet()
    for half in 0, 1:
        fleet.fold(str(half), *cut(rows[rows[:, 5] % 2 == half], 60))
    assert holds(fleet.map("all"), an_hour / 3)
    fleet.fold("all", *cut(sensed((0, 1), an_hour=an_hour, seed=1), 60))
    assert holds(fleet.map("all"), an_hour / 3)


@pytest.mark.parametrize("one_in", [2, 5])
def test_the_margin_holds_beside_one_that_sees_few_of_them(one_in):
    rows, fleet = sensed((0, 2), seed=1), Fleet().fold("all", *cut(sensed((0, 2)), 120))
    fleet.fold("few", *cut(rows[rows[:, 5] % one_in == 0], 120))
    assert holds(fleet.map(), 10) and holds(fleet.map("all"), 10)


@pytest.mark.parametrize("rim_m", [700, 1000, 1300])
def test_only_the_water_that_both_see_has_two_watches(rim_m):
    fleet = Fleet()
    for side in 1, -1:
        rows = sensed((0, 2), seed=1 + side)
        fleet.fold(str(side), *cut(rows[side * (rows[:, 1] - MIDDLE.real) < rim_m], 120))
    found = [gate(fleet.map("all"), MIDDLE + east)["rightward"] for east in range(-2000, 2001, 500)]
    assert found == pytest.approx([30] * 9, rel=0.15)


@pytest.mark.long
def test_a_second_sensor_that_comes_late_doubles_neither_the_present_nor_its_hours():
    fleet = Fleet().fold("old", *cut(sensed((0, 48)), 300))
    fleet.fold("new", *cut(sensed((45, 48), seed=1), 300))
    for its in fleet.map(), fleet.map("all"), at(fleet, 46.5), at(fleet, 30):
        assert vessels(its) == pytest.approx(10, rel=0.12)


@pytest.mark.parametrize("states_its_watch", [True, False])
@pytest.mark.parametrize("every_s", [5, 20])
def test_two_unnamed_sensors_that_use_the_same_ids_both_count(states_its_watch, every_s):
    rows, fleet = sensed((0, 0.5), every_s), Fleet()
    for t in ends(0, 0.45, 20):
        for north in 0, 10_000:
            own = seen(rows, t, 20, disc()) + north * np.eye(6)[2]
            if states_its_watch:
                fleet.watch("craft", own, t, 20, disc(MIDDLE + 1j * north))
            else:
                fleet.fold("craft", own)
    found = [gate(fleet.map("all"), MIDDLE + north)["rightward"] for north in (0, 10_000j)]
    assert found == pytest.approx([30, 30], rel=0.12)


def test_one_that_is_switched_off_in_thin_traffic_does_not_seem_to_watch_on():
    fleet = Fleet().fold("on", *cut(sensed((0, 8), an_hour=4), 300))
    fleet.fold("off", *cut(sensed((0, 4), an_hour=4, seed=1), 300))
    assert [vessels(fleet.map()), vessels(fleet.map("all"))] == pytest.approx([4 / 3] * 2, rel=0.15)


def test_the_margin_holds_after_ten_minutes_of_repeats_and_hours_that_were_shared_out():
    rows, fleet = sensed((0, 4), an_hour=90), Fleet()
    for third in range(3):
        own = (rows[:, 5] % 3 == third) | (rows[:, 0] > rows[-1, 0] - 600)
        fleet.fold(str(third), *cut(rows[own], 120))
    assert holds(fleet.map("all"), 30)


def test_a_tug_and_its_barge_that_one_sensor_reports_in_turn_are_two_vessels():
    tugs = sensed((0, 0.2), every_s=10)
    rows = in_order(tugs, np.add(tugs, (5, -35, 0, 0, 0, 100_000)))
    assert vessels(Fleet().fold("craft", *cut(rows, 2)).map("all")) == pytest.approx(20, rel=0.1)


def test_a_lane_that_is_shared_out_has_the_bodies_of_half_as_many_that_are_seen_twice():
    """So no reader can give both their figures, and the margin holds just these two."""
    tugs = sensed((0, 1), an_hour=90)
    barges = sensed((0, 1), an_hour=90, seed=1)  # Or the same tugs, by another sensor.
    both, shared, twice = in_order(tugs, barges), Fleet(), Fleet()
    for craft, own in enumerate((tugs, barges)):
        shared.fold(str(craft), *cut(both[np.isin(both[:, 5], own[:, 5])], 60))
        twice.fold(str(craft), *cut(own, 60))
    assert shared.fine == twice.fine
    low, high, cause = shared.map("all").margin()
    assert 0.7 * 30 < low < 30 and 60 < high < 1.4 * 60 and cause == "guessed_watch"


@pytest.mark.parametrize("ids", [True, False])
@pytest.mark.parametrize(("every_s", "span_s"), [(5, 5), (20, 20), (20, 120)])
def test_the_margin_of_one_sensor_that_says_nothing_is_as_narrow_as_if_it_did(every_s, span_s, ids):
    rows = sensed((0, 0.1), every_s, an_hour=300)
    fleet = Fleet().fold("craft", *cut(rows[rows[:, 1] < MIDDLE.real - 2000], span_s), ids=ids)
    fleet.fine["craft"] = model.Learner.resume(fleet.fine["craft"]).absorb(b"")
    for its in fleet.map("all"), fleet.map("all", settled=False):
        assert its.margin().low > 0.65 * vessels(its)


@pytest.mark.long
@pytest.mark.parametrize("late_s", [0, 7, 90])
@pytest.mark.parametrize(("since_h", "every_s"), [(0, 20), (0, 60), (1.8, 20)])
def test_the_margin_holds_once_a_second_sensor_of_the_craft_sees_one_lane(every_s, since_h, late_s):
    """The first sensor also sees a lane that is five times as busy."""
    busy = sensed((0, 2), an_hour=150, seed=2) + 3000 * np.eye(6)[2]
    first, second = in_order(sensed((0, 2)), busy), sensed((since_h, 2), every_s, seed=1)
    calls = [(own[-1, 0], own) for own in cut(first, 20)]
    calls += [(own[-1, 0] + late_s, own) for own in cut(second, 20)]
    fleet = Fleet().fold("craft", *(own for _, own in sorted(calls, key=lambda call: call[0])))
    for its in fleet.map(), fleet.map("all"):
        low, high = gate(its)["margins"].rightward
        assert low <= 30 <= high


@pytest.mark.parametrize("overtaken", [False, True])
def test_the_margin_holds_if_a_sensor_that_says_nothing_is_slow_and_misses_reports(overtaken):
    rng, rows = np.random.default_rng(0), sensed((0, 6), 180)
    calls = cut(rows[rng.random(len(rows)) < 0.85], 360)
    order = (np.arange(len(calls)) + overtaken * rng.uniform(0, 3, len(calls))).argsort()
    assert holds(Fleet().fold("craft", *(calls[at] for at in order)).map("all"), 10, most=2.7)

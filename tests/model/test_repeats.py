"""Sensors that state no watch, or no source, count each vessel once."""

import numpy as np
import pytest
from passages import START_T, Fleet, cut, in_order, lane
from regular_traffic import at, departures, disc, ends, gate, reports, route, seen, vessels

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
def test_two_that_share_them_out_count_as_one_beside_a_third_that_sees_all(an_hour):
    rows, fleet = sensed((0, 1), an_hour=an_hour), Fleet()
    for half in 0, 1:
        fleet.fold(str(half), *cut(rows[rows[:, 5] % 2 == half], 60))
    assert vessels(fleet.map("all")) == pytest.approx(an_hour / 3, rel=0.1)
    fleet.fold("all", *cut(sensed((0, 1), an_hour=an_hour, seed=1), 60))
    assert vessels(fleet.map("all")) == pytest.approx(an_hour / 3, rel=0.1)


@pytest.mark.parametrize("one_in", [2, 5])
def test_one_that_sees_few_of_them_counts_for_as_much_less(one_in):
    rows, fleet = sensed((0, 2), seed=1), Fleet().fold("all", *cut(sensed((0, 2)), 120))
    fleet.fold("few", *cut(rows[rows[:, 5] % one_in == 0], 120))
    assert [vessels(fleet.map()), vessels(fleet.map("all"))] == pytest.approx([10, 10], rel=0.1)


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


def test_ten_minutes_of_repeats_do_not_halve_the_hours_that_were_shared_out():
    rows, fleet = sensed((0, 4), an_hour=90), Fleet()
    for third in range(3):
        own = (rows[:, 5] % 3 == third) | (rows[:, 0] > rows[-1, 0] - 600)
        fleet.fold(str(third), *cut(rows[own], 120))
    assert vessels(fleet.map("all")) == pytest.approx(30, rel=0.1)


def in_turn(*sensors, ids=(True, True, True)):
    """One craft's, as their rows come."""
    sent = [(rows[-1, 0], k, rows) for k, own in enumerate(sensors) for rows in cut(own, 10)]
    fleet = Fleet()
    for _, k, rows in sorted(sent, key=lambda each: each[:2]):
        fleet.fold("craft", rows, ids=ids[k])
    return fleet


@pytest.mark.parametrize(
    ("paces_s", "numbers", "ids"),
    [
        ((20, 20), 0, (1, 1)),
        ((10, 15, 20), 0, (1, 1, 1)),
        ((7, 20), 7774, (1, 1)),
        ((7, 20), 0, (1, 0)),
    ],
    ids=["in step", "three", "ids that clash", "one without ids"],
)
def test_sensors_of_one_craft_that_state_no_watch_count_each_vessel_once(paces_s, numbers, ids):
    sensors = [
        sensed((0, 0.2), own, seed=k) - k * numbers * np.eye(6)[5] for k, own in enumerate(paces_s)
    ]
    fleet = in_turn(*sensors, ids=ids)
    assert [vessels(fleet.map()), vessels(fleet.map("all"))] == pytest.approx([10, 10], rel=0.12)
    assert model.Learner.restore(state := fleet.learners["craft"].state()).state() == state


@pytest.mark.parametrize("an_hour", [60, 600])
def test_sensors_of_one_craft_that_see_other_vessels_add_up(an_hour):
    rows = sensed((0, 0.15), an_hour=an_hour)
    fleet = in_turn(*(rows[rows[:, 5] % 2 == half] for half in (0, 1)))
    assert vessels(fleet.map("all")) == pytest.approx(an_hour / 3, rel=0.05)


def test_a_tug_and_its_barge_are_two_vessels_to_two_sensors():
    tows = [sensed((0, 0.2), seed=k) for k in (0, 1)]
    tows = [in_order(own, np.add(own, (0, 60, 0, 0, 0, 100_000))) for own in tows]
    assert vessels(in_turn(*tows).map("all")) == pytest.approx(20, rel=0.1)


@pytest.mark.parametrize("breadth", [0.02, 1])
def test_neighbours_that_one_sensor_reports_in_turn_are_no_twins(breadth):
    rows = in_order(lane(np.random.default_rng(0), MIDDLE, 6, (-0.2, 0.1), 10, an_hour=400))
    rows = rows[(rows[:, 0] >= START_T) & (rows[:, 0] < START_T + 300)]
    rows[:, 2] += (breadth - 1) * (rows[:, 2] - MIDDLE.imag)
    found = vessels(Fleet().fold("craft", *cut(rows, 2)).map("all"))
    assert found == pytest.approx(len(rows) / 30, rel=0.03)


def test_a_sensor_without_a_watch_counts_beside_an_unnamed_one_with_the_same_ids():
    rows, fleet = sensed((0, 0.25)), Fleet()
    for t in ends(0, 0.25, 60):
        own = seen(rows, t, 60, None)
        fleet.watch("craft", own, t, 60, disc()).fold("craft", own)
    assert vessels(fleet.map("all")) == pytest.approx(10, rel=0.1)

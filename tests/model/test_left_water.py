"""Water that a sensor has left is no longer watched, even if the sensor has not gone far."""

import numpy as np
import pytest
import shapely
from passages import Fleet
from regular_traffic import box, departures, disc, ends, gate, reports, route, seen, vessels

from wakemap import questions
from wakemap.lab.accuracy.timetables import HOUR_S, MIDDLE, MONDAY_T
from wakemap.model.learn import mixture, tracks

WATERS = {
    "moves": lambda h: disc(MIDDLE - 3000j - 1800j * (h > 2)),
    "sails off": lambda h: disc(MIDDLE - 3000j - 1800j * np.clip(6 * (h - 2), 0, 1) + h % 0.1),
    "shrinks": lambda h: disc(MIDDLE - 10_700j, 12_000 - 1800 * (h > 2)),
}


@pytest.mark.parametrize("how", WATERS)
def test_a_lane_that_is_now_just_out_of_sight_keeps_its_traffic(how):
    rows, fleet = reports(route(departures(range(-1, 5), 60), length_m=2000)), Fleet()
    for t in ends(0, 5, 90):
        water = WATERS[how]((t - MONDAY_T) / HOUR_S)
        fleet.watch("craft", seen(rows, t, 90, water), t, 90, water)
    (last_t,) = fleet.map().watched([MIDDLE.real], [MIDDLE.imag])[1]
    assert (last_t - MONDAY_T) / HOUR_S == pytest.approx(2, abs=0.3)
    assert [each.state for each in fleet.map("all").patterns] == ["active"]
    found = [gate(fleet.map(period))["rightward"] for period in ("all", "present")]
    assert found == pytest.approx([60, 60], rel=0.15)


def test_a_row_just_outside_a_long_watch_does_not_belong_to_a_glimpse_of_wider_water():
    rows = reports(route(departures(range(4), 6), MIDDLE + 2012j, length_m=2000))
    rows[:, 2], fleet = MIDDLE.imag + 2012, Fleet()
    for t in ends(0, 4, 600):
        fleet.watch("craft", seen(rows, t, 600, None), t, 600, box(MIDDLE, 2000 + 2000j))
    fleet.watch("craft", rows[:0], t + 60, 60, disc())
    assert vessels(fleet.map("all")) == pytest.approx(2 / 3, rel=0.1)


def test_a_craft_that_has_no_room_for_more_pieces_keeps_the_vessels_of_the_oldest(monkeypatch):
    monkeypatch.setattr(mixture, "FREE_TABLES", mixture.MAX_TABLES - 5)
    monkeypatch.setattr(tracks, "MAX_ATOMS", 120)
    rows, fleet = reports(route(departures(range(-1, 1), 120), length_m=1200), every_s=2), Fleet()
    rows = seen(rows, MONDAY_T + 12, 12, None)
    for day in range(40):
        place, way = 3000 * complex(*divmod(day, 16)), 1j**day
        z, v = (rows[:, 1:3] @ (1, 1j) - MIDDLE) * way + place, rows[:, 3:5] @ (1, 1j) * way
        t, track = rows[:, 0] + 86_400 * day, rows[:, 5] + 1000 * day
        own = np.column_stack([t, z.real, z.imag, v.real, v.imag, track])
        fleet.watch("craft", own, t[-1], 12, disc(place, 1000))
    assert fleet.map("all").cells.seconds.sum() == pytest.approx(40 * 2 * len(rows), rel=0.05)


def patrolled(seed):
    """A patrol's map, some points that it has watched, and a function of a range that says when it
    last had each within that range."""
    rng, fleet, times = np.random.default_rng(seed), Fleet(), np.array(ends(0, 12, 60))
    goals = MIDDLE + rng.uniform(-8000, 8000, (60, 2)) @ (1, 1j)
    path = np.interp(8 * (times - MONDAY_T), abs(np.diff(goals, prepend=goals[0])).cumsum(), goals)
    for t, place in zip(times.tolist(), path.tolist(), strict=True):
        fleet.watch("craft", np.zeros((0, 6)), t, 60, disc(place, 1800))
    points = rng.choice(path, 2000) + 1400 * np.exp(2j * np.pi * rng.random(2000))
    return fleet.map(), points, lambda m, z=points: (times * (abs(z[:, None] - path) < m)).max(1)


@pytest.mark.long
def test_a_patrols_merged_stays_do_not_date_all_their_water_by_their_last_visit():
    fleet_map, points, within = patrolled(1)
    last_t = fleet_map.watched(points.real, points.imag)[1]
    assert np.mean(last_t > within(2150) + HOUR_S) < 0.015
    assert np.mean(last_t < within(1450) - HOUR_S) < 0.025


@pytest.mark.long
@pytest.mark.parametrize("seed", [1, 2])
def test_the_margin_holds_a_patrols_last_watch_and_is_mostly_minutes_wide(seed):
    fleet_map, points, within = patrolled(seed)
    (low, high), truth = fleet_map.last_watched_margins(points.real, points.imag).T, within(1800)
    held, last_t = (low <= truth) & (truth <= high), fleet_map.watched(points.real, points.imag)[1]
    assert held.mean() > 0.97 and held[abs(last_t - truth) > HOUR_S].mean() > 0.9
    assert np.nanmedian(high - low) < 900 and np.mean(high - low > HOUR_S) < 0.4

    for end in points[:20]:
        line = end + np.linspace(0, 300, 30)
        found = questions.gate(fleet_map, shapely.linestrings(line.real, line.imag))
        low, high = found["last_watched_margin"]
        assert low <= found["last_watched"] <= high
        assert low <= within(1800, line).min() <= high

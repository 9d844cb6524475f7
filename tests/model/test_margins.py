"""Where a count can be far off, its margin holds the truth.

Each case draws a scene from a generator, and yields true counts with their margins.
"""

from dataclasses import replace

import numpy as np
import pytest
import shapely
from feeder.receivers import Receivers, lanes, run
from passages import HOUR_S, START_T, Fleet, cut, in_order, lane
from regular_traffic import box, disc, gate, seen
from sizes import FULL

from wakemap import model, questions
from wakemap.area import Area
from wakemap.batch import MAX_ROWS, Polygon, Watch
from wakemap.feeder import hearing
from wakemap.lab.accuracy.counts import Counter
from wakemap.lab.accuracy.shares import share_out
from wakemap.lab.worlds import make_world
from wakemap.lab.worlds.estuary import Estuary
from wakemap.tracks import WITHIN_S, Tracks

HERE, LENGTH_M = 20_000 + 20_000j, 4000
CASES = {}


def case(function):
    CASES[function.__name__] = function
    return function


def traffic(rng, hours, an_hour=60, every_s=20, middle=HERE):
    """The rows of an eastbound lane between two hours, and its mean vessels."""
    middle += complex(*rng.uniform(-300, 300, 2))
    rows = lane(rng, middle, 6, (hours[0] - 0.3, hours[1]), every_s, 0.1, an_hour, LENGTH_M)
    rows = during(in_order(rows), *hours)
    return rows, len(rows) * every_s / HOUR_S / np.ptp(hours)


def during(rows, first_hour, last_hour):
    return seen(rows, START_T + last_hour * HOUR_S, (last_hour - first_hour) * HOUR_S, None)


def watching(fleet, craft, rows, hours, step_s, water, **said):
    for t in (START_T + np.arange(hours[0] * HOUR_S, hours[1] * HOUR_S, step_s) + step_s).tolist():
        its = water(t) if callable(water) else water
        fleet.watch(craft, seen(rows, t, step_s, its), t, step_s, its, **said)
    return fleet


def another_sensors(rng, rows):
    return rows + rng.normal((0, 0, 0, 0, 0, 12_345), (0, 5, 5, 0.1, 0.1, 0), rows.shape)


@case
def two_sensors_of_one_craft_say_nothing(rng):
    rows, truth = traffic(rng, (0, 0.5))
    pairs = zip(cut(rows, 60), cut(another_sensors(rng, rows), 60), strict=True)
    yield truth, Fleet().fold("craft", *(own for pair in pairs for own in pair)).map("all").margin()


@case
def a_lane_runs_along_the_border_of_two_sensors_that_say_nothing(rng):
    (rows, truth), fleet, overlap_m = traffic(rng, (0, 1)), Fleet(), rng.uniform(0, 100)
    for side in 1, -1:
        own = side * (rows[:, 2] - np.median(rows[:, 2])) < overlap_m
        fleet.fold(str(side), *cut(rows[own], 120))
    yield truth, fleet.map("all").margin()


@case
def craft_that_say_nothing_share_a_lanes_vessels_out(rng):
    (rows, truth), fleet, craft = traffic(rng, (0, 1)), Fleet(), rng.integers(2, 4)
    for each in range(craft):
        fleet.fold(str(each), *cut(rows[rows[:, 5] % craft == each], 120))
    yield truth, fleet.map("all").margin()


@case
def a_sensor_that_says_nothing_fails_in_thin_traffic(rng):
    (first, before), (second, after) = (traffic(rng, own, 8, 60) for own in ((0, 2), (6, 8)))
    fleet = Fleet().fold("craft", *cut(in_order(first, second), 300))
    yield (before + after) / 2, fleet.map("all").margin()


@case
def a_lane_opens_once_a_sensor_that_says_nothing_has_been_relieved(rng):
    (old, _), opened = traffic(rng, (0, 3), 30, 60), rng.uniform(2.2, 2.6)
    new, vessels = traffic(rng, (opened, 3), 120, 60, HERE + 3000j)
    fleet = Fleet().fold("first", *cut(during(old, 0, 2), 300))
    ever = fleet.fold("relief", *cut(in_order(during(old, 2, 3), new), 300)).map("all")
    yield vessels * (3 - opened) / 3, ever.margin(ever.ids[-1])


@case
def a_radar_that_may_idle_is_in_standby_each_night(rng):
    days = [traffic(rng, (24 * day, 24 * day + 8), 20, 60) for day in range(3)]
    rows = in_order(*(own for own, _ in days))
    fleet = watching(Fleet(), "craft", rows, (0, 60), 1800, disc(), source="guessed radar")
    truth = np.mean([own for _, own in days])
    yield from ((truth, fleet.map(period).margin()) for period in ("all", "present"))
    yield 20, gate(fleet.map(), half_m=800)["margins"].rightward


@case
def a_young_lane_lies_far_from_a_rush_or_a_lull(rng):
    far, near = HERE - 12_000, HERE + 12_000
    usual, last = (
        traffic(rng, (0, 2), 45, 30, far),
        traffic(rng, (2, 3), rng.choice([15, 135]), 30, far),
    )
    fleet = watching(Fleet(), "far", in_order(usual[0], last[0]), (0, 3), 120, disc(far))
    rows, truth = traffic(rng, hours := (3 - 1 / 24, 3), 60, 5, near)
    present = watching(fleet, "near", rows, hours, 5, disc(near)).map()
    for pattern in (each for each in present.patterns if each.streams == ("near",)):
        yield truth, present.margin(pattern.id)


@case
def a_craft_has_been_off_for_a_night(rng):
    rows, _ = traffic(rng, (0, 0.25), 120, 5)
    fleet = watching(Fleet(), "craft", rows, (0, 0.25), 5, disc())
    rows, truth = traffic(rng, hours := (10, 10 + rng.integers(2, 6) / 60), 120, 5)
    yield truth, watching(fleet, "craft", rows, hours, 5, disc()).map(settled=False).margin()


@case
def a_camera_spins_as_it_patrols(rng):
    (rows, _), turn_s = traffic(rng, (0, 1), 240, 10), rng.uniform(12, 40)

    def wedge(t):
        along = abs((t - START_T) * 15 / LENGTH_M % 2 - 1) - 0.5
        z = (
            HERE
            + along * LENGTH_M
            + np.exp(1j * t / turn_s) * np.array([0, 3 - 1.2j, 3 + 1.2j]) * 1e3
        )
        return Polygon(tuple(z.real), tuple(z.imag))

    present = watching(Fleet(), "craft", rows, (0, 1), 10, wedge).map()
    yield len(during(rows, 2 / 3, 1)) / 120, present.margin()


@case
def a_second_craft_glimpses_a_lane_that_reaches_the_rim(rng):
    rows, _ = traffic(rng, (0, 1.01), 120, 10)
    water = box(HERE, 1500 + 300j) if rng.random() < 0.5 else disc(HERE, 1500)
    fleet = watching(Fleet(), "old", rows, (0, 1), 120, water)
    watching(fleet, "new", rows, (1, 1 + 1 / 360), 10, water)
    yield len(seen(rows, START_T + HOUR_S, HOUR_S, water)) / 360, fleet.map("all").margin()


@case
def young_receivers_roam(rng):
    seed, busy = int(rng.integers(1 << 30)), rng.random() < 0.5
    seconds, fleet = 200 if busy else 600, Fleet()
    rows = lanes(seed, seconds, an_hour=(60, 90, 120) if busy else (4, 6, 8), every_s=5)
    for _, sent, _ in run(rows, Receivers(seed, 8, motion="roam", ranges=(0.3, 0.6)), step_s=10):
        for craft, span in (pair for pair in sent if pair[1].squares):
            water = hearing.water(sorted(span.squares))
            watch = Watch(START_T + span.t, span.seconds, water, "ais", ais=True)
            for first in range(0, len(span.rows) + 1, MAX_ROWS):
                part = span.rows[first : first + MAX_ROWS]
                fleet.add(str(craft), replace(part, t=START_T + part.t, watch=watch))
    yield len(rows) * 5 / seconds, fleet.map("all").margin()


@case
def velocities_come_from_sparse_positions_on_a_bend(rng):
    every_s, radius_m = rng.uniform(60, 240), rng.uniform(600, 1200)
    turn, t = np.arange(8)[:, None] * np.pi / 4, np.arange(0, 3 * HOUR_S, every_s)
    z = HERE + radius_m * np.exp(1j * (turn + t * 5 / radius_m))
    v, z = np.diff(z) / every_s, z[:, 1:]
    columns = np.broadcast_arrays(START_T + t[1:], z.real, z.imag, v.real, v.imag, 10 * turn)
    ever = Fleet().fold("craft", *np.transpose(columns)).map("all")
    truth = 8 * HOUR_S * 5 / (2 * np.pi * radius_m)
    yield truth, gate(ever, HERE - 1j * radius_m)["margins"].rightward


@case
def a_river_winds_and_the_fleet_has_no_coastline(rng):
    way = np.exp(1.1j * np.sin(np.arange(LENGTH_M + 1) / rng.uniform(200, 500)))
    river = HERE + complex(*rng.uniform(-2000, -1000, 2)) + way.cumsum()
    rows = during(in_order(lane(rng, LENGTH_M / 2, 3, (-0.5, 5), 30, 0.1, 15, LENGTH_M)), 0, 5)
    along = rows[:, 1].clip(0, LENGTH_M).astype(int)
    place, velocity = river[along] + 0.1j * way[along] * rows[:, 2], rows[:, 3] * way[along]
    truth = rows[:, 3].sum() * 30 / LENGTH_M / 5
    rows[:, 1:5] = np.transpose([place.real, place.imag, velocity.real, velocity.imag])
    ever = watching(Fleet(), "radar", rows, (0, 5), 1800, disc(range_m=5000)).map("all")
    for z in river[500:3500:300, None] + way[500:3500:300, None] * (-28j, 28j):
        line = shapely.LineString(np.c_[z.real, z.imag])
        yield truth, questions.gate(ever, line)["margins"].rightward


@case
def gates_lie_near_the_berths_of_a_harbour(rng):
    rows = Estuary(int(rng.integers(1 << 20))).reports(1)
    *_, fine = map(model.Learner().fold, share_out(rows, 1)[0])
    ever, tracks = model.Fuser().fuse({"craft": fine}).during("all"), Tracks(rows)
    t, (place, velocity) = tracks.table[:, 0], tracks.table[:, 1:5].copy().view(complex).T
    legs = np.flatnonzero((np.diff(tracks.vessel) == 0) & (np.diff(t) <= WITHIN_S))
    stops = legs[(abs(velocity[legs]) > 1.5) & (abs(velocity[legs + 1]) < 0.3)] + 1
    for berth in place[rng.choice(stops, 30)]:
        at = rng.choice(np.flatnonzero((abs(place - berth) < 400) & (abs(velocity) > 1.5)))
        half = rng.uniform(100, 400) * 1j * velocity[at] / abs(velocity[at])
        start, end = (place[[legs, legs + 1]] - place[at]) / half  # The gate is from -1 to 1.
        start, end = np.array([start, end])[:, (start.imag > 0) & (end.imag <= 0)]
        crossings = np.sum(abs(start + (end - start) * start.imag / (start - end).imag) < 1)
        z = place[at] + half * np.array([-1, 1])
        found = questions.gate(ever, shapely.LineString(np.c_[z.real, z.imag]))
        yield crossings * HOUR_S / np.ptp(t), found["margins"].rightward


def densities(rng, **knobs):
    world = make_world("patrol", int(rng.integers(1 << 20)), Area(0, 0, 4000, 4000), 3, **knobs)
    learners, fine, seconds = [model.Learner() for _ in range(3)], {}, 1500
    for _, scans in zip(range(seconds), world.traffic(range(3), START_T), strict=False):
        fine |= {str(craft): learners[craft].fold(batch) for craft, batch, _ in scans}
    counter, ever = Counter(world, seconds), model.Fuser().fuse(fine).during("all")
    x, y = counter.xy[
        at := rng.choice(len(counter.xy), 50, p=counter.truth / counter.truth.sum())
    ].T
    return zip(
        counter.truth[at], ever.density_margins(x, y, ever.density(x, y)).each(), strict=True
    )


@case
def patrols_measure_a_density(rng):
    return densities(rng, scan_s=10)


@case
def patrols_that_say_nothing_measure_a_density(rng):
    return densities(rng, scan_s=10, silent=float(rng.choice([0.5, 1])))


@case
def a_roamers_merged_stays_cover_water_that_it_never_saw(rng):
    """A lane of ten vessels a square kilometre may run there."""
    path = HERE + np.cumsum(600 * np.exp(1j * np.cumsum(rng.normal(0, 1.5, 720))))
    fleet = Fleet()
    for minute, place in enumerate(path.tolist()):
        fleet.watch("craft", np.zeros((0, 6)), START_T + 60 * minute, 60, disc(place, 1000))
    points = rng.choice(path, 500) + 2000 * np.exp(2j * np.pi * rng.random(500))
    unseen = points[abs(points[:, None] - path).min(axis=1) > 1100]
    found = fleet.map("all").density_margins(unseen.real, unseen.imag, 0 * unseen.real).each()
    assert np.mean([each.cause == "unwatched" for each in found]) >= 0.93
    return ((10, each) for each in found)


WIDEST = {
    "a_sensor_that_says_nothing_fails_in_thin_traffic": 10,
    "a_lane_opens_once_a_sensor_that_says_nothing_has_been_relieved": 10,
    "a_roamers_merged_stays_cover_water_that_it_never_saw": np.inf,
}
"""How many times the truth a case's usual margin may reach, if that is over 3.5."""


def tried(name, seeds):
    """The truths, and their margins' two ends."""
    found = (pair for seed in seeds for pair in CASES[name](np.random.default_rng(seed)))
    return np.transpose([(truth, *margin[:2]) for truth, margin in found])


@pytest.mark.long
@pytest.mark.parametrize("name", CASES)
def test_the_margin_holds_if(name):
    truth, low, high = tried(name, range(2 if FULL else 1))
    assert np.mean((low <= truth) & (truth <= high)) >= 0.93
    assert np.median(high[truth > 0] / truth[truth > 0]) <= WIDEST.get(name, 3.5)


@pytest.mark.parametrize(("said", "cause"), [("", None), ("guessed radar", "guessed_watch")])
def test_only_a_guessed_watch_widens_the_margin_of_a_lane_that_has_paused(said, cause):
    rng = np.random.default_rng(0)
    rows = in_order(*(traffic(rng, hours, 240, 60)[0] for hours in ((0, 0.5), (1.5, 2))))
    ever = watching(Fleet(), "craft", rows, (0, 2), 300, disc(), source=said).map("all")
    low, high, found = ever.margin()
    assert found == cause and (high - low < 0.6 * ever.cells.vessels.sum()) == (cause is None)


def test_the_margin_of_a_pattern_that_is_no_longer_shown_begins_at_none():
    rows, _ = traffic(np.random.default_rng(0), (0, 1), 120, 60)
    present = watching(Fleet(), "craft", rows, (0, 4), 600, disc()).map()
    (closed,) = present.during("all").patterns
    assert not present.patterns and present.margin(closed.id).low == 0
    assert present.margin(closed.id).high < 0.1 * closed.vessels / 0.25

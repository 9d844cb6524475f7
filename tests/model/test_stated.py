"""Sensors that say what they watched: vessels are vessel time over watched time."""

from dataclasses import replace
from functools import cache
from random import Random

import numpy as np
import pytest
import shapely
from passages import HOUR_S, START_T, Fleet, batch_of, in_order, lane

from wakemap import model
from wakemap.batch import SQUARE_M, Batch, Disc, Polygon, Squares, Watch
from wakemap.model.publish import body as bodies
from wakemap.node.writing.budget import Budget

HERE, LENGTH_M, SCAN_S = 20_000 + 20_000j, 9000, 10
DISC = Disc(HERE.real, HERE.imag, 2000)
TIME = np.eye(6)[0]
NO_ROWS = np.zeros((0, 6))


@cache
def scans(hours=1.5, an_hour=120, closes_h=np.inf):
    """A lane from west to east, as the rows of each scan with its end."""
    open_h = -0.6, min(hours, closes_h)
    rows = in_order(lane(np.random.default_rng(1), HERE, 6, open_h, SCAN_S, 0.1, an_hour, LENGTH_M))
    ends = START_T + SCAN_S * np.arange(hours * HOUR_S // SCAN_S + 1)
    return list(zip(np.split(rows, rows[:, 0].searchsorted(ends))[1:-1], ends[1:], strict=True))


def within(rows, disc):
    return rows[np.hypot(rows[:, 1] - disc.x, rows[:, 2] - disc.y) < disc.range_m]


def true_vessels(disc=None, **how):
    return np.mean([len(within(rows, disc) if disc else rows) for rows, _ in scans(**how)])


def vessels(fleet, period="all", settled=True):
    return sum(pattern.vessels for pattern in fleet.map(period, settled).patterns)


def patrol(t, phase=0.0):
    """Up and down the lane at 15 m/s."""
    along = abs(((t - START_T) * 15 / LENGTH_M + phase) % 2 - 1) - 0.5
    return Disc(HERE.real + along * LENGTH_M, HERE.imag, 1800)


@cache
def patrolled(craft=1, stated=1.0):
    """`stated` is the share of its true range that each gives. At 0 it says nothing."""
    fleet = Fleet()
    for rows, t in scans():
        for each in range(craft):
            disc = patrol(t, 0.37 * each)
            if stated:
                said = Disc(disc.x, disc.y, stated * disc.range_m)
                fleet.watch(str(each), within(rows, disc), t, SCAN_S, said)
            elif len(own := within(rows, disc)):
                fleet.fold(str(each), own)
    return fleet


@pytest.mark.long
@pytest.mark.parametrize("settled", [True, False])
@pytest.mark.parametrize("craft", [1, 3])
def test_craft_that_patrol_a_lane_give_its_vessels(craft, settled):
    assert vessels(patrolled(craft), "all", settled) == pytest.approx(true_vessels(), rel=0.07)
    now = np.mean([len(rows) for rows, _ in scans()[-120:]])
    assert vessels(patrolled(craft), "present", settled) == pytest.approx(now, rel=0.15)
    assert not model.is_assumed_to_move(patrolled(craft).coarse["0"])
    assert len(bodies.watched(patrolled(craft).fine["0"]).table) <= 64


@pytest.mark.parametrize("stated", [0.8, 1.2])
def test_a_range_that_is_a_fifth_off_bends_the_vessels_by_under_a_tenth(stated):
    assert vessels(patrolled(1, stated)) == pytest.approx(vessels(patrolled(1)), rel=0.1)


def test_a_caller_that_says_nothing_and_moves_is_named_and_watches_around_its_rows():
    fleet = patrolled(1, 0)
    assert model.is_assumed_to_move(fleet.coarse["0"])
    assert vessels(fleet) == pytest.approx(true_vessels(), rel=0.2)


def test_densities_come_from_craft_that_state_their_watch_wherever_those_have_looked():
    alone, beside = Fleet(), Fleet()
    for rows, t in scans():
        alone.watch("stated", within(rows, DISC), t, SCAN_S, DISC)
    beside.fine = alone.fine | patrolled(1, 0).fine
    true, found = (fleet.map("all").density([HERE.real], [HERE.imag]) for fleet in (alone, beside))
    assert found == pytest.approx(true, rel=0.03)
    assert vessels(beside) == pytest.approx(true_vessels(), rel=0.2)


def test_water_says_for_how_long_and_until_when_it_was_watched():
    fleet, bay = Fleet(), Polygon((0, 3000, 3000, 1500, 0), (0, 0, 3000, 1000, 3000))
    for rows, t in scans()[:60]:
        fleet.watch("a", within(rows, DISC), t, SCAN_S, DISC).watch(
            "b", NO_ROWS, t, SCAN_S / 2, bay
        )
    x, y = [HERE.real + 1900, HERE.real + 2100, 1500, 1500], [HERE.imag, HERE.imag, 500, 2000]
    seconds, last_t = fleet.map().watched(x, y)
    assert seconds == pytest.approx([600, 0, 300, 0], rel=0.02)
    np.testing.assert_equal(last_t, [t, np.nan, t, np.nan])
    assert (fleet.map().velocity(x, y).density > 0).tolist() == [True, False, False, False]


def test_a_row_outside_its_water_is_only_counted_and_a_repeated_watch_counts_once():
    fleet = Fleet()
    for rows, t in scans():
        for half in 0, 1:
            fleet.watch("craft", rows[half::2], t, SCAN_S, DISC)
    assert vessels(fleet) == pytest.approx(true_vessels(DISC), rel=0.04)
    assert model.measurements(fleet.coarse["craft"]) == sum(len(rows) for rows, _ in scans())


def test_a_lane_is_dormant_only_where_empty_batches_say_that_it_was_watched():
    watching, off = Fleet(), Fleet()
    for rows, t in scans(2.5, closes_h=0.5)[::3]:
        watching.watch("craft", within(rows, DISC), t, SCAN_S * 3, DISC)
        if t < START_T + 1800:
            off.watch("craft", within(rows, DISC), t, SCAN_S * 3, DISC)
        off.watch("far", NO_ROWS, t, SCAN_S * 3, Disc(0, 0, 2000))
    assert [p.state for p in watching.map("all", settled=False).patterns] == ["dormant"]
    assert [p.state for p in off.map("all").patterns] == ["active"]
    assert vessels(off, "present") == pytest.approx(vessels(off), rel=0.2)


@pytest.mark.parametrize("stated", [True, False])
@pytest.mark.parametrize("off_s", [30, 100, 400])
def test_vessels_that_return_to_a_craft_are_not_paid_for_twice(off_s, stated):
    rng, fleet, seconds = np.random.default_rng(0), Fleet(), 0
    every = in_order(lane(rng, HERE, 6, (-0.2, 0.2), 2, an_hour=240, length_m=3000))
    for t in START_T + np.arange(2, 200 + off_s, 2):
        rows = every[(every[:, 0] > t - 2) & (every[:, 0] <= t)]
        craft = "relief" if 100 < t - START_T <= 100 + off_s else "first"
        fleet.watch(craft, rows, t, 2, DISC) if stated else fleet.fold(craft, rows)
        seconds += 2 * len(rows)
    paid_s = sum(model.totals(body).cells[0] for body in fleet.fine.values())
    assert paid_s == pytest.approx(seconds, rel=0.03)
    assert vessels(fleet, "present") == pytest.approx(seconds / (t - START_T), rel=0.1)


@pytest.mark.parametrize(
    ("ids", "later_s"),
    [
        (True, 0.5),
        (False, 4),
        (False, 0.5),
    ],
)
def test_two_sensors_of_one_craft_count_a_vessel_that_both_see_once(ids, later_s):
    one, two = Fleet(), Fleet()
    for rows, t in scans(0.5):
        one.watch("craft", rows := within(rows, DISC), t, SCAN_S, DISC, ids=ids)
        for source, by_s in ("bow", 0), ("stern", later_s):
            own = rows + by_s * np.array([1, 6, 0, 0, 0, 0])
            two.watch("craft", own, t + by_s, SCAN_S, DISC, ids=ids, source=source)
    assert vessels(two) == pytest.approx(vessels(one), rel=0.1)


def test_two_sensors_of_one_craft_that_use_the_same_ids_both_count():
    fleet = Fleet()
    for rows, t in scans(0.5):
        for north in 0, 10_000:
            own, water = (
                within(rows, DISC) + north * np.eye(6)[2],
                Disc(DISC.x, DISC.y + north, 2000),
            )
            fleet.watch("craft", own, t, SCAN_S, water, source=str(north))
    found = [p.vessels for p in fleet.map("all").patterns]
    assert found == pytest.approx([true_vessels(DISC, hours=0.5)] * 2, rel=0.05)


@pytest.mark.parametrize("range_m", [2000, 4000])
@pytest.mark.parametrize("craft", ["radar", "another"])
def test_a_radar_beside_ais_gives_the_vessels_that_do_not_report_as_well(craft, range_m):
    fleet, receiver = Fleet(), Disc(DISC.x, DISC.y, range_m)
    for rows, t in scans(1):
        fleet.watch("radar", within(rows, DISC), t, SCAN_S, DISC)
        heard = within(rows[rows[:, 5] % 3 == 0], receiver)
        fleet.watch(craft, heard, t, SCAN_S, receiver, source="ais", ais=True)
    reporting = np.mean([len(within(rows[rows[:, 5] % 3 == 0], receiver)) for rows, _ in scans(1)])
    both = np.mean([len(within(rows[rows[:, 5] % 3 == 0], DISC)) for rows, _ in scans(1)])
    assert vessels(fleet) == pytest.approx(true_vessels(DISC, hours=1) + reporting - both, rel=0.1)


def squares(first, stop, grade=None):
    column, row = (tuple(each.ravel().tolist()) for each in np.mgrid[first:stop, 19:20])
    return Squares(column, row, grade and (grade,) * len(row), 255)


def test_squares_that_change_hands_or_have_two_owners_give_the_same_vessels():
    fleet, rng = Fleet(), np.random.default_rng(0)
    for number, (rows, t) in enumerate(scans()):
        if number % 12 == 0:
            east, west = np.sort(rng.integers(16, 24, 2))
        for craft, water in ("west", squares(15, west, 3)), ("east", squares(east, 24, 5)):
            batch = replace(batch_of(rows), seconds=np.full(len(rows), SCAN_S))
            fleet.add(craft, replace(batch, watch=Watch(t, SCAN_S, water, "ais", True)))
    for period in "all", "present":
        assert vessels(fleet, period) == pytest.approx(
            true_vessels(), rel=0.05 if period == "all" else 0.15
        )
    assert model.owned_water(fleet.coarse["east"]) == {
        model.source_number("ais"): squares(east, 24, 5)
    }
    for later in range(1, 7):
        fleet.watch("east", NO_ROWS, t + later * SCAN_S, SCAN_S, DISC)
    assert model.owned_water(fleet.coarse["east"]) == {}


def test_more_squares_than_a_body_holds_keep_their_watched_time():
    fleet, water = Fleet(), Squares(*map(tuple, np.indices((128, 128)).reshape(2, -1).tolist()))
    for t in START_T + 10, START_T + 20:
        fleet.watch("craft", NO_ROWS, t, 10, water, ais=True)
    x, y = np.random.default_rng(0).uniform(0, 128 * SQUARE_M, (2, 1000))
    assert fleet.map().watched(x, y)[0].mean() == pytest.approx(20, rel=0.1)


def test_a_body_tells_which_source_watched_a_time_and_place():
    fleet = Fleet().watch(
        "craft", NO_ROWS, START_T + HOUR_S, HOUR_S, squares(3, 4), source="file 1"
    )
    t = START_T + np.array([60, 60, 0, 1, HOUR_S, HOUR_S + 1])
    x = SQUARE_M * np.array([3.5, 4.5, 3.5, 3.5, 3.5, 3.5])
    [(stay, held)] = model.filed_in(fleet.coarse["craft"], t, x, np.full(6, 20_000.0))
    assert (stay["source"], held) == (model.source_number("file 1"), [0, 3, 4])
    assert not model.is_file(model.source_number("radar"))


@pytest.mark.parametrize(("east_m", "north_m"), [(1500, 1500), (1800, 400), (400, 1800)])
def test_a_polygon_that_moves_gives_the_lane_s_vessels(east_m, north_m):
    fleet = Fleet()
    for rows, t in scans():
        x, y = (
            patrol(t).x + east_m * np.array([-1, 1, 1, -1]),
            HERE.imag + north_m * np.array([-1, -1, 1, 1]),
        )
        fleet.watch("craft", rows, t, SCAN_S, Polygon(tuple(x.tolist()), tuple(y.tolist())))
    assert vessels(fleet) == pytest.approx(true_vessels(), rel=0.12)
    assert len(bodies.watched(fleet.fine["craft"]).corners) <= 4


def test_the_bodies_of_disjoint_batches_add_up_and_a_cold_one_is_small():
    halves = Fleet()
    for number, (rows, t) in enumerate(scans()):
        halves.watch(str(number // 50 % 2), within(rows, patrol(t)), t, SCAN_S, patrol(t))
    whole = Fleet()
    whole.fine["both"] = model.Learner.resume(halves.fine["0"]).absorb(halves.fine["1"])
    for period in "all", "present":
        assert vessels(whole, period) == pytest.approx(vessels(patrolled(), period), rel=0.07)
    cold = Fleet().watch("craft", within(rows, DISC), t, SCAN_S, DISC)
    assert len(model.diff(b"", cold.fine["craft"])) < 200


def test_the_order_of_stated_batches_plays_no_part():
    fleets = Fleet(), Fleet()
    order = np.random.default_rng(0).permutation(np.arange(len(scans())).reshape(-1, 30)).ravel()
    for fleet, numbers in zip(fleets, (sorted(order), order), strict=True):
        for rows, t in map(scans().__getitem__, numbers):
            fleet.watch("craft", within(rows, DISC), t, SCAN_S, DISC)
    for period in "all", "present":
        assert vessels(fleets[1], period) == pytest.approx(vessels(fleets[0], period), rel=0.03)


def test_the_map_for_a_time_of_the_week_follows_the_days_and_the_weekend():
    fleet, monday_t = Fleet(), START_T // (168 * HOUR_S) * 168 * HOUR_S + 96 * HOUR_S
    for hour in range(168):
        an_hour = 10 if hour % 24 < 7 else 30 if hour >= 120 else 60
        rows = lane(np.random.default_rng(hour), HERE, 6, (0, 0.85), 110, an_hour=an_hour / 0.85)
        t = monday_t + hour * HOUR_S
        fleet.watch("craft", in_order(rows) + (t - START_T) * TIME, t + HOUR_S, HOUR_S, DISC)
    next_t, fleet_map = monday_t + 168 * HOUR_S, fleet.map(settled=False)
    found = [fleet_map.at(next_t + hour * HOUR_S).patterns[0].vessels for hour in (27, 38, 134)]
    assert found == pytest.approx(np.array([10, 60, 30]) * 2600 / 6 / HOUR_S, rel=0.25)


def test_a_step_that_only_counts_keeps_the_shape_and_a_review_waits_for_its_bytes():
    learner, coarse, spent, shapes = model.Learner(), b"", 0, set()
    budget = Budget(3, 0, Random(0))
    for step, (rows, t) in enumerate(scans(0.5)):
        watch = Watch(t, SCAN_S, patrol(t))
        fine = learner.fold(replace(batch_of(rows), watch=watch))
        assert model.shape(model.publish(coarse, fine, 0)) == model.shape(coarse) or not coarse
        old, coarse = coarse, budget.publish(coarse, fine, step)
        assert model.measurements(coarse) == model.measurements(fine)
        if model.shape(coarse) != model.shape(old) and old:
            assert spent <= 3 * step
            spent += len(model.diff(model.publish(old, fine, 0), coarse, 0))
            shapes.add(model.shape(coarse))
    assert spent <= 3 * len(scans(0.5)) + 230  # The last review is paid for afterwards.
    assert len(shapes) > 3
    (found,) = model.Fuser().fuse({"craft": coarse}).during("all").patterns
    assert found.vessels == pytest.approx(true_vessels(hours=0.5), rel=0.15)


def test_an_empty_batch_counts_a_step_and_no_row():
    body = model.Learner().fold(Batch.empty(Watch(START_T, 30, DISC)))
    assert bodies.position(body) == (0, 1, START_T)
    assert model.Fuser().fuse({"craft": body}).watched([DISC.x], [DISC.y])[0].tolist() == [30]


def test_a_polygon_that_moves_with_a_lane_along_its_edge_gives_the_lane_s_vessels():
    fleet, y = Fleet(), tuple((HERE.imag + np.array([-300, -300, 4000, 4000])).tolist())
    for rows, t in scans():
        x = patrol(t).x + 500 * np.array([-1, 1, 1, -1])
        fleet.watch("craft", rows, t, SCAN_S, Polygon(tuple(x.tolist()), y))
    assert vessels(fleet) == pytest.approx(true_vessels(), rel=0.1)


def filmed(way):
    """By a camera that patrols the lane, and looks the `way` of each time."""
    fleet, wedge = Fleet(), np.array([0, 3000 - 1200j, 3000 + 1200j])
    for rows, t in scans():
        z = complex(patrol(t).x, patrol(t).y) + way(t) * wedge
        seen = shapely.contains_xy(shapely.Polygon(np.c_[z.real, z.imag]), *rows.T[1:3])
        fleet.watch("craft", rows[seen], t, SCAN_S, Polygon(tuple(z.real), tuple(z.imag)))
    return fleet


@pytest.mark.long
@pytest.mark.parametrize("how", ["ahead", "spins", "spins freely"])
def test_a_camera_that_turns_gives_the_lane_s_vessels_and_keeps_one_outline(how):
    def way(t):
        ahead = 1 if "freely" in how else np.sign(patrol(t + 1).x - patrol(t).x)
        return ahead * np.exp(1j * t / 40 * ("spins" in how))

    fleet = filmed(way)
    assert vessels(fleet) == pytest.approx(true_vessels(), rel=0.1)
    assert len(bodies.watched(fleet.fine["craft"]).corners) == 3
    fleet.fine["craft"] = model.Learner().absorb(fleet.fine["craft"])
    assert vessels(fleet) == pytest.approx(true_vessels(), rel=0.1)


def test_water_that_lies_between_two_rows_of_pixels_is_watched_by_each_craft_that_states_it():
    fleet, x = Fleet(), tuple((HERE.real + np.array([-5000, 5000, 5000, -5000])).tolist())
    strip = Polygon(x, tuple((HERE.imag + np.array([-60, -60, 60, 60])).tolist()))
    for rows, t in scans(0.5):
        narrow = rows - 0.8 * (rows[:, 2:3] - HERE.imag) * np.eye(6)[2]
        fleet.watch(str(t > START_T + 900), narrow, t, SCAN_S, strip)
    assert vessels(fleet) == pytest.approx(true_vessels(hours=0.5), rel=0.05)


@pytest.mark.parametrize("always", [True, False], ids=["after each scan", "when it sees nothing"])
def test_rows_without_a_watch_take_the_one_that_empty_batches_state(always):
    fleet = Fleet()
    for rows, t in scans(1, 10):
        fleet.fold("craft", *[rows := within(rows, DISC)][: len(rows)])
        if always or not len(rows):
            fleet.watch("craft", NO_ROWS, t, SCAN_S, DISC)
    assert vessels(fleet) == pytest.approx(true_vessels(DISC, hours=1, an_hour=10), rel=0.05)


def test_two_files_of_the_same_hour_in_other_water_give_the_whole_lane():
    fleet, y = Fleet(), tuple((HERE.imag + np.array([-500, -500, 500, 500])).tolist())
    for side in -5000, 5000:
        tile = Polygon(tuple((HERE.real + side * np.array([0, 1, 1, 0])).tolist()), y)
        for rows, t in scans(1):
            fleet.watch(
                "craft", rows[side * (rows[:, 1] - HERE.real) > 0], t, SCAN_S, tile, source="file"
            )
    assert vessels(fleet) == pytest.approx(true_vessels(hours=1), rel=0.05)


def test_a_camera_that_pans_between_three_views_gives_the_lane_s_vessels():
    fleet, y = Fleet(), tuple((HERE.imag + np.array([-800, -800, 800, 800])).tolist())
    for number, (rows, t) in enumerate(scans()):
        x = HERE.real - 4500 + 3000 * (number % 3 + np.array([0, 1, 1, 0]))
        fleet.watch("craft", rows, t, SCAN_S, Polygon(tuple(x.tolist()), y))
    assert vessels(fleet) == pytest.approx(true_vessels(), rel=0.15)

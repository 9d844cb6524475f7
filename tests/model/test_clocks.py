"""A live row is dated by its age. Any other keeps its time, unless that cannot be."""

from dataclasses import replace

import numpy as np
import pytest
from mixes import TIME, Mix, assert_right
from passages import (
    CALLERS,
    HOUR_S,
    START_T,
    Fleet,
    batch_of,
    calling,
    cut,
    in_order,
    lane,
)
from sizes import FULL

from wakemap import model
from wakemap.batch import Batch, Disc

HERE, THERE, DAY_S = 15_000 + 12_000j, 15_000 + 30_000j, 24 * HOUR_S
YEAR_S, WATER = 365 * DAY_S, Disc(HERE.real, HERE.imag, 2000)


def minutes(seed, middle, hours, an_hour=120, velocity=6):
    rows = in_order(lane(np.random.default_rng(seed), middle, velocity, hours, an_hour=an_hour))
    return cut(rows[rows[:, 0] < START_T + hours[1] * HOUR_S], 60)


def south_first(fleet):
    return sorted(fleet.map("all").patterns, key=lambda pattern: pattern.extent[1])


@pytest.mark.long
@pytest.mark.parametrize("seed", range(60 if FULL else 8))
def test_any_mix_of_sensors_orders_reliefs_and_clocks_reads_as_the_rows_in_order(seed):
    assert_right(Mix(seed))


@pytest.mark.long
@pytest.mark.parametrize("seed", range(60 if FULL else 8))
def test_any_mix_reads_so_from_callers_that_say_nothing(seed):
    assert_right(Mix(seed, silent=True))


HARD_MIXES = {
    "a step whose later batches overtake a backlog": 70,
    "a relief that returns for two minutes": 87,
    "an outage in the files of two receivers": 98,
    "late batches of a wrong clock": 221,
    "a trailing sensor beside a stream that has ended": 299,
    "a stream that ends while its clock is ahead": 407,
    "one sensor's backlog while another goes on": 507,
    "a leap ahead after late batches": 114156,
    "a closed lane in files that come newest first": 117356,
}


@pytest.mark.long
@pytest.mark.parametrize("seed", HARD_MIXES.values(), ids=HARD_MIXES.keys())
def test_so_do_the_mixes_that_each_need_a_rule(seed):
    assert_right(Mix(seed, silent=True))


@pytest.mark.long
@pytest.mark.parametrize("seed", [302, 518, 117448])
def test_margins_hold_where_several_faults_of_time_at_once_mislead_a_craft(seed):
    assert not Mix(seed, silent=True).misses()


def test_a_lone_sensor_that_comes_back_in_1970_faster_than_real_time_is_the_present():
    after = [rows - START_T * TIME for rows in minutes(1, HERE, (0, 2), velocity=6j)]
    (found,) = Fleet().fold("craft", *minutes(0, HERE, (0, 2)), *after).map().patterns
    assert round(found.course_deg / 90) % 4 == 0
    assert found.last_seen == pytest.approx(START_T + 4 * HOUR_S, abs=600)


@pytest.mark.parametrize("off_s", [HOUR_S, 5 * HOUR_S, 300 * DAY_S, -5 * HOUR_S])
@pytest.mark.parametrize("caller", CALLERS)
def test_a_second_sensor_that_is_nearly_as_busy_and_hours_off_counts_on_the_same_lane(
    caller, off_s
):
    right, wrong, pairs = (
        Fleet(),
        Fleet(),
        (minutes(k, HERE, (0, 1.5), 200 - 30 * k) for k in (0, 1)),
    )
    for own, other in zip(*(each[-85:] for each in pairs), strict=True):
        right.fold("craft", own, other)
        for rows, wrong_s in (own, 0), (other, off_s):
            wrong.fold("craft", rows + wrong_s * TIME, **calling(caller, rows[-1, 0]))
    for period in "present", "all":
        (true,), (found,) = right.map(period).patterns, wrong.map(period).patterns
        assert found.vessels == pytest.approx(true.vessels, rel=0.1)


@pytest.mark.parametrize("off_s", [-HOUR_S, -3 * DAY_S])
def test_a_live_sensor_that_is_hours_behind_may_be_the_first_to_call(off_s):
    fleet, pairs = Fleet(), (minutes(k, HERE, (-0.2, 0.5), 200)[-30:] for k in (0, 1))
    for wrong, own in zip(*pairs, strict=True):
        fleet.fold("craft", wrong + off_s * TIME, own, arrived_t=own[-1, 0])
    assert fleet.map().patterns[0].first_seen == pytest.approx(START_T, abs=120)


@pytest.mark.parametrize("witness", [True, False], ids=["beside another craft", "alone"])
def test_a_backlog_of_an_hour_that_drains_at_the_live_pace_leaves_no_trace(witness):
    batches, fleet = minutes(0, HERE, (0, 3)), Fleet()
    sent = [(k, k) for k in range(40)] + [(k, k) for k in range(105, len(batches))]
    for minute, k in sorted(sent + [(k + 65.5, k) for k in range(40, 105)]):
        boat = np.array([[batches[min(int(minute), 170)][-1, 0], 30_000, 30_000, 0, 0, 1]])
        fleet.fold("other", *[boat] * witness).fold("craft", batches[k])
    for period in "present", "all":
        (true,), (found,) = (f.map(period).patterns for f in (Fleet().fold("a", *batches), fleet))
        assert found.vessels == pytest.approx(true.vessels, rel=0.1)
        assert (found.first_seen, found.last_seen) == (true.first_seen, true.last_seen)


def test_an_older_file_that_keeps_another_craft_s_pace_for_a_while_keeps_its_dates():
    fleet = Fleet().fold("craft", *minutes(0, HERE, (0, 1)))
    older = iter(minutes(1, THERE, (-24, -22)))
    for number, rows in enumerate(minutes(2, HERE + 15_000, (1, 2))):
        fleet.fold("other", rows)
        fleet.fold("craft", *(next(older) for _ in range(1 if number < 20 else 2)))
    assert south_first(fleet)[-1].first_seen == pytest.approx(START_T - DAY_S, abs=600)


def two_recordings(paces):
    """Yesterday's at one craft, so many batches for each of a busier one of today at another."""
    fleet, older = Fleet(), iter(minutes(1, THERE, (-24, -22), 60))
    for rows, pace in zip(minutes(2, HERE, (0, 1)), paces, strict=False):
        fleet.fold("other", rows).fold("craft", *(next(older) for _ in range(pace)))
    return fleet


def test_a_stream_that_took_the_fleet_s_time_gets_its_dates_back_once_it_loses_the_pace():
    tied = south_first(two_recordings([1] * 20))
    assert [p.first_seen for p in tied] == pytest.approx([START_T] * 2, abs=600)
    true, found = (south_first(two_recordings(paces))[-1] for paces in ([60], [1] * 20 + [2] * 20))
    assert found.vessels == pytest.approx(true.vessels, rel=0.03)
    assert (found.first_seen, found.last_seen) == (true.first_seen, true.last_seen)


@pytest.mark.parametrize("ahead_s", [2 * HOUR_S, 180 * DAY_S])
def test_a_file_that_is_dated_ahead_does_not_redate_a_live_sensor(ahead_s):
    fleet, batches = Fleet(), minutes(0, HERE, (0, 1))
    filed = cut(np.vstack(minutes(1, THERE, (-0.5, 0.5), 240)) + ahead_s * TIME)
    for number, rows in enumerate(batches):
        fleet.fold("craft", rows, *filed * (number == 30), arrived_t=rows[-1, 0])
    live = south_first(fleet)[0]
    assert live.state == "active"
    assert (live.first_seen, live.last_seen) == pytest.approx((START_T, START_T + HOUR_S), abs=120)


def ferries(start_t, hours):
    """Six, which each cross and come back in half an hour."""
    t, ferry = (each.ravel() for each in np.mgrid[start_t : start_t + hours * HOUR_S : 10, :6])
    back, seconds = np.divmod((t + 300 * ferry) % 1800, 900)
    x, way = 6 * np.minimum(seconds, 780) - 2340, 1 - 2 * back
    rows = np.c_[t, 10_000 + way * x, 10_000 + 200 * back, 6 * way * (seconds < 780), 0 * t, ferry]
    return cut(rows + np.random.default_rng(0).normal(0, (0, 5, 15, 0.05, 0.05, 0), rows.shape))


def test_ferries_on_a_timetable_do_not_make_an_older_file_the_present():
    fleet = Fleet().fold("craft", *ferries(START_T + 4 * DAY_S, 2), *ferries(START_T, 3))
    dates = [(p.first_seen, p.last_seen) for p in fleet.map("all").patterns]
    assert dates == [pytest.approx((START_T, START_T + 4 * DAY_S + 2 * HOUR_S), abs=600)] * 2


def test_one_ferry_that_passes_where_it_was_last_seen_does_not_make_an_older_file_the_present():
    fleet, start_ts = Fleet(), (START_T + 4 * DAY_S, START_T)
    for rows in (np.vstack(ferries(t, 0.6)) for t in start_ts):
        fleet.fold("craft", *cut(rows[rows[:, 5] == 0], 60))
    assert model.sector(fleet.fine["craft"]).last_t == pytest.approx(start_ts[0] + 2160, abs=60)


def test_rows_that_come_again_after_a_discard_weigh_what_they_did():
    learner, found = model.Learner(), []
    for generation in 0, 1:
        for rows in minutes(0, HERE, (0, 1)):
            batch = Batch(*rows.T[:5].copy(), rows[:, 5].astype(np.int64))
            body = learner.fold(batch, model.Hint(generation=generation))
        found += [p.vessels for p in model.Fuser().fuse({"craft": body}).during("all").patterns]
    assert found == [pytest.approx(found[0], rel=0.1)] * 2


@pytest.mark.parametrize("later_s", [5 * HOUR_S, 30 * DAY_S])
@pytest.mark.parametrize(("archived", "live"), [(12, 120), (60, 12), (240, 60)])
def test_live_rows_after_a_thin_archive_keep_their_dates(archived, live, later_s):
    rng = np.random.default_rng(0)
    fleet = Fleet().fold("craft", *cut(in_order(lane(rng, HERE, 6, (0, 3), 120, an_hour=archived))))
    rows = np.vstack(minutes(1, HERE, (-0.2, 0.2), live)) + (3 * HOUR_S + later_s) * TIME
    rows = rows[rows[:, 0] > rows[-1, 0] - 240]
    (found,) = fleet.fold("craft", *cut(rows, 5)).map().patterns
    assert found.last_seen == pytest.approx(rows[-1, 0], abs=2)


def test_an_older_file_for_the_whole_fleet_does_not_move_a_newer_one_at_one_craft():
    fleet = Fleet()
    for day in 0, 1:
        days = (minutes(k, HERE + 9000 * k, (24 * day, 24 * day + 1))[-50:] for k in range(3))
        for batches in zip(*days, strict=True):
            for craft, rows in enumerate(batches):
                fleet.fold(str(craft), rows)
        fleet.fold("0", *cut(np.vstack(minutes(9, THERE, (48, 49)))) * (day == 0))
    assert south_first(fleet)[-1].last_seen == pytest.approx(START_T + 49 * HOUR_S, abs=60)


@pytest.mark.parametrize("late_s", [600, 1800])
def test_a_source_that_is_polled_seldom_and_late_beside_a_live_one_is_present(late_s):
    polls = cut(np.vstack(minutes(1, THERE, (0, 2))), 600)
    sent = [(rows[-1, 0], rows) for rows in minutes(0, HERE, (0, 2))]
    sent += [(rows[0, 0] // 600 * 600 + 600 + late_s, rows) for rows in polls]
    sent = sorted((each for each in sent if each[0] < START_T + 2 * HOUR_S), key=lambda it: it[0])
    found = Fleet().fold("craft", *(rows for _, rows in sent)).map().patterns
    alone = [
        Fleet().fold("craft", *(rows for _, rows in sent if (rows[0, 2] > 20_000) == north)).map()
        for north in (False, True)
    ]
    found.sort(key=lambda pattern: pattern.extent[1])
    assert [p.vessels for p in found] == pytest.approx(
        [m.patterns[0].vessels for m in alone], rel=0.2
    )


@pytest.mark.parametrize("late_s", [0, 15, 30, 60, 120])
def test_two_sensors_that_start_together_after_a_day_off_keep_their_dates(late_s):
    before, after = (
        np.vstack(minutes(day, HERE, (24 * day - 0.2, 24 * day + 0.2), 600)) for day in (0, 1)
    )
    after = after[after[:, 0] > START_T + DAY_S]
    sent = [
        (rows[-1, 0] + late_s * half, rows)
        for half in (0, 1)
        for rows in cut(after[after[:, 5] % 2 == half], 10)
    ]
    fleet = Fleet().fold(
        "craft", *cut(before, 60), *(rows for _, rows in sorted(sent, key=lambda it: it[0]))
    )
    assert fleet.map().patterns[0].last_seen == pytest.approx(after[-1, 0], abs=10)


@pytest.mark.parametrize("days", [2, -2, 30, -30])
@pytest.mark.parametrize("an_hour", [60, 240])
def test_two_files_of_different_days_that_are_sent_at_once_keep_their_dates(an_hour, days):
    rows = in_order(lane(np.random.default_rng(0), HERE, 6, (0, 2), an_hour=an_hour))
    fleet, other = Fleet(), np.array([days * DAY_S, 0, 10_000, 0, 0, 1])
    for batch in cut(rows):
        fleet.fold("craft", batch, batch + other)
    found = [p.first_seen - START_T for p in south_first(fleet)]
    assert found == pytest.approx([0, days * DAY_S], abs=600)


@pytest.mark.parametrize("every_s", [1, 10])
def test_a_file_that_reaches_its_craft_some_batches_apart_gives_none_a_lag(every_s):
    rng, fleets = np.random.default_rng(0), (Fleet(), Fleet())
    rows = in_order(lane(rng, HERE, 6, (-0.3, every_s / 5), every_s, an_hour=240, length_m=6000))
    rows = rows[(rows[:, 0] > START_T) & (rows[:, 0] < START_T + 720 * every_s)]
    shares = [cut(rows[rows[:, 5] % 3 == craft]) for craft in range(3)]
    for fleet, apart_s in zip(fleets, (0, 60 * every_s), strict=True):
        sent = [(b[-1, 0] + apart_s * k, str(k), b) for k, own in enumerate(shares) for b in own]
        for t, craft, batch in sorted(sent, key=lambda each: each[0]):
            fleet.fold(craft, batch, arrived_t=START_T + YEAR_S + (t - START_T) / 100)
    for period in "present", "all":
        (true,), (found,) = (fleet.map(period).patterns for fleet in fleets)
        assert found.vessels == pytest.approx(true.vessels, rel=0.03)


@pytest.mark.parametrize("off_s", [-HOUR_S, -3 * DAY_S, -START_T + 1000])
@pytest.mark.parametrize("caller", CALLERS)
def test_a_clock_that_began_behind_and_is_put_right_leaves_no_wrong_date(caller, off_s):
    fleet = Fleet()
    for minute, rows in enumerate(minutes(0, HERE, (0, 1))):
        for craft in ("east", "west") * (caller != "gives ages"):
            fleet.fold(craft, np.array([[rows[-1, 0], 35_000, 1000, 0, 0, 1]]))
        fleet.fold("craft", rows + off_s * (minute < 20) * TIME, **calling(caller, rows[-1, 0]))
    assert fleet.map().patterns[0].first_seen == pytest.approx(START_T, abs=600)


@pytest.mark.parametrize("caller", CALLERS[1:])
def test_a_thin_sensor_on_another_clock_does_not_watch_through_the_outage_of_both(caller):
    right, wrong = Fleet(), Fleet()
    for rows in minutes(0, HERE, (0, 5), 240):
        if not START_T + HOUR_S < rows[0, 0] < START_T + 4 * HOUR_S:
            boat = np.array([[rows[-1, 0], HERE.real, HERE.imag + 500, 0, 0, 1]])
            right.fold("craft", rows, boat)
            wrong.fold("craft", rows, boat + HOUR_S * 10 * TIME, **calling(caller, rows[-1, 0]))
    (true,), (found,) = (fleet.map("all").patterns for fleet in (right, wrong))
    assert found.vessels == pytest.approx(true.vessels, rel=0.1)


def test_a_lane_whose_sensor_joins_an_hour_ahead_is_first_seen_when_it_joined():
    rng, fleet = np.random.default_rng(0), Fleet()
    own, other = (lane(rng, at, 6, (-0.2, 0.1), 1, an_hour=800) for at in (HERE, THERE))
    for second in range(70):
        for craft in "east", "west":
            fleet.fold(craft, np.array([[START_T + second, 35_000, 1000, 0, 0, 1]]))
        now = [rows[rows[:, 0] // 1 == START_T + second] for rows in (own, other)]
        now[1:] = [now[1] + HOUR_S * TIME] * (second >= 30)
        fleet.fold("craft", *now, arrived_t=START_T + second + 1)
    assert south_first(fleet)[-1].first_seen == pytest.approx(START_T + 30, abs=10)


def first_minutes(off_s, since_s):
    """Two far lanes at one craft. The southern one's clock is wrong from some second on."""
    rng, fleet = np.random.default_rng(0), Fleet()
    south, north = (lane(rng, at, 6, (-0.2, 0.1), 5, an_hour=400) for at in (HERE, THERE))
    for t in START_T + np.arange(5, 155, 5):
        rows = [each[(each[:, 0] > t - 5) & (each[:, 0] <= t)] for each in (north, south)]
        rows[1] = rows[1] + off_s * (t > START_T + since_s) * TIME
        fleet.fold("craft", *rows[since_s > 0 :], arrived_t=t)
    return [p.vessels for period in ("present", "all") for p in fleet.map(period).patterns]


@pytest.mark.parametrize(
    ("off_s", "since_s"), [(-1200, 0), (-700, 0), (700, 0), (600, 70), (-600, 70), (90, 70)]
)
def test_a_silent_live_clock_that_is_minutes_off_gives_its_vessels_from_the_start(off_s, since_s):
    found, right = first_minutes(off_s, since_s), first_minutes(0, since_s)
    assert sorted(found) == pytest.approx(sorted(right), rel=0.1)


def beside_live_craft(clock_off_s, sensor_off_s=0):
    """An hour of a lane at a craft whose clock is off, then half an hour at its relief."""
    fleet = Fleet()
    for rows in minutes(0, HERE, (0, 1.5)):
        for part in cut(rows, 20):
            t = part[-1, 0]
            for craft in "east", "west":
                fleet.fold(craft, np.array([[t, 35_000, 1000, 0, 0, 1]]), arrived_t=t, age_s=0)
            if t > START_T + HOUR_S:
                fleet.fold("relief", part, arrived_t=t, age_s=0)
                continue
            batch = replace(batch_of(part + sensor_off_s * TIME), arrived_t=t + clock_off_s)
            fleet.add("craft", batch, age_s=0, steady_s=t - START_T + 5)
    return fleet


@pytest.mark.long
@pytest.mark.parametrize("off_s", [HOUR_S, YEAR_S, -HOUR_S, -YEAR_S, 500 - START_T])
def test_a_craft_whose_own_clock_is_wrong_dates_its_rows_by_its_neighbours(off_s):
    right, wrong = beside_live_craft(0), beside_live_craft(off_s, off_s)
    for period in "present", "all":
        (true,), (found,) = right.map(period).patterns, wrong.map(period).patterns
        assert found.vessels == pytest.approx(true.vessels, rel=0.05)
        assert found.last_seen == pytest.approx(true.last_seen, abs=60)
    assert model.sector(wrong.fine["craft"]).last_t == pytest.approx(START_T + HOUR_S, abs=60)


def test_a_craft_whose_clock_steps_back_beside_one_other_live_stream_keeps_the_time():
    fleet = Fleet()
    for t in START_T + np.arange(0, 600, 20):
        boat, off_s = np.array([[t, 35_000, 1000, 0, 0, 1]]), -HOUR_S * (t > START_T + 300)
        fleet.fold("other", boat, arrived_t=t, age_s=0)
        batch = replace(batch_of(boat + off_s * TIME), arrived_t=t + off_s)
        fleet.add("craft", batch, age_s=0, steady_s=t - START_T + 5)
        assert model.sector(fleet.fine["craft"]).last_t == pytest.approx(t, abs=30)


@pytest.mark.parametrize("clock_t", [500, START_T - YEAR_S, START_T + YEAR_S])
def test_a_file_keeps_its_dates_whatever_its_craft_s_clock_says(clock_t):
    fleet = Fleet()
    for number, rows in enumerate(minutes(0, HERE, (0, 1))):
        fleet.watch("craft", rows, rows[-1, 0], 60, WATER, arrived_t=clock_t + number / 50)
    (found,) = fleet.map().patterns
    assert (found.first_seen, found.last_seen) == pytest.approx((START_T, START_T + HOUR_S), abs=90)


def test_a_lone_craft_whose_clock_is_unset_goes_by_its_live_sensor_s():
    fleet = Fleet()
    for rows in minutes(0, HERE, (0, 1)):
        fleet.fold("craft", rows, arrived_t=rows[-1, 0] - START_T + 60, age_s=0)
    assert fleet.map().patterns[0].last_seen == pytest.approx(START_T + HOUR_S, abs=60)


@pytest.mark.long
@pytest.mark.parametrize("live", [True, False], ids=["its craft's clock", "its sensor's"])
@pytest.mark.parametrize("wrong_s", [20, 1200])
def test_rows_that_are_dated_a_year_ahead_for_a_while_do_no_lasting_harm(wrong_s, live):
    rows, fleets = np.vstack(minutes(0, HERE, (0, 2))), (Fleet(), Fleet())
    for fleet, off_s in zip(fleets, (0, YEAR_S), strict=True):
        for part in cut(rows, 20):
            if 0 < part[0, 0] - START_T - 1800 < wrong_s:
                part = part + off_s * TIME
            fleet.fold("craft", part, **({"arrived_t": part[-1, 0], "age_s": 0} if live else {}))
    for period in "present", "all":
        (true,), (found,) = (fleet.map(period).patterns for fleet in fleets)
        assert (found.vessels, found.speed_m_s) == pytest.approx(
            (true.vessels, true.speed_m_s), rel=0.03
        )
        assert (found.first_seen, found.last_seen) == (true.first_seen, true.last_seen)


def test_the_last_rows_of_a_file_that_leap_far_past_the_craft_s_clock_are_no_future():
    *earlier, last = minutes(0, HERE, (0, 1))
    fleet = Fleet().fold("craft", *earlier, last + 2 * YEAR_S * TIME, arrived_t=START_T + YEAR_S)
    assert fleet.map().patterns[0].last_seen == pytest.approx(START_T + HOUR_S, abs=60)


def test_files_of_equal_length_in_another_order_do_not_take_the_time_back():
    rows, fleet = np.vstack(minutes(0, HERE, (0, 2))), Fleet()
    for number in 0, 3, 2, 1:
        fleet.fold("craft", *cut(rows[(rows[:, 0] - START_T) // 1800 == number]))
    assert fleet.map().patterns[0].last_seen == pytest.approx(rows[-1, 0], abs=60)

"""The order of arrival does not matter, and a minority of bad rows harms only itself."""

from functools import cache

import numpy as np
import pytest
from mixes import described
from passages import CALLERS, HOUR_S, START_T, Fleet, calling, cut, in_order, lane
from regular_traffic import departures, disc, ends, reports, route, seen, watched_s
from sizes import FULL

from wakemap import model
from wakemap.batch import Batch, Disc, Polygon, Squares, Watch

SEEDS = range(6 if FULL else 1)
DAY_S, YEAR_S = 24 * HOUR_S, 365 * 24 * HOUR_S
TIME = np.eye(6)[0]
END_T = START_T + 3 * HOUR_S


@cache
def story(seed):
    """Three hours of lanes 5 km apart, and the seconds that a live batch spans. The first lane
    stays, the second closes and the third opens."""
    rng = np.random.default_rng(seed)
    every_s, lanes = rng.choice([10, 20, 30]), []
    for number, hours in enumerate([(-0.3, 3), (-0.3, 1), (2, 3)]):
        velocity = rng.uniform(5, 9) * np.exp(2j * np.pi * rng.random())
        rows = lane(rng, 8000 + 5000j * (number + 1), velocity, hours, every_s, an_hour=180)
        lanes.append(in_order(rows[(rows[:, 0] > START_T) & (rows[:, 0] < END_T)]))
    return lanes, rng.choice([20, 60])


def assert_alike(found, right):
    assert [each[0] for each in found] == [each[0] for each in right]
    for own, true in zip(found, right, strict=True):
        assert own[1:3] == pytest.approx(true[1:3], rel=0.1, abs=0.3)
        assert own[3:] == pytest.approx(true[3:], abs=600)


def live(seed):
    lanes, span_s = story(seed)
    return cut(in_order(*lanes), span_s)


@cache
def truth(seed):
    return described(Fleet().fold("craft", *live(seed)))


def followed(seed, fold):
    """As `described`, once `fold` has had each live batch."""
    fleet = Fleet()
    for batch in live(seed):
        fold(fleet, batch)
    return described(fleet)


@cache
def live_truth(seed, ids=True):
    return followed(seed, lambda fleet, batch: fleet.fold("craft", batch, ids=ids))


def late(rng, batches, _):
    for at in rng.integers(len(batches), size=20):
        batches.insert(at + rng.integers(1, 30), batches.pop(at))
    return batches


def resent(rng, batches, _):
    for at in np.sort(rng.integers(len(batches) - 10, len(batches), size=5)):
        batches.insert(at + rng.integers(1, 5), batches[at])
    return batches


def backlog(rng, batches, _):
    """A stretch is held back, and then goes one or five for each fresh batch."""
    size, pace = rng.integers(3, len(batches) // 4), rng.choice([1, 5])
    end = len(batches) - size // pace - 1
    held, fresh = batches[end - size : end], batches[end:]
    mixed = [[each, *held[k * pace : (k + 1) * pace]] for k, each in enumerate(fresh)]
    return batches[: end - size] + [batch for some in mixed for batch in some]


def files_in_any_order(rng, batches, _):
    files = np.array_split(np.vstack(batches), rng.integers(3, 8))
    order = rng.permutation(len(files))
    order = order[::-1] if order[-1] == len(files) - 1 else order
    return [batch for number in order for batch in cut(files[number])]


def a_file_for_each_lane(rng, _, lanes):
    return [batch for number in rng.permutation(3) for batch in cut(lanes[number])]


def two_receivers(rng, batches, _):
    rows = np.vstack(batches)
    return [batch for half in (0, 1) for batch in cut(rows[rows[:, 5] % 2 == half])]


@pytest.mark.long
@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize(
    "order", [late, resent, backlog, files_in_any_order, a_file_for_each_lane, two_receivers]
)
def test_the_order_of_arrival_does_not_matter(order, seed):
    batches = order(np.random.default_rng(seed), live(seed), story(seed)[0])
    assert [each[0] for each in truth(seed)] == ["active", "dormant", "active"]
    assert_alike(described(Fleet().fold("craft", *batches)), truth(seed))


@pytest.mark.parametrize("seed", SEEDS)
def test_days_that_are_weeks_apart_may_come_in_any_order(seed):
    rng, (steady, closing, opening) = np.random.default_rng(seed), story(seed)[0]
    days = [in_order(steady, closing), steady, in_order(steady, opening)]
    days = [rows + k * np.array([20 * DAY_S, 0, 0, 0, 0, 1]) for k, rows in enumerate(days)]
    right, found = (
        described(Fleet().fold("craft", *(batch for k in order for batch in cut(days[k]))))
        for order in ((0, 1, 2), rng.permutation([(2, 1, 0), (2, 0, 1), (0, 2, 1)])[0])
    )
    assert_alike(found, right)


CLOCKS = {
    "minutes ahead": lambda t: t + 200,
    "an hour ahead": lambda t: t + HOUR_S,
    "a year ahead": lambda t: t + YEAR_S,
    "an hour behind": lambda t: t - HOUR_S,
    "reset": lambda t: t - START_T,
    "stopped": lambda t: 0 * t,
    "random": lambda t: np.random.default_rng(int(t[0])).uniform(0, 4e9, len(t)),
}


@pytest.mark.long
@pytest.mark.parametrize("seed", SEEDS[:3])
@pytest.mark.parametrize(
    ("where", "caller"),
    [("same batch", "replays"), ("another craft", "replays")]
    + [("own batches", caller) for caller in CALLERS],
)
@pytest.mark.parametrize("clock", CLOCKS)
def test_a_minority_with_a_wrong_clock_changes_no_other_lane(clock, where, caller, seed):
    rng, span_s = np.random.default_rng(seed), story(seed)[1]
    hours = rng.uniform(0, 2), 3
    bad = lane(rng, 30_000 + 30_000j, 6, hours, span_s, an_hour=rng.choice([10, 30]))

    def fold(fleet, batch):
        nonlocal bad
        own = bad[bad[:, 0] // span_s == batch[0, 0] // span_s]
        bad = bad[bad[:, 0] // span_s != batch[0, 0] // span_s]
        if len(own):
            own[:, 0] = CLOCKS[clock](own[:, 0])
        if where == "same batch":
            fleet.fold("craft", np.vstack([batch, own]))
        else:
            fleet.fold("craft", batch, **(how := calling(caller, batch[-1, 0])))
            sent = own[:, None] if caller == "gives ages" else [own][: len(own)]
            fleet.fold("craft" if where == "own batches" else "other", *sent, **how)

    assert_alike(followed(seed, fold), live_truth(seed))


@pytest.mark.long
@pytest.mark.parametrize("seed", SEEDS[:3])
@pytest.mark.parametrize("ids", [True, False], ids=["ids", "no ids"])
@pytest.mark.parametrize("off_s", [-200, -HOUR_S, -START_T - 2 * HOUR_S, HOUR_S, YEAR_S])
@pytest.mark.parametrize("caller", CALLERS)
def test_a_clock_that_is_wrong_for_a_while_changes_nothing(caller, off_s, ids, seed):
    start_t = START_T + HOUR_S * np.random.default_rng(seed).uniform(2, 2.6)
    end_t = start_t + (1200 if off_s > 0 else np.inf)

    def fold(fleet, rows):
        wrong_s = off_s * (start_t < rows[0, 0] < end_t)
        fleet.fold("craft", rows + wrong_s * TIME, ids=ids, **calling(caller, rows[-1, 0]))

    found, right = followed(seed, fold), live_truth(seed, ids)
    if not ids and caller != "gives ages":  # Some batches pass before the step shows.
        found = [(*own[:3], true[3], own[4]) for own, true in zip(found, right, strict=True)]
    assert_alike(found, right)


@pytest.mark.parametrize("seed", SEEDS[:3])
@pytest.mark.parametrize("stops", ["from the start", "at its time", "at zero"])
def test_a_clock_that_stands_counts_the_vessels_that_are_there(stops, seed):
    batches, fleet = live(seed), Fleet()
    at = 0 if stops == "from the start" else len(batches) // 2
    stopped_t = batches[at][0, 0] * (stops == "at its time")
    fleet.fold(
        "craft", *batches[:at], *(rows * (1 - TIME) + stopped_t * TIME for rows in batches[at:])
    )
    found, right = (sum(each[1] for each in lanes) for lanes in (described(fleet), truth(seed)))
    assert found == pytest.approx(right, rel=0.25)


@pytest.mark.parametrize("beside", ["real time", "another craft"])
def test_a_clock_that_is_reset_while_the_sensor_is_off_goes_on_as_it_keeps_step(beside):
    fleet = Fleet()
    for rows in live(0):
        t, reset = rows[-1, 0] - START_T, rows[0, 0] > START_T + HOUR_S
        arrived_t = (beside == "real time") * (START_T + t)
        if not arrived_t:
            fleet.fold("other", np.array([[START_T + t, 30_000, 30_000, 0, 0, 1]]))
        if not HOUR_S - 60 < t < HOUR_S + 900:
            fleet.fold("craft", rows - reset * (START_T + HOUR_S) * TIME, arrived_t=arrived_t)
    for own, true in zip(described(fleet), truth(0), strict=True):
        assert own[:2] == (true[0], pytest.approx(true[1], rel=0.1, abs=0.3))


@pytest.mark.parametrize("caller", CALLERS[1:])
def test_one_batch_that_is_dated_next_year_moves_no_date(caller):
    *earlier, last = live(0)
    fleet = (
        Fleet()
        .fold("craft", *earlier)
        .fold("craft", last + YEAR_S * TIME, **calling(caller, END_T))
    )
    assert_alike(described(fleet), truth(0))


def test_a_second_sensor_that_is_nearly_as_busy_and_hours_ahead_hides_no_lane():
    rng, fleet = np.random.default_rng(0), Fleet()
    right = cut(in_order(lane(rng, 8000 + 8000j, 6, (0, 2), an_hour=200)), 60)
    wrong = cut(in_order(lane(rng, 8000 + 8000j + 8000j, 6, (0, 2), an_hour=170)), 60)
    for own, other in zip(right[10:110], wrong[10:110], strict=True):
        fleet.fold("craft", own, other + 5 * HOUR_S * TIME)
    assert len(fleet.map().patterns) == 2


@pytest.mark.parametrize("caller", CALLERS)
def test_two_sensors_of_one_craft_whose_clocks_differ_both_count(caller):
    fleet = Fleet()
    for rows in live(0):
        for half in 1, 0:
            if len(own := rows[rows[:, 5] % 2 == half]):
                fleet.fold("craft", own + 120 * half * TIME, **calling(caller, own[-1, 0]))
    assert_alike(described(fleet), truth(0))


def any_watch(rng, t):
    x, y = rng.choice([8000.0, 9000, 3e5]), rng.choice([13_000.0, 18_000])
    columns, rows = rng.integers(5, 12, (2, rng.choice([0, 1, 20]))).tolist()
    waters = [
        Disc(x, y, rng.choice([1.0, 4000, 1e5])),
        Polygon((x - 3000, x + 3000, x), (y - 6000, y - 6000, rng.choice([y - 6000, 3e4]))),
        Squares(tuple(columns), tuple(rows), (3,) * len(rows) if rng.random() < 0.5 else None),
    ]
    seconds, source = float(rng.choice([0, 1e-3, 60, 1e7])), str(rng.integers(3))
    age_s = rng.choice([None, 0.0, 5000.0])
    watch = Watch(float(t), seconds, waters[rng.integers(3)], source, rng.random() < 0.3, age_s)
    return watch if rng.random() < 0.6 else None


@pytest.mark.parametrize("seed", range(24 if FULL else 3))
def test_no_jumble_of_clocks_orders_and_restarts_breaks_a_body(seed):
    rng, batches = np.random.default_rng(seed), live(seed % 3)
    learner, fine, coarse, at, off_s, pace = model.Learner(), b"", b"", 0, 0, 1
    for step in range(200):
        if rng.random() < 0.15:
            off_s = rng.choice([0, 0, 30, -100, 400, -4000, YEAR_S, -START_T, -1e9, 2e9, 2e12])
        if rng.random() < 0.05:
            at, pace = rng.integers(len(batches)), rng.choice([0, 1, 1, 1])
        rows = batches[(at := at + 1) % len(batches)][: rng.choice([1, 9, 200, 200])]
        t = (START_T + (rows[:, 0] - START_T) * pace + off_s).clip(0)
        t[: rng.choice([0, 0, 0, 1, 5])] = rng.choice([0, START_T, 4e9])
        fleet_t = int(rng.choice([0, START_T + 60 * step, t[-1]]))
        hint = model.Hint(b"", step // 150, (), fleet_t, int(rng.choice([0, 0, -4000])))
        if rng.random() < 0.03:
            learner = model.Learner.resume(fine)
        elif rng.random() < 0.03:
            learner.absorb(Fleet().fold("other", rows + off_s * TIME).fine["other"], hint)
        track = rows[:, 5].astype(np.int64) if seed % 4 else None
        arrived_t = (
            seed % 2 * float(rng.choice([START_T + 60 * step, 500, 4e9], p=[0.9, 0.05, 0.05]))
        )
        batch = Batch(t, *rows.T[1:5].copy(), track, any_watch(rng, t.max()), arrived_t=arrived_t)
        old, fine = (fine, coarse), learner.fold(batch[: rng.choice([0, 200, 200])], hint)
        for before, after in zip(old, (fine, coarse := model.publish(coarse, fine)), strict=True):
            assert model.patch(before, model.diff(before, after)) == after
        if step % 20 == 0:
            assert model.Learner.restore(learner.state()).state() == learner.state()
            for pattern in model.Fuser().fuse({"craft": coarse}).patterns:
                assert np.isfinite(pattern.vessels)
                assert 0 <= pattern.first_seen <= pattern.last_seen
            found = model.Fuser().fuse({"craft": fine}).at(START_T).velocity([8000], [13_000])
            assert np.isfinite([*found.density, *found.weight]).all()


def test_backlogs_with_true_ages_do_not_outvote_right_clocks():
    rows, fleet = reports(route(departures(range(-1, 1))), every_s=5), Fleet()
    times = ends(0, 0.2, 5)
    for n, t in enumerate(times):
        arrived_t = max(t, (times[125] + n / 100) * (n > 5))
        for craft in "abcd":
            own = seen(rows, t, 5, disc())
            old = fleet.coarse.get(craft, b"")
            fleet.watch(craft, own, t, 5, disc(), arrived_t, age_s=arrived_t - t)
            for base in old, b"":
                assert model.patch(base, model.diff(base, new := fleet.coarse[craft])) == new
    assert watched_s(fleet.map()) == pytest.approx(4 * 5 * len(times), rel=0.01)
    assert fleet.map().patterns[0].first_seen > times[0] - 10


def test_nor_does_the_old_news_of_craft_that_come_back():
    rows, fleet, away = reports(route(departures(range(-1, 1))), every_s=5), Fleet(), Fleet()
    for n, t in enumerate(times := ends(0, 0.1, 5)):
        for its, names in (fleet, "abc"), (away, "defg" * (n < 6)):
            for craft in names:
                its.watch(craft, seen(rows, t, 5, disc()), t, 5, disc(), t, age_s=0)
        if n < 4 or n == 45:
            fleet.coarse |= away.coarse
    assert [model.sector(fine).last_t for fine in fleet.fine.values()] == [times[-1]] * 3

"""Sensors that are slow, that report in step, or that give a row now and then."""

import numpy as np
import pytest
import scenes
from passages import HOUR_S, START_T, Fleet, cut, in_order, lane
from sizes import FULL


def scans(rng, middle, start_s, count, every_s):
    """Twenty vessels, which are all measured at once."""
    along, aside = rng.uniform(0, 20_000, 20), rng.normal(0, 60, 20)
    speed = rng.normal(6, 0.25, 20)
    for second in start_s + every_s * np.arange(count):
        laps, x = np.divmod(along + speed * second, 20_000)
        columns = START_T + second, x, middle + aside, speed, 0, np.arange(20) + 20 * laps
        rows = np.column_stack(np.broadcast_arrays(*columns))
        yield rows + rng.normal(0, (0, 5, 5, 0.1, 0.1, 0), rows.shape)


@pytest.mark.parametrize("every_s", [30, 60])
def test_a_slow_sensor_without_ids_is_learned_after_a_fast_one(every_s):
    rng = np.random.default_rng(every_s)
    fleet = Fleet().fold("craft", *scans(rng, 10_000, 0, 120, 1))
    fleet.fold("craft", *scans(rng, 30_000, 200, 150, every_s), ids=False)
    (slow,) = (p for p in fleet.map().patterns if p.extent[1] > 20_000)
    assert slow.measurements > 0.8 * 150 * 20
    assert slow.vessels == pytest.approx(20, rel=0.2)


@pytest.mark.parametrize("every_s", [1, 10, 30, 60])
def test_vessels_that_report_in_step_are_not_overcounted(every_s):
    fleet = Fleet().fold("craft", *scans(np.random.default_rng(0), 10_000, 0, 120, every_s))
    assert [p.vessels for p in fleet.map().patterns] == [pytest.approx(20, rel=0.1)]


def boats(t, count):
    return np.column_stack(
        np.broadcast_arrays(t, 50.0 * np.arange(count), 500, 0, 0, -2 - np.arange(count))
    )


def row_by_row(some):
    return [row[None] for rows in some for row in rows]


def behind_its_batch(some):
    return [np.vstack([rows, boats(rows[0, 0] + 40, 30)]) for rows in some]


def among_stale_rows(some):
    times = [rows[0, 0] - (rows[0, 0] + 3 * np.arange(60)) % 180 for rows in some]
    return [np.vstack([rows, boats(t, 60)]) for rows, t in zip(some, times, strict=True)]


def newest_first(some):
    return some[::-1]


def newest_first_in_full_batches(some):
    return cut(np.vstack(some))[::-1]


@pytest.mark.parametrize(
    ("sent", "every_s"),
    [
        (row_by_row, 20),
        (behind_its_batch, 10),
        (among_stale_rows, 10),
        (list, 360),
        (newest_first, 10),
        (newest_first_in_full_batches, 10),
    ],
)
def test_rightly_dated_scans_give_their_vessels_and_dates_however_they_are_sent(sent, every_s):
    count = 360 if sent is among_stale_rows else 60  # The first stale rows add three minutes.
    some = list(scans(np.random.default_rng(0), 10_000, 0, count, every_s))
    (found,) = Fleet().fold("craft", *sent(some)).map("all").patterns
    assert found.vessels == pytest.approx(20, rel=0.15)
    assert (found.first_seen, found.last_seen) == pytest.approx(
        (START_T, some[-1][0, 0]), abs=60 + every_s
    )


@pytest.mark.parametrize("apart_s", [0, 1.5])
def test_one_wrong_row_in_a_small_batch_changes_nothing(apart_s):
    some = [rows[:6] for rows in scans(np.random.default_rng(0), 10_000, 0, 360, 10)]
    some = [rows + np.outer(apart_s * np.arange(6), (1, 6, 0, 0, 0, 0)) for rows in some]
    wrong = (np.vstack([rows, boats(rows[0, 0] + HOUR_S, 1)]) for rows in some)
    assert [p.vessels for p in Fleet().fold("craft", *wrong).map().patterns] == [
        pytest.approx(6, rel=0.15)
    ]


def test_a_sensor_that_trails_another_and_ends_last_counts_once():
    rng = np.random.default_rng(0)
    first, second = (list(scans(rng, middle, 0, 120, 10)) for middle in (10_000, 20_000))
    second = [rows + 1000 * np.eye(6)[5] for rows in second]
    both = [rows for pair in zip(first[30:], second, strict=False) for rows in pair]
    fleet = Fleet().fold("craft", *first[:30], *both, *second[90:])
    assert [p.vessels for p in fleet.map().patterns] == pytest.approx([20, 20], rel=0.2)


@pytest.mark.parametrize("seed", range(40 if FULL else 4))
def test_lone_rows_across_parallel_lanes_neither_join_them_nor_make_another(seed):
    fleet = scenes.Fleet(1, seed=seed)
    list(scenes.lone_rows(fleet, np.random.default_rng(seed)))
    assert len(scenes.fuse(fleet.bodies).patterns) == 8


@pytest.mark.parametrize("seed", range(4))
def test_twenty_batches_dated_next_year_cost_no_accuracy(seed):
    rows = in_order(lane(np.random.default_rng(seed), 8000 + 8000j, 6, (0, 3), 30, an_hour=120))
    batches, answers = cut(rows[rows[:, 0] < START_T + 3 * HOUR_S], 60), []
    for off_s in 0, 365 * 24 * HOUR_S:
        wrong = [its + off_s * np.eye(6)[0] * (40 <= k < 60) for k, its in enumerate(batches)]
        found = Fleet().fold("craft", *wrong).map().velocity([7200, 8000, 8800], [8000] * 3)
        answers.append(np.c_[found.mean, found.density])
    np.testing.assert_allclose(*answers, rtol=0.1, atol=0.02)

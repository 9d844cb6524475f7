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

"""A live sensor's empty batches have no time but their arrival, and its rows have its own clock."""

import numpy as np
import pytest
from open_bugs import known, require
from passages import START_T, Fleet

from wakemap import model
from wakemap.batch import Batch, Disc, Watch
from wakemap.model.publish import body as bodies
from wakemap.model.publish.dates import Clock
from wakemap.model.publish.lags import Outside

WATER, BOATS = Disc(9000, 9000, 200), np.arange(6)


def call(second, clock_s=0, late_s=0):
    """Six boats are in sight for the first 25 s of every 50."""
    rng = np.random.default_rng(second)
    arrived_t, (group, age_s) = START_T + second + late_s + rng.uniform(0, 0.3), divmod(second, 50)
    if age_s >= 25:
        return Batch.empty(Watch(arrived_t, 1, WATER, age_s=0), arrived_t)
    t = START_T + second + clock_s
    columns = np.broadcast_arrays(t, 8850 + 12 * age_s, 8940 + 25 * BOATS, 12.0, 0)
    rows = columns + rng.normal(0, [[0], [1], [1], [0.1], [0.1]], (5, len(BOATS)))
    return Batch(*rows, BOATS + 10 * group, Watch(t, 1, WATER), arrived_t=arrived_t)


@pytest.mark.parametrize("clock_s", [0, pytest.param(25, marks=known("they have two clocks"))])
def test_a_clock_that_is_seconds_off_changes_neither_the_watch_nor_the_vessels(clock_s):
    fleet = Fleet()
    for second in range(300):
        fleet.add("craft", call(second, clock_s))
    require((watched_s := bodies.watched(fleet.fine["craft"]).table["seconds"].sum()) > 140)
    assert watched_s == pytest.approx(300, 0.03)
    assert model.totals(fleet.fine["craft"]).cells[0] == pytest.approx(3 * 300, rel=0.03)


@pytest.mark.parametrize(
    "late_s",
    [lambda s: 20 * (s == 24), lambda s: 60 - 0.9 * s, lambda s: 60 - 0.5 * s, lambda _: 10],
    ids=["one call", "a backlog", "a slow backlog", "a steady delay"],
)
def test_rows_that_were_only_late_move_no_empty_batch(late_s):
    clock = Clock()
    for second in range(25):
        clock.date(call(second, late_s=late_s(second)), Outside(), 1)
    assert clock.date(call(80), Outside(), 1).watch == call(80).watch
    assert clock.live

"""A discard takes a craft's watch, and no other rows may have relied on that."""

import numpy as np
import pytest
from model.test_repeats import sensed
from open_bugs import require
from passages import Fleet, batch_of, cut
from regular_traffic import disc, gate, vessels

from wakemap import model
from wakemap.lab.accuracy.shares import share_out
from wakemap.lab.accuracy.timetables import HOUR_S, MIDDLE, MONDAY_T


def second_file(other_watch_s, days=1):
    """Two AIS files of an hour a day go to two craft, and the first is discarded. The other has
    since watched other water."""
    rows, fleet, ledger = sensed((0, 1), every_s=60, an_hour=60), Fleet(), []
    a_day_on = np.array([24 * HOUR_S, 0, 0, 0, 0, 1000])
    rows = np.vstack([rows + day * a_day_on for day in range(days)])
    rows[:, 5] += 367_000_000
    for half in 0, 1:
        (batches,) = share_out(batch_of(rows[rows[:, 5] % 2 == half]), 1, ledger=ledger)
        for batch in batches:
            fleet.add(str(half), batch)
    if other_watch_s:
        end_t = MONDAY_T + HOUR_S + other_watch_s
        fleet.watch("1", rows[:0], end_t, other_watch_s, disc(MIDDLE + 12_000j))
    require(vessels(fleet.map("all")) == pytest.approx(20, rel=0.1))
    fleet.fine["0"] = fleet.learners["0"].absorb(b"", model.Hint(generation=1))
    return fleet


@pytest.mark.parametrize("other_watch_s", [0, 20])
def test_a_second_ais_file_keeps_its_vessels_and_its_gates(other_watch_s):
    fleet = second_file(other_watch_s)
    for its in fleet.map(), fleet.map("all"):
        assert vessels(its) == pytest.approx(10, rel=0.15)
        assert gate(its)["rightward"] == pytest.approx(30, rel=0.15)


@pytest.mark.parametrize(("other_watch_s", "period"), [(300, "present"), (1200, "all")])
def test_it_keeps_them_too_if_its_craft_has_watched_other_water_for_long(other_watch_s, period):
    require(2 < (found := vessels(second_file(other_watch_s).map(period))) < 35)
    assert found == pytest.approx(10, rel=0.15)


@pytest.mark.parametrize("period", ["present", "all"])
def test_it_keeps_them_too_if_its_two_hours_lie_a_day_apart(period):
    require(0.6 < (found := vessels(second_file(0, days=2).map(period))) < 11.5)
    assert found == pytest.approx(10, rel=0.15)


@pytest.mark.parametrize("pause_s", [0, 60, 110, 300])
def test_a_sensor_without_a_watch_does_not_pay_for_a_pause_around_a_discard(pause_s):
    rows = sensed((0, 0.15), every_s=2)
    seconds, learner = rows[:, 0] - MONDAY_T, model.Learner()
    for own in cut(rows[seconds < 60], 2):
        learner.fold(batch_of(own))
    later = rows[(seconds >= 60 + pause_s) & (seconds < 100 + pause_s)]
    for own in cut(later, 2):
        for half in np.array_split(own, 2):
            fine = learner.fold(batch_of(half), model.Hint(generation=1))
    found = vessels(model.Fuser().fuse({"craft": fine}).during("all"))
    require(9 < found < 40)
    assert found == pytest.approx(len(later) / 20, rel=0.1)

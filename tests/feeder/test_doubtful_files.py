"""Files that do not show what their sensor watched. The margin of each answer holds the truth."""

from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest
import shapely
from msgspec import structs
from passages import HOUR_S, START_T, Fleet, batch_of, cut, in_order, lane
from regular_traffic import disc, is_useful, seen

from wakemap import model, questions
from wakemap.lab.accuracy.shares import share_out

WEST, EAST = 10_000 + 9000j, 14_000 + 9000j


def ais(rng, middle, hours, an_hour):
    rows = in_order(lane(rng, middle, 5j, hours, an_hour=an_hour))
    rows[:, 5] = 201_000_000 + rows[:, 5] % 500_000_000
    return rows


def feed(fleet, rows, ledger, name="file"):
    for batch in share_out(batch_of(rows), 1, ledger=ledger)[0]:
        fleet.add("craft", replace(batch, watch=structs.replace(batch.watch, source=name)))


def crossing(fleet, middle):
    line = shapely.LineString([(middle.real + by_m, middle.imag) for by_m in (500, -500)])
    answer = questions.gate(fleet.map("all"), line)
    return answer["margins"].rightward, answer["margin_causes"].rightward


def an_hour(rows, hours):
    return len(np.unique(rows[:, 5])) / hours


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("vessels", [1, 3])
def test_hourly_files_of_sparse_traffic(seed, vessels):
    """The sensor may have been off between one file's last row and the next one's first."""
    rows, fleet, ledger = ais(np.random.default_rng(seed), WEST, (0, 24), vessels), Fleet(), []
    for hour in np.unique(rows[:, 0] // HOUR_S):
        feed(fleet, rows[rows[:, 0] // HOUR_S == hour], ledger)
    assert is_useful(crossing(fleet, WEST)[0], an_hour(rows, 24), most=15 / vessels)


THRICE = [(1, 3), (4, 6), (7, 9)]


@pytest.mark.parametrize(
    ("cropped", "vessels"),
    [
        ([(2, 8)], 50),
        ([(2, 5), (6, 9)], 50),
        (THRICE, 50),
        ([(2, 8)], 2),
        (THRICE, 2),
    ],
)
@pytest.mark.parametrize("ferries", [False, True])
def test_small_excerpts_whose_vessels_stay_within_them(cropped, vessels, ferries):
    """The other lane may have been empty in their hours, or cropped away."""
    rng, fleet, ledger = np.random.default_rng(0), Fleet(), []
    west, east = ais(rng, WEST, (0, 10), 30), ais(rng, EAST, (0, 10), 5)
    east[:, 5] = 201_000_000 + east[:, 5] % vessels
    truth = an_hour(west, 10)
    if ferries:  # Sixteen vessels sail the busy lane in turn.
        _, first, vessel = np.unique(west[:, 5], True, True)
        west[:, 5] = 202_000_000 + first.argsort().argsort()[vessel] % 16
    edges = [0, *np.ravel(cropped), 10]
    for file, (first, last) in enumerate(pairwise(edges)):
        rows = east if file % 2 else in_order(west, east)
        hour = (rows[:, 0] - START_T) / HOUR_S
        feed(fleet, rows[(first <= hour) & (hour < last)], ledger)
    margin, cause = crossing(fleet, WEST)
    assert is_useful(margin, truth, most=2) and cause


def test_other_vessels_of_the_same_hours_from_another_ledger():
    """They may be the same vessels, which another receiver heard."""
    rng, fleet = np.random.default_rng(0), Fleet()
    both = ais(rng, WEST, (0, 3), 30), ais(rng, WEST, (0, 3), 30)
    for rows, name in zip(both, ("file ann", "file bob"), strict=True):
        feed(fleet, rows, [], name)
    margin, cause = crossing(fleet, WEST)
    assert is_useful(margin, an_hour(np.vstack(both), 3), most=2) and cause


def failing(rng, way):
    """Half a day of a lane with under three vessels in sight, whose sensor is off for 35 to 65% of
    the time, in three to eight silences. Returns its fleet, and the vessels an hour while on."""
    rows = ais(rng, WEST, (-0.3, 12), rng.uniform(5, 18))
    turn_s, duty = 12 * HOUR_S / rng.integers(3, 9), rng.uniform(0.35, 0.65)
    since_s, fleet = rows[:, 0] - START_T, Fleet()
    rows = rows[(since_s > 0) & (since_s < 12 * HOUR_S) & (since_s % turn_s < duty * turn_s)]
    if way == "a file":
        feed(fleet, rows, [])
    elif way == "no watch":
        fleet.fold("craft", *cut(rows, 300))
    else:
        for t in (START_T + np.arange(300, 12 * HOUR_S + 1, 300)).tolist():
            if way == "a radar that restarts" and (t - START_T) % (3 * HOUR_S) == 0:
                fleet.learners["craft"] = model.Learner.resume(fleet.fine["craft"])
            fleet.watch("craft", seen(rows, t, 300, None), t, 300, disc(WEST), source="guessed")
    return fleet, 20 * np.hypot(*rows.T[3:5]).sum() / 2600 / (12 * duty)


@pytest.mark.long
@pytest.mark.parametrize("way", ["a file", "no watch", "a radar", "a radar that restarts"])
def test_a_sensor_that_fails_again_and_again_among_few_vessels(way):
    """The lane may have been empty in those hours."""
    for seed in range(4):
        fleet, truth = failing(np.random.default_rng(seed), way)
        assert is_useful(crossing(fleet, WEST)[0], truth)


def test_a_ferry_that_rests_at_night_has_no_lapses_beside_moored_vessels():
    rng, fleet = np.random.default_rng(0), Fleet()
    rows = in_order(*(ais(rng, WEST, (hour, hour + 3), 20) for hour in range(0, 36, 8)))
    t, boat = np.meshgrid(np.arange(rows[0, 0], rows[-1, 0], 120), range(4))
    moored = np.broadcast_arrays(t, EAST.real, EAST.imag + 50 * boat, 0, 0, 202_000_000 + boat)
    feed(fleet, in_order(rows, np.reshape(moored, (6, -1)).T), [])
    assert is_useful(crossing(fleet, WEST)[0], an_hour(rows, 35), most=1.6)


@pytest.mark.parametrize("states_its_watch", [True, False])
def test_a_live_sensors_first_minute_after_a_file_has_not_seen_all_the_files_vessels(
    states_its_watch,
):
    rng, fleet = np.random.default_rng(0), Fleet()
    feed(fleet, filed := ais(rng, WEST, (0, 10), 30), [])
    live = seen(ais(rng, WEST, (23, 25), 30), t := START_T + 24 * HOUR_S, 60, None)
    if states_its_watch:
        fleet.watch("craft", live, t, 60, disc(WEST), ais=True)
    else:
        fleet.fold("craft", live)
    assert is_useful(crossing(fleet, WEST)[0], an_hour(filed, 10), most=3)

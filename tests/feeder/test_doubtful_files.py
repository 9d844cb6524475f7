"""Files that do not show what their sensor watched. The margin of each answer holds the truth."""

from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest
import shapely
from msgspec import structs
from open_bugs import known, require
from passages import HOUR_S, START_T, Fleet, batch_of, in_order, lane
from regular_traffic import is_useful

from wakemap import questions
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
REPEATED = known("the margin allows for one silence, and so few vessels do not show an excerpt")


@pytest.mark.parametrize(
    ("cropped", "vessels"),
    [
        ([(2, 8)], 50),
        ([(2, 5), (6, 9)], 50),
        (THRICE, 50),
        ([(2, 8)], 2),
        pytest.param(THRICE, 2, marks=REPEATED),
    ],
)
def test_small_excerpts_whose_vessels_stay_within_them(cropped, vessels):
    """The other lane may have been empty in their hours, or cropped away."""
    rng, fleet, ledger = np.random.default_rng(0), Fleet(), []
    west, east = ais(rng, WEST, (0, 10), 30), ais(rng, EAST, (0, 10), 5)
    east[:, 5] = 201_000_000 + east[:, 5] % vessels
    edges = [0, *np.ravel(cropped), 10]
    for file, (first, last) in enumerate(pairwise(edges)):
        rows = east if file % 2 else in_order(west, east)
        hour = (rows[:, 0] - START_T) / HOUR_S
        feed(fleet, rows[(first <= hour) & (hour < last)], ledger)
    margin, cause = crossing(fleet, WEST)
    require(margin[1] > 0.6 * an_hour(west, 10))
    assert is_useful(margin, an_hour(west, 10), most=6) and cause


def test_other_vessels_of_the_same_hours_from_another_ledger():
    """They may be the same vessels, which another receiver heard."""
    rng, fleet = np.random.default_rng(0), Fleet()
    both = ais(rng, WEST, (0, 3), 30), ais(rng, WEST, (0, 3), 30)
    for rows, name in zip(both, ("file ann", "file bob"), strict=True):
        feed(fleet, rows, [], name)
    margin, cause = crossing(fleet, WEST)
    assert is_useful(margin, an_hour(np.vstack(both), 3), most=2) and cause

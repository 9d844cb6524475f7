"""The list of what is missing, and the margins of days that may lack rows."""

from datetime import date

import numpy as np
import pytest

from wakemap.history.missing import UNHEARD_ROWS, Lacking
from wakemap.past_replies import lacked_days

FIRST = date(2026, 1, 1).toordinal()
BLANK = {"margin": (0.0, 0.0)}


def replies(rows, figures=BLANK):
    days = range(FIRST, FIRST + rows.shape[1])
    lacking = Lacking([f"craft-{n:03d}" for n in range(len(rows))], days, rows)
    periods = [range(day, day + 1) for day in days]
    return lacking.replies(figures, periods, [figures] * len(days))


def test_a_short_list_has_each_craft_and_day():
    whole, periods = replies(np.array([[-1, 5, 5], [0, -1, UNHEARD_ROWS]]))
    assert whole["missing"] == [
        {"craft": "craft-001", "day": "2026-01-01", "rows": 0},
        {"craft": "craft-000", "day": "2026-01-02", "rows": 5},
        {"craft": "craft-000", "day": "2026-01-03", "rows": 5},
        {"craft": "craft-001", "day": "2026-01-03", "rows": UNHEARD_ROWS, "unheard": True},
    ]
    assert [its for period in periods for its in period["missing"]] == whole["missing"]


@pytest.mark.parametrize(
    ("craft", "days", "share"), [(300, 365, 1), (300, 365, 0.5), (3, 700, 0.8)]
)
def test_a_long_list_is_bounded_and_still_covers_every_day_and_row(craft, days, share):
    rows = np.where(np.random.default_rng(1).random((craft, days)) < share, 7, -1)
    rows[:, :10] = -1
    whole, periods = replies(rows)
    assert len(whole["missing"]) <= 1000 >= sum(len(its["missing"]) for its in periods)
    assert sum(its["rows"] for its in whole["missing"]) == rows.clip(0).sum()
    assert [sum(its["rows"] for its in p["missing"]) for p in periods] == [*rows.clip(0).sum(0)]
    assert lacked_days(whole["missing"]) == [its["from"] for its in periods if its["missing"]]


def test_only_a_day_that_lacks_nothing_has_a_margin_of_nothing():
    figures = {"margins": {"rightward": [0.0, 0.0], "leftward": [1.0, 2.0]}}
    _, (sound, lacking) = replies(np.array([[-1, 40]]), figures)
    assert sound["margins"] == figures["margins"]
    assert lacking["margins"] == {"rightward": (0, 40), "leftward": [1, 2]}
    assert replies(np.array([[0]]))[0]["margin"] == (0, 1)
    cells, _ = replies(np.array([[3]]), {"density_margins": [[0, 0], [0, 2]]})
    assert cells["density_margins"] == [(0, 3), [0, 2]]

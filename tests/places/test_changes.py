"""Which days raise an event, and the log that keeps them."""

import asyncio

import numpy as np
import pytest

from wakemap import changes
from wakemap.node.past import event_log, noticing
from wakemap.node.past.event_log import EventLog

WEEK = [60, 60, 60, 60, 60, 10, 4]


def day(passages, hours=24.0, until_h=24, **more):
    """Its margins are about as wide as those of New York's gates."""
    rate, half = passages / 2 / (hours or 1), 0.9 * (1 + passages) ** 0.5 / (hours or 1)
    margin = max(rate - half, 0), rate + half
    figures = {"rightward": rate, "leftward": rate, "margins": {"r": margin, "l": margin}}
    watch = {"hours": hours, "watched": 1.0, "watched_s": 3600 * hours, "missing": []}
    return figures | watch | {"last_watched": 3600 * until_h if hours else None} | more


def told(days):
    days = [(its if isinstance(its, dict) else day(its)) | {"at": k} for k, its in enumerate(days)]
    return [(change.day["at"], change.kind) for change in changes.changes(days)]


@pytest.mark.parametrize(
    ("days", "events"),
    [
        (WEEK * 6, []),
        ([*WEEK, 60, 2, 60], [(8, "stopped"), (9, "opened")]),
        (WEEK * 4 + [0] * 70 + WEEK * 6, [(28, "stopped"), (30, "closed"), (98, "opened")]),
        ([0] * 28 + WEEK * 6, [(28, "opened")]),
        ([*WEEK, 60, 300, 300, 60], [(8, "leapt")]),
        ([9] * 7 + [0, 9, 0, 0], [(10, "stopped")]),
        (WEEK * 3 + [0, *WEEK[1:]] + WEEK, [(21, "stopped"), (22, "opened")]),
    ],
    ids=["weekends", "a day", "a closure", "a new lane", "a leap", "a quiet lane", "a holiday"],
)
def test_a_change_is_told_once_on_its_first_day(days, events):
    assert told(days) == events


@pytest.mark.parametrize("left", [0, 0.1])
def test_a_long_closure_lasts_until_the_traffic_is_back(left):
    """Work boats may still pass. It begins and ends on a Thursday."""
    days = np.tile(WEEK, 14) * 1.0
    days[31:73] *= left
    assert told(days)[:3] == [(31, "stopped"), (33, "closed"), (73, "opened")]


@pytest.mark.parametrize("left", [0, 0.1])
def test_a_closure_stays_one_while_a_station_reads_only_its_last_weeks(left):
    days, logged = np.tile(WEEK, 20) * np.where(np.arange(140) < 31, 1, left), set()
    for end in range(len(days)):
        start = max(end - noticing._READ_DAYS, 0)
        events = ((start + at, kind) for at, kind in told(days[start:end]))
        logged |= {its for its in events if its[0] >= end - noticing._LOGGED_DAYS}
    assert logged == {(31, "stopped"), (33, "closed")}


@pytest.mark.parametrize(("before", "after", "kind"), [(0, 1, "opened"), (1, 5, "leapt")])
def test_a_quiet_weekend_does_not_have_a_rise_told_again(before, after, kind):
    days = np.tile(WEEK, 10) * np.where(np.arange(70) < 31, before, after)
    assert told(days) == [(31, kind)]


@pytest.mark.parametrize(
    "other",
    [
        day(0, hours=0),
        day(0, hours=6),
        day(0, watched=0.6),
        day(0, watched_s=43_200, missing=[{"craft": "a"}]),
        day(0, watched_s=43_200),
    ],
    ids=["unwatched", "for some hours", "in part", "without one sensor", "with one off"],
)
def test_a_day_that_was_watched_less_raises_none_and_is_no_measure(other):
    assert told([*WEEK, other]) == told([other, *WEEK[1:], 60]) == []


def test_a_night_is_not_held_against_a_morning():
    mornings = [day(60, hours=6, until_h=12)] * 7
    assert told([*mornings, day(0, hours=6, until_h=6)]) == []
    assert told([*mornings, day(0, hours=6, until_h=13)]) == [(7, "stopped")]


def test_twenty_steady_places_raise_under_one_a_week():
    """Their days vary by a quarter, and by chance besides."""
    draw, weeks = np.random.default_rng(188401), 100
    means = np.outer(np.geomspace(2, 300, 20), np.tile(WEEK, weeks) / 60)
    counts = draw.poisson(means * draw.lognormal(0, 0.25, means.shape))
    assert sum(len(told(place)) for place in counts.tolist()) < weeks


def test_the_log_outlasts_a_torn_line_and_a_clock_that_goes_back(tmp_path, monkeypatch):
    def add(text):
        asyncio.run(EventLog(tmp_path).add({"kind": "heard", "text": text}))

    add("first")
    with open(tmp_path / event_log.NAME, "ab") as file:
        file.write(b'\n{"id": 1, "te\xff')
    monkeypatch.setattr(event_log.time, "time", lambda: 1000.0)
    add("second")
    first, second = EventLog(tmp_path).since(0, 10)
    assert EventLog(tmp_path).since(first["id"], 10) == [second] and second["text"] == "second"

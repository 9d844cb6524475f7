"""What `--at` and `--since` take for a time."""

import time

import click
import pytest

from wakemap.cli._ask import unix_seconds


@pytest.mark.parametrize(
    "text",
    [
        "1767600000",
        "2026-01-05 08:00",
        "2026-01-05T09:00+01:00",
        "2026-01-05T08:00:00.000Z",
        "2026-01-05T08:00:00Z",
    ],
)
def test_a_date_is_in_utc_unless_it_has_an_offset(text):
    assert unix_seconds(None, None, text) == 1767600000


@pytest.mark.parametrize(
    ("text", "weekday", "hour"),
    [
        ("Thursday", 3, 0),
        ("tue 2000", 1, 20),
        ("Tuesday 8:00", 1, 8),
        ("Monday 00:00+01:00", 6, 23),
        ("Monday 08:00-05:00", 0, 13),
        ("Monday 03:00-0500", 0, 8),
    ],
)
def test_a_weekday_means_the_latest(text, weekday, hour):
    t = unix_seconds(None, None, text)
    assert (time.gmtime(t).tm_wday, t % 86_400) == (weekday, hour * 3600)
    assert 0 <= time.time() - t < 7 * 86_400 + 60


@pytest.mark.parametrize(
    "text",
    ["10/01/2026", "Tuesday 13:00 UTC+1", "noon", "13:00", "", "Monday 20.45", "1767600000000"],
)
def test_nothing_is_guessed(text):
    with pytest.raises(click.BadParameter, match="Unix seconds"):
        unix_seconds(None, None, text)


@pytest.mark.parametrize(
    "text", ["Monday 08:00-09:00", "2026-01-05 13:00 - 13:30", "tue 8:00-9:00"]
)
def test_a_span_is_not_taken_for_a_time_and_its_offset(text):
    with pytest.raises(click.BadParameter, match="looks like a span"):
        unix_seconds(None, None, text)

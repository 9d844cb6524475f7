"""When the clocks may change. A fleet knows no time zone, and its hours are those of UTC."""

from datetime import UTC, datetime, timedelta

from wakemap.batch import LATEST_T

_SUNDAYS = (3, 8), (3, 25), (4, 1), (9, 24), (10, 1), (10, 25), (11, 1)
"""North America, Europe, Australia and New Zealand change on the first from these dates."""


def may_have_changed(first_t: float, last_t: float) -> bool:
    first, last = (datetime.fromtimestamp(min(max(t, 0), LATEST_T), UTC) for t in (first_t, last_t))
    days = (
        datetime(year, *day, tzinfo=UTC)
        for year in (first.year, first.year + 1)
        for day in _SUNDAYS
    )
    return any(first < day + timedelta(6 - day.weekday()) < last for day in days)

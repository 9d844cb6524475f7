"""When the clocks change. A fleet knows no time zone, and its hours are those of UTC."""

from datetime import UTC, datetime, timedelta

import numpy as np

from wakemap.area import Floats
from wakemap.batch import LATEST_T
from wakemap.model.settings import present as settings

_SUNDAYS = (3, 8), (3, 25), (4, 1), (9, 24), (10, 1), (10, 25), (11, 1)
"""North America, Europe, Australia and New Zealand change on the first from these dates."""


def last_change_t(t: float) -> float:
    """The start of the latest day on which they may have."""
    now = datetime.fromtimestamp(min(max(t, 0), LATEST_T), UTC)
    days = (
        datetime(year, *day, tzinfo=UTC) for year in (now.year - 1, now.year) for day in _SUNDAYS
    )
    sundays = (day + timedelta(6 - day.weekday()) for day in days)
    return max(day for day in sundays if day < now).timestamp()


def misfit(before: Floats, since: Floats, by: int) -> float:
    """Of two timetables, as vessel time in each hour of the day, if the first is moved."""
    before, since = (np.sqrt(own.clip(0) / max(own.sum(), 1e-9)) for own in (before, since))
    return round(float(((np.roll(before, by) - since) ** 2).sum()), 6)


def moved_hours(before: Floats, since: Floats) -> int:
    """By how many hours a timetable has plainly moved."""
    misfits = {by: misfit(before, since, by) for by in (0, -1, 1)}
    best = min(misfits, key=misfits.__getitem__)
    return best * (misfits[0] > settings.MOVED_MISFIT * misfits[best] + settings.LEAST_MISFIT)

"""Compares a place's days, and tells on which of them its traffic has changed.

A day is a period of a past gate or zone, as a station gives it.
"""

from collections.abc import Iterator, Mapping, Sequence
from statistics import median_low
from typing import Any, Literal, NamedTuple

Days = Mapping[str, Any]
Kind = Literal["stopped", "closed", "opened", "leapt"]

WEEKS = 4
"""A day is held against the same weekday of so many weeks before."""
_STOPPED, _LEAPT = 1 / 5, 3
_FEWEST_PASSAGES, _FEWEST_VESSEL_HOURS = 15, 5
"""That must have failed to come, in days running. Fewer often do so by chance."""
_DAYS_TO_CLOSE = 3


class Traffic(NamedTuple):
    """Passages an hour in both directions, or vessels under way; and the 95% margin."""

    value: float
    low: float
    high: float

    @classmethod
    def of(cls, days: Days) -> "Traffic":
        if "vessels" in days:
            return cls(days["vessels"], *days["margin"])
        low, high = map(sum, zip(*days["margins"].values(), strict=True))
        return cls(days["rightward"] + days["leftward"], low, high)

    def times(self, factor: float) -> "Traffic":
        return Traffic(*(factor * each for each in self))


class Change(NamedTuple):
    kind: Kind
    day: Days
    usual: float
    """The `Traffic` of its like weekdays."""


def watched_alike(one: Days, other: Days) -> bool:
    """As much of the place, for as long, and by as many sensors. One that is off, or whose rows are
    missing, may be the only one that sees these vessels."""
    sizes = "hours", "watched", "watched_s"
    return all(0 < 0.9 * max(one[s], other[s]) <= min(one[s], other[s]) for s in sizes)


def _is_like(day: Days, other: Days) -> bool:
    """A watch of the morning says nothing of the night."""
    if not watched_alike(day, other):
        return False
    return bool(
        abs((day["last_watched"] - other["last_watched"] + 43_200) % 86_400 - 43_200) <= 7200
    )


def changes(days: Sequence[Days]) -> Iterator[Change]:
    """`days` follow each other. A change that lasts is told once, and a stop again as `closed`."""
    before, run, lacked = "usual", 0, 0.0
    busiest = [0.0] * 7  # Of each weekday. It lasts through a stop, which like weekdays do not.
    verdict: Kind | Literal["usual"]
    for at, day in enumerate(days):
        earlier = (its for its in days[at % 7 : at : 7][-WEEKS:] if _is_like(day, its))
        if not (like := [Traffic.of(its).times(day["hours"]) for its in earlier]):
            continue
        now, usual, most = Traffic.of(day).times(day["hours"]), median_low(like), max(like)
        fewest = _FEWEST_VESSEL_HOURS if "vessels" in day else _FEWEST_PASSAGES
        busiest = busiest if before == "stopped" else [0.0] * 7
        busiest[at % 7] = max(busiest[at % 7], most.value)
        lacked = lacked + usual.value if now.value <= _STOPPED * usual.value else 0
        if lacked >= fewest and now.high < usual.low:
            verdict = "stopped"
        elif now.value < max(busiest[at % 7] / 2, fewest / 3):
            continue  # Too little to tell.
        elif before == "stopped":
            verdict = "opened"
        elif now.value < _LEAPT * most.value:
            verdict = "usual"
        elif now.value >= 2 * fewest and now.low > most.high:
            verdict = "opened" if most.value <= now.value / 20 else "leapt"
        else:
            continue  # A quiet weekend does not end a rise.
        before, run = verdict, run + 1 if verdict == before else 1
        if verdict != "usual" and run == 1:
            yield Change(verdict, day, usual.value / day["hours"])
        elif verdict == "stopped" and run == _DAYS_TO_CLOSE:
            yield Change("closed", day, usual.value / day["hours"])

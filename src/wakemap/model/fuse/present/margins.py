"""The 95% range around a count, and what makes it wide.

Passes of vessels are a Poisson count, so the range is Wilson's (1927), with the map's own error.
It is then widened to hold every other *reading*: a count that the same bodies allow.
"""

from collections.abc import Iterable
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.model.fuse.pieces import Period
from wakemap.model.settings import present as settings

When = Period | float
"""A period, or a time of the week in Unix seconds."""
Cause = Literal[
    "few_vessels", "unwatched", "guessed_watch", "mixed_sensors", "changing", "other_days"
]
Reading = tuple[Cause, Any]
"""Why the counts may be otherwise, and those other counts."""


class Margin(NamedTuple):
    low: float
    high: float
    cause: Cause | None
    """What widens it most, if it is wide."""


class Margins(NamedTuple):
    """A `Margin` for each of n counts."""

    low: Floats
    high: Floats
    cause: NDArray[np.object_]

    def each(self) -> list[Margin]:
        return list(map(Margin, *(column.ravel().tolist() for column in self)))


class Evidence(NamedTuple):
    """What stands behind some counts. Each field is a number, or has one for each count."""

    passes: Any
    """Of distinct vessels."""
    one: Any
    """What one more pass would add to the count."""
    one_then: Any = 0.0
    """The same, for a pass in the hour that is asked about."""
    doubt: Any = 0.0
    """Any further standard error."""
    watched: Any = 1.0
    """The share of the water that was watched. The rest may be as busy."""
    missed: Any = 0.0
    """What a mere glimpse of some of the water may have missed."""


def around(counts: Any, when: When, evidence: Evidence, readings: Iterable[Reading]) -> Margins:
    share = settings.DOUBT[when if isinstance(when, str) else "at"]
    low, high = _wilson(counts, share, evidence)
    least = 2 * 1.96 * share * counts
    widened: dict[Cause, Any] = {"few_vessels": high - low - least}
    lowest, highest = low, high
    for cause, others in readings:
        other_low, other_high = _wilson(others, settings.DOUBT["all"], evidence)
        beyond = np.maximum(low - other_low, 0) + np.maximum(other_high - high, 0)
        widened[cause] = np.maximum(widened.get(cause, 0), beyond)
        lowest, highest = np.minimum(lowest, other_low), np.maximum(highest, other_high)
    unseen = evidence.watched == 0
    top = highest / np.where(unseen, 1, evidence.watched) + evidence.missed
    widened["unwatched"] = np.where(unseen, np.inf, top - highest)
    worst = np.argmax(np.broadcast_arrays(*widened.values()), axis=0)
    is_wide = top - lowest > least + settings.WIDE * counts
    causes = np.array([*widened, None], object)[np.atleast_1d(np.where(is_wide, worst, -1))]
    return Margins(np.atleast_1d(lowest), np.atleast_1d(top), causes)


def _wilson(counts: Any, share: float, evidence: Evidence) -> tuple[Floats, Floats]:
    each = (counts + evidence.one) / (evidence.passes * (counts > 0) + 1)
    variance = each * (counts + each) + evidence.doubt**2 + (share * counts) ** 2
    # In a quiet hour, its own few passes are the greater doubt.
    hourly = evidence.one_then * (counts + evidence.one_then)
    middle = counts + 1.92 * np.where(hourly > variance, evidence.one_then, each)
    half = 1.96 * np.sqrt(np.maximum(variance, hourly))
    return np.maximum(middle - half, 0), middle + half


def unevenness(watched_s: Floats, weights: Floats) -> tuple[float, float]:
    """The mean of some times over their harmonic mean, and that mean. A pass in water that was
    hardly watched counts for many, so together they tell less by this factor."""
    if not weights.any():
        return 1, 1
    mean_s, rate = np.average([watched_s, 1 / watched_s], axis=1, weights=weights).tolist()
    return mean_s * rate, mean_s

"""Writes what a station lacks as a reply's `missing`, whose size follows from the question alone.

A short list has an entry for each craft and day. A longer one has ranges of days, and one that
would still be too long has a single entry for all craft.
"""

from collections.abc import Sequence
from datetime import date
from typing import Any, NamedTuple

import numpy as np

from wakemap.history.grid import Ints
from wakemap.past_replies import Missing

UNHEARD_ROWS = 200 * 86_400
"""What a craft that is out of reach may have saved in a day: 200 rows a second."""
_MOST_ENTRIES = 1000


class Lacking(NamedTuple):
    craft: list[str]
    days: range
    rows: Ints
    """By craft and day, at most. It is -1 where nothing is lacking, and 0 if only a watch is."""

    def dated(self, days: range, figures: dict[str, Any], most: int) -> dict[str, Any]:
        """The fields of a reply for some of its days, with up to so many entries."""
        rows = self.rows[:, days.start - self.days.start : days.stop - self.days.start]
        missing = Lacking(self.craft, days, rows)._entries(most)
        if missing:
            figures = _allowing_for(figures, max(int(rows.clip(0).sum()), 1))
        return {"from": _date(days[0]), "to": _date(days[-1]), **figures, "missing": missing}

    def replies(
        self, whole: dict[str, Any], periods: Sequence[range], figures: Sequence[dict[str, Any]]
    ) -> tuple[dict[str, Any], list[dict[str, Any]]]:
        """For all its days, and for each period."""
        is_short = np.count_nonzero(self.rows >= 0) <= _MOST_ENTRIES
        most = _MOST_ENTRIES if is_short else max(_MOST_ENTRIES // len(periods), 1)
        each = [self.dated(days, its, most) for days, its in zip(periods, figures, strict=True)]
        return self.dated(self.days, whole, _MOST_ENTRIES), each

    def _entries(self, most: int) -> list[Missing]:
        lacks = self.rows >= 0
        if np.count_nonzero(lacks) <= most:
            return [self._entry(at, day, day + 1) for day, at in np.argwhere(lacks.T).tolist()]
        edges = np.argwhere(np.diff(lacks, prepend=False, append=False))
        if len(edges) <= 2 * most:
            return [self._entry(at, a, b) for at, a, _, b in edges.reshape(-1, 4).tolist()]
        crafts, first, end = np.unique(edges[:, 0]), edges[:, 1].min(), edges[:, 1].max()
        if len(crafts) <= most:
            own = ((at, np.flatnonzero(lacks[at])) for at in crafts.tolist())
            return [self._entry(at, days[0], days[-1] + 1) for at, days in own]
        entry = self._entry(crafts[0], first, end)
        return [entry | {"rows": int(self.rows.clip(0).sum()), "other_craft": len(crafts) - 1}]

    def _entry(self, at: int, first: int, end: int) -> Missing:
        rows = self.rows[at, first:end].clip(0)
        entry = Missing(craft=self.craft[at], day=_date(self.days[first]), rows=int(rows.sum()))
        if end > first + 1:
            entry["last_day"] = _date(self.days[end - 1])
        if rows.max() >= UNHEARD_ROWS:
            entry["unheard"] = True
        return entry


def _date(day: int) -> str:
    return date.fromordinal(day).isoformat()


def _allowing_for(figures: dict[str, Any], rows: int) -> dict[str, Any]:
    """Water that reads as unwatched may have been watched by what is lacking. Each of those rows
    may then be a vessel, or a passage in an hour. Watched water has its own hours' margin."""

    def widened(margin: Sequence[float]) -> Sequence[float]:
        return margin if margin[1] else unknown

    unknown = 0.0, float(rows)
    if "margins" in figures:
        return figures | {"margins": {k: widened(its) for k, its in figures["margins"].items()}}
    if "margin" in figures:
        return figures | {"margin": widened(figures["margin"])}
    return figures | {"density_margins": [*map(widened, figures["density_margins"])]}

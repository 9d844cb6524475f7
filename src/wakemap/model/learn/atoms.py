"""Atoms: nearly straight stretches of one vessel's track, the units that are given a pattern.

A craft keeps a bounded number of recent ones, as sums, so that it can change its mind about them.
A row that continues no track is an atom of its own.
"""

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.batch import MAX_ROWS, Batch
from wakemap.model._tracks import CONFIRMED_HITS, Tracker
from wakemap.model.learn import paths

ATOM = np.dtype(
    [
        *((name, "i8") for name in ("track", "vessel", "rows", "hits", "touched", "live")),
        ("seat", "i8"),  # Its table in the mixture, or -1.
        ("filed", "i8"),  # The component that holds its statistics, or -1 before its first fold.
        ("counted", "i8"),  # How many of its rows are in that component's count.
        *((name, "f8") for name in ("first_t", "last_t", "interval_s")),
        ("trust", "f8"),  # Nats for its seat from before a restart, times the rows of that time.
        ("last", "f8", 4),
        ("t", "f8"),
        ("tt", "f8"),
        ("z", "f8", 4),
        ("tz", "f8", 4),
    ]
)
NO_VESSEL = 0
"""The vessel of an atom that was recalled from a body."""
MOVING_M_S = 0.5
"""A knot. Slower atoms are only counted."""
MAX_LONE = 400
MAX_CONFIRMED = 400
_SLACK = 100


class Atoms:
    """`table` has one ATOM each, and `paths` their sums by leaf."""

    def __init__(self) -> None:
        self.tracker, self.paths = Tracker(), paths.Paths()
        self.hold(np.zeros(0, ATOM))

    @property
    def table(self) -> NDArray[np.void]:
        return self._room[: self.tracker.used]

    def follow(self, batch: Batch) -> bool:
        """Adds a batch. Returns whether it holds more than known vessels that sail on a little."""
        if self.tracker.used + len(batch) > len(self._room):
            self.hold(self.table, len(batch))
        columns = np.array([batch.t, batch.x, batch.y, batch.vx, batch.vy], float)
        track = None if batch.track is None else np.ascontiguousarray(batch.track, np.int64)
        owners, rows, news = self.tracker.follow(columns, track, batch.t.argsort(kind="stable"))
        self.paths.add(owners, rows)
        return news

    @property
    def confirmed(self) -> NDArray[np.bool_]:
        return self.table["hits"] >= CONFIRMED_HITS

    @property
    def tracking(self) -> bool:
        """Whether rows tend to continue tracks. If so, a row that does not is no vessel."""
        return self.tracker.tracked_share > 0.3

    def moving(self, segments: Floats) -> NDArray[np.bool_]:
        """The atoms that make a knot or more, by a margin that noise is unlikely to give."""
        margin = 8 * min(self.tracker.sensor["velocity_variance"], 0.1) / self.table["rows"]
        vx, vy = segments[:, 3], segments[:, 4]
        return vx * vx + vy * vy >= MOVING_M_S**2 + margin

    def overdue(self) -> NDArray[np.bool_] | None:
        """The atoms to let go of, longest unseen first, once there are too many."""
        stored = len(self.paths)
        if self.tracker.used <= min(MAX_LONE, MAX_CONFIRMED) and stored <= paths.MAX_ENTRIES:
            return None
        old = np.zeros(self.tracker.used, bool)
        by_age = np.argsort(self.table["touched"], kind="stable")
        confirmed = self.confirmed[by_age]
        for kind, limit in ((by_age[confirmed], MAX_CONFIRMED), (by_age[~confirmed], MAX_LONE)):
            if len(kind) > limit:
                old[kind[: len(kind) - limit + _SLACK]] = True
        if stored > paths.MAX_ENTRIES:
            held = self.paths.sizes(len(old))[by_age]
            old[by_age[np.cumsum(held) - held < stored // 4]] = True
        return old if old.any() else None

    def drop(self, old: NDArray[np.bool_]) -> None:
        self.paths.keep(~old)
        self.hold(self.table[~old])

    def hold(self, table: NDArray[np.void], rows: int = MAX_ROWS) -> None:
        self._room = np.zeros(len(table) + rows + _SLACK, ATOM)
        self._room[: len(table)] = table
        self.tracker.hold(self._room, len(table))

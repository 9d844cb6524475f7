"""Publishes what a stream held back, once it has fallen quiet.

Gossip carries a coarse body, which lags behind the fine one that the origin and the keepers hold.
*Settling* replaces the coarse body by the fine one. It needs no agreement: the summary is already
published, and whoever holds its fine body gets the same bytes. The origin does it first, and the
keepers a little later, in case that it is gone.
"""

from math import inf

from wakemap.replication.part import Part, Shared
from wakemap.replication.state.registers import Summary, Version

QUIET_S = 6.0
"""Longer than a radar's scan, so that a working sensor never causes it."""
_KEEPERS_WAIT_S = 1.5


class Settling(Part):
    def __init__(self, shared: Shared) -> None:
        super().__init__(shared)
        self._held_since: dict[int, tuple[Version, float]] = {}
        """A tail may have been quiet for long by the time that it is published."""

    def tick(self) -> None:
        for summary in (*self._ledger.own.values(), *self._ledger.floors.values()):
            if summary:
                self._settle(summary, QUIET_S)
        for _, held in self._ledger.kept.values():
            if held:
                if self._held_since.get(held.key, (None,))[0] != held.version:
                    self._held_since[held.key] = held.version, self._io.now
                self._settle(held, QUIET_S + _KEEPERS_WAIT_S, self._held_since[held.key][1])

    def _settle(self, summary: Summary, quiet_s: float, held_since: float = inf) -> None:
        entry = self._replica.entries.get(summary.key)
        if entry is None or entry.register.settled or entry.register.version != summary.version:
            return
        quiet_since = entry.came_at if entry.advanced_at is None else entry.advanced_at
        quiet_since = min(quiet_since, held_since)
        if summary.n and summary.exact is not None and self._io.now - quiet_since > quiet_s:
            self._replica.offer(summary.settle())

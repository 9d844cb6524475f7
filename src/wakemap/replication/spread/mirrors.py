"""Asks neighbours for the changes of their vectors that this craft missed, or for a snapshot.

A few mirrors show a craft all that it lacks, unless one neighbour is the only way to its side. So
where the channel has no room, the others wait. None waits for ever.
"""

from math import inf

from wakemap.replication.spread import frames
from wakemap.replication.spread.airtime import LOSSY_FROM, ROOMY_LOAD, Airtime
from wakemap.replication.spread.neighbours import Neighbour, Neighbours

_ASK_EVERY_S = 0.25  # A beat.
_SNAPSHOT_RETRY_S = 1.5  # A lossy channel's beats take that long over one.
_SNAPSHOTS_APART_S = 0.2, 1.0, 4.0, 10.0, 25.0
"""With too few mirrors; with room; on a full channel; on one also lossy; and while far behind, or
in a jam."""
_HEAD_START_S = 30.0
"""Of a snapshot that is needed, or begun. One that never comes then yields to the rest."""
_ENOUGH_MIRRORS = 3  # As many relays as cover a craft, as a rule.
_MIRRORS_IN_A_JAM = 4
_STALE_IN_A_JAM_S = 16.0
"""For which the others are not mended. A change that all must get is sent four times there."""
_SPARE_WAITS_S = 5.0, 40.0
"""In a jam, for a snapshot that is not needed: to see whether a backlog comes without it; and if
one does, until that is over."""
_FAR_BEHIND = 20
"""Lacks. On a full channel, they come before further mirrors."""


def _uncovered(neighbours: list[Neighbour], by: list[Neighbour]) -> list[Neighbour]:
    covered = frozenset[int]().union(*(n.hears for n in by))
    return [n for n in neighbours if n.craft not in covered]


class Mirrors:
    def __init__(
        self, neighbours: Neighbours, assembly: frames.Assembly, airtime: Airtime, me: int
    ) -> None:
        self._neighbours, self._assembly, self._airtime = neighbours, assembly, airtime
        self._me, self._behind_at = me, -inf
        self._fetching: tuple[Neighbour | None, float] = None, -inf
        """Whose snapshot it asks for, and since when."""

    def due(self, now: float, lacks: int) -> list[frames.Lost]:
        """Of whoever can hear that."""
        if lacks > _FAR_BEHIND:
            self._behind_at = now
        near = [n for n in self._neighbours.by_bit.values() if not n.is_deaf_to(self._me)]
        due = [
            n for n in near if n.lost and now - n.asked_at >= _ASK_EVERY_S * 1.5 ** min(n.asks, 6)
        ]
        if not due:
            return []
        mirrored, asked = (
            [n for n in near if not n.unmirrored],
            [n for n in due if not n.unmirrored],
        )
        if self._airtime.jammed:
            best = sorted(mirrored, key=Neighbour.as_helper)[:_MIRRORS_IN_A_JAM]
            needed = best + _uncovered(asked, best)
            asked = [n for n in asked if n in needed or now - n.mirrored_at > _STALE_IN_A_JAM_S]
        unmirrored = [n for n in due if n.unmirrored and now - n.asked_at >= _SNAPSHOT_RETRY_S]
        if unmirrored and (chosen := self._next_snapshot(unmirrored, mirrored, now, lacks)):
            asked += [chosen] * (chosen in unmirrored)
        return [self._ask(neighbour, now) for neighbour in asked]

    def _spare_waits_s(self, neighbour: Neighbour) -> float:
        return _SPARE_WAITS_S[self._behind_at > neighbour.met_at - _SPARE_WAITS_S[0]]

    def _ask(self, neighbour: Neighbour, now: float) -> frames.Lost:
        neighbour.asked_at, neighbour.asks = now, neighbour.asks + 1
        tag = neighbour.mirror.tag if neighbour.mirror else None
        held = self._assembly.held((neighbour.address, False))
        return frames.Lost(neighbour.craft, tag, neighbour.later(), held)

    def _next_snapshot(
        self, unmirrored: list[Neighbour], mirrored: list[Neighbour], now: float, lacks: int
    ) -> Neighbour | None:
        """A new mirror is costly, so they take turns. One is needed where there are too few, or
        where no mirrored neighbour hears its craft: that may be the only way to its side."""
        airtime, needed = self._airtime, _uncovered(unmirrored, mirrored)
        few, lossy = len(mirrored) < _ENOUGH_MIRRORS, airtime.loss > LOSSY_FROM
        busy = airtime.load > ROOMY_LOAD if lossy else airtime.busy
        pace = 0 if few else 1 if not busy else 3 if lossy and not needed else 2
        if not few and ((airtime.busy and lacks > _FAR_BEHIND) or (airtime.jammed and not needed)):
            pace = 4

        if airtime.jammed and not few:
            waited = (n for n in unmirrored if now - n.met_at > self._spare_waits_s(n))
            if not (unmirrored := needed or [*waited]):
                return None

        def waits_since(n: Neighbour) -> float:
            begun = self._assembly.held((n.address, False)) is not None
            return max(n.asked_at, n.met_at) - _HEAD_START_S * (begun + (n in needed))

        last, began = self._fetching
        if now - began > _SNAPSHOTS_APART_S[pace]:
            last = min(unmirrored, key=waits_since)
            self._fetching = last, now
        return last

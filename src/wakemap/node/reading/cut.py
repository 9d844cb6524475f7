"""Which of the replica's summaries readers are shown.

Most steps only count, and leave the map as it is. While the cut is *pinned* to a map, they pass at
once. A craft whose step changes a shape is *held* at its last reading, until a newer map has it.
"""

from collections.abc import Mapping, Set
from typing import NamedTuple

from wakemap import model
from wakemap.replication import Face, Reading, owner


def shapes(reading: Reading | None) -> object:
    """All of it that the map depends on."""
    if not (reading and reading.batches):
        return None
    mapped = [(head.stream, model.shape(head.body)) for head in reading.mapped if head.body]
    return mapped, bool(reading.unmapped_rows)


class Backlog(NamedTuple):
    """The newest readings of the craft that were held at some time."""

    readings: dict[int, Reading | None]
    changes: int
    """The replica's, then."""


class Cut:
    def __init__(self, craft: Face) -> None:
        self._craft = craft
        self._pinned: dict[int, Reading] | None = None
        self._discards = craft.roster.discards
        self._complete = -1
        self.held: set[int] = set()

    @property
    def readings(self) -> Mapping[int, Reading]:
        return self._craft.readings if self._pinned is None else self._pinned

    @property
    def complete(self) -> int:
        """So many of the replica's `changes` are all shown."""
        return self._complete if self.held else self._craft.changes

    @property
    def may_stay_pinned(self) -> bool:
        """Whether it has all that every read must reflect. A craft takes a retired one's calls."""
        craft = self._craft
        has_own = craft.me not in self.held or self._counts_all_of(craft.me)
        has_own = has_own and self.held.isdisjoint(craft.roster.retired)
        is_current = craft.ready and craft.roster.discards == self._discards
        return has_own and is_current and self.complete >= craft.vouched

    def _counts_all_of(self, craft: int) -> bool:
        """As when it has only settled."""
        shown, newest = self.readings.get(craft), self._craft.readings.get(craft)
        return bool(
            shown and newest and (shown.token, shown.batches) == (newest.token, newest.batches)
        )

    def covers(self, version: Mapping[int, int]) -> bool:
        """Of a version that the replica covers. It may say no in doubt."""
        held = ((s, n) for s, n in version.items() if s >= 0 and owner(s) in self.held)
        return all(
            (its := self.readings.get(owner(stream))) and its.token.get(stream, 0) >= n
            for stream, n in held
        )

    def pin(self) -> None:
        self._pinned, self._discards = dict(self._craft.readings), self._craft.roster.discards
        self._complete = self._craft.changes

    def release(self) -> Set[int]:
        """Shows the replica as it is. Like the next two, it returns the craft that have moved."""
        moved, self.held, self._pinned = self.held, set(), None
        return moved

    def follow(self, crafts: Set[int]) -> Set[int]:
        """The replica has changed their readings. One that is held stays so even if its shape comes
        back, or a map that is being fused would take its count backwards."""
        if self._pinned is None:
            return crafts
        for craft in crafts - self.held:
            if shapes(new := self._craft.readings.get(craft)) == shapes(self._pinned.get(craft)):
                self._show(craft, new)
            else:
                self.held.add(craft)
        return crafts - self.held

    def backlog(self) -> Backlog:
        return Backlog({c: self._craft.readings.get(c) for c in self.held}, self._craft.changes)

    def advance(self, backlog: Backlog) -> Set[int]:
        """To a map that has these."""
        for craft, reading in backlog.readings.items():
            self._show(craft, reading)
        self.held -= (moved := backlog.readings.keys())
        self._complete = backlog.changes
        self.follow(moved)
        return moved

    def _show(self, craft: int, reading: Reading | None) -> None:
        if self._pinned is not None:
            self._pinned.pop(craft, None)
            self._pinned |= {craft: reading} if reading else {}

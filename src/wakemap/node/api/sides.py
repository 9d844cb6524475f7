"""Whether a craft's side of the fleet may count AIS that others hear too (journal/shared-ais.md).

1. A side *leads* if it has most craft, or all that have had a feed.
2. A report counts only once a leading side has been heard from, at about its time or later.
3. A side that does not lead holds its reports, until it leads and one is back that may know them.
4. The others may just be off, so a hold lapses. But a side that lost more craft at one stroke than
   it kept was *cut off*, and its hold lapses only once most of those are back or retired.
5. A backlog that is nearly full ends any hold.
"""

import math
from bisect import bisect_left
from collections.abc import Callable, Collection

from msgspec import Struct

from wakemap.replication import Face

MOST_BACKLOG_ROWS = 1_000_000
WITNESSES = 3
"""The first living craft remember for all. Of three, one has not just restarted."""
_FULL_ROWS = MOST_BACKLOG_ROWS * 9 // 10
_TRUSTED_S = 1.6
"""After news from a leading side. With a notice's way, that is what a partition can double."""
_HELD_S = 1200.0
"""Twice the partition that the fleet is built for."""
_BOOTS_S = 20.0
"""A craft that is among few for no longer may just have booted before the rest."""
_STEADY_S = 15.0
"""A craft that seems to live for less may be long off, and only its last news has come."""
_AT_ONCE_S = 30.0
_PARTING_S = 10.0
"""The craft beyond one cut fall silent within this."""


class Hold(Struct, frozen=True):
    """What a restart must not forget."""

    away: frozenset[int] = frozenset()
    """Those that have been beyond since it began, and so may know all that was counted there."""
    lost: frozenset[int] = frozenset()
    """Those from which it was cut off."""


class Side:
    def __init__(self, craft: Face, hold: Hold, keep: Callable[[Hold], None]) -> None:
        self._craft, self._kept, self._keep = craft, hold, keep
        self._apart_since_s = craft.now - _BOOTS_S - 1 if hold.away else math.inf
        self._away, self._lost = hold.away, hold.lost
        self._parted_s = -math.inf
        self._came_s: dict[int, float] = {}
        self._steady: frozenset[int] = frozenset()
        self._went_s: dict[int, float] = {}
        self.trusted_until_s = -math.inf
        """What was ready to count by then may be counted."""
        self.waits = ""
        """Why it holds its reports."""

    @property
    def is_apart(self) -> bool:
        return self._apart_since_s < math.inf

    def weigh(self, living: Collection[int], fed: set[int], backlog_rows: int) -> None:
        craft, now = self._craft, self._craft.now
        every, side = craft.others | {craft.me}, frozenset([craft.me, *living])

        def leads(some: Collection[int]) -> bool:
            return 2 * len(some) + (min(every) in some) > len(every) or fed.issubset(some)

        fed, went = fed & every, self._follow(side) & every
        self._away, self._lost = self._away & every, self._lost & every
        if 2 * len(self._lost - self._steady) < len(self._lost):
            # Most are back. Any that may know the reports now have the usual time to follow.
            self._lost, self._apart_since_s = frozenset(), now - _BOOTS_S - 1
        outnumbered = len(went) + (min(went | side) in went) > len(side)
        if not leads(side):
            is_cut = not self._lost and outnumbered and bool(went & fed)
            if is_cut or not self.is_apart:
                self._parted_s = now
            if now - self._parted_s < _PARTING_S:
                self._away |= every - side
                self._lost |= went if is_cut or self._lost else frozenset()
        if backlog_rows >= _FULL_ROWS and self.is_apart:
            self._apart_since_s, self._lost = -math.inf, frozenset()
        apart_s = now - self._apart_since_s
        lapsed = apart_s > _HELD_S and not self._lost
        may_be_booting = apart_s < _BOOTS_S and self._away.isdisjoint(self._went_s.keys() & fed)
        if not leads(side):
            self._away = (self._away - self._steady) or every - side
            self._apart_since_s = min(self._apart_since_s, now)
        elif may_be_booting or self._is_told(side, fed) or (lapsed and leads(self._steady)):
            self._apart_since_s, self._away, self._lost = math.inf, frozenset(), frozenset()
        holds = self.is_apart and not lapsed
        lasting = holds and (self._lost or apart_s >= _BOOTS_S)
        if (hold := Hold(self._away, self._lost) if lasting else Hold()) != self._kept:
            self._keep(hold)
            self._kept = hold
        self.waits = _why(bool(self._lost)) if holds else ""
        if self.is_apart:
            self.trusted_until_s = math.inf if lapsed else -math.inf
            return
        latest = [craft.me, *sorted(living, key=craft.silent_s)]
        last = latest[bisect_left(range(len(latest)), True, key=lambda i: leads(latest[: i + 1]))]
        self.trusted_until_s = now - (last != craft.me) * craft.silent_s(last) + _TRUSTED_S

    def _follow(self, side: frozenset[int]) -> frozenset[int]:
        """Gives those that have just fallen silent."""
        now = self._craft.now
        self._went_s |= dict.fromkeys(self._steady - side, now)
        self._went_s = {c: at for c, at in self._went_s.items() if now - at < _AT_ONCE_S}
        self._came_s = {c: self._came_s.get(c, now) for c in side}
        self._steady = frozenset(c for c, at in self._came_s.items() if now - at > _STEADY_S)
        return frozenset(self._went_s.keys() - side)

    def _is_told(self, side: frozenset[int], fed: set[int]) -> bool:
        knowing = _knowing(self._away, fed) | _knowing(self._lost, fed) & self._away
        return not self._away or any(self._craft.sure_of(c, False) for c in knowing & side)


def _knowing(beyond: frozenset[int], fed: set[int]) -> frozenset[int]:
    """Feeds' craft and witnesses. Any other boat that crosses brings no memory."""
    return beyond & {*sorted(beyond)[:WITNESSES], *fed}


def _why(cut_off: bool) -> str:
    until = "until they are back or retired" if cut_off else f"for up to {_HELD_S / 60:g} minutes"
    return (
        "craft that may be counting the same AIS, on a larger side, are out of reach; its reports "
        f"wait for them, {until}"
    )

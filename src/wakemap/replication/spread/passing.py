"""Passes many leaps on at once, as after a partition, for two bits a stream.

All craft on one side are equally far behind. So a craft that has leapt needs no ask to know where
its neighbours stand: they are where it was. In each of its frames it names the streams on which it
has leapt, and its tutor. That sends it all the others on which the tutor has leapt. A lost frame
then costs only its own leaps, whereas a lost offer or ask leaves a tutor idle.

This only guesses who lacks what. A leap that does not fit is harmless, and `listings` find whatever
was not passed on.
"""

from collections import Counter
from collections.abc import Container
from math import inf
from typing import NamedTuple

from wakemap.replication.part import Part, Shared
from wakemap.replication.recent import since
from wakemap.replication.spread import frames, records
from wakemap.replication.spread.airtime import Airtime
from wakemap.replication.spread.backlog import Backlog, Presumed
from wakemap.replication.spread.neighbours import Neighbour
from wakemap.replication.spread.wants import FAR_MARKS
from wakemap.replication.state.entry import Entry
from wakemap.replication.state.streams import home, owner

_FEW = 8  # So many leaps are offered one by one.
_IDLE_BEATS, _TOLD_BEATS = 8, 4
_LATELY_S = 60.0  # A stream that has moved since then is less than a landmark behind.


class _Told(NamedTuple):
    """By a neighbour."""

    leapt: frozenset[int]
    needless: frozenset[int]
    """With those."""
    is_pupil: bool
    at: float


class Passing(Part):
    def __init__(self, shared: Shared, airtime: Airtime, backlog: Backlog) -> None:
        super().__init__(shared)
        self._airtime, self._backlog = airtime, backlog
        self._before: dict[int, Presumed] = {}
        """By craft: where this one stood on its stream until it leapt."""
        self._leapt_at = self._needed_at = -inf
        self._spared_at: dict[int, float] = {}
        self._told: dict[Neighbour, _Told] = {}

    @property
    def _named(self) -> dict[int, Presumed]:
        return self._before if len(self._before) > _FEW else {}

    def spare(self, key: int) -> None:
        """It needs no leap of that stream unasked: it has had one, or is ahead of another craft."""
        if key == home(craft := owner(key)):
            self._spared_at[craft] = self._io.now

    def on_leapt(self, entry: Entry, before: Presumed) -> bool:
        """Whether it passes that on. Otherwise it must be offered."""
        is_far = entry.mark - before.mark > FAR_MARKS or not before.epoch
        if not is_far or entry.key != home(craft := entry.craft) or craft in self._before:
            return False
        self._before[craft] = before
        self._leapt_at = self._needed_at = self._io.now
        for pupil, told in self._told.items() if self._named else ():
            if told.is_pupil and craft not in told.needless:
                self._backlog.presume(pupil, entry.key, before)
        return bool(self._named)

    def on_told(self, sender: Neighbour, part: frames.Leapt) -> None:
        leapt, now = records.unpack_crafts(part.crafts), self._io.now
        needless = leapt | records.unpack_crafts(part.needless)
        if sender in self._told and self._told[sender].is_pupil:
            self._backlog.presume_nothing(sender)
        told = self._told[sender] = _Told(leapt, needless, part.tutor == self._members.me, now)
        for craft in sorted(self._named.keys() - needless) if told.is_pupil else ():
            self._backlog.presume(sender, home(craft), self._before[craft])
            self._needed_at = now

    def _needed(self, crafts: frozenset[int]) -> set[int]:
        lately, entries = self._io.now - _LATELY_S, self._replica.entries
        return {
            craft
            for craft in crafts.difference(self._before, self._spared_at)
            if not (entry := entries.get(home(craft))) or (entry.advanced_at or -inf) < lately
        }

    def offers(self) -> Counter[Neighbour]:
        """How many leaps each neighbour could pass on to this craft."""
        return +Counter({its: len(self._needed(told.leapt)) for its, told in self._told.items()})

    def part(self, tutor: Neighbour | None, coming: Container[int]) -> frames.Leapt | None:
        """It needs no more of the keys that are `coming` in pieces."""
        theirs = self._told[tutor].leapt if tutor in self._told else frozenset()
        if not (self._named or theirs):
            return None
        needed = (craft for craft in self._needed(theirs) if home(craft) not in coming)
        needless = records.pack_crafts(theirs.difference(self._named, needed))
        named = records.pack_crafts(self._named)
        return frames.Leapt(named, tutor.craft if tutor else None, needless)

    def review(self) -> None:
        now, beat_s = self._io.now, self._airtime.beat_s
        if now - self._needed_at > _IDLE_BEATS * beat_s or now - self._leapt_at > _LATELY_S:
            self._before = {}
        self._spared_at = since(self._spared_at, now - _LATELY_S)
        for neighbour, told in [*self._told.items()]:
            if now - told.at > _TOLD_BEATS * neighbour.head.beat_s:
                del self._told[neighbour]
                self._backlog.presume_nothing(neighbour)

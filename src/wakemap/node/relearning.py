"""Spares the rows that came after a discard which this craft hears of late.

Sums cannot be parted by time, so a body that *heeds* a discard moves all its rows to `other`. The
`retained` ones from after the command are learned again, a few at each tick, and move back.

1. They move back only in the fold in which their body heeds the discard, and the body says whether
   it has. So no disk, however old, gives them back twice.
2. No body heeds it before they are learned. Until then it is off the map, and takes batches.
3. A stream that gets no batch is amended, even if it is closed.
"""

import logging
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from math import inf

from wakemap import model
from wakemap.node import moments
from wakemap.node.retained import Cut, Kept, Retained
from wakemap.replication import Face, owner
from wakemap.roster import Moment

_AT_ONCE = 16
"""Records at a tick: a save waits 40 ms for them, and twenty minutes take ten seconds."""
_REVIEW_EVERY_S = 1.0  # A working sensor's next batch makes an amendment needless.
_AMEND_EVERY_S = 3.0  # The last is published by then, as a rule.
_DATE_SPREADS_S = 10.0
_DATE_AWAITED_S = 300.0
"""A roster from a bundle does not tell when the command was, and a craft out of reach may."""

log = logging.getLogger(__name__)


@dataclass(slots=True)
class _Later:
    """What is learned of one stream's rows from after the command."""

    position: int
    learner: model.Learner = field(default_factory=model.Learner)
    fine: bytes = b""


class Relearning:
    def __init__(self, craft: Face, retained: Retained) -> None:
        self._craft, self._retained = craft, retained
        self._later: dict[int, _Later] = {}
        self._noted: object = None
        self._heard_at = self._apart_at = self._review_at = self._amend_at = -inf

    def tick(self) -> list[int]:
        """Goes on learning. Returns the streams that are to be amended now."""
        now, cut = self._craft.real_now, self._note_cut()
        if not cut.generation or now < self._review_at:
            return []
        stale = self._stale()
        if (due := self._due(stale)) and not self._awaits_date():
            self._learn(due[:_AT_ONCE])
            return []
        self._review_at = now + _REVIEW_EVERY_S
        if not stale:
            self._later = {}
        if self._awaits_date() or now < self._amend_at:
            return []
        self._amend_at = now + _AMEND_EVERY_S
        return [stream for stream in stale if any(self._owed([stream]))]

    def heed(self, fines: Mapping[int, bytes]) -> tuple[int, list[bytes]]:
        """For a fold of these bodies: its generation, and the bodies of the rows that move back."""
        for stream, fine in fines.items():
            self._retained.confirm(stream, fine)
        generation = self._note_cut().generation
        if not generation:
            return 0, []
        had = {stream: model.generation(fine) for stream, fine in fines.items() if fine}
        stale = [stream for stream, its in had.items() if its < generation]
        if had and not stale:
            return generation, []
        others = self._stale()
        if len({*had.values()}) <= 1 and (self._awaits_date() or self._due(others)[_AT_ONCE:]):
            return max(had.values() or others.values(), default=generation), []
        self._learn(self._due(stale))  # Bodies of two generations cannot wait.
        streams = sorted({kept.stream for kept in self._owed(stale)} & self._later.keys())
        return generation, [self._later[stream].fine for stream in streams]

    def _note_cut(self) -> Cut:
        craft, cut = self._craft, self._retained.cut
        if not (generation := craft.roster.generation(craft.me)):
            return Cut()
        if (news := (generation, craft.discarded_at, craft.discard_is_dated)) != self._noted:
            self._noted, self._heard_at, self._review_at = news, craft.real_now, -inf
            self._apart_at, self._amend_at = craft.real_now, craft.real_now + _REVIEW_EVERY_S
            position, dated = self._retained.first_after(self._is_later), craft.discard_is_dated
            if generation == cut.generation:
                position, dated = min(position, cut.position), dated or cut.dated
            if (generation, position) != (cut.generation, cut.position):
                self._later = {}
            self._retained.put_cut(Cut(generation, position, dated))
        return self._retained.cut

    def _is_later(self, at: Moment) -> bool:
        """One that cannot be dated is not: good rows in `other` are better than bad on the map."""
        uptime_s = moments.place(at)
        return uptime_s is not None and uptime_s > self._craft.discarded_at

    def _awaits_date(self) -> bool:
        cut, kept, now = self._retained.cut, self._retained.kept, self._craft.real_now
        if cut.dated or not kept or kept[0].first >= cut.position:
            return False
        if self._craft.silent():
            self._apart_at = now
        return now < min(self._apart_at + _DATE_SPREADS_S, self._heard_at + _DATE_AWAITED_S)

    def _stale(self) -> dict[int, int]:
        """The own streams that have not heeded the discard, each with its generation."""
        own = (s for key, s in self._craft.summaries.items() if owner(key) == self._craft.me)
        had = ((summary.key, model.generation(summary.body)) for summary in own if summary.body)
        return {stream: its for stream, its in had if its < self._retained.cut.generation}

    def _owed(self, streams: Iterable[int]) -> Iterator[Kept]:
        """The records with later rows that these streams count, or have absorbed."""
        summaries, holders = self._craft.summaries, set(streams)
        heirs = [summaries[stream].absorbed for stream in holders & summaries.keys()]
        kept, position = self._retained.kept if holders else (), self._retained.cut.position
        held = {s for s in {k.stream for k in kept} if s in holders or any(s in h for h in heirs)}
        return (each for each in kept if each.end > position and each.stream in held)

    def _due(self, streams: Iterable[int]) -> list[Kept]:
        later = self._later
        sure = filter(self._retained.is_sure, self._owed(streams))
        return [k for k in sure if k.stream not in later or k.end > later[k.stream].position]

    def _learn(self, due: list[Kept]) -> None:
        cut, summaries = self._retained.cut, self._craft.summaries.values()
        hint = model.Hint(model.fleet_stamp(summary.body for summary in summaries), cut.generation)
        for kept in due:
            later = self._later.setdefault(kept.stream, _Later(cut.position))
            batch = kept.packed.batch()[max(later.position - kept.first, 0) :]
            later.position = kept.end
            try:
                later.fine = later.learner.fold(batch, hint)
            except Exception:
                log.exception("the model failed on rows from after a discard; they stay in `other`")
                later.learner = model.Learner.resume(later.fine)

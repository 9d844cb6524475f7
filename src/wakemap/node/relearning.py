"""Parts a craft's rows at the moment of a discard, however late they or the news of it come.

Sums cannot be parted by time, so a body that *heeds* a discard moves all its rows to `other`. The
`retained` ones from after the command are learned again, a few at each tick, and move back.

1. They move back in the fold in which their body heeds the discard, and the body says whether it
   has. So no disk, however old, gives them back twice.
2. If the command then proves to be earlier, more move back, but only into the very body that this
   disk last made. Of any other it cannot tell what it has had back.
3. No body heeds it before they are learned. Until then it is off the map, and takes batches.
4. A stream that gets no batch is amended, even if it is closed.
5. A row that its feed has held since before the command is only counted, if that is dated.
"""

import logging
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from math import inf

import numpy as np
from msgspec import structs

from wakemap import model
from wakemap.area import Floats
from wakemap.batch import ONLY_COUNTED, Batch
from wakemap.node import moments
from wakemap.node.retained import Cut, Delayed, Given, Kept, Retained
from wakemap.replication import Face, owner
from wakemap.roster import Moment

_AT_ONCE = 16
"""Records at a tick: a save waits 40 ms for them, and twenty minutes take ten seconds."""
_REVIEW_EVERY_S = 1.0  # A working sensor's next batch makes an amendment needless.
_AMEND_EVERY_S = 3.0  # The last is published by then, as a rule.

_Debts = dict[int, float]
"""By the stream that saved them: the position up to which rows are yet to move back."""

log = logging.getLogger(__name__)


@dataclass(slots=True)
class _Later:
    """What is learned of one debt."""

    position: int
    learner: model.Learner = field(default_factory=model.Learner)
    fine: bytes = b""


class Relearning:
    def __init__(self, craft: Face, retained: Retained) -> None:
        self._craft, self._retained = craft, retained
        self._later: dict[tuple[int, float], _Later] = {}
        self._noted: object = None
        self._review_at = self._amend_at = -inf
        self._giving = Given()
        """What the body that is being folded will have had back."""

    def tick(self) -> list[int]:
        """Goes on learning. Returns the streams that are to be amended now."""
        now, cut = self._craft.real_now, self._note_cut()
        if not cut.generation or now < self._review_at:
            return []
        behind = self._behind(self._generations())
        if due := self._due(self._debts(behind)):
            self._learn(due[:_AT_ONCE])
            return []
        self._review_at = now + _REVIEW_EVERY_S
        if not behind:
            self._later = {}
        if now < self._amend_at:
            return []
        self._amend_at = now + _AMEND_EVERY_S
        return [s for s, its in behind.items() if any(self._owed(self._debts({s: its})))]

    def sift(self, batch: Batch) -> Batch:
        """As it is to be folded."""
        if not (isinstance(batch, Delayed) and self._note_cut().generation):
            return batch
        return self._sifted(batch, batch.read_at)

    def heed(self, fines: Mapping[int, bytes]) -> tuple[int, list[bytes]]:
        """For a fold of these bodies: its generation, and the bodies of the rows that move back."""
        for stream, fine in fines.items():
            self._retained.confirm(stream, fine)
        cut, self._giving = self._note_cut(), Given()
        if not cut.generation:
            return 0, []
        own = self._generations()
        had = {stream: model.generation(fine) for stream, fine in fines.items() if fine}
        behind, given = self._behind(had), [*filter(None, map(self._retained.given, had))]
        alike = len(had) < 2 or (len({*had.values()}) == 1 and not given)  # Others cannot wait.
        if (behind or not had) and alike and self._due(self._debts(self._behind(own)))[_AT_ONCE:]:
            self._giving = next(iter(given), Given())
            stale = [its for its in own.values() if its < cut.generation]
            return max(had.values() or stale, default=cut.generation), []
        self._learn(self._due(debts := self._debts(behind)))
        self._giving = Given(cut.position, frozenset(debts).union(*(g.streams for g in given)))
        later = (self._later.get(debt) for debt in sorted(debts.items()))
        return cut.generation, [each.fine for each in later if each]

    def on_folded(self, stream: int, absorbed: Iterable[int], fine: bytes) -> None:
        """The fold that `heed` prepared has made this body."""
        self._retained.put_given(stream, absorbed, self._giving, fine)

    def _note_cut(self) -> Cut:
        craft, cut = self._craft, self._retained.cut
        if not (generation := craft.roster.generation(craft.me)):
            return Cut()
        if (news := (generation, craft.discarded_at, craft.discard_is_dated)) != self._noted:
            self._noted, self._review_at = news, -inf
            self._amend_at = craft.real_now + _REVIEW_EVERY_S
            position = self._retained.first_after(self._is_later)
            if generation != cut.generation or position < cut.position:
                self._later = {}
                at = cut.at if generation == cut.generation else None
                self._retained.put_cut(Cut(generation, position, at))
            self._note_command()
        return self._retained.cut

    def _is_later(self, at: Moment) -> bool:
        """One that cannot be dated is not: good rows in `other` are better than bad on the map."""
        uptime_s = moments.place(at)
        return uptime_s is not None and uptime_s > self._craft.discarded_at

    def _note_command(self) -> None:
        """Never by a guess: rows that are only counted do not come back."""
        told, known = self._craft.discarded_at, self._command_at()
        if self._craft.discard_is_dated and (told < known or known == -inf):
            self._retained.put_cut(structs.replace(self._retained.cut, at=moments.moment(told)))

    def _command_at(self) -> float:
        at = self._retained.cut.at
        return -inf if at is None or (placed := moments.place(at)) is None else placed

    def _sifted(self, batch: Batch, read_at: Floats) -> Batch:
        """Rows without tracks cannot be told apart in a batch, so it goes whole."""
        if not (early := read_at < self._command_at()).any():
            return batch
        track = np.full(len(batch), ONLY_COUNTED) if batch.track is None else batch.track
        return replace(batch, track=np.where(early, ONLY_COUNTED, track))

    def _generations(self) -> dict[int, int]:
        own = (s for key, s in self._craft.summaries.items() if owner(key) == self._craft.me)
        return {summary.key: model.generation(summary.body) for summary in own if summary.body}

    def _behind(self, generations: Mapping[int, int]) -> dict[int, Given | None]:
        """The streams that have not heeded the discard, or else by a later date."""
        cut, behind = self._retained.cut, dict[int, Given | None]()
        for stream, generation in generations.items():
            if generation < cut.generation:
                behind[stream] = None
            elif (given := self._retained.given(stream)) and given.position > cut.position:
                behind[stream] = given
        return behind

    def _debts(self, behind: Mapping[int, Given | None]) -> _Debts:
        """For the rows that these streams count, or have absorbed."""
        summaries, debts = self._craft.summaries, _Debts()
        for holder, given in behind.items():
            if given:
                debts |= dict.fromkeys(given.streams, given.position)
            else:
                absorbed = summaries[holder].absorbed if holder in summaries else ()
                streams = {kept.stream for kept in self._retained.kept}
                debts |= {s: inf for s in streams if s == holder or s in absorbed}
        return debts

    def _owed(self, debts: _Debts) -> Iterator[tuple[Kept, float]]:
        position = self._retained.cut.position
        for kept in self._retained.kept if debts else ():
            if max(kept.first, position) < min(kept.end, end := debts.get(kept.stream, 0)):
                yield kept, end

    def _due(self, debts: _Debts) -> list[tuple[Kept, float]]:
        def is_learned(kept: Kept, end: float) -> bool:
            later = self._later.get((kept.stream, end))
            return later is not None and later.position >= kept.end

        sure = (each for each in self._owed(debts) if self._retained.is_sure(each[0]))
        return [each for each in sure if not is_learned(*each)]

    def _learn(self, due: list[tuple[Kept, float]]) -> None:
        if not due:
            return
        cut, summaries = self._retained.cut, self._craft.summaries.values()
        hint = model.Hint(model.fleet_stamp(summary.body for summary in summaries), cut.generation)
        for kept, end in due:
            later = self._later.setdefault((kept.stream, end), _Later(cut.position))
            batch, boot_s = kept.packed.batch(), moments.place(kept.at._replace(uptime_s=0.0))
            if kept.delays and boot_s is not None:
                batch = self._sifted(batch, boot_s + kept.read_at)
            rows = slice(max(later.position - kept.first, 0), int(min(end, kept.end)) - kept.first)
            later.position = kept.end
            try:
                if len(batch := batch[rows]):  # A record may have grown since, beyond the debt.
                    later.fine = later.learner.fold(batch, hint)
            except Exception:
                log.exception("the model failed on rows from after a discard; they stay in `other`")
                later.learner = model.Learner.resume(later.fine)

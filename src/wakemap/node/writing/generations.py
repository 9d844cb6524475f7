"""Decides, as a batch is folded, which of its rows came after their craft's last discard.

A row is learned only on proof: its batch states that generation, or the row is younger than this
boot's knowledge of the discard. Any other row is only counted. A batch that states a later
generation than the craft knows teaches it that, so a restore cannot make a discard take good rows.

The roster has each craft's `Confirmation`, which speaks for a sensor that states nothing. Only such
a sensor needs a clock. See journal/a-row-states-its-generation.md.
"""

from collections.abc import Callable
from math import inf
from typing import NamedTuple

from wakemap.node.writing.migrate import confirmation, discard_t
from wakemap.node.writing.received import Known, Received
from wakemap.replication import Face, Fold, owner
from wakemap.roster import Roster


class _Heard(NamedTuple):
    generation: int = 0
    uptime_s: float = -inf
    is_news: bool = False
    """If not, it may have been given long ago: it came with the boot or its catching up, or it
    has returned to a craft whose disk was bad."""


class Generations:
    def __init__(
        self, craft: Face, of_body: Callable[[bytes], int], uptime_s: Callable[[], float]
    ) -> None:
        self._craft, self._of_body, self._uptime_s = craft, of_body, uptime_s
        self._heard: dict[int, _Heard] = {}
        """By craft, its last discard."""
        self._roster: Roster | None = None
        self._latest = 0
        self._may_have_forgotten = craft.in_doubt
        self.note()

    def note(self, by_command: bool = False) -> None:
        """Call it whenever the roster may have changed."""
        if (roster := self._craft.roster) is not self._roster:
            was_current = self._roster is not None and not self._may_have_forgotten
            is_news = by_command or (was_current and self._craft.ready)
            self._roster = roster
            for craft, generation in roster.generations().items():
                self._hear(craft, generation, is_news)

    def _hear(self, craft: int, generation: int, is_news: bool = False) -> _Heard:
        if generation > (heard := self._heard.get(craft, _Heard())).generation:
            heard = self._heard[craft] = _Heard(generation, self._uptime_s(), is_news)
            self._latest = max(self._latest, generation)
        return heard

    def known(self) -> Known:
        """For a reply."""
        self.note()
        me = self._craft.me
        return Known(self._latest, me, self._heard.get(me, _Heard()).generation)

    def judge(self, fold: Fold) -> tuple[Fold, int]:
        """The fold with a `Batch` for its `Received`, and the generation of the new sums."""
        self.note()
        craft, received = owner(fold.stream), fold.rows
        stated = received.known.generation_of(craft) if received.known else 0
        shown = max(self._of_body(fold.fine), stated, received.feeds_generation)
        heard = self._hear(craft, shown)
        if received.known and received.known.follows(craft, heard.generation):
            return fold._replace(rows=received.batch), heard.generation
        confirmed = confirmation(self._craft.roster, craft)
        if confirmed.covers(received.call):
            return fold._replace(rows=received.since(-inf)), heard.generation
        if craft != self._craft.me and max(shown, confirmed.generation) < heard.generation:
            return fold._replace(rows=received.batch), shown  # It retired without hearing.
        age_s = _age_s(heard, discard_t(self._craft.roster, craft, heard.generation), received)
        return fold._replace(rows=received.since(age_s)), heard.generation


def _age_s(heard: _Heard, given_t: float, received: Received) -> float:
    """The discard's, when the batch came. It is negative if the batch came first."""
    known_s = received.uptime_s - heard.uptime_s
    if received.known or heard.is_news:
        return known_s
    # The command came within the second after `given_t`. A clock that is not there yet is wrong.
    ages_s = [now - given_t for now in received.clocks]
    return max((max(age_s - 1, known_s) for age_s in ages_s if age_s >= known_s), default=inf)

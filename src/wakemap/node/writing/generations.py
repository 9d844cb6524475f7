"""Decides, as a batch is folded, which of its rows came after their craft's last discard.

Their craft is the one that the batch says they were measured for, or else the one whose feed it is.
A row is learned on proof: its batch states that generation, or the row is younger than this
boot's knowledge of the discard. Any other row is only counted. A batch that states a later
generation than the craft knows teaches it that.

A sensor that states nothing has its backlog dated by the clocks, and refused unless they agree.
The roster has each craft's `Confirmation`, which dates its calls without ages. The reply says where
a date was assumed. See journal/a-row-states-its-generation.md and a-doubtful-discard-is-refused.md.
"""

import time
from collections.abc import Callable
from math import inf
from typing import NamedTuple

from msgspec import Struct

from wakemap.node.writing.migrate import confirmation, discard_t
from wakemap.node.writing.received import Known, Received
from wakemap.replication import Face, Fold, owner
from wakemap.roster import Roster

_AGREEING_S = 5.0
"""Clocks that differ by less agree. A command and a call take time too."""


class Hearing(Struct, array_like=True):
    """When this machine's clock, right or wrong, last saw a discard of its craft as news."""

    generation: int = 0
    t: float = 0.0


class _Heard(NamedTuple):
    generation: int = 0
    uptime_s: float = -inf
    is_news: bool = False
    """If not, it may have been given long ago: it came with the boot or its catching up, or it
    has returned to a craft whose disk was bad. Another craft's never is, as that heard first."""


class Dating(NamedTuple):
    generation: int
    """Of the sums that the batch goes into."""
    age_s: float = inf
    """The discard's, when the batch came. It is negative if the batch came first."""
    is_assumed: bool = False
    """The same call would need another answer in another history."""
    is_doubtful: bool = False
    """The clocks put some row on both sides of the discard, or on neither. Or they put one after
    it, whose call came before its craft had heard."""


class Generations:
    def __init__(
        self,
        craft: Face,
        of_body: Callable[[bytes], int],
        uptime_s: Callable[[], float],
        hearing: Hearing,
        clock: Callable[[], float] = time.time,
    ) -> None:
        """It keeps `hearing` up to date, which should outlast the boot."""
        self._craft, self._of_body, self._uptime_s = craft, of_body, uptime_s
        self._hearing, self._clock = hearing, clock
        self._heard: dict[int, _Heard] = {}
        """By craft, its last discard."""
        self._roster: Roster | None = None
        self._latest = 0
        self._had_bad_disk = craft.in_doubt or craft.may_have_forgotten
        self.note()

    def note(self, by_command: bool = False) -> None:
        """Call it whenever the roster may have changed."""
        if (roster := self._craft.roster) is not self._roster:
            was_current = self._roster is not None and not self._had_bad_disk
            is_news = by_command or (was_current and self._craft.ready)
            self._roster = roster
            for craft, generation in roster.generations().items():
                self._hear(craft, generation, is_news and craft == self._craft.me)

    def _hear(self, craft: int, generation: int, is_news: bool = False) -> _Heard:
        if generation > (heard := self._heard.get(craft, _Heard())).generation:
            heard = self._heard[craft] = _Heard(generation, self._uptime_s(), is_news)
            self._latest = max(self._latest, generation)
            if is_news:
                self._hearing.generation, self._hearing.t = generation, self._clock()
        return heard

    def known(self) -> Known:
        """For a reply."""
        self.note()
        me = self._craft.me
        return Known(self._latest, me, self._heard.get(me, _Heard()).generation)

    def judge(self, fold: Fold) -> tuple[Fold, int] | None:
        """The fold with a `Batch` for its `Received`, and the generation of the new sums.
        None if it is doubtful, or its key is revoked."""
        dating = self.date(owner(fold.stream), fold.rows, self._of_body(fold.fine))
        if dating.is_doubtful or not fold.rows.key_works():
            return None
        return fold._replace(rows=fold.rows.since(dating.age_s)), dating.generation

    def date(self, craft: int, received: Received, of_sums: int = 0) -> Dating:
        self.note()
        roster, known = self._craft.roster, received.known
        shown = max(of_sums, received.feeds_generation)
        for stated in filter(None, (known, received.measured_for)):
            self._hear(stated.craft, stated.generation_of(stated.craft))
            shown = max(shown, stated.generation_of(craft))
        generation = self._hear(craft, shown).generation
        if generation and not (known and known.follows(craft, generation)):
            if (confirmed := confirmation(roster, craft)).covers(received.call):
                return Dating(generation, -inf)
            had_heard = max(shown, confirmed.generation, self._craft.heard_by(craft)) >= generation
            if craft != self._craft.me and not had_heard:  # It is retired.
                return Dating(shown, is_assumed=not known)
        measured_for = received.measured_for.craft if received.measured_for else craft
        return self._date_rows(measured_for, received)._replace(generation=generation)

    def _date_rows(self, craft: int, received: Received) -> Dating:
        """Against that craft's last discard."""
        heard, known = self._heard.get(craft, _Heard()), received.known
        if not (generation := heard.generation) or (known and known.follows(craft, generation)):
            return Dating(generation)
        known_s = received.uptime_s - heard.uptime_s
        if known or heard.is_news or not received.has_age_within(known_s, inf):
            return Dating(generation, known_s, not (known or received.has_ages))
        least_s, most_s = self._ages_s(craft, generation, received, known_s)
        age_s = max(least_s, known_s)
        is_doubtful = most_s - least_s > _AGREEING_S and received.has_age_within(age_s, most_s)
        if craft == self._craft.me and known_s < 0:  # It came first, so no clock can clear it.
            is_doubtful |= received.has_age_within(-inf, age_s)
        return Dating(generation, age_s, True, is_doubtful)

    def _ages_s(
        self, craft: int, generation: int, received: Received, known_s: float
    ) -> tuple[float, float]:
        """The discard's least and greatest age by the clocks. One that is not there yet is wrong.

        The sensor's alone cannot show that a row is later, since nothing has ever checked it.
        """
        own_t, sensors_t = received.clocks
        given_t = discard_t(self._craft.roster, craft, generation) + 1  # Within that second.
        own_s = [own_t - given_t]
        if (craft, generation) == (self._craft.me, self._hearing.generation):
            own_s.append(own_t - self._hearing.t)
        possible_s = [its for its in (*own_s, sensors_t - given_t) if its > known_s - _AGREEING_S]
        return min(own_s + possible_s), max(possible_s, default=inf)

"""Which of the feeds that hear the same AIS sends each square's reports (journal/owned-water.md).

A feed sends the reports of the squares that it owns, together with the time for which it watched
them. Two owners of one square double both, which changes no density. So nothing is agreed: each
feed follows these rules by what it knows of the others, and a partition needs no rule.

1. A feed takes a square that has no owner, a silent one, or one that hears it less well. It first
   waits its own time, so that few take it together; but not if it is alone, nor for a report from
   a square that nobody has claimed.
2. It gives a square up to an owner that hears it better, or as well with a shorter wait; but not
   one that it has heard to an owner that only assumes it.
3. It keeps what it hears in other water until an owner has *vouched* for it: one that was listening
   then, and whose own saved watch says that it still heard that square `VOUCHES_S` later.
4. On taking a square, it sends what it has kept of it. It takes one for which nobody vouches.
5. An owner that it relieves may still vouch for the time before. Squares are taken when they have
   vessels, so to send that time again would give busy times too much weight.
6. If that one only assumed the square, it has stated the time without its reports. So these go with
   no time, and only once any rival for the square has shown itself, since two would double them.
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from hashlib import blake2b
from typing import NamedTuple

import numpy as np

from wakemap.batch import Batch
from wakemap.feeder.hearing import HEARD, Grades, squares_of

SILENT_S = 30.0
"""An owner sends a batch every 10 s, and one takes up to 10 s to reach every craft."""
VOUCHES_S = 45.0
"""By then, an owner has noticed that it no longer hears a square's vessels."""
_NEWS_S = 20.0
"""For a change of owned water to reach the others."""
_HELD_S = 30.0
"""A square for which nobody vouched is not given up sooner, so that the others see it taken."""
_CLAIMED_S = 300.0


class Owner(NamedTuple):
    """Another feed. It has listened from `from_s` until `stated_s`, when it had these grades, and
    seems to have run until `until_s`. That is so only if it `is_alone` on its craft. However late
    its news has come, it ran until `sure_s`."""

    name: str
    grades: Grades
    from_s: float
    stated_s: float
    until_s: float
    is_alone: bool = False
    sure_s: float = math.inf


@dataclass(slots=True, eq=False)
class Span:
    """What a receiver heard in these squares between two uptimes: `seconds`, up to `t` by its own
    clock. The rows' ages are as of its end."""

    from_s: float
    until_s: float
    squares: set[int]
    rows: Batch
    seconds: float
    t: float

    def split_off(self, squares: set[int]) -> "Span":
        theirs = np.array([square in squares for square in squares_of(self.rows).tolist()], bool)
        part = replace(self, squares=squares, rows=self.rows[theirs])
        self.squares, self.rows = self.squares - squares, self.rows[~theirs]
        return part


def _turn(name: str) -> float:
    return int.from_bytes(blake2b(name.encode(), digest_size=4).digest()) / 2**32


class Ownership:
    def __init__(self) -> None:
        self.owned: Grades = {}
        self.kept: list[Span] = []
        self.left = 0
        """Reports for which an owner has vouched."""
        self._held_s: dict[int, float] = {}
        self._relieved: dict[int, tuple[int, str, float]] = {}
        """Of each square that it took: the grade and name of its best living owner, and when."""
        self._wanted_s: dict[int, float] = {}
        self._once_heard: set[int] = set()
        self._turn = self._wait_s = 0.0

    def join(self, name: str, craft: int) -> None:
        """The waits are spread so that the number of feeds whose wait is over grows by e in the
        time that news takes. Then about e take a square, however many hear it."""
        self._turn = _turn(name)
        self._wait_s = _NEWS_S * math.log1p((craft - 1) * self._turn)

    def step(self, now_s: float, grades: Grades, owners: Sequence[Owner]) -> list[Span]:
        """What is to be sent now, of all that is kept."""
        living = [owner for owner in owners if now_s - owner.until_s < SILENT_S]
        self._choose(now_s, grades, owners, living)
        for owner in living:
            self._leave_to(owner, min(owner.stated_s - VOUCHES_S, owner.sure_s))
        due_s, sent = now_s - VOUCHES_S - SILENT_S - _NEWS_S - self._wait_s, []
        for span in sorted(self.kept, key=lambda span: span.until_s):
            unheard = self._unheard(span, living)
            if settled := {its for its in unheard if self._relieved[its][2] + _HELD_S <= now_s}:
                sent.append(replace(span.split_off(settled), seconds=0))
            mine = (span.squares & self.owned.keys()) - self._before_relief(span, living)
            if span.until_s < due_s:
                for square in span.squares & grades.keys():
                    self.owned[square], self._held_s[square] = grades[square], now_s + _HELD_S
                mine = span.squares
            if mine := mine - unheard:
                sent.append(span.split_off(mine))
        self.kept = [span for span in self.kept if span.squares]
        return sent

    def stop(self, owners: Sequence[Owner]) -> list[Span]:
        """It cannot wait, so it trusts each owner for as long as that ran, and sends the rest."""
        for owner in owners:
            self._leave_to(owner, max(owner.stated_s, owner.until_s if owner.is_alone else 0))
        sent, self.kept, self.owned = [span for span in self.kept if span.squares], [], {}
        return sent

    def _choose(
        self, now_s: float, grades: Grades, owners: Sequence[Owner], living: Sequence[Owner]
    ) -> None:
        best: dict[int, tuple[int, float]] = {}
        stated_s: dict[int, float] = {}
        for owner in living:
            turn = _turn(owner.name)
            for square in owner.grades.keys() & grades.keys():
                best[square] = max(best.get(square, (0, 0.0)), (owner.grades[square], -turn))
                stated_s[square] = min(stated_s.get(square, math.inf), owner.stated_s)
        self._once_heard &= grades.keys()
        self._once_heard |= {square for square, grade in grades.items() if grade >= HEARD}
        self.owned = {
            square: grades[square]
            for square in self.owned.keys() & grades.keys()
            if best.get(square, (0, 0.0)) <= (grades[square], -self._turn)
            or (best[square][0] < HEARD and square in self._once_heard)
            or now_s < self._held_s.get(square, -math.inf)
        }
        self._wanted_s = {
            square: self._wanted_s.get(square, now_s)
            for square in grades.keys() - self.owned.keys()
            if grades[square] > best.get(square, (0,))[0]
        }
        claims = [owner.grades for owner in owners if now_s - owner.until_s < _CLAIMED_S]
        for square, since_s in self._wanted_s.items():
            wait_s = self._wait_s + (_NEWS_S if square in best else 0)
            is_news = grades[square] >= HEARD and not any(square in claim for claim in claims)
            has_waited = now_s - since_s >= wait_s and stated_s.get(square, math.inf) > since_s
            if has_waited or is_news or not claims:
                had = ((it.grades[square], it.name) for it in living if square in it.grades)
                self.owned[square] = grades[square]
                self._relieved[square] = *max(had, default=(0, "")), now_s

    def _former(self, span: Span, owners: Sequence[Owner]) -> Iterator[tuple[int, bool]]:
        """The squares that one of these then owned, and this feed has since taken; and whether that
        one was deaf to its reports. Never of the newest span, since its batch tells the others what
        is owned."""
        names = {it.name for it in owners if it.from_s <= span.from_s and span is not self.kept[-1]}
        busy = set(squares_of(span.rows).tolist())
        for square in span.squares & self._relieved.keys():
            grade, name, at_s = self._relieved[square]
            if name in names and span.until_s < at_s:
                yield square, grade < HEARD and square in busy

    def _before_relief(self, span: Span, owners: Sequence[Owner]) -> set[int]:
        return {square for square, was_deaf in self._former(span, owners) if not was_deaf}

    def _unheard(self, span: Span, owners: Sequence[Owner]) -> set[int]:
        return {
            its for its, was_deaf in self._former(span, owners) if was_deaf and its in self.owned
        }

    def _leave_to(self, owner: Owner, until_s: float) -> None:
        for span in self.kept:
            if owner.from_s <= span.from_s and span.until_s <= until_s:
                theirs = (span.squares & owner.grades.keys()) - self.owned.keys()
                busy = theirs.intersection(squares_of(span.rows).tolist())
                theirs -= {square for square in busy if owner.grades[square] < HEARD}
                theirs |= self._before_relief(span, [owner])
                self.left += len(span.split_off(theirs).rows) if theirs else 0

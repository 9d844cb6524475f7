"""What the craft's marks say of a file's rows, for senders that do not share a ledger.

A row is passed over only if a saved file provably had it, and is new only if every other ledger's
mark rules it out. If any row is neither, the file is refused.
"""

import secrets
from collections.abc import Callable, Iterable
from itertools import compress

import numpy as np

from wakemap.errors import WakemapError
from wakemap.feeder import _footprint
from wakemap.node.fed.marks import MOST_REPLACED, Mark
from wakemap.readers._lines import Ending
from wakemap.readers._mixing import Keys, mix
from wakemap.readers.files import Reading
from wakemap.readers.reports import ROWS_IN_LINE, Mask

_DAY_S = 86_400


def new_mark(reading: Reading, sender: str, ledger: int = 0) -> Mark:
    t, lines = reading.reports.t, reading.places // ROWS_IN_LINE
    return Mark(
        *(_digest(reading.fingerprints), float(t[0]), float(t[-1]), len(t), sender),
        claim=secrets.randbits(62) + 1,
        ledger=ledger,
        head=reading.lines.digest(int(lines.min())),
        ending=tuple(reading.lines.ending(int(lines.max()))),  # type: ignore[arg-type]
        placed=_placed(reading, int(lines.max())),
        **_footprint.of(reading),
    )


def earlier_versions(reading: Reading, marks: list[Mark]) -> tuple[int, ...]:
    """The claims to files whose rows this one has too."""
    known = _Rows(reading, marks)
    replaced = {claim for mark in marks for claim in mark.replaces}
    held = [mark.claim for mark in marks if mark.claim not in replaced and known.begins(mark)]
    return tuple(held[-MOST_REPLACED:])


def saved_elsewhere(
    reading: Reading, marks: Iterable[Mark], fresh: Mask, is_harmless: Callable[[Mark], bool]
) -> Mask:
    """Those of the `fresh` rows that are saved. Raises if any of the rest may have been sent."""
    if not fresh.any():
        return fresh
    marks = sorted((mark for mark in marks if not mark.withdrawn), key=lambda mark: -mark.rows)
    known, rest = _Rows(reading, marks), fresh.copy()
    for mark in marks:
        if mark.saved and not known.is_covered(mark):
            rest &= ~known.cover(mark)
    for mark in sorted(marks, key=lambda mark: mark.rank):
        if not (known.is_covered(mark) or is_harmless(mark)) and known.suspected(mark, rest).any():
            raise WakemapError(_why(mark))
    return fresh & ~rest


def are_forgotten(runs: list[Mark], marks: list[Mark]) -> bool:
    """Whether the craft lack the mark of any of these runs, and all that can take its place."""
    # A run's successor here stands for it, since the craft's mark replaces both.
    replaced = {claim for mark in (*runs, *marks) for claim in mark.replaces}
    last = (run for run in runs if run.claim not in replaced)
    return not all(any(_stands_for(mark, run, min(run.rank, 2)) for mark in marks) for run in last)


def has_ended(run: Mark, marks: Iterable[Mark]) -> bool:
    """Whether these show the end of that run, or of one that had all its rows."""
    return any(_stands_for(mark, run, 2) for mark in marks)


def _stands_for(mark: Mark, run: Mark, least_rank: int) -> bool:
    grown = mark.head == run.head and mark.ending[0] >= run.ending[0]
    holds = mark.first_t <= run.first_t and run.last_t <= mark.last_t
    saved_anew = (mark.digest, mark.rows) == (run.digest, run.rows)
    return holds if mark.folded else mark.rank >= least_rank and (grown or saved_anew)


def _why(mark: Mark) -> str:
    if mark.unsure:
        return (
            f"some of these rows may have been sent with the ledger {mark.sender}, and only that "
            f"knows which {mark.unsure:,} of its rows may not be counted: feed this file there, "
            "or give --as-new if its rows are others"
        )
    if mark.saved or mark.folded:
        return (
            f"some of these rows may have been sent in another file, with the ledger "
            f"{mark.sender}: feed this one there too, or give --as-new if they are other rows"
        )
    return (
        f"another `wakemap feed` has begun to send what may be these rows, with the ledger "
        f"{mark.sender}: finish it there, or give --as-new if they are other rows"
    )


class _Rows:
    def __init__(self, reading: Reading, marks: list[Mark]) -> None:
        self._text, self._t, self._prints = reading.lines, reading.reports.t, reading.fingerprints
        self._lines = reading.places // ROWS_IN_LINE
        self._reading = reading
        self._as_written = np.argsort(reading.places)
        self._held = self._text.held(Ending(*mark.ending) for mark in marks)
        heads = [mark.head for mark in marks]
        self._heads = set(compress(heads, self._text.has_digests(heads)))
        self._saved_to = 0
        """The line up to which all rows are known to be saved."""

    def is_covered(self, mark: Mark) -> bool:
        """Whether it is an earlier version than one that is saved, and so has nothing to add."""
        return mark.ending in self._held and mark.ending[0] <= self._saved_to

    def cover(self, mark: Mark) -> Mask:
        if self.begins(mark):
            self._saved_to = max(self._saved_to, mark.ending[0])
        return self.whole(mark)

    def begins(self, mark: Mark) -> bool:
        """Other options may find other rows in the same text."""
        return mark.ending in self._held and mark.placed == _placed(self._reading, mark.ending[0])

    def whole(self, mark: Mark) -> Mask:
        """The marked file's rows, if this one holds them all; else none."""
        if self.begins(mark):
            return self._lines <= mark.ending[0]
        rows = np.zeros(len(self._t), bool)
        if mark.rows > len(rows):
            return rows
        start = int(np.searchsorted(self._t, mark.first_t))
        for its in self._as_written[: mark.rows], slice(start, start + mark.rows):
            if _digest(self._prints[its]) == mark.digest:
                rows[its] = True
                return rows
        return rows

    def suspected(self, mark: Mark, among: Mask) -> Mask:
        """Those of these rows that the marked file may have had."""
        if (rows := self.whole(mark)).any():
            return rows & among
        if mark.head in self._heads or mark.ending in self._held:
            rows |= self._lines <= mark.ending[0]
        if not (mark.claim or mark.folded):
            rows[self._as_written[: mark.rows]] |= self._may_be_redated(mark)
        return (rows & among) | _footprint.within(self._reading, mark, among)

    def _may_be_redated(self, mark: Mark) -> bool:
        """A mark of 0.5.0 has only a sum, a count and two times, and 0.5.0 misread some dates."""
        if mark.rows > len(self._t) or self._reading.plainly_dated:
            return False
        first = self._reading.reports[self._as_written[: mark.rows]]
        moved = first.fingerprints(np.rint(mark.first_t * 1e3) - np.rint(first.t.min() * 1e3))
        of_day = {*(first.t[[0, -1]] % _DAY_S)} == {mark.first_t % _DAY_S, mark.last_t % _DAY_S}
        return mark.rows == len(self._t) or of_day or _digest(moved) == mark.digest


def _placed(reading: Reading, last_line: int) -> int:
    """The last line may have been cut, and had fewer rows."""
    places = reading.places[reading.places // ROWS_IN_LINE < last_line]
    return _digest(mix(places.astype(np.uint64)))


def _digest(prints: Keys) -> int:
    return int(prints.sum()) >> 11

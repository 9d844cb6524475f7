"""What the craft's marks say of a file's rows, for senders that do not share a ledger.

A row is passed over only if a saved file provably had it. If there is any sign that another ledger
has sent a row, and no such proof, the file is refused.
"""

import secrets
from collections.abc import Callable, Iterable
from itertools import compress

import numpy as np

from wakemap.errors import WakemapError
from wakemap.node.api.files import SAMPLES, Mark
from wakemap.sensors._lines import Ending
from wakemap.sensors._mixing import Keys
from wakemap.sensors.files import Reading
from wakemap.sensors.reports import ROWS_IN_LINE, Mask


def new_mark(reading: Reading, sender: str) -> Mark:
    t, prints, lines = reading.reports.t, reading.fingerprints, reading.places // ROWS_IN_LINE
    sampled = np.linspace(0, len(t) - 1, SAMPLES // 2).astype(int)
    if (track := reading.reports.track) is not None:  # An excerpt may be of some vessels.
        _, firsts, counts = np.unique(track, return_index=True, return_counts=True)
        sampled = np.r_[sampled, firsts[np.argsort(-counts)[: SAMPLES // 2]]]
    sample = prints[np.unique(sampled)]
    return Mark(
        *(_digest(prints), float(t[0]), float(t[-1]), len(t), sender),
        claim=secrets.randbits(62) + 1,
        head=reading.lines.digest(int(lines.min())),
        ending=tuple(reading.lines.ending(int(lines.max()))),  # type: ignore[arg-type]
        sample=(sample >> np.uint64(1)).tolist(),
    )


def saved_elsewhere(
    reading: Reading, marks: Iterable[Mark], fresh: Mask, is_own: Callable[[Mark], bool]
) -> Mask:
    """Those of the `fresh` rows that are saved. Raises if any of the rest may have been sent."""
    if not fresh.any():
        return fresh
    marks = sorted((mark for mark in marks if not mark.withdrawn), key=lambda mark: -mark.rows)
    known, rest = _Rows(reading, marks), fresh.copy()
    for mark in marks:
        if mark.saved and not known.is_covered(mark):
            rest &= ~known.cover(mark)
    for mark in sorted(marks, key=lambda mark: mark.saved):
        if not (known.is_covered(mark) or is_own(mark)) and (rest & known.suspected(mark)).any():
            raise WakemapError(
                f"some of these rows were in another file, which was sent with the ledger "
                f"{mark.sender}: feed this one there too, or give --again to count them once more"
                if mark.saved
                else f"another `wakemap feed` has begun to send these rows, with the ledger "
                f"{mark.sender}: finish it there, or give --again to count them all once more"
            )
    return fresh & ~rest


class _Rows:
    def __init__(self, reading: Reading, marks: list[Mark]) -> None:
        self._text, self._t, self._prints = reading.lines, reading.reports.t, reading.fingerprints
        self._lines = reading.places // ROWS_IN_LINE
        self._reports, self._is_log = reading.reports, reading.is_log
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
        if self._begins(mark):
            self._saved_to = max(self._saved_to, mark.ending[0])
        return self.whole(mark)

    def _begins(self, mark: Mark) -> bool:
        """Other options may find more rows in the same text."""
        return mark.ending in self._held and bool(np.sum(self._lines < mark.ending[0]) < mark.rows)

    def whole(self, mark: Mark) -> Mask:
        """The marked file's rows, if this one holds them all; else none."""
        if self._begins(mark):
            return self._lines <= mark.ending[0]
        rows = np.zeros(len(self._t), bool)
        start = int(np.searchsorted(self._t, mark.first_t))
        for its in self._as_written[: mark.rows], slice(start, start + mark.rows):
            if _digest(self._prints[its]) == mark.digest:
                rows[its] = True
                return rows
        return rows

    def suspected(self, mark: Mark) -> Mask:
        """The rows that the marked file may have had."""
        if (rows := self.whole(mark)).any():
            return rows
        if mark.head in self._heads or mark.ending in self._held:
            rows |= self._lines <= mark.ending[0]
        sampled = np.isin(self._prints >> np.uint64(1), np.array(mark.sample, np.uint64)).any()
        if sampled or (self._is_log and not mark.claim):  # 0.5.0 read logs otherwise.
            rows |= (mark.first_t <= self._t) & (self._t <= mark.last_t)
        if not mark.claim:  # It says no more than this. Its rows may all be dated otherwise.
            first = self._reports[its := self._as_written[: mark.rows]]
            moved = first.fingerprints(np.rint(mark.first_t * 1e3) - np.rint(first.t.min() * 1e3))
            span = len(first), first.t.min(), first.t.max()
            rows[its] |= span == _span(mark) or _digest(moved) == mark.digest
        return rows


def _span(mark: Mark) -> tuple[int, float, float]:
    return mark.rows, mark.first_t, mark.last_t


def _digest(prints: Keys) -> int:
    return int(prints.sum()) >> 11

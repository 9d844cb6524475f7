"""A run of `feed` leaves a *mark*. Sets of them are joined by one rule, so that craft can agree.

A mark leaves the set only for one that says at least as much: its own later state, an ended run
that had all its rows, or a *fold* of the oldest marks, which keeps their hours.
"""

import hashlib
from collections import defaultdict
from collections.abc import Iterable
from functools import lru_cache
from typing import Annotated

import numpy as np
from msgspec import Meta, Struct, msgpack
from numpy.typing import ArrayLike

from wakemap.batch import LATEST_T

MOST_HASHES, MOST_REPLACED = 256, 16
_MOST_SPANS, _LEAST_GAP_S = 24, 600.0
_REMEMBERED, _MOST_FOLDS = 2000, 16
_VERSIONS = 32
"""Replaced marks that are still kept, since only they show a copy of such a version saved."""
_Hash = Annotated[int, Meta(ge=0, le=(1 << 63) - 1)]
_Count = Annotated[int, Meta(ge=0, lt=1 << 48)]
_Time = Annotated[float, Meta(ge=0, le=LATEST_T)]
_Hashes = Annotated[bytes, Meta(max_length=4 * MOST_HASHES, description="Four bytes each.")]
Spans = tuple[tuple[_Time, _Time], ...]


class Mark(Struct, omit_defaults=True, frozen=True, cache_hash=True):
    """A run's `claim` to a file. It ends once all is `saved`, or all but some `unsure` rows, or
    when it has `withdrawn` with nothing sent. Up to 0.5.0 it had only the first six fields.

    `digest` stands for the rows. `head` stands for the text up to the first row, and `ending` up
    to the last; `placed` for where in that text rows were found. Every row lies in its `hours` and
    `water`, and is of its `vessels`; any that is empty says nothing. `edges` are the rows of its
    first and last moment.

    If `witnessed`, the call waits until most craft have it; `anyway`, only for those in reach.
    A mark of 0 `rows` only asks, and is not kept.
    """

    digest: _Hash
    first_t: _Time
    last_t: _Time
    rows: _Count
    sender: Annotated[str, Meta(max_length=300, pattern=r"^[^\ud800-\udfff]*$")]
    saved: bool = False
    unsure: _Count = 0
    withdrawn: bool = False
    claim: _Hash = 0
    ledger: _Hash = 0
    head: _Hash = 0
    ending: tuple[_Hash, _Hash, _Hash] = (0, 0, 0)
    placed: _Hash = 0
    hours: Annotated[Spans, Meta(max_length=_MOST_SPANS)] = ()
    cell_m: Annotated[int, Meta(ge=1, le=1 << 40)] = 1
    water: _Hashes = b""
    vessels: _Hashes = b""
    edges: _Hashes = b""
    replaces: Annotated[tuple[_Hash, ...], Meta(max_length=MOST_REPLACED)] = ()
    witnessed: bool = False
    anyway: bool = False
    serial: Annotated[_Hash, Meta(description="Set by craft.")] = 0
    folded: Annotated[bool, Meta(description="Set by craft.")] = False

    @property
    def rank(self) -> int:
        """How far its claim has come."""
        return 3 if self.saved else 2 if self.unsure else int(self.withdrawn)

    @property
    def spans(self) -> Spans:
        return self.hours or ((self.first_t, self.last_t),)

    def concerns(self, other: "Mark") -> bool:
        """One without a `head` may be of a file that is now dated otherwise."""
        meet = self.first_t <= other.last_t and other.first_t <= self.last_t
        return meet or other.head in (self.head, 0)


@lru_cache(maxsize=2 * _REMEMBERED)
def name(mark: Mark) -> int:
    return int.from_bytes(hashlib.blake2b(msgpack.encode(mark), digest_size=7).digest())


def joined(marks: Iterable[Mark]) -> list[Mark]:
    """Oldest first. The order in which they are given does not matter."""
    marks = sorted(marks, key=lambda mark: (mark.rank, mark.serial, name(mark)))
    gone = {claim for m in marks for claim in m.replaces if m.rank >= 2 and claim != m.claim} - {0}
    runs = {(mark.claim, mark.digest): mark for mark in marks if not mark.folded}
    kept = sorted(runs.values(), key=lambda mark: (mark.serial, name(mark)))
    gone -= {*[mark.claim for mark in kept if mark.saved and mark.claim in gone][-_VERSIONS:]}
    kept = [mark for mark in kept if mark.claim not in gone]
    oldest = [mark for mark in kept[:-_REMEMBERED] if not mark.withdrawn]
    return _folds([*(mark for mark in marks if mark.folded), *oldest]) + kept[-_REMEMBERED:]


def _folds(marks: list[Mark]) -> list[Mark]:
    """One for each of a few ledgers, which need not fear their own, and one for all the rest."""
    named = sorted({mark.ledger for mark in marks})[-_MOST_FOLDS:]
    by_ledger = defaultdict(list)
    for mark in marks:
        by_ledger[mark.ledger * (mark.ledger in named)].append(mark)
    folds = []
    for ledger, its in sorted(by_ledger.items()):
        hours = spans_of(*np.transpose([span for mark in its for span in mark.spans]))
        sender, ends = max(mark.sender for mark in its), (hours[0][0], hours[-1][1])
        folds.append(Mark(0, *ends, 1, sender, ledger=ledger, hours=hours, folded=True))
    return folds


def spans_of(firsts_t: ArrayLike, lasts_t: ArrayLike) -> Spans:
    """A few that hold all of these. So a stray row of another year does not claim the years."""
    firsts, lasts = np.sort(firsts_t), np.sort(lasts_t)
    gaps_s = firsts[1:] - lasts[:-1]
    wide = np.flatnonzero(gaps_s > _LEAST_GAP_S)
    cuts = np.sort(wide[np.argsort(-gaps_s[wide], kind="stable")[: _MOST_SPANS - 1]])
    starts, ends = firsts[np.r_[0, cuts + 1]], lasts[np.r_[cuts, -1]]
    return tuple(zip(starts.tolist(), ends.tolist(), strict=True))

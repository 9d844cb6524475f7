"""Adds each batch that a craft folds to an open tally, and seals that when its time has come.

The core saves the open tallies with the batch, as a rounded `draft`. The ledger's record
`tally/open` has them exactly, as of the learner's last checkpoint, and its log has the rest. If
those do not lead to the draft, the draft is sealed as it is.

A tally is sealed when its rows reach a later day, at a discard, and when a doubt of its disk begins
or ends. Another history may have any guest too. So guests have a tally of their own, and each is
also saved alone, as a spare. A batch of many days would not fit a draft, and is sealed alone.
"""

import logging
import math
from collections.abc import Callable, Mapping
from functools import partial
from typing import NamedTuple, Protocol

import numpy as np
from msgspec import msgpack

from wakemap import model
from wakemap.history import drafts, sheets, summaries
from wakemap.history.drafts import Draft
from wakemap.history.grid import Grid
from wakemap.history.open_tally import BatchId, OpenTally
from wakemap.history.rasters import Sums
from wakemap.history.tally import Label, Position, Tally
from wakemap.replication import Fold, Folded, owner

OPEN = "tally/open"
_MOST_DAYS, _DAY_S = 4, 86_400
_MOST_BYTES = 1 << 20
"""Of a batch that is sealed alone. It takes thousands of days, and a save could not carry more."""

log = logging.getLogger(__name__)


class _Craft(Protocol):
    me: int

    @property
    def doubts(self) -> int: ...


class _Checkpoint(NamedTuple):
    reached: Position = 0, 0
    tallies: dict[bool, Tally] = {}  # noqa: RUF012
    doubts: int | None = None
    """None from release 0.9.0, which saved no drafts."""


class Recorder:
    def __init__(
        self,
        grid: Grid,
        records: Mapping[str, bytes],
        write: Callable[[str, bytes], None],
        craft: _Craft,
        is_coarse: bool = False,
        describe: summaries.Describe | None = None,
    ) -> None:
        """`records` are the ledger's, as this boot found them. On radios a draft `is_coarse`."""
        self._describe = describe or partial(summaries.describe, grid)
        self._grid, self._write, self._craft, self._is_coarse = grid, write, craft, is_coarse
        kept = msgpack.decode(records[OPEN], type=_Checkpoint) if OPEN in records else _Checkpoint()
        self.reached, self._doubts = kept.reached, kept.doubts
        self._open = {key: OpenTally(grid, its) for key, its in kept.tallies.items()}
        """By whether it is of guests."""
        self._rounded: dict[int, tuple[Sums, sheets.Rounded]] = {}
        """By the identity of its sums."""
        self._draft = b""
        """The last that it has made."""

    def add(self, fold: Fold, generation: int, seen: model.Seen | None, folded: Folded) -> Folded:
        """Once the fold has succeeded. A fault here must cost neither it nor the earlier days."""
        try:
            return self._add(fold, generation, seen, folded)
        except Exception:
            log.exception("cannot tally a batch; stations will report it as missing")
            self._open, self._draft = {}, b""
            self.checkpoint()
            return folded._replace(tallies=(*drafts.parts(fold.draft),), days=summaries.ALL_DAYS)

    def _add(self, fold: Fold, generation: int, seen: model.Seen | None, folded: Folded) -> Folded:
        place, was = BatchId.of(fold), drafts.read(fold.draft)
        rows, sealed, spares = 0 if fold.is_repeat else len(fold.rows), list[bytes](), []

        def new_tally() -> OpenTally:
            before = self._describe(fold.fine)._replace(positions=fold.earlier)
            label = Label(owner(fold.stream), generation, before, (), (), 0, {})
            return OpenTally(self._grid, Tally(label, ()))

        start = was.now if fold.position == 1 else was.start
        if owner(fold.stream) != self._craft.me or _has_many_days(seen):
            days = _add_to(alone := new_tally(), place, rows, seen)
            if len(data := msgpack.encode(alone.tally())) > _MOST_BYTES:
                raise ValueError(f"its rows lie on {len(alone.days):,} days")
            draft = fold.draft and msgpack.encode(Draft(was.now, start))
            return folded._replace(draft=draft, tallies=(data,), days=days)
        if place.is_guest:
            _add_to(alone := new_tally(), place, rows, seen)
            spares.append(msgpack.encode(Draft(self._sheet({True: alone}))))
        is_at_it = self._is_at(fold.draft)
        if not is_at_it or self._ends_at(place, generation, seen):
            sealed = self.seal() + ([] if is_at_it else drafts.tallies(fold.draft))
            spares += [fold.draft] * (fold.position > 1 and bool(start.header))
            start = sheets.Sheet()
        if is_new := place.is_guest not in self._open:
            self._open[place.is_guest] = new_tally()
        days = _add_to(self._open[place.is_guest], place, rows, seen)
        self.reached, self._doubts = place.position, self._craft.doubts
        self._draft = msgpack.encode(Draft(self._sheet(self._open), start))
        if is_new:
            self.checkpoint()
        return folded._replace(draft=self._draft, tallies=(*sealed,), spares=(*spares,), days=days)

    def _sheet(self, tallies: dict[bool, OpenTally]) -> sheets.Sheet:
        """Only the rasters that have changed are rounded again."""
        found = [(key, sums) for key, its in sorted(tallies.items()) for sums in its.sums()]
        known, is_coarse = self._rounded, self._is_coarse
        rounded = {
            id(sums): known.get(id(sums)) or (sums, sheets.rounded(key, sums, is_coarse))
            for key, sums in found
        }
        if tallies is self._open:
            self._rounded = rounded
        labels = {key: its.label() for key, its in tallies.items()}
        return sheets.sheet(labels, [its for _, its in rounded.values()], is_coarse)

    def _is_at(self, draft: bytes) -> bool:
        """Whether its open tallies have just those batches."""
        if draft and draft == self._draft:
            return True
        return drafts.read(draft).now.labels() == {k: v.label() for k, v in self._open.items()}

    def _ends_at(self, place: BatchId, generation: int, seen: model.Seen | None) -> bool:
        found = self._open.values()
        if any(its.generation != generation or its.is_full for its in found):
            return True
        if self._doubts != self._craft.doubts or self._may_be_of_a_copy(place):
            return True
        newest = max((day for its in found for day in its.days), default=math.inf)
        if seen is None:
            return False
        watched_t = seen.batch.watch.t - 1e-3 if seen.batch.watch else 0
        return self._grid.day(seen.batch.t.max(initial=watched_t)) > newest

    def _may_be_of_a_copy(self, place: BatchId) -> bool:
        """The earlier guests may be too old to have spares, so they must not share its tally."""
        if not (place.is_guest and True in self._open):
            return False
        labels = (its.label() for its in self._open.values())
        return all(
            run.stream != place.call[0] for its in labels for run in its.positions + its.calls
        )

    def add_again(self, place: BatchId, rows: int, seen: model.Seen | None) -> None:
        """A batch of the learner's log, at a boot."""
        if (
            place.position > self.reached
            and place.is_guest in self._open
            and not _has_many_days(seen)
        ):
            self.reached = place.position
            try:
                _add_to(self._open[place.is_guest], place, rows, seen)
            except Exception:
                log.exception("cannot tally a batch again; going on from the rounded day")
                self._open = {}

    @property
    def has_no_draft(self) -> bool:
        """Its open tallies are those that release 0.9.0 has left."""
        return self._doubts is None and bool(self._open)

    def seal(self) -> list[bytes]:
        """All that are open. The caller keeps them, in the same commit."""
        sealed = [msgpack.encode(its.tally()) for its in self._open.values()]
        self._open, self._draft = {}, b""
        if sealed:
            self.checkpoint()
        return sealed

    def checkpoint(self) -> None:
        tallies = {key: its.tally(exactly=True) for key, its in self._open.items()}
        self._write(OPEN, msgpack.encode((self.reached, tallies, self._doubts)))

    def tallies(self, draft: bytes) -> list[bytes]:
        """Those of any draft, as they would be if they were sealed now."""
        if self._is_at(draft):
            return [msgpack.encode(its.tally()) for _, its in sorted(self._open.items())]
        return drafts.tallies(draft)


def _has_many_days(seen: model.Seen | None) -> bool:
    if seen is None:
        return False
    days = {*np.unique(seen.batch.t // _DAY_S).tolist()}
    for from_t, until_t in seen.added.spans:
        days.update(range(int(from_t // _DAY_S), int(until_t // _DAY_S) + 1)[: _MOST_DAYS + 1])
    return len(days) > _MOST_DAYS


def _add_to(
    tally: OpenTally, place: BatchId, rows: int, seen: model.Seen | None
) -> tuple[int, int]:
    """Returns the first and the last day that it adds to."""
    before = dict(tally.days)
    tally.count(place, rows)
    if seen:
        tally.add(seen)
    days = [day for day, its in tally.days.items() if its != before.get(day)]
    return (min(days), max(days)) if days else summaries.NO_DAYS

"""Adds each batch that a craft folds to an open tally, and seals that when its time has come.

    tally/open    the open tallies, as of the learner's last checkpoint. Its log has the rest
    tally/NAME    a sealed one, until the archive has it

These are records of the ledger, so they reach the disk together with the summary.

A tally is sealed when its rows reach a later day, at a discard, and whenever the craft goes on from
a summary that it did not make. A station takes a tally whole or not at all. So the batches that
another history may have too are kept apart: guests have a tally of their own, and each has one
while the disk is in doubt.
"""

import logging
import math
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from functools import partial

from msgspec import msgpack

from wakemap import model
from wakemap.history import summaries
from wakemap.history.grid import Grid
from wakemap.history.open_tally import BatchId, OpenTally
from wakemap.history.tally import Label, Position, Tally, name_of
from wakemap.replication import Fold, owner

_PREFIX, _OPEN = "tally/", "tally/open"

log = logging.getLogger(__name__)


class Recorder:
    def __init__(
        self,
        grid: Grid,
        records: Mapping[str, bytes],
        write: Callable[[str, bytes], None],
        me: int,
        in_doubt: Callable[[], bool],
        describe: summaries.Describe | None = None,
    ) -> None:
        """`records` are the ledger's, as this boot found them."""
        self._describe = describe or partial(summaries.describe, grid)
        self._grid, self._write, self._me, self._in_doubt = grid, write, me, in_doubt
        self.sealed = {k: v for k, v in records.items() if k.startswith(_PREFIX) and k != _OPEN}
        """By their records' keys, those that the archive may lack."""
        self._open: dict[bool, OpenTally] = {}
        """By whether it is of guests."""
        self._reached: Position = 0, 0
        self._drafts: list[bytes] | None = None
        if _OPEN in records:
            kept = msgpack.decode(records[_OPEN], type=tuple[Position, dict[bool, Tally]])
            self._reached, self._open = kept[0], {k: OpenTally(grid, v) for k, v in kept[1].items()}
        self._may_be_old = in_doubt()

    @contextmanager
    def _guarded(self) -> Iterator[None]:
        """A fault here must cost no batch, and leave no tally that names what it lacks."""
        try:
            yield
        except Exception:
            log.exception("cannot tally a batch; stations will report the open days as missing")
            self._open, self._drafts = {}, None
            self.checkpoint()

    def add(self, fold: Fold, generation: int, seen: model.Seen | None) -> None:
        """Once the fold has succeeded. Its `rows` are a batch."""
        with self._guarded():
            self._add_new(fold, generation, seen)

    def _add_new(self, fold: Fold, generation: int, seen: model.Seen | None) -> None:
        place, craft = BatchId.of(fold), owner(fold.stream)
        if self._may_be_old or (craft == self._me and self._ends_at(generation, seen)):
            self.seal()
        is_alone = craft != self._me or (place.is_guest and self._in_doubt())
        tally = None if is_alone else self._open.get(place.is_guest)
        if is_new := tally is None:
            before = self._describe(fold.fine)._replace(positions=fold.earlier)
            label = Label(craft, generation, before, (), (), 0, {})
        tally = tally or OpenTally(self._grid, Tally(label, ()))
        self._add(tally, place, 0 if fold.is_repeat else len(fold.rows), seen)
        if is_alone:
            self._keep(tally)
        if craft == self._me:
            self._reached = place.position
            if is_new:
                self._open |= {} if is_alone else {place.is_guest: tally}
                self.checkpoint()

    def _ends_at(self, generation: int, seen: model.Seen | None) -> bool:
        if any(its.generation != generation or its.is_full for its in self._open.values()):
            return True
        newest = max((day for its in self._open.values() for day in its.days), default=math.inf)
        if seen is None:
            return False
        last_t = seen.batch.watch.t if seen.batch.watch else seen.batch.t.max(initial=0)
        return self._grid.day(last_t - 1e-3) > newest

    def add_again(self, place: BatchId, rows: int, seen: model.Seen | None) -> None:
        """A batch of the learner's log, at a boot."""
        if place.position > self._reached and place.is_guest in self._open:
            with self._guarded():
                self._add(self._open[place.is_guest], place, rows, seen)
            self._reached = place.position

    def _add(self, tally: OpenTally, place: BatchId, rows: int, seen: model.Seen | None) -> None:
        self._drafts = None
        tally.count(place, rows)
        if seen:
            tally.add(seen)

    def seal(self) -> None:
        """All that are open."""
        self._may_be_old = False
        if self._open:
            for tally in self._open.values():
                self._keep(tally)
            self._open, self._drafts = {}, None
            self.checkpoint()

    def _keep(self, tally: OpenTally) -> None:
        encoded = msgpack.encode(tally.tally())
        self.sealed[key := _PREFIX + name_of(encoded).hex()] = encoded
        self._write(key, encoded)

    def release(self, key: str) -> None:
        """The archive has that sealed one on its disk."""
        if self.sealed.pop(key, None):
            self._write(key, b"")

    def checkpoint(self) -> None:
        tallies = {key: its.tally(exactly=True) for key, its in self._open.items()}
        self._write(_OPEN, msgpack.encode((self._reached, tallies)))

    def labels(self) -> list[Label]:
        """Of the open tallies."""
        return [its.label() for its in self._open.values()]

    def drafts(self) -> list[bytes]:
        """The open tallies, as they would be if they were sealed now."""
        if self._drafts is None:
            self._drafts = [msgpack.encode(its.tally()) for its in self._open.values()]
        return self._drafts

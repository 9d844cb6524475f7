"""A craft's latest batches, for a discard that reaches it late.

Sums cannot be parted by time, so a discard takes them all. The batches that came after the command
are then learned again, a few at each tick, and their rows move back out of `other`: with the next
batch, or with a term that is opened for it.
"""

from collections import deque
from typing import NamedTuple

from wakemap import model
from wakemap.batch import Batch
from wakemap.replication import Face

_MOST_ROWS = 240_000
"""Twenty minutes at full traffic, in 12 MB."""
_OVERHEAD_ROWS = 20
"""What a batch takes in memory besides its rows."""
_IN_REACH_S = 60
"""While no craft is silent, a roster arrives within this, and no more is kept."""
_AT_ONCE = 16
"""Batches at a tick: a save waits 40 ms for them, and twenty minutes take ten seconds."""


class _Kept(NamedTuple):
    at: float
    stream: int
    before: int
    """The stream's measurements."""
    batch: Batch


class Retained:
    def __init__(self, craft: Face) -> None:
        self._craft, self._generation = craft, craft.roster.generation(craft.me)
        self._kept: deque[_Kept] = deque()
        self._rows, self._apart_at = 0, craft.real_now
        self._backlog: list[Batch] = []
        self._learner, self._fine = model.Learner(), b""

    def relearn(self) -> bool:
        """Goes on with the batches since a discard. True once, as it comes to their end."""
        craft = self._craft
        if (generation := craft.roster.generation(craft.me)) != self._generation:
            self._generation, self._learner, self._fine = generation, model.Learner(), b""
            since = craft.discarded_at
            self._backlog = [k.batch for k in self._kept if k.at > since and self._was_saved(k)]
        if not self._backlog:
            return False
        stamp = model.fleet_stamp(summary.body for summary in craft.summaries.values())
        due, self._backlog = self._backlog[:_AT_ONCE], self._backlog[_AT_ONCE:]
        for earlier in due:
            self._fine = self._learner.fold(earlier, model.Hint(stamp, generation))
        return not self._backlog

    def give_back(self, learner: model.Learner) -> bool:
        """Whether `learner`, which has heeded the discard, got earlier rows back."""
        if self._backlog or not (self._fine and learner.recover(self._fine)):
            return False
        self._learner, self._fine = model.Learner(), b""
        return True

    def _was_saved(self, kept: _Kept) -> bool:
        summary = self._craft.summaries.get(kept.stream)
        return summary is None or model.measurements(summary.body) > kept.before

    def keep(self, stream: int, fine: bytes, batch: Batch) -> None:
        """A batch that is about to be added to `fine`."""
        self.relearn()  # So that a discard which has just come leaves this batch out.
        kept, new = self._kept, _Kept(self._craft.real_now, stream, model.measurements(fine), batch)
        if kept and kept[-1][1:3] == new[1:3]:  # That one was not saved.
            self._rows -= len(kept.pop().batch) + _OVERHEAD_ROWS
        kept.append(new)
        self._rows += len(new.batch) + _OVERHEAD_ROWS
        if self._craft.silent():
            self._apart_at = new.at
        while self._rows > _MOST_ROWS or max(kept[0].at, self._apart_at) < new.at - _IN_REACH_S:
            self._rows -= len(kept.popleft().batch) + _OVERHEAD_ROWS

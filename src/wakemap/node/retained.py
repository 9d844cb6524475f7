"""A craft's latest batches, for a discard that reaches it late.

Sums cannot be parted by time, so a discard takes them all. The batches that came after the command
are then learned again, a few with each new one, and their rows move back out of `other`.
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
_AT_ONCE = 64
"""Batches that one save waits for."""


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
        self._rows, self._apart_at = 0, craft.now
        self._backlog: list[Batch] = []
        self._learner, self._fine = model.Learner(), b""

    def follow(
        self, stream: int, fine: bytes, batch: Batch, hint: model.Hint, learner: model.Learner
    ) -> bool:
        """After `learner` has added a batch to `fine`. Returns whether it got earlier rows back."""
        if hint.generation != self._generation:
            self._generation, self._learner, self._fine = hint.generation, model.Learner(), b""
            since = self._craft.discarded_at
            self._backlog = [k.batch for k in self._kept if k.at > since and self._was_saved(k)]
        self._keep(_Kept(self._craft.now, stream, model.measurements(fine), batch))
        due, self._backlog = self._backlog[:_AT_ONCE], self._backlog[_AT_ONCE:]
        for earlier in due:
            self._fine = self._learner.fold(earlier, model.Hint(hint.stamp, hint.generation))
        if self._backlog or not (self._fine and learner.recover(self._fine)):
            return False
        self._learner, self._fine = model.Learner(), b""
        return True

    def _was_saved(self, kept: _Kept) -> bool:
        summary = self._craft.summaries.get(kept.stream)
        return summary is None or model.measurements(summary.body) > kept.before

    def _keep(self, new: _Kept) -> None:
        kept = self._kept
        if kept and kept[-1][1:3] == new[1:3]:  # That one was not saved.
            self._rows -= len(kept.pop().batch) + _OVERHEAD_ROWS
        kept.append(new)
        self._rows += len(new.batch) + _OVERHEAD_ROWS
        if self._craft.silent():
            self._apart_at = new.at
        while self._rows > _MOST_ROWS or max(kept[0].at, self._apart_at) < new.at - _IN_REACH_S:
            self._rows -= len(kept.popleft().batch) + _OVERHEAD_ROWS

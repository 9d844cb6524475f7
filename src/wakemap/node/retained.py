"""A craft's latest batches, for a discard that reaches it late.

Sums cannot be parted by time, so a discard takes them all. The batches that came after the command
are then learned again, a few at each tick, and their rows move back out of `other`: with the next
batch, or with a term that is opened for it. They are in the ledger, and so outlast a restart:

    retained/I      a batch, in the same commit as its summary
    retained/debt   the last discard that it heard of, and which batches are owed or given back
"""

from collections import deque
from collections.abc import Container, Mapping
from itertools import islice
from math import inf
from typing import NamedTuple

from msgspec import msgpack

from wakemap import model
from wakemap.node import moments
from wakemap.node.storage.batch_log import Packed, Write
from wakemap.replication import Face
from wakemap.roster import Moment

_MOST_ROWS = 240_000
"""Twenty minutes at full traffic, in 12 MB."""
_OVERHEAD_ROWS = 20
"""What a batch takes in memory besides its rows."""
_IN_REACH_S = 60
"""While no craft is silent, a roster arrives within this, and no more is kept."""
_AT_ONCE = 16
"""Batches at a tick: a save waits 40 ms for them, and twenty minutes take ten seconds."""
_DEBT = "retained/debt"
_NONE = 1 << 62
"""A number that no batch reaches."""


class _Kept(NamedTuple):
    number: int
    at: Moment
    generation: int
    stream: int
    before: int
    """The stream's measurements."""
    batch: Packed

    def is_after(self, uptime_s: float) -> bool:
        at = moments.place(self.at)
        return at is not None and at > uptime_s


class _Debt(NamedTuple):
    generation: int
    owed_from: int = _NONE
    given_from: int = _NONE
    """The command may prove to be earlier than it seemed. Then more is owed, up to here."""


class Retained:
    def __init__(self, craft: Face, records: Mapping[str, bytes], write: Write) -> None:
        self._craft, self._write = craft, write
        found = {key: its for key, its in records.items() if key.startswith("retained/") and its}
        self._debt, self._since = _Debt(craft.roster.generation(craft.me)), inf
        if debt := found.pop(_DEBT, None):
            self._debt = msgpack.decode(debt, type=_Debt)
        self._kept = deque(sorted(msgpack.decode(its, type=_Kept) for its in found.values()))
        self._found, self._apart_at = bool(found), craft.real_now
        self._rows = sum(kept.batch.rows + _OVERHEAD_ROWS for kept in self._kept)
        self._first, self._learned = _NONE, set[int]()
        self._learner, self._fine = model.Learner(), b""

    def _owe(self, debt: _Debt) -> None:
        self._debt, self._learned = debt, set()
        self._learner, self._fine = model.Learner(), b""
        self._write(_DEBT, msgpack.encode(debt))

    def relearn(self) -> bool:
        """Goes on with the batches since a discard. True as it comes to their end."""
        craft = self._craft
        if (generation := craft.roster.generation(craft.me)) != self._debt.generation:
            self._owe(_Debt(generation))
            self._since = inf
        if generation and (since := craft.discarded_at) < self._since:
            self._since = since
            taken = (kept for kept in self._kept if kept.generation < generation)
            first = next((kept.number for kept in taken if kept.is_after(since)), _NONE)
            if first < self._debt.owed_from:
                self._owe(self._debt._replace(owed_from=first))
        if not (craft.ready and (due := self._due())):
            return False
        stamp = model.fleet_stamp(summary.body for summary in craft.summaries.values())
        for kept in due:
            self._fine = self._learner.fold(kept.batch.batch(), model.Hint(stamp, generation))
            self._learned.add(kept.number)
        return not self._due()

    def _due(self) -> list[_Kept]:
        """One that was in flight as the discard came is among them once it is saved.

        The last stream's go back first, since an older one's must wait until it is absorbed.
        """
        if self._debt.owed_from >= self._debt.given_from:
            return []
        if not self._learned and (owed := list(filter(self._is_owed, self._kept))):
            others = self._craft.summaries.keys() - {owed[-1].stream}
            older = (kept.number + 1 for kept in owed if kept.stream in others)
            self._first = max(older, default=self._debt.owed_from)
        due = (kept for kept in self._kept if kept.number >= self._first and self._is_owed(kept))
        return list(islice(due, _AT_ONCE))

    def give_back(self, learner: model.Learner, streams: Container[int]) -> bool:
        """Whether the learner of these streams, which has heeded the discard, got rows back."""
        if not self._fine or self._due():
            return False
        theirs = (k.stream for k in self._kept if k.number in self._learned)
        apart = any(its in self._craft.summaries and its not in streams for its in theirs)
        if apart or not learner.recover(self._fine):
            return False
        self._owe(self._debt._replace(given_from=self._first))
        return True

    def doubt_disk(self, fine: bytes) -> None:
        """A stream may have gone on without this disk. If it heeded a discard, it had rows back."""
        if self._found and any(kept.generation < model.generation(fine) for kept in self._kept):
            self._found = False
            self._owe(_Debt(self._debt.generation))
            while self._kept:
                self._drop(self._kept.pop())

    def _is_owed(self, kept: _Kept) -> bool:
        generation, owed_from, given_from = self._debt
        taken = kept.generation < generation and owed_from <= kept.number < given_from
        if not taken or kept.number in self._learned:
            return False
        summary = self._craft.summaries.get(kept.stream)
        return summary is None or model.measurements(summary.body) > kept.before

    def keep(self, stream: int, fine: bytes, batch: Packed) -> None:
        """A batch that is about to be added to `fine`."""
        self.relearn()  # So that a discard which has just come leaves this batch out.
        kept, now, before = self._kept, self._craft.real_now, model.measurements(fine)
        number, generation = kept[-1].number + 1 if kept else 0, self._debt.generation
        if not kept:  # So that the next boot knows which discards are news.
            self._owe(_Debt(generation))
        elif (kept[-1].stream, kept[-1].before) == (stream, before):  # That one was not saved.
            self._drop(kept.pop())
        kept.append(_Kept(number, moments.moment(now), generation, stream, before, batch))
        self._write(f"retained/{number}", msgpack.encode(kept[-1]))
        self._rows += batch.rows + _OVERHEAD_ROWS
        if self._craft.silent() or self._fine or self._due():  # Or some rows are still owed.
            self._apart_at = now
        since = now - _IN_REACH_S
        while self._rows > _MOST_ROWS or (self._apart_at < since and not kept[0].is_after(since)):
            self._drop(kept.popleft())

    def _drop(self, kept: _Kept) -> None:
        self._rows -= kept.batch.rows + _OVERHEAD_ROWS
        self._write(f"retained/{kept.number}", b"")

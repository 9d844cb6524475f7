"""This craft's version vector as its neighbours mirror it: a chain of changes, and its repair."""

from collections import OrderedDict
from math import inf
from random import Random

from wakemap.replication.spread import frames
from wakemap.replication.spread.vectors import COUNTED_TAGS, Vector
from wakemap.replication.state.replica import Replica

_CREDIT_BYTES = 200
"""A mirror that falls far behind would cost a snapshot."""
LOGGED_CHANGES = 24  # Beyond so many, a snapshot is smaller than a busy fleet's changes.
_SNAPSHOT_LASTS_S = 15.0  # Short of LOGGED_CHANGES seconds, so that changes can still follow it.


class Shown:
    def __init__(self, random: Random) -> None:
        self.vector = Vector.empty(-1 - random.randrange(COUNTED_TAGS), counted=True)
        self.ranks = [0]
        """Of each slot, in the frames that follow the vector."""
        self._changes = OrderedDict[int, tuple[bytes, int]]()
        """By base: each encoded, and the tag that it leads to."""
        self._resend: dict[int, bytes] = {}
        self._snapshot = -inf, b"", 0
        self.pieces: list[bytes] = []
        """Of the snapshot, yet to be sent."""
        self._askers: list[tuple[int, list[int]] | None] = []
        """For each that needs a snapshot, the pieces that it holds."""

    def advance(self, replica: Replica) -> bytes:
        """The encoded change up to what the replica holds now."""
        base = self.vector.tag
        pull, self.vector = self.vector.pull_to(replica.keys, replica.epochs, replica.marks)
        self.ranks = self.vector.next_places()
        change = frames.encode_part(frames.Change(base, pull.names, pull.counts))
        self._changes[base] = change, self.vector.tag
        if len(self._changes) > LOGGED_CHANGES:
            self._changes.popitem(last=False)
        return change

    def repeat(self) -> None:
        """The newest change, unasked."""
        self._resend |= self._since((self.vector.tag - 1) % COUNTED_TAGS)

    def on_lost(self, lost: frames.Lost) -> None:
        changes = self._since(lost.tag)
        self._resend.update(
            item for i, item in enumerate(changes.items()) if not lost.later >> i & 1
        )
        if not changes and lost.tag != self.vector.tag:
            self._askers = [*self._askers[-15:], lost.held]

    def take_repairs(self, now: float, budget: float) -> list[bytes]:
        """One snapshot serves for a while, so that the pieces of several sendings add up."""
        parts: list[bytes] = []
        if self._askers and not self.pieces:
            made_at, _, tag = self._snapshot
            if now - made_at > _SNAPSHOT_LASTS_S or tag not in (self.vector.tag, *self._changes):
                snapshot = frames.Snapshot(self.vector.tag, *self.vector.packed())
                self._snapshot = now, frames.encode_part(snapshot), snapshot.tag
            self.pieces += frames.pieces(self._snapshot[1], self._askers)
        while self._resend and budget > -_CREDIT_BYTES:
            parts.append(self._resend.pop(next(iter(self._resend))))
            budget -= len(parts[-1])
        while self.pieces and budget > 0:
            parts.append(self.pieces.pop(0))
            budget, self._askers = budget - len(parts[-1]), []
            if not self.pieces:
                self._resend |= self._since(self._snapshot[2])
        return parts

    def _since(self, tag: int | None) -> dict[int, bytes]:
        """The changes from that vector to the newest, by base."""
        changes: dict[int, bytes] = {}
        while tag is not None and tag in self._changes and tag not in changes:
            changes[tag], tag = self._changes[tag]
        return changes

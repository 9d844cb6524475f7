"""Puts what a craft has heard on its disk, between checkpoints.

The rule: an answer goes out only once a boot from this disk would know all that it shows. That is
so if a checkpoint has it, or if a checkpoint is followed by a log without a gap. A record of the
log is deleted only after a checkpoint that has all of it.

The log is kept while the craft is being read. Without readers it has a gap, so the next read waits
for a checkpoint. On radios it is always kept: after a power cut, all craft then hold nearly the
same, and no stream has to cross the radios again.

Unless an answer waits, steps ride on commits that happen anyway. What came by a leap or whole is
worth a commit of its own, since a craft that is catching up makes no other.
"""

import zlib
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from math import inf

from msgspec import msgpack

from wakemap.replication.effects import Effects
from wakemap.replication.limits import Limits
from wakemap.replication.recent import remember
from wakemap.replication.state.links import Call
from wakemap.replication.state.registers import Codec, Whole
from wakemap.replication.state.replica import KeyedStep, Replica

_EVERY_S = 2.0  # So a power cut costs each stream two steps, which fit one ask.
_OWN_COMMIT_AFTER_S = 3.0  # A craft that saves or keeps has committed by then.
_OWN_COMMIT_STEPS = 4096  # Ten seconds of 400 craft.
_STEPS_FOR_A_RECORD = 32
"""What a record counts as besides its steps, so that there are at most about 2,000."""
_FROM_NOTHING = -1
"""The epoch of a step that is a `Whole`."""
_decode = msgpack.Decoder(tuple[int, list[KeyedStep]]).decode
_decode_whole = msgpack.Decoder(Whole).decode


def record(wholes: Iterable[Whole]) -> dict[str, bytes]:
    """The first of a log, for a disk without a checkpoint."""
    return {"heard/1": zlib.compress(msgpack.encode((1, [*map(_from_nothing, wholes)])), 1)}


def _from_nothing(whole: Whole) -> KeyedStep:
    return whole.key, _FROM_NOTHING, 0, msgpack.encode(whole)


class Heard:
    def __init__(self, io: Effects, replica: Replica, codec: Codec, limits: Limits) -> None:
        self._io, self._replica, self._codec, self._limits = io, replica, codec, limits
        self._written_at, self._serial = io.now, 0
        self._records: dict[str, int] = {}
        """With the steps that each counts as."""
        self._logged = 0
        self._read_at = -inf
        self._gaps = 0
        self._always = replica.unwritten is not None
        self._unbroken = self._always
        """Whether the log leads from the disk's checkpoint to `unwritten`."""
        self._writing = False
        self._vouched: dict[Call, int] = {}
        self.vouched = -1
        """Of the replica's `changes`: those that every read must show, since a reply has."""
        self._needed = self._flushed = self.kept = -1
        """Of the replica's `changes`: those that an answer waits for, that the log's records
        reach, and that a boot from this disk would know."""

    def read(self, records: Mapping[str, bytes]) -> list[KeyedStep | Whole]:
        packed = ((key, data) for key, data in records.items() if key.startswith("heard/"))
        found = sorted((_decode(zlib.decompress(data)), key) for key, data in packed)
        self._serial = found[-1][0][0] if found else 0
        self._records = {key: len(steps) + _STEPS_FOR_A_RECORD for (_, steps), key in found}
        self._logged = sum(self._records.values())
        steps = (step for (_, steps), _ in found for step in steps)
        return [_decode_whole(step[3]) if step[1] == _FROM_NOTHING else step for step in steps]

    def keep(self, changes: int) -> bool:
        """Whether an answer may show so many of the replica's `changes`. If not, `kept` will reach
        them as soon as the disk allows."""
        self._read_at, self._needed = self._io.now, max(self._needed, changes)
        self._flush_if_needed()
        return self.kept >= changes

    def vouches(self, call: Call, is_in_ledger: bool = False) -> bool:
        """Whether a boot from this disk would count a call that reads now count."""
        changes = self._vouched.get(call, self._replica.changes)
        remember(self._vouched, call, changes, self._limits.vouched_calls)
        self.vouched = max(self.vouched, changes)
        return is_in_ledger or self.keep(changes)

    @property
    def needs_checkpoint(self) -> bool:
        awaited = self._needed > self.kept and not self._unbroken
        return awaited or self._logged > self._limits.checkpoint_after_steps

    def begin_checkpoint(self) -> Callable[[], None]:
        """In the step that takes it. The result is to be called once that is on the disk."""
        replica = self._replica
        if replica.unwritten is None and self._is_wanted():
            replica.unwritten = []
        gaps = None if replica.unwritten is None else self._gaps
        return partial(self._on_checkpoint, replica.changes, [*self._records], gaps)

    def _on_checkpoint(self, changes: int, covered: list[str], gaps: int | None) -> None:
        for key in self._records.keys() & covered:
            self._logged -= self._records.pop(key)
            self._io.write(key, b"")
        self._unbroken = self._unbroken or gaps == self._gaps
        self.kept = max(self.kept, changes, self._flushed if self._unbroken else -1)
        self._flush_if_needed()

    def _is_wanted(self) -> bool:
        return self._always or self._io.now < self._read_at + self._limits.logged_after_a_read_s

    def tick(self) -> None:
        replica = self._replica
        if replica.unwritten is None:
            return
        stuck = self._writing and len(replica.unwritten) > self._limits.unwritten_steps
        if stuck or self._logged > 2 * self._limits.checkpoint_after_steps or not self._is_wanted():
            replica.unwritten, self._unbroken, self._gaps = None, False, self._gaps + 1
            return
        overdue = self._io.now - self._written_at > _OWN_COMMIT_AFTER_S
        leapt = overdue and replica.leapt_at > self._written_at
        if leapt or len(replica.unwritten) > _OWN_COMMIT_STEPS:
            self.ride()

    def ride(self) -> None:
        if self._io.now - self._written_at >= _EVERY_S and self._replica.unwritten:
            self._flush()

    def _flush_if_needed(self) -> None:
        if self._needed > self.kept and self._unbroken:
            self._flush()

    def _flush(self) -> None:
        """One record at a time, so that a disk that is stuck collects none."""
        changes = self._replica.unwritten
        if self._writing or changes is None:
            return
        self._writing = True
        if changes:
            self._serial, self._written_at = self._serial + 1, self._io.now
            steps = [
                change if isinstance(change, tuple) else _from_nothing(self._codec.whole(change))
                for change in changes
            ]
            data = zlib.compress(msgpack.encode((self._serial, steps)), 1)
            self._io.write(key := f"heard/{self._serial}", data)
            self._records[key] = len(steps) + _STEPS_FOR_A_RECORD
            self._logged += self._records[key]
            changes.clear()
        # A roster is in no record, but the ledger was given its own before this.
        self._io.when_durable(partial(self._on_flushed, self._replica.changes))

    def _on_flushed(self, changes: int) -> None:
        self._writing, self._flushed = False, changes
        if self._unbroken:
            self.kept = max(self.kept, changes)
        self._flush_if_needed()

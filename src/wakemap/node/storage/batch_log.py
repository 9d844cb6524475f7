"""What the origin's disk holds of a learner: a checkpoint, and the batches since.

    model/state   the learner's exact state, and the mark of the fine body that it had reached
    model/I       the I-th batch after that, its hint and place, and the mark of the body before it

Records reach the disk in order, each together with the summary that it led to. A new checkpoint
deletes the batches. The marks tell what belongs to a history that the craft has since left.
"""

import zlib
from collections.abc import Callable, Iterator, Mapping
from hashlib import blake2b
from itertools import chain
from typing import Any, NamedTuple

import numpy as np
from msgspec import ValidationError, msgpack

from wakemap import model
from wakemap.batch import Batch, Watch
from wakemap.history import BatchId, Recorder

MOST_BATCHES = 512
"""A checkpoint takes up to 1.5 MB of the flash, and a restart 2 to 3 ms for each batch since."""

_PREFIX = "model/"

Write = Callable[[str, bytes], None]

_COLUMNS = "t", "x", "y", "vx", "vy", "track", "age_s", "seconds"
_Said = tuple[tuple[str, ...], Watch | None, float]


def mark(fine: bytes) -> bytes:
    return blake2b(fine, digest_size=12).digest()


class Packed(NamedTuple):
    rows: int
    data: bytes
    """The columns of `_COLUMNS` that it has."""
    said: bytes = b""
    """All else, as a `_Said`, unless that would say nothing."""

    @classmethod
    def of(cls, batch: Batch) -> "Packed":
        held = batch.columns()
        if batch.track is not None:
            held["track"] = batch.track.astype("<i8").view("<f8")
        names = tuple(name for name in _COLUMNS if name in held)
        alike = np.array([held[name] for name in names], "<f8").view("u1").reshape(-1, 8).T
        plain = names == _COLUMNS[: min(len(names), 6)] and not (batch.watch or batch.arrived_t)
        said = b"" if plain else msgpack.encode((names, batch.watch, float(batch.arrived_t)))
        return cls(len(batch), zlib.compress(alike.tobytes(), 1), said)  # Like bytes meet.

    def batch(self) -> Batch:
        values = np.frombuffer(zlib.decompress(self.data), "u1").reshape(8, -1).T.copy().view("<f8")
        names, watch, arrived_t = (
            msgpack.decode(self.said, type=_Said)
            if self.said
            else (_COLUMNS[: values.size // self.rows if self.rows else 5], None, 0.0)
        )
        held: dict[str, Any] = dict(zip(names, values.reshape(len(names), self.rows), strict=True))
        if "track" in held:
            held["track"] = held["track"].view("<i8")
        return Batch(**held, watch=watch, arrived_t=arrived_t)


class _Logged(NamedTuple):
    before: bytes
    packed: Packed
    hint: model.Hint
    place: BatchId | None = None


class BatchLog:
    def __init__(
        self, records: Mapping[str, bytes], write: Write, recorder: Recorder | None = None
    ) -> None:
        """`records` are the ledger's. The `recorder`'s exact sums last by the same log."""
        self._records = {key: its for key, its in records.items() if key.startswith(_PREFIX)}
        self._write, self._recorder = write, recorder
        self.length = 0
        self._rest = self._stages()
        self._reached: tuple[model.Learner, bytes] | None = None
        """The learner that has been folding the log again, and the mark of its body."""

    def _put(self, name: str | int, value: bytes) -> None:
        self._records[key := f"{_PREFIX}{name}"] = value
        self._write(key, value)

    def checkpoint(self, learner: model.Learner, fine: bytes) -> None:
        self.end()
        self._put("state", msgpack.encode((mark(fine), learner.state())))

    def append(
        self, fine: bytes, batch: Packed, hint: model.Hint, place: BatchId | None = None
    ) -> None:
        """`fine` is the body before the batch."""
        self._put(self.length, msgpack.encode((mark(fine), batch, hint, place)))
        self.length += 1

    def replay(self, fine: bytes) -> model.Learner | None:
        """The learner as it was when it made `fine`. None if this disk never had it.

        It goes on from where `refold` is, unless that has gone past `fine`.
        """
        reached, self._reached, wanted = self._reached, None, mark(fine)
        rest, self._rest = self._rest, iter(())
        stages = chain([reached], rest, self._stages()) if reached else self._stages()
        return next((learner for learner, its in stages if its == wanted), None)

    def refold(self) -> bool:
        """Does one batch's share of the first `replay`. False if none is left to do."""
        before, self._reached = self._reached, None  # A fold that fails spoils its learner.
        stage = next(self._rest, None)
        self._reached = stage or before
        return stage is not None

    def _stages(self) -> Iterator[tuple[model.Learner, bytes]]:
        """Another release's learner makes other bodies. Its batches are folded all the same, since
        the open tally has them from nowhere else."""
        if not (record := self._records.get(f"{_PREFIX}state")):
            return
        reached, state = msgpack.decode(record, type=tuple[bytes, bytes])
        try:
            learner = model.Learner.restore(state)
        except ValueError:
            learner, reached = model.Learner(), mark(b"")
        self.length, position = 0, (0, 0)
        yield learner, reached
        for before, packed, hint, place in self._batches():
            if before != reached and not (place and place.position > position):
                return
            reached = mark(learner.fold(packed.batch(), hint))
            if self._recorder and place:
                self._recorder.add_again(place, packed.rows, learner.seen)
            self.length, position = self.length + 1, place.position if place else position
            yield learner, reached

    def _batches(self) -> Iterator[_Logged]:
        for index in range(MOST_BATCHES):
            if not (record := self._records.get(f"{_PREFIX}{index}")):
                return
            try:
                logged = msgpack.decode(record, type=_Logged)
            except ValidationError:  # Of another release.
                return
            yield logged

    def end(self) -> None:
        if self._recorder:
            self._recorder.checkpoint()
        for key in self._records:
            self._write(key, b"")
        self._records, self.length = {}, 0

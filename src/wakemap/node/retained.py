"""A craft's latest rows, for a discard that reaches it late. See `relearning`.

They are in the ledger, and so outlast a restart. A row's *position* is the count of those before.

    retained/rows/P   the batches from position P on, in the same commit as their summary
    retained/state    the position of the last discard, what each body has had back since, and the
                      batches that may not be saved
"""

from collections import deque
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from msgspec import Struct, msgpack

from wakemap.area import Floats
from wakemap.batch import MAX_ROWS, Batch
from wakemap.node.storage.batch_log import Packed, Write, mark
from wakemap.roster import Moment

MOST_ROWS = 240_000
"""Twenty minutes at full traffic, in 12 MB."""
_MOST_RECORDS = 24_000
"""Small batches share a record, unless rows with and without tracks take turns."""
_ROWS, _STATE = "retained/rows/", "retained/state"


@dataclass(frozen=True, slots=True, kw_only=True)
class Delayed(Batch):
    """A batch that says how long its feed has held each row."""

    read_at: Floats
    """By this machine's uptime."""


class Kept(NamedTuple):
    first: int
    stream: int
    at: Moment
    """Of its last batch."""
    earlier: tuple[tuple[int, float], ...]
    """Its other batches, each with the position of its end, and its uptime."""
    packed: Packed
    delays: bytes = b""
    """`read_at`, if any of its batches was `Delayed`."""

    @property
    def read_at(self) -> Floats:
        return (
            np.frombuffer(self.delays, "<f8") if self.delays else np.full(self.packed.rows, np.inf)
        )

    @property
    def end(self) -> int:
        return self.first + self.packed.rows


class Cut(Struct, frozen=True, array_like=True):
    generation: int = 0
    position: int = 0
    """The rows from here on came after the command."""
    at: Moment | None = None
    """Of the command, if anything has dated it."""


class Given(Struct, frozen=True, array_like=True):
    """A body has, on the map, these streams' rows from this position on and none before."""

    position: int = 0
    streams: frozenset[int] = frozenset()


class _State(Struct, array_like=True):
    cut: Cut = Cut()
    end: int = 0
    tips: dict[int, tuple[int, bytes]] = {}
    """By stream: the position of its last batch, and the mark of the body that this made."""
    given: dict[int, tuple[Given, bytes]] = {}
    """By stream, with the mark of the body of which it is true."""


class Retained:
    def __init__(self, records: Mapping[str, bytes], write: Write) -> None:
        self._write = write
        found = {key: its for key, its in records.items() if key.startswith("retained/") and its}
        state = found.pop(_STATE, None)
        self._state = msgpack.decode(state, type=_State) if state else _State()
        own = (found.pop(key) for key in list(found) if key.startswith(_ROWS))
        self.kept = deque(sorted(msgpack.decode(its, type=Kept) for its in own))
        self._rows = sum(kept.packed.rows for kept in self.kept)
        self._upgrade(found)

    def _upgrade(self, records: dict[str, bytes]) -> None:
        """Release 0.5.0 had a record for each batch, and one for a debt."""
        shape = tuple[int, Moment, int, int, int, Packed]
        old = (msgpack.decode(its, type=shape) for key, its in records.items() if key[-1].isdigit())
        for _, at, _, stream, _, packed in sorted(old):
            self._append(stream, at, packed)
        for key in records:
            self._write(key, b"")
        if records:
            self._save()

    @property
    def cut(self) -> Cut:
        return self._state.cut

    def put_cut(self, cut: Cut) -> None:
        if cut.generation != self.cut.generation:
            self._state.given = {}
        self._state.cut = cut
        self._save()

    def given(self, stream: int) -> Given | None:
        return self._state.given.get(stream, (None,))[0]

    def put_given(self, stream: int, absorbed: Iterable[int], given: Given, fine: bytes) -> None:
        """It is forgotten once no earlier row is left to give."""
        known = [self._state.given.pop(each, None) for each in (stream, *absorbed)]
        if given.streams and self.kept and self.kept[0].first < given.position:
            self._state.given[stream] = given, mark(fine)
        if any(known) or stream in self._state.given:
            self._save()

    def first_after(self, is_after: Callable[[Moment], bool]) -> int:
        """The position from which all batches are."""
        for kept in reversed(self.kept):
            for end, uptime_s in reversed((*kept.earlier, (kept.end, kept.at.uptime_s))):
                if not is_after(kept.at._replace(uptime_s=uptime_s)):
                    return end
        return 0

    def is_sure(self, kept: Kept) -> bool:
        """Whether its stream is known to count it."""
        return self._state.tips.get(kept.stream, (None,))[0] != kept.first

    def confirm(self, stream: int, fine: bytes) -> None:
        """The stream goes on from this body. If its last batch here did not make that, then that
        batch was never saved, or this disk is old and cannot tell."""
        if (given := self._state.given.get(stream)) and given[1] != mark(fine):
            del self._state.given[stream]
            self._save()
        if tip := self._state.tips.pop(stream, None):
            self._save()
            if tip[1] != mark(fine):
                self.kept.remove(last := next(k for k in reversed(self.kept) if k.first == tip[0]))
                self._drop(last)

    def keep(self, stream: int, at: Moment, batch: Batch, packed: Packed, fine: bytes) -> None:
        """A batch that has made `fine`."""
        self._join_last()
        self._state.tips[stream] = self._state.end, mark(fine)
        delays = batch.read_at.astype("<f8").tobytes() if isinstance(batch, Delayed) else b""
        self._append(stream, at, packed, delays)
        kept = self.kept
        while self._rows - kept[0].packed.rows >= MOST_ROWS or len(kept) > _MOST_RECORDS:
            if not self.is_sure(kept[0]):
                del self._state.tips[kept[0].stream]
            self._drop(kept.popleft())
        self._save()

    def _join_last(self) -> None:
        """What a batch costs to keep, and to learn again, hardly depends on its rows."""
        if len(self.kept) > 1:
            old, new = self.kept[-2], self.kept[-1]
            follows = (old.stream, old.at.boot, old.end) == (new.stream, new.at.boot, new.first)
            small = follows and new.end - old.first <= MAX_ROWS and self.is_sure(new)
            if small and (both := _joined(old.packed.batch(), new.packed.batch())):
                self._drop(self.kept.pop())
                self._drop(self.kept.pop())
                earlier = *old.earlier, (old.end, old.at.uptime_s), *new.earlier
                read_at = np.r_[old.read_at, new.read_at].astype("<f8")
                delays = read_at.tobytes() if old.delays or new.delays else b""
                self._put(Kept(old.first, old.stream, new.at, earlier, Packed.of(both), delays))

    def _append(self, stream: int, at: Moment, packed: Packed, delays: bytes = b"") -> None:
        self._put(Kept(self._state.end, stream, at, (), packed, delays))
        self._state.end += packed.rows

    def _put(self, kept: Kept) -> None:
        self.kept.append(kept)
        self._rows += kept.packed.rows
        self._write(f"{_ROWS}{kept.first}", msgpack.encode(kept))

    def _drop(self, kept: Kept) -> None:
        self._rows -= kept.packed.rows
        self._write(f"{_ROWS}{kept.first}", b"")

    def _save(self) -> None:
        self._write(_STATE, msgpack.encode(self._state))


def _joined(a: Batch, b: Batch) -> Batch | None:
    if (a.track is None) != (b.track is None):
        return None
    track = None if a.track is None or b.track is None else np.r_[a.track, b.track]
    t, x, y, vx, vy = np.c_[[a.t, a.x, a.y, a.vx, a.vy], [b.t, b.x, b.y, b.vx, b.vy]]
    return Batch(t, x, y, vx, vy, track)

"""Keeps on the map what a restored craft has saved, when a discard that it forgot comes back.

Its head then holds rows from both sides of the discard, and cannot be parted. But a restore begins
a boot, and each boot has pieces of its own. So the discard takes the whole head, and the pieces of
the later boots are put back.

1. Only a fold changes a body. The running boot's piece goes back in the fold that raises its
   generation, and all else of a boot in a call without rows that the craft makes itself.
2. That call's name follows from the boot and the generation. So it counts once, like any other.
3. The boots of a disk that was lost since are known by their rounds, and their pieces are fetched.

See journal/a-discard-that-returns.md.
"""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from functools import partial
from math import inf

from msgspec import Struct, msgpack

from wakemap.node.storage.batch_log import Write
from wakemap.node.writing.clocks import Clocks
from wakemap.replication import (
    Call,
    Craft,
    FeedId,
    Fold,
    Outcome,
    State,
    Summary,
    remember,
    round_of,
)
from wakemap.roster import Moment

_RECORD = "place/boots"
_MOST_BOOTS = 256  # A disk has dropped the pieces of older ones, as a rule.
_FIRST_SERIAL = 1 << 40  # No boot opens so many feeds.
_FETCHING_S = 600.0  # Then the pieces at hand go back, since the rest may be on no disk.
_AT_ONCE = 8  # Sensors' calls must find room too.
_UNDATED = Moment("", None, 0, confirmed=True)
"""The first releases recorded no moment, and a copy of their disks passes for a first one."""


@dataclass(frozen=True, slots=True)
class Sums:
    """What a discard needs of the bodies."""

    generation: Callable[[bytes], int]
    renewed: Callable[[bytes, int], bytes]
    """A piece, in another generation."""
    put_back: Callable[[bytes, list[bytes]], bytes]
    """A fine body in the generation of these renewed pieces of it, with their rows on the map."""


class _Restore(Struct, frozen=True, array_like=True):
    """The machine's clocks when a disk was put back, or found empty."""

    boot: int = 0
    uptime_s: float = -inf
    t: float = -inf
    may_be_first: bool = False
    """It was a copy of the disk that a craft gets before its first start."""


class _Boot(Struct, array_like=True):
    oldest: int
    """No discard is meant for its pieces of this generation, or a later one."""
    mapped: int
    """The generation in which they are on the map."""
    restore: _Restore
    """The last before it began."""


class _Disk(Struct, array_like=True):
    generation: int = 0
    discard: str = ""
    """The command that began that generation."""
    by_command: bool = False
    """That command called this very disk, which then made all later boots itself."""
    restore: _Restore = _Restore()
    boots: dict[int, _Boot] = {}
    """By stream, those that have folded on it, or on one that it took the place of."""


class Sparing:
    def __init__(
        self, records: Mapping[str, bytes], write: Write, sums: Sums, clocks: Clocks
    ) -> None:
        self._write, self._sums, self._clocks = write, sums, clocks
        record = records.get(_RECORD)
        self._disk = msgpack.decode(record, type=_Disk) if record else _Disk()
        self._has_run = bool(record)
        self._asked: set[int] = set()
        self._lacking_since: dict[int, float] = {}
        if not record:
            self._store()

    def on_restored(self, has_run: bool) -> None:
        """`has_run` if the disk has other signs that this is not the craft's first start."""
        clocks, may_be_first = self._clocks, not (has_run or self._has_run)
        self._disk.restore = _Restore(clocks.boot(), clocks.uptime_s(), clocks.t(), may_be_first)
        self._store()

    def _store(self) -> None:
        self._write(_RECORD, msgpack.encode(self._disk))

    @property
    def boots(self) -> list[int]:
        """Those that it could spare."""
        return [*self._disk.boots]

    @property
    def owed(self) -> list[int]:
        """Those that are yet to be put back."""
        disk = self._disk
        return [stream for stream, boot in disk.boots.items() if boot.mapped < disk.generation]

    def was_restored_after(self, moment: Moment | None) -> bool:
        return self._follows(self._disk.restore, moment)

    def _follows(self, restore: _Restore, moment: Moment | None) -> bool:
        """By this craft's clock as it is now, if the machine has run since. A discard without a
        date is an earlier release's, which noted no restores."""
        if moment is None or (restore.may_be_first and not moment.confirmed):
            return False
        t = restore.t
        if restore.boot == self._clocks.boot():
            t = self._clocks.t() - (self._clocks.uptime_s() - restore.uptime_s)
        return moment.fleet_t < t <= self._clocks.t()

    def _up_to(self, stream: int | None) -> list[int]:
        """That boot and those that surely began before it. An inherited one is out of order."""
        if stream is None or not (boot := self._disk.boots.get(stream)):
            return []
        streams = self.boots
        return [stream] if boot.restore == _Restore() else streams[: streams.index(stream) + 1]

    def note(self, generation: int, moment: Moment | None, by_command: bool) -> None:
        """Decides, once for each discard, which boots came after it."""
        if generation <= (disk := self._disk).generation:
            return
        is_obeyed = moment is not None and moment.name == disk.discard  # Under a lower number.
        earlier = self._up_to(moment.seen if moment else None)
        for stream, boot in disk.boots.items():
            has_later_round = moment is not None and moment.is_before(round_of(stream))
            seems_later = has_later_round or self._follows(boot.restore, moment or _UNDATED)
            if by_command or not (is_obeyed or (seems_later and stream not in earlier)):
                boot.oldest = boot.mapped = generation
        disk.generation, disk.discard = generation, moment.name if moment else ""
        disk.by_command = by_command
        self._store()

    def inherit(self, heads: Iterable[Summary], moment: Moment | None) -> None:
        """Takes on the later boots in which another of its disks had forgotten the discard."""
        disk = self._disk
        if disk.by_command or moment is None or moment.round is None:
            return
        unaware = (head for head in heads if self._sums.generation(head.body) < disk.generation)
        for link in (link for head in unaware for link in head.counts.links if link.batches):
            is_later = link.stream != moment.seen and moment.is_before(round_of(link.stream))
            if is_later and link.stream not in disk.boots:
                remember(disk.boots, link.stream, _Boot(0, 0, _Restore()), _MOST_BOOTS)
                self._store()

    def ask(self, core: Craft, no_rows: object) -> None:
        """Makes the calls that are owed."""
        generation, now, since = self._disk.generation, self._clocks.uptime_s(), self._lacking_since
        self._lacking_since = {its: since.get(its, now) for its in core.fetch_pieces(self.owed)}
        for stream in self.owed:
            if now - self._lacking_since.get(stream, -inf) < _FETCHING_S:
                continue
            may_ask = stream not in self._asked and len(self._asked) < _AT_ONCE
            if may_ask and core.face.reflects({stream: 1}):
                self._asked.add(stream)
                done = partial(self._on_outcome, stream, generation)
                core.submit(FeedId(stream, _FIRST_SERIAL + generation), 1, no_rows, done)

    def _on_outcome(self, stream: int, generation: int, outcome: Outcome) -> None:
        self._asked.remove(stream)
        if outcome.state == State.SAVED and (boot := self._disk.boots.get(stream)):
            boot.mapped = max(boot.mapped, generation)
            self._store()

    def spared(self, fold: Fold, generation: int, moment: Moment | None) -> Fold | None:
        """With what it puts back in its sums. None for an owed call that this head cannot pay."""
        if fold.stream not in (boots := self._disk.boots):
            new = _Boot(generation, generation, self._disk.restore)
            remember(boots, fold.stream, new, _MOST_BOOTS)
            self._store()
        pieces: list[bytes] | None = []
        if fold.call.serial == _FIRST_SERIAL + generation:

            def is_later(call: Call) -> bool:
                return not (moment and moment.names(*call))

            renewed = partial(self._renewed, fold.call.stream, generation)
            pieces = fold.rewrite(fold.call.stream, is_later, renewed)
        if pieces is None:
            return None
        if fold.piece and (own := self._renewed(fold.stream, generation, fold.piece)):
            fold, pieces = fold._replace(piece=own), [*pieces, own]
        return fold._replace(fine=self._sums.put_back(fold.fine, pieces)) if pieces else fold

    def _renewed(self, stream: int, generation: int, piece: bytes) -> bytes | None:
        boot = self._disk.boots.get(stream)
        is_spared = boot and boot.oldest <= self._sums.generation(piece) < generation
        return self._sums.renewed(piece, generation) if is_spared else None

"""The newest published version of every register, and the last few steps that led to each.

The one merge rule: a register replaces the one that is held if its `(epoch, mark)` is greater.
A summary also replaces the streams that it has absorbed, and their slots are used again.
"""

from array import array
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from math import inf
from operator import attrgetter
from typing import Any, Generic, TypeVar

from msgspec import msgpack

from wakemap.kernels import scans
from wakemap.replication import wire
from wakemap.replication.effects import Effects
from wakemap.replication.state.landmarks import EVERY, Hops, Landmarks
from wakemap.replication.state.registers import (
    ROSTER_KEY,
    USUAL_STEP,
    VACANT_KEY,
    Codec,
    Register,
    SignedRoster,
    Summary,
    Version,
    Whole,
)
from wakemap.replication.state.streams import NONE_ABSORBED, Tombstones, owner

LOGGED_STEPS = 64  # A minute of batches.
_LOGGED_HEARTBEATS = 16  # 48 s of them. Beyond that, a whole card costs little.
KeyedStep = tuple[int, int, int, bytes]
"""A key, an epoch and a mark, and the step from there."""
Log = list[tuple[int, int, bytes]]
_NO_VERSION = (-1, 0)
_NO_LANDMARKS = Landmarks()
_R = TypeVar("_R", bound=Register)


class Entry(Generic[_R]):
    __slots__ = (
        "advanced_at", "came_at", "craft", "epoch", "is_stream", "key", "landmarks", "log",
        "mark", "packed", "register", "slot", "whole_bytes",
    )  # fmt: skip

    def __init__(self, slot: int, register: _R, came_at: float) -> None:
        self.came_at = came_at
        self.slot, self.key, self.craft = slot, register.key, owner(register.key)
        self.register, self.epoch, self.mark = register, register.epoch, register.mark
        self.is_stream = isinstance(register, Summary)
        self.log: deque[tuple[int, int, bytes]] = deque(
            maxlen=LOGGED_STEPS if self.is_stream else _LOGGED_HEARTBEATS
        )
        """Consecutive steps up to the register, each after the epoch and mark that it leaves."""
        self.landmarks = _NO_LANDMARKS
        self.advanced_at: float | None = None
        """When its count last rose here. None if it has not since it first came."""
        self.packed: Whole | None = None
        self.whole_bytes = 0
        """The size of the last version that came or went whole."""

    @property
    def n(self) -> int:
        return self.mark >> 1

    def whole(self, codec: Codec) -> Whole:
        if self.packed is None or self.packed.ages_ms:
            self.packed = codec.whole(self.register)
            self.whole_bytes = len(self.packed.data)
        return self.packed

    def since_landmark(self) -> Log:
        """The log from the newest landmark on; nothing if it does not reach back to there."""
        newest = self.landmarks.newest
        steps = newest and self.steps_from(newest.epoch, newest.mark)
        return [*self.log][-len(steps) :] if steps else []

    def steps_from(self, epoch: int, mark: int) -> list[bytes] | None:
        """None if the log does not reach back to there."""
        steps = []
        for its_epoch, its_mark, step in reversed(self.log):
            steps.append(step)
            if its_mark == mark and its_epoch == epoch:
                return steps[::-1]
        return None


class Replica:
    def __init__(self, me: int, io: Effects, codec: Codec, on_air: bool = False) -> None:
        """Only radios need landmarks, and cards on disk."""
        self._on_air = on_air
        self.changes = 0
        """How often a summary or the roster has changed, which is all that answers show."""
        self.unwritten: list[KeyedStep | Register] | None = [] if on_air else None
        """For `heard`, while that keeps a log."""
        self._me = me
        self._io = io
        self._codec = codec
        self._vacant: list[int] = []
        self.entries: dict[int, Entry[Any]] = {}
        self.summaries: dict[int, Summary] = {}
        self.slots: list[Entry[Any]] = []
        """Slot 0 stands for "not held", so this lacks it. A vacant slot has its last entry."""
        self.rekeyed = 0
        """How often a slot has been filled or vacated."""
        self.absorbed = Tombstones()
        self.keys, self.epochs, self.marks = (array("q", [x]) for x in (-1, -1, 0))
        """By slot."""
        self.heard_at = array("d")
        """By craft, up to the last that has a register: when its card or count last changed."""
        self.stepped_at = self.leapt_at = -inf
        """When any stream's count last rose by a step, and by more than steps could tell."""
        self.advanced: set[int] = set()
        """Streams that changed, or were absorbed, since the driver last emptied this."""
        self.on_change: Callable[[Register], None] = lambda register: None
        """Told of each change but other craft's summaries and heartbeats."""
        self.on_step: Callable[[Entry[Any], int, int], None] | None = None
        """Told of every change, with the epoch and mark before it."""
        self.on_absorbed: Callable[[Summary], None] = lambda heir: None
        self.longest: Callable[[Summary], Summary] = lambda summary: summary
        """What to hold for a newer summary, lest a retired craft's count fall. See `estate`."""
        self.on_vacated: Callable[[int], None] = lambda slot: None

    def version(self, key: int) -> Version:
        entry = self.entries.get(key)
        return (entry.epoch, entry.mark >> 1) if entry else _NO_VERSION

    def paired(self, keys: "array[int]") -> tuple["array[int]", list[Entry[Any]]]:
        """The slot here of each of another craft's keys, or 0; and the entries that it lacks."""
        slots, lacking = scans.paired(keys, self.keys, VACANT_KEY)
        return slots, sorted((self.slots[slot - 1] for slot in lacking), key=attrgetter("key"))

    def lacks(self, key: int, epoch: int, mark: int) -> bool:
        entry = self.entries.get(key)
        return (epoch, mark) > (entry.epoch, entry.mark) if entry else not self.absorbed.cover(key)

    def offer(self, register: Register) -> None:
        """Takes a published register if it is newer."""
        if isinstance(register, SignedRoster) and (held := self.entries.get(ROSTER_KEY)):
            register = self._codec.joined(held.register, register)
        if self.lacks(register.key, register.epoch, register.mark):
            if isinstance(register, Summary):
                register = self.longest(register).public()
            if entry := self.entries.get(register.key):
                self._set(entry, register, self._codec.step_between(entry.register, register))
            else:
                self._set(self._add(register), register, None)

    def offer_whole(self, whole: Whole) -> None:
        if self.lacks(whole.key, whole.epoch, whole.mark):
            self.offer(self._codec.read(whole))
            if entry := self.entries.get(whole.key):
                entry.whole_bytes = len(whole.data)

    def offer_steps(self, entry: Entry[Any], epoch: int, mark: int, steps: Sequence[bytes]) -> bool:
        """Takes the steps from `(epoch, mark)` that are new. True if they end at what is held."""
        if self.keys[entry.slot] != entry.key:
            return False
        if mark != entry.mark or epoch != entry.epoch:
            known = entry.steps_from(epoch, mark)
            if known is None or known != steps[: len(known)]:
                return False
            steps = steps[len(known) :]
        for step in steps:
            self._set(entry, self._codec.after(entry.register, step), step)
        return True

    def offer_chain(self, summary: Summary, steps: Sequence[bytes]) -> None:
        """Takes what is newer of a summary, and of those to which the steps lead from it."""
        self.offer(summary)
        for done, step in enumerate(steps):
            entry = self.entries.get(summary.key)
            if not entry or self.offer_steps(entry, summary.epoch, summary.mark, steps[done:]):
                return
            self.offer(summary := self._codec.after(summary, step))

    def checkpoint(self) -> Callable[[], list[Whole]]:
        """Packs the replica as it is now, in any thread.

        A key's second record is its landmarks. Its third is the steps since the newest of them.
        """
        codec, registers = self._codec, [entry.register for entry in self.entries.values()]
        pasts = [
            (entry.register, entry.landmarks, entry.since_landmark())
            for entry in self.entries.values()
            if entry.landmarks.newest
        ]

        def pack() -> list[Whole]:
            return [*map(codec.whole, registers)] + [
                Whole(summary.key, 0, kind, msgpack.encode(past))
                for summary, landmarks, log in pasts
                for kind, past in enumerate((landmarks.hops_from(codec, summary), log))
            ]

        return pack

    def restore(
        self,
        checkpoint: Iterable[Whole],
        heard: Iterable[KeyedStep | Whole],
        published: Iterable[Summary],
    ) -> None:
        seen = set[int]()
        for whole in checkpoint:
            if whole.key not in seen:
                self.offer_whole(whole)
            elif self._on_air and (entry := self.entries.get(whole.key)):
                if whole.n:
                    entry.log.extend(msgpack.decode(whole.data, type=Log))
                else:
                    hops = msgpack.decode(whole.data, type=Hops)
                    entry.landmarks = Landmarks.of_hops(self._codec, entry.register, hops)
            seen.add(whole.key)
        for change in heard:
            if isinstance(change, Whole):
                self.offer_whole(change)
            elif (entry := self.entries.get(change[0])) and change[1:3] == (
                entry.epoch,
                entry.mark,
            ):
                self.offer_steps(entry, entry.epoch, entry.mark, change[3:])
        if self.unwritten:
            self.unwritten.clear()
        for summary in published:
            self.offer(summary)
        for entry in self.slots:
            entry.advanced_at = None
        self.heard_at[:] = array("d", [-inf]) * len(self.heard_at)

    def _add(self, register: Register) -> Entry[Any]:
        slot = self._vacant.pop() if self._vacant else len(self.keys)
        entry = Entry(slot, register, self._io.now)
        if entry.slot >= wire.MAX_REGISTERS:
            raise ValueError("too many streams")
        self.entries[entry.key] = entry
        self.slots[slot - 1 : slot] = [entry]
        self._fill(slot, entry.key, entry.epoch, entry.mark)
        self.heard_at.extend([-inf] * (entry.craft + 1 - len(self.heard_at)))
        if entry.is_stream:
            self.heard_at[entry.craft] = self._io.now
        return entry

    def _fill(self, slot: int, *values: int) -> None:
        self.rekeyed += 1
        for column, value in zip((self.keys, self.epochs, self.marks), values, strict=True):
            column[slot : slot + 1] = array("q", [value])

    def _drop_absorbed(self, summary: Summary) -> None:
        craft = owner(summary.key)
        self.absorbed[craft] |= summary.absorbed
        for stream in [s for s in self.summaries if owner(s) == craft and self.absorbed.cover(s)]:
            del self.summaries[stream]
            self._fill(slot := self.entries.pop(stream).slot, VACANT_KEY, -1, 0)
            self.advanced.add(stream)
            self._vacant.append(slot)
            self.on_vacated(slot)
        self.on_absorbed(summary)

    def _set(self, entry: Entry[Any], register: Any, step: bytes | None) -> None:
        if self.on_step:
            new = register is entry.register
            self.on_step(entry, -1 if new else entry.epoch, 0 if new else entry.mark)
        if step is None:
            entry.log.clear()
        else:
            entry.log.append((entry.epoch, entry.mark, step))
        self.changes += entry.key >= ROSTER_KEY
        logged = entry.is_stream or (self._on_air and entry.key != ROSTER_KEY)
        if logged and self.unwritten is not None:
            self.unwritten.append((entry.key, entry.epoch, entry.mark, step) if step else register)
        if register.n > entry.mark >> 1:  # Settling is no sign of life: a keeper may have done it.
            entry.advanced_at = self.heard_at[entry.craft] = self._io.now
            if entry.is_stream and step is None:
                self.leapt_at = self._io.now
            elif entry.is_stream:
                self.stepped_at = self._io.now
        entry.register, entry.packed = register, None
        entry.epoch = self.epochs[entry.slot] = register.epoch
        entry.mark = self.marks[entry.slot] = register.mark
        before = self.summaries.get(entry.key)
        if entry.is_stream:
            self.summaries[entry.key] = register
            self.advanced.add(entry.key)
            if self._on_air and not register.n % EVERY:
                entry.landmarks = entry.landmarks.after(self._codec, register)
        if entry.craft == self._me or not (entry.is_stream or step == USUAL_STEP):
            self.on_change(register)
        if entry.is_stream and register.absorbed != (before.absorbed if before else NONE_ABSORBED):
            self._drop_absorbed(register)

"""The newest published version of every register, and the last few steps that led to each."""

from array import array
from collections import deque
from collections.abc import Callable
from contextlib import suppress

from wakemap.replication.effects import Effects
from wakemap.replication.registers import Codec, Register, Summary, Version, Whole, owner
from wakemap.replication.wire import MAX_REGISTERS

LOGGED_STEPS = 64
_LOGGED_HEARTBEATS = 16
_NO_VERSION = (-1, 0)


class Entry:
    __slots__ = ("_whole", "advanced_at", "log", "register", "slot")

    def __init__(self, slot: int, register: Register) -> None:
        self.slot = slot
        self.register = register
        most = LOGGED_STEPS if isinstance(register, Summary) else _LOGGED_HEARTBEATS
        self.log: deque[tuple[int, int, bytes]] = deque(maxlen=most)
        """Consecutive steps up to `register`, each with the version that it starts from."""
        self.advanced_at: float | None = None
        """When its count last rose here. None if it has not since it first came."""
        self._whole: Whole | None = None

    def steps_from(self, epoch: int, n: int) -> list[bytes] | None:
        steps = []
        for from_epoch, from_n, step in reversed(self.log):
            steps.append(step)
            if from_n == n and from_epoch == epoch:
                return steps[::-1]
        return None

    def whole(self, codec: Codec) -> Whole:
        if self._whole is None or (self._whole.epoch, self._whole.n) != self.register.version:
            self._whole = codec.whole(self.register)
        return self._whole


class Replica:
    def __init__(self, me: int, io: Effects, codec: Codec) -> None:
        self._me = me
        self._io = io
        self._codec = codec
        self.entries: dict[int, Entry] = {}
        self.summaries: dict[int, Summary] = {}
        self.latest: dict[int, int] = {}
        """The stream of each craft that changed last."""
        self.advanced: set[int] = set()
        """Streams that changed since the driver last emptied this."""
        self.heard_at: dict[int, float] = {}
        """When each craft's card or streams last changed here."""
        self.on_change: Callable[[Register], None] = lambda register: None
        """Told of each change but other craft's summaries."""
        # By slot, from 1 on. Slot 0 stands for "not held".
        self.keys, self.epochs, self.counts = array("q", [-1]), array("q", [-1]), array("q", [0])
        self.by_slot: dict[int, Entry] = {}

    def version(self, key: int) -> Version:
        entry = self.entries.get(key)
        return entry.register.version if entry else _NO_VERSION

    def offer(self, register: Register, step: bytes | None = None) -> None:
        """Takes a published register if it is newer. `step` leads to it from version n - 1."""
        held = self.version(register.key)
        if register.version <= held:
            return
        entry = self.entries.get(register.key) or self._add(register)
        if step is None or held != (register.epoch, register.n - 1):
            step = self._step_between(entry.register, register)
        if step is None:
            entry.log.clear()
        else:
            entry.log.append((*held, step))
        self._set(entry, register)

    def _step_between(self, old: Register, new: Register) -> bytes | None:
        if not (isinstance(old, Summary) and isinstance(new, Summary)) or old is new:
            return None
        if new.version == (old.epoch, old.n + 1) and new.feeds:
            with suppress(ValueError):
                step = self._codec.batch_step(old, new)
                return step if self._codec.after(old, step) == new else None
        return Codec.claim_step(old, new)

    def offer_whole(self, whole: Whole) -> None:
        if (whole.epoch, whole.n) > self.version(whole.key):
            self.offer(self._codec.read(whole))

    def apply(self, key: int, epoch: int, n: int, steps: list[bytes]) -> None:
        """Takes consecutive steps that start from `(epoch, n)`, but for those it already has."""
        entry = self.entries[key]
        old = entry.register
        if old.n != n or old.epoch != epoch:
            taken = entry.steps_from(epoch, n)
            if taken is None or taken != steps[: len(taken)]:
                return
            steps = steps[len(taken) :]
        for step in steps:
            new = self._codec.after(old, step)
            entry.log.append((old.epoch, old.n, step))
            self._set(entry, new)
            old = new

    def _add(self, register: Register) -> Entry:
        slot = len(self.entries) + 1
        if slot >= MAX_REGISTERS:
            raise ValueError("too many streams")
        entry = self.entries[register.key] = self.by_slot[slot] = Entry(slot, register)
        self.keys.append(register.key)
        self.epochs.append(register.epoch)
        self.counts.append(register.n)
        return entry

    def _set(self, entry: Entry, register: Register) -> None:
        if register.n > entry.register.n:
            entry.advanced_at = self._io.now
        entry.register = register
        self.epochs[entry.slot] = register.epoch
        self.counts[entry.slot] = register.n
        if isinstance(register, Summary):
            key = register.key
            self.summaries[key] = register
            self.advanced.add(key)
            self.heard_at[craft := owner(key)] = self._io.now
            self.latest[craft] = key
            if craft != self._me:
                return
        self.on_change(register)

"""The newest published version of every register, and the last few steps that led to each."""

from array import array
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from math import inf

from wakemap.replication._steps import Entry, Table
from wakemap.replication.effects import Effects
from wakemap.replication.state.registers import Codec, Register, Summary, Version, Whole, owner

_NO_VERSION = (-1, 0)


class _Summaries(Mapping[int, Summary]):
    def __init__(self) -> None:
        self.entries: dict[int, Entry[Summary]] = {}

    def __getitem__(self, stream: int) -> Summary:
        return self.entries[stream].register

    def __iter__(self) -> Iterator[int]:
        return iter(self.entries)

    def __len__(self) -> int:
        return len(self.entries)


class Replica(Table):
    def __init__(self, me: int, io: Effects, codec: Codec) -> None:
        super().__init__(me, io, codec.patch)
        self._me = me
        self._codec = codec
        self.summaries = _Summaries()
        """Each is made when it is asked for. For a count alone, `entries[stream].n` is cheaper."""
        self.on_change: Callable[[Register], None] = lambda register: None
        """Told of each change but other craft's summaries and heartbeats."""

    def version(self, key: int) -> Version:
        entry = self.entries.get(key)
        return (entry.epoch, entry.n) if entry else _NO_VERSION

    def forget_hearing(self) -> None:
        self.heard_at[:] = array("d", [-inf]) * len(self.heard_at)

    def offer(self, register: Register, step: bytes | None = None) -> None:
        """Takes a published register if it is newer. `step` leads to it from version n - 1."""
        held = self.version(register.key)
        if register.version <= held:
            return
        entry = self.entries.get(register.key) or self._add(register)
        if entry.is_stream:
            self.summaries.entries[entry.key] = entry
        if step is None or held != (register.epoch, register.n - 1):
            step = self._step_between(entry.register, register)
        self._set(entry, register, step)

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
            if entry := self.entries.get(whole.key):
                entry.whole_bytes = len(whole.data)

    def _apply(self, entry: Entry, step: bytes) -> None:
        self._set(entry, self._codec.after(entry.register, step), step)

    def _set(self, entry: Entry, register: Register, step: bytes | None) -> None:
        self._put(entry, register, step)
        if not entry.is_stream or owner(register.key) == self._me:
            self.on_change(register)

"""What a craft remembers of its feeds beyond the table in a summary, to answer late calls truly.

    ended/I   a feed that has left its stream's table or was closed, and the unused ones after it
    runs/I    some batches of one feed that follow each other in their stream

Each is read off published summaries, and so stays true whatever becomes of this disk. They are
numbered as they come, a record holds several, and the oldest are dropped.
"""

from collections import Counter
from collections.abc import Iterator
from typing import Generic, TypeVar

from msgspec import Struct, convert, msgpack

from wakemap.replication.effects import Effects
from wakemap.replication.state.registers import FEED_TABLE_SIZE, Feed, Summary

MOST_ENDED = 4096  # As many as a writer keeps open.
MOST_RUNS = 1024  # Eight minutes of two sensors that take turns. One sensor alone makes none.
_MOST_WRITERS = 128  # Boots, as a rule. No sensor holds a feed through so many.
_IN_A_RECORD = 32  # About a kilobyte, which a batch's commit has room for.
_FIRST, _LAST = (0, 0), (1 << 62, 0)


class _Ended(Struct, frozen=True, array_like=True, gc=False):
    stream: int
    feed: Feed
    until: tuple[int, int]
    """The epoch and serial of the next feed that may have a batch."""


class _Run(Struct, frozen=True, array_like=True, gc=False):
    stream: int
    feed: Feed
    """As of its last batch."""
    first: int
    """The number of its first batch."""


_F = TypeVar("_F", _Ended, _Run)


class _Ring(Generic[_F]):
    def __init__(self, name: str, kind: type[_F], most: int, io: Effects) -> None:
        self._name, self._most, self._io = name, most, io
        self._kind: type[_F] = kind
        self._writers = Counter[tuple[int, int]]()
        self._first = self._next = 0
        self.facts: dict[int, _F] = {}

    def read(self, record: bytes) -> None:
        found = {number: convert(its, self._kind) for number, its in msgpack.decode(record).items()}
        self.facts |= found
        self._writers.update((fact.stream, fact.feed.epoch) for fact in found.values())
        self._first, self._next = min(self.facts), max(self.facts) + 1

    def add(self, fact: _F) -> None:
        self.facts[self._next], changed = fact, {self._next // _IN_A_RECORD}
        self._writers[fact.stream, fact.feed.epoch] += 1
        self._next += 1
        while len(self.facts) > self._most or len(self._writers) > _MOST_WRITERS:
            oldest = self.facts.pop(self._first)
            self._writers -= Counter([(oldest.stream, oldest.feed.epoch)])
            changed.add(self._first // _IN_A_RECORD)
            self._first += 1
        self._write(changed)

    def clear(self) -> None:
        changed = {number // _IN_A_RECORD for number in self.facts}
        self.facts, self._writers, self._first = {}, Counter(), self._next
        self._write(changed)

    def _write(self, changed: set[int]) -> None:
        for index in changed:
            numbers = range(index * _IN_A_RECORD, (index + 1) * _IN_A_RECORD)
            facts = {number: self.facts[number] for number in numbers if number in self.facts}
            self._io.write(f"{self._name}/{index}", msgpack.encode(facts) if facts else b"")


def _rank(feed: Feed) -> tuple[int, int]:
    return feed.epoch, feed.serial


def _own(summary: Summary) -> list[Feed]:
    return sorted((feed for feed in summary.table() if not feed.stream), key=_rank)


def _last_run(summary: Summary) -> Iterator[_Run]:
    if summary.feeds and not summary.feeds[-1].stream:
        yield _Run(summary.key, summary.table()[-1], summary.feeds[-1].batches)


class History:
    def __init__(self, io: Effects) -> None:
        self.ended = _Ring("ended", _Ended, MOST_ENDED, io)
        self.runs = _Ring("runs", _Run, MOST_RUNS, io)

    def clear(self) -> None:
        self.ended.clear()
        self.runs.clear()

    def note(self, old: Summary | None, new: Summary) -> None:
        """Takes each published summary of an own stream, and the one that it had before."""
        closed = bool(new.heir) and not (old and old.heir)
        if old and old.feeds == new.feeds and not closed:
            return
        if old and old.feeds[-1:] != new.feeds[-1:]:
            for run in _last_run(old):
                self.runs.add(run)
        feeds = _own(new)
        ranks = [*map(_rank, feeds), _LAST]
        if sum(feed.batches for feed in feeds) == new.n:  # No other has a batch.
            filled = len(feeds) == FEED_TABLE_SIZE and not (old and len(_own(old)) == len(feeds))
            if filled or closed:
                self.ended.add(_Ended(new.key, Feed(*_FIRST, 0, 0), ranks[0]))
        elif old and new.n == old.n + 1:  # After a gap, it may have taken more before it left.
            for feed in _own(old):
                if _rank(feed) < ranks[0]:
                    self.ended.add(_Ended(new.key, feed, ranks[0]))
        if closed:
            for run in _last_run(new):
                self.runs.add(run)
            for feed, until in zip(feeds, ranks[1:], strict=True):
                self.ended.add(_Ended(new.key, feed, until))

    def feed(self, stream: int, epoch: int, serial: int) -> Feed | None:
        """All that an ended feed will ever count, if that is remembered."""
        for ended in self.ended.facts.values():
            if ended.stream == stream and _rank(ended.feed) <= (epoch, serial) < ended.until:
                used = _rank(ended.feed) == (epoch, serial)
                return ended.feed if used else Feed(epoch, serial, 0, 0)
        return None

    def place(self, stream: int, counted: Feed, number: int, published: Summary) -> int | None:
        """Where one of a feed's counted batches lies in its stream, if that is remembered."""
        if number == counted.batches:
            return counted.n
        for run in (*_last_run(published), *self.runs.facts.values()):
            same = (run.stream, _rank(run.feed)) == (stream, _rank(counted))
            if same and run.first <= number <= run.feed.batches:
                return run.feed.n - (run.feed.batches - number)
        return None

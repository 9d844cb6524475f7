"""A *tally*: the rasters of some batches of one craft, and a label that says exactly which.

A batch has a *position*: its stream, and its number there. It also has a call. A summary counts
positions, so those tell what a station lacks. But two histories of a craft may have one call at two
positions, so calls tell what would count twice.
"""

from collections.abc import Iterable
from hashlib import blake2b
from typing import NamedTuple

from msgspec import Struct, msgpack

from wakemap.history.rasters import PackedRaster

Position = tuple[int, int]


class Run(NamedTuple):
    """Consecutive calls of one feed, or positions of one stream, whose `feed` is then 0."""

    stream: int
    feed: int
    first: int
    last: int


Runs = tuple[Run, ...]


class Span(NamedTuple):
    """All positions of one craft between these two, in the order of streams and numbers."""

    first: Position
    last: Position


def united(runs: Iterable[Run]) -> Runs:
    """In order, and with none that meet."""
    found: list[Run] = []
    for run in sorted(runs):
        if found and found[-1][:2] == run[:2] and run.first <= found[-1].last + 1:
            found[-1] = found[-1]._replace(last=max(found[-1].last, run.last))
        else:
            found.append(run)
    return tuple(found)


def count(runs: Iterable[Run]) -> int:
    return sum(run.last - run.first + 1 for run in runs)


def beyond(runs: Runs, others: Runs) -> int:
    """How many the others lack."""
    return count(united(runs + others)) - count(others)


def without(runs: Runs, others: Runs) -> Runs:
    """Both are `united`."""
    found = list[Run]()
    for run in runs:
        for other in others:
            if other[:2] == run[:2] and other.first <= run.last and other.last >= run.first:
                found.append(run._replace(last=other.first - 1))
                run = run._replace(first=other.last + 1)
        found.append(run)
    return tuple(run for run in found if run.first <= run.last)


class Scope(NamedTuple):
    """What a craft's summary has had at some moment."""

    positions: int
    rows: int
    generation: int
    first_day: int
    last_day: int
    """All that it has added to the map is of these days."""


class Label(Struct, frozen=True, array_like=True):
    craft: int
    generation: int
    before: Scope
    """As it was before this tally's first batch."""
    positions: Runs
    calls: Runs
    rows: int
    """With those that were only counted."""
    days: dict[int, tuple[int, int]]
    """The batches and the rows that add to each."""

    @property
    def first(self) -> Position:
        """Every draft of a tally has the same."""
        return self.positions[0].stream, self.positions[0].first

    @property
    def last(self) -> Position:
        return self.positions[-1].stream, self.positions[-1].last

    @property
    def tips(self) -> dict[int, int]:
        """The last position in each stream."""
        return {run.stream: run.last for run in self.positions}

    def reaches(self, span: Span) -> bool:
        ends = (((run.stream, run.first), (run.stream, run.last)) for run in self.positions)
        return any(first <= span.last and last >= span.first for first, last in ends)

    def meets(self, other: "Label") -> bool:
        pairs = (self.calls, other.calls), (self.positions, other.positions)
        return any(beyond(own, others) < count(own) for own, others in pairs)


class Tally(Struct, frozen=True, array_like=True, omit_defaults=True):
    label: Label
    rasters: tuple[PackedRaster, ...]
    is_rough: bool = False
    """It was made from a keeper's rounded draft."""
    is_part: bool = False
    """A fork may need it, even beside one that has all its batches."""


decode = msgpack.Decoder(Tally).decode


def name_of(encoded: bytes) -> bytes:
    return blake2b(encoded, digest_size=12).digest()

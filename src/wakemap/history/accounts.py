"""A station's rules: which of a craft's tallies count, and what is then missing on each day.

They are given only tallies whose positions the station's summary of that craft has.

1. Of tallies that share a call, a `cover` counts. So no row counts twice, and the order of their
   arrival does not matter. What a loser alone has is missing on its days.
2. Only those of the craft's last generation are added up.
3. Positions that the summary counts and no tally has are missing. The summary gives their days. In
   format 8 it does not, and they are those of the labels that the craft has just shown. Failing
   both, they may be of any day that the summary had reached when it first counted them.
"""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from wakemap.history import cover, summaries
from wakemap.history.grid import Ints
from wakemap.history.lacks import Dated
from wakemap.history.tally import Label, Position, Runs, Scope, Span, Tally, beyond, count, united
from wakemap.replication import Reading

_RECENT = 4
"""So many of a craft's latest tallies may be drafts."""


class Brief(NamedTuple):
    """A label without its runs, of which a year has millions."""

    first: Position
    last: Position
    positions: int
    rows: int
    generation: int
    before: Scope
    days: dict[int, tuple[int, int]]
    is_rough: bool

    @classmethod
    def of(cls, tally: Tally) -> "Brief":
        label = tally.label
        counts = count(label.positions), label.rows, label.generation
        return cls(label.first, label.last, *counts, label.before, label.days, tally.is_rough)


class Entry(NamedTuple):
    serial: int
    name: bytes
    brief: Brief
    label: Label | None
    """If it may share a call with another."""


class _Gap(NamedTuple):
    """At least so much of what a head had is in no tally."""

    positions: int
    rows: int
    head: Scope
    before: Position = 1 << 62, 0


@dataclass
class Account:
    """Of one craft."""

    generation: int = 0
    positions: int = 0
    """That some tally has."""
    rows: int = 0
    """Of the tallies that share no call."""
    reached: Position = 0, 0
    gaps: list[_Gap] = field(default_factory=list)
    losers: Counter[int] = field(default_factory=Counter)
    """By day, the rows of the tallies that do not count, though no other has all their calls."""
    contested: list[Span] = field(default_factory=list)
    """Where those lie."""
    rough: list[Span] = field(default_factory=list)
    """Where those lie that count, and that another member may have more exactly."""
    recent: dict[Position, dict[int, tuple[int, int]]] = field(default_factory=dict)
    """The `days` of the latest tallies, by their first position."""
    counted: Ints = field(default_factory=lambda: np.zeros((0, 3), np.int64))
    """A row for each day of each tally that counts: the day, its serial, and some of its name."""
    last_day: int = 0
    """Of those."""


def account(entries: Sequence[Entry], generation: int) -> Account:
    """`generation` is the roster's. A tally may know of a later one."""
    own = Account(max([generation, *(entry.brief.generation for entry in entries)]))
    losers, counted = _losers(entries, own), []
    rows, shared = 0, Runs()
    for serial, name, brief, label in sorted(entries, key=lambda its: (its.brief.first, its.name)):
        head = brief.before
        if head.positions - own.positions > (own.gaps[-1].positions if own.gaps else 0):
            own.gaps.append(
                _Gap(head.positions - own.positions, max(head.rows - rows, 0), head, brief.first)
            )
        own.positions += beyond(label.positions, shared) if label else brief.positions
        shared, rows = united(shared + label.positions) if label else shared, rows + brief.rows
        own.reached = max(own.reached, brief.last)
        if serial not in losers:
            own.rows += brief.rows
            own.rough += [Span(brief.first, brief.last)] * brief.is_rough
            if brief.generation == own.generation:
                key = int.from_bytes(name[:7])
                counted += [(day, serial, key) for day in brief.days]
    latest = sorted((entry.brief for entry in entries), key=lambda brief: brief.last)[-_RECENT:]
    own.recent = {brief.first: brief.days for brief in latest}
    own.counted = np.array(counted, np.int64).reshape(-1, 3)
    own.last_day = int(own.counted[:, 0].max(initial=0))
    return own


def _losers(entries: Sequence[Entry], own: Account) -> set[int]:
    rivals = {(its.brief.is_rough, its.name, its.serial): its.label for its in entries if its.label}
    chosen = cover.counted(rivals)
    taken = united(run for key in chosen for run in rivals[key].calls)
    losers = {key[-1]: label for key, label in rivals.items() if key not in chosen}
    for label in losers.values():
        if label.generation == own.generation and beyond(label.calls, taken):
            own.losers.update({day: rows for day, (_, rows) in label.days.items()})
            own.contested.append(Span(label.first, label.last))
    return set(losers)


def missing(
    own: Account,
    reading: Reading,
    describe: summaries.Describe,
    shown: Iterable[Label],
    days: range,
    known: Sequence[Dated] = (),
) -> Ints:
    """By day, the most rows that may be lacking. That is 0 if only a watch is, and -1 if nothing
    is. `reading` is of summaries that have all of the account. Lacking positions are dated either
    by labels that are `shown`, or by what is `known` from those summaries."""
    found, unknown = Counter(own.losers), summaries.positions(reading) - own.positions
    dated: Runs = ()
    for label in {its.first: its for its in sorted(shown, key=lambda its: its.last)}.values():
        if news := _news(label, own.reached, reading.version):
            dated, had = united(dated + news), own.recent.get(label.first, {})
            for day, (batches, rows) in label.days.items():
                if label.generation >= own.generation and batches > had.get(day, (0, 0))[0]:
                    found[day] += rows - had.get(day, (0, 0))[1]
    lacking = np.full(len(days), -1)
    for day in filter(days.__contains__, found):
        lacking[day - days.start] = max(found[day], 0)
    if (undated := unknown - count(dated)) <= 0:
        return lacking
    now = summaries.head(reading, describe)
    every, rows = np.arange(days.start, days.stop), max(now.rows - own.rows, 0)
    elsewhen, discarded = np.zeros((2, len(every)), np.int64), (0, 0)
    for gap in *own.gaps, _Gap(unknown, rows, now):
        apart = (every < gap.head.first_day) | (every > gap.head.last_day)
        if gap.head.generation < own.generation:
            apart, discarded = apart | True, gap.before
        positions = gap.positions - sum(its.positions for its in known if its.last < gap.before)
        elsewhen = np.maximum(elsewhen, np.outer((positions, gap.rows), apart))
    lacks = elsewhen[0] < undated - sum(its.positions for its in known)
    for first, last in {its[2:] for its in known if its.last >= discarded}:
        lacks[max(first - days.start, 0) : max(last + 1 - days.start, 0)] = True
    return np.maximum(lacking, np.where(lacks, (rows - elsewhen[1]).clip(0), -1))


def _news(label: Label, reached: Position, version: Mapping[int, int]) -> Runs:
    """Its positions that the summary has, beyond all those of the account."""
    runs = (
        run._replace(
            first=max(run.first, reached[1] + 1) if run.stream == reached[0] else run.first,
            last=min(run.last, version.get(run.stream, 0)),
        )
        for run in label.positions
        if run.stream >= reached[0]
    )
    return tuple(run for run in runs if run.first <= run.last)

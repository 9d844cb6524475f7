"""Past days in a storm: the real recorder on every craft, and the promise that none loses a batch.

Each batch sails in a square of its own, so the tallies that count show which batches a day has,
and how often. A day passes in 20 s, some batches are late, and now and then a craft is discarded.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from functools import lru_cache
from random import Random
from typing import Any

import numpy as np
from msgspec import msgpack

from wakemap import model
from wakemap.area import Area
from wakemap.batch import Batch, Disc, Watch
from wakemap.history import BatchId, Grid, Recorder, cover, drafts, summaries, tally
from wakemap.history.rasters import SECONDS
from wakemap.history.tally import Label, Position, Scope
from wakemap.lab.dst import toy
from wakemap.lab.dst.answers import answer
from wakemap.lab.dst.checker import SURVIVED, Violation, counted
from wakemap.lab.dst.fleet import Fleet
from wakemap.lab.dst.hosts import Disk, Host
from wakemap.model.publish.stated import Added
from wakemap.replication import HEIRS, Fold, Folded, owner, stream_name

GRID, FIRST_DAY = Grid(Area()), 739_000
_DAY_S, _SAILED_S = 20.0, 100.0
_LATE, _DISCARDS, _LONG_EVERY = 0.05, 0.003, 97
_LOG, _LOGGED = "days/log", 20
_Logged = list[tuple[BatchId, int, int]]


class Calendar:
    """The day and the generation of each batch, which it gets when a craft first folds it."""

    def __init__(self, random: Random) -> None:
        self._random = random
        self.days: dict[int, int] = {}
        self.generations: dict[int, int] = {}
        self.disks = defaultdict[int, set[Disk]](set)
        """By craft, those on which its batches were folded."""
        self.places: dict[Position, int] = {}
        """The day of the batch there, unless that was only counted."""
        self.discards = Counter[int]()
        self._batches = defaultdict[tuple[int, int, int], int](int)
        """By generation, day and craft."""

    def meet(self, batch: int, craft: int, now: float) -> None:
        if batch not in self.days:
            self.discards[craft] += self._random.random() < _DISCARDS
            late = self._random.randint(1, 5) * (self._random.random() < _LATE)
            self.days[batch] = day = FIRST_DAY + int(now / _DAY_S) - late
            self.generations[batch] = self.discards[craft]
            self._batches[self.discards[craft], day, craft] |= 1 << batch

    def undiscarded(self) -> int:
        """Of the batches that were tallied."""
        return sum(its for key, its in self._batches.items() if key[0] == self.discards[key[2]])

    def describe(self, body: bytes) -> Scope:
        held = toy.batches(body)
        found = sorted(key[:2] for key, its in self._batches.items() if its & held)
        days = [day for generation, day in found if generation == found[-1][0]]
        if not days:
            return Scope(0, 0, 0, *summaries.NO_DAYS)
        return Scope(0, toy.rows_in(held), found[-1][0], days[0], days[-1])

    def seen(self, batch: int, generation: int) -> model.Seen | None:
        if self.generations[batch] < generation:
            return None
        one, (row, column) = np.ones(toy.rows_in(1 << batch)), divmod(batch, GRID.columns)
        t, (x, y) = GRID.start(self.days[batch]) + 600, GRID.square_m * np.add((column, row), 0.5)
        watch, seconds = Watch(t, 1, Disc(x, y, 10)), one * _SAILED_S / len(one)
        its = Batch(t * one, x * one, y * one, one, 0 * one, watch=watch, seconds=seconds)
        since_t = t - (1 if batch % _LONG_EVERY else 5 * 86_400)
        return model.Seen(its, one > 0, Added(((since_t, t),)), False)


class Tallying(Host):
    """Its log of batches stands for the learner's. One boot in four finds that of no use."""

    def __init__(self, calendar: Calendar, *given: Any) -> None:
        super().__init__(*given)
        self._calendar, self._log = calendar, _Logged()

    def boot(self) -> None:
        super().boot()
        assert self.craft
        records, self._write, calendar = self.disk.records, self.craft.io.write, self._calendar
        on_air = self.settings.short_range
        self.recorder = Recorder(
            GRID, records, self._write, self.craft.face, on_air, calendar.describe
        )
        self._log = msgpack.decode(records.get(_LOG, b"\x90"), type=_Logged)
        self._is_replayed = self._clock.generator("log", self.address).random() > 0.25
        for place, batch, generation in self._log if self._is_replayed else ():
            self.recorder.add_again(
                place, toy.rows_in(1 << batch), calendar.seen(batch, generation)
            )

    def _fold(self, fold: Fold) -> Folded | None:
        calendar, batch, is_own = self._calendar, fold.rows, owner(fold.stream) == self.me
        if (folded := super()._fold(fold)) is None:
            return None
        calendar.meet(batch, owner(fold.stream), self.now)
        calendar.disks[owner(fold.stream)].add(self.disk)
        generation = calendar.describe(folded.fine).generation
        if is_own and (len(self._log) >= _LOGGED or not self._is_replayed):
            self.recorder.checkpoint()
            self._log, self._is_replayed = [], True
        if is_own:
            self._log.append((BatchId.of(fold), batch, generation))
            self._write(_LOG, msgpack.encode(self._log))
        fold = fold._replace(rows=range(toy.rows_in(1 << batch)))
        if seen := calendar.seen(batch, generation):
            calendar.places[fold.stream, fold.position] = calendar.days[batch]
        return self.recorder.add(fold, generation, seen, folded)


def served(host: Host) -> Iterator[bytes]:
    """What a station can fetch from it."""
    if host.craft:
        face = host.craft.face
        yield from filter(None, map(face.tally, face.tallies()))
        for _, draft in face.drafts():
            yield from _of_draft(draft)


_of_draft = lru_cache(256)(drafts.tallies)


@lru_cache(1 << 14)
def contents(data: bytes) -> tuple[Label, Counter[tuple[int, int]]]:
    """With how often it has each batch on each day."""
    its, found = tally.decode(data), Counter[tuple[int, int]]()
    for packed in its.rasters:
        squares, sums, *_ = packed.unpacked()
        times = np.rint(sums[:, SECONDS] / _SAILED_S).astype(int)
        found.update(dict(zip(((at, packed.day) for at in squares.tolist()), times, strict=True)))
    return its.label, +found


def check_saved(fleet: Fleet) -> None:
    """No craft serves a tally with a batch that none has counted."""
    for host in fleet.serving:
        for data in served(host):
            if unsaved := [b for b, _ in contents(data)[1] if not fleet.checker.shown >> b & 1]:
                raise Violation(f"a tally of unsaved batches: {unsaved[:8]} at {host}")


def check_dates(fleet: Fleet, calendar: Calendar) -> None:
    """The lists of boots tell the day of each batch that they count."""
    for face in [host.craft.face for host in fleet.serving if host.craft][:2]:
        for craft in face.readings:
            counts = face.counts_since(craft, 0) or {}
            for stream, dates in (face.dates(craft, 0) or {}).items():
                ends = [position for position, _, _ in dates[1:]] + [counts[stream] + 1]
                for (position, first, last), end in zip(dates, ends, strict=False):
                    found = (calendar.places.get((stream, n)) for n in range(position, end))
                    if any(day and not first <= day <= last for day in found):
                        raise Violation(f"misdated: {stream_name(stream)} from {position} on")


def _in_days(found: Iterable[bytes], calendar: Calendar) -> int:
    by_craft = defaultdict[int, dict[bytes, Label]](dict)
    for data in found:
        by_craft[contents(data)[0].craft][data] = contents(data)[0]
    total = Counter[tuple[int, int]]()
    for labels in by_craft.values():
        for data in cover.counted(labels):
            total.update(contents(data)[1])
    if wrong := [its for its, n in total.items() if n > 1 or calendar.days.get(its[0]) != its[1]]:
        raise Violation(f"doubled or misdated: batches and days {wrong[:8]}")
    return sum(1 << batch for batch, _ in total)


def shortfall(fleet: Fleet, calendar: Calendar) -> str:
    """Once the fleet has settled, every batch is in its day, on enough disks for two more to fail.
    A fleet that has had more bad disks may have lost some, but counts none twice."""
    crafts = [host for host in fleet.serving if host.craft and fleet.is_craft(host)]
    found = Counter(data for host in crafts for data in {*served(host)})
    in_days, owed = _in_days(found, calendar), calendar.undiscarded()
    if fleet.checker.bad_disks > SURVIVED or not (craft := crafts[0].craft):
        return ""
    if lost := counted(answer(craft)) & owed & ~in_days:
        return f"lost from their days: batches {toy.listed(lost)}"
    if few := in_days & owed & ~_in_days((its for its, n in found.items() if n >= HEIRS), calendar):
        return f"their days are on too few disks: batches {toy.listed(few)}"
    return ""

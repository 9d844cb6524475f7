"""Storms with discards among the other faults: `python -m wakemap.lab.dst.discards FIRST LAST`.

Craft 0 runs the node's own `Learners` beside the toy. Each toy body stands for a real one, and an
amendment adds a mark to it, so that the usual checker goes on judging every batch. After each
discard the sensor measures another lane, and in the end the map must have:

1. no row of an earlier lane, and none twice;
2. every row from after a command that gave no warning, whatever became of the disk;
3. every row from after the date that the craft was told, if its disk has not gone bad.
"""

import os
import sys
from collections.abc import Mapping
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field, replace
from functools import partial
from math import inf
from types import SimpleNamespace
from typing import Any, cast

import numpy as np
from msgspec import structs

from wakemap import model
from wakemap.admin import discarding
from wakemap.batch import Batch
from wakemap.lab.dst import toy
from wakemap.lab.dst.checker import Call, Checker, Place, Violation
from wakemap.lab.dst.hosts import Disk, Host
from wakemap.lab.dst.storm import Storm
from wakemap.lab.dst.world import Trace
from wakemap.model.publish import body as bodies
from wakemap.node.learners import Learners
from wakemap.node.retained import Delayed
from wakemap.replication import Craft, Discarded, Discards, Fold, Folded, owner
from wakemap.replication.state.registers import Summary

_FAULTY = 0
_LANES_APART_M = 4000
_MOST_DISCARDS = 8
_RELEARNING_S = 12.0
_SPREAD_S = 3.0  # For the roster to reach all that were in reach.


@dataclass(slots=True)
class _Measured:
    at: float
    lane: int
    """How many discards came before."""
    disk: Disk
    taken_until: float
    """A row that waited is judged as it is folded, by the date known then."""


@dataclass(slots=True)
class Truth:
    rows: int = 8
    has_backlog: bool = False
    commands: list[float] = field(default_factory=list)
    sure_from: float = inf
    """When the last command ended without a warning."""
    disks: set[Disk] = field(default_factory=set)
    """Those that the craft has run on since that command."""
    dates: dict[int, list[float]] = field(default_factory=dict)
    """By generation, those that it was told."""
    real: dict[bytes, Folded] = field(default_factory=lambda: {b"": Folded(b"", b"")})
    """By the toy's fine body."""
    undated: bool = False
    """It has folded a backlog since that command, with no date for it. That is learned."""
    sent_at: dict[int, float] = field(default_factory=dict)
    measured: dict[int, _Measured] = field(default_factory=dict)
    """By call."""

    def batch(self, call: Call, now: float, disk: Disk, date: float) -> Batch:
        at = self.sent_at[call.batch] if self.has_backlog else now
        lane = sum(command < at for command in self.commands)
        self.measured[call.id] = _Measured(at, lane, disk, date if self.has_backlog else -inf)
        vessel, ones = np.arange(self.rows), np.ones(self.rows)
        x, y = 2000 + 60.0 * vessel + 5 * now, (lane + 0.5) * _LANES_APART_M + vessel % 5 * 20
        columns: Any = (1.7e9 + now) * ones, x, y, 5 * ones, 0 * ones, vessel + 1000 * lane
        return Delayed(*columns, read_at=at * ones) if self.has_backlog else Batch(*columns)


class _Witness(Checker):
    def __init__(self, *given: Any) -> None:
        super().__init__(*given)
        self.truth = Truth()

    def new_call(self, batch: int, place: Place) -> Call:
        self.truth.sent_at.setdefault(batch, self._clock.now)
        return super().new_call(batch, place)


class _RealFace:
    """The craft's, with its own real bodies for the toy's."""

    def __init__(self, craft: Craft, real: Mapping[bytes, Folded]) -> None:
        self._face, self._real = craft.face, real

    def __getattr__(self, name: str) -> Any:
        return getattr(self._face, name)

    @property
    def summaries(self) -> dict[int, Summary]:
        own = (s for key, s in self._face.summaries.items() if owner(key) == self._face.me)
        return {s.key: structs.replace(s, body=self._real[toy.smoothed(s.body)].body) for s in own}


class _LearningHost(Host):
    _learners: Learners | None = None

    @property
    def _truth(self) -> Truth:
        return cast(_Witness, self._observer).truth

    def boot(self) -> None:
        self.codec = replace(toy.CODEC, discards=Discards(lambda: self._clock.now))
        super().boot()
        if self.craft and self.me == _FAULTY:
            self.craft.io.real_clock = lambda: self._clock.now
            face: Any = _RealFace(self.craft, self._truth.real)
            alone: Any = SimpleNamespace(news=lambda *_: ())
            self._learners = Learners(face, self.disk.records, self.craft.io.write, alone)
            self._truth.disks.add(self.disk)

    def _tick(self, craft: Craft) -> None:
        if self._learners:
            self._date(craft)
            craft.amend(self._learners.relearn())
        super()._tick(craft)

    def _date(self, craft: Craft) -> float:
        if not (generation := craft.face.roster.generation(self.me)):
            return -inf
        date, dates = craft.face.discarded_at, self._truth.dates.setdefault(generation, [])
        if date < self._truth.commands[generation - 1] - 0.001:  # No age is less.
            raise Violation(f"{self} dates discard {generation} too early")
        dates += [date] * (date not in dates)
        return date

    def _fold(self, craft: Craft, fold: Fold) -> Folded:
        folded, truth, batch = super()._fold(craft, fold), self._truth, None
        if self._learners is None:
            return folded
        if fold.rows:
            call = cast(Checker, self._observer).calls[toy.calls(folded.fine)[-1]]
            batch = truth.batch(call, self._clock.now, self.disk, self._date(craft))
            heard = craft.face.roster.generation(self.me) == len(truth.commands) > 0
            truth.undated |= truth.has_backlog and heard and not craft.face.discard_is_dated
        absorbed = {key: truth.real[fine].fine for key, fine in fold.absorbed.items()}
        if real := self._learners.fold(batch, fold.stream, *truth.real[fold.fine], absorbed):
            folded = folded if batch else toy.amended(fold.fine, len(truth.real))
            truth.real[folded.fine] = real
        if self._learners.failures:
            raise Violation(f"the model failed at {self}")
        return folded


class Discarding(Storm):
    checker, host = _Witness, _LearningHost

    def __init__(self, seed: int, trace: Trace | None = None) -> None:
        super().__init__(seed, trace)
        self.truth = cast(_Witness, self.fleet.checker).truth
        self.truth.rows = self._random.choice((8, 104))
        self.truth.has_backlog = self._random.random() < 0.3

    def _rage(self, span_s: float) -> None:
        random, fleet = self._random, self.fleet
        self._repeat(7.0, lambda: self.discard(random.choice(fleet.hosts), random.random() < 0.5))
        self._repeat(6.0, lambda: self.tell(random.choice(fleet.hosts), random.random() < 0.5))
        self._repeat(5.0, self._strike_the_faulty)
        self._repeat(0.4, fleet.sensors[_FAULTY].submit)
        super()._rage(span_s)

    def _strike_the_faulty(self) -> None:
        faults = self._crash_mid_step, self._partition, self._partition, self._wipe, self._restore
        for host in [host for host in self.fleet.hosts if host.me == _FAULTY][:1]:
            self._random.choice(faults)(host)

    def discard(self, told: Host, late: bool) -> None:
        """As the command does it, with this `--api`."""
        in_reach, began = {told.me}, self._clock.now

        def look() -> None:
            if told.craft is None or len(self.truth.commands) == _MOST_DISCARDS:
                return
            face, fresh_s = told.craft.face, self._clock.now - began - discarding.ON_THE_WAY_S
            news = ((c, at) for c, at in face.news_at().items() if face.sure_of(c, False))
            in_reach.update(c for c, at in news if face.now - at < fresh_s)
            if late or not discarding.may_save_unheard(self.fleet.roster, {_FAULTY}, in_reach):
                self._sign(told, None if late else in_reach)
            elif self._clock.now - began < discarding.PATIENCE_S:
                self._after(0.5, look)
            else:
                self.faults["discard refused"] += 1

        look()

    def _sign(self, told: Host, in_reach: set[int] | None) -> None:
        fleet, truth = self.fleet, self.truth
        self._clock.log(f"craft {_FAULTY} is discarded, through {told}")
        self.faults["late discard" if in_reach is None else "discard"] += 1
        truth.commands.append(self._clock.now)
        running = {host.disk for host in fleet.hosts if host.me == _FAULTY}
        truth.sure_from, truth.disks, truth.undated = inf, running, False
        fleet.discard(_FAULTY)
        self.tell(told, dated=True)
        if in_reach is not None:
            self._after(_SPREAD_S, partial(self._confirm, told, in_reach, len(truth.commands)))

    def _confirm(self, told: Host, in_reach: set[int], generation: int) -> None:
        """No promise is made if a fault, or a second copy, came between."""
        hosts, shown = self.fleet.hosts, told.craft.members.notes(_FAULTY) if told.craft else ()
        faces = [host.craft and host.craft.face for host in hosts if host.me in in_reach]
        spread = all(face and face.roster.generation(_FAULTY) == generation for face in faces)
        heard = Discarded(generation) in shown or _FAULTY not in in_reach
        whole = len(self.truth.disks) == 1 and len({host.me for host in hosts}) == len(hosts)
        if spread and heard and whole and len(self.truth.commands) == generation:
            self.truth.sure_from = self._clock.now

    def tell(self, told: Host, dated: bool) -> None:
        """As `keys` does, or a bundle."""
        signed, now = toy.sign_roster(self.fleet.roster), self._clock.now
        ages_ms = [int(1000 * (now - at)) | 1 for at in self.truth.commands[-1:] if dated]
        told.step(lambda craft: craft.offer_roster(signed, tuple(ages_ms)))

    def _heal(self) -> None:
        super()._heal()
        self.judge()

    def judge(self) -> None:
        self._clock.run(_RELEARNING_S)
        self.fleet.settle(finely=True)
        truth, generation = self.truth, len(self.truth.commands)
        counted = (truth.measured.get(call.id) for call, _ in self.fleet.checker.counted.values())
        good = [each for each in counted if each and each.lane == generation]
        mapped, lanes = self._on_the_map(generation)
        if not truth.undated and (lanes - {generation} or mapped > len(good) * truth.rows):
            raise Violation(f"back or doubled: {mapped} rows on lanes {lanes} of {generation}")
        if _FAULTY in self.fleet.roster.retired:
            return
        dates = truth.dates.get(generation, [-inf])
        date = dates[0] if truth.has_backlog else min(dates)
        after = min(truth.sure_from, date if len(truth.disks) == 1 or not generation else inf)
        after = max(after, date) if truth.has_backlog else after
        due = sum(each.at > max(after, each.taken_until) for each in good) * truth.rows
        if mapped < due:
            raise Violation(f"taken: {mapped} rows are on the map, of {due} from after {after:.3f}")

    def _on_the_map(self, generation: int) -> tuple[int, set[int]]:
        craft = next(host.craft for host in self.fleet.serving if host.craft)
        own = (s for key, s in craft.replica.summaries.items() if owner(key) == _FAULTY and s.body)
        rows, lanes = 0, set[int]()
        for _, fine in (self.truth.real[toy.smoothed(summary.body)] for summary in own):
            if model.generation(fine) == generation:
                pieces, cells = model.components(fine), bodies.read(fine).cells
                rows += int(pieces["count"][pieces["id"] != bodies.REST].sum())
                lanes |= {int(y // _LANES_APART_M) for y in cells.mean[:, 1]}
        return rows, lanes


def attempt(seed: int) -> str | None:
    storm = Discarding(seed)
    try:
        storm.run()
    except Exception as error:
        return f"seed {seed}: at {storm.fleet.clock.now:.3f} s, {type(error).__name__}: {error}"
    return None


if __name__ == "__main__":
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        seeds = range(int(sys.argv[1]), int(sys.argv[2]) + 1)
        sys.exit("\n".join(filter(None, pool.map(attempt, seeds))) or None)

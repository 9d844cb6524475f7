"""Discards among calls in flight, backlogs, reboots, cuts and bad disks, judged by the node's code.

A batch has one row, and a body lists its rows: those on the map, and those only counted. At rest,
each row is checked against the last command for its craft:

1. A row from before the command is off the map, unless a craft that had forgotten the command
   could not tell: it saved the row before it heard again, or the row has no age.
2. A row from after the craft first heard is on the map.

Commands are brought by gossip alone after a restore, so nothing here holds one back. A craft that
has forgotten a late one may be copied before it hears again, but loses no more of its disk.
"""

from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass, field, replace
from functools import partial
from math import inf
from typing import Any

import numpy as np
from msgspec import Struct, msgpack, structs

from wakemap.batch import ONLY_COUNTED, Batch
from wakemap.lab.dst import toy
from wakemap.lab.dst.answers import Answer
from wakemap.lab.dst.checker import Call, Checker, Violation
from wakemap.lab.dst.fleet import CONVERGE_S, Fleet
from wakemap.lab.dst.hosts import Disk, Host
from wakemap.lab.dst.world import Trace
from wakemap.node.writing.clocks import Clocks
from wakemap.node.writing.last_discard import LastDiscard
from wakemap.node.writing.received import Received
from wakemap.node.writing.sparing import Sums
from wakemap.replication import MOST_IN_FLIGHT, Craft, Fold, Folded, Outcome, round_of
from wakemap.roster import Moment

_EPOCH_T = 1.7e9
_TICK_S = 0.1


class _Body(Struct, array_like=True):
    generation: int = 0
    mapped: tuple[int, ...] = ()
    other: tuple[int, ...] = ()


def _read(body: bytes) -> _Body:
    return msgpack.decode(body, type=_Body) if body else _Body()


def _add(bodies: list[bytes]) -> bytes:
    total = _Body(max(_read(body).generation for body in bodies))
    for part in map(_read, bodies):
        is_current = part.generation == total.generation
        total.mapped += part.mapped * is_current
        total.other += part.other + part.mapped * (not is_current)
    return msgpack.encode(total)


def _put_back(fine: bytes, pieces: list[bytes]) -> bytes:
    back = _read(_add(pieces))
    total = _read(_add([fine, msgpack.encode(_Body(back.generation))]))
    if not {*back.mapped, *back.other} <= {*total.other}:
        raise Violation(f"rows that are not discarded are put back: {back}")
    other = tuple(row for row in total.other if row not in back.mapped)
    return msgpack.encode(_Body(total.generation, total.mapped + back.mapped, other))


_SUMS = Sums(
    lambda body: _read(body).generation,
    lambda piece, generation: msgpack.encode(structs.replace(_read(piece), generation=generation)),
    _put_back,
)
_CODEC = replace(
    toy.CODEC,
    diff=lambda _, new, *__: new,
    patch=lambda _, new, *__: new,
    rows=lambda body: len((its := _read(body)).mapped + its.other),
    add=_add,
)


@dataclass
class _Row:
    craft: int
    measured_at: float
    has_age: bool
    folds: list[tuple[float, int, float]] = field(default_factory=list)
    """When its call came, the generation in its craft's roster, and when it was folded."""


@dataclass
class _Command:
    generation: int
    given_at: float
    heard_at: float = inf
    restored_at: float = inf
    """When its craft next got a bad disk."""
    named: Collection[int] = ()
    """The rows whose calls it names."""

    def must_take(self, batch: int, row: _Row) -> bool:
        def can_tell(came_at: float, generation: int, at: float) -> bool:
            if generation < self.generation:
                return at < self.restored_at
            return row.has_age or came_at < self.given_at or batch in self.named

        return row.measured_at < self.given_at and all(can_tell(*fold) for fold in row.folds)


class _Checker(Checker):
    """It leaves losses and doubles to the storms, which can read their bodies."""

    def __init__(self, *parts: Any) -> None:
        super().__init__(*parts)
        self.rows: dict[int, _Row] = {}
        self.commands: dict[int, _Command] = {}
        """By craft, the last."""

    def on_call(self, call: Call) -> None:
        self.calls.append(call)

    def on_step(self, host: Host, craft: Craft) -> None:
        """Nothing is seen on the way."""

    def on_outcome(self, host: Host, call: Call, outcome: Outcome) -> None:
        call.outcome = outcome

    def shortfall(self, read: Answer, back: Collection[Host], finely: bool) -> str:
        if read.unmapped:
            return "a head is not mended"
        for body in map(_read, read.mapped):
            if len({*body.mapped, *body.other}) < len(rows := body.mapped + body.other):
                return f"a row is doubled in {body}"
            for batch in rows:
                row = self.rows[batch]
                command = self.commands.get(row.craft, _Command(0, -inf, -inf))
                is_mapped = batch in body.mapped and body.generation >= command.generation
                if is_mapped and command.must_take(batch, row):
                    return f"row {batch} has escaped: {row}, {replace(command, named=())}"
                if not is_mapped and row.measured_at > command.heard_at:
                    return f"row {batch} was taken: {row}, {replace(command, named=())}"
        return ""


class _Clocks(Clocks):
    def __init__(self, host: Host) -> None:
        self._host = host

    def boot(self) -> int:
        return hash(self._host.booted_at) + 1

    def uptime_s(self) -> float:
        return self._host.now - self._host.booted_at

    def t(self) -> float:
        return _EPOCH_T + self._host.now


class _Host(Host):
    _observer: _Checker
    judge: LastDiscard

    def boot(self) -> None:
        super().boot()
        if craft := self.craft:
            self.clocks, disk = _Clocks(self), self.disk
            parts = disk.records, craft.io.write, disk.copied, _SUMS, self.clocks
            self.judge = LastDiscard(craft.face, *parts)
            self._later(0.0, self._tend)

    def _tend(self, craft: Craft) -> None:
        self._later(_TICK_S, self._tend)
        self.judge.tick(craft)
        command = self._observer.commands.get(self.me)
        if command and craft.face.roster.generation(self.me) == command.generation:

            def heard(at: float) -> None:
                command.heard_at = min(command.heard_at, at)

            craft.io.when_durable(partial(heard, self.now))

    def rows_of(self, batch: int) -> Received:
        row, one = self._observer.rows[batch], np.ones(1)
        age_s = one * (self.now - row.measured_at) if row.has_age else None
        columns = one * (_EPOCH_T + row.measured_at), one * batch, one, one, one
        rows = Batch(*columns, np.ones(1, np.int64), None, age_s, None, self.clocks.t())
        self.judge.on_received(received := Received(rows, self.clocks.uptime_s()))
        return received

    def _fold(self, fold: Fold) -> Folded | None:
        return self.judge.fold(self._learn, fold)

    def _learn(self, fold: Fold, generation: int) -> Folded:
        rows, new = fold.rows, _Body(generation)
        if len(rows) and self.craft:
            batch, known = int(rows.x[0]), self.craft.face.roster.generation(self.me)
            self._observer.rows[batch].folds.append((rows.arrived_t - _EPOCH_T, known, self.now))
            is_taken = rows.track[0] == ONLY_COUNTED
            new = _Body(generation, other=(batch,)) if is_taken else _Body(generation, (batch,))
        one = msgpack.encode(new)
        return Folded(fine := _add([fold.fine, one]), fine, _add([fold.piece or b"", one]))


class Discards:
    def __init__(self, seed: int, trace: Trace | None = None) -> None:
        self.fleet = fleet = Fleet(4 + seed % 2, seed, trace, None, _Checker, _Host, _CODEC)
        self._clock, self._random = fleet.clock, fleet.clock.random
        self._hosts = [host for host in fleet.hosts if isinstance(host, _Host)]
        self._checker = self._hosts[0]._observer
        self._copies: dict[Host, Disk] = {}
        self._is_loaded = False

    def run(self) -> None:
        """Raises Violation."""
        fleet, random = self.fleet, self._random
        for sensor in fleet.sensors:
            sensor.in_flight = random.choice((1, 4, MOST_IN_FLIGHT))
            sensor.parallel_feeds, sensor.is_loyal = random.choice((1, 2)), random.random() < 0.3
            sensor.skips = True
        fleet.settle()
        for _ in range(2):
            self._load(True)
            for event in self._events(random.choice(self._hosts[:2])):
                self._clock.run(random.choice((0.01, 0.5, 2.0, 4.0)))
                event()
            self._clock.run(2.0)
            self._load(False)
            self._heal()

    def _events(self, host: _Host) -> Iterator[Callable[[], object]]:
        """Copies, discards, one kind of bad disk, and lesser faults between them."""
        random = self._random

        def lesser() -> Iterator[Callable[[], object]]:
            faults = self._reboot, self._reboot, self._cut_off, self._slow_disk
            return (partial(f, host) for f in random.choices(faults, k=random.randint(0, 3)))

        yield self._back_up
        for _ in range(random.choice((1, 1, 2))):
            yield from lesser()
            yield partial(random.choice((self._discard, self._discard, self._discard_late)), host)
        yield from lesser()
        bad = self._restore_all, self._restore_all, self._roll_back, self._wipe, self._reboot
        yield partial(random.choice(bad), host)
        yield lambda: self._clock.run(random.choice((0, 5)))
        yield from lesser()
        if random.random() < 0.5:
            yield self._back_up
            yield partial(self._another_bad_disk, host)
        if random.random() < 0.2:
            yield partial(self._discard, host)

    def _load(self, is_on: bool) -> None:
        self._is_loaded = is_on
        for sensor in self.fleet.sensors[:2]:
            sensor.mishaps = 0.1 * is_on
            self._clock.after(0.0137, partial(self._measure, sensor.me))

    def _measure(self, craft: int) -> None:
        if self._is_loaded:
            row = _Row(craft, self._clock.now, self._random.random() < 0.7)
            self._checker.rows[self.fleet.sensors[craft].submit()] = row
            self._clock.after(self._random.expovariate(5.0), partial(self._measure, craft))

    def _give(self, host: _Host, **known: Any) -> _Command:
        fleet, name = self.fleet, self.fleet.roster.name(host.me)
        fleet.discard(host.me)
        moment = Moment(str(fleet.roster.version), _EPOCH_T + self._clock.now, 0, **known)
        moments = (fleet.roster.discarded_at or {}) | {name: moment}
        fleet.roster = structs.replace(fleet.roster, discarded_at=moments)
        self._clock.log(f"{host} is discarded: {moment}")
        named = {c.batch for c in self._checker.calls if moment.names(*c.feed, c.number)}
        command = _Command(fleet.roster.generation(host.me), self._clock.now, named=named)
        self._checker.commands[host.me] = command
        return command

    def _discard(self, host: _Host) -> None:
        def obey(craft: Craft) -> None:
            streams = (*host.judge.sparing.boots, *(h.stream for h in craft.replica.heads(host.me)))
            last, feeds = max(map(round_of, streams), default=0), (*host.judge.last_feeds(),)
            command = self._give(host, confirmed=True, round=last, feeds=feeds)
            craft.offer_roster(toy.sign_roster(self.fleet.roster))
            host.judge.note(by_command=True)
            command.heard_at = self._clock.now
            craft.io.when_durable(lambda: replies.append(command))

        replies: list[_Command] = []
        if host.craft:
            host.step(obey)
            self._clock.run_until(lambda: bool(replies), CONVERGE_S)

    def _discard_late(self, host: _Host) -> None:
        fellow = self._hosts[-1].craft
        streams = [head.stream for head in fellow.replica.heads(host.me)] if fellow else []
        self._give(host, seen=max(streams, key=round_of, default=None))
        self.fleet.announce_roster(self._hosts[-1])

    def _back_up(self) -> None:
        self._copies = {host: self.fleet.backup(host) for host in self._hosts}

    def _reboot(self, host: _Host) -> None:
        host.crash()
        self._clock.after(self._random.choice((0.01, 2.0)), partial(self.fleet.boot, host))

    def _cut_off(self, host: _Host) -> None:
        self.fleet.partition(self._random.choice(([host], self._hosts[:3])))
        self._clock.after(self._random.uniform(1, 8), self.fleet.mend)

    def _slow_disk(self, host: _Host) -> None:
        host.fsync_s = self._random.choice((0.002, 0.15))

    def _on_bad_disk(self, host: _Host) -> None:
        if command := self._checker.commands.get(host.me):
            command.restored_at = min(command.restored_at, self._clock.now)
        self._reboot(host)

    def _wipe(self, host: _Host) -> None:
        self.fleet.wipe(host)
        self._on_bad_disk(host)

    def _another_bad_disk(self, host: _Host) -> None:
        losses = self._restore_one, self._restore_all, self._wipe
        self._random.choice((self._move, *losses * self._names_boots(host)))(host)

    def _names_boots(self, host: _Host) -> bool:
        moment = self.fleet.roster.last_discard(host.me)
        return moment is not None and moment.round is not None

    def _move(self, host: _Host) -> None:
        self.fleet.move_folder(host)
        self._on_bad_disk(host)

    def _restore_one(self, host: _Host) -> None:
        self.fleet.restore_files(host, self._copies[host])
        self._on_bad_disk(host)

    def _roll_back(self, host: _Host) -> None:
        """Without a trace, if the craft's discard has named its boots."""
        is_image = self._names_boots(host)
        (self.fleet.restore if is_image else self.fleet.restore_files)(host, self._copies[host])
        self._on_bad_disk(host)

    def _restore_all(self, _: _Host) -> None:
        """But for a spare, perhaps, which stays off until the end."""
        has_spare = self._random.random() < 0.5
        self._hosts[-1].crash()
        for host in self._hosts[: -1 if has_spare else None]:
            self._restore_one(host)

    def _heal(self) -> None:
        fleet = self.fleet
        fleet.mend()
        for host in self._hosts:
            host.fsync_s = 0.002
            fleet.boot(host)
        self._clock.run(self._random.choice((0.0, 6.0)))
        fleet.announce_roster(self._random.choice(self._hosts))
        fleet.settle()
        self._clock.run(5.0)  # A mend may yet undo it.
        fleet.settle()

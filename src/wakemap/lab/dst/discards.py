"""Discards among calls in flight, backlogs, reboots, cuts and bad disks, judged by the node's code.

A batch has one row, and a body lists its rows: those on the map, and those only counted. At rest,
each row is checked against the last command for its craft, and no row is excused:

1. A row from before the command is off the map.
2. A row from after both the craft and its sensor first heard of it is on the map.

Every boot has a wrong clock. Any disk may be lost or put back, with or without the craft's memory
of discards. The fleet's folder may be put back too, and a craft may retire with calls in doubt.

*Plain* sensors state no generation unless a call is refused for it, and a row of theirs may have no
age. Their own clocks are right. Their craft forget only where some program could notice: see
`_would_notice`. Where two histories have the same calls and disks, a verdict may be wrong, but
every reply must say that it was assumed: see `dating`.
"""

from collections.abc import Callable, Collection, Iterator
from dataclasses import replace
from functools import partial
from math import inf
from typing import Any

import numpy as np
from msgspec import Struct, msgpack, structs

from wakemap import rivals
from wakemap.batch import ONLY_COUNTED, Batch
from wakemap.lab.dst import toy
from wakemap.lab.dst.answers import Answer
from wakemap.lab.dst.checker import Call, Checker
from wakemap.lab.dst.dating import Command, Row, cannot_be_told
from wakemap.lab.dst.fleet import CONVERGE_S, Fleet
from wakemap.lab.dst.hosts import Disk, Host
from wakemap.lab.dst.world import Trace
from wakemap.node.writing.generations import Generations, Hearing
from wakemap.node.writing.received import Known, Received
from wakemap.replication import (
    MOST_IN_FLIGHT,
    QUORUM,
    Craft,
    FeedId,
    Fold,
    Folded,
    Outcome,
    State,
    owner,
)
from wakemap.replication.state.registers import Discarded
from wakemap.roster import Confirmation, Roster

_EPOCH_T = 1.7e9
_TICK_S, _ASK_EVERY_S = 0.1, 2.0
_PROMISED_FEEDS = 4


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


_CODEC = replace(
    toy.CODEC,
    diff=lambda _, new, *__: new,
    patch=lambda _, new, *__: new,
    rows=lambda body: len((its := _read(body)).mapped + its.other),
    add=_add,
)


def _opened(*signed: bytes) -> rivals.Joined:
    return rivals.opened(signed, msgpack.Decoder(Roster).decode)


class _Checker(Checker):
    """It leaves losses and doubles to the storms, which can read their bodies."""

    def __init__(self, *parts: Any) -> None:
        super().__init__(*parts)
        self.rows: dict[int, Row] = {}
        self.commands: dict[int, Command] = {}
        """By craft, the last."""
        self.known: dict[int, Known] = {}
        """By each craft's sensor."""
        self.are_plain = False
        self.feeds: dict[int, FeedId] = {}
        """By batch."""
        self.opened_in: dict[FeedId, int] = {}
        """The generation in each feed's name."""

    def on_call(self, call: Call) -> None:
        self.calls.append(call)
        self.feeds[call.batch], row = call.feed, self.rows[call.batch]
        row.called_at, row.feeds_generation = self._clock.now, self.opened_in[call.feed]

    def on_step(self, host: Host, craft: Craft) -> None:
        """Nothing is seen on the way."""

    def on_outcome(self, host: Host, call: Call, outcome: Outcome) -> None:
        call.outcome, row = outcome, self.rows[call.batch]
        if outcome.state == State.SAVED and isinstance(host, _Host):
            dating = host.generations.date(row.craft, host.received[call.batch])
            if not dating.is_assumed and dating.age_s > -inf:
                row.sure_of = max(row.sure_of, dating.generation)
            if host.me == row.craft and (command := self.commands.get(row.craft)):
                command.is_reported |= command.came_at < row.measured_at < command.cut_off_at

    def shortfall(self, read: Answer, back: Collection[Host], finely: bool) -> str:
        if read.unmapped:
            return "a head is not mended"
        for body in map(_read, read.mapped):
            if len({*body.mapped, *body.other}) < len(rows := body.mapped + body.other):
                return f"a row is doubled in {body}"
            for batch in rows:
                row = self.rows[batch]
                command = self.commands.get(row.craft, Command(0, -inf, -inf))
                is_mapped = batch in body.mapped and body.generation >= command.generation
                is_wrong = row.measured_at < command.given_at
                if not is_mapped:
                    is_wrong = row.measured_at > command.heard_at
                fault = "has escaped" if is_mapped else "was taken"
                if is_wrong and not cannot_be_told(batch, row, command, is_mapped):
                    return f"row {batch} {fault}: {row}, {command}"
                if is_wrong and row.sure_of >= command.generation:
                    return f"row {batch} {fault}, and its reply assumed nothing: {row}, {command}"
        return ""


class _Host(Host):
    _observer: _Checker
    generations: Generations
    bundle = b""
    memory: bytes | None = None
    """The roster that it keeps apart from its disk."""
    hearing: Hearing

    def boot(self) -> None:
        self.bundle = self.bundle or self.settings.signed_roster
        recalled = rivals.revoking(self.memory) if self.memory else []
        self.settings = replace(self.settings, signed_roster=_opened(self.bundle, *recalled).signed)
        if not self.memory:
            self.settings, self.hearing = replace(self.settings, may_have_forgotten=None), Hearing()
        self.received: dict[int, Received] = {}
        super().boot()
        if craft := self.craft:
            self._error_s = self._clock.random.choice((0, -1e9, 3600, -3600))
            self.generations = Generations(
                craft.face,
                lambda body: _read(body).generation,
                self._uptime_s,
                self.hearing,
                self._t,
            )
            self._later(0.0, self._tend)
            self._later(0.0, self._answer_its_sensor)

    def _uptime_s(self) -> float:
        return self.now - self.booted_at

    def _t(self) -> float:
        return _EPOCH_T + self._error_s + self.now

    def _tend(self, craft: Craft) -> None:
        self._later(_TICK_S, self._tend)
        self.note(craft)

    def note(self, craft: Craft, by_command: bool = False) -> None:
        self.generations.note(by_command)
        command = self._observer.commands.get(self.me)
        if command and self.generations.known().generation == command.generation:
            command.came_at = min(command.came_at, self.now)
        self.memory = craft.face.signed_roster.signed
        self.settings = replace(self.settings, may_have_forgotten=craft.face.may_have_forgotten)

    def _answer_its_sensor(self, craft: Craft) -> None:
        self._later(_ASK_EVERY_S, self._answer_its_sensor)
        self.note(craft)
        checker, replied = self._observer, self.generations.known()
        known = max(replied, checker.known.get(self.me, Known()), key=lambda its: its.latest)
        checker.known[self.me] = known
        if (command := checker.commands.get(self.me)) and known.generation == command.generation:
            dated_at = command.generation + 1 - _EPOCH_T if checker.are_plain else -inf
            command.heard_at = min(command.heard_at, max(self.now, dated_at))

    def _receive(self, sender: int, address: str, datagram: bytes) -> None:
        if (command := self._observer.commands.get(sender)) and self.now < command.cut_off_at:
            command.is_reported |= msgpack.encode(Discarded(command.generation)) in datagram
        super()._receive(sender, address, datagram)

    def on_feed(self, feed: FeedId) -> None:
        if self.craft:
            self._observer.opened_in[feed] = self.craft.face.roster.generation(self.me)

    def rows_of(self, batch: int, feed: FeedId, number: int) -> Received:
        checker = self._observer
        row, one = checker.rows[batch], np.ones(1)
        age_s = self.now - row.measured_at
        sensors_t = _EPOCH_T + self.now if checker.are_plain else self._t()
        columns = one * (sensors_t - age_s), one * batch, one, one, one, np.ones(1, np.int64)
        rows = Batch(*columns, None, one * age_s if row.has_age else None, None, self._t())
        waited_s = age_s if row.states_it and not row.has_age else 0
        known, named = (
            row.known if row.states_it else None,
            (checker.opened_in[feed], (*feed, number)),
        )
        self.received[batch] = Received(rows, self._uptime_s(), known, waited_s, *named)
        return self.received[batch]

    def _fold(self, fold: Fold) -> Folded | None:
        given = self._observer.rows[int(fold.rows.batch.x[0])]
        given.is_inherited |= given.craft != self.me
        if not (judged := self.generations.judge(fold)):
            given.states_it = True
            return None
        fold, generation = judged
        row, is_taken = (int(fold.rows.x[0]),), fold.rows.track[0] == ONLY_COUNTED
        one = msgpack.encode(_Body(generation, other=row) if is_taken else _Body(generation, row))
        return Folded(fine := _add([fold.fine, one]), fine, _add([fold.piece or b"", one]))


class Discards:
    def __init__(self, seed: int, trace: Trace | None = None, are_plain: bool = False) -> None:
        self.fleet = fleet = Fleet(4 + seed % 2, seed, trace, None, _Checker, _Host, _CODEC)
        self._clock, self._random = fleet.clock, fleet.clock.random
        self._hosts = [host for host in fleet.hosts if isinstance(host, _Host)]
        self._checker = self._hosts[0]._observer
        self._checker.are_plain = are_plain
        self._copies: dict[Host, Disk] = {}
        self._folder_copy = fleet.roster
        self._lost_folders: list[Roster] = []
        self._is_loaded = False

    def run(self, rounds: int = 2) -> None:
        """So many of bad disks, and then a retirement. Raises Violation."""
        fleet, random = self.fleet, self._random
        for sensor in fleet.sensors:
            sensor.in_flight = random.choice((1, 4, MOST_IN_FLIGHT))
            sensor.parallel_feeds, sensor.is_loyal = random.choice((1, 2)), random.random() < 0.3
            sensor.skips = True
        fleet.settle()
        for _ in range(rounds):
            self._load(True)
            for event in self._events(random.choice(self._hosts[:2])):
                self._clock.run(random.choice((0.01, 0.5, 2.0, 4.0)))
                event()
            self._clock.run(2.0)
            self._load(False)
            self._heal()
        self._retire(random.choice(self._hosts[:2]))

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
            known, has_age = self._checker.known.get(craft, Known()), self._random.random() < 0.7
            row = Row(craft, self._clock.now, has_age, known, not self._checker.are_plain)
            self._checker.rows[self.fleet.sensors[craft].submit()] = row
            self._clock.after(self._random.expovariate(5.0), partial(self._measure, craft))

    def _catch_up(self, *others: Roster) -> None:
        rosters = self.fleet.roster, *others
        joined = _opened(*map(toy.sign_roster, rosters)).roster
        self.fleet.roster = structs.replace(joined, version=joined.version + 1)

    def _give(self, host: _Host, reached: Craft | None) -> None:
        fleet = self.fleet
        self._catch_up(*([reached.face.roster] if reached else []))
        generation = fleet.roster.next_generation(_EPOCH_T + self._clock.now)
        discards = (fleet.roster.discards or {}) | {fleet.roster.name(host.me): generation}
        fleet.roster = structs.replace(fleet.roster, discards=discards)
        self._clock.log(f"{host} is discarded: {generation}")
        self._checker.commands[host.me] = Command(generation, self._clock.now)

    def _discard(self, host: _Host) -> None:
        def obey(craft: Craft) -> None:
            self._give(host, craft)
            craft.offer_roster(toy.sign_roster(self.fleet.roster))
            host.note(craft, by_command=True)
            craft.amnesia.on_command()
            self._checker.commands[host.me].named = self._of_latest_feeds(craft)
            craft.io.when_durable(partial(replies.append, craft.confirmation()))

        def confirm(craft: Craft) -> None:
            own = {self.fleet.roster.name(host.me): replies[0]}
            self._catch_up(structs.replace(self.fleet.roster, confirmations=own))
            craft.offer_roster(toy.sign_roster(self.fleet.roster))
            host.note(craft)
            self._checker.commands[host.me].is_reported = True

        replies: list[Confirmation] = []
        if host.craft:
            host.step(obey)
            self._clock.run_until(lambda: bool(replies), CONVERGE_S)
        if replies:
            host.step(confirm)

    def _of_latest_feeds(self, craft: Craft) -> frozenset[int]:
        heads = (head for key, head in craft.face.summaries.items() if owner(key) == craft.me)
        bodies, feeds = (_read(head.body) for head in heads), self._checker.feeds
        batches = sorted((its for body in bodies for its in body.mapped + body.other), reverse=True)
        latest = [*dict.fromkeys(map(feeds.get, batches))][:_PROMISED_FEEDS]
        return frozenset(batch for batch in batches if feeds[batch] in latest)

    def _discard_late(self, host: _Host) -> None:
        self._give(host, self._hosts[-1].craft)
        self.fleet.announce_roster(self._hosts[-1])

    def _retire(self, host: _Host) -> None:
        """With calls in doubt, which another craft saves, and a discard before or after."""
        random, heir = self._random, self._hosts[2]
        discard = random.choice((self._discard, self._discard_late))
        retire = partial(self.fleet.retire, host.me, heir, random.random() < 0.5)
        is_first, was_busy = random.random() < 0.7, random.random() < 0.5
        self._load(True)
        self._clock.run(1.0)
        self._is_loaded = was_busy
        if is_first:
            self._clock.run(random.uniform(0, 2))
            discard(host)
        self._clock.run(random.choice((0.01, 1.0, 3.0)))
        self.fleet.partition([host])
        if is_first:
            self._checker.commands[host.me].cut_off_at = self._clock.now
        if not was_busy:  # So only its card can tell its heirs that it had heard.
            self._load(True)
        self._clock.run(1.0)
        self._load(False)
        retire()
        if not is_first:
            self._clock.run(random.choice((0.0, 2.0)))
            self._discard_late(host)
        self._clock.run(random.choice((0.0, 2.0)))
        self.fleet.sensors[host.me].stand_in = heir
        self._heal()

    def _back_up(self) -> None:
        self._copies = {host: self.fleet.backup(host) for host in self._hosts}
        self._folder_copy = self.fleet.roster

    def _reboot(self, host: _Host) -> None:
        host.crash()
        self._clock.after(self._random.choice((0.01, 2.0)), partial(self.fleet.boot, host))

    def _cut_off(self, host: _Host) -> None:
        self.fleet.partition(self._random.choice(([host], self._hosts[:3])))
        self._clock.after(self._random.uniform(1, 8), self.fleet.mend)

    def _slow_disk(self, host: _Host) -> None:
        host.fsync_s = self._random.choice((0.002, 0.15))

    def _on_bad_disk(self, *hosts: _Host) -> None:
        moving = [host for host in hosts if self._random.random() < 0.6]  # To new machines.
        if not self._checker.are_plain or self._would_notice(moving):
            for host in moving:
                is_image = not self._checker.are_plain and self._random.random() < 0.7
                host.memory = host.bundle if is_image else None
        for host in hosts:
            self._reboot(host)

    def _would_notice(self, moving: list[_Host]) -> bool:
        """If not, they are as craft that have never heard of a late discard. So is an image, and
        one that meets two craft which remember the fleet and have not heard."""
        last = max((its.generation for its in self._checker.commands.values()), default=0)
        memories = (host.memory for host in self._hosts if host.memory and host not in moving)
        unaware = sum(_opened(its).roster.last_generation < last for its in memories)
        return unaware < QUORUM and all(h.disk.copied or not h.disk.records for h in moving)

    def _wipe(self, host: _Host) -> None:
        self.fleet.wipe(host)
        self._on_bad_disk(host)

    def _another_bad_disk(self, host: _Host) -> None:
        bad = self._move, self._restore_one, self._restore_all, self._wipe
        self._random.choice(bad)(host)

    def _move(self, host: _Host) -> None:
        self.fleet.move_folder(host)
        self._on_bad_disk(host)

    def _restore_one(self, host: _Host) -> None:
        self.fleet.restore_files(host, self._copies[host])
        self._on_bad_disk(host)

    def _roll_back(self, host: _Host) -> None:
        """Without a trace."""
        self.fleet.restore(host, self._copies[host])
        self._on_bad_disk(host)

    def _restore_all(self, _: _Host) -> None:
        """But for a spare, perhaps, which stays off until the end, and perhaps with the folder."""
        if self._random.random() < 0.5:
            self._lost_folders.append(self.fleet.roster)
            self.fleet.roster = self._folder_copy
        has_spare = self._random.random() < 0.5
        self._hosts[-1].crash()
        for host in (restored := self._hosts[: -1 if has_spare else None]):
            self.fleet.restore_files(host, self._copies[host])
        self._on_bad_disk(*restored)

    def _heal(self) -> None:
        fleet = self.fleet
        fleet.mend()
        for host in self._hosts:
            host.fsync_s = 0.002
            fleet.boot(host)
        self._clock.run(self._random.choice((0.0, 6.0)))
        for lost in map(toy.sign_roster, self._lost_folders):
            self._hosts[-1].step(partial(Craft.offer_roster, signed=lost))
        self._clock.run(self._random.choice((0.0, 3.0)))
        self._catch_up(*self._lost_folders)
        fleet.announce_roster(told := self._random.choice(fleet.serving))
        told.step(lambda craft: craft.amnesia.on_command())
        fleet.settle()
        self._clock.run(5.0)  # A mend may yet undo it.
        fleet.settle()

"""The recorder and a station's rules, on the real replication core in the simulation's storms.

Each batch sails in a square of its own. So the rasters that count show exactly which batches an
answer has, and how often.
"""

import os
from collections import Counter, defaultdict
from functools import partial
from itertools import count
from random import Random

import numpy as np
import pytest
from msgspec import msgpack

from wakemap import model
from wakemap.area import Area
from wakemap.batch import Batch, Disc, Watch
from wakemap.history import BatchId, Grid, Recorder, accounts, summaries
from wakemap.history.archive import Archive, Cursor
from wakemap.history.rasters import SECONDS
from wakemap.history.tally import Scope
from wakemap.lab.dst import storm, toy
from wakemap.lab.dst.fleet import Fleet
from wakemap.lab.dst.hosts import Host
from wakemap.lab.dst.planner import Planner
from wakemap.model.publish.stated import Added
from wakemap.replication import owner

GRID, FIRST_DAY = Grid(Area()), 739_000
DAYS = range(FIRST_DAY - 10, FIRST_DAY + 200)
SEEDS = range(227_700, 227_700 + int(os.environ.get("SEEDS", 8 if os.environ.get("CI") else 2)))


def members(body):
    some = toy.batches(body)
    return [batch for batch in range(some.bit_length()) if some >> batch & 1]


def rows(batch):
    return toy.rows_in(1 << batch)


class Truth:
    """A day passes in 20 s. One batch in twenty is late, and now and then a craft is discarded."""

    def __init__(self, seed):
        self.random, self.day, self.generation = Random(seed), {}, {}
        self.discards, self.disks = Counter(), defaultdict(set)

    def meet(self, batch, craft, now):
        if batch not in self.day:
            self.discards[craft] += self.random.random() < 0.003
            late = self.random.randint(1, 5) * (self.random.random() < 0.05)
            self.day[batch] = FIRST_DAY + int(now / 20) - late
            self.generation[batch] = self.discards[craft]

    def describe(self, body):
        generation = max(map(self.generation.get, held := members(body)), default=0)
        days = [self.day[batch] for batch in held if self.generation[batch] == generation]
        return Scope(
            0, sum(map(rows, held)), generation, min(days, default=1), max(days, default=0)
        )

    def seen(self, batch, generation):
        if self.generation[batch] < generation:
            return None
        one, (row, column) = np.ones(rows(batch)), divmod(batch, GRID.columns)
        t, x, y = GRID.start(self.day[batch]) + 600, 256 * column + 128, 256 * row + 128
        watch = Watch(t, 1, Disc(x, y, 10))
        its = Batch(t * one, x * one, y * one, 2 * one, 0 * one, watch=watch, seconds=one)
        return model.Seen(its, one > 0, Added(((t - 1, t),)), False)


class Tallying(Host):
    """Its log of batches and its seals stand for those of `Learners`."""

    def __init__(self, truth, *given):
        super().__init__(*given)
        self._truth = truth

    def boot(self):
        super().boot()
        face, self._write, records = self.craft.face, self.craft.io.write, self.disk.records
        self.recorder = Recorder(
            GRID, records, self._write, self.me, lambda: face.in_doubt, self._truth.describe
        )
        kind = tuple[int, list[tuple[BatchId, int, int]]]
        self._made, self._log = msgpack.decode(records.get("log", b"\x92\0\x90"), type=kind)
        for place, batch, generation in self._log:
            self.recorder.add_again(place, rows(batch), self._truth.seen(batch, generation))

    def _fold(self, fold):
        truth, batch, is_own = self._truth, fold.rows, owner(fold.stream) == self.me
        if (folded := super()._fold(fold)) is None:
            self.recorder.seal()
            return None
        truth.meet(batch, owner(fold.stream), self.now)
        truth.disks[owner(fold.stream)].add(self.disk)
        generation = truth.describe(folded.fine).generation
        if is_own and (self._made != toy.size(fold.fine) or len(self._log) > 20):
            if self._made != toy.size(fold.fine):
                self.recorder.seal()
            self.recorder.checkpoint()
            self._log = []
        as_rows = fold._replace(rows=range(rows(batch)))
        self.recorder.add(as_rows, generation, truth.seen(batch, generation))
        if is_own:
            self._made = toy.size(folded.fine)
            self._log.append((BatchId.of(fold), batch, generation))
            self._write("log", msgpack.encode((self._made, self._log)))
        return folded


class Stations:
    """The archives of a storm's stations. Each goes with its disk."""

    def __init__(self, fleet, truth, folder):
        self._fleet, self._truth, self._random = fleet, truth, truth.random
        self._folders, self._archives = (folder / str(n) for n in count()), {}
        self._batches = {}

    def _running(self, stations):
        hosts = self._fleet.hosts
        return [h for h in hosts if h.craft and self._fleet.is_craft(h) != stations]

    def _archive(self, station):
        if station.disk not in self._archives:
            (folder := next(self._folders)).mkdir()
            self._archives[station.disk] = Archive(folder)
        return self._archives[station.disk]

    def fetch(self, chance):
        for station in self._running(stations=True):
            archive, found = self._archive(station), []
            for craft in self._running(stations=False):
                if self._random.random() < chance:
                    found += [*craft.recorder.sealed.values(), *craft.recorder.drafts()]
            for other in self._running(stations=True):
                if self._random.random() < chance:
                    found += self._archive(other).page(Cursor()).tallies
            archive.add(self._random.sample(found, len(found)))
            station.step(partial(self._admit, archive))

    def _admit(self, archive, core):
        if core.heard.keep(core.face.changes):
            waiting = archive.waiting(0).items()
            archive.admit({key: its for key, its in waiting if summaries.has(core.face, its)})

    def _counted(self, archive, own):
        found = Counter()
        for day, serial, key in own.counted.tolist():
            if (day, key) not in self._batches:
                rasters = [its.unpacked() for its in archive.read(serial).rasters if its.day == day]
                self._batches[day, key] = [
                    (batch, day)
                    for at, sums, *_ in rasters
                    for batch, seconds in zip(at.tolist(), sums[:, SECONDS], strict=True)
                    for _ in range(round(seconds / rows(batch)))
                ]
            found.update(self._batches[day, key])
        return found

    def _missing(self, own, reading, shown):
        rows = accounts.missing(own, reading, self._truth.describe, shown, DAYS).tolist()
        return {day: its for day, its in zip(DAYS, rows, strict=True) if its >= 0}

    def check(self):
        """Returns each station's answers: by craft, the batches and what is missing."""
        truth, answers = self._truth, []
        for station in (its for its in self._running(stations=True) if its.craft.ready):
            archive, answer = self._archive(station), {}
            asked = [its for its in self._running(stations=False) if self._random.random() < 0.7]
            labels = [label for its in asked for label in its.recorder.labels()]
            for craft, reading in station.craft.face.readings.items():
                own = accounts.account(archive.entries(craft), truth.discards[craft])
                shown = [label for label in labels if label.craft == craft]
                missing = self._missing(own, reading, shown)
                counted, lacking = self._counted(archive, own), Counter()
                due = {batch for head in reading.heads for batch in members(head.body)}
                for batch in (its for its in due if truth.generation[its] == own.generation):
                    if (batch, truth.day[batch]) not in counted:
                        lacking[truth.day[batch]] += rows(batch)
                assert set(counted.values()) <= {1}, "a batch counts twice"
                assert all(truth.day[batch] == day for batch, day in counted)
                assert all(truth.generation[batch] == own.generation for batch, _ in counted)
                assert lacking <= Counter(missing), "an answer lacks rows in silence"
                answer[craft] = counted, self._missing(own, reading, [])
            answers.append(answer)
        return answers


@pytest.mark.long
@pytest.mark.parametrize("seed", SEEDS)
def test_no_batch_counts_twice_none_lacks_in_silence_and_stations_agree(
    seed, tmp_path, monkeypatch
):
    truth = Truth(seed)
    monkeypatch.setattr(storm, "Fleet", partial(Fleet, kind=partial(Tallying, truth)))
    played = storm.Storm(Planner(seed, 2).draw())
    fleet, stations = played.fleet, Stations(played.fleet, truth, tmp_path)

    def now_and_then():
        stations.fetch(0.3)
        stations.check()
        fleet.clock.after(4.0, now_and_then)

    fleet.clock.after(1.0, now_and_then)
    played.run()
    for station in fleet.add(is_station=True), fleet.add(is_station=True):
        fleet.announce_roster(station)
    fleet.announce_roster(fleet.serving[0])
    fleet.settle(finely=True)
    for _ in range(4):
        stations.fetch(1)
        fleet.clock.run(0.5)
    first, *others = stations.check()
    assert others == [first] * max(len(others), 1)
    kept = {host.disk for host in fleet.hosts if host.craft}
    assert not [craft for craft, its in first.items() if its[1] and truth.disks[craft] <= kept]

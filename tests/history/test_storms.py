"""The recorder and a station's rules, on the real replication core in the simulation's storms.

Each batch sails in a square of its own. So the rasters that count show exactly which batches an
answer has, and how often.
"""

import os
from collections import Counter
from functools import partial
from itertools import chain, count
from random import Random

import pytest
from msgspec import msgpack

from wakemap.history import accounts, drafts, summaries, tally
from wakemap.history.archive import Archive
from wakemap.history.lacks import lacks
from wakemap.lab.dst import days, storm, toy
from wakemap.lab.dst.checker import SURVIVED
from wakemap.lab.dst.days import FIRST_DAY
from wakemap.lab.dst.planner import Planner

DAYS = range(FIRST_DAY - 10, FIRST_DAY + 200)
SEEDS = range(227_700, 227_700 + int(os.environ.get("SEEDS", 8 if os.environ.get("CI") else 2)))


def members(body):
    some = toy.batches(body)
    return [batch for batch in range(some.bit_length()) if some >> batch & 1]


def rows(batch):
    return toy.rows_in(1 << batch)


def own_labels(host):
    own = (draft for craft, draft in host.craft.face.drafts() if craft == host.me)
    return [label for draft in own for label in drafts.read(draft).now.labels().values()]


class Stations:
    """The archives of a storm's stations. Each goes with its disk."""

    def __init__(self, fleet, truth, folder):
        self._fleet, self._truth, self._random = fleet, truth, Random(0)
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
                    found += days.served(craft)
            for other in self._running(stations=True):
                if self._random.random() < chance:
                    found += chain.from_iterable(self._archive(other).contents())
            wanted = self._wanted(archive, station.craft.face)
            found = [
                its
                for its in found
                if any(
                    map(
                        tally.decode(its).label.reaches,
                        wanted.get(tally.decode(its).label.craft, ()),
                    )
                )
            ]
            archive.add(self._random.sample(found, len(found)))
            station.step(partial(self._admit, archive))

    def _admit(self, archive, core):
        if core.heard.keep(core.face.changes):
            for craft in archive.crafts():
                archive.admit(summaries.admissible(core.face, craft, archive.waiting(0, craft)))

    def _lacks(self, archive, face, craft):
        counts, dates = face.counts_since(craft, 0) or {}, face.dates(craft, 0) or {}
        return lacks(counts, dates, archive.positions(craft, 0))

    def _wanted(self, archive, face):
        """A station gets only what it names."""
        return {
            craft: [
                *self._lacks(archive, face, craft).spans,
                *accounts.account(archive.entries(craft), self._truth.discards[craft]).contested,
            ]
            for craft in face.readings
        }

    def _counted(self, archive, own):
        found = Counter()
        for day, serial, key in own.counted.tolist():
            if key not in self._batches:
                self._batches[key] = days.contents(msgpack.encode(archive.read(serial)))[1]
            found.update({its: n for its, n in self._batches[key].items() if its[1] == day})
        return found

    def _missing(self, own, reading, shown, known=()):
        rows = accounts.missing(own, reading, self._truth.describe, shown, DAYS, known).tolist()
        return {day: its for day, its in zip(DAYS, rows, strict=True) if its >= 0}

    def check(self):
        """Returns each station's answers: by craft, the batches and what is missing."""
        truth, answers = self._truth, []
        for station in (its for its in self._running(stations=True) if its.craft.ready):
            archive, answer = self._archive(station), {}
            asked = [its for its in self._running(stations=False) if self._random.random() < 0.7]
            labels = [label for its in asked for label in own_labels(its)]
            for craft, reading in station.craft.face.readings.items():
                own = accounts.account(archive.entries(craft), truth.discards[craft])
                shown = [label for label in labels if label.craft == craft]
                missing = self._missing(own, reading, shown)
                counted, lacking = self._counted(archive, own), Counter()
                due = {batch for head in reading.heads for batch in members(head.body)}
                for batch in (its for its in due if truth.generations[its] == own.generation):
                    if (batch, truth.days[batch]) not in counted:
                        lacking[truth.days[batch]] += rows(batch)
                assert set(counted.values()) <= {1}, "a batch counts twice"
                assert all(truth.days[batch] == day for batch, day in counted)
                assert all(truth.generations[batch] == own.generation for batch, _ in counted)
                assert lacking <= Counter(missing), "an answer lacks rows in silence"
                known = self._lacks(archive, station.craft.face, craft).dated
                answer[craft] = counted, (missing := self._missing(own, reading, [], known))
                assert lacking <= Counter(missing), "the summary's dates leave a lacking day out"
            answers.append(answer)
        return answers


@pytest.mark.long
@pytest.mark.parametrize("seed", SEEDS)
def test_no_batch_counts_twice_none_lacks_in_silence_and_stations_agree(seed, tmp_path):
    played = storm.Storm(Planner(seed, 2).draw())
    fleet, stations = played.fleet, Stations(played.fleet, played.calendar, tmp_path)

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
    is_whole = fleet.checker.bad_disks <= SURVIVED
    owed = [craft for craft in first if is_whole or played.calendar.disks[craft] <= kept]
    assert not [craft for craft in owed if first[craft][1]]

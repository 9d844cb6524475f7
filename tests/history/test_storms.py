"""The recorder and a station's rules, on the real replication core in the simulation's storms.

Each batch sails in a square of its own. So the rasters that count show exactly which batches an
answer has, and how often.
"""

import os
from collections import Counter
from functools import partial
from itertools import count
from random import Random

import pytest
from msgspec import msgpack

from wakemap.history import accounts, drafts, summaries
from wakemap.history.archive import Archive, Cursor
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
            if key not in self._batches:
                self._batches[key] = days.contents(msgpack.encode(archive.read(serial)))[1]
            found.update({its: n for its, n in self._batches[key].items() if its[1] == day})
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
                answer[craft] = counted, self._missing(own, reading, [])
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

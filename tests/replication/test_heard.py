"""A boot from an intact disk knows all that the craft has answered."""

from functools import partial

import pytest
from replication.mutants import Mutant
from sizes import FULL

from wakemap.lab.dst.checker import Violation
from wakemap.lab.dst.fleet import Fleet
from wakemap.replication.state import heard
from wakemap.replication.state.heard import Heard
from wakemap.replication.state.replica import Replica


class ReadCraft:
    """Reads one craft as the node does. Its checkpoints take time, and a crash loses them."""

    def __init__(self, fleet, host):
        self.fleet, self.host = fleet, host
        self.answered, self.answers, self.asked, self.writing = {}, 0, None, None
        host.checkpoint_every_s = 1e9
        fleet.restart(host)

    def ask(self):
        craft = self.host.craft
        if craft.ready and not self.asked:
            shown = {key: summary.n for key, summary in craft.replica.summaries.items()}
            self.asked = craft.face.changes, shown

    def tend(self, craft):
        if self.asked and craft.heard.keep(self.asked[0]):
            self.answered, self.answers, self.asked = self.asked[1], self.answers + 1, None
        if craft.heard.needs_checkpoint and not self.writing:
            self.begin_checkpoint(craft)

    def begin_checkpoint(self, craft):
        self.writing = self.writing or (craft.checkpoint(), craft.heard.begin_checkpoint())

    def end_checkpoint(self, _):
        if self.writing and not self.host.disk_full:
            (pack, written), self.writing = self.writing, None
            self.host.disk.checkpoint = pack()
            written()

    def restart(self):
        self.asked = self.writing = None
        self.fleet.restart(self.host)
        replica = self.host.craft.replica
        for key, n in self.answered.items():
            if replica.version(key)[1] < n and not replica.absorbed.cover(key):
                raise Violation(f"backwards: {replica.version(key)[1]} after {n}")


def storm(seed, on_air, monkeypatch):
    monkeypatch.setattr(heard, "_LOGGED_AFTER_A_READ_S", 0.5)
    monkeypatch.setattr(heard, "_CHECKPOINT_AFTER_STEPS", 200)
    monkeypatch.setattr(heard, "_MOST_UNWRITTEN", 20)
    fleet = Fleet(7, seed, in_range=(lambda a, b: True) if on_air else None)
    host, random = fleet.hosts[6], fleet.clock.random
    reader = ReadCraft(fleet, host)
    fleet.settle()
    for _ in range(12):
        reading, ending = random.choice((0.02, 0.2, 1)), random.choice((0.03, 0.5))
        for _ in range(random.randrange(40, 160)):
            fleet.sensors[random.randrange(6)].submit()
            if random.random() < reading:
                reader.ask()
            if random.random() < 0.02:
                host.step(reader.begin_checkpoint)
            if random.random() < ending:
                host.step(reader.end_checkpoint)
            if random.random() < (0.1 if host.disk_full else 0.01):
                host.disk_full = not host.disk_full
            host.step(reader.tend)
            fleet.clock.run(0.1)
        reader.restart()
    assert reader.answers > 10
    assert sum(key.startswith("heard/") for key in host.disk.records) < 20


@pytest.mark.parametrize("on_air", [False, True], ids=["direct", "radios"])
@pytest.mark.parametrize("seed", range(10 if FULL else 1))
def test_no_restart_goes_back_behind_an_answer(seed, on_air, monkeypatch):
    storm(seed, on_air, monkeypatch)


def storms(monkeypatch):
    for seed in range(40):
        storm(seed, False, monkeypatch)


RULES = {
    "an answer waits for the disk": (Heard.keep, "self.kept >= changes", "True"),
    "a gap breaks the log": (Heard.tick, "None, False, self._gaps + 1", "None, True, self._gaps"),
    "a checkpoint spares newer records": (
        Heard._on_checkpoint,
        "self._records.keys() & covered",
        "[*self._records]",
    ),
    "other craft's steps are logged": (Replica._set, "entry.is_stream or (self", "(self"),
}


@pytest.mark.long
@pytest.mark.parametrize("rule", RULES)
def test_removing_a_rule_is_caught(rule, monkeypatch):
    mutant = Mutant(*RULES[rule], partial(storms, monkeypatch))
    mutant.apply(monkeypatch)
    with pytest.raises(Violation, match="backwards"):
        mutant.scenario()


def test_a_craft_on_direct_links_that_nobody_reads_logs_nothing():
    fleet = Fleet(5)
    fleet.settle()
    for _ in range(10):
        fleet.save(*fleet.hosts)
        fleet.clock.run(1)
    assert not any(key.startswith("heard/") for host in fleet.hosts for key in host.disk.records)

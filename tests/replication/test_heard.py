"""A boot from an intact disk knows all that the craft has answered."""

import pytest
from replication.removals import returning
from replication.script import LINKS
from sizes import FULL

from wakemap.lab.dst.answers import answer
from wakemap.lab.dst.checker import Violation, counted
from wakemap.lab.dst.clients import Reader
from wakemap.lab.dst.fleet import Fleet
from wakemap.replication import Limits
from wakemap.replication.state.heard import Heard
from wakemap.replication.state.replica import Replica


def storm(seed, in_range):
    """One craft is read now and then, while its disk is slow or full. Then its power is cut."""
    fleet = Fleet(
        7,
        seed,
        in_range=in_range,
        limits=Limits(logged_after_a_read_s=0.5, checkpoint_after_steps=200, unwritten_steps=20),
    )
    host, random, reader = fleet.hosts[6], fleet.clock.random, Reader(fleet.checker)
    fleet.settle()
    for _ in range(12):
        reading, host.fsync_s = random.choice((0.02, 0.2, 1)), random.choice((0.002, 0.05, 0.3))
        host.checkpoint_every_s = random.choice((2.0, 1e9))
        for _ in range(random.randrange(40, 160)):
            fleet.sensors[random.randrange(6)].submit()
            if random.random() < reading:
                reader.read(host)
            if random.random() < (0.1 if host.disk_full else 0.01):
                host.disk_full = not host.disk_full
            fleet.clock.run(0.1)
        fleet.restart(host)
        if reader.due & ~counted(answer(host.craft)):
            raise Violation("backwards")
    assert reader.answers > 10
    assert sum(key.startswith("heard/") for key in host.disk.records) < 20


@pytest.mark.long
@LINKS
@pytest.mark.parametrize("seed", range(10 if FULL else 1))
def test_no_restart_goes_back_behind_an_answer(seed, in_range):
    storm(seed, in_range)


def without_gaps(tick):
    def unbroken(self):
        gaps = self._gaps
        tick(self)
        self._unbroken, self._gaps = self._unbroken or self._gaps > gaps, gaps

    return unbroken


def covering_all(on_checkpoint):
    return lambda self, changes, _, gaps: on_checkpoint(self, changes, [*self._records], gaps)


def unlogged(set_):
    def forgetful(self, *args, **options):
        unwritten, self.unwritten = self.unwritten, None
        set_(self, *args, **options)
        self.unwritten = unwritten

    return forgetful


RULES = {
    "an answer waits for the disk": (Heard, "keep", returning(True)),
    "a gap breaks the log": (Heard, "tick", without_gaps),
    "a checkpoint spares newer records": (Heard, "_on_checkpoint", covering_all),
    "other craft's steps are logged": (Replica, "_set", unlogged),
}


@pytest.mark.long
@pytest.mark.parametrize("rule", RULES)
def test_removing_a_rule_is_caught(rule, monkeypatch):
    owner, name, removal = RULES[rule]
    monkeypatch.setattr(owner, name, removal(getattr(owner, name)))
    with pytest.raises(Violation, match="backwards"):
        for seed in range(40):
            storm(seed, None)


def test_a_craft_on_direct_links_that_nobody_reads_logs_nothing():
    fleet = Fleet(5)
    fleet.settle()
    for _ in range(10):
        fleet.save(*fleet.hosts)
        fleet.clock.run(1)
    assert not any(key.startswith("heard/") for host in fleet.hosts for key in host.disk.records)

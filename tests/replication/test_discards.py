"""Discards in the simulation, where one craft runs the node's own learners."""

from functools import partial

import pytest
from replication.mutants import Mutant
from sizes import FULL

from wakemap.admin.discarding import may_save_unheard
from wakemap.lab.dst.checker import Violation
from wakemap.lab.dst.discards import Discarding
from wakemap.node.relearning import Relearning
from wakemap.node.retained import Retained

SEVEN_CRAFT = 6


class Scene(Discarding):
    """Craft 0 has saved bad rows, and is cut off with two others."""

    def __init__(self, has_backlog=False):
        super().__init__(SEVEN_CRAFT)
        self.truth.rows, self.truth.has_backlog = 8, has_backlog
        self.faulty, self.far, self.wait = (
            self.fleet.hosts[0],
            self.fleet.hosts[-1],
            self._clock.run,
        )
        self.fleet.settle()
        self.fleet.partition(self.fleet.hosts[:3])
        self.wait(10)
        self.save(5)

    def save(self, batches):
        for _ in range(batches):
            self.fleet.save(self.faulty, within_s=15)
            self.wait(1)

    def restore(self, backup):
        self.fleet.restore(self.faulty, backup)
        self.fleet.boot(self.faulty)

    def end(self):
        self.fleet.mend()
        self.wait(15)
        self.judge()


@pytest.mark.parametrize("late", [False, True])
def test_a_cut_off_craft_loses_no_later_row(late):
    s = Scene()
    s.discard(s.far, late)
    s.wait(4)
    s.save(10)
    if not late:
        s.fleet.wipe(s.faulty)
        s.fleet.boot(s.faulty)
    s.end()
    assert s.faults["late discard" if late else "discard refused"] == 1


@pytest.mark.parametrize("restored", [None, "before it heeds", "before the date"])
def test_an_earlier_date_brings_the_rest_back_once(restored):
    s = Scene()
    s.discard(s.far, late=True)
    s.save(5)
    backups = {"before it heeds": s.fleet.backup(s.faulty)}
    s.tell(s.faulty, dated=False)
    s.save(5)
    backups["before the date"] = s.fleet.backup(s.faulty)
    s.fleet.mend()
    s.wait(15)
    if restored:
        s.restore(backups[restored])
    s.end()


def test_a_backlog_from_before_the_command_is_only_counted():
    s = Scene(has_backlog=True)
    s.fleet.mend()
    s.fleet.settle()
    s.fleet.partition([s.faulty])
    s.wait(2)
    s.fleet.sensors[0].submit()
    s.wait(3)
    s.discard(s.faulty, late=False)
    s.end()
    assert max(its.taken_until for its in s.truth.measured.values()) > 0


@pytest.mark.parametrize("seed", range(24 if FULL else 2))
def test_no_storm_brings_a_bad_row_back_or_takes_a_good_one(seed):
    Discarding(seed).run()


earlier_date = test_an_earlier_date_brings_the_rest_back_once
MUTANTS = {
    "a craft that may save unheard is refused": Mutant(
        may_save_unheard,
        "> QUORUM",
        "> 99",
        partial(test_a_cut_off_craft_loses_no_later_row, False),
    ),
    "a stream without a batch is amended": Mutant(
        Relearning.tick,
        "now < self._amend_at",
        "True",
        partial(test_a_cut_off_craft_loses_no_later_row, True),
    ),
    "a body that has heeded gets nothing back twice": Mutant(
        Relearning._behind,
        "generation < cut.generation",
        "True",
        partial(earlier_date, "before it heeds"),
    ),
    "an earlier date brings more back": Mutant(
        Relearning._behind, "given.position > cut.position", "False", partial(earlier_date, None)
    ),
    "but only into this disk's last body": Mutant(
        Retained.confirm,
        "given[1] != mark(fine)",
        "False",
        partial(earlier_date, "before the date"),
    ),
    "a backlog is sifted": Mutant(
        Relearning.sift,
        "self._sifted(batch, batch.read_at)",
        "batch",
        test_a_backlog_from_before_the_command_is_only_counted,
    ),
}


@pytest.mark.parametrize("rule", MUTANTS)
def test_removing_a_rule_is_caught(rule, monkeypatch):
    MUTANTS[rule].apply(monkeypatch)
    with pytest.raises(Violation, match=r"^(taken|back or doubled)"):
        MUTANTS[rule].scenario()

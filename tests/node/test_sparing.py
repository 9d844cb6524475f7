"""Which boots a discard spares, and what the model makes of their pieces."""

import numpy as np
import pytest
from node.test_exact_state import batches
from node.test_last_discard import Machine

from wakemap import model, rivals
from wakemap.node import bodies
from wakemap.node.writing.last_discard import LastDiscard
from wakemap.replication import Fold, joined, provisioned
from wakemap.roster import Moment, Roster

BOOT = joined(0, 7, 1)


def learned(traffic):
    learner = model.Learner()
    return [learner.fold(batch) for batch in traffic][-1]


@pytest.mark.parametrize("earlier", [0, 1, 40])
def test_a_piece_that_is_put_back_gives_its_own_map_and_changes_no_total(earlier):
    traffic = batches(earlier + 30)
    fine, piece = learned(traffic), learned(traffic[earlier:])
    back = bodies.put_back(fine, [model.renewed(piece, 3)])
    alone, found = (model.Fuser().fuse({"a": its}).during("all") for its in (piece, back))
    assert (model.generation(back), model.measurements(back)) == (3, model.measurements(fine))
    assert found.other - alone.other == sum(map(len, traffic[:earlier]))
    assert len(found.patterns) == len(alone.patterns) > 0
    before, after = (np.array(model.totals(its).cells) for its in (fine, back))
    assert abs(after - before).max() < 0.02 * abs(before).max()


@pytest.fixture
def machine(monkeypatch):
    return Machine(monkeypatch)


def is_spared(machine, moment, generation=1, by_command=False):
    machine.discard.sparing.spared(Fold(BOOT, b"", b"", b"", None, None), 0, None)
    machine.hear(generation, by_command, moment)
    return machine.discard.sparing.owed == [BOOT]


@pytest.mark.parametrize(("ago_s", "spared"), [(60, True), (-60, False)])
def test_a_late_discard_spares_a_boot_only_if_it_was_given_before_the_restore(
    machine, ago_s, spared
):
    machine.start(copied=True)
    given = Moment("id", machine.t - ago_s, 0)
    machine.reboot(by_wall_s=900)
    assert is_spared(machine, given) == spared


@pytest.mark.parametrize(("last_round", "spared"), [(6, True), (7, False)])
def test_with_no_clock_and_no_trace_of_the_restore_the_round_tells(machine, last_round, spared):
    assert is_spared(machine, Moment("id", machine.t + 1e6, 0, True, round=last_round)) == spared


def test_the_command_itself_spares_nothing_whatever_the_clocks_say(machine):
    machine.start(copied=True)
    assert not is_spared(machine, Moment("id", 5.0, 0, True, round=0), by_command=True)


def test_a_late_discard_takes_nothing_more_when_a_rival_gives_it_a_new_number(machine):
    lost, repeated = (Moment(name, machine.t + s, 0) for name, s in (("lost", 1), ("again", 2)))
    assert not is_spared(machine, repeated)
    both = rivals.join(
        *(Roster(2, ("a",), discards={"a": 1}, discarded_at={"a": its}) for its in (lost, repeated))
    )
    assert is_spared(machine, both.last_discard(0), both.generation(0))


def test_a_discard_of_release_0_7_0_came_before_any_restore_that_is_noted(machine):
    machine.start(copied=True)
    assert is_spared(machine, Moment("id", None, 0))


@pytest.mark.parametrize("confirmed", [True, False])
def test_a_first_disk_was_put_back_only_if_its_craft_has_confirmed_a_discard(machine, confirmed):
    machine.disk = provisioned()
    machine.start(copied=True)
    assert is_spared(machine, Moment("id", machine.t - 60, 0, confirmed)) == confirmed


def test_a_disk_that_was_copied_before_its_craft_was_ready_is_no_first_one(machine):
    machine.disk = provisioned()
    LastDiscard(machine.craft, provisioned(), machine.disk.__setitem__)
    machine.start(copied=True)
    assert is_spared(machine, Moment("id", machine.t - 60, 0))

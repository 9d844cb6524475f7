"""Which boots a discard spares, and what the model makes of their pieces."""

from types import SimpleNamespace

import numpy as np
import pytest
from node.test_exact_state import batches
from node.test_last_discard import Machine
from open_bugs import known, require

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


@pytest.mark.parametrize("is_restored", [True, False])
def test_so_did_one_of_release_0_3_0_which_has_no_moment(machine, is_restored):
    machine.disk = provisioned()
    machine.start(copied=is_restored)
    assert is_spared(machine, None) == is_restored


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


def save_in(machine, *streams):
    for stream in streams:
        machine.discard.sparing.spared(Fold(stream, b"", b"", b"", None, None), 0, None)


@pytest.mark.parametrize(("ago_s", "last_round"), [(3600, None), (-60, 0)])
def test_no_boot_is_spared_up_to_one_that_others_had_seen(machine, ago_s, last_round):
    """Though a fast clock dates its restore after the discard, or a blank craft named no round."""
    first, twin = joined(0, 6, 1), joined(0, 7, 2)
    machine.start(copied=True)
    save_in(machine, first, BOOT, twin)
    machine.hear(moment=Moment("id", machine.t - ago_s, 0, round=last_round, seen=BOOT))
    assert machine.discard.sparing.owed == [twin]


def inherit(machine, moment, *streams):
    links = [SimpleNamespace(stream=stream, batches=1) for stream in streams]
    head = SimpleNamespace(body=learned(batches(1)), counts=SimpleNamespace(links=links))
    machine.hear(moment=moment)
    machine.discard.sparing.inherit([head], moment)
    return machine.discard.sparing.owed


def test_nor_is_that_boot_inherited(machine):
    later = joined(0, 1032, 1)
    assert inherit(machine, Moment("id", 0, 0, True, round=0, seen=BOOT), BOOT, later) == [later]


def test_an_inherited_boot_that_others_had_seen_dates_no_other(machine):
    later = joined(0, 1032, 1)
    save_in(machine, later)
    require(inherit(machine, Moment("first", 0, 0, True, round=0), BOOT) == [later, BOOT])
    machine.hear(2, moment=Moment("second", 0, 0, True, round=0, seen=BOOT))
    assert machine.discard.sparing.owed == [later]


@known("a round above the discard's passes for a later boot")
@pytest.mark.parametrize("is_inherited", [False, True])
def test_a_boot_that_a_restored_fleet_had_forgotten_by_the_discard_is_taken(machine, is_inherited):
    save_in(machine, *[BOOT] * (not is_inherited))
    machine.reboot(by_wall_s=900)
    owed = inherit(machine, Moment("id", machine.t, 0, True, round=6), joined(0, 6, 1), BOOT)
    require(owed in ([], [BOOT]))
    assert not owed


@known("a fast clock dates the restore after the discard")
def test_a_late_discard_takes_a_boot_that_no_other_craft_had_seen_despite_a_fast_clock(machine):
    fellows_t = machine.t + 60
    machine.t += 3600
    machine.start(copied=True)
    machine.reboot(by_wall_s=900)
    assert not is_spared(machine, Moment("id", fellows_t, 0, craft_t=fellows_t))

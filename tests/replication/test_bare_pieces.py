"""On radios a boot's piece goes without its traffic. Its keepers can still give every row of it."""

from itertools import count, islice

import pytest
from replication.script import Script, all_in_range
from replication.test_broadcast import overheard, parts_of

from wakemap.lab.dst import toy
from wakemap.lab.dst.planner import Planner
from wakemap.lab.dst.storm import Storm
from wakemap.replication.saving.ledger import Bare, Ledger
from wakemap.replication.spread import frames

OLD, NEW = 12, 6


def on_a_stale_image(size=7):
    """Only two craft that are cut off have the feed's last batches.

    Their pieces share a call with the image, so no mend can do without the new boot's.
    """
    s = Script(size, all_in_range)
    image, s.hidden = s.copies()[s.origin], s.hosts[1:3]
    s.partition([s.origin, *s.hidden])
    for number in range(2, OLD + 1):
        assert s.decide(s.feed, number) == "saved"
    s.partition(s.hidden)
    s.put_back({s.origin: image}, as_images=True)
    s.new_feed = s.fresh(NEW)
    return s


def holders(s):
    return [host for host in s.hosts if host.me in s.origin.craft.face.keepers]


def go_on(s, first, last):
    for number in range(first, last + 1):
        assert s.decide(s.new_feed, number) == "saved"


def test_a_save_names_each_of_its_batches_once():
    """A body of the simulation lists its batches. A step has them too, but marked as rough."""
    s = Script(4, all_in_range)
    s.restart(s.origin)
    s.new_feed, heard = s.fresh(4), overheard(s)
    go_on(s, 5, 14)
    saves = [frames.encode_part(part) for part in parts_of(heard) if isinstance(part, frames.Save)]
    assert len(saves) >= 10
    assert sum(save.count(toy.word(0)[:4]) for save in saves) == len(saves)


@pytest.mark.parametrize("fate", ["lost", "sunk"])
def test_rows_reach_the_map_after_a_rollback_and_then_the_loss_of_that_disk(fate):
    s = on_a_stale_image()
    (s.lose_disks if fate == "lost" else s.write_off)(s.origin)
    s.end(batches=OLD + NEW)


def test_so_they_do_once_the_keepers_have_let_that_head_go_and_have_booted():
    s = on_a_stale_image()
    s.fly(1, batches=4)
    s.wait(70)
    s.stop(*s.hosts[3:])
    s.start(*s.hosts[3:])
    s.lose_disks(s.origin)
    s.end(batches=OLD + NEW + 4)


def test_so_they_do_from_keepers_that_began_in_the_middle_of_the_boot():
    s = on_a_stale_image(size=8)
    s.stop(*(first := holders(s)))
    go_on(s, NEW + 1, NEW + 4)
    s.lose_disks(s.origin)
    s.start(*first)
    s.end(batches=OLD + NEW + 4)


@pytest.mark.parametrize("beside", [0, 2])
@pytest.mark.parametrize("after", [0, 3, 20])
def test_a_late_guest_is_no_part_of_the_piece(beside, after):
    """The other history has that call too, so a piece that held it would count it twice."""
    s = on_a_stale_image()
    for number in range(beside):  # The last of these shares its save.
        s.send(s.new_feed, NEW + 1 + number)
    assert s.decide(s.feed, 2) == "saved"
    go_on(s, NEW + 1, NEW + beside + after)
    s.lose_disks(s.origin)
    s.end(batches=OLD + NEW + beside + after)


def watch_pieces(monkeypatch):
    """Any two disks must have the same piece of a head. Returns the heads that went bare."""
    pieces, bare, hold = {}, set(), Ledger.hold

    def checked(ledger, held):
        if isinstance(piece := held.piece, Bare):
            bare.add(held.head.name)
            (piece,) = toy.CODEC.completed(*piece, held.head.exact)
        assert piece is None or pieces.setdefault(held.head.name, piece) == piece
        hold(ledger, held)

    monkeypatch.setattr(Ledger, "hold", checked)
    return bare


@pytest.mark.long
def test_in_storms_every_keeper_s_piece_is_its_writer_s(monkeypatch):
    bare = watch_pieces(monkeypatch)
    plans = (Planner(seed).draw() for seed in count(231_000))
    for plan in islice((plan for plan in plans if plan.fleet["reach"]), 3):
        Storm(plan).run()
    assert bare

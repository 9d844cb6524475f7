"""No cap on pieces takes a row off the map."""

from itertools import chain
from random import Random

import pytest
from replication.script import Script

from wakemap.lab.dst.answers import pieces_in
from wakemap.replication import Effects, joined
from wakemap.replication.saving import calls, guests
from wakemap.replication.state import cold
from wakemap.replication.state.links import Call


def save(s, numbers, host=None):
    for number in numbers:
        s.send(s.feed, number, host, skips=True)
        assert s.decide(s.feed, number, host) == "saved"


def after_a_hidden_history(fault, last=75):
    """Two craft that are cut off have the calls up to `last`. The sensor goes on at `s.taker`."""
    s = Script(7)
    image, s.taker = s.copies()[s.origin], s.origin
    s.partition(s.hosts[:3])
    save(s, range(2, last + 1))
    s.partition(s.hosts[1:3])
    s.stop(s.origin)
    if fault == "lost":
        s.lose_disks(s.origin)
    elif fault == "image":
        s.put_back({s.origin: image}, as_images=True)
    else:
        s.taker = s.hosts[3]
        s.retire_all([s.origin], s.taker, stolen=fault == "stolen")
    return s


@pytest.mark.long
@pytest.mark.parametrize("fault", ["lost", "retired", "stolen"])
def test_any_number_of_repeats_leave_no_row_off_the_map(fault, monkeypatch):
    monkeypatch.setattr(cold, "MOST_PIECES", 8)
    s = after_a_hidden_history(fault)
    save(s, range(10, 130), s.taker)
    s.wait(70)
    s.start(*[s.origin] * (fault == "retired"))
    s.end(batches=129)
    s.wait(70)
    most = 2 * cold.MOST_PIECES + cold.BLOCK  # Loose ones, singles, and the parts of one block.
    assert fault == "retired" or len(pieces_in(s.taker.disk.records)) <= most


def test_after_a_rollback_that_leaves_no_trace_a_feed_s_first_guests_stay_single(monkeypatch):
    monkeypatch.setattr(cold, "MOST_PIECES", 64)
    s = after_a_hidden_history("image")
    save(s, range(10, 300))
    s.wait(5)
    s.end(batches=299)


def test_single_guests_of_any_number_of_feeds_stay_while_there_is_room():
    disk = cold.Cold({}, Effects(0.0, Random(0)), 432)
    guests_of = [[Call(joined(0, 1, 1), serial, n) for n in range(1, 41)] for serial in range(30)]
    for call in chain(*guests_of):
        disk.put(cold.guest_name(call), b"single")
        disk.put(cold.guest_name(call, 1), b"block")
    disk.trim(())
    kept = [sum(cold.guest_name(call) in disk for call in feed) for feed in guests_of]
    assert kept == [0] * 4 + [24] + [40] * 25


def test_nor_do_any_number_of_boots_while_a_lost_disk_s_keepers_are_off(monkeypatch):
    monkeypatch.setattr(cold, "MOST_PIECES", 4)
    s = after_a_hidden_history("lost", last=3)
    save(s, [3])
    s.fly(20, 1)
    s.end(batches=23)


def test_an_old_feed_is_refused_while_its_pieces_could_fill_the_disk(monkeypatch):
    monkeypatch.setattr(guests, "_MOST_UNSURE", 5)
    s = after_a_hidden_history("lost", last=3)
    s.wait(5)
    save(s, range(2, 7))
    assert s.send(s.feed, 7).outcome == calls.NO_ROOM
    assert s.put(s.feed, 6) == "saved"
    s.send(s.feed, 7, skips=True)
    s.fresh()
    s.end(batches=8)
    assert s.decide(s.feed, 8, within_s=70) == "saved"

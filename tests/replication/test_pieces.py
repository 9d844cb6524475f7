"""No cap on pieces takes a row off the map."""

from dataclasses import replace
from itertools import chain
from random import Random

import pytest
from replication.script import LINKS, Script, all_in_range
from replication.test_links import await_no_piece, with_short_window

from wakemap.lab.dst import toy
from wakemap.replication import Effects, Limits, joined
from wakemap.replication.saving import calls
from wakemap.replication.saving.keeper import Keeper
from wakemap.replication.state import cold
from wakemap.replication.state.links import Call


def save(s, numbers, host=None):
    for number in numbers:
        s.send(s.feed, number, host, skips=True)
        assert s.decide(s.feed, number, host) == "saved"


def after_a_hidden_history(fault, last=75, **options):
    """Two craft that are cut off have the calls up to `last`. The sensor goes on at `s.taker`."""
    s = Script(7, **options)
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
    await_no_piece(monkeypatch)
    s = after_a_hidden_history(fault, limits=Limits(pieces=8))
    save(s, range(10, 130), s.taker)
    s.wait(70)
    s.start(*[s.origin] * (fault == "retired"))
    s.end(batches=129)
    s.wait(70)
    most = 2 * s.limits.pieces + cold.BLOCK  # Loose ones, singles, and the parts of one block.
    assert fault == "retired" or len(s.taker.disk.cold("ogh")) <= most


def test_after_a_rollback_that_leaves_no_trace_every_guest_stays_single():
    s = after_a_hidden_history("image", limits=Limits(pieces=8))
    save(s, range(10, 300))
    s.wait(5)
    s.end(batches=299)


def test_a_sweep_outlasts_boots_so_it_ends_though_no_boot_hears_all_craft():
    s = Script(5, limits=Limits(pieces=8, unwritten_pieces=8, sweep_written_every_s=5))
    s.restart(s.origin)
    save(s, range(2, 60))
    assert len(s.origin.disk.cold("ogh")) > 24
    for off in s.hosts[3:] * 2:
        s.stop(s.origin, off)
        s.start(*(host for host in s.hosts if host is not off))
        s.wait(45)
    assert len(s.origin.disk.cold("ogh")) <= 24


def test_single_guests_of_any_number_of_feeds_stay_while_there_is_room():
    disk = cold.Cold({}, Effects(0.0, Random(0)), 432)
    guests_of = [[Call(joined(0, 1, 1), serial, n) for n in range(1, 41)] for serial in range(30)]
    for call in chain(*guests_of):
        disk.put(cold.guest_name(call), b"single")
        disk.put(cold.guest_name(call, 1), b"block")
    disk.clear(disk.serial)
    disk.trim(())
    kept = [sum(cold.guest_name(call) in disk for call in feed) for feed in guests_of]
    assert kept == [0] * 4 + [24] + [40] * 25


@pytest.mark.parametrize("unshelved_bytes", [0, 1 << 20])
@pytest.mark.parametrize("fault", ["lost", "image"])
def test_nor_do_many_boots_while_a_bad_disk_s_keepers_are_off(fault, unshelved_bytes):
    limits = Limits(pieces=2, unshelved_bytes=unshelved_bytes)
    s = after_a_hidden_history(fault, last=3, limits=limits)
    save(s, [3])
    s.fly(20, 1)
    s.wait(40)
    s.end(batches=23)


@pytest.mark.parametrize("fault", ["lost", "image"])
def test_an_old_feed_is_refused_while_its_pieces_could_fill_the_disk(fault):
    s = after_a_hidden_history(fault, last=3, limits=Limits(guests=5))
    s.wait(5)
    save(s, range(2, 34))
    assert s.send(s.feed, 34).outcome == calls.NO_ROOM
    assert s.put(s.feed, 33) == "saved"
    s.send(s.feed, 34, skips=True)
    s.fresh()
    s.end(batches=35)
    assert s.decide(s.feed, 35, within_s=70) == "saved"


def test_but_no_sensor_is_refused_before_it_has_been_told_to_take_a_new_feed():
    s = Script(5, limits=Limits(guests=5))
    other = s.fresh()
    s.stop(s.others[0])
    s.restart(s.origin)
    save(s, range(2, 262))
    assert s.put(other, 2) == "pending"
    assert s.decide(other, 2) == s.decide(other, 3) == "saved"


def test_a_roll_call_that_never_ends_stops_a_craft_s_saves_before_its_disk_is_full():
    s = after_a_hidden_history("lost", last=3, limits=Limits(repeats=4, staying=8))
    save(s, range(2, 6))
    assert s.send(s.feed, 6, skips=True).outcome.state == "refused"
    s.fly(3, 1)
    s.wait(10)
    outcome = s.send(feed := s.open(), 1).outcome
    assert outcome.state == "refused"
    assert "craft-001" in outcome.why
    s.end(batches=8)
    assert s.decide(feed, 1, within_s=70) == s.decide(s.feed, 6) == "saved"


def test_on_radios_a_save_carries_the_pieces_of_only_a_few_guests(monkeypatch):
    s, counts, take = Script(4, all_in_range), [], Keeper.take
    monkeypatch.setattr(Keeper, "take", lambda *args: (counts.append(len(args[2])), take(*args)))
    s.restart(s.origin)
    s.wait(5)
    for number in range(2, 34):
        s.send(s.feed, number)
    s.end(batches=33)
    assert max(counts) <= 8


@LINKS
def test_a_mend_is_saved_although_its_pages_exceed_the_longest_message(in_range, monkeypatch):
    """Here that is one of five pages."""
    s, on_save = (
        with_short_window(6, in_range, limits=Limits(pages_bytes=(100, 100))),
        Keeper.on_save,
    )
    monkeypatch.setattr(Keeper, "on_save", lambda *its: len(its[3].pieces) > 5 or on_save(*its))
    s.settle(finely=True)
    s.partition(s.hosts[:3])
    s.fly(2, 1)
    s.partition(s.hosts[1:3])
    s.lose_disks(s.origin)
    s.fly(18, 1)
    s.end(batches=21)
    s.lose_disks(s.origin)
    assert s.decide(s.feed, 1) == "saved"
    s.end(batches=21)


@pytest.mark.long
def test_on_radios_each_share_of_those_pages_follows_as_soon_as_the_last_is_taken():
    s = with_short_window(6, all_in_range, limits=Limits(link_weight=9, pages_bytes=(900, 900)))
    s.settle(finely=True)
    s.on_island(s.hosts[1:3])
    s.wait(25)
    s.partition(s.hosts[1:3])
    s.lose_disks(s.origin)
    for _ in range(260):
        s.fresh()
    s.end(batches=262)


def test_no_fresh_batch_waits_for_those_pages(monkeypatch):
    s, sent = with_short_window(6, limits=Limits(pages_bytes=(100, 100))), []
    s.settle(finely=True)
    s.on_island(s.hosts[1:3])
    s.partition(s.hosts[1:3])
    s.lose_disks(s.origin)
    s.fly(18, 1)
    s.mend()
    with monkeypatch.context() as slow:
        slow.setattr(Keeper, "on_ahead", lambda *its: sent.append(its))
        assert s.clock.run_until(lambda: sent, 30)
        s.fresh(3)
    s.end(batches=23)


def test_a_mend_of_many_pieces_adds_a_share_at_a_time_while_batches_flow():
    sizes = []
    codec = replace(toy.CODEC, add=lambda bodies: sizes.append(len(bodies)) or b"".join(bodies))
    s = Script(5, codec=codec, limits=Limits(bodies_at_once=8))
    s.partition(s.hosts[:3])
    feeds = [s.fresh() for _ in range(70)]
    s.partition(s.hosts[1:3])
    s.lose_disks(s.origin)
    for feed, number in (feeds[0], 1), *((feed, 2) for feed in feeds[:50]):
        assert s.decide(feed, number) == "saved"
    s.mend()
    feed = s.open()
    for number in range(1, 16):
        assert s.decide(feed, number) == "saved"
        s.wait(1)
    assert not s.origin.craft.face.readings[0].unmapped_rows
    assert sum(sizes) > 50 and max(sizes) < 25
    s.end(batches=136)

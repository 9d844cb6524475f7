"""Who keeps the pages that list a craft's boots, and what reads do while one is out of reach."""

import pytest
from replication.script import LINKS, all_in_range
from replication.test_links import forget, with_short_window

from wakemap.lab.dst.answers import pages_in
from wakemap.lab.dst.hosts import Host
from wakemap.replication import Limits, wire
from wakemap.replication.state.registers import RollCall, Wanted


def with_few_copies(size, wards=1, in_range=None, **limits):
    return with_short_window(size, in_range, limits=Limits(spare_pages=0, wards=wards, **limits))


def without_shelves(monkeypatch):
    """As on disks that are nearly full."""
    monkeypatch.setattr(Host, "_recall", lambda _, names, count, then: then({}))


def test_keepers_that_are_no_wards_keep_the_pages_of_an_island(monkeypatch):
    without_shelves(monkeypatch)
    s = with_few_copies(7)
    s.partition([s.origin, *(keepers := s.hosts[5:])])
    s.fly(12, 1)
    reader = s.read(keepers[0])
    s.partition(keepers)
    s.lose_disks(s.origin)
    s.fresh()
    s.end(batches=14)
    assert s.read(s.origin, reader)


def test_pages_outlive_any_number_of_disks_that_are_lost_in_turn(monkeypatch):
    """The craft that follow the origin by number are retired, and so are no wards."""
    without_shelves(monkeypatch)
    s = with_few_copies(7, wards=2)
    s.retire_all(s.hosts[1:3], stolen=True)
    s.fly(8, 1)
    for host in reversed(s.serving):
        s.lose_disks(host)
        s.wait(12)
    assert s.decide(s.feed, 1) == "saved"
    s.end(batches=9)


def test_a_history_whose_rounds_all_follow_another_s_needs_none_of_its_pages():
    s = with_short_window(6)
    s.partition([s.origin, *s.hosts[1:3]])
    s.fly(8, 1)
    s.wait(8)
    s.hosts[1].write_checkpoint()
    s.partition(s.hosts[1:3])
    forget(s, "p", s.hosts[1:3])
    s.lose_disks(s.origin, *s.hosts[3:])
    s.fly(6, 1)
    s.end(batches=15)


def asks_for_pages(message):
    return isinstance(message, wire.Notes) and isinstance(message.notes[0], Wanted)


def beside_a_newcomer(s, may_fetch=True):
    """One craft was laid up for many boots. It meets only one that got the newest head whole."""
    s.laid_up, s.newcomer = s.hosts[-2:]
    s.reader = s.read(s.laid_up)
    s.stop(s.laid_up, s.newcomer)
    s.fly(10, 1)
    s.lose_disks(s.newcomer)
    s.network.drops = lambda _, __, message: asks_for_pages(message) and not may_fetch
    s.wait(12)
    s.mend()
    s.partition([s.laid_up, s.newcomer])
    s.start(s.laid_up)
    s.wait(20)
    return s


@LINKS
def test_a_craft_that_passes_a_head_on_has_fetched_its_pages(in_range):
    s = beside_a_newcomer(with_short_window(6, in_range, limits=Limits(wards=1)))
    assert s.read(s.laid_up, s.reader)
    assert s.counted(s.laid_up) == 11


@LINKS
def test_two_craft_agree_although_one_has_missed_more_pages_than_memory_keeps(in_range):
    s = beside_a_newcomer(with_few_copies(6, in_range=in_range))
    assert s.counted(s.laid_up) == s.counted(s.newcomer) == 11
    s.end(batches=11)


@LINKS
def test_the_only_disk_with_a_late_head_explains_it_to_a_fleet_of_old_backups(in_range):
    s = with_few_copies(6, in_range=in_range)
    backups = s.copies()
    s.fly(10, 1)
    s.copies()
    s.wait(35)
    bystander = min(s.hosts, key=lambda host: len(pages_in(host.disk.records)))
    assert len(pages_in(bystander.disk.records)) < len(pages_in(s.origin.disk.records))
    s.put_back(backups, off=[bystander])
    s.fresh()
    s.start(bystander)
    s.end(batches=12)


def test_a_shelf_is_filled_also_through_restarts():
    s = with_few_copies(6, reply_bytes=1)
    s.fly(16, 1)
    s.lose_disks(newcomer := s.others[0])
    for _ in range(12):
        s.wait(5)
        s.restart(newcomer)
    held = {*newcomer.disk.shelf, *newcomer.craft.replica.cold.spare}
    assert len(held) == len(pages_in(s.origin.disk.records)) > 5


@LINKS
def test_without_them_reads_stand_also_through_a_restart_but_never_again_later(in_range):
    s = beside_a_newcomer(with_few_copies(6, in_range=in_range), may_fetch=False)
    s.laid_up.write_checkpoint()
    s.laid_up.checkpoint_every_s = 1000.0
    s.restart(s.laid_up)
    assert s.ready(s.laid_up, 15)
    assert s.read(s.laid_up, s.reader)
    assert s.counted(s.laid_up) == 1
    assert not s.read(s.laid_up, s.read(s.origin))
    s.end(batches=11)
    assert s.read(s.laid_up)
    s.wait(40)  # Until it has dropped the pages again.
    s.partition([s.laid_up, s.newcomer])
    s.restart(s.laid_up)
    s.wait(15)
    s.end(batches=11)


def test_a_craft_that_has_shown_a_head_whose_page_is_lost_refuses_reads_and_says_why():
    s = with_short_window(6)
    image, side = s.backup(s.origin), s.hosts[1:3]
    s.on_island(side)
    s.wait(8)
    assert s.read(side[0])
    s.partition(side)
    s.put_back({s.origin: image}, as_images=True)
    s.fly(6, 1)
    s.wait(20)
    forget(s, "p", s.hosts)
    s.mend()
    for _ in range(2):
        s.wait(30)
        assert not s.read(side[0])
        assert "a backup that has the earlier boots of" in side[0].craft.face.waiting_for()[0]
        s.restart(side[0])
    s.lose_disks(*side)
    assert s.ready(side[0], 30)
    s.end(batches=7)


@pytest.mark.parametrize("is_counted", [False, True])
def test_an_old_token_is_looked_up_and_never_taken_on_trust(is_counted):
    s = with_few_copies(7)
    s.stop(late := s.hosts[6])
    s.on_island(side := s.hosts[1:3])
    hidden, shared = s.read(s.origin), s.read(s.hosts[3])
    s.stop(*side)
    s.lose_disks(s.origin)
    s.mend()
    s.fly(36, 1)
    s.start(late)
    s.wait(40)
    reader = shared if is_counted else hidden
    assert late.craft.face.reflects(reader.token) is None
    assert [bool(s.read(late, reader)) for _ in range(3)][-1] == is_counted
    assert late.craft.face.reflects(reader.token) == is_counted


@pytest.mark.long
def test_on_radios_the_pages_of_a_fork_are_fetched_while_its_craft_seals_more():
    s = with_few_copies(6, in_range=all_in_range, link_weight=9)
    image, side = s.backup(s.origin), s.hosts[1:3]
    s.on_island(side)
    s.partition(side)
    s.put_back({s.origin: image}, as_images=True)
    s.fly(8, 1)
    s.mend()
    for _ in range(40):
        s.fresh()
        s.wait(0.3)
    assert s.counted(side[0]) > 10


def test_an_answer_to_a_roll_call_names_a_head_that_waits_for_a_page(monkeypatch):
    s = beside_a_newcomer(with_few_copies(6), may_fetch=False)
    craft = s.laid_up.craft
    (aside,) = craft.replica.aside[0]
    monkeypatch.setattr(craft._ledger, "held", {})  # As when it has only heard of that head.
    assert {*aside.tips} <= {*craft._roll.answer(0, RollCall(1)).tips}


def test_a_retired_craft_s_repeat_is_not_folded_again_while_reads_stand_at_its_head():
    s = with_few_copies(7)
    s.stop(third := s.hosts[4])
    beside_a_newcomer(s, may_fetch=False)
    s.partition([s.laid_up, s.newcomer, third])
    s.start(third)
    s.retire_all([s.origin], told=s.laid_up)
    s.wait(5)
    s.fresh(host=third)  # So the reply must wait for the disk.
    s.wait(0.5)
    assert s.decide(s.feed, 1, s.laid_up) == "saved"
    s.end(batches=12)


def test_a_lost_disk_that_has_said_saved_answers_no_read_without_that_batch():
    s = with_short_window(6)
    image, side = s.backup(s.origin), s.hosts[1:3]
    feed = s.on_island(side)
    s.partition(side)
    s.put_back({s.origin: image}, as_images=True)
    s.fly(6, 1)
    s.wait(20)
    s.partition([s.origin, *side])
    forget(s, "p", s.hosts[3:])
    s.lose_disks(s.origin)
    s.wait(3)
    assert s.decide(feed, 1) == "saved"
    s.mend()
    s.wait(30)
    assert not s.read(s.origin)


def test_no_old_page_is_fetched_for_a_shelf_that_takes_none():
    s, asked = with_few_copies(6), []
    s.fly(8, 1)
    s.lose_disks(newcomer := s.others[0])
    newcomer.craft.io.shelf_takes_pages = lambda: False
    s.network.drops = lambda _, __, message: asked.append(asks_for_pages(message))
    s.wait(10)
    assert not any(asked)

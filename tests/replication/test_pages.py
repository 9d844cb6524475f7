"""A head is taken only with its pages, and a disk that has lost some fetches them again."""

from dataclasses import replace

import pytest
from replication.script import LINKS, Script, all_in_range, forget, told, with_short_window

from wakemap.lab.dst import toy
from wakemap.lab.dst.footprint import footprint_bytes
from wakemap.replication import Limits, wire
from wakemap.replication.state.registers import Wanted

SHELVED = Limits(unshelved_bytes=0)
"""Every page and piece leaves the ledger at once."""


def with_shelves(size, in_range=None, **limits):
    return with_short_window(size, in_range, limits=replace(SHELVED, **limits))


def asks_for_pages(message):
    return isinstance(message, wire.Notes) and isinstance(message.notes[0], Wanted)


def beside_a_newcomer(s, may_fetch=True):
    """One craft was laid up for many boots. It meets only one that was sent the newest head."""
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
def test_whoever_passes_a_head_on_has_its_pages(in_range):
    s = beside_a_newcomer(with_shelves(6, in_range))
    assert s.read(s.laid_up, s.reader)
    assert s.counted(s.laid_up) == s.counted(s.newcomer) == 11
    s.end(batches=11)


def test_two_craft_agree_although_a_cut_has_parted_a_head_from_its_pages():
    s = beside_a_newcomer(with_shelves(6), may_fetch=False)
    assert s.read(s.laid_up, s.reader)
    assert s.counted(s.laid_up) == s.counted(s.newcomer) == 1
    s.end(batches=11)


def test_no_disk_is_left_with_a_head_whose_pages_had_not_come():
    s = with_shelves(6)
    backups, late = s.copies(), s.hosts[-1]
    s.stop(late)
    s.fly(10, 1)
    s.network.drops = lambda _, __, message: asks_for_pages(message)
    s.start(late)
    s.wait(20)
    late.write_checkpoint()
    s.stop(late)
    s.mend()
    s.put_back(backups, off=[late])
    s.start(late)
    assert s.decide(s.feed, 2) == "saved"
    s.end(batches=2)


def test_a_keeper_acknowledges_no_save_before_it_has_the_pages():
    s = with_shelves(5)
    s.stop(*(late := s.hosts[3:]))
    s.fly(10, 1)
    s.network.drops = lambda _, __, message: asks_for_pages(message)
    s.partition([s.origin, *late])
    s.start(*late)
    feed = s.open()
    assert {s.put(feed, 1) for _ in range(4)} <= {"pending", "refused"}
    s.network.drops = None
    assert s.decide(feed, 1) == "saved"
    s.stop(*s.hosts[:3])
    s.lose_disks(*s.hosts[:3])
    s.mend()
    assert s.decide(s.feed, 1) == "saved"
    s.end(batches=12)


def test_a_checkpoint_has_the_pages_that_a_stuck_ledger_has_not_taken():
    s = with_shelves(6)
    backups, late = s.copies(), s.hosts[-1]
    late.fsync_s = 1000.0
    s.fly(10, 1)
    late.write_checkpoint()
    late.disk_full = True
    s.stop(late)
    late.fsync_s, late.disk_full = 0.002, False
    s.put_back(backups, off=[late])
    s.start(late)
    assert s.decide(s.feed, 1) == s.decide(s.feed, 2) == "saved"
    s.end(batches=12)


@LINKS
def test_the_only_disk_with_a_late_head_explains_it_to_a_fleet_of_old_backups(in_range):
    s = with_shelves(6, in_range)
    backups, bystander = s.copies(), s.others[-1]
    s.fly(10, 1)
    s.copies()
    s.put_back(backups, off=[bystander])
    s.fresh()
    s.start(bystander)
    s.end(batches=12)


@LINKS
def test_a_retired_craft_hands_over_the_pages_of_a_head_that_it_has_only_heard_of(in_range):
    s = with_shelves(6, in_range)
    backups, bystander = s.copies(), s.others[-1]
    s.stop(bystander)
    s.fly(10, 1)
    s.start(bystander)
    s.copies()
    s.put_back(backups, off=[bystander])
    s.retire_all([bystander])
    s.start(bystander)
    s.end(batches=11)
    assert s.decide(s.feed, 1) == s.decide(s.feed, 2) == "saved"
    assert bystander.disk.cold("p").keys() <= s.origin.disk.cold("p").keys()


def test_the_keepers_of_an_island_have_its_pages():
    s = with_shelves(7)
    s.partition([s.origin, *(keepers := s.hosts[5:])])
    s.fly(12, 1)
    reader = s.read(keepers[0])
    s.partition(keepers)
    s.lose_disks(s.origin)
    s.fresh()
    s.end(batches=14)
    assert s.read(s.origin, reader)


def test_pages_outlive_any_number_of_disks_that_are_lost_in_turn():
    s = with_shelves(5)
    s.fly(8, 1)
    for host in reversed(s.hosts):
        s.lose_disks(host)
        s.wait(12)
    assert s.decide(s.feed, 1) == "saved"
    s.end(batches=9)


@pytest.mark.parametrize("is_counted", [False, True])
def test_an_old_token_is_looked_up_and_never_taken_on_trust(is_counted):
    s = with_shelves(7)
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
    assert bool(s.read(late, reader)) == is_counted == late.craft.face.reflects(reader.token)


@pytest.mark.long
def test_on_radios_the_pages_of_a_fork_are_fetched_while_its_craft_seals_more():
    s = with_shelves(6, all_in_range, link_weight=9)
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


# An empty disk in an old fleet.


def aged(size, in_range, feeds, **limits):
    """Each craft's feeds stand for its boots, and fill a page with every second one."""
    s = with_shelves(size, in_range, link_weight=9, **limits)
    for _ in range(feeds):
        for sensor in s.sensors:
            sensor.leave_feeds()
        s.save(*s.hosts, within_s=15)
    s.settle()
    return s


@pytest.mark.long
@LINKS
def test_an_empty_disk_saves_long_before_it_has_the_pages_and_then_answers(in_range):
    """A reply has one page, and one in ten arrives, so these pages stand for those of years."""
    s = aged(5, in_range, feeds=40, reply_bytes=4 if in_range else 1)
    s.network.drops = lambda _, __, message: (
        asks_for_pages(message) and s.clock.random.random() < 0.9
    )
    pages, total = len(s.origin.disk.cold("p")), s.counted(s.origin)
    s.lose_disks(s.origin)
    s.save(s.origin, within_s=8)
    assert len(s.origin.disk.cold("p")) < pages / 2
    assert not s.origin.craft.ready
    s.save(*s.hosts, within_s=8)
    s.mend()
    assert s.ready(s.origin, 120)
    s.end(batches=total + 6)


def test_a_new_craft_says_that_it_awaits_pages_and_is_not_sent_the_heads_again():
    s, wholes = aged(4, None, feeds=12, reply_bytes=1), []
    turns = iter(range(10**6))

    def drops(_, target, message):
        if isinstance(message, wire.News) and target == new.address:
            wholes.extend(whole for whole in message.wholes if whole.key >> 17)
        return asks_for_pages(message) and next(turns) % 4 > 0

    new, s.network.drops = s.add(), drops
    s.wait(4)
    assert "the earlier boots of" in new.craft.face.waiting_for()[0]
    wholes.clear()
    s.wait(5)
    assert not (wholes or new.craft.ready)
    s.end(batches=49)


def test_an_empty_disk_that_is_given_another_craft_s_shelf_fetches_no_page():
    s, asked = with_shelves(5), []
    s.fly(10, 1)
    s.settle(finely=True)
    s.wipe(host := s.others[0])
    host.disk.shelf = s.origin.disk.shelf
    s.network.drops = lambda _, __, message: asked.append(asks_for_pages(message))
    s.start(host)
    assert s.ready(host, 10) and s.counted(host) == 11
    assert not any(asked)


def test_fetching_goes_on_through_restarts():
    s = with_shelves(5, reply_bytes=1)
    s.fly(16, 1)
    s.network.drops = lambda _, __, message: (
        asks_for_pages(message) and s.clock.random.random() < 0.7
    )
    s.lose_disks(newcomer := s.others[0])
    for _ in range(12):
        s.wait(2)
        s.restart(newcomer)
    assert newcomer.disk.cold("p") == s.origin.disk.cold("p") != {}


@pytest.mark.long
def test_memory_holds_no_page_and_only_the_names_of_pieces():
    """A craft is off, so every piece is awaited."""
    s = Script(5, codec=replace(toy.CODEC, window=27), limits=SHELVED)
    s.stop(s.hosts[-1])
    sizes = []
    for _ in range(2):
        s.fly(30, 1)
        s.wait(40)
        s.restart(host := s.hosts[1])
        s.wait(5)
        assert not any(key.startswith("cold/") for key in host.disk.records)
        sizes.append((footprint_bytes(host.craft), len(host.disk.cold("oh"))))
    (early, few), (late, many) = sizes
    assert many >= few + 30
    assert late - early < 300 * (many - few)


# Disks that have heads without their pages: after a lost shelf, or from an earlier release.


@LINKS
def test_a_lost_shelf_is_filled_again_while_its_craft_answers_and_saves(in_range):
    s = with_shelves(5, in_range)
    s.fly(10, 1)
    s.copies()
    pages, reader = s.origin.disk.cold("p"), s.read(s.origin)
    s.network.drops = lambda _, __, message: asks_for_pages(message)
    s.stop(s.origin)
    s.origin.disk.shelf = {}
    s.start(s.origin)
    assert s.ready(s.origin, 8) and s.read(s.origin, reader)
    s.fresh()
    s.mend()
    assert s.decide(s.feed, 1, within_s=30) == "saved"
    s.end(batches=12)
    assert pages.keys() <= s.origin.disk.cold("p").keys()


def test_a_shelf_that_is_lost_under_a_running_craft_is_filled_again():
    s = with_shelves(5)
    s.fly(8, 1)
    host = s.others[0]
    lost, host.disk.shelf = host.disk.cold("p"), {}
    s.fly(2, 1)
    s.end(batches=11)
    assert lost and lost.keys() <= host.disk.cold("p").keys()


@LINKS
def test_pages_that_only_one_distant_craft_has_kept_come_to_all(in_range):
    """As after an upgrade from a release in which few craft kept a craft's old pages."""
    s = with_shelves(6, in_range)
    s.fly(10, 1)
    s.copies()
    forget(s, "p", s.hosts[:-1])
    s.cut((a, b) for a in s.hosts for b in s.hosts if abs(a.me - b.me) > 2)
    s.save(*s.hosts, within_s=20)
    assert s.decide(s.feed, 1, within_s=30) == "saved"
    s.end(batches=17)
    assert all(s.hosts[-1].disk.cold("p").keys() <= host.disk.cold("p").keys() for host in s.hosts)


def test_a_call_that_only_a_page_out_of_reach_can_tell_waits_and_is_not_counted_again():
    s = with_shelves(6)
    s.fly(6, 1)
    s.copies()
    s.partition(island := s.hosts[:3])
    forget(s, "p", island)
    s.fresh()
    s.wait(60)
    assert "go on with a new feed" in s.send(s.feed, 1).outcome.why
    s.mend()
    assert s.decide(s.feed, 1) == s.decide(s.feed, 2) == "saved"
    s.end(batches=9)


def test_a_history_whose_rounds_all_follow_another_s_needs_none_of_its_pages():
    s = with_shelves(6)
    s.partition([s.origin, *s.hosts[1:3]])
    s.fly(8, 1)
    s.wait(8)
    s.hosts[1].write_checkpoint()
    s.partition(s.hosts[1:3])
    forget(s, "p", s.hosts[1:3])
    s.lose_disks(s.origin, *s.hosts[3:])
    s.fly(6, 1)
    s.end(batches=15)


def without_any_page(size=4):
    s = with_shelves(size)
    s.fly(6, 1)
    s.copies()
    forget(s, "p", s.hosts)
    return s


def test_a_fleet_that_has_lost_every_page_counts_all_and_goes_on():
    s = without_any_page()
    s.save(*s.hosts, within_s=10)
    s.end(batches=11)
    s.fly(4, 1)
    s.lose_disks(s.hosts[1])
    s.add()
    s.end(batches=15)
    assert not any(host.craft.face.left_out for host in s.hosts)


@LINKS
def test_a_head_that_only_one_disk_has_reaches_the_others_without_its_lost_pages(in_range):
    s = with_shelves(4, in_range)
    s.fly(6, 1)
    s.wait(20)
    s.stop(*s.hosts[1:])
    forget(s, "p", [s.origin])
    s.lose_disks(*s.hosts[1:])
    s.wait(30)
    assert [s.counted(host) for host in s.hosts] == [7] * 4
    s.end(batches=7)


def test_that_stays_known_through_boots_while_craft_are_off():
    s = without_any_page(5)
    s.wait(20)
    s.stop(*s.hosts)
    s.start(*s.hosts[:3])
    s.fly(3, 1)
    assert [len(host.craft.face.readings[0].heads) for host in s.hosts[:3]] == [1] * 3
    s.end(batches=10)


def test_a_call_that_only_a_lost_page_could_tell_is_unknown_and_never_counted():
    """A fresh call on that feed and a repeat look the same."""
    s = without_any_page()
    s.wait(20)
    assert told(s, s.feed, 1) == told(s, s.feed, 2) == "unknown"
    s.fresh()
    s.end(batches=8)


def beyond_comparing(size):
    """One batch lies in a history that parted from the main one before its lost pages."""
    s = with_shelves(size)
    s.fly(1, 1)
    image, s.side = s.backup(s.origin), s.hosts[1:3]
    s.on_island(s.side)
    s.wait(8)
    s.partition(s.side)
    s.put_back({s.origin: image}, as_images=True)
    s.fly(6, 1)
    s.wait(20)
    s.old = {host: s.backup(host) for host in s.hosts}
    s.stop(*s.side)
    forget(s, "p", [host for host in s.hosts if host not in s.side])
    s.mend()
    return s


def test_every_craft_says_that_it_leaves_out_a_history_which_a_lost_page_hides():
    s = beyond_comparing(6)
    s.start(*s.side)
    s.wait(60)
    rest = [host for host in s.hosts if host not in s.side]
    assert all(s.read(host) for host in rest)
    assert {(s.counted(host), *host.craft.face.left_out) for host in rest} == {(8, 0)}
    for _ in range(2):  # Their reads would go backwards.
        assert not s.read(s.side[0])
        assert "a backup that has the earlier boots of" in s.side[0].craft.face.waiting_for()[0]
        for host in s.hosts:
            host.write_checkpoint()
            s.restart(host)
        s.wait(10)
    s.lose_disks(s.side[0])
    assert s.ready(s.side[0], 30) and all(s.read(host) for host in rest)
    s.fresh()
    s.put_back({s.hosts[5]: s.old[s.hosts[5]]}, as_images=True)
    s.end(batches=10)
    assert not any(host.craft.face.left_out for host in s.hosts)

"""When a craft that has booted may answer reads."""

from itertools import product

import pytest
from msgspec import msgpack
from replication.script import GOSSIP, Script

from wakemap.lab.dst.fleet import Fleet
from wakemap.replication import wire
from wakemap.replication.state.registers import Answer, Dismissal


def saved_on_an_island(s):
    """The origin saves a batch with two craft, on a new stream. Then it alone returns."""
    island = s.others[:2]
    s.partition([s.origin, *island])
    s.wait(4)
    feed = s.open(s.origin)
    assert s.put(feed, 1) == "saved"
    s.origin.crash()
    s.partition(island)
    return feed


def stalled_in_a_partition(s):
    s.partition([s.origin, *s.others[:2]])
    assert s.put(s.feed, 2) == "pending"
    assert s.put(s.open(s.origin), 1) == "saved"
    s.wait(1)


def test_a_restarted_craft_saves_and_answers_within_3_s():
    s = Script(6)
    s.restart(s.origin)
    began = s.clock.now
    s.save(s.origin)
    assert s.ready(s.origin)
    assert s.clock.now - began < 3


@pytest.mark.parametrize("fsync_s", [0.002, 0.3])
def test_a_batch_is_called_saved_only_once_a_boot_would_count_it(fsync_s):
    s = Script()
    s.lose([GOSSIP])
    s.origin.fsync_s = fsync_s
    assert s.put(s.feed, 2) == "saved"
    s.origin.disk_full = True  # Or the crash might let a commit land.
    s.restart(s.origin)
    s.origin.disk_full = False
    s.lose([wire.Keep])
    assert s.ready(s.origin)
    assert s.counted(s.origin) == 2
    s.end(batches=2)


def test_reads_await_a_tail_that_an_older_release_may_have_called_saved():
    s = Script()
    s.lose([GOSSIP])
    assert s.put(s.feed, 2) == "saved"
    s.origin.crash()
    records = {k: v for k, v in s.origin.disk.records.items() if not k.startswith("floor/")}
    s.origin.disk.records = records | {f"floor/{s.feed.stream}": msgpack.encode(None)}
    s.boot(s.origin)
    s.lose([(wire.Keep, Dismissal)])
    assert not s.ready(s.origin)
    assert "the keepers of stream" in s.origin.craft.face.waiting_for()[0]
    s.end(batches=2)


def test_a_restart_in_a_partition_does_not_await_a_tail_that_was_only_ever_pending():
    s = Script(6)
    stalled_in_a_partition(s)
    s.restart(s.origin)
    assert s.ready(s.origin)
    assert s.counted(s.origin) == 2
    s.end(batches=3)


@pytest.mark.parametrize("restarted", [False, True])
def test_a_stalled_tail_is_counted_after_a_restart_once_it_is_called_saved(restarted):
    s = Script(6)
    stalled_in_a_partition(s)
    if restarted:
        s.restart(s.origin)
        assert s.ready(s.origin)
    s.lose([GOSSIP])
    s.partition()
    assert s.decide(s.feed, 2) == "saved"
    s.restart(s.origin)
    s.partition([s.origin, *s.others[:2]])
    s.network.drops = None
    assert s.ready(s.origin)
    assert s.counted(s.origin) == 3
    s.end(batches=3)


def test_an_old_disk_learns_from_its_keepers_what_nobody_has_published():
    s = Script()
    backup = s.backup(s.origin)
    s.lose([GOSSIP])
    assert s.put(s.feed, 2) == "saved"
    s.restore(s.origin, backup)
    s.lose([wire.Keep])
    s.boot(s.origin)
    assert not s.ready(s.origin)
    s.end(batches=2)


def test_after_a_power_cut_an_old_disk_awaits_keepers_that_are_slow_to_boot():
    s = Script(8)
    backup = s.backup(s.origin)
    assert s.put(s.feed, 2) == "saved"
    for host in s.hosts:
        host.crash()
    s.restore(s.origin, backup)
    for host in (s.origin, *s.others):
        s.boot(host)
    assert not s.ready(s.origin, within_s=6)
    for host in s.keepers:
        s.boot(host)
    s.end(batches=2)
    assert not s.checker.excused_reads


def test_a_lost_disk_awaits_every_craft_until_they_are_retired():
    s = Script(6)
    saved_on_an_island(s)
    s.wipe(s.origin)
    s.boot(s.origin)
    assert not s.ready(s.origin, within_s=5)
    assert s.origin.craft.face.waiting_for() == [f"craft-{host.me:03d}" for host in s.others]
    s.save(s.origin)
    s.destroy(s.others[0])
    s.retire(s.others[0].me, told=s.origin)
    s.end(batches=3)


def test_a_lost_disk_awaits_every_craft_although_none_in_reach_has_heard_of_it():
    fleet = Fleet(6)
    fleet.partition(fleet.hosts[:3])
    origin = fleet.hosts[2]
    fleet.save(origin, within_s=8)
    fleet.wipe(origin)
    fleet.partition(fleet.hosts[:2])
    fleet.boot(origin)
    fleet.clock.run(5)
    assert not origin.craft.ready
    fleet.mend()
    fleet.settle()


def test_answers_to_an_earlier_roll_call_do_not_count():
    s = Script(6)
    s.wipe(s.origin)
    s.boot(s.origin)
    s.settle()
    saved_on_an_island(s)
    s.wipe(s.origin)
    s.boot(s.origin)
    assert not s.ready(s.origin, within_s=5)
    s.end(batches=2)


@pytest.mark.parametrize("sign", ["token", "feed", "card", "summary"])
def test_a_disk_that_is_shown_to_be_old_awaits_every_craft_even_after_a_restart(sign):
    s = Script(6)
    backup = s.backup(s.origin)
    if sign == "card":
        for _ in range(3):
            s.restart(s.origin)
            assert s.ready(s.origin)
    if sign == "summary":
        assert s.put(s.feed, 2) == "saved"
        s.lose([Answer])
    feed = saved_on_an_island(s)
    s.restore(s.origin, backup)
    s.boot(s.origin)
    if sign == "token":
        s.origin.step(lambda craft: craft.lacks({feed.stream: 1}))
    if sign == "feed":
        s.send(feed, 2)
    s.wait(2)
    s.network.drops = None
    assert not s.ready(s.origin)
    s.restart(s.origin)
    assert not s.ready(s.origin)
    s.end(batches=3 if sign == "summary" else 2)


@pytest.mark.parametrize("claimed", [False, True])
def test_a_skipped_number_on_an_ended_feed_is_absent_and_no_sign_of_an_old_disk(claimed):
    s = Script(5)
    s.others[0].crash()
    s.restart(s.origin)
    assert s.ready(s.origin)
    if claimed:
        s.open(s.origin)
    assert s.decide(s.feed, 9) == "absent"
    assert s.ready(s.origin)


def test_a_sensor_that_is_rightly_ahead_of_the_disk_holds_up_reads():
    s = Script(8)
    backup = s.backup(s.origin)
    s.partition([s.origin, *s.keepers])
    assert s.put(s.feed, 2) == "saved"
    s.restore(s.origin, backup)
    s.partition(s.keepers)
    s.boot(s.origin)
    s.send(s.feed, 3)
    assert not s.ready(s.origin, within_s=10)
    s.partition([s.others[0]])
    s.wait(20)
    assert s.origin.craft.face.waiting_for() == [f"craft-{s.others[0].me:03d}"]
    s.end(batches=2)


@pytest.mark.parametrize("size", [9, 48])
def test_an_old_disk_asks_craft_in_reach_that_gossip_does_not_lead_to(size):
    s = Script(size)
    backup = s.backup(s.origin)
    saved_on_an_island(s)
    s.restore(s.origin, backup)
    island, rest = s.others[:2], [*s.keepers, *s.others[2:]]
    s.cut([*product(island, rest), *product(rest, island)])
    s.lose([GOSSIP, island])
    s.wait(3)
    s.boot(s.origin)
    assert not s.ready(s.origin, within_s=8)
    s.end(batches=2)
    assert not s.checker.excused_reads


def test_a_keeper_with_a_full_disk_holds_up_no_reads():
    s = Script(9)
    full, off, _ = s.keepers
    full.disk_full = True
    assert s.put(s.feed, 2) == "saved"
    s.wait(2)
    off.crash()
    s.restart(s.origin)
    assert s.ready(s.origin)
    full.disk_full = False
    s.boot(off)
    s.end(batches=2)


def test_the_unsolvable_case_loses_nothing():
    s = Script(6)
    backup = s.backup(s.origin)
    saved_on_an_island(s)
    s.restore(s.origin, backup)
    s.boot(s.origin)
    assert s.ready(s.origin)
    assert s.checker.excused_reads
    s.end(batches=2)


@pytest.mark.xfail(reason="an image is the disk as it was, bit for bit", strict=True)
def test_a_craft_that_boots_from_an_image_answers_no_read_without_its_own_batches():
    s = Script(6)
    backup = s.backup(s.origin)
    saved_on_an_island(s)
    s.restore(s.origin, backup)
    s.boot(s.origin)
    s.ready(s.origin)
    assert not s.checker.excused_reads


def test_an_old_disk_calls_a_batch_saved_only_once_it_holds_it():
    s = Script()
    backup = s.backup(s.origin)
    assert s.put(s.feed, 2) == "saved"
    s.settle()
    s.restore(s.origin, backup)
    s.origin.disk_full = True
    s.boot(s.origin)
    s.wait(1)
    assert s.put(s.feed, 2) == "pending"
    s.origin.disk_full = False
    assert s.decide(s.feed, 2) == "saved"
    s.end(batches=2)

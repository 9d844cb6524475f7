"""When a craft that has booted may answer reads."""

from itertools import product

import pytest
from replication.script import LINKS, Script
from replication.test_tails import interrupted

from wakemap.lab.dst.fleet import Fleet
from wakemap.replication import wire


def saved_on_an_island(s):
    """The origin saves a batch with two craft. Then it alone returns, stopped."""
    feed = s.on_island(s.others[:2])
    assert s.ready(s.origin, within_s=10)
    s.reader = s.read(s.origin)
    s.origin.crash()
    s.partition(s.others[:2])
    return feed


def test_a_restarted_craft_saves_and_answers_within_3_s_with_all_its_keepers_off():
    s = Script(16)
    s.stop(s.origin, *s.keepers)
    s.boot(s.origin)
    began = s.clock.now
    s.save(s.origin)
    assert s.ready(s.origin)
    assert s.clock.now - began < 3


@pytest.mark.parametrize("fsync_s", [0.002, 0.3])
def test_a_batch_is_called_saved_only_once_a_boot_would_count_it(fsync_s):
    s = Script(5)
    s.origin.fsync_s = fsync_s
    s.partition([s.origin, *s.keepers])
    assert s.put(s.feed, 2) == "saved"
    s.origin.disk_full = True  # Or the crash might let a commit land.
    s.stop(s.origin, *s.keepers)
    s.origin.disk_full = False
    s.mend()
    s.boot(s.origin)
    assert s.ready(s.origin, within_s=10)
    assert s.counted(s.origin) == 2


def test_a_restart_does_not_await_a_batch_that_was_only_ever_pending():
    s = Script(6)
    s.partition([s.origin, s.others[0]])
    assert s.put(s.feed, 2) == "pending"
    s.restart(s.origin)
    assert s.ready(s.origin)
    assert s.counted(s.origin) == 1
    s.end(batches=2)


@pytest.mark.parametrize("restarted", [False, True])
def test_a_stalled_batch_is_counted_after_a_restart_once_it_is_called_saved(restarted):
    s = Script(6)
    s.partition([s.origin])
    assert s.put(s.feed, 2) == "pending"
    if restarted:
        s.restart(s.origin)
    s.partition([s.origin, *s.keepers])
    assert s.decide(s.feed, 2) == "saved"
    s.restart(s.origin)
    s.partition([s.origin, *s.others])
    assert s.ready(s.origin)
    assert s.counted(s.origin) == 2


def test_an_image_learns_from_its_keepers_what_they_have_not_published():
    s = interrupted("saved")
    s.start(*s.keepers)
    s.wait(2)
    s.put_back({s.origin: s.image}, as_images=True)
    s.end(batches=2)
    assert not s.checker.excused_reads


@LINKS
def test_after_a_power_cut_an_image_awaits_keepers_that_are_slow_to_boot(in_range):
    s = Script(8, in_range)
    image = s.backup(s.origin)
    assert s.put(s.feed, 2) == "saved"
    s.stop(*s.hosts)
    s.restore(s.origin, image)
    s.start(s.origin, *s.others)
    assert not s.ready(s.origin, within_s=6)
    s.start(*s.keepers)
    s.end(batches=2)
    assert not s.checker.excused_reads


def test_after_a_power_cut_keepers_that_stay_off_cost_only_seconds():
    s = Script(8)
    s.stop(*s.hosts)
    s.start(s.origin, *s.others)
    assert s.ready(s.origin, within_s=10)


def test_after_a_power_cut_an_image_fools_no_token_while_its_keepers_are_slow_to_boot():
    s = Script(8)
    image = s.backup(s.origin)
    s.on_island(s.keepers)
    reader = s.read(s.origin)
    s.stop(*s.hosts)
    s.mend()
    s.restore(s.origin, image)
    s.start(s.origin, *s.others)
    s.wait(3)
    assert not s.read(s.origin, reader)
    assert not s.ready(s.origin, within_s=6)
    s.start(*s.keepers)
    s.end(batches=2)
    assert s.read(s.origin, reader)


@LINKS
@pytest.mark.parametrize("disk", ["empty", "copy"])
def test_a_new_disk_saves_at_once_and_names_the_craft_that_its_reads_await(in_range, disk):
    s = Script(6, in_range)
    copy = s.backup(s.origin)
    feed = saved_on_an_island(s)
    s.lose_disks(s.origin) if disk == "empty" else s.put_back({s.origin: copy})
    s.save(s.origin, within_s=5)
    assert s.decide(feed, 1) == s.decide(s.feed, 2) == "saved"
    assert not s.ready(s.origin, within_s=15)
    assert s.awaited(s.origin) == sorted(s.others, key=s.hosts.index)
    s.write_off(s.others[0], told=s.origin)
    s.end(batches=4)
    assert not s.checker.excused_reads


@pytest.mark.parametrize("end", ["it is up once", "it is retired"])
def test_after_a_lost_disk_reads_await_the_last_craft(end):
    s = Script(6)
    (last := s.others[0]).crash()
    s.lose_disks(s.origin)
    assert not s.ready(s.origin, within_s=40)
    assert s.origin.craft.face.waiting_for() == [s.roster.name(last.me)]
    if end == "it is retired":
        s.retire(last.me, told=s.keepers[0])
        assert not s.ready(s.origin, within_s=20)
        assert s.origin.craft.face.waiting_for() == [s.roster.name(last.me)]
        s.retire(last.me, told=s.keepers[0], stolen=True)
    else:
        s.stop(s.origin, s.keepers[0])
        s.boot(last)
        s.wait(5)
        last.crash()
        s.boot(s.origin)
    assert s.ready(s.origin, within_s=5)
    s.end(batches=1)


def test_a_lost_disk_names_no_running_craft_while_it_awaits_one_that_is_off():
    s = Script(9)
    (off := s.others[0]).crash()
    s.lose_disks(s.origin, *s.keepers)
    s.wait(15)
    assert [s.awaited(host) for host in (s.origin, *s.keepers)] == [[off]] * 4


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


def test_what_craft_told_an_earlier_lost_disk_does_not_count():
    s = Script(6)
    s.lose_disks(s.origin)
    s.settle()
    saved_on_an_island(s)
    s.lose_disks(s.origin)
    assert not s.ready(s.origin, within_s=5)
    s.end(batches=2)


def test_a_lost_disk_awaits_a_batch_that_a_craft_told_of_before_it_went_off():
    s = Script(6)
    saved_on_an_island(s)
    s.lose_disks(s.origin)
    s.wait(3)
    for _ in range(12):  # Each time the island is heard for a moment longer.
        s.mend()
        s.wait(s.clock.random.uniform(0, 0.3))
        s.partition(s.others)
        s.wait(1)
    s.end(batches=2)


@pytest.mark.parametrize("sign", ["token", "boots", "batch", "feed"])
def test_an_image_that_is_shown_to_be_old_awaits_every_craft_even_after_a_restart(sign):
    s = Script(6)
    image = s.backup(s.origin)
    if sign == "boots":
        s.fly(batches=0)
    if sign == "batch":
        assert s.put(s.feed, 2) == "saved"
        s.settle()
    if sign == "feed":
        s.partition([s.origin, *s.others[:2]])
        s.restart(s.origin)
    feed = saved_on_an_island(s)
    s.put_back({s.origin: image}, as_images=True)
    if sign == "feed":
        s.send(feed, 1)
    if sign == "token":
        assert not s.read(s.origin, s.reader)
    s.wait(2)
    assert not s.ready(s.origin)
    s.restart(s.origin)
    assert not s.ready(s.origin)
    s.end(batches=3 if sign == "batch" else 2)


def test_a_sensor_that_is_rightly_ahead_of_an_image_holds_up_reads():
    s = Script(8)
    image = s.backup(s.origin)
    s.partition([s.origin, *s.keepers])
    assert s.put(s.feed, 2) == "saved"
    s.partition(s.keepers)
    s.put_back({s.origin: image}, as_images=True)
    s.send(s.feed, 3)
    assert not s.ready(s.origin, within_s=10)
    assert {*s.awaited(s.origin)} == {*s.keepers}
    s.partition([s.others[0]])
    s.wait(20)
    assert s.awaited(s.origin) == [s.others[0]]
    assert s.decide(s.feed, 3) == "saved"
    s.end(batches=3)
    assert not s.checker.excused_reads


@pytest.mark.parametrize(("numbers", "off"), [([9], 1), ([4, 3, 2], 3)])
def test_a_number_left_out_or_calls_in_flight_make_no_image_of_an_intact_disk(numbers, off):
    s = Script(8)
    s.stop(*s.keepers[:off])
    s.restart(s.origin)
    assert s.ready(s.origin)
    for number in numbers:
        s.send(s.feed, number)
    assert s.ready(s.origin)


def test_a_sensor_that_is_ahead_of_an_image_goes_on_and_its_token_holds_up_reads():
    s = Script(8)
    image = s.backup(s.origin)
    s.partition([s.origin, *s.keepers])
    assert s.put(s.feed, 2) == "saved"
    reader = s.read(s.origin)
    s.partition([*s.keepers, s.others[0]])
    s.put_back({s.origin: image}, as_images=True)
    assert s.decide(s.feed, 3) == "saved"
    assert not s.read(s.origin, reader)
    s.partition([s.others[0]])
    s.wait(20)
    assert s.awaited(s.origin) == [s.others[0]]
    s.end(batches=3)


@pytest.mark.parametrize("size", [9, pytest.param(48, marks=pytest.mark.long)])
def test_an_image_asks_craft_in_reach_that_gossip_does_not_lead_to(size):
    s = Script(size)
    image = s.backup(s.origin)
    saved_on_an_island(s)
    island, rest = s.others[:2], [*s.keepers, *s.others[2:]]
    s.cut([*product(island, rest), *product(rest, island)])
    s.wait(3)
    s.put_back({s.origin: image}, as_images=True)
    assert s.ready(s.origin, within_s=15)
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


def rolled_back_behind_an_island(as_image):
    s = Script(6)
    copy = s.backup(s.origin)
    saved_on_an_island(s)
    s.put_back({s.origin: copy}, as_images=as_image)
    return s


def test_the_one_exception_loses_nothing_and_fools_no_token():
    """An image is the disk as it was, bit for bit."""
    s = rolled_back_behind_an_island(as_image=True)
    assert s.ready(s.origin)
    assert s.checker.excused_reads
    s.fly()
    assert not s.read(s.origin, s.reader)
    s.end(batches=8)
    assert s.read(s.origin, s.reader)


def test_the_same_copy_marked_as_restored_answers_no_read_without_its_own_batches():
    s = rolled_back_behind_an_island(as_image=False)
    assert not s.ready(s.origin, within_s=15)
    assert s.awaited(s.origin) == s.others[:2]
    s.partition()
    assert s.ready(s.origin, within_s=15)
    assert not s.checker.excused_reads


def test_a_token_works_at_every_craft_after_many_boots():
    s = Script()
    reader = s.read(s.origin)
    token, due = reader.token, reader.due
    s.fly(flights=40, batches=1)
    s.end(batches=41)
    for host in s.hosts:
        reader.token, reader.due = token, due
        assert s.read(host, reader)


def test_no_feed_is_opened_that_would_make_an_intact_disk_look_old():
    s = Script(5)
    s.restart(s.origin)
    assert s.ready(s.origin)
    s.origin.disk_full, feeds = True, []
    s.origin.step(lambda craft: craft.open_feed(feeds.append))
    s.wait(2.5)
    assert feeds == [None]


def test_a_restored_craft_awaits_a_saved_batch_that_only_its_own_copy_has_unpublished():
    s = Script(6)
    s.partition([s.origin])
    assert s.put(s.feed, 2) == "pending"
    copy = s.backup(s.origin)
    s.partition([s.origin, *s.keepers[:2]])
    assert s.decide(s.feed, 2) == "saved"
    s.stop(s.origin)
    s.lose_disks(*s.keepers[:2])
    s.mend()
    s.network.drops = lambda _, __, message: isinstance(message, wire.Append | wire.Keep)
    s.put_back({s.origin: copy})
    assert not s.ready(s.origin, 15)
    s.end(batches=2)

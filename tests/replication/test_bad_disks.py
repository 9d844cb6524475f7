"""A full or slow disk harms only its own craft."""

import pytest
from replication.script import Script

from wakemap.replication import round_of, wire


def saves_within(s, host, span_s):
    sensor = s.sensors[host.me]
    before = len(sensor.saved_at)
    for _ in range(span_s):
        for other in s.sensors:
            other.submit()
        s.wait(1)
    return len(sensor.saved_at) - before


@pytest.mark.parametrize(
    "fsync_s", [0.7, *(pytest.param(its, marks=pytest.mark.long) for its in (2.0, 5.0))]
)
def test_a_fleet_of_slow_disks_still_saves(fsync_s):
    s = Script(6)
    for host in s.hosts:
        host.fsync_s = fsync_s
    span_s = round(30 * fsync_s)
    saves_within(s, s.origin, span_s)
    assert all(saves_within(s, host, span_s) >= 3 for host in s.hosts[:3])


@pytest.mark.long
def test_slow_keepers_are_replaced_and_used_again_once_they_are_mended():
    s = Script(7)
    for keeper in s.keepers:
        keeper.fsync_s = 2.0
    saves_within(s, s.origin, 40)
    assert saves_within(s, s.origin, 10) >= 10
    s.sensors[0].submit()
    s.save(s.origin, within_s=0.2)
    for keeper in s.keepers:
        keeper.fsync_s = 0.002
    s.wait(20)
    for other in s.others:
        other.fsync_s = 2.0
    saves_within(s, s.origin, 40)
    s.save(s.origin, within_s=0.2)


def test_a_full_disk_refuses_and_then_recovers():
    s = Script()
    other, feeds = s.open(), []
    s.origin.disk_full = True
    assert s.put(s.feed, 2) == "pending"
    assert s.put(other, 1) == "refused"
    s.origin.step(lambda craft: craft.open_feed(feeds.append))
    s.wait(2.5)
    assert len(feeds) == 1
    s.origin.disk_full = False
    assert s.decide(s.feed, 2) == "saved"
    s.end(batches=2)


def test_a_full_disk_holds_up_no_reads_after_a_lost_one():
    s = Script(6)
    s.others[0].disk_full = True
    s.restart(s.others[0])
    s.lose_disks(s.origin)
    assert s.ready(s.origin, within_s=10)


def test_a_craft_that_boots_on_a_full_disk_is_heard_of_and_does_not_doubt_its_disk():
    s = Script(5)
    s.origin.disk_full = True
    for _ in range(3):
        s.restart(s.origin)
        s.wait(12)
        assert not s.keepers[0].craft.face.silent()
    s.origin.disk_full = False
    s.others[0].crash()
    s.restart(s.origin)
    assert s.ready(s.origin)
    s.wait(3)
    assert s.origin.craft.ready


@pytest.mark.parametrize("full", [[0], [1], [2], [0, 1], [0, 1, 2]])
@pytest.mark.parametrize("lost", [False, True])
def test_full_keepers_leave_no_batch_pending_and_hold_up_no_reads(full, lost):
    s = Script(3 + len(full))
    for keeper in full:
        s.keepers[keeper].disk_full = True
    assert s.decide(s.feed, 2, within_s=5) == "saved"
    (s.lose_disks if lost else s.restart)(s.origin)
    assert s.decide(s.feed, 3) == "saved"
    assert s.ready(s.origin, within_s=10)
    s.end(batches=3)


def test_what_a_full_disk_holds_only_in_memory_saves_nothing():
    s = Script()
    _, full, off = s.keepers
    off.crash()
    full.disk_full = True
    assert s.put(s.feed, 2) == "pending"
    s.restart(s.origin)
    assert {s.put(s.feed, 2) for _ in range(20)} == {"pending"}
    full.disk_full = False
    assert s.decide(s.feed, 2) == "saved"


def test_a_full_keeper_holds_up_no_reads_of_a_restored_craft_whose_sensor_is_ahead():
    s = Script(6)
    backup = s.backup(s.origin)
    s.keepers[0].disk_full = True
    assert s.put(s.feed, 2) == "saved"
    s.put_back({s.origin: backup})
    s.send(s.feed, 3)
    assert s.ready(s.origin, within_s=10)
    assert s.decide(s.feed, 3) == "saved"
    s.end(batches=3)


def test_an_old_disk_calls_a_batch_saved_only_once_it_holds_it():
    s = Script()
    image = s.backup(s.origin)
    assert s.put(s.feed, 2) == "saved"
    s.settle()
    s.origin.disk_full = True
    s.put_back({s.origin: image}, as_images=True)
    s.wait(1)
    assert s.put(s.feed, 2) != "saved"
    s.origin.disk_full = False
    assert s.decide(s.feed, 2) == "saved"
    s.end(batches=2)


def lost_beside_laid_up_craft(first_fault, restored=None, lose_power=False):
    """They have missed a skip. Returns the rounds that the rest call finished, and the new one."""
    s = Script(6)
    backups = {"from before": s.backup(s.origin)}
    s.stop(*(laid_up := s.hosts[4:]))
    first_fault(s, s.origin)
    feed = s.open()
    backups["in doubt"] = s.backup(s.origin)
    s.start(*laid_up)
    s.settle(finely=True)
    s.partition(laid_up)
    for host in laid_up if lose_power else ():
        s.restart(host)
    assert s.decide(feed, 1) == "saved"
    s.fly(3, 1)
    s.partition([s.origin, *laid_up])
    if restored:
        s.put_back({s.origin: backups[restored]})
    else:
        s.lose_disks(s.origin)
    feed, before = s.fresh(), s.hosts[1].craft.face.readings[0].before
    assert before > 1000
    s.end(batches=6)
    return before, round_of(feed.stream)


def test_a_lost_disk_saves_in_no_finished_round_beside_craft_that_were_laid_up():
    before, round_ = lost_beside_laid_up_craft(Script.move_folders)
    assert before <= round_


@pytest.mark.parametrize(
    ("first_fault", "restored"),
    [
        (Script.lose_disks, None),
        (Script.lose_disks, "from before"),
        (Script.move_folders, "from before"),
        (Script.move_folders, "in doubt"),
    ],
)
def test_nor_does_one_that_would_skip_no_further_than_the_disk_before(first_fault, restored):
    before, round_ = lost_beside_laid_up_craft(first_fault, restored)
    assert before <= round_


def test_craft_that_lose_power_just_after_a_roll_call_still_know_its_round():
    before, round_ = lost_beside_laid_up_craft(Script.lose_disks, lose_power=True)
    assert before <= round_


@pytest.mark.parametrize("seed", range(16))
def test_a_lost_disk_awaits_a_batch_that_only_retired_craft_hold(seed):
    """The checker watches every step, also those between a hand-over and the coming of its head."""
    s = Script(6, seed=seed)
    s.on_island(keepers := s.hosts[1:3])
    s.stop(*keepers)
    s.mend()
    s.retire_all(keepers)
    s.lose_disks(s.origin)
    assert not s.ready(s.origin, 15)
    assert s.awaited(s.origin) == keepers
    s.start(*keepers)
    assert s.clock.run_to(lambda: s.origin.craft.ready, 30)
    assert s.counted(s.origin) == 2


def test_it_also_awaits_one_that_their_heirs_have_yet_to_publish():
    s = Script(7)
    s.partition([s.origin, *(keepers := s.keepers[:2])])
    assert s.put(s.feed, 2) == "saved"
    s.stop(*keepers)
    s.lose_disks(s.origin)
    s.wait(1)
    s.mend()
    s.retire_all(keepers)
    s.wait(10)
    s.network.drops = lambda _, __, message: isinstance(message, wire.Append | wire.Keep)
    s.start(*keepers)
    assert s.clock.run_until(lambda: all(s.heirs(host) for host in keepers), 30)
    assert not s.ready(s.origin, 10)
    s.end(batches=2)


def test_a_fork_is_mended_although_the_first_three_menders_have_full_disks():
    s = Script(7)
    image, full = s.backup(s.origin), s.hosts[:3]
    s.partition([s.origin, *s.hosts[3:5]])
    assert s.decide(s.feed, 2) == "saved"
    s.partition(s.hosts[3:5])
    s.put_back({s.origin: image}, as_images=True)
    s.fresh()
    for host in full:
        host.disk_full = True
        s.restart(host)
    s.end(batches=3)

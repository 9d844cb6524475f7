"""A fault strikes in a save: once one, two or three disks have the batch, or at its reply."""

import pytest
from replication.script import LINKS, Script

MOMENTS = pytest.mark.parametrize("moment", [1, 2, 3, "saved"])
SAVED = pytest.mark.parametrize("moment", [3, "saved"])


def interrupted(moment, in_range=None, size=7):
    """Only the origin and two keepers could get batch 2. They are now off, and the cut is over."""
    s = Script(size, in_range)
    s.image = s.backup(s.origin)
    s.three = [s.origin, *s.keepers[:2]]
    s.partition(s.three)
    call = s.send(s.feed, 2)

    def has_come():
        return call.outcome if moment == "saved" else len(s.checker.holders(call.batch)) >= moment

    assert s.clock.run_to(has_come, 3)
    assert moment != "saved" or call.outcome.state == "saved"
    for host in s.three:
        host.disk_full = True  # Or the crash might let a commit land.
        host.crash()
        host.disk_full = False
    s.holders = [host for host in s.three if host.me in s.checker.holders(call.batch)]
    s.wait(0.05)
    s.mend()
    return s


@LINKS
@MOMENTS
def test_the_origin_finishes_its_save_among_strangers(moment, in_range):
    s = interrupted(moment, in_range)
    s.boot(s.origin)
    s.end(batches=2)
    assert s.put(s.feed, 2) == "saved"


@LINKS
@SAVED
@pytest.mark.parametrize("holder", [1, 2])
def test_a_batch_is_counted_and_settled_while_only_one_keeper_runs(moment, holder, in_range):
    s = interrupted(moment, in_range)
    s.wait(20)
    s.boot(s.three[holder])
    s.end(batches=2)
    s.settle(within_s=15, finely=True)


def test_the_last_of_a_backlog_on_radios_is_counted_while_only_one_keeper_runs():
    s = Script(7, lambda a, b: True)
    assert s.put(s.feed, 2) == "saved"
    s.partition(three := [s.origin, *s.keepers[:2]])
    assert s.put(s.feed, 3) == "saved"
    s.stop(*three)
    s.mend()
    s.boot(s.keepers[0])
    s.end(batches=3)


@MOMENTS
def test_so_is_one_that_a_restarted_origin_calls_saved(moment):
    s = interrupted(moment)
    s.partition(s.three)
    s.start(*s.three)
    assert s.decide(s.feed, 2) == "saved"
    s.stop(*s.three)
    s.mend()
    s.boot(s.three[1])
    s.end(batches=2)


@SAVED
@pytest.mark.parametrize("retired", [False, True])
def test_a_batch_outlives_its_origin_and_a_keeper(moment, retired):
    s = interrupted(moment)
    s.sink(*s.three[:2])
    s.retire_all(s.three[:2] * retired)
    s.boot(s.three[2])
    s.end(batches=2)
    s.settle(within_s=15, finely=True)


@MOMENTS
@pytest.mark.parametrize("disk", ["empty", "image", "copy"])
def test_a_repeat_counts_once_although_the_origin_and_a_keeper_have_forgotten_it(moment, disk):
    """riak_kv #679 and #1643: after a restore, new writes took numbers that were already used."""
    s = interrupted(moment)
    s.lose_disks(s.three[1])
    if disk == "empty":
        s.lose_disks(s.origin)
    else:
        s.put_back({s.origin: s.image}, as_images=disk == "image")
    s.fresh(2)
    assert s.decide(s.feed, 2) == "saved"
    s.boot(s.three[2])
    s.end(batches=4)


def test_a_keeper_does_not_count_a_batch_on_its_own_word():
    s = Script(5)
    s.partition([s.origin, keeper := s.keepers[0]])
    assert s.put(s.feed, 2) == "pending"
    s.origin.crash()
    s.wait(25)
    assert s.counted(keeper) == 1


@SAVED
def test_keepers_out_of_each_others_range_finish_a_save(moment):
    apart = set()
    s = interrupted(moment, lambda a, b: {a, b} not in apart, size=8)
    apart.update(frozenset({a.me, b.me}) for a in s.keepers for b in s.keepers)
    s.start(*s.keepers)
    s.end(batches=2)
    s.boot(s.origin)
    s.save(s.origin, within_s=15)
    s.end(batches=3)


def test_a_batch_that_was_saved_just_before_a_power_cut_is_counted_without_its_keepers():
    s = interrupted("saved")
    s.stop(*s.hosts)
    s.start(s.origin, *s.others)
    s.end(batches=2)


def test_batches_that_were_never_called_saved_push_no_saved_one_off_the_map():
    s = Script(8)
    image = s.backup(s.origin)
    s.on_island(s.keepers[:2])
    s.partition(island := [s.origin, *s.others[:2]], s.keepers[:2])
    s.put_back({s.origin: image}, as_images=True)
    assert s.ready(s.origin, within_s=5)
    feed = s.open()
    s.partition([s.origin], s.keepers[:2])
    assert s.put(feed, 1) == "pending"
    s.restart(s.origin)
    s.partition(island, s.keepers[:2])
    s.fresh()
    s.lose_disks(s.origin)
    s.end(batches=4)


def test_no_other_craft_calls_a_batch_saved_that_its_own_crafts_reads_lack():
    s = Script(7)
    s.cut((host, s.origin) for host in s.hosts[1:])
    assert s.put(s.feed, 2) == "pending"
    s.wait(25)
    keeper = s.keepers[0].craft
    assert (s.counted(s.keepers[0]), s.counted(s.origin)) == (2, 1)
    assert keeper.verdict(s.feed, 2) is None
    s.mend()
    s.fly(flights=1)
    assert keeper.verdict(s.feed, 2).state == "saved"


def test_a_keeper_settles_for_an_origin_that_is_gone():
    s = Script(5)
    s.sink(s.origin)
    s.settle(within_s=10, finely=True)

"""Disks that come back from copies: one, or all at once, each of another age.

Whatever any disk brings back is counted, once. A sensor repeats the calls that it is unsure of.
"""

import pytest
from replication.script import LINKS, Script

from wakemap.lab.dst.answers import answer
from wakemap.lab.dst.hosts import Disk

IMAGES = pytest.mark.parametrize("as_images", [False, True], ids=["files", "images"])


def a_week(size=7, in_range=None):
    """Monday's copies have one batch, and Tuesday's eight. The last was on the feed `late`."""
    s = Script(size, in_range)
    s.monday = s.copies()
    s.fly()
    s.late = s.on_island(s.others[:2])
    s.mend()
    s.tuesday = s.copies()
    return s


@LINKS
@pytest.mark.parametrize("empty", [False, True])
def test_a_fleet_saves_after_a_restore_while_the_newest_copy_is_off(in_range, empty):
    s = a_week(in_range=in_range)
    last = s.others[-1]
    s.restore_files(last, s.tuesday[last])
    s.put_back(s.monday | ({s.origin: Disk()} if empty else {}), off=[last])
    s.save(*s.keepers, s.origin, within_s=5)
    assert s.decide(s.late, 1) == s.decide(s.late, 7) == "saved"
    assert not s.ready(s.origin)
    s.boot(last)
    s.end(batches=8 + 5)


@IMAGES
@pytest.mark.parametrize("batches", [1, 10])
@pytest.mark.parametrize("whose", ["origin", "another"])
def test_a_copy_from_a_history_that_the_fleet_has_left_brings_it_back(as_images, batches, whose):
    s = a_week()
    s.put_back(s.monday)
    s.settle()
    s.fresh(batches)
    host = s.origin if whose == "origin" else s.others[-1]
    s.put_back({host: s.tuesday[host]}, as_images)
    s.fly(flights=1)
    s.end(batches=8 + batches + 2)
    assert len(answer(host.craft).mapped) == 1


@pytest.mark.parametrize("whose", ["origin", "another"])
def test_a_late_copy_does_not_double_a_batch_that_was_sent_again(whose):
    s = a_week()
    s.put_back(s.monday)
    assert s.decide(s.late, 1) == "saved"
    host = s.origin if whose == "origin" else s.others[0]
    s.put_back({host: s.tuesday[host]})
    s.end(batches=8)
    assert answer(host.craft).repeats == 1


@IMAGES
@pytest.mark.parametrize("off", [1, 4])
def test_craft_that_were_only_off_bring_back_what_no_copy_has(as_images, off):
    s = a_week(size=9)
    intact = s.hosts[-off:]
    s.put_back(s.monday, as_images, off=intact)
    s.fly()
    s.start(*intact)
    s.end(batches=8 + 6)


@pytest.mark.long
def test_one_craft_of_24_that_kept_nothing_brings_back_what_no_image_has():
    s = Script(24)
    images = s.copies()
    s.on_island(s.keepers, batches=3)
    s.mend()
    s.copies()
    s.put_back(images, as_images=True, off=[late := s.others[-1]])
    s.fresh()
    s.boot(late)
    s.end(batches=5)


@IMAGES
@pytest.mark.parametrize("of_the_first", [1, 3, 6])
def test_copies_from_two_restores_may_be_mixed(as_images, of_the_first):
    s = a_week()
    s.put_back(s.monday)
    s.fly()
    s.move_folders(s.origin)
    first = s.copies()
    s.put_back(s.monday)
    s.fresh(5)
    s.put_back(s.copies() | {host: first[host] for host in s.hosts[:of_the_first]}, as_images)
    s.fresh(3)
    s.mend()
    s.settle()
    assert s.counted(s.origin) == 1 + 6 + 5 + 3


@pytest.mark.parametrize("restored", [False, True])
def test_a_craft_that_was_added_after_the_copies_brings_all_that_it_has(restored):
    s = Script(5)
    copies, added = s.copies(), s.add()
    s.announce_roster(s.origin)
    s.save(added, within_s=10)
    s.wait(5)
    feed = s.on_island([added, s.keepers[0]])
    s.mend()
    s.fly()
    s.put_back(copies | {added: s.copies()[added]}, off=[added])
    assert s.decide(feed, 1) == "saved"
    s.fresh(2)
    s.move_folders(added) if restored else s.boot(added)
    s.end(batches=1 + 1 + 1 + 6 + 2)


def test_a_spare_that_has_never_run_hides_no_copy():
    s = a_week()
    s.put_back(s.monday, off=[last := s.others[-1]])
    s.add()
    s.fresh(20)
    s.boot(last)
    s.end(batches=8 + 20)


@IMAGES
def test_three_histories_of_one_craft_become_one(as_images):
    s = Script(9)
    old = s.copies()[s.origin]
    sides = s.keepers[:2], s.others[:2], s.others[2:4]
    for side in sides:
        s.partition(*([s.origin, *its] if its is side else its for its in sides))
        s.put_back({s.origin: old}, as_images)
        s.fresh(2)
        assert s.decide(s.feed, 2) == "saved"
    s.end(batches=1 + 3 * 2 + 1)
    assert len(answer(s.origin.craft).mapped) == 1


def test_a_fork_is_mended_although_its_craft_is_gone():
    s = Script(7)
    image = s.backup(s.origin)
    s.on_island(s.keepers)
    s.partition(s.keepers)
    s.put_back({s.origin: image}, as_images=True)
    s.fresh()
    s.sink(s.origin)
    s.end(batches=3)


@pytest.mark.parametrize("shared", [1, 2])
def test_images_of_the_origin_and_of_craft_on_both_sides_lose_nothing(shared):
    s = Script(9)
    both, copies = [s.origin, *s.others[:shared]], s.copies()
    for side in s.others[2:], s.keepers:
        s.partition([*both, *side])
        s.put_back({host: copies[host] for host in both}, as_images=True)
        s.fresh()
        s.wait(2)
    s.end(batches=3)


def test_rows_whose_every_piece_is_lost_stay_counted():
    """Two sums share batch 1, and nothing is left that could take it out of either."""
    s = Script(6)
    three, witnesses = [s.origin, *s.keepers[:2]], s.others
    images = {host: image for host, image in s.copies().items() if host in three}
    s.stop(s.keepers[2], *witnesses)
    for witness in witnesses:
        s.fresh(2)
        s.boot(witness)
        assert s.clock.run_until(lambda witness=witness: s.counted(witness) == 3, 15)
        witness.write_checkpoint()
        witness.crash()
        s.put_back(images, as_images=True)
    s.start(*s.hosts)
    s.end(batches=5, on_the_map=3)
    s.fresh()
    s.mend()
    s.settle()
    assert s.counted(s.origin) == 6


def test_disks_that_are_lost_in_turn_while_a_craft_is_off_lose_nothing():
    s = Script(7)
    (off := s.others[0]).crash()
    for host in (*s.keepers, s.origin):
        s.lose_disks(host)
        s.fresh(host=host)
        s.wait(2)
    assert s.decide(s.feed, 2) == "saved"
    s.boot(off)
    s.end(batches=6)


def test_moved_folders_give_what_they_alone_have_to_a_lost_disk():
    s = Script(7)
    s.on_island(moved := s.keepers[:2])
    s.stop(*moved)
    s.mend()
    s.lose_disks(s.origin)
    s.wait(5)
    s.move_folders(*moved)
    s.end(batches=2)


def test_a_folder_that_is_moved_again_and_again_beside_an_old_image_loses_nothing():
    s = Script(5)
    (witness,), image = s.others, None
    for _ in range(10):
        s.move_folders(s.origin)
        image = image or s.copies()[witness]
        s.fresh()
    s.restore(witness, image)
    s.move_folders(s.origin, *s.keepers)
    s.boot(witness)
    s.end(batches=11)


def test_a_fleet_that_is_moved_between_lost_disks_and_partitions_loses_nothing():
    s = Script(7)
    for _ in range(2):
        s.move_folders(*s.hosts)
        s.settle()
        s.keepers[0].crash()
        s.lose_disks(s.origin)
        s.wait(5)
        s.partition(s.others)
        s.boot(s.keepers[0])
        assert s.ready(s.origin, within_s=10)
        for host in (s.origin, *s.others):
            s.fresh(host=host)
        s.mend()
    s.end(batches=1 + 2 * 4)


def test_a_history_outlives_its_origin_and_its_keepers():
    s = a_week(size=9)
    s.stop(*s.hosts)
    s.lose_disks(s.origin, *s.keepers, *s.others[:2])
    s.start(*s.hosts)
    s.end(batches=8)


def test_an_idle_craft_whose_fine_body_is_in_no_copy_is_settled():
    s = Script(6)
    monday, other = s.copies(), s.others[0]
    assert s.put(s.feed, 2) == "saved"
    s.put_back(monday | {other: s.copies()[other]})
    s.wait(30)
    assert [(head.settled, s.counted(other)) for head in other.craft.face.summaries.values()] == [
        (True, 2)
    ]


@LINKS
def test_the_pieces_that_keepers_have_mend_a_fork_of_many_batches(in_range):
    s = Script(6, in_range)
    image = s.backup(s.origin)
    s.partition([s.origin, *s.keepers])
    assert [s.put(s.feed, number) for number in range(2, 9)] == ["saved"] * 7
    s.partition(s.keepers)
    s.put_back({s.origin: image}, as_images=True)
    assert s.decide(s.feed, 5) == "saved"
    s.fresh(9)
    s.sink(s.origin)
    s.end(batches=17)

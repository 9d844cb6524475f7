"""Bad disks, beside craft that were retired while they were off, and turn up later."""

import pytest
from replication.script import Script
from replication.test_restores import IMAGES

from wakemap.lab.dst.hosts import Disk


@pytest.mark.parametrize("missing", [1, 2])
@pytest.mark.parametrize(
    "then", ["nothing", "no copy", "empty heir", "keepers retired", "origin stolen", "moved twice"]
)
def test_retired_keepers_turn_up_after_a_restore_with_a_batch_that_was_sent_again(missing, then):
    s = Script(8)
    copies = s.copies() | ({s.origin: Disk()} if then in ("no copy", "moved twice") else {})
    for _ in range(2 * (then == "moved twice")):
        s.move_folders(*s.hosts)
        s.settle()
    feed = s.on_island(s.keepers[:2])
    s.mend()
    s.fly()
    s.copies()
    s.put_back(copies, off=(late := s.keepers[:missing]))
    s.retire_all(late)
    assert s.decide(feed, 1) == "saved"
    s.fly(flights=1)
    s.agree()
    assert not s.origin.craft.ready
    if then == "empty heir":
        s.partition([s.others[0], *late])
        s.lose_disks(s.others[0])
        s.announce_roster(s.others[0])
    elif then == "keepers retired":
        s.retire_all([s.keepers[2], s.others[0]])
    elif then == "origin stolen":
        s.retire_all([s.origin], stolen=True)
        s.sink(s.origin)
    s.start(*late)
    s.wait(5)
    s.end(batches=1 + 1 + 6 + 2)


def test_a_retired_craft_brings_its_own_batches_to_a_restored_fleet():
    s = Script(6)
    copies, retired = s.copies(), s.others[0]
    feed = s.fresh(2, retired)
    s.put_back(copies, off=[retired])
    s.retire_all([retired], told=s.origin)
    s.agree()
    assert s.decide(feed, 2, s.origin) == "saved"
    s.boot(retired)
    s.end(batches=3)


@pytest.mark.parametrize("disk", ["empty", "copy", "image"])
@pytest.mark.parametrize("moved", ["never", "before", "after"])
def test_retired_keepers_bring_batches_that_their_origin_has_forgotten(disk, moved):
    s = Script(8)
    if moved == "before":
        s.move_folders(*s.hosts)
    old = s.copies()[s.origin] if disk != "empty" else Disk()
    feed = s.on_island(late := s.others[:2], batches=2)
    s.stop(*late)
    s.mend()
    s.put_back({s.origin: old}, as_images=disk == "image")
    s.retire_all(late)
    if moved == "after":
        s.move_folders(*s.serving)
    assert s.ready(s.origin, within_s=15) == (disk == "image" and moved != "after")
    s.fly()
    for island in s.others[2:], s.keepers[:2]:
        s.on_island(island)
    s.mend()
    s.start(*late)
    s.end(batches=1 + 2 + 6 + 2)
    assert s.decide(feed, 1) == "saved"


def test_an_origin_that_hears_of_their_shutting_out_first_still_gets_what_they_handed_over():
    s = Script(9)
    s.on_island(late := s.others[:2])
    s.stop(*late)
    s.lose_disks(s.origin)
    s.retire_all(late)
    s.partition([s.origin, *s.keepers])
    s.start(*late)
    assert s.clock.run_until(lambda: all(s.heirs(host) >= 3 for host in late), 30)
    s.retire_all(late, told=s.origin, stolen=True)
    s.fly()
    s.end(batches=2 + 6)


@pytest.mark.parametrize(("retired", "stolen"), [(2, False), (3, True), (5, False)])
@pytest.mark.parametrize("before", ["nothing", "a lost disk", "a move"])
def test_a_lost_disk_saves_beside_craft_that_are_retired_and_unaware(retired, stolen, before):
    s = Script(9)
    s.on_island(s.others[:2])
    s.mend()
    s.copies()
    s.stop(*(unaware := s.others[:retired]))
    s.retire_all(unaware, stolen=stolen)
    s.wait(3)
    if before != "nothing":
        s.lose_disks(s.origin) if before == "a lost disk" else s.move_folders(*s.serving)
    s.fly()
    unsure = s.fresh()
    s.settle() if stolen or before == "nothing" else s.agree()
    s.partition([s.origin, *unaware])
    s.lose_disks(s.origin)
    s.start(*unaware)
    s.fresh(2)
    assert s.decide(unsure, 1) == "saved"
    s.end(batches=2 + 6 + 1 + 2)


def test_a_lost_disk_saves_beside_all_the_craft_of_its_old_bundle_which_were_replaced():
    s = Script(4)
    s.copies()
    s.stop(*(unaware := s.keepers))
    for _ in range(3):
        s.add()
    s.retire_all(unaware, told=s.origin)
    s.wait(10)
    s.fly(batches=3)
    s.partition([s.origin, *unaware])
    s.lose_disks(s.origin)
    s.start(*unaware)
    s.fresh()
    s.end(batches=1 + 9 + 1)


@IMAGES
@pytest.mark.parametrize(
    ("lost", "restores"), [(1, 0), (2, 0), (1, 1), pytest.param(1, 20, marks=pytest.mark.long)]
)
def test_craft_that_replace_retired_ones_beside_a_lost_disk_drop_nothing(as_images, lost, restores):
    s = Script(3)
    for _ in range(restores):
        s.put_back(s.copies(), as_images)
        s.fresh()
    s.fly()
    s.copies()
    s.stop(*s.hosts)
    wiped, late = s.hosts[:lost], s.hosts[lost:]
    added = [s.add() for _ in range(2)]
    s.retire_all(late, told=added[0])
    s.lose_disks(*wiped)
    assert not s.ready(s.origin, within_s=20)
    assert s.awaited(s.origin) == late
    s.fly()
    s.start(*late)
    s.end(batches=1 + restores + 12)

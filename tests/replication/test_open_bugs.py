"""What saving still gets wrong. Each test first checks how wrong, and then fails as expected."""

import pytest
from replication.script import Script
from replication.test_admission import offer_a_batch
from replication.test_bad_disks import lost_beside_laid_up_craft
from replication.test_links import (
    forget,
    forked_for_good,
    on_an_island_without_pages,
    with_short_window,
)
from replication.test_pages import beside_a_newcomer, with_few_copies
from replication.test_pieces import after_a_hidden_history

from wakemap.lab.dst import toy
from wakemap.lab.dst.answers import answer, pages_in
from wakemap.lab.dst.checker import Violation
from wakemap.replication import MOST_IN_FLIGHT, Limits


class StillOpen(Exception):
    pass


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=StillOpen)


def expect(holds):
    if not holds:
        raise StillOpen


@known("a page may be needed by a disk that is off, so its last copies are never deleted")
def test_a_craft_s_pages_level_off():
    s, sizes = with_short_window(4, limits=Limits(spare_pages=2)), []
    for _ in range(2):
        s.fly(10, 1)
        sizes.append(sum(map(len, pages_in(s.origin.disk.records).values())))
    assert sizes[1] - sizes[0] < 10 * 40
    expect(sizes[1] <= sizes[0])


@known("reads stand at an older head while no craft in reach has the pages since")
def test_two_craft_agree_although_a_cut_has_parted_a_head_from_its_pages():
    s = beside_a_newcomer(with_few_copies(6), may_fetch=False)
    counts = {s.counted(s.laid_up), s.counted(s.newcomer)}
    s.end(batches=11)
    expect(len(counts) == 1)


@known("a head cannot be compared once every copy of a page is lost")
def test_a_history_is_counted_although_many_bad_disks_have_taken_a_page():
    s = with_short_window(6)
    image, side = s.backup(s.origin), s.hosts[1:3]
    s.on_island(side)
    s.partition(side)
    s.put_back({s.origin: image}, as_images=True)
    s.fly(6, 1)
    s.wait(20)
    forget(s, "p", s.hosts)
    s.mend()
    s.wait(30)
    assert s.read(s.hosts[5])
    assert s.counted(s.hosts[5]) in (7, 8)
    expect(all(s.read(host) and s.counted(host) == 8 for host in s.hosts))


@known("two heads cannot be mended once every copy of a piece is lost")
def test_all_rows_reach_the_map_although_many_bad_disks_have_taken_their_pieces():
    forked_for_good(s := Script(5))
    expect(not s.origin.craft.face.readings[0].unmapped_rows)


@pytest.mark.parametrize(
    "after_s", [0, pytest.param(60, marks=known("a craft's word that it lacks one never expires"))]
)
def test_a_backup_brings_back_the_fine_body_that_three_lost_disks_had(after_s):
    s = Script(5)
    keepers, witness = s.hosts[1:3], s.hosts[3]
    s.on_island(keepers)
    s.stop(s.origin)
    s.partition([*keepers, witness])
    assert s.clock.run_until(lambda: s.counted(witness) == 2, 5)
    s.stop(*keepers)
    backup = s.backup(keepers[0])
    s.mend()
    s.lose_disks(s.origin, *keepers)
    s.wait(after_s)
    s.put_back({keepers[0]: backup})
    s.wait(60)
    s.end(batches=2)
    expect(not any(toy.is_rough(body) for host in s.hosts for body in answer(host.craft).mapped))


@pytest.mark.long
@known("no boot can be refused for a craft that is gone, so the pieces kept for it have a cap")
def test_all_rows_reach_the_map_when_an_image_s_keepers_return_after_months():
    s = after_a_hidden_history("image", last=3, limits=Limits(pieces=2, awaited_pieces=2))
    s.fly(20, 1)
    s.wait(40)
    s.mend()
    s.wait(30)
    assert s.counted(s.origin) == 23
    rows = s.origin.craft.face.readings[0].unmapped_rows
    assert rows <= 10
    expect(not rows)


@known("`retire` must end the wait for a craft that has sunk, and one that is only off looks so")
def test_a_lost_disk_answers_no_read_without_a_batch_that_only_retired_craft_hold():
    s = Script(6)
    s.on_island(keepers := s.hosts[1:3])
    s.stop(*keepers)
    s.mend()
    s.retire_all(keepers)
    s.lose_disks(s.origin)
    lacks_it = s.ready(s.origin, 15) and s.counted(s.origin) == 1
    s.start(*keepers)
    s.end(batches=2)
    expect(not lacks_it)


@known("the craft that is off may be the last that has a batch of the lost disk")
def test_a_lost_disk_answers_while_another_craft_is_off():
    s = Script(5)
    s.stop(off := s.others[0])
    s.lose_disks(s.origin)
    has_answered = s.ready(s.origin, 20)
    s.start(off)
    assert s.ready(s.origin, 10)
    expect(has_answered)


@known("the craft in reach hold the same whether their sum has the call or not")
def test_a_call_on_an_old_feed_is_decided_while_its_page_is_out_of_reach():
    s = on_an_island_without_pages()
    state = s.put(s.feed, 2)
    s.mend()
    assert s.decide(s.feed, 2) == "saved"
    expect(state == "saved")


@known("only its keepers have the sums that the mend needs")
def test_a_fork_is_mended_while_the_keepers_of_one_side_are_off():
    s = Script(7)
    s.settle(finely=True)
    s.on_island(keepers := s.hosts[1:3])
    s.stop(s.origin)
    s.partition(s.hosts[1:4])
    assert s.clock.run_until(lambda: s.counted(s.hosts[3]) == 2, 5)
    s.stop(*keepers)
    s.lose_disks(s.origin)
    s.fresh()
    s.mend()
    s.wait(30)
    rows = s.hosts[3].craft.face.readings[0].unmapped_rows
    s.start(*keepers)
    s.end(batches=3)
    expect(not rows)


@known("two lost disks with their first bundles would not await the added craft")
def test_two_founders_save_with_added_craft_of_which_the_third_has_not_heard():
    s = Script(3)
    s.stop(off := s.hosts[2])
    for _ in range(3):
        s.add()
    s.wait(5)
    s.save(*s.hosts[3:], within_s=8)
    has_saved = offer_a_batch(s) or s.clock.run_until(lambda: not s.sensors[0].undecided, 45)
    s.start(off)
    s.end(batches=5)
    expect(has_saved)


@known("neither side has an address of the other")
def test_a_retired_craft_hands_over_although_it_has_moved_like_all_others():
    s = Script(4)
    s.stop(s.origin)
    s.retire_all([s.origin])
    for host in s.hosts:
        s.move(host)
    s.start(*s.serving)
    s.origin.boot()  # With its old seeds.
    has_handed_over = s.clock.run_until(lambda: s.heirs(s.origin), 30)
    s.restart(s.origin)
    assert s.clock.run_until(lambda: s.heirs(s.origin), 30)
    expect(has_handed_over)


@known("its disk may be an image, which those keepers would show")
def test_after_a_power_cut_a_craft_answers_without_awaiting_its_keepers():
    s = Script(6)
    s.stop(*s.hosts)
    s.start(s.origin, *s.others)
    has_answered = s.ready(s.origin, 5)
    assert s.ready(s.origin, 5)
    expect(has_answered)


@known("the caller hears the same as if that keeper had been restored, and must then answer")
def test_a_keeper_s_second_copy_does_not_end_a_roll_call_in_its_place():
    s = Script(5)
    keeper, other = s.hosts[1:3]
    image = s.backup(keeper)
    s.on_island([keeper, other])
    s.stop(keeper)
    s.lose_disks(s.origin, other)
    s.mend()
    twin = s.clone(keeper, image)
    try:
        s.wait(10)
    except Violation as violation:
        assert "lacks own saved batches: [1] " in str(violation)
    lacks_it = s.origin.craft.ready and s.counted(s.origin) == 1
    s.stop(s.origin)
    s.sink(twin)
    s.start(keeper)
    s.wait(5)
    s.start(s.origin)
    s.end(batches=2)
    expect(not lacks_it)


@known("no craft can tell a fresh call on such a feed from a repeat")
def test_a_fresh_call_is_saved_on_a_feed_whose_page_is_on_no_disk():
    s = with_short_window(4)
    s.fly(6, 1)
    s.copies()
    s.wait(20)
    forget(s, "p", s.hosts)
    state = s.decide(s.feed, 2, within_s=30)
    s.fresh()
    s.end(batches=8 + (state == "saved"))
    expect(state == "saved")


@known("on direct links, a card reaches the disk only with the next checkpoint")
def test_craft_that_lose_power_just_after_a_roll_call_still_know_its_round():
    before, round_ = lost_beside_laid_up_craft(Script.lose_disks, lose_power=True)
    expect(before <= round_)


@known("it remembers having found the page before the next one that it shelves")
def test_a_shelf_that_is_lost_under_a_running_craft_is_filled_again():
    s = with_few_copies(6)
    s.fly(8, 1)
    s.lose_disks(host := s.others[0])
    s.wait(20)
    s.copies()
    s.restart(host)
    s.wait(5)
    s.cut([(s.origin, host), (host, s.origin)])
    lost, host.disk.shelf = host.disk.shelf, {}
    s.fly(2, 1)
    s.wait(40)
    s.end(batches=11)
    assert lost
    expect(lost.keys() <= host.disk.shelf.keys())


@pytest.mark.long
@known("a save awaits several commits in turn, and calls that queue meanwhile are refused")
def test_saves_trail_a_sensor_by_at_most_five_commits_of_slow_disks():
    s = Script(3)
    for host in s.hosts:
        host.fsync_s = 2.0
    sensor, offered_at = s.sensors[s.origin.me], {}
    sensor.in_flight, sensor.is_loyal = MOST_IN_FLIGHT, True
    for _ in range(60):
        offered_at[sensor.submit()] = s.clock.now
        s.wait(1)
    assert s.clock.run_until(lambda: not sensor.undecided, 45)
    worst_s = max(sensor.saved_at[batch] - at for batch, at in offered_at.items())
    assert worst_s <= 45
    expect(worst_s <= 10)


@known("its timeouts grow with its own delays, and each exchange awaits its next turn")
def test_a_starved_craft_saves_within_three_seconds_of_its_keepers_deaths():
    """It runs for 4 ms in 0.8 s, on the slowest clock. Its work is free, as a real one's is not."""
    s = Script(7)
    s.origin._rate /= 20
    s.restart(s.origin)
    s.settle(60)

    def starve():
        s.origin.paused_until = s.clock.now + 0.796
        s.clock.after(0.8, starve)

    starve()
    s.save(s.origin, within_s=60)
    s.stop(*s.keepers)
    began = s.clock.now
    s.save(s.origin, within_s=60)
    expect(s.clock.now - began <= 3)

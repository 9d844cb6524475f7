"""What saving still gets wrong. Each test first checks how wrong, and then fails as expected."""

from pathlib import Path

import pytest
from replication.script import Script
from replication.test_admission import offer_a_batch

from wakemap.lab.dst.checker import Violation
from wakemap.lab.dst.plans import Plan
from wakemap.lab.dst.storm import Storm, attempt
from wakemap.replication import MOST_IN_FLIGHT


class StillOpen(Exception):
    pass


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=StillOpen)


def expect(holds):
    if not holds:
        raise StillOpen


@known("the craft that is off may be the last that has a batch of the lost disk")
def test_a_lost_disk_answers_while_another_craft_is_off():
    s = Script(5)
    s.stop(off := s.others[0])
    s.lose_disks(s.origin)
    has_answered = s.ready(s.origin, 20)
    s.start(off)
    assert s.ready(s.origin, 10)
    expect(has_answered)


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


@pytest.mark.long
@known("after many bad disks; none of these is traced to its end")
@pytest.mark.parametrize(
    ("seed", "fault"),
    [
        (227183, "unknown, although its feed is on record"),
    ],
    ids=["an old call is unknown"],
)
def test_every_promise_holds_in_a_storm_that_still_fails(seed, fault):
    failure, _ = attempt(seed, has_days=False)
    assert failure is None or fault in failure
    expect(failure is None)


def expect_the_plan_to_hold(name, fault):
    plan = Plan.parse((Path(__file__).parent / f"plans/open/{name}.jsonl").read_text())
    try:
        Storm(plan).run()
    except Violation as error:
        if fault in str(error):
            raise StillOpen from error
        raise


@pytest.mark.long
@known("the 410 takes 36 s; the storm allows 30, and no 410, as the receipt's own batch is counted")
def test_a_storm_holds_in_which_a_receipt_names_later_batches_that_are_lost():
    expect_the_plan_to_hold("a-receipt-names-lost-batches", "does not answer an earlier token")


@known("it saves about two batches a second through the station, and needs 37 s")
def test_a_craft_whose_only_link_is_to_a_station_saves_its_backlog_in_30_s():
    expect_the_plan_to_hold("a-backlog-behind-a-station", "craft 3 at 10.0.0.3:1 has not decided")

"""What a craft says of a call is true, and holds up nothing without need."""

from dataclasses import replace

import pytest
from replication.script import Script

from wakemap.replication import OUT_OF_TURN, Limits, Outcome, State

INVALID = Outcome(State.INVALID)


def put_invalid(s, feed, number, host):
    said = []
    host.step(lambda craft: craft.submit(feed, number, None, said.append, INVALID))
    assert s.clock.run_to(lambda: said, 3)
    return said[0].state


def test_a_lost_disk_calls_no_number_free_before_it_knows_what_it_had_saved():
    s = Script(6)
    hidden = s.on_island(s.hosts[1:3])
    s.partition(s.hosts[1:3])
    s.lose_disks(s.origin)
    fresh = s.fresh()
    assert put_invalid(s, hidden, 1, s.origin) == "pending"
    assert put_invalid(s, fresh, 2, s.origin) == "invalid"
    s.end(batches=3)
    assert [put_invalid(s, hidden, n, s.origin) for n in (1, 2)] == ["saved", "invalid"]


def test_nor_does_a_craft_that_answers_for_a_retired_one():
    s = Script(6)
    hidden, heir = s.on_island(s.hosts[1:3]), s.hosts[3]
    s.stop(s.origin)
    s.wait(1)
    s.retire_all([s.origin], told=heir)
    assert put_invalid(s, hidden, 1, heir) == "pending"
    s.end(batches=2)
    s.start(s.origin)
    assert s.clock.run_until(lambda: s.heirs(s.origin), 30)
    s.wait(2)
    assert [put_invalid(s, hidden, n, heir) for n in (1, 2)] == ["saved", "invalid"]
    s.wait(3)
    s.stop(s.hosts[5])
    s.restart(heir)
    assert s.ready(heir, 10)
    assert put_invalid(s, hidden, 2, heir) == "invalid"


def test_nor_one_that_only_the_retired_craft_s_own_disk_has():
    s = Script(5)
    s.partition([s.origin])
    assert s.put(s.feed, 2) == "pending"
    s.retire_all([s.origin])
    s.wait(20)
    assert put_invalid(s, s.feed, 2, s.hosts[1]) == "pending"
    s.mend()
    assert s.clock.run_to(lambda: s.heirs(s.origin), 30)
    assert "invalid" not in {put_invalid(s, s.feed, 2, host) for host in s.serving}
    s.end(batches=2)


def test_nor_does_a_newcomer_that_has_only_old_cards_of_the_keepers():
    s = Script(6)
    s.wait(8)
    hidden = s.on_island(keepers := s.hosts[1:3])
    s.sink(s.origin)
    s.retire_all([s.origin], stolen=True)
    added = s.add()
    s.partition(keepers)
    s.wait(15)
    assert added.craft.ready
    assert put_invalid(s, hidden, 1, added) == "pending"
    s.end(batches=2)
    s.wait(8)
    assert [put_invalid(s, hidden, n, added) for n in (1, 2)] == ["saved", "invalid"]


def test_a_craft_that_has_saved_a_retired_one_s_call_counts_it_after_a_crash():
    s = Script(6)
    heir, other = s.hosts[1], s.hosts[5]
    s.sink(s.origin)
    s.retire_all([s.origin], stolen=True)
    s.copies()
    s.stop(other)
    assert s.decide(s.feed, 2, heir) == "saved"
    s.stop(*s.hosts)
    s.start(heir, other)
    assert s.ready(heir, 15)
    assert s.counted(heir) == 2


def test_a_number_that_is_skipped_after_a_restart_holds_up_no_read():
    s = Script(7)
    s.stop(*s.keepers)
    s.wait(10)
    s.restart(s.origin)
    assert s.ready(s.origin)
    s.send(s.feed, 3, skips=True)
    s.wait(3)
    assert s.read(s.origin)
    assert s.counted(s.origin) == 2


@pytest.mark.parametrize("feeds", [3, 8])
def test_calls_that_are_out_of_turn_leave_a_place_for_the_one_that_they_await(feeds):
    s = Script(4)
    opened = [s.open() for _ in range(feeds)]
    for number in range(2, 33):
        later = [s.send(feed, number) for feed in opened]
    first = [s.send(feed, 1) for feed in opened]
    s.wait(0.5)
    assert {call.outcome.state for call in later} == {"refused"}
    assert {call.outcome.state for call in first} == {"saved"}


def test_a_feed_keeps_its_order_when_its_boot_takes_a_new_name():
    s = Script(4, limits=Limits(link_weight=12))
    assert [s.fresh() for _ in range(6)][-1].stream != s.feed.stream
    early = s.send(s.feed, 3)
    s.wait(3)
    assert early.outcome == OUT_OF_TURN
    assert s.decide(s.feed, 2) == s.put(s.feed, 3) == "saved"
    s.end(batches=9)


def test_on_radios_a_retired_craft_s_call_is_answered_in_two_seconds_and_saved_later():
    s = Script(12, lambda a, b: True)
    s.retire_all([s.origin])
    s.settle()
    stand_in, *rest = s.serving
    for host in rest:
        host.fsync_s = 20.0
    stand_in.settings = replace(stand_in.settings, radio_kbit=20)
    s.restart(stand_in)
    calls = [s.send(s.feed, number, stand_in) for number in (2, 2, 3)]
    assert s.clock.run_until(lambda: all(call.outcome for call in calls), 2.5)
    for host in rest:
        host.fsync_s = 0.002
    assert s.decide(s.feed, 2, stand_in, within_s=90) == "saved"

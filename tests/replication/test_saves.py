"""Saves, tails and feeds."""

from random import Random

import pytest
from replication.script import GOSSIP, Script

from wakemap.lab.dst.world import Weather
from wakemap.replication import wire
from wakemap.replication.effects import Effects
from wakemap.replication.state.registers import FEED_TABLE_SIZE


def test_a_save_waits_for_every_disk_that_it_counts():
    s = Script()
    s.origin.fsync_s = 0.3
    assert s.put(s.feed, 2) == "saved"
    s.origin.fsync_s = 0.002
    for keeper in s.keepers:
        keeper.fsync_s = 0.3
    assert s.put(s.feed, 3) == "saved"
    s.end(batches=3)


def test_one_keeper_is_not_enough():
    s = Script()
    s.partition([s.origin, s.keepers[0]])
    assert s.put(s.feed, 2) == "pending"
    assert s.counted(s.origin) == 1
    s.mend()
    assert s.decide(s.feed, 2) == "saved"
    s.end(batches=2)


def test_lost_acknowledgements_are_repeated():
    s = Script()
    s.lose([wire.Kept])
    assert s.put(s.feed, 2) == "pending"
    s.mend()
    assert s.put(s.feed, 2) == "saved"


def test_one_keepers_death_stalls_no_save():
    s = Script()
    s.keepers[0].crash()
    began = s.clock.now
    assert [s.put(s.feed, number) for number in range(2, 12)] == ["saved"] * 10
    assert s.clock.now - began < 0.2


def test_a_repeated_call_is_folded_once():
    s = Script()
    calls = [s.send(s.feed, 2), s.send(s.feed, 2)]
    s.wait(0.5)
    assert [call.outcome.state for call in calls] == ["saved", "saved"]
    assert s.put(s.feed, 2) == s.put(s.feed, 1) == "saved"
    s.end(batches=2)


def test_a_number_out_of_turn_is_invalid_and_stays_free():
    s = Script()
    assert s.put(s.feed, 3) == "invalid"
    assert s.put(s.feed, 2) == s.put(s.feed, 3) == "saved"
    s.end(batches=3)


def test_a_full_disk_refuses_and_then_recovers():
    s = Script()
    other = s.open(s.origin)
    s.origin.disk_full = True
    assert s.put(s.feed, 2) == "pending"
    assert s.put(other, 1) == "refused"
    s.origin.disk_full = False
    assert s.decide(s.feed, 2) == "saved"
    s.end(batches=2)


def test_a_saved_batch_outlives_its_origin_and_a_keeper():
    s = Script(5)
    first, _, third = s.keepers
    s.lose([GOSSIP], [wire.Append, None, [third]], [wire.Keep, [s.origin]])
    assert s.put(s.feed, 2) == "saved"
    s.destroy(s.origin)
    s.destroy(first)
    s.end(batches=2)


def test_a_keeper_does_not_publish_on_its_own_word():
    s = Script(5)
    keeper, witness = s.keepers[0], s.others[0]
    s.partition([s.origin, keeper, witness])
    assert s.put(s.feed, 2) == "pending"
    s.wait(3)
    s.partition([witness])
    for host in (s.origin, keeper):
        s.wipe(host)
        s.boot(host)
    assert s.decide(s.feed, 2) == "absent"
    s.end(batches=1)


def test_an_absent_batch_stays_absent_when_its_stream_recovers():
    s = Script()
    s.partition([s.origin])
    s.wait(5)
    assert s.put(s.feed, 2) == "absent"
    s.mend()
    s.wait(5)
    assert s.put(s.feed, 2) == "absent"
    s.end(batches=1)


def test_a_tail_that_only_the_origin_holds_is_not_called_absent():
    s = Script()
    s.origin.write_checkpoint()
    s.partition([s.origin])
    s.send(s.feed, 2)
    s.wait(0.1)
    s.restart(s.origin)
    assert s.put(s.feed, 2) == "pending"
    s.mend()
    assert s.decide(s.feed, 2) == "saved"
    s.end(batches=2)


def test_a_batch_lost_with_its_fsync_was_not_marked_as_seen():
    """corrosion #577 marked changes as seen before it had applied them."""
    s = Script()
    s.origin.disk_full = True
    s.send(s.feed, 2)
    s.origin.crash()
    s.origin.disk_full = False
    s.boot(s.origin)
    assert s.decide(s.feed, 2) == "absent"
    s.end(batches=1)


def turn_the_table_over(s):
    idle, unused = s.open(s.origin), s.open(s.origin)
    assert s.put(idle, 1) == s.put(s.feed, 2) == "saved"
    for _ in range(FEED_TABLE_SIZE - 1):
        assert s.put(s.open(s.origin), 1) == "saved"
    return idle, unused


def test_a_feed_that_left_the_table_is_unknown_not_absent_after_a_lost_disk():
    """Kafka (KIP-360) lost a producer's duplicate detection along with its log."""
    s = Script()
    idle, _ = turn_the_table_over(s)
    s.wipe(s.origin)
    s.boot(s.origin)
    s.open(s.origin)
    assert s.decide(idle, 1) == "saved"
    assert s.decide(s.feed, 2) == "unknown"
    s.end(batches=FEED_TABLE_SIZE + 2)


@pytest.mark.parametrize("then", ["nothing", "restart", "absorption"])
def test_a_feed_that_left_the_table_is_still_answered_truly(then):
    s = Script(7)
    idle, unused = turn_the_table_over(s)
    last = s.open(s.origin)
    assert s.put(last, 1) == s.put(s.open(s.origin), 1) == "saved"
    if then == "restart":
        s.restart(s.origin)
    if then == "absorption":
        s.partition([s.origin, *s.others[:2]])
        s.wait(4)
        s.save(s.origin)
        s.mend()
        while not s.checker.absorbed.cover(s.feed.stream):
            s.save(s.origin)
            s.wait(1)
    assert s.put(s.feed, 2) == s.put(idle, 1) == s.put(last, 1) == "saved"
    assert s.decide(s.feed, 3) == s.decide(idle, 2) == s.decide(unused, 1) == "absent"


def test_a_feed_that_left_the_table_while_a_disk_missed_it_is_not_called_absent():
    s = Script()
    backup = s.backup(s.origin)
    turn_the_table_over(s)
    for _ in range(2):
        assert s.put(s.open(s.origin), 1) == "saved"
    s.restore(s.origin, backup)
    s.boot(s.origin)
    s.open(s.origin)
    assert s.decide(s.feed, 2) == "unknown"


@pytest.mark.parametrize("restarted", [False, True])
def test_a_repeat_is_told_its_own_place(restarted):
    s = Script()
    other = s.open(s.origin)
    calls = [(s.feed, 2), (other, 1), (other, 2), (s.feed, 3), (s.feed, 4), (s.feed, 5)]
    assert {s.put(*call) for call in calls} == {"saved"}
    if restarted:
        s.partition([s.origin])
        s.restart(s.origin)
    told = [s.send(*call).outcome for call in [(s.feed, 1), *calls]]
    assert [(its.state, its.n, its.placed) for its in told] == [
        ("saved", n, True) for n in range(1, 8)
    ]


def test_a_sensor_that_asks_seldom_gets_a_feed_on_a_slow_link():
    s = Script()
    s.network.set_weather(Weather(delay_s=0.15))
    s.keepers[2].crash()
    s.restart(s.origin)
    s.wait(15)
    feeds = []
    for _ in range(3):
        s.origin.step(lambda craft: craft.open_feed(feeds.append))
        s.wait(7)
    assert feeds[-1]


def test_a_call_for_a_feed_does_not_wait_for_a_full_disk():
    s = Script()
    s.origin.disk_full = True
    s.send(s.feed, 2)
    feeds = []
    s.origin.step(lambda craft: craft.open_feed(feeds.append))
    s.wait(2.5)
    assert len(feeds) == 1


def test_what_waits_for_the_disk_runs_in_its_turn():
    io, order = Effects(0.0, Random(0)), []
    io.write("key", b"value")
    io.when_durable(lambda: io.when_durable(lambda: order.append("second")))
    io.when_durable(lambda: order.append("first"))
    io.take_commit()
    io.committed()
    assert order == ["first", "second"]


def test_a_pending_batch_outlasts_the_retirement_of_its_keepers():
    s = Script(6)
    s.partition([s.origin, s.keepers[0]])
    assert s.put(s.feed, 2) == "pending"
    for keeper in s.keepers[1:]:
        s.destroy(keeper)
        s.retire(keeper.me, told=s.origin)
    s.wait(3)
    assert s.put(s.feed, 2) == "pending"
    s.mend()
    assert s.decide(s.feed, 2) == "saved"
    s.end(batches=2)


def test_a_retired_craft_folds_nothing_more():
    s = Script()
    s.retire(s.origin.me, told=s.origin)
    s.announce_roster(s.keepers[0])
    assert s.put(s.feed, 2) == "absent"
    s.end(batches=1)


def test_a_writer_that_is_stopped_within_a_tick_answers_no_call_twice():
    s = Script()
    s.lose([wire.Kept])
    call = s.send(s.feed, 2)
    s.wait(0.1)
    (writer,) = s.origin.craft._origin._writers.values()
    s.origin.step(lambda _: writer.stop())
    s.wait(3)
    assert call.outcome.state == "pending"

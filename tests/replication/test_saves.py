"""Saves, tails and feeds."""

from random import Random

from replication.script import GOSSIP, Script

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


def test_a_feed_that_left_the_table_is_unknown_not_absent():
    """Kafka (KIP-360) lost a producer's duplicate detection along with its log."""
    s = Script()
    idle = s.open(s.origin)
    assert s.put(idle, 1) == s.put(s.feed, 2) == "saved"
    for _ in range(FEED_TABLE_SIZE - 1):
        assert s.put(s.open(s.origin), 1) == "saved"
    s.restart(s.origin)
    s.open(s.origin)
    assert s.decide(idle, 1) == "saved"
    assert s.decide(s.feed, 2) == "unknown"
    s.end(batches=FEED_TABLE_SIZE + 2)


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

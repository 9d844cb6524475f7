"""Taking a stream over from an earlier boot, or from another copy of the craft."""

from replication.script import GOSSIP, Script

from wakemap.lab.dst.world import is_kind
from wakemap.replication import wire
from wakemap.replication.saving.keeper import RESIGN_AFTER_S
from wakemap.replication.state.registers import Answer, Bid, Dismissal, Resignation


def saved_on_two_keepers_only(s):
    """Batch 2 is saved. The third keeper missed it, and nobody has heard that it is published."""
    s.lose([GOSSIP], [wire.Append, None, s.keepers[2:]], [wire.Keep])
    assert s.put(s.feed, 2) == "saved"
    s.origin.crash()


def promised_but_not_saved(s, host, *lost):
    """All keepers have promised `host` an epoch. Its save under that epoch is still being lost."""
    s.lose([wire.Keep], *lost)
    s.boot(host)
    host.step(lambda craft: craft.open_feed(lambda _: None))
    s.wait(0.9)


def test_a_claim_awaits_the_one_keeper_that_still_has_the_batch():
    s = Script()
    first, second, _ = s.keepers
    saved_on_two_keepers_only(s)
    s.lose([(wire.Keep, Resignation, *GOSSIP), [second]])
    for host in (s.origin, first):
        s.wipe(host)
        s.boot(host)
    assert [s.put(s.feed, 2) for _ in range(4)] == ["pending"] * 4
    s.lose([(wire.Keep, wire.News), [second]])
    assert s.decide(s.feed, 2) == "saved"
    s.end(batches=2)


def test_a_restored_disk_does_not_reuse_numbers():
    """riak_kv #679 and #1643: after a restore, new writes took numbers that were already used."""
    s = Script()
    backup = s.backup(s.origin)
    saved_on_two_keepers_only(s)
    s.restore(s.origin, backup)
    s.lose([wire.Keep, s.keepers], [Answer])
    s.boot(s.origin)
    assert s.put(s.open(s.origin), 1) == "saved"
    s.end(batches=3)


def test_a_promise_shuts_out_the_old_copy_even_after_the_keepers_restart():
    s = Script()
    copy = s.clone(s.origin, s.backup(s.origin))
    # With gossip it would read the keepers' cards, and never put them to the test.
    promised_but_not_saved(s, copy, [GOSSIP, None, [s.origin]])
    for keeper in s.keepers:
        s.restart(keeper)
    s.lose([wire.Keep, [copy]], [Resignation], [GOSSIP, None, [s.origin]])
    s.wait(2.5)
    s.send(s.feed, 2)
    s.wait(0.5)
    s.destroy(s.origin)
    s.mend()
    assert s.decide(s.feed, 2, copy) == "absent"
    s.end(batches=1)


def test_a_resignation_outlasts_a_restart():
    s = Script()
    s.lose([(Bid, Resignation)], [GOSSIP, None, [s.origin]])
    for keeper in s.keepers:
        dismissal = Dismissal(s.feed.stream, s.feed.term.epoch, (0, 1, True))
        keeper.step(lambda craft, note=dismissal: craft._keeper.answer(s.origin.me, note))
    s.wait(0.1)
    for keeper in s.keepers:
        s.restart(keeper)
    s.wait(2.5)
    assert s.put(s.feed, 2) == "pending"


def test_two_copies_that_claim_at_once_get_different_epochs():
    s = Script()
    s.origin.crash()
    copy = s.clone(s.origin, s.backup(s.origin))
    s.boot(s.origin)
    s.wait(0.8)
    s.lose([GOSSIP], [wire.Keep])
    feeds = {}
    for host in (s.origin, copy):
        host.step(lambda c, host=host: c.open_feed(lambda feed: feeds.update({host: feed})))
    s.wait(0.1)
    s.lose([GOSSIP])
    s.wait(2.5)
    assert feeds[s.origin] != feeds[copy] or feeds[copy] is None
    s.destroy(copy)
    s.end(batches=1)


def test_a_late_resignation_does_not_count_for_a_later_term():
    s = Script()
    late = []

    def record(source, target, message):
        if is_kind(message, Resignation):
            late.append((source, target, wire.encode(message)))

    s.network.drops = record
    s.restart(s.origin)
    s.feed = s.open(s.origin)
    assert s.put(s.feed, 1) == "saved"
    s.settle()
    saved_on_two_keepers_only(s)
    s.wipe(s.origin)
    s.lose([(Dismissal, wire.Keep)], [GOSSIP, None, s.keepers[:2]])
    s.boot(s.origin)
    assert s.put(s.feed, 2) == s.put(s.feed, 2) == "pending"
    craft_at = {host.address: host.me for host in s.hosts}
    for source, target, datagram in late:
        s.network.send(craft_at[source], source, target, datagram)
    s.wait(0.5)
    s.end(batches=3)


def test_keepers_that_lost_their_disks_vote_only_after_catching_up():
    s = Script(5)
    stale, s.origin = s.origin, s.clone(s.origin, s.backup(s.origin))
    s.partition([stale])
    assert s.decide(s.feed, 2) == "absent"
    s.wait(2)
    s.lose([GOSSIP])
    for keeper in s.keepers[:2]:
        s.wipe(keeper)
        s.boot(keeper)
    s.partition([stale, *s.keepers[:2]])
    s.wait(2)
    assert s.put(s.feed, 2, stale) != "saved"
    s.destroy(stale)
    s.end(batches=1)


def test_an_abandoned_claim_does_not_block_a_tail_that_two_keepers_hold():
    s = Script()
    saved_on_two_keepers_only(s)
    s.lose([(*GOSSIP, wire.Keep)])
    for keeper in s.keepers:
        s.restart(keeper)
    promised_but_not_saved(s, s.origin)
    s.wait(5)
    s.destroy(s.origin)
    s.end(batches=2)


def test_a_keeper_claims_a_retired_crafts_stream_for_a_tail_that_it_alone_holds():
    s = Script(6)
    saved_on_two_keepers_only(s)
    s.destroy(s.origin)
    s.destroy(s.keepers[0])
    s.lose([wire.Keep])
    s.wait(RESIGN_AFTER_S + 3)
    for sunk in (s.origin, s.keepers[0]):
        s.retire(sunk.me, told=s.others[0])
    s.end(batches=2)


def test_a_claim_that_gossip_overtakes_starts_again():
    s = Script()
    s.restart(s.origin)
    s.lose([Dismissal, [s.origin]])
    assert s.put(s.feed, 2) == "pending"
    copy = s.clone(s.origin, s.backup(s.origin))
    s.open(copy)
    s.restart(copy)
    feed = s.open(copy)
    s.wait(1)
    s.destroy(copy)
    s.mend()
    assert s.decide(feed, 1) == "absent"
    s.end(batches=1)


def test_the_next_number_is_not_invalid_once_another_copy_has_said_saved():
    s = Script()
    copy = s.clone(s.origin, s.backup(s.origin))
    s.lose([(*GOSSIP, wire.Kept), None, [s.origin]])
    s.send(s.feed, 2)
    s.wait(2)
    assert s.put(s.feed, 2, copy) == "saved"
    assert s.put(s.feed, 3) == "refused"
    s.destroy(copy)
    s.mend()
    assert s.decide(s.feed, 3) == "saved"
    s.end(batches=3)


def test_a_sensor_that_talks_to_two_copies_does_not_make_streams_without_end():
    s = Script()
    s.clone(s.origin, s.backup(s.origin))
    for _ in range(200):
        s.sensors[0].submit()
        s.wait(0.1)
    assert len(s.checker.streams) <= 3


def test_two_copies_whose_reach_keeps_changing_make_few_streams():
    s = Script(20)
    copy = s.clone(s.origin, s.backup(s.origin))
    others = s.keepers + s.others
    for _ in range(16):
        far = [(a, b) for a in (s.origin, copy) for b in s.clock.random.sample(others, 13)]
        s.cut(far + [(b, a) for a, b in far])
        for _ in range(15):
            s.sensors[0].submit()
            s.wait(0.1)
    assert len(s.checker.streams) <= 10
    s.destroy(copy)
    s.mend()
    s.settle()
    s.save(s.origin)

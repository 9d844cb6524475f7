"""Streams that a craft has left: closed, absorbed by a later one, and finished by rounds."""

from collections import Counter

import pytest
from msgspec import msgpack
from replication.script import Script, skipping_no_rounds

from wakemap.lab.dst.cuts import Cuts
from wakemap.lab.dst.hosts import read_ledger
from wakemap.lab.dst.world import is_kind
from wakemap.replication import wire
from wakemap.replication.saving.keeper import RESIGN_AFTER_S
from wakemap.replication.state.registers import Bid, Dismissal
from wakemap.replication.state.streams import Absorbed, round_of


def new_stream_on_an_island(s, host=None, island=None):
    """Its feed has saved batch 1, and the cut still stands."""
    host = host or s.origin
    s.partition([host, *(island or s.others[:2])])
    s.wait(3)
    feed = s.open(host, within_s=20)
    assert feed.stream != s.feed.stream
    assert s.put(feed, 1, host) == "saved"
    return feed


def go_on(s, feed, first, batches, host=None):
    for number in range(first, first + batches):
        s.wait(2)
        assert s.put(feed, number, host) == "saved"


def absorbed(s, at=None):
    return (at or s.origin).craft.replica.absorbed[s.origin.me]


@pytest.mark.parametrize("in_range", [None, lambda a, b: True], ids=["direct", "radio"])
def test_a_stream_that_was_left_in_a_cut_is_finished_and_forgotten(in_range):
    s = Script(9, in_range)
    s.wait(12)
    feed = new_stream_on_an_island(s)
    s.mend()
    go_on(s, feed, 2, 10)
    s.end(batches=12)
    for host in s.hosts:
        assert host.craft.replica.summaries.keys() == {feed.stream}
        assert absorbed(s, host) == Absorbed(before=2, batches=1)
        assert not host.craft.lacks({s.feed.stream: 1})
        assert not [key for key in host.disk.records if key.endswith(f"/{s.feed.stream}")]


def test_feeds_of_a_finished_stream_are_still_answered_truly():
    s = Script(9)
    unused = s.open(s.origin)
    feed = new_stream_on_an_island(s)
    s.mend()
    go_on(s, feed, 2, 5)
    s.restart(s.origin)
    assert [s.decide(s.feed, 1), s.decide(s.feed, 2)] == ["saved", "absent"]
    assert s.decide(unused, 1) == "absent"
    assert absorbed(s).before == 2
    assert s.ready(s.origin)
    assert not s.origin.disk.state.in_doubt


def test_a_batch_that_was_pending_in_the_cut_is_saved_with_its_stream():
    s = Script(9)
    s.partition([s.origin, *s.others[:2]])
    assert s.put(s.feed, 2) == "pending"
    feed = new_stream_on_an_island(s)
    s.mend()
    go_on(s, feed, 2, 5)
    assert s.decide(s.feed, 2) == "saved"
    s.end(batches=8)


def test_a_craft_that_is_off_holds_up_only_the_last_step():
    s = Script(9)
    off = s.others[-1]
    off.crash()
    feed = new_stream_on_an_island(s)
    s.mend()
    go_on(s, feed, 2, 6)
    assert absorbed(s) == Absorbed(listed=((s.feed.stream, 1),))
    s.boot(off)
    s.wait(4)
    off.crash()
    go_on(s, feed, 8, 2)
    assert absorbed(s) == Absorbed(before=2, batches=1)


def test_a_stream_whose_heir_never_absorbed_it_goes_to_the_next():
    s = Script(12)
    first = new_stream_on_an_island(s)
    s.mend()
    s.wait(RESIGN_AFTER_S)
    keepers = s.origin.craft.replica.summaries[first.stream].keepers
    second = new_stream_on_an_island(s, island=[h for h in s.others if h.me not in keepers][:2])
    s.mend()
    go_on(s, second, 2, 5)
    assert absorbed(s) == Absorbed(before=3, batches=2)
    s.end(batches=8)


def test_a_stream_that_another_copy_still_writes_is_not_absorbed():
    s = Script(9)
    s.origin.write_checkpoint()
    copy = s.clone(s.origin, s.backup(s.origin))
    feed = new_stream_on_an_island(s, copy)
    go_on(s, feed, 2, 2, copy)
    go_on(s, s.feed, 2, 2)
    s.destroy(copy)
    s.end(batches=6)


def test_two_copies_do_not_both_absorb_a_stream():
    s = Script(12)
    s.origin.write_checkpoint()
    copy = s.clone(s.origin, s.backup(s.origin))
    s.partition([s.origin, *s.others[:2]], [copy, *s.others[2:4]])
    s.wait(3)
    feeds = {host: s.open(host, within_s=20) for host in (s.origin, copy)}
    s.mend()
    for number in range(1, 5):
        s.wait(4)
        for call in [s.send(feed, number, host) for host, feed in feeds.items()]:
            assert s.clock.run_until(lambda call=call: call.outcome, 3)
    assert s.feed.stream in absorbed(s)
    s.destroy(copy)
    s.end(batches=9)


def old_copy_and_its_island(s):
    """The origin goes on to its third stream. The copy, and the craft with it, hear of none."""
    s.origin.write_checkpoint()
    copy = s.clone(s.origin, s.backup(s.origin))
    copy.crash()
    return copy, s.others[-2:]


def third_stream(s, *apart):
    for island in (s.others[:2], s.others[2:4]):
        s.partition([s.origin, *island], *apart)
        s.wait(3)
        feed = s.open(s.origin, within_s=20)
        assert s.put(feed, 1) == "saved"
    assert round_of(feed.stream) == 3
    return feed


def test_a_round_is_not_finished_without_a_stream_that_only_an_island_knows():
    s = Script(14)
    copy, island = old_copy_and_its_island(s)
    s.partition([copy, *island])
    s.boot(copy)
    hidden = new_stream_on_an_island(s, copy, island)
    s.destroy(copy)
    feed = third_stream(s, island)
    s.partition(island)
    go_on(s, feed, 2, 8)
    assert absorbed(s).before == 0
    s.mend()
    s.wait(RESIGN_AFTER_S)
    go_on(s, s.open(s.origin), 1, 8)
    assert hidden.stream in absorbed(s)
    s.end(batches=20)


def test_a_round_is_not_finished_while_a_stream_of_it_is_open():
    s = Script(14)
    feed = third_stream(s)
    s.mend()
    s.network.drops = lambda source, target, message: (
        is_kind(message, wire.Keep)
        and (getattr(message, "stream", 0) or message.whole.key) == s.feed.stream
    )
    go_on(s, feed, 2, 6)
    assert len(absorbed(s).listed) == 1
    s.mend()
    go_on(s, feed, 8, 4)
    assert absorbed(s) == Absorbed(before=3, batches=2)


def fall_back(host, checkpoint):
    """As a ledger of format 4 may: it has tombstones, but not their heirs."""
    host.disk.checkpoint = checkpoint
    tombstones = read_ledger(host.disk.records).absorbed
    host.disk.records = {k: v for k, v in host.disk.records.items() if not k.startswith("heir/")}
    host.disk.records |= {f"absorbed/{c}": msgpack.encode(its) for c, its in tombstones.items()}


def fenced_island_that_has_forgotten(s):
    """They showed their cards, but boot from checkpoints that are older, beside an old copy."""
    copy, island = old_copy_and_its_island(s)
    for host in island:
        host.write_checkpoint()
    checkpoints = [host.disk.checkpoint for host in island]
    feed = third_stream(s)
    s.mend()
    go_on(s, feed, 2, 2)
    s.wait(4)
    assert absorbed(s).listed
    s.partition([copy, *island])
    assert s.put(feed, 4) == "saved"
    assert absorbed(s).before == 3
    for host, checkpoint in zip(island, checkpoints, strict=True):
        host.crash()
        fall_back(host, checkpoint)
    return copy, island


@skipping_no_rounds
def test_no_stream_appears_in_a_round_that_is_finished():
    s = Script(14)
    copy, island = fenced_island_that_has_forgotten(s)
    for host in (copy, *island):
        s.boot(host)
    feed = s.open(copy, within_s=30)
    assert s.put(feed, 1, copy) == "saved"
    assert round_of(feed.stream) >= 3
    s.destroy(copy)
    s.end(batches=7)


def absorbed_since_the_backups():
    s = Script(9)
    for host in s.hosts:
        host.write_checkpoint()
    checkpoints = {host: host.disk.checkpoint for host in s.hosts}
    backup = s.backup(s.origin)
    feed = new_stream_on_an_island(s, island=s.others[:3])
    s.mend()
    go_on(s, feed, 2, 3)
    s.wait(1)
    return s, checkpoints, backup


def test_craft_that_forgot_a_stream_let_no_old_copy_write_to_it():
    s, checkpoints, backup = absorbed_since_the_backups()
    rest = s.keepers + s.others[3:]
    s.partition([s.origin, *rest])
    for host in (s.origin, *rest):
        host.crash()
        fall_back(host, checkpoints[host])
    s.restore(s.origin, backup)
    for host in (s.origin, *rest):
        s.boot(host)
    assert s.put(s.open(s.origin, within_s=30), 1) == "saved"
    s.end(batches=6)


def test_a_new_stream_takes_no_batch_before_two_keepers_hold_it():
    s = Script(9)
    s.lose([wire.Keep, None, s.others[1:2]], [(Bid, Dismissal)])
    s.partition([s.origin, *s.others[:2]])
    s.wait(3)
    s.sensors[0].submit()
    s.wait(8)
    assert not any(
        summary.n for summary in s.origin.craft._ledger.own.values() if round_of(summary.key) > 1
    )
    assert len(s.origin.craft.replica.summaries) > 1


def test_an_empty_stream_that_nobody_kept_never_takes_a_batch():
    """A fence refuses only first terms, so a claim would slip such a stream past it."""
    s = Script(9)
    s.lose([wire.Keep])
    s.partition([s.origin, *s.others[:2]])
    s.wait(3)
    s.origin.step(lambda craft: craft.open_feed(lambda _: None))
    s.wait(3)
    empty = max(s.origin.craft._ledger.own)
    assert empty > s.feed.stream
    s.origin.crash()
    s.mend()
    s.boot(s.origin)
    feed = s.open(s.origin, within_s=20)
    assert feed.stream > empty
    go_on(s, feed, 1, 12)
    assert absorbed(s) == Absorbed(before=3, batches=1)
    s.end(batches=13)


def test_a_craft_that_is_behind_offers_an_absorbed_stream_only_once():
    """Sent with every reply, it kept the links so busy that the craft itself never pulled."""
    s = Script(9)
    behind, offers = s.others[-1], []
    feed = new_stream_on_an_island(s)
    s.mend()
    s.wait(3)

    def drops(source, target, message):
        if isinstance(message, wire.News) and source == behind.address:
            offers.extend(target for whole in message.wholes if whole.key == s.feed.stream)
        return isinstance(message, wire.News) and target == behind.address

    s.network.drops = drops
    go_on(s, feed, 2, 4)
    assert not offers  # Each link saw its asker drop the stream.
    for host in s.hosts:
        host.craft._pulling._sources.clear()  # A new link cannot tell.
    s.wait(4)
    assert s.feed.stream in behind.craft.replica.summaries
    assert 0 < len(offers) == len(set(offers))
    s.end(batches=6)


def test_no_batch_is_folded_for_keepers_that_have_resigned():
    s = Script(12)
    s.partition([s.origin])
    s.wait(RESIGN_AFTER_S + 5)
    s.partition([s.origin, *s.keepers])
    s.wait(8)
    assert s.put(s.feed, 2) == "absent"
    s.save(s.origin)
    s.end(batches=2)


def test_an_island_saves_at_once_after_many_cuts():
    s = Script(16)
    for pair in (1, 2), (3, 4), (5, 6), (1, 3), (2, 5), (4, 6), (1, 5), (12, 13), (12, 13):
        s.partition([s.origin, *(s.hosts[i] for i in pair)])
        s.wait(3)
        s.save(s.origin)
        s.mend()
        s.wait(RESIGN_AFTER_S + 5)


@pytest.mark.long
@pytest.mark.parametrize("gone", [0, 1])
def test_what_streams_cost_levels_off(gone):
    life = Cuts(10, seed=1, gone=gone)
    for _ in range(25):
        life.cut()
    sizes = life.sizes()
    assert sizes["streams made"] > 45
    assert sizes["slots"] < 40
    assert sizes["characters of token"] < 200
    for host in life.fleet.hosts[gone:]:
        keys = [key.split("/") for key in host.disk.records]
        assert sum(len(key) < 3 for key in keys) < 50
        batches = Counter("/".join(key[:2]) for key in keys if len(key) > 2)
        assert max(batches.values(), default=0) <= 32
        assert batches.keys() <= host.disk.records.keys()
        named = {int(key[1]) for key in keys if key[0] in ("own", "floor", "kept", "bids")}
        assert not any(map(host.craft.replica.absorbed.cover, named))
    assert gone or sizes["in the version"] < 25


def test_an_old_disk_believes_keepers_that_have_forgotten_its_stream():
    s, checkpoints, backup = absorbed_since_the_backups()
    s.partition([s.origin, *s.keepers])
    s.restore(s.origin, backup)
    for host in s.keepers:
        host.crash()
        fall_back(host, checkpoints[host])
    for host in (s.origin, *s.keepers):
        s.boot(host)
    assert not s.ready(s.origin, within_s=12)
    s.end(batches=5)
    assert not s.checker.excused_reads


def test_an_heir_outlives_its_origin_its_keepers_and_every_checkpoint():
    """Otherwise the others would have forgotten a stream for nothing, and no roll call end."""
    s, _, _ = absorbed_since_the_backups()
    (heir,) = s.origin.craft.replica.summaries
    holders = [host for host in s.hosts if f"kept/{heir}" in host.disk.records]
    for host in s.hosts:
        host.crash()
        host.disk.checkpoint = []
    for host in (s.origin, *holders):
        s.wipe(host)
    for host in s.hosts:
        s.boot(host)
    assert s.ready(s.origin, within_s=20)
    s.end(batches=5)


def test_a_feed_does_not_go_on_for_ever_below_an_empty_stream_that_a_copy_left():
    s = Script(9)
    copy = s.clone(s.origin, s.backup(s.origin))
    s.partition([copy, *s.others[:2]])
    s.wait(3)
    assert s.open(copy, within_s=30).stream > s.feed.stream
    s.destroy(copy)
    for _ in range(3):  # So that its card replaces the copy's, which dismisses its keepers.
        s.restart(s.origin)
        s.wait(4)
    feed = s.open(s.origin)
    assert feed.stream == s.feed.stream
    s.mend()
    s.wait(5)
    assert s.put(feed, 1) == "saved"
    s.wait(RESIGN_AFTER_S)
    assert s.put(feed, 2) == "absent"
    go_on(s, s.open(s.origin), 1, 8)
    assert absorbed(s) == Absorbed(before=3, batches=2)
    s.end(batches=10)

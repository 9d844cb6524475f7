"""A batch or a read waits for no craft that it need not. `journal/waits.md` proves the rest."""

from dataclasses import replace

import pytest
from msgspec import msgpack
from replication.script import GOSSIP, Script

from wakemap.replication.saving.keeper import RESIGN_AFTER_S
from wakemap.replication.state.registers import Announcement, Term


def stays_pending(s, feed=None, number=2):
    for _ in range(30):
        assert s.put(feed or s.feed, number) == "pending"
        s.wait(1)


def test_an_old_feed_awaits_a_keeper_that_went_off_with_its_craft_and_no_other():
    s = Script(9)
    for host in (s.origin, s.keepers[0], s.others[0]):
        host.crash()
    s.boot(s.origin)
    stays_pending(s)
    assert s.origin.craft.ready
    s.save(s.origin)
    s.boot(s.keepers[0])
    assert s.decide(s.feed, 2) == "absent"


@pytest.mark.parametrize("size", [6, 7, 10])
def test_an_old_feed_awaits_a_quorum_of_voters_and_no_more(size):
    s = Script(size)
    voters = len(s.feed.term.voters)
    assert voters == size - 1
    off = s.others[: voters - (voters + 3) // 2 + 1]
    for host in (s.origin, *off):
        host.crash()
    s.boot(s.origin)
    stays_pending(s)
    s.boot(off[0])
    assert s.decide(s.feed, 2) == "absent"


@pytest.mark.xfail(reason="a fourth vote is chosen, to outlast a third bad disk", strict=True)
def test_an_old_feed_ends_with_three_of_five_voters():
    s = Script(6)
    for host in (s.origin, *s.others):
        host.crash()
    s.boot(s.origin)
    assert s.decide(s.feed, 2) == "absent"


@pytest.mark.parametrize("end", ["it is up once", "it is retired"])
def test_after_a_lost_disk_reads_await_the_last_craft_and_saves_do_not(end):
    s = Script(6)
    last = s.others[0]
    last.crash()
    s.wipe(s.origin)
    s.boot(s.origin)
    assert s.put(s.open(s.origin), 1) == "saved"
    assert not s.ready(s.origin, within_s=40)
    assert s.origin.craft.face.waiting_for() == [s.roster.name(last.me)]
    if end == "it is retired":
        s.retire(last.me, told=s.keepers[0])
    else:
        s.origin.crash()
        s.boot(last)
        s.wait(5)
        last.crash()
        s.boot(s.origin)
    assert s.ready(s.origin, within_s=5)


def test_a_lost_disks_old_feed_awaits_all_if_its_keepers_lost_theirs_in_its_term():
    s = Script(9)
    for host in s.keepers[:2]:
        s.wipe(host)
        s.boot(host)
        assert s.ready(host, within_s=10)
    assert s.origin.craft.replica.summaries[s.feed.stream].epoch == s.feed.term.epoch
    s.others[0].crash()
    s.wipe(s.origin)
    s.boot(s.origin)
    stays_pending(s)
    s.boot(s.others[0])
    assert s.decide(s.feed, 2) == "absent"


def test_a_lost_disks_old_feed_awaits_most_craft():
    s = Script(25)
    term = s.feed.term
    up = [s.hosts[craft] for craft in dict.fromkeys((*term.keepers, *term.voters))][:13]
    for host in s.hosts:
        if host not in up[:12]:
            host.crash()
    s.wipe(s.origin)
    s.origin.settings = replace(s.origin.settings, seeds=[up[0].address])
    s.origin.boot()
    stays_pending(s)
    s.boot(up[12])
    assert s.decide(s.feed, 2) == "absent"


@pytest.mark.parametrize("freed", [0, 1])
def test_an_old_feed_awaits_one_of_two_keepers_whose_disks_are_full(freed):
    s = Script(9)
    s.origin.crash()
    for host in s.keepers[:2]:
        host.disk_full = True
    s.boot(s.origin)
    stays_pending(s)
    s.keepers[freed].disk_full = False
    assert s.decide(s.feed, 2) == "absent"


def test_a_crashed_craft_of_0_2_0_awaits_two_keepers_and_saves_meanwhile():
    s = Script(7)
    s.partition([s.origin, *s.keepers])
    assert s.put(s.feed, 2) == "saved"
    s.origin.crash()
    s.partition(s.keepers)  # They are still of that release.
    records = {k: v for k, v in s.origin.disk.records.items() if not k.startswith("floor/")}
    s.origin.disk.records = records | {f"floor/{s.feed.stream}": msgpack.encode(None)}
    s.origin.disk.checkpoint = []
    s.origin.settings = replace(s.origin.settings, seeds=[s.others[0].address])
    s.origin.boot()
    assert not s.ready(s.origin, within_s=40)
    assert s.put(s.open(s.origin), 1) == "saved"
    s.partition(s.keepers[2:])
    assert s.ready(s.origin, within_s=15)
    assert s.counted(s.origin) == 3


@pytest.mark.xfail(reason="a term is opened only with two keepers in direct reach", strict=True)
def test_an_old_feed_ends_at_a_craft_with_one_neighbour():
    s = Script(6)
    far = s.hosts[2:]
    s.cut([*((s.origin, host) for host in far), *((host, s.origin) for host in far)])
    s.restart(s.origin)
    s.wait(20)
    assert s.decide(s.feed, 2) == "absent"


def test_the_keepers_of_a_bid_that_could_not_win_are_not_awaited():
    s = Script(9)
    off, other = s.others[:2]
    s.partition([s.origin, off, other])
    for _ in range(10):
        assert s.put(s.feed, 2) != "saved"
        s.wait(1)
    off.crash()
    s.origin.crash()
    s.mend()
    s.wait(3)
    s.boot(s.origin)
    assert s.decide(s.feed, 2) == "saved"
    assert s.decide(s.feed, 3) == "absent"


def test_a_stream_goes_on_after_hundreds_of_bids_that_were_cut_short():
    s = Script()
    s.origin.crash()
    term = s.feed.term
    bids = tuple(Term(counter << 32, term.keepers, term.voters) for counter in range(1, 300))
    for voter in s.keepers:
        voter.step(lambda craft: craft._ledger.put_bids(s.feed.stream, bids))
    s.boot(s.origin)
    assert s.decide(s.feed, 2) == "absent"


@pytest.mark.parametrize("retired_before", [0, 2])
def test_any_craft_decides_a_batch_of_one_that_is_retired(retired_before):
    s = Script(9)
    for host in (*s.others[1 : 1 + retired_before], s.origin):
        s.destroy(host)
        s.retire(host.me, told=s.others[0])
    s.wait(3)
    assert s.decide(s.feed, 2, s.others[0]) == "absent"
    s.end(batches=1)


def test_a_batch_that_craft_beyond_a_cut_may_count_is_not_absent():
    s = Script(12)
    near, stolen = s.others[0], [s.origin, *s.keepers[:2]]
    s.partition([*stolen, s.others[1]])
    assert s.put(s.feed, 2) == "saved"
    s.wait(2)
    for host in stolen:
        s.destroy(host)
        s.retire(host.me, told=near, stolen=True)
    told = []
    for _ in range(10):
        near.step(lambda craft: craft.submit(s.feed, 2, None, told.append))
        s.wait(2)
    assert told[-1].state == "unknown"
    s.end(batches=2)


def test_a_batch_that_retired_craft_may_still_hand_over_stays_pending():
    s = Script(8)
    island = [s.origin, *s.keepers]
    s.partition(island)
    assert s.put(s.feed, 2) == "saved"
    for host in island:
        s.retire(host.me, told=s.others[0])
    assert {s.put(s.feed, 2, s.others[0]) for _ in range(15)} == {"pending"}
    s.mend()
    s.wait(20)
    assert s.decide(s.feed, 2, s.others[0]) == "saved"


def test_no_other_craft_calls_a_batch_saved_that_its_own_crafts_reads_lack():
    s = Script(7)
    s.cut((host, s.origin) for host in s.hosts[1:])
    assert s.put(s.feed, 2) == "pending"
    s.wait(5)
    keeper = s.keepers[0].craft
    assert (s.counted(s.keepers[0]), s.counted(s.origin)) == (2, 1)
    assert (keeper.verdict(s.feed, 1).state, keeper.verdict(s.feed, 2)) == ("saved", None)


def test_two_streams_of_one_round_are_finished():
    s = Script(9)
    s.origin.write_checkpoint()
    backup = s.backup(s.origin)
    for island in (s.others[:2], s.others[2:4]):
        s.restore(s.origin, backup)
        s.partition([s.origin, *island])
        s.boot(s.origin)
        assert s.put(s.open(s.origin), 1) == "saved"
        s.origin.crash()
        s.wait(1)
    s.boot(s.origin)
    s.mend()
    for _ in range(70):
        s.save(s.origin, within_s=5)
        s.wait(1)
    (summary,) = s.others[0].craft.replica.summaries.values()
    assert (summary.all_batches, summary.absorbed.listed) == (73, ())


def in_range(a, b):
    return True


IN_A_BACKLOG = pytest.mark.xfail(reason="that waits for no third keeper", strict=True)


@pytest.mark.parametrize(
    ("in_range", "last"),
    [(None, 2), (None, 3), (in_range, 2), pytest.param(in_range, 3, marks=IN_A_BACKLOG)],
)
def test_a_saved_batch_is_counted_while_only_one_of_its_holders_runs(in_range, last):
    s = Script(7, in_range)
    holder, other, _ = s.keepers
    s.wait(1)
    assert last == 2 or s.put(s.feed, 2) == "saved"
    s.partition([s.origin, holder, other])
    assert s.put(s.feed, last) == "saved"
    for host in (s.origin, holder, other):
        host.crash()
    s.mend()
    s.wait(RESIGN_AFTER_S + 5)
    s.boot(holder)
    s.wait(30)
    assert s.counted(s.others[0]) == last


@pytest.mark.parametrize("in_range", [None, in_range])
@pytest.mark.parametrize("off", range(3))
def test_a_batch_that_three_keepers_took_is_counted_while_any_two_craft_are_off(in_range, off):
    s = Script(7, in_range)
    s.wait(1)
    s.partition([s.origin, *s.keepers])
    assert s.put(s.feed, 2) == "saved"
    for host in (s.origin, *s.keepers):
        host.crash()
        assert not any(key.startswith("told/") for key in host.disk.records)
    s.mend()
    for host in (*s.keepers[:off], *s.keepers[off + 1 :]):
        s.boot(host)
    s.wait(30)
    assert s.counted(s.others[0]) == 2


@pytest.mark.xfail(reason="its floor does not say whether keepers have noted it", strict=True)
def test_a_batch_that_a_restarted_craft_calls_saved_is_counted_while_two_craft_are_off():
    s = Script(7)
    holder, other, _ = s.keepers
    s.partition([s.origin, holder, other])
    s.lose([(*GOSSIP, Announcement)])
    assert s.put(s.feed, 2) == "pending"
    s.restart(s.origin)
    if s.put(s.feed, 2) == "saved":
        for host in (s.origin, holder, other):
            host.crash()
        s.mend()
        s.wait(RESIGN_AFTER_S + 5)
        s.boot(holder)
        s.wait(30)
        assert s.counted(s.others[0]) == 2

"""An era's old streams are absorbed once, and finished only by a stream that holds them all."""

from unittest.mock import patch

import pytest
from replication.script import Script
from replication.test_hand_over import ReadsAwaitNoRetiredCraft, heirs_of
from replication.test_restores import Loss, move

from wakemap.lab.dst.checker import Checker
from wakemap.lab.dst.hosts import Disk
from wakemap.lab.dst.restores import RestoredChecker
from wakemap.replication import HEIRS
from wakemap.replication.state.streams import round_of


class ReadsAwaitNobody(Checker):
    def _unsolvable(self, host, saved):
        """Only a retired craft has the batch."""
        return bool(self.retired)


def move_and_boot(s, hosts):
    move(s, hosts)
    for host in hosts:
        s.boot(host)
    s.settle()


def part_from(s, feed):
    far = [host for host in s.hosts[1:] if host.me not in feed.term.keepers and host.craft]
    s.partition([s.origin, *far[:2]])


def feed_on_an_island(s, left):
    part_from(s, left)
    s.wait(10)
    feed = s.open(s.origin)
    assert feed.stream > left.stream
    return feed


def test_an_era_is_not_finished_while_another_stream_holds_its_old_batches():
    s = Script(9)
    move_and_boot(s, s.hosts[1:])
    assert s.put(s.open(s.others[0]), 1, s.others[0]) == "saved"
    s.settle()
    s.others[-1].crash()  # So that no round is finished.
    holder = feed_on_an_island(s, s.feed)
    s.mend()
    Loss.go_on(s, 25)
    s.boot(s.others[-1])
    move_and_boot(s, [s.origin])
    absorbed, era = s.origin.craft.replica.absorbed[s.origin.me], s.origin.disk.state.era
    assert s.feed.stream in absorbed
    assert absorbed.before < era <= round_of(holder.stream)
    assert s.put(feed_on_an_island(s, s.open(s.origin)), 1) == "saved"
    s.mend()
    Loss.go_on(s, 25)
    s.end(batches=3 + 2 * 25)
    assert s.origin.craft.replica.absorbed[s.origin.me].before >= era


def test_a_stream_whose_heir_is_in_no_copy_is_absorbed_once():
    s = Script(9, checker=RestoredChecker)
    monday, summaries = Loss.copies(s), s.origin.craft.replica.summaries
    heir = feed_on_an_island(s, s.feed).stream
    s.mend()
    assert s.clock.run_until(lambda: summaries[s.feed.stream].heir == heir, 30)
    s.wait(0.1)
    closers = (s.hosts[craft] for craft in summaries[s.feed.stream].keepers)
    keeper = next(host for host in closers if heir not in host.craft._ledger.kept)
    later = s.backup(keeper)
    later.checkpoint = monday[keeper].checkpoint
    Loss.lose_all(s, monday | {keeper: later})
    s.settle()
    first = s.open(s.origin)
    s.wait(20)
    assert heir not in s.origin.craft.replica.summaries
    part_from(s, first)
    assert s.put(first, 1) == "pending"
    assert s.put(feed_on_an_island(s, first), 1) == "saved"
    s.mend()
    Loss.go_on(s, 25)
    s.end(batches=3 + 25)
    assert len(s.origin.craft.replica.summaries) == 1


def test_an_idle_stream_whose_fine_body_is_in_no_copy_is_settled():
    s = Script(6, checker=RestoredChecker)
    monday, other = Loss.copies(s), s.others[0]
    assert s.put(s.feed, 2) == "saved"
    Loss.lose_all(s, monday | {other: Loss.copies(s)[other]})
    s.wait(30)
    (summary,) = other.craft.replica.summaries.values()
    assert (summary.n, summary.settled) == (2, True)


def restored_but_for_a_retired_keeper(in_a_later_stream):
    """It has a batch that no copy has."""
    s = Script(7, checker=RestoredChecker)
    copies, feed = Loss.copies(s), s.feed
    if in_a_later_stream:
        feed = feed_on_an_island(s, feed)
        assert s.put(feed, 1) == "saved"
        s.mend()
    assert s.decide(feed, 2) == "saved"
    for _ in range(4):
        s.restart(s.origin)
        s.open(s.origin)
    s.settle()
    retired = s.hosts[s.origin.craft.replica.summaries[feed.stream].keepers[0]]
    retired.write_checkpoint()
    retired.crash()
    del copies[retired]
    Loss.lose_all(s, copies)
    s.retire(retired.me, told=s.origin)
    return s, feed, retired


@pytest.mark.parametrize("in_a_later_stream", [False, True])
def test_a_retired_keeper_brings_nothing_of_the_history_that_was_left(in_a_later_stream):
    s, feed, retired = restored_but_for_a_retired_keeper(in_a_later_stream)
    assert s.decide(feed, 2) == "absent"
    s.boot(retired)
    assert s.clock.run_until(lambda: heirs_of(s, retired) >= HEIRS, 20)
    s.end(batches=1)


def test_nor_if_that_craft_had_no_stream_in_its_copy():
    s = Script(7, checker=RestoredChecker)
    copies, late = Loss.copies(s), s.others[0]
    feed = s.open(late)
    assert s.put(feed, 1, late) == "saved"
    retired = s.hosts[feed.term.keepers[0]]
    Loss.copies(s)
    retired.crash()
    del copies[retired]
    Loss.lose_all(s, copies)
    s.retire(retired.me, told=late)
    assert s.ready(late, 15)
    assert s.decide(feed, 1, late) == "absent"
    s.boot(retired)
    s.wait(20)
    s.end(batches=1)


@pytest.mark.xfail(reason="it may as well make up for a lost disk", strict=True)
def test_nor_if_that_craft_had_no_copy():
    s, feed, retired = restored_but_for_a_retired_keeper(False)
    s.wipe(s.origin)
    s.boot(s.origin)
    s.announce_roster(s.origin)
    assert s.ready(s.origin, 30)
    said = s.decide(feed, 2)
    s.boot(retired)
    s.wait(20)
    assert s.decide(feed, 2) == said


def test_nor_to_an_heir_with_an_empty_disk():
    s, feed, retired = restored_but_for_a_retired_keeper(False)
    assert s.decide(feed, 2) == "absent"
    heir = next(host for host in s.others if host is not retired)
    s.wipe(heir)
    s.partition([heir, retired])
    for host in (heir, retired):
        s.boot(host)
        s.announce_roster(host)
    s.wait(15)
    s.end(batches=1)


def test_nor_after_its_other_keepers_have_been_retired_too():
    s, feed, retired = restored_but_for_a_retired_keeper(False)
    assert s.decide(feed, 2) == "absent"
    s.settle()
    s.origin.crash()
    for keeper in s.others[0].craft.replica.summaries[feed.stream].keepers[:2]:
        s.retire(keeper, told=s.serving[-1])
    s.wait(10)
    s.boot(retired)
    s.wait(20)
    s.end(batches=1)


def test_nor_after_that_streams_craft_has_been_retired_too():
    s, feed, retired = restored_but_for_a_retired_keeper(False)
    assert s.decide(feed, 2) == "absent"
    s.retire(s.origin.me, told=s.others[0], stolen=True)
    s.destroy(s.origin)
    s.boot(retired)
    s.wait(20)
    s.end(batches=1)


@pytest.mark.parametrize("in_a_later_stream", [False, True])
def test_a_batch_that_a_retired_keeper_brings_beyond_a_cut_was_not_absent(
    in_a_later_stream,
):
    s, feed, retired = restored_but_for_a_retired_keeper(in_a_later_stream)
    heir = next(host for host in s.others if host is not retired)
    assert s.clock.run_until(lambda: heir.me in s.origin.craft._roll._answers, 20)
    s.partition([heir, retired])
    s.boot(retired)
    assert {s.put(feed, 2) for _ in range(20)} == {"pending"}
    s.mend()
    assert s.decide(feed, 2) == "saved"


def test_retired_keepers_make_up_for_a_lost_disk_although_the_other_folders_were_moved():
    s = Script(8, checker=ReadsAwaitNoRetiredCraft)
    late = s.keepers[:2]
    s.partition([s.origin, *late])
    assert s.put(s.feed, 2) == "saved"
    s.wait(1)
    s.wipe(s.origin)
    for host in late:
        host.crash()
        s.retire(host.me, told=s.others[0])
    s.mend()
    s.wait(3)
    move(s, s.serving[1:])
    for host in s.serving:
        s.boot(host)
    s.wait(15)
    Loss.go_on(s, 25)
    assert s.origin.disk.state.era
    for host in late:
        s.boot(host)
    s.wait(15)
    s.end(batches=2 + 25)


@pytest.mark.parametrize("batches", [0, 25])
@pytest.mark.parametrize("is_empty", [False, True])
def test_so_they_do_for_a_stream_that_only_they_know(batches, is_empty):
    s = Script(8, checker=ReadsAwaitNoRetiredCraft)
    old = Disk() if is_empty else s.backup(s.origin)
    feed = feed_on_an_island(s, s.feed)
    assert s.put(feed, 1) == "saved"
    s.wait(1)
    s.restore_files(s.origin, old)
    late = [s.hosts[keeper] for keeper in feed.term.keepers]
    for host in late:
        host.crash()
        s.retire(host.me, told=s.keepers[0])
    s.mend()
    s.wait(3)
    move(s, s.serving[1:])
    for host in s.serving:
        s.boot(host)
    s.wait(15)
    Loss.go_on(s, batches)
    assert s.origin.disk.state.era
    assert batches or s.put(feed, 1) == "pending"
    for host in late:
        s.boot(host)
    s.wait(15)
    s.end(batches=2 + batches)
    assert s.decide(feed, 1) == "saved"


@pytest.mark.parametrize("moved", ["before", "after"])
def test_a_lost_disk_takes_a_hand_over_whenever_the_folders_were_moved(moved):
    """If after, one keeper has lost its disk too."""
    s = Script(8, checker=ReadsAwaitNobody)
    if moved == "before":
        move_and_boot(s, s.hosts)
    origin = s.others[0]
    late = s.others[1:3]
    s.partition([origin, *late])
    s.wait(10)
    feed = s.open(origin)
    assert s.put(feed, 1, origin) == "saved"
    s.wait(1)
    for host in (origin, late.pop()) if moved == "after" else (origin,):
        s.wipe(host)
    for host in late:
        host.write_checkpoint()
        host.crash()
    s.mend()
    for host in s.hosts:
        if host not in late:
            s.boot(host)
    s.save(origin, within_s=15)
    for host in late:
        s.retire(host.me, told=s.origin)
    s.wait(10)
    if moved == "after":
        move(s, s.serving)
        for host in s.serving:
            s.boot(host)
    for _ in range(25):
        s.wait(1)
        s.save(origin, within_s=15)
    for host in late:
        s.boot(host)
    s.wait(15)
    s.end(batches=3 + 25)


@pytest.mark.parametrize(("lost", "moved"), [(1, False), (2, False), (1, True)])
def test_craft_that_replace_retired_ones_beside_a_lost_disk_drop_no_history(lost, moved):
    s = Script(3, checker=ReadsAwaitNobody)
    if moved:
        move_and_boot(s, s.hosts)
        s.open(s.origin)
    s.origin.step(lambda craft: craft._origin._make_stream(s.feed.term.keepers, False))
    Loss.go_on(s, 25)
    assert s.origin.craft.replica.absorbed[s.origin.me].before
    Loss.copies(s)
    wiped, late = s.hosts[:lost], s.hosts[lost:]
    for host in late:
        host.crash()
    for host in wiped:
        s.wipe(host)
    added = [s.add() for _ in range(2)]
    for host in late:
        s.retire(host.me, told=added[0])
    for host in wiped:
        s.boot(host)
    assert s.ready(s.origin, 20)
    s.sensors[s.origin.me]._idle.clear()
    Loss.go_on(s, 25)
    for host in late:
        s.boot(host)
    s.wait(20)
    s.end(batches=1 + 2 * 25)


@pytest.mark.xfail(reason="nobody knows of the rounds that were finished", strict=True)
@patch("wakemap.replication.saving.roll._UNHEARD_ERAS", 2)
def test_nor_the_batches_since_after_more_eras_than_are_skipped():
    test_craft_that_replace_retired_ones_beside_a_lost_disk_drop_no_history(1, True)


@pytest.mark.xfail(reason="the hand-over has finished the rounds of its era", strict=True)
def test_a_craft_without_a_copy_keeps_its_new_batches_if_the_fleet_had_more_eras():
    s = Script(7, checker=RestoredChecker)
    copies = Loss.copies(s) | {s.origin: Disk()}
    for _ in range(2):
        move_and_boot(s, s.hosts)
        s.sensors[s.origin.me]._idle.clear()
        Loss.go_on(s, 25)
    Loss.copies(s)
    retired = s.hosts[s.open(s.origin).term.keepers[0]]
    retired.crash()
    del copies[retired]
    Loss.lose_all(s, copies)
    s.retire(retired.me, told=s.serving[-1])
    s.settle()
    s.sensors[s.origin.me]._idle.clear()
    Loss.go_on(s, 5)
    s.boot(retired)
    s.wait(20)
    s.settle()


@pytest.mark.parametrize(("missing", "eras"), [(1, 1), (2, 1), (1, 2), (2, 2)])
def test_retired_keepers_bring_nothing_of_an_era_that_began_after_the_copies(missing, eras):
    s = Script(7, checker=RestoredChecker)
    copies = Loss.copies(s)
    for _ in range(eras):
        move_and_boot(s, s.hosts)
        keepers = feed_on_an_island(s, s.feed).term.keepers if eras == 1 else None
        s.mend()
        s.sensors[s.origin.me]._idle.clear()
        Loss.go_on(s, 25)
    Loss.copies(s)
    (summary,) = s.origin.craft.replica.summaries.values()
    late = [s.hosts[keeper] for keeper in (keepers or summary.keepers)[:missing]]
    for host in late:
        host.crash()
        del copies[host]
    Loss.lose_all(s, copies)
    for host in late:
        s.retire(host.me, told=s.origin)
    if (missing, eras) == (2, 1):  # The era is then finished without the other.
        s.retire(late.pop().me, told=s.origin, stolen=True)
    s.settle()
    s.sensors[s.origin.me]._idle.clear()
    Loss.go_on(s, 25)
    for host in late:
        s.boot(host)
    assert s.clock.run_until(lambda: all(heirs_of(s, host) >= HEIRS for host in late), 20)
    s.end(batches=1 + 25)


@pytest.mark.xfail(reason="where folders were only moved, they must count", strict=True)
def test_a_retired_craft_brings_none_of_its_own_batches_that_a_refeed_may_have_replaced():
    s = Script(6, checker=RestoredChecker)
    copies, retired = Loss.copies(s), s.others[0]
    s.save(retired)
    retired.crash()
    del copies[retired]
    Loss.lose_all(s, copies)
    s.retire(retired.me, told=s.origin)
    s.settle()
    s.boot(retired)
    s.wait(20)
    assert s.counted(s.origin) == 1


@pytest.mark.xfail(reason="it is no copy, and an era is finished only by a batch", strict=True)
def test_a_craft_that_was_added_after_the_copies_and_only_off_brings_no_absent_batch():
    s = Script(5, checker=RestoredChecker)
    copies, added = Loss.copies(s), s.add()
    s.announce_roster(s.origin)
    s.wait(5)
    assert s.put(s.feed, 2) == "saved"
    for _ in range(4):
        s.restart(s.origin)
        s.open(s.origin)
    Loss.copies(s)
    added.crash()
    Loss.lose_all(s, copies)
    said = s.decide(s.feed, 2)
    s.boot(added)
    s.wait(15)
    assert s.decide(s.feed, 2) == said


SHUT_OUT = pytest.mark.xfail(reason="an era finishes more rounds than are skipped", strict=True)


@pytest.mark.parametrize("stolen", [False, pytest.param(True, marks=SHUT_OUT)])
def test_craft_that_were_retired_unawares_before_an_era_get_no_new_batch_erased(stolen):
    s = Script(9, checker=RestoredChecker)
    unaware = s.others[3:]
    for host in unaware:
        host.crash()
        s.retire(host.me, told=s.origin, stolen=stolen)
    s.wait(5)
    move_and_boot(s, s.serving)
    Loss.go_on(s, 25)
    s.wipe(s.origin)
    s.checker.on_total_loss([])
    s.partition([s.origin, *unaware])
    for host in (s.origin, *unaware):
        s.boot(host)
    assert s.put(s.open(s.origin), 1) == "saved"
    s.end(batches=1 + 25 + 1)

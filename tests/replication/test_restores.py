"""Disks that come back from copies: one, or all at once, each of another age."""

from unittest.mock import patch

import pytest
from replication.script import Script, skipping_no_rounds
from replication.test_reads import saved_on_an_island
from replication.test_terms import rest, save_on_a_new_feed

from wakemap.lab.dst.restores import RestoredChecker
from wakemap.replication.state.streams import round_of


def test_a_copy_answers_no_read_without_the_batches_that_it_lacks():
    s = Script(6)
    backup = s.backup(s.origin)
    saved_on_an_island(s)
    s.restore_files(s.origin, backup)
    s.boot(s.origin)
    assert not s.ready(s.origin, within_s=10)
    s.save(s.origin)
    s.end(batches=3)
    assert not s.checker.excused_reads


def test_a_lost_disk_ends_its_old_feed_while_a_craft_is_off():
    s = Script(9)
    s.others[0].crash()
    s.wipe(s.origin)
    s.boot(s.origin)
    assert s.decide(s.feed, 2) == "absent"
    assert not s.origin.craft.ready


class Loss(Script):
    """All have Monday's copy. Since then the origin has gone on, and `last` has a newer one."""

    def __init__(self, absorbed, size=7):
        super().__init__(size, checker=RestoredChecker)
        self.monday = self.copies()
        for _ in range(2 if absorbed else 0):
            self.partition([self.origin, *self.others[:2]])
            self.wait(10)
            self.save(self.origin, within_s=8)
            self.mend()
            self.go_on(25)
            self.others.reverse()
        for _ in range(3):
            self.restart(self.origin)
            self.go_on(2)
        self.tuesday = self.copies()
        (summary,) = self.origin.craft.replica.summaries.values()
        self.last = next(host for host in self.others if host.me not in summary.keepers)
        self.on_tuesday = self.counted(self.last)
        assert self.origin.craft.replica.absorbed.cover(self.feed.stream) == absorbed

    def copies(self):
        self.settle()
        for host in self.hosts:
            host.write_checkpoint()
        return {host: self.backup(host) for host in self.hosts}

    def go_on(self, batches):
        for _ in range(batches):
            self.save(self.origin, within_s=10)
            self.wait(1)

    def lose_all(self, copies, off=()):
        for host, copy in copies.items():
            self.restore_files(host, copy)
        self.checker.on_total_loss([*copies.values()])
        for host in copies:
            if host not in off:
                self.boot(host)

    def lose_all_while_the_newest_copy_is_only_seen(self):
        """The others' trials end, but `last` goes off before it has released anything."""
        self.lose_all(self.monday | {self.last: self.tuesday[self.last]})
        self.last.craft._trial._end = lambda aside: None
        self.wait(8)
        self.last.crash()
        assert not any(host.craft.is_on_trial for host in self.hosts if host.craft)


@pytest.mark.parametrize("absorbed", [False, True])
@pytest.mark.parametrize("empty", [False, True])
def test_nothing_is_written_before_the_newest_copy_has_been_up(absorbed, empty):
    s = Loss(absorbed)
    s.lose_all_while_the_newest_copy_is_only_seen()
    if empty:
        s.wipe(s.origin)
        s.boot(s.origin)
    for _ in range(20):
        s.sensors[0].submit()
        s.wait(1)
    assert len(s.sensors[0].undecided) == 20
    assert s.counted(s.keepers[0]) == 1
    s.boot(s.last)
    s.end(batches=s.on_tuesday + 20)


@pytest.mark.parametrize("absorbed", [False, True])
def test_an_answer_that_comes_before_its_summary_is_heeded(absorbed):
    s = Loss(absorbed)
    newest = [(key, its.version) for key, its in s.last.craft.replica.summaries.items()]
    s.lose_all(s.monday | {s.last: s.tuesday[s.last]})
    replicas = [host.craft.replica for host in s.hosts if host is not s.last]
    for replica in replicas:
        replica.offer = lambda new, take=replica.offer: (
            (new.key, new.version) in newest or take(new)
        )
    s.sensors[0].submit()
    s.wait(20)
    assert not s.origin.craft.ready
    assert s.put(s.feed, 2) == "pending"
    for replica in replicas:
        del replica.offer
    s.restart(s.last)  # It takes what it has sent for received.
    s.end(batches=s.on_tuesday + 1)


@pytest.mark.parametrize("absorbed", [False, True])
@pytest.mark.parametrize("batches", [1, 2, 10])
@pytest.mark.parametrize("whose", ["last", "origin"])
def test_a_copy_from_a_history_that_the_fleet_has_left_harms_nothing(
    absorbed, batches, whose, image=False
):
    s = Loss(absorbed)
    s.lose_all(s.monday)
    s.settle()
    s.go_on(batches)
    host = getattr(s, whose)
    (s.restore if image else s.restore_files)(host, s.tuesday[host])
    s.boot(host)
    s.wait(10)
    s.go_on(30)
    s.settle()
    assert s.counted(s.origin) - batches - 30 in (1, s.on_tuesday)
    assert len(s.origin.craft.replica.summaries) == 1


def test_nor_does_an_image_once_an_era_has_begun():
    test_a_copy_from_a_history_that_the_fleet_has_left_harms_nothing(True, 10, "last", image=True)


@pytest.mark.parametrize("lost_before", [False, True])
def test_witnesses_that_were_retired_unawares_do_not_get_new_batches_erased(lost_before):
    s = Script(9, checker=RestoredChecker)
    unaware, s.others = s.others[3:], s.others[:3]
    for host in unaware:
        host.crash()
        s.retire(host.me, told=s.origin)
    s.wait(2)
    for island in (s.others[:2], s.keepers[1:]):
        s.partition([s.origin, *island])
        if lost_before and island == s.others[:2]:
            s.wipe(s.origin)
            s.boot(s.origin)
        s.wait(10)
        s.save(s.origin, within_s=8)
        s.mend()
        Loss.go_on(s, 25)
    assert lost_before or s.origin.craft.replica.absorbed[s.origin.me].before > 2
    s.wipe(s.origin)
    s.checker.on_total_loss([])
    s.partition([s.origin, *unaware])
    for host in (s.origin, *unaware):
        s.boot(host)
    assert s.put(s.open(s.origin), 1) == "saved"
    s.end(batches=1 + 2 * 26 + 1)


@patch("wakemap.replication.saving.roll._UNHEARD_ROUNDS", 2)
def test_nor_do_they_after_more_partitions_than_a_lost_disk_skips_rounds():
    s = Script(9, checker=RestoredChecker)
    unaware, s.others = s.others[3:], s.others[:3]
    for host in unaware:
        host.crash()
        s.retire(host.me, told=s.origin)
    for island in (s.others[:2], s.keepers[1:]) * 2:
        s.partition([s.origin, *island])
        s.wait(10)
        s.save(s.origin, within_s=8)
        s.mend()
        Loss.go_on(s, 25)
    assert round_of(max(s.origin.craft.replica.summaries)) == 5
    s.wipe(s.origin)
    s.checker.on_total_loss([])
    s.partition([s.origin, *unaware])
    for host in (s.origin, *unaware):
        s.boot(host)
    assert s.put(s.open(s.origin), 1) == "saved"
    s.end(batches=1 + 4 * 26 + 1)


def test_disks_that_are_lost_in_turn_skip_the_same_rounds():
    s = Script(7)
    s.others[0].crash()
    for host in s.keepers:
        s.wipe(host)
        s.boot(host)
        assert 1024 < round_of(s.open(host).stream) < 1040
        s.wait(2)


MOST = pytest.mark.xfail(reason="most craft are retired, and none has heard of it", strict=True)


@pytest.mark.parametrize("retired", [2, pytest.param(5, marks=MOST)])
def test_voters_that_were_retired_unawares_do_not_fork_a_stream(retired):
    s = Script(9, checker=RestoredChecker)
    s.partition([s.origin, *s.others[:2]])
    s.wait(10)
    s.save(s.origin, within_s=8)
    unaware, s.others = s.others[:retired], s.keepers
    for host in unaware:
        host.crash()
        s.retire(host.me, told=s.origin)
    s.mend()
    s.wait(5)
    for _ in range(4):
        s.restart(s.origin)
        Loss.go_on(s, 3)
    s.wipe(s.origin)
    s.checker.on_total_loss([])
    s.partition([s.origin, *unaware])
    for host in (s.origin, *unaware):
        s.boot(host)
    s.wait(3)
    assert s.put(s.open(s.origin), 1) == "saved"
    s.end(batches=2 + 12 + 1)


@skipping_no_rounds
def test_a_spare_that_has_never_run_is_no_witness():
    s = Loss(absorbed=True)
    s.lose_all_while_the_newest_copy_is_only_seen()
    s.add()
    for _ in range(20):
        s.sensors[0].submit()
        s.wait(1)
    s.boot(s.last)
    s.end(batches=s.on_tuesday + 20)


def test_an_era_does_not_wait_for_a_craft_that_is_off():
    s = Loss(absorbed=True)
    s.lose_all(s.monday)
    s.settle()
    s.last.crash()
    s.go_on(25)
    s.restore(s.last, s.tuesday[s.last])
    s.boot(s.last)
    s.end(batches=1 + 25)


def test_an_old_stream_that_cannot_be_closed_holds_up_no_later_ones_absorption():
    s = Loss(absorbed=False, size=9)
    (old,) = s.origin.craft.replica.summaries.values()
    for keeper in old.keepers[:2]:
        s.destroy(s.hosts[[host.me for host in s.hosts].index(keeper)])
        s.retire(keeper, told=s.last)
    s.origin.crash()
    s.wait(2)
    s.lose_all({host: s.backup(host) for host in s.hosts})
    s.announce_roster(s.last)
    s.settle()
    s.sensors[0]._idle.clear()
    s.go_on(2)
    keepers = s.open(s.origin).term.keepers
    s.partition([s.origin, *[host for host in s.hosts[1:] if host.me not in keepers][:2]])
    s.wait(10)
    s.go_on(1)
    assert len(s.origin.craft.replica.summaries) == 3
    s.mend()
    s.go_on(25)
    assert len(s.origin.craft.replica.summaries) == 2


def test_a_feed_of_a_stream_that_no_copy_has_is_absent():
    s = Loss(absorbed=True)
    feed = s.open(s.origin)
    s.lose_all(s.monday)
    assert s.decide(feed, 7) == "absent"


def test_a_craft_that_runs_twice_says_so():
    s = Script()
    copy = s.clone(s.origin, s.backup(s.origin))
    said = f"a second copy of this craft, at {s.origin.address}, to be stopped"
    assert s.clock.run_until(lambda: copy.craft.face.waiting_for() == [said], 20)


def test_a_copy_with_many_open_streams_makes_no_other_straight_after_its_boot():
    s = Script(6)
    for _ in range(5):
        s.origin.step(lambda craft: craft._origin._make_stream(s.feed.term.keepers, False))
    s.wait(0.01)
    s.restore_files(s.origin, s.backup(s.origin))
    s.partition([s.origin, *s.others])
    s.boot(s.origin)
    s.sensors[s.origin.me].submit()
    s.wait(7)
    assert len(s.checker.streams) == 6
    s.save(s.origin, within_s=5)


def restored_but_for(craft):
    s = Loss(absorbed=True)
    feed, intact = s.open(s.origin), [*s.keepers, *s.others][:craft]
    s.lose_all(s.monday, off=intact)
    for host in intact:
        s.restore(host, s.monday[host])  # As if it had been off since then.
        s.boot(host)
    s.settle()
    return s, feed


def test_a_feed_of_a_stream_that_no_disk_has_does_not_stay_pending():
    s, feed = restored_but_for(4)
    assert s.decide(feed, 7) == "absent"


@pytest.mark.parametrize("off", [1, 4])
def test_a_copy_that_nobody_used_harms_nothing_although_some_craft_were_only_off(off):
    s, _ = restored_but_for(off)
    assert s.put(s.open(s.origin), 1) == "saved"
    s.restore_files(s.last, s.tuesday[s.last])
    s.boot(s.last)
    s.wait(5)
    s.settle()


@pytest.mark.parametrize("batches", [1, 12])
def test_the_copy_of_a_craft_that_no_other_lists_brings_only_its_own_batches(batches):
    s = Loss(absorbed=False)
    added = s.add()
    s.announce_roster(s.origin)
    s.wait(5)
    s.save(added, within_s=10)
    s.go_on(2)
    s.lose_all(s.monday | {added: s.copies()[added]}, off=[added])
    s.checker.forgive(s.origin.me)
    s.go_on(batches)
    s.boot(added)
    s.end(batches=1 + batches + 1)
    assert added.craft.set_aside == {s.origin.me}


def restored_twice(more_lives=0):
    """With the copies of the first restore's history, which is the longer."""
    s = Loss(absorbed=True)
    s.lose_all(s.monday)
    s.settle()
    for _ in range(3):
        s.restart(s.origin)
        s.go_on(4)
    for _ in range(more_lives):
        move(s, [s.origin])
        s.boot(s.origin)
        s.settle()
        s.wait(2)
    first = s.copies()
    s.lose_all(s.monday)
    s.settle()
    s.go_on(5)
    return s, first


@pytest.mark.parametrize("whose", ["last", "origin"])
@pytest.mark.parametrize("restarts", [False, True])
def test_a_copy_from_after_another_restore_is_set_aside(whose, restarts):
    s, first = restored_twice()
    host = getattr(s, whose)
    s.restore_files(host, first[host])
    s.boot(host)
    assert s.clock.run_until(lambda: not host.disk.state.on_trial and not host.disk.copied, 10)
    assert host.craft.set_aside == {s.origin.me}
    if restarts:  # With the copy's checkpoint.
        s.restart(host)
    s.go_on(3)
    s.end(batches=1 + 5 + 3)


def test_so_is_one_that_has_had_more_lives_since():
    s, first = restored_twice(more_lives=3)
    s.restore_files(s.last, first[s.last])
    s.boot(s.last)
    s.end(batches=1 + 5)
    assert s.last.craft.set_aside == {s.origin.me}


@pytest.mark.parametrize("of_the_first", [1, 3, 6])
def test_of_copies_from_two_restores_only_one_history_is_used(of_the_first):
    s, first = restored_twice()
    s.lose_all(s.copies() | {host: first[host] for host in s.hosts[:of_the_first]})
    s.checker.forgive(s.origin.me)
    s.settle()
    s.go_on(3)
    s.settle()
    assert s.counted(s.origin) - 3 in (1 + 5, 1 + 12)


def test_a_copy_asks_a_craft_whose_roll_call_may_have_ended():
    s = Loss(absorbed=False)
    witness = next(host for host in s.others if host is not s.last)
    s.lose_all(s.monday, off=[s.origin, s.last])
    s.restore(witness, s.monday[witness])  # As if it had been off since then.
    for host in (witness, s.origin):
        s.boot(host)
    s.wait(10)
    witness.crash()
    witness.disk.checkpoint = s.monday[witness].checkpoint
    s.boot(s.last)
    assert s.clock.run_until(lambda: s.origin.craft.ready, 20)
    s.go_on(2)
    s.restore_files(s.last, s.tuesday[s.last])
    s.partition([witness, s.last])
    for host in (witness, s.last):
        s.boot(host)
    s.wait(20)
    assert s.last.craft.is_on_trial
    assert s.counted(witness) == 1
    s.end(batches=1 + 2)


def test_a_moved_folder_gives_what_it_alone_has_to_a_roll_call_that_is_open():
    s = Script(7, checker=RestoredChecker)
    s.partition([s.origin, *s.keepers[:2]])
    assert s.put(s.feed, 2) == "saved"
    moved = s.keepers[:2]
    for host in moved:
        s.restore_files(host, s.backup(host))
    s.wipe(s.origin)
    s.mend()
    s.boot(s.origin)
    s.wait(5)
    for host in moved:
        s.boot(host)
    s.end(batches=2)


def move(s, hosts):
    for host in hosts:
        host.write_checkpoint()
        s.restore_files(host, s.backup(host))


def test_folders_that_are_newer_than_their_witness_are_not_set_aside():
    s = Script(6, checker=RestoredChecker)
    holders, (witness, off) = [s.origin, *s.keepers], s.others
    off.crash()
    for _ in range(2):
        move(s, [s.origin])
        s.boot(s.origin)
        assert s.put(s.open(s.origin), 1) == "saved"
        s.wait(3)
        witness.crash()
    move(s, holders)
    for host in (witness, *s.keepers, s.origin):
        s.boot(host)
        s.wait(5)
    s.boot(off)
    s.end(batches=3)


@pytest.mark.parametrize("calls_kept", [8, 2])
def test_folders_that_forgot_their_witnesses_last_roll_call_are_not_set_aside(calls_kept):
    s = Script(5, checker=RestoredChecker)
    (witness,), image = s.others, None
    for _ in range(calls_kept + 2):
        move(s, [s.origin])
        s.boot(s.origin)
        with patch("wakemap.replication.saving.lives._MOST_CALLS", calls_kept):
            s.settle()
            s.wait(2)
        image = image or Loss.copies(s)[witness]
        assert s.put(s.open(s.origin), 1) == "saved"
    s.wait(2)
    move(s, [s.origin, *s.keepers])
    s.restore(witness, image)
    for host in s.hosts:
        s.boot(host)
    s.end(batches=calls_kept + 3)


def test_a_fleet_that_is_moved_after_a_partition_goes_by_each_crafts_latest_life():
    s = Script(7, checker=RestoredChecker)
    for _ in range(2):
        move(s, s.hosts)
        for host in s.hosts:
            s.boot(host)
        s.settle()
        assert not any(host.craft.set_aside for host in s.hosts)
        s.keepers[0].crash()
        s.wipe(s.origin)
        s.boot(s.origin)
        s.wait(5)
        s.partition(s.others)
        s.boot(s.keepers[0])
        assert s.ready(s.origin, within_s=10)
        for host in (s.origin, *s.others):
            assert s.put(s.open(host), 1, host) == "saved"
        s.wait(1)
        s.mend()
    s.end(batches=1 + 2 * 4)


def test_a_craft_that_the_copies_did_not_list_is_no_witness_against_their_history():
    s = Loss(absorbed=False, size=5)
    added = s.add()
    s.announce_roster(s.origin)
    s.wait(5)
    move(s, [s.origin])
    s.boot(s.origin)
    s.wait(10)
    added.crash()
    s.lose_all(s.tuesday)
    s.settle()
    for _ in range(3):  # So that its card replaces the one that the added craft has.
        s.restart(s.origin)
        s.wait(3)
    s.boot(added)
    s.wait(10)
    added.crash()
    s.go_on(5)
    s.wait(2)
    move(s, s.hosts[:-1])
    for host in s.hosts:
        s.boot(host)
    s.end(batches=s.on_tuesday + 5)


def test_a_batch_that_a_retired_craft_may_bring_to_a_restored_fleet_is_not_absent():
    s = Script(6, checker=RestoredChecker)
    copies, other = Loss.copies(s), s.others[0]
    assert s.put(s.feed, 2) == "saved"
    s.origin.crash()
    del copies[s.origin]
    Loss.lose_all(s, copies)
    s.retire(s.origin.me, told=other)
    assert s.ready(other, within_s=15)
    assert {s.put(s.feed, 2, other) for _ in range(10)} <= {"pending", "unknown"}
    s.boot(s.origin)
    s.wait(20)
    s.end(batches=2)


def test_a_late_copy_does_not_double_a_batch_that_was_just_called_absent():
    s = Script(7, checker=RestoredChecker)
    monday = Loss.copies(s)
    assert s.put(s.feed, 2) == "saved"
    for _ in range(4):
        s.restart(s.origin)
        s.open(s.origin)
    tuesday = Loss.copies(s)[s.others[0]]
    Loss.lose_all(s, monday)
    assert s.decide(s.feed, 2) == "absent"
    s.restore_files(s.others[0], tuesday)
    s.boot(s.others[0])
    s.wait(10)
    assert s.counted(s.keepers[0]) == 1


@pytest.mark.xfail(reason="each read would have to ask every craft first", strict=True)
def test_two_running_copies_both_answer_most_reads_in_a_whole_fleet():
    s = Script()
    copies = s.origin, s.clone(s.origin, s.backup(s.origin))
    s.wait(10)
    answered = [0, 0]
    for _ in range(100):
        s.wait(0.25)
        answered = [n + host.craft.ready for n, host in zip(answered, copies, strict=True)]
    assert min(answered) > 75


def test_two_running_copies_refuse_reads_until_one_is_stopped():
    """Either may have saved a batch that the other lacks."""
    s = Script()
    copy = s.clone(s.origin, s.backup(s.origin))
    s.wait(10)
    for _ in range(100):
        s.wait(0.25)
        assert not (s.origin.craft.ready and copy.craft.ready)
    s.destroy(copy)
    assert s.ready(s.origin, within_s=8)
    for _ in range(40):
        s.wait(0.25)
        assert s.origin.craft.ready


@pytest.mark.parametrize("all_at_once", [False, True])
def test_disks_that_were_restored_before_a_term_began_will_do_for_its_end(all_at_once):
    s = Loss(absorbed=False, size=9)
    if all_at_once:
        s.lose_all(s.tuesday)
    for host in () if all_at_once else s.hosts[1:]:
        s.wipe(host)
        s.boot(host)
        assert s.ready(host, within_s=10)
    s.settle()
    s.restart(s.origin)
    s.go_on(5)
    feed = s.open(s.origin)
    next(host for host in s.hosts[1:] if host.me not in feed.term.keepers).crash()
    s.wipe(s.origin)
    s.boot(s.origin)
    assert s.decide(feed, 1) == "absent"
    assert not s.origin.craft.ready


@pytest.mark.xfail(reason="three bad disks: an image of the origin, and two voters'", strict=True)
def test_a_stream_does_not_fork_although_all_shared_voters_have_images():
    s = Script(9)
    s.wait(12)
    s.origin.write_checkpoint()
    shared, near = s.others[:2], s.others[2:]
    rest(s)
    backups = {host: s.backup(host) for host in (s.origin, *shared)}
    for side in (near, s.keepers):
        s.partition([s.origin, *shared, *side])
        for host, backup in backups.items():
            s.restore(host, backup)
            s.boot(host)
        save_on_a_new_feed(s)
        s.wait(2)
    s.end(batches=3)

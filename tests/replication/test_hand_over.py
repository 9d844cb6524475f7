"""A retirement loses nothing that any craft still has, however late that craft hears of it."""

import dataclasses

import pytest
from msgspec.structs import replace
from replication.script import GOSSIP, Script
from sizes import FULL

from wakemap.lab.dst import toy
from wakemap.lab.dst.checker import Checker
from wakemap.lab.dst.hosts import Disk
from wakemap.lab.dst.retirements import Retirements
from wakemap.lab.dst.world import Weather
from wakemap.replication import HandedOver, Item, Whole, wire

LINKS = pytest.mark.parametrize("in_range", [None, lambda a, b: True], ids=["links", "radios"])


def save_on_an_island(s, island, last):
    s.partition(island)
    for number in range(2, last + 1):
        assert s.decide(s.feed, number) == "saved"


def retire(s, hosts, **how):
    for host in hosts:
        s.retire(host.me, told=s.others[-1], **how)


def power_cut(s):
    """It takes the checkpoints too, which only shorten a catch-up."""
    for host in s.hosts:
        host.crash()
        host.disk.checkpoint = []
    for host in s.hosts:
        s.boot(host)


def heirs_of(s, host):
    notes = (note for other in s.serving for note in other.craft.members.notes(other.me))
    return sum(isinstance(note, HandedOver) and host.me in note.crafts for note in notes)


def end_finely(s, batches):
    s.end(batches)
    s.settle(within_s=12, finely=True)


@LINKS
@pytest.mark.parametrize("restart", [False, True])
def test_an_island_that_is_retired_hands_over_when_it_returns(in_range, restart):
    s = Script(8, in_range)
    save_on_an_island(s, island := [s.origin, *s.keepers], 5)
    retire(s, island)
    s.wait(100)
    if restart:
        power_cut(s)
    end_finely(s, batches=5)
    assert s.clock.run_until(lambda: all(heirs_of(s, host) >= 3 for host in island), 15)
    for host in island:
        s.destroy(host)
    power_cut(s)
    end_finely(s, batches=5)


def test_a_long_summary_is_handed_over_on_a_lossy_link():
    s = Script(8)
    save_on_an_island(s, island := [s.origin, *s.keepers], 900)
    retire(s, island)
    s.mend()
    s.network.set_weather(Weather(delay_s=0.15, loss=0.15, repeats=0.3))
    s.settle(finely=True)


def test_the_origin_alone_hands_over_after_a_power_cut():
    s = Script(8)
    save_on_an_island(s, island := [s.origin, *s.keepers], 3)
    for keeper in s.keepers:
        s.destroy(keeper)
    retire(s, island)
    s.announce_roster(s.origin)
    s.wait(0.01)
    power_cut(s)
    end_finely(s, batches=3)


def test_a_retired_craft_that_knows_one_address_finds_three_heirs():
    s = Script(8)
    s.origin.crash()
    retire(s, [s.origin])
    s.wait(3)
    s.origin.disk.checkpoint = []
    s.origin.settings = dataclasses.replace(s.origin.settings, seeds=[s.others[0].address])
    s.origin.boot()
    assert s.clock.run_until(lambda: heirs_of(s, s.origin) >= 3, 20)


def test_busy_craft_that_are_retired_through_another_lose_nothing():
    s = Script(8)
    s.lose([GOSSIP, [s.origin, *s.keepers]])
    assert s.put(s.feed, 2) == "saved"
    retire(s, [s.origin, *s.keepers])
    end_finely(s, batches=2)


def test_a_roster_that_only_the_retired_craft_has_reaches_the_fleet():
    s = Script(5)
    s.retire(s.origin.me, told=s.origin)
    s.wait(5)
    assert all(host.craft.face.roster.retired for host in s.hosts)


@pytest.mark.parametrize("origin_too", [True, False])
def test_a_stream_outlives_all_its_holders_and_every_checkpoint(origin_too):
    s = Script(8)
    s.wait(8)
    s.origin.crash()
    if origin_too:
        s.destroy(s.origin)
        retire(s, [s.origin])
    for keeper in s.keepers:
        s.destroy(keeper)
        retire(s, [keeper])
        s.wait(3)
    s.wipe(s.origin)
    power_cut(s)
    end_finely(s, batches=1)


def test_a_keeper_publishes_its_tail_and_opens_no_term_before_an_island_returns():
    s = Script(9)
    *gone, staying = s.keepers
    s.lose([GOSSIP])
    assert s.put(s.feed, 2) == "saved"
    s.wait(0.01)
    save_on_an_island(s, island := [s.origin, *gone], 4)
    retire(s, island)
    s.network.drops = None
    assert s.clock.run_until(lambda: s.counted(staying) == 2, 20)
    s.wait(20)
    assert staying.craft.replica.version(s.feed.stream) == (0, 2)
    end_finely(s, batches=4)


def test_a_term_that_retired_voters_elected_hides_no_batch():
    s = Script(12)
    voters = [host for host in s.others if host.me in s.feed.term.voters][:7]
    s.partition(island := [s.origin, *voters])
    assert s.clock.run_until(lambda: s.origin.craft.replica.version(s.feed.stream)[0], 20)
    s.save(s.origin, within_s=10)
    for host in island:
        s.retire(host.me, told=s.keepers[0])
    assert {s.put(s.feed, 2, s.keepers[0]) for _ in range(10)} == {"pending"}
    s.end(batches=2)


class ReadsAwaitNoRetiredCraft(Checker):
    def _unsolvable(self, host, saved):
        return self.retired.issuperset(saved.call.place[0].term.keepers[:2])


class LaterTermsMayBeShorter(Checker):
    """With three bad disks. No craft's count may fall even so."""

    def _on_published(self, summary):
        self._stream(summary).published.clear()
        super()._on_published(summary)


@pytest.mark.parametrize("claimed", [False, True])
def test_a_hand_over_makes_up_for_the_lost_disk_of_a_keeper_that_stays(claimed):
    s = Script(8, checker=LaterTermsMayBeShorter if claimed else Checker)
    gone, staying, _ = s.keepers
    image = s.backup(staying)
    save_on_an_island(s, [s.origin, gone, staying], 5)
    s.restore(staying, image if claimed else Disk())
    s.partition(island := [s.origin, gone])
    s.boot(staying)
    retire(s, island)
    if claimed:
        near, told = s.others[0], []
        near.step(lambda craft: craft.submit(s.feed, 9, None, told.append))
        assert s.clock.run_until(lambda: near.craft.replica.version(s.feed.stream)[0], 20)
    s.mend()
    s.wait(15)
    s.end(batches=5)


@pytest.mark.parametrize("roll_call", ["is open", "has ended"])
def test_keepers_with_replaced_disks_call_nothing_absent_that_the_origin_may_hand_over(roll_call):
    s = Script(8)
    save_on_an_island(s, [s.origin, *s.keepers], 2)
    for host in (s.origin, *s.others[1:2] * (roll_call == "is open")):
        host.crash()
    for keeper in s.keepers:
        s.wipe(keeper)
        s.boot(keeper)
    s.mend()
    retire(s, [s.origin])
    s.wait(8)
    assert {s.put(s.feed, 2, s.others[0]) for _ in range(12)} == {"pending"}
    s.boot(s.origin)
    s.boot(s.others[1])
    s.end(batches=2)


def test_a_keeper_that_has_handed_over_is_no_bad_disk():
    s = Script(8)
    leaving, staying, _ = s.keepers
    save_on_an_island(s, [s.origin, leaving, staying], 5)
    s.wait(1)
    s.partition([s.origin, staying])
    retire(s, [leaving])
    assert s.clock.run_until(lambda: heirs_of(s, leaving) >= 3, 20)
    s.destroy(leaving)
    for host in s.origin, staying:
        s.wipe(host)
        s.boot(host)
    s.end(batches=5)


@pytest.mark.parametrize("stolen", [False, True])
def test_every_craft_decides_the_feed_of_a_craft_that_is_retired_after_others(stolen):
    s = Script(9)
    for host in s.others[2:4]:
        s.destroy(host)
        retire(s, [host], stolen=stolen)
    retire(s, [s.origin])
    s.wait(3)
    assert [s.decide(s.feed, 2, host) for host in s.others[:2]] == ["absent"] * 2


def test_the_wait_for_an_island_that_is_sunk_ends():
    s = Script(8)
    for host in (island := [s.origin, *s.keepers]):
        s.destroy(host)
    retire(s, island)
    s.wait(32)
    told = []
    s.others[0].step(lambda craft: craft.submit(s.feed, 2, None, told.append))
    assert [outcome.state for outcome in told] == ["unknown"]


@pytest.mark.parametrize("keepers", [1, 2])
def test_a_tail_counts_only_if_two_keepers_hand_it_over(keepers):
    s = Script(8)
    s.lose([GOSSIP])
    s.partition(island := [s.origin, *s.keepers[:keepers]])
    s.send(s.feed, 2)
    s.wait(0.1)
    s.destroy(s.origin)
    for keeper in s.keepers[keepers:]:
        s.destroy(keeper)
    retire(s, [s.origin, *s.keepers])
    for host in island[1:]:
        s.announce_roster(host)
    s.mend()
    s.wait(10)
    s.end(batches=keepers)


def test_a_keeper_that_takes_a_published_batch_for_a_tail_still_settles_it():
    s = Script(8)
    holder = s.keepers[0]
    s.lose([GOSSIP, None, [holder]])
    assert s.put(s.feed, 2) == "saved"
    s.partition([holder])
    s.wait(1)
    for host in (s.origin, *s.keepers[1:]):
        s.destroy(host)
    retire(s, [s.origin, *s.keepers])
    s.announce_roster(holder)
    end_finely(s, batches=2)


@pytest.mark.parametrize("returning", [1, 2])
def test_keepers_that_are_retired_before_a_sunk_origin_lose_nothing(returning):
    s = Script(8)
    save_on_an_island(s, [s.origin, *s.keepers], 3)
    s.wait(1)
    for host in (s.origin, *s.keepers[returning:]):
        s.destroy(host)
    retire(s, s.keepers)
    for keeper in s.keepers:
        s.announce_roster(keeper)
    s.mend()
    s.wait(20)
    assert (s.counted(s.others[0]), heirs_of(s, s.keepers[0]) > 0) == (3, True)
    retire(s, [s.origin])
    end_finely(s, batches=3)


def test_a_tail_that_is_not_on_a_keepers_disk_saves_no_batch():
    s = Script(8)
    sound, full, off = s.keepers
    off.crash()
    full.disk_full = True
    s.send(s.feed, 2)
    s.wait(0.05)
    retire(s, [sound, full])
    for keeper in sound, full:
        s.announce_roster(keeper)
    s.wait(5)
    assert (s.put(s.feed, 2), s.counted(s.origin)) == ("pending", 1)
    s.boot(off)
    assert s.decide(s.feed, 2) == "saved"


@pytest.mark.parametrize("then", ["later", "after a restart", "they are shut out"])
def test_keepers_that_return_late_make_up_for_the_origins_lost_disk(then):
    s = Script(8, checker=ReadsAwaitNoRetiredCraft)
    save_on_an_island(s, [s.origin, *(late := s.keepers[:2])], 3)
    s.wipe(s.origin)
    s.partition(late)
    retire(s, late)
    s.boot(s.origin)
    assert s.ready(s.origin, 15)
    if then == "after a restart":
        s.wait(1)
        s.restart(s.origin)
    for _ in range(10):
        s.save(s.origin, within_s=15)
        s.wait(4)
    assert s.origin.craft.replica.version(s.feed.stream) == (0, 1)
    if then == "they are shut out":
        s.checker.streams[s.feed.stream].published.clear()  # They are given up.
        retire(s, late, stolen=True)
        assert s.clock.run_until(lambda: s.origin.craft.replica.summaries[s.feed.stream].heir, 20)
    else:
        s.mend()
        s.wait(15)
        s.end(batches=13)


class RoundsMayBeFinishedEarly(ReadsAwaitNoRetiredCraft):
    def _on_absorbed(self, heir):
        """A craft that boots from an image cannot know of the stream before it is handed over."""


def forgotten_on_retired_keepers(image=False):
    s = Script(9, checker=RoundsMayBeFinishedEarly if image else ReadsAwaitNoRetiredCraft)
    late, disk = s.others[:2], s.backup(s.origin) if image else Disk()
    for island in late, s.others[2:4], s.keepers[:2]:
        s.partition([s.origin, *island])
        s.wait(10)
        s.save(s.origin, within_s=15)
        if island is late:
            s.restore(s.origin, disk)
            for host in late:
                host.crash()
            retire(s, late)
        s.mend()
        s.boot(s.origin)
        s.sensors[s.origin.me]._idle.clear()
        for _ in range(15):
            s.wait(2)
            s.save(s.origin, within_s=15)
    return s, late


IMAGE = pytest.mark.xfail(reason="its craft cannot tell", raises=AssertionError, strict=True)


@pytest.mark.parametrize("image", [False, pytest.param(True, marks=IMAGE)])
def test_keepers_that_return_late_bring_a_stream_that_its_origin_has_forgotten(image):
    s, late = forgotten_on_retired_keepers(image)
    for host in late:
        s.boot(host)
    s.wait(15)
    assert s.counted(s.others[-1]) == 49


def test_an_origin_that_hears_of_their_shutting_out_first_awaits_their_heirs():
    s, late = forgotten_on_retired_keepers()
    s.partition([s.origin, *s.keepers])
    for host in late:
        s.boot(host)
    assert s.clock.run_until(lambda: all(heirs_of(s, host) for host in late), 30)
    for host in late:
        s.retire(host.me, told=s.origin, stolen=True)
    for _ in range(5):
        s.wait(1)
        s.save(s.origin, within_s=15)
    s.end(batches=49 + 5)


@pytest.mark.parametrize(
    "shut_out",
    [True, pytest.param(False, marks=pytest.mark.xfail(reason="they may return", strict=True))],
)
def test_a_lost_disks_stream_is_finished_though_two_of_its_keepers_have_sunk(shut_out):
    s = Script(8)
    s.wipe(s.origin)
    for host in (sunk := s.keepers[:2]):
        s.destroy(host)
    retire(s, sunk)
    s.boot(s.origin)
    assert s.ready(s.origin, 15)
    s.save(s.origin, within_s=15)
    retire(s, sunk, stolen=shut_out)
    for _ in range(20):
        s.save(s.origin, within_s=15)
        s.wait(3)
    assert s.origin.craft.replica.absorbed[s.origin.me].before


@pytest.mark.xfail(reason="only a command shuts them out", strict=True)
def test_a_moved_origins_old_feed_ends_once_its_retired_keepers_have_handed_over():
    s = Script(8)
    late = s.keepers[:2]
    s.restore_files(s.origin, s.backup(s.origin))
    retire(s, late)
    s.wait(15)
    s.boot(s.origin)
    assert s.decide(s.feed, 2) == "absent"


def test_an_origin_that_lost_its_disk_publishes_the_tail_of_its_one_keeper_that_stays():
    s = Script(8)
    sunk = s.keepers[:2]
    s.lose([GOSSIP])
    assert s.put(s.feed, 2) == "saved"
    s.wait(0.01)
    s.wipe(s.origin)
    for host in sunk:
        s.destroy(host)
    s.mend()
    retire(s, sunk)
    s.boot(s.origin)
    assert s.ready(s.origin, 20)
    s.end(batches=2)


@pytest.mark.xfail(reason="a restart forgets how it was published", strict=True)
def test_the_tail_of_a_barred_stream_is_not_called_saved_after_a_restart():
    s = barred_with_a_tail(is_kept=True)
    s.restart(s.origin)
    assert s.put(s.feed, 2) == "pending"


def barred_with_a_tail(is_kept):
    s = Script(8)
    s.lose([(wire.Append, wire.Keep), None, s.keepers[:2] if is_kept else None])
    assert s.put(s.feed, 2) == "pending"
    s.restore_files(s.origin, s.backup(s.origin))
    for host in (sunk := s.keepers[:2]):
        s.destroy(host)
    retire(s, sunk)
    s.boot(s.origin)
    assert s.ready(s.origin, 15)
    assert {s.put(s.feed, 2) for _ in range(10)} == {"pending"}
    return s


@pytest.mark.parametrize("is_kept", [False, True])
def test_the_tail_of_a_barred_stream_is_not_called_saved(is_kept):
    s = barred_with_a_tail(is_kept)
    assert s.counted(s.others[0]) == 1 + is_kept
    s.mend()
    retire(s, s.keepers[:2], stolen=True)
    assert s.decide(s.feed, 2) == "saved"


def test_a_keeper_saves_the_term_that_it_has_won_without_a_wait():
    s = Script(8)
    holder, gone, _ = s.keepers
    s.partition([s.origin, holder])
    s.send(s.feed, 2)
    s.wait(0.1)
    for host in (s.origin, gone):
        s.destroy(host)
    s.wait(20)
    s.mend()
    retire(s, [s.origin, gone])
    assert s.clock.run_until(lambda: holder.craft._ledger.held(s.feed.stream).epoch, 20)
    assert s.clock.run_until(lambda: s.counted(holder) == 2, 0.5)


def test_craft_that_are_shut_out_hand_over_nothing():
    s = Script(8)
    save_on_an_island(s, island := [s.origin, *s.keepers], 3)
    retire(s, island)
    for host in island:
        s.announce_roster(host)
    retire(s, island, stolen=True)
    s.wait(3)
    s.mend()
    s.wait(20)
    assert {s.counted(host) for host in s.serving} == {1}
    assert not s.origin.craft.face.roster.handing_over


def test_a_stolen_craft_can_add_nothing():
    s = Script(6)
    retire(s, [s.origin], stolen=True)
    s.wait(3)
    summary = s.origin.craft.replica.summaries[s.feed.stream]
    whole = toy.CODEC.whole(replace(summary, n=2, body=toy.fold(summary.body, 0)))
    forged = wire.encode(wire.Bequest(1, len(whole.data), 0, whole, False))
    s.others[-1].step(lambda craft: craft.receive(s.origin.me, s.origin.address, forged))
    s.end(batches=1)


def test_no_card_shows_a_hand_over_that_is_not_on_disk():
    s = Script(8)
    s.partition([s.origin])
    heir = s.others[-1]
    heir.disk_full = True
    retire(s, [s.origin])
    heir.step(lambda craft: craft.estate.take(s.origin.me, *Item(Whole(s.origin.me, 0, 0, b""))))
    s.wait(5)
    assert not heirs_of(s, s.origin)
    heir.disk_full = False
    s.wait(5)
    assert heirs_of(s, s.origin) == 1


@pytest.mark.parametrize("seed", range(48 if FULL else 4))
def test_no_storm_of_retirements_loses_a_batch(seed):
    Retirements(seed).run()


def test_batches_are_decided_in_30_s_after_a_storm_of_retirements_on_radios():
    Retirements(5734).run()


def test_rosters_of_two_folders_both_hold_at_every_craft():
    s = Script(8)
    s.partition([s.origin, *s.keepers])
    before = s.roster
    s.retire(s.others[0].me, told=s.origin, stolen=True)
    s.roster = replace(before, version=before.version + 1, discards={"craft-000": 1})
    s.announce_roster(s.others[-1])
    s.wait(3)
    s.mend()
    s.wait(15)
    power_cut(s)
    for host in (s.origin, s.others[-1]):
        roster = host.craft.face.roster
        assert (roster.retired, roster.generation(0)) == ({s.others[0].me}, 1)

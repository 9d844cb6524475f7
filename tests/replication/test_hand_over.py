"""A retirement loses nothing that any craft still has, however late that craft hears of it."""

import dataclasses

import pytest
from msgspec.structs import replace
from replication.script import LINKS, Script
from replication.test_links import await_no_piece, forget
from replication.test_tails import MOMENTS, interrupted

from wakemap.lab.dst.world import Weather
from wakemap.replication.saving.bequest import LAST


def power_cut(s):
    s.stop(*s.hosts)
    s.start(*s.hosts)


def end_finely(s, batches):
    s.end(batches)
    s.settle(within_s=12, finely=True)


def hand_over(s, hosts, within_s=20):
    assert s.clock.run_until(lambda: all(s.heirs(host) >= 3 for host in hosts), within_s)
    for host in hosts:
        s.sell(host)


@LINKS
@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("apart_s", [20, pytest.param(100, marks=pytest.mark.long)])
def test_an_island_that_is_retired_hands_over_when_it_returns(in_range, restart, apart_s):
    s = Script(8, in_range)
    s.on_island(s.keepers, batches=4)
    s.retire_all(island := [s.origin, *s.keepers])
    s.wait(apart_s)
    if restart:
        power_cut(s)
    end_finely(s, batches=5)
    hand_over(s, island, within_s=15)
    power_cut(s)
    end_finely(s, batches=5)


def test_a_long_summary_is_handed_over_on_a_lossy_link():
    s = Script(8)
    s.on_island(s.keepers, batches=450)
    s.retire_all([s.origin, *s.keepers])
    s.mend()
    s.network.set_weather(Weather(delay_s=0.15, loss=0.15, repeats=0.3))
    s.settle(finely=True)


def test_the_origin_alone_hands_over_after_a_power_cut():
    s = Script(8)
    s.on_island(s.keepers, batches=2)
    s.sink(*s.keepers)
    s.retire_all([s.origin, *s.keepers])
    s.announce_roster(s.origin)
    s.wait(0.01)
    power_cut(s)
    end_finely(s, batches=3)


def test_a_retired_craft_that_knows_one_address_finds_three_heirs():
    s = Script(8)
    s.origin.crash()
    s.retire_all([s.origin])
    s.wait(3)
    s.origin.disk.checkpoint = []
    s.origin.settings = dataclasses.replace(s.origin.settings, seeds=[s.others[0].address])
    s.origin.boot()
    hand_over(s, [s.origin])


@MOMENTS
@pytest.mark.parametrize("returning", ["origin", "keepers", "all"])
def test_craft_that_are_retired_in_the_middle_of_a_save_lose_nothing(moment, returning):
    s = interrupted(moment, size=8)
    s.retire_all(s.three)
    back = {"origin": s.three[:1], "keepers": s.three[1:], "all": s.three}[returning]
    s.sink(*(host for host in s.three if host not in back))
    s.start(*back)
    hand_over(s, back)
    end_finely(s, batches=1 + any(host in s.holders for host in back))


def test_a_roster_that_only_the_retired_craft_has_reaches_the_fleet():
    s = Script(5)
    s.retire(s.origin.me, told=s.origin)
    s.wait(5)
    assert all(host.craft.face.roster.retired for host in s.hosts)


def test_a_retired_craft_folds_nothing_more():
    s = Script()
    s.retire(s.origin.me, told=s.origin)
    s.announce_roster(s.keepers[0])
    assert s.put(s.feed, 2) == "pending"
    s.end(batches=1)


@pytest.mark.parametrize("origin_too", [True, False])
def test_a_batch_outlives_all_its_holders_and_a_power_cut(origin_too):
    s = Script(8)
    s.wait(25)  # For a checkpoint.
    s.origin.crash()
    for host in [s.origin] * origin_too + s.keepers:
        s.write_off(host)
        s.wait(3)
    s.wipe(s.origin)
    power_cut(s)
    end_finely(s, batches=1)


@pytest.mark.parametrize("as_image", [False, True])
def test_a_hand_over_makes_up_for_the_bad_disk_of_a_keeper_that_stays(as_image):
    s = Script(8)
    gone, staying, _ = s.keepers
    image = s.backup(staying)
    feed = s.on_island([gone, staying], batches=4)
    s.partition(island := [s.origin, gone])
    s.put_back({staying: image}, as_images=True) if as_image else s.lose_disks(staying)
    s.retire_all(island)
    s.wait(3)
    assert s.decide(feed, 4, s.others[0]) == s.decide(feed, 9, s.others[0]) == "saved"
    s.end(batches=6)


def test_the_origin_hands_over_what_its_keepers_have_lost():
    s = Script(8)
    feed = s.on_island(s.keepers)
    s.stop(s.origin, s.others[1])
    s.lose_disks(*s.keepers)
    s.mend()
    s.retire_all([s.origin])
    s.wait(3)
    assert s.decide(feed, 1, s.others[0]) == "saved"
    s.start(s.origin, s.others[1])
    s.end(batches=2)


def test_a_keeper_that_has_handed_over_is_no_bad_disk():
    s = Script(8)
    leaving, staying, _ = s.keepers
    s.on_island([leaving, staying], batches=4)
    s.partition([s.origin, staying])
    s.retire_all([leaving])
    hand_over(s, [leaving])
    s.lose_disks(s.origin, staying)
    s.end(batches=5)


def test_what_keepers_have_handed_over_mends_a_fork():
    s = Script(9)
    image, first, second = s.backup(s.origin), s.keepers[:2], s.others[:2]
    for island, apart in (first, second), (second, first):
        s.partition([s.origin, *island], apart)
        s.put_back({s.origin: image}, as_images=island is second)
        s.fresh(2)
    s.sink(s.origin)
    s.retire_all(first + second)
    for island, apart in (first, second), (second, first):
        s.partition([host for host in apart if host in s.hosts])
        hand_over(s, island)
    s.end(batches=5)


@pytest.mark.parametrize("stolen", [False, True])
@pytest.mark.parametrize("sunk", [1, 4])
def test_any_craft_decides_the_calls_of_one_that_is_retired(stolen, sunk):
    s = Script(9)
    s.sink(*(gone := [s.origin, *s.keepers][:sunk]))
    s.retire_all(gone, stolen=stolen)
    s.wait(3)
    for host in s.others[:2]:
        assert s.decide(s.feed, 1, host) == s.decide(s.feed, 2, host) == "saved"
    s.end(batches=2)


@pytest.mark.parametrize("stolen", [False, True])
def test_a_call_that_craft_beyond_a_cut_have_saved_counts_once(stolen):
    s = Script(9)
    feed = s.on_island([*s.keepers[:2], s.others[1]])
    s.wait(2)
    s.retire_all(retired := [s.origin, *s.keepers[:2]], told=s.others[0], stolen=stolen)
    s.sink(*retired * stolen)
    assert s.decide(feed, 1, s.others[0]) == "saved"
    s.end(batches=2)


@pytest.mark.parametrize("returning", [1, 2])
def test_keepers_that_are_retired_before_a_sunk_origin_lose_nothing(returning):
    s = Script(8)
    s.on_island(s.keepers[:2], batches=2)
    s.sink(s.origin, *s.keepers[returning:])
    s.retire_all(s.keepers)
    for keeper in s.keepers:
        s.announce_roster(keeper)
    s.mend()
    hand_over(s, s.keepers[:returning])
    s.end(batches=3)
    s.retire_all([s.origin])
    end_finely(s, batches=3)


@pytest.mark.parametrize("then", ["nothing", "restart", "move"])
def test_a_pending_batch_outlasts_the_retirement_of_its_keepers(then):
    s = Script(6)
    s.partition([s.origin, s.keepers[0]])
    assert s.put(s.feed, 2) == "pending"
    s.write_off(*s.keepers[1:], told=s.origin)
    if then == "move":
        s.move_folders(s.origin)
        s.wait(5)
    if then != "nothing":
        s.restart(s.origin)
    assert {s.put(s.feed, 2) for _ in range(5)} == {"pending"}
    s.mend()
    assert s.decide(s.feed, 2) == "saved"
    s.end(batches=2)


def test_a_batch_that_is_not_on_a_retired_keepers_disk_is_not_saved_by_it():
    s = Script(8)
    sound, full, _ = s.keepers
    s.partition([s.origin, sound, full])
    full.disk_full = True
    s.send(s.feed, 2)
    s.wait(0.05)
    s.retire_all([sound, full], told=sound)
    s.wait(5)
    assert (s.put(s.feed, 2), s.counted(s.origin)) == ("pending", 1)
    s.mend()
    assert s.decide(s.feed, 2) == "saved"


def test_craft_that_are_shut_out_hand_over_nothing():
    s = Script(8)
    s.on_island(s.keepers, batches=2)
    s.retire_all(island := [s.origin, *s.keepers])
    for host in island:
        s.announce_roster(host)
    s.retire_all(island, stolen=True)
    s.wait(3)
    s.mend()
    s.wait(20)
    assert {s.counted(host) for host in s.serving} == {1}
    assert not s.origin.craft.face.roster.handing_over


def test_a_stolen_craft_that_ignores_its_retirement_can_add_nothing():
    s = Script(8)
    s.on_island(s.keepers, batches=2)
    s.retire_all(island := [s.origin, *s.keepers], stolen=True)
    s.wait(3)
    s.cut((other, stolen) for other in s.others for stolen in island)
    s.fresh()
    s.wait(20)
    assert {s.counted(host) for host in s.serving} == {1}


def test_no_craft_shows_a_hand_over_that_is_not_on_its_disk():
    s = Script(8)
    s.on_island(s.keepers[:2])
    s.partition([s.origin, heir := s.others[-1]], s.keepers[:2])
    heir.disk_full = True
    s.retire_all([s.origin], told=heir)
    s.wait(15)
    assert not s.heirs(s.origin)
    heir.disk_full = False
    assert s.clock.run_until(lambda: s.heirs(s.origin) == 1, 15)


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


def test_a_retired_craft_s_feed_takes_one_window_of_new_numbers_and_any_repeat():
    s = Script(5)
    s.sink(s.origin)
    s.retire_all([s.origin], told=(other := s.keepers[0]))
    assert {s.decide(s.feed, number, other) for number in range(2, 34)} == {"saved"}
    assert "is retired; open a new feed" in s.send(s.feed, 34, other).outcome.why
    assert s.put(s.feed, 1, other) == "saved"
    s.end(batches=33)
    s.send(s.feed, 34, other, skips=True)
    s.end(batches=34)


def only_the_heir_is_left(s, heir):
    assert s.clock.run_to(lambda: s.heirs(s.origin) == 1, 20)
    s.stop(*s.hosts)
    s.sell(s.origin)
    s.lose_disks(*(host for host in s.hosts if host is not heir))
    s.start(heir)


@LINKS
@pytest.mark.parametrize("as_image", [False, True])
def test_an_heir_that_loses_its_disk_just_before_the_end_gets_all_again(in_range, as_image):
    s = Script(8, in_range)
    s.on_island(s.keepers, batches=2)
    s.partition([s.origin], s.keepers)
    s.retire_all([s.origin], told=(heir := s.others[0]))
    s.announce_roster(s.origin)
    image, ends = s.backup(heir), []

    def is_the_end(_, __, message):
        ends.append(getattr(message, "data", None) == LAST)
        return ends[-1]

    s.network.drops = is_the_end
    s.partition([s.origin, heir], s.keepers)
    assert s.clock.run_until(lambda: any(ends), 20)
    s.put_back({heir: image}, as_images=True) if as_image else s.lose_disks(heir)
    s.announce_roster(heir)
    s.network.drops = lambda source, target, _: (
        source == s.origin.address and target != heir.address
    )
    s.partition(s.keepers)
    only_the_heir_is_left(s, heir)
    s.end(batches=3)


def test_an_heir_writes_down_the_heads_that_it_had_only_heard_of():
    s = Script(8)
    s.restart(heir := s.others[0])
    heir.checkpoint_every_s = 1000.0
    s.wait(25)
    s.on_island(s.keepers[1:], host=s.keepers[0])
    s.mend()
    assert s.clock.run_until(lambda: s.counted(heir) == s.counted(s.origin) == 2, 20)
    s.cut((s.origin, host) for host in s.hosts if host is not heir)
    s.retire_all([s.origin], told=s.origin)
    only_the_heir_is_left(s, heir)
    s.end(batches=2)


def test_an_heir_stores_no_piece_of_a_head_that_it_has_only_heard_of():
    s = Script(8)
    s.restart(heir := s.others[0])
    heir.checkpoint_every_s = 1000.0
    s.wait(25)
    s.partition([s.origin, *s.keepers])
    for _ in range(2):
        s.restart(writer := s.keepers[0])
        s.fresh(host=writer)
        s.partition(s.keepers)
    s.mend()
    assert s.clock.run_until(lambda: s.origin.disk.cold("ogh"), 60)
    assert s.counted(heir) == 3
    s.cut((s.origin, host) for host in s.hosts if host is not heir)
    s.network.drops = lambda _, __, message: getattr(message, "data", None) == LAST
    s.retire_all([s.origin], told=s.origin)
    assert s.clock.run_to(lambda: heir.disk.cold("ogh"), 20)
    s.stop(*s.hosts)
    s.lose_disks(*(host for host in s.hosts if host is not heir))
    s.start(heir)
    s.end(batches=3)


@LINKS
@pytest.mark.parametrize("is_written", [False, True])
def test_a_second_bequest_of_a_craft_is_confirmed_only_by_the_heir_s_disk_too(in_range, is_written):
    """The craft first hands over from an old copy. Then its own disk turns up."""
    s = Script(8, in_range)
    copy = s.backup(s.origin)
    s.on_island(s.keepers[:2], batches=2)
    own, heir = s.backup(s.origin), s.others[0]
    s.sink(*s.keepers[:2])
    s.put_back({s.origin: copy})
    s.cut((s.origin, host) for host in s.hosts if host is not heir)
    s.retire_all([s.origin], told=heir)
    assert s.clock.run_until(lambda: s.origin.craft.bequeathing.heirs, 20)
    if is_written:  # Only the last word then needs its disk.
        s.wait(3)
        heir.write_checkpoint()
    heir.disk_full = True
    s.put_back({s.origin: own})
    assert not s.clock.run_until(lambda: s.origin.craft.bequeathing.heirs, 30)
    heir.disk_full = False
    assert s.clock.run_to(lambda: s.origin.craft.bequeathing.heirs, 15)
    only_the_heir_is_left(s, heir)
    s.retire_all(s.keepers[:2], stolen=True)
    s.end(batches=3)


def test_heirs_have_room_for_the_pieces_of_a_bequest_beside_their_own(monkeypatch):
    s = Script(9)
    image, first, second = s.backup(s.origin), s.hosts[1:3], s.hosts[3:5]
    for island, apart in (first, second), (second, first):
        s.partition([s.origin, *island], apart)
        s.put_back({s.origin: image}, as_images=True)
        s.fly(2, 1)
        s.wait(40)  # Until its keepers have let the first of those heads go.
    s.sink(s.origin)
    forget(s, "oh", second)
    s.retire_all(first)
    for host in first:
        s.announce_roster(host)
    await_no_piece(monkeypatch)
    s.limit(pieces=0)
    s.partition(second)
    hand_over(s, first)
    power_cut(s)
    s.wait(10)
    s.end(batches=5)

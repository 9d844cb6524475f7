"""A craft that runs twice."""

from dataclasses import replace
from itertools import permutations

import pytest
from open_bugs import known, require
from replication.script import LINKS, Script

from wakemap.lab.dst.answers import answer
from wakemap.lab.dst.checker import mapped
from wakemap.replication.state.cold import is_fine
from wakemap.replication.state.registers import Wanted


def twice(size=4, in_range=None):
    s = Script(size, in_range)
    s.origin.write_checkpoint()
    s.twin = s.clone(s.origin, s.backup(s.origin))
    return s


@LINKS
@pytest.mark.parametrize("survivor", ["origin", "twin"])
def test_a_sensor_may_send_each_call_to_both(in_range, survivor):
    s = twice(in_range=in_range)
    for feed in s.feed, s.open(s.twin):
        for number in 2, 1, 3:
            s.send(feed, number, s.twin)
            s.send(feed, number, s.origin)
            s.wait(1)
    s.sink(s.twin if survivor == "origin" else s.origin)
    for number in 1, 2, 3:
        assert s.decide(s.feed, number, getattr(s, survivor)) == "saved"
        assert s.decide(feed, number, getattr(s, survivor)) == "saved"
    s.end(batches=6)


def test_a_feed_goes_on_at_its_own_boot_after_the_other_copy_has_saved_a_number():
    s = twice(7)
    s.partition([s.twin, *s.others])
    assert s.decide(s.feed, 2, s.twin) == "saved"
    assert s.put(s.feed, 3) != "invalid"
    s.sink(s.twin)
    s.mend()
    assert s.decide(s.feed, 3, within_s=30) == "saved"
    s.end(batches=3)


@pytest.mark.parametrize("survivor", ["origin", "twin", None])
def test_both_save_on_their_own_sides_and_then_beside_each_other(survivor):
    s = twice(9)
    s.partition([s.origin, *s.others[:2]], [s.twin, *s.others[2:4]])
    feeds = {host: s.fresh(host=host) for host in (s.origin, s.twin)}
    s.mend()
    for number in range(2, 6):
        s.wait(3)
        assert [s.decide(feed, number, host) for host, feed in feeds.items()] == ["saved"] * 2
    s.sink(*(host for host in feeds if not survivor or host is not getattr(s, survivor)))
    s.end(batches=11)


def test_what_a_copy_saved_on_an_island_counts_long_after_it_is_gone():
    s = twice(8)
    island = s.others[:2]
    s.on_island(island, host=s.twin)
    s.sink(s.twin)
    s.fly(flights=12)
    s.end(batches=2 + 24)


def test_an_old_copy_may_start_beside_craft_that_are_as_old():
    s = Script(8)
    copies, island = s.copies(), s.others[:2]
    s.fly()
    twin = s.clone(s.origin, copies[s.origin])
    s.partition([twin, *island])
    s.put_back({host: copies[host] for host in island}, as_images=True)
    s.fresh(host=twin)
    s.sink(twin)
    s.end(batches=8)


def test_a_copy_that_was_paused_and_a_retirement_lose_nothing():
    s = twice(6)
    s.open(s.twin)
    s.twin.paused_until = s.clock.now + 8
    s.put_back({s.keepers[0]: s.backup(s.keepers[0])}, as_images=True)
    s.wait(2.5)
    s.send(s.feed, 2)
    s.wait(0.2)
    s.sink(s.origin)
    s.retire(s.origin.me, told=s.keepers[1])
    s.wait(10)
    s.sink(s.twin)
    s.end(batches=2)


@pytest.mark.parametrize("size", [4, pytest.param(20, marks=pytest.mark.long)])
def test_two_copies_whose_reach_keeps_changing_keep_answers_small(size):
    s = twice(size)
    others = s.keepers + s.others
    for _ in range(16):
        away = 2 * (size - 4) // 3
        far = [(a, b) for a in (s.origin, s.twin) for b in s.clock.random.sample(others, away)]
        s.cut(far + [(b, a) for a, b in far])
        for _ in range(15):
            s.sensors[0].submit()
            s.wait(0.1)
        read = answer(s.keepers[0].craft)
        assert max(len(read.digest), len(read.version)) <= 10
    s.sink(s.twin)
    s.mend()
    s.settle()
    s.save(s.origin)


def test_two_running_copies_refuse_reads_until_one_is_stopped_and_say_so():
    """Either may have saved a batch that the other lacks."""
    s = twice()
    said = f"a second copy of this craft, at {s.origin.address}, to be stopped"
    assert s.clock.run_until(lambda: s.twin.craft.face.waiting_for() == [said], 20)
    for _ in range(100):
        s.wait(0.25)
        assert not (s.origin.craft.ready and s.twin.craft.ready)
    s.sink(s.twin)
    s.wait(1)  # The copy's last card may still be on its way.
    assert s.ready(s.origin, within_s=7)
    for _ in range(40):
        s.wait(0.25)
        assert s.origin.craft.ready


@LINKS
def test_two_running_copies_do_not_keep_all_other_cards_changing(in_range):
    s = twice(6, in_range)
    s.wait(15)
    notes = s.keepers[0].craft.face.cards[s.others[0].me].presence.notes
    for _ in range(100):
        s.wait(0.25)
        assert s.keepers[0].craft.face.cards[s.others[0].me].presence.notes == notes
        assert not (s.origin.craft.ready or s.twin.craft.ready)


def test_two_running_copies_leave_it_to_others_to_fetch_the_pieces_of_a_mend():
    s = twice(9)
    s.wait(15)
    s.partition([s.origin, *s.others[:2]], [s.twin, *s.others[2:4]])
    for number, host in (2, s.origin), (3, s.twin), (4, s.origin):
        s.send(s.feed, number, host, skips=True)
    s.wait(2)
    s.mend()
    for _ in range(120):
        s.wait(0.25)
        notes = s.keepers[0].craft.face.cards[0].presence.notes
        assert all(is_fine(name) for n in notes if isinstance(n, Wanted) for name in n.names)
    assert mapped(answer(s.keepers[0].craft)).bit_count() == 4


def test_craft_find_each_other_again_after_copies_have_taken_all_their_cards_elsewhere():
    s = Script(3)
    copies, originals = s.copies(), [*s.hosts]
    for host in originals:
        host.crash()
        host.settings = replace(host.settings, seeds=[])
        host.boot()
    s.settle()
    twins = [s.clone(host, copies[host]) for host in originals]
    s.cut(permutations(originals, 2))

    def know_only_the_copies():
        pairs = permutations(originals, 2)
        return all(a.craft.face.cards[b.me].presence.address != b.address for a, b in pairs)

    assert s.clock.run_until(know_only_the_copies, 30)
    s.sink(*twins)
    s.wait(10)
    s.end(batches=1)
    s.fresh()


@known("each read would have to ask every craft first")
def test_two_running_copies_both_answer_most_reads_in_a_whole_fleet():
    s = twice()
    s.wait(10)
    answered = [0, 0]
    for _ in range(100):
        s.wait(0.25)
        answered = [answered[0] + s.origin.craft.ready, answered[1] + s.twin.craft.ready]
    s.sink(s.twin)
    require(s.ready(s.origin, 30))
    assert min(answered) > 75

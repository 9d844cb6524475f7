"""A craft that is about to be retired with its keepers hands over what it has called saved."""

import pytest
from replication.script import GOSSIP, Script


def handed_over(s, host=None):
    wholes, leaving = [], frozenset(host.me for host in (s.origin, *s.keepers))
    (host or s.origin).step(lambda craft: wholes.extend(craft.hand_over(leaving)))
    s.wait(0.01)  # It replies once its disk has that.
    for whole in wholes:
        s.others[0].step(lambda craft, whole=whole: craft.replica.offer_whole(whole))


def retire_with_keepers(s):
    for host in (s.origin, *s.keepers):
        s.retire(host.me, told=s.others[0])
    s.announce_roster(s.origin)
    s.wait(2)


def test_a_batch_that_comes_after_the_hand_over_is_free_to_go_elsewhere():
    s = Script(8)
    handed_over(s)
    assert [s.put(s.feed, 1), s.put(s.feed, 2)] == ["saved", "absent"]
    retire_with_keepers(s)
    s.end(batches=1)


def test_a_batch_that_was_not_handed_over_is_never_called_saved():
    s = Script(8)
    s.lose([GOSSIP])
    s.send(s.feed, 2)
    handed_over(s)
    s.wait(1)
    retire_with_keepers(s)
    s.wait(70)
    assert s.put(s.feed, 2) == "pending"


def test_a_craft_saves_again_if_no_retirement_follows():
    s = Script(8)
    handed_over(s)
    s.wait(70)
    assert s.put(s.feed, 2) == "saved"
    s.end(batches=2)


def interrupt(s, how):
    if how == "power cut":
        for host in s.hosts:
            s.restart(host)
    s.wait(70 if how == "delay" else 0)


def retire_at_once(s):
    """No more gossip leaves those that go."""
    for host in (s.origin, *s.keepers):
        s.destroy(host)
        s.retire(host.me, told=s.others[0])
    s.wait(12)
    s.settle(finely=True)


@pytest.mark.parametrize("how", ["power cut", "delay"])
def test_a_late_roster_loses_no_batch_that_was_saved_meanwhile(how):
    s = Script(8)
    handed_over(s)
    interrupt(s, how)
    s.wait(4)
    assert s.put(s.open(s.origin), 1) == "saved"
    retire_at_once(s)
    s.end(batches=2)


@pytest.mark.parametrize("how", ["power cut", "delay"])
def test_the_batch_in_flight_waits_for_keepers_that_stay(how):
    s = Script(8)
    s.partition(s.others)
    s.send(s.feed, 2)
    handed_over(s)
    interrupt(s, how)
    s.wait(12)
    assert s.put(s.feed, 2) == "pending"
    s.mend()
    assert s.decide(s.feed, 2) == "saved"
    retire_at_once(s)
    s.end(batches=2)


@pytest.mark.parametrize("how", ["power cut", "delay"])
def test_a_craft_that_was_off_at_the_hand_over_loses_nothing(how):
    s = Script(8)
    s.origin.crash()
    for keeper in s.keepers:
        handed_over(s, keeper)
    interrupt(s, how)
    s.boot(s.origin)
    s.wait(4)
    assert s.put(s.open(s.origin), 1) == "saved"
    retire_at_once(s)
    s.end(batches=2)


def test_no_batch_is_folded_for_keepers_that_are_leaving_too():
    s = Script(8)
    s.partition(s.others)
    handed_over(s)
    s.wait(70)
    assert s.put(s.feed, 2) == "absent"


def test_another_roster_in_its_place_lets_the_same_craft_keep_again():
    s = Script(8)
    handed_over(s)
    s.add()
    s.wait(70)
    s.partition([s.origin, *s.keepers])
    s.save(s.origin)

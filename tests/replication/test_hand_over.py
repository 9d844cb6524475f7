"""A craft that is about to be retired with its keepers hands over what it has called saved."""

from replication.script import GOSSIP, Script


def handed_over(s):
    wholes = []
    s.origin.step(lambda craft: wholes.extend(craft.hand_over()))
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

"""Nothing is complete or lost by the word of a fleet that has changed since."""

from dataclasses import replace

from replication.script import Script

from wakemap.replication import HEIRS


def saved_apart():
    """The origin has saved with two keepers, out of the others' reach. All three are off."""
    s = Script(7)
    s.partition(apart := [s.origin, *s.keepers[:2]])
    s.fresh()
    reader = s.read(s.origin)
    s.stop(*apart)
    s.mend()
    return s, reader


def hand_over_unheard_by(s, host):
    """That craft hears only the roster that shuts the two keepers out."""
    s.partition([host])
    told = next(its for its in s.others if its is not host)
    for keeper in s.keepers[:2]:
        s.boot(keeper)
    s.wait(8)
    for keeper in s.keepers[:2]:
        s.retire(keeper.me, told)
    assert s.clock.run_until(lambda: all(s.heirs(its) >= HEIRS for its in s.keepers[:2]), 30)
    s._change_roster(handing_over=frozenset())
    for keeper in s.keepers[:2]:
        s.sell(keeper)
    s.announce_roster(told)
    s.announce_roster(host)


def test_a_roll_call_takes_no_answer_from_before_a_hand_over():
    s, _ = saved_apart()
    s.wipe(s.origin)
    s.boot(s.origin)
    s.wait(8)
    hand_over_unheard_by(s, s.origin)
    assert not s.ready(s.origin, 10)
    s.mend()
    assert s.ready(s.origin, 20)


def test_no_token_is_given_up_by_a_card_from_before_a_hand_over():
    s, reader = saved_apart()
    s.destroy(s.origin)
    s.retire(s.origin.me, asked := s.others[0], stolen=True)
    for _ in range(5):
        assert not s.read(asked, reader)
    hand_over_unheard_by(s, asked)
    for _ in range(10):
        assert not s.read(asked, reader) and not reader.gone
    s.mend()
    assert any(s.read(asked, reader) for _ in range(10))


def test_a_roll_call_awaits_the_craft_that_only_its_machine_remembers():
    s = Script(3)
    s.stop(*s.keepers)
    added = [s.add(), s.add()]
    for keeper in s.keepers:
        s.retire(keeper.me, s.origin)
    s.wait(8)
    s.fresh()
    s.stop(*added)
    s.wipe(s.origin)
    s.origin.settings = replace(s.origin.settings, listed=5)
    for host in s.origin, *s.keepers:
        s.boot(host)
    assert not s.ready(s.origin, 20)
    assert "wakemap keys" in s.origin.craft.face.waiting_for()[0]
    for host in added:
        s.boot(host)
    assert s.ready(s.origin, 40)

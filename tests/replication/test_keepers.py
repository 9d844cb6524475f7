"""Keepers whose disks fail, that share a machine, or that are not admitted yet."""

from dataclasses import replace
from itertools import permutations

import pytest
from replication.script import LINKS, Script, all_in_range

from wakemap.lab.dst import toy
from wakemap.replication import Limits, wire


def behind(s, relay):
    """The origin reaches no other."""
    s.cut(way for way in permutations(s.hosts, 2) if s.origin in way and relay not in way)
    s.wait(10)


@LINKS
def test_a_relay_whose_disk_is_full_passes_saves_on(in_range):
    s = Script(5, in_range)
    behind(s, relay := s.hosts[1])
    relay.disk_full = True
    for number in range(2, 6):
        assert s.decide(s.feed, number) == "saved"
    s.restart(s.origin)
    assert s.decide(s.feed, 6) == "saved"
    s.fresh()
    relay.disk_full = False
    s.lose_disks(s.origin, relay)
    s.end(batches=7)


def test_a_keeper_whose_disk_has_failed_to_take_a_tail_holds_up_no_roll_call():
    s = Script(5)
    behind(s, relay := s.hosts[1])
    relay.disk_full = True
    s.send(s.feed, 2)
    s.wait(0.5)
    s.lose_disks(s.origin)
    s.mend()
    assert s.decide(s.feed, 2) == "saved"
    assert s.ready(s.origin, 20)
    assert s.counted(s.origin) == 2


@pytest.mark.parametrize("is_relayed", [False, True])
def test_a_keeper_publishes_a_saved_batch_while_the_only_other_machine_is_off(is_relayed):
    s = Script(5)
    s.stop(*s.hosts)
    for host in s.hosts:
        host.settings = replace(host.settings, machine=int(host.me == 4))
    s.start(*s.hosts)
    s.wait(5)
    s.copies()
    if is_relayed:
        behind(s, s.hosts[1])
    s.fresh()
    s.stop(*s.hosts)
    s.wait(1)  # Or the word that it is published would still arrive.
    s.mend()
    s.start(*(back := s.hosts[1:4]))
    assert s.clock.run_until(lambda: {s.counted(host) for host in back} == {2}, 20)


def test_a_craft_names_the_one_that_must_hear_of_added_craft_before_those_can_keep():
    s = Script(3)
    s.stop(off := s.hosts[2])
    s.add()
    s.wait(10)
    assert s.origin.craft.face.awaited_sponsors() == [off.me]
    s.start(off)
    s.wait(5)
    s.stop(off)
    assert not s.origin.craft.face.awaited_sponsors()
    s.fresh()


def test_a_keeper_that_is_behind_is_not_spared_for_one_that_never_answers():
    """That one still answers pings. The channel is too full for needless long messages."""
    s = Script(4, codec=toy.bulky(4000), limits=Limits(full_air=-1.0))
    _, mute, behind_ = s.keepers
    s.fresh(20)
    s.lose_disks(behind_)
    s.wait(5)
    s.network.drops = lambda _, target, message: (
        target == mute.address and isinstance(message, wire.Append | wire.Keep)
    )
    assert s.decide(s.feed, 2) == "saved"


def test_a_long_message_that_was_lost_holds_up_no_save_of_another_stream():
    s = Script(4, codec=toy.bulky(3000), limits=Limits(link_weight=9))
    s.restart(s.origin)
    s.fresh()

    def guests(numbers):
        for number in numbers:
            s.send(s.feed, number)
        return s.clock.run_until(lambda: s.counted(s.origin) == numbers[-1] + 1, 2)

    s.network.drops = lambda _, target, message: (
        target == s.keepers[0].address and isinstance(message, wire.Fragment)
    )
    assert guests(range(2, 14))
    s.mend()
    s.stop(s.keepers[1])
    assert guests(range(14, 26))


def test_on_radios_a_craft_that_has_stopped_hearing_anybody_is_chosen_as_a_keeper_no_more():
    """The origin would else await it with each save, before it asked its one keeper to relay."""
    s = Script(4, all_in_range)
    deaf, relay, far = s.hosts[1:]
    s.cut([(relay, deaf), (far, deaf), (s.origin, far), (far, s.origin)])
    s.wait(15)
    s.cut([*((host, deaf) for host in s.hosts), (s.origin, far), (far, s.origin)])
    s.wait(15)
    assert s.origin.craft.face.in_reach == 1
    for _ in range(5):
        s.save(s.origin, within_s=2)

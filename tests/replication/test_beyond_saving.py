"""What the fleet says once every copy of something is gone, or a craft has been stolen."""

import pytest
from open_bugs import known
from replication.script import LINKS, Script, forget

from wakemap.lab.dst import toy
from wakemap.lab.dst.answers import answer


def readings(s):
    return [host.craft.face.readings[s.origin.me] for host in s.serving]


def test_rows_whose_pieces_are_all_lost_are_counted_and_said_to_be_off_the_map():
    s = Script(5)
    image, first, second = s.backup(s.origin), s.hosts[1:3], s.hosts[3:5]
    for island, apart in (first, second), (second, first):
        s.partition([s.origin, *island], apart)
        s.put_back({s.origin: image}, as_images=True)
        s.fly(2, 1)
        s.wait(40)  # Until its keepers have let the first of those heads go.
    forget(s, "oh", s.hosts)
    s.end(batches=5, on_the_map=3)
    off_the_map = 0b11111 & ~toy.batches(readings(s)[0].mapped[0].body)
    assert {its.unmapped_rows for its in readings(s)} == {toy.rows_in(off_the_map)}


def with_a_backup(after_s):
    """It has the fine body that three lost disks had, and returns so much later."""
    s = Script(5)
    keepers, witness = s.hosts[1:3], s.hosts[3]
    s.on_island(keepers)
    s.stop(s.origin)
    s.partition([*keepers, witness])
    assert s.clock.run_until(lambda: s.counted(witness) == 2, 5)
    s.stop(*keepers)
    backup = s.backup(keepers[0])
    s.mend()
    s.lose_disks(s.origin, *keepers)
    s.wait(after_s)
    s.put_back({keepers[0]: backup})
    s.wait(60)
    s.fly(2, 1)
    s.settle(finely=True)
    s.end(batches=4)
    return s


@pytest.mark.parametrize("after_s", [0, 60])
def test_a_backup_brings_back_a_fine_body_or_else_every_craft_says_that_it_was_given_up(after_s):
    s = with_a_backup(after_s)
    is_rough = {toy.is_rough(body) for host in s.hosts for body in answer(host.craft).mapped}
    assert is_rough == {its.is_coarse for its in readings(s)} == {after_s > 0}


@known("no second mend is made, though the pieces that it needs are kept for a week")
def test_a_backup_that_is_a_minute_late_brings_it_back_too():
    assert not any(its.is_coarse for its in readings(with_a_backup(60)))


def gone(s, host, token, within_s):
    """Asks as a reader does. Whether the craft says that the token's batches are gone."""
    said = set()
    for _ in range(within_s):
        host.step(lambda craft: said.update(craft.gone(craft.lacks(token))))
        s.wait(1)
    return bool(said)


def saved_on_an_island(size, in_range=None):
    s = Script(size, in_range)
    s.on_island(s.hosts[1:3])
    s.token, s.island = s.read(s.origin).token, s.hosts[:3]
    return s


@LINKS
def test_a_batch_whose_three_copies_are_stolen_is_said_to_be_gone(in_range):
    s = saved_on_an_island(6, in_range)
    s.retire_all(s.island, stolen=True)
    s.wait(10)
    s.mend()
    assert all(gone(s, host, s.token, 12) for host in s.serving)
    assert {s.counted(host) for host in s.serving} == {1}


def test_so_is_one_whose_three_disks_are_lost():
    s = saved_on_an_island(5)
    s.lose_disks(*s.island)
    s.mend()
    assert gone(s, s.hosts[4], s.token, 45)


@pytest.mark.parametrize("holder", ["off", "retired"])
def test_no_batch_is_said_to_be_gone_while_a_craft_that_may_have_it_is_away(holder):
    s = saved_on_an_island(6)
    s.hosts[2].write_checkpoint()
    s.stop(*s.island)
    s.retire_all(s.island[:2], stolen=True)
    s.retire_all(s.island[2:] * (holder == "retired"))
    s.mend()
    assert not gone(s, s.hosts[4], s.token, 60)
    s.start(s.island[2])
    assert not gone(s, s.hosts[4], s.token, 30)
    s.end(batches=2)


def test_a_token_that_is_only_late_is_put_on_no_card():
    s = saved_on_an_island(6)
    s.wait(10)
    assert not gone(s, host := s.hosts[4], s.token, 60)
    assert not host.craft.face.cards[host.me].presence.notes


def test_a_keeper_s_second_copy_ends_a_roll_call_only_until_that_keeper_returns():
    """The caller hears the same as if that keeper had been restored, and must then answer."""
    s = Script(5)
    keeper, other = s.hosts[1:3]
    image = s.backup(keeper)
    s.on_island([keeper, other])
    reader = s.read(s.origin)
    s.stop(keeper)
    s.lose_disks(s.origin, other)
    s.mend()
    twin = s.clone(keeper, image)
    assert s.ready(s.origin, 10) and s.counted(s.origin) == 1
    assert not s.read(s.origin, reader)
    s.sink(twin)
    s.start(keeper)
    s.end(batches=2)
    assert s.read(s.origin, reader)


def test_what_a_stolen_craft_saves_before_its_keepers_have_heard_is_counted_once():
    """They get the same messages as before the theft."""
    s = Script(6)
    stolen, told = s.hosts[0], s.hosts[3]
    s.partition(s.hosts[:3])
    s.retire(stolen.me, told, stolen=True)
    s.save(stolen, within_s=30)
    s.wait(10)
    s.end(batches=2)

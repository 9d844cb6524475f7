"""What the fleet says once every copy of something is gone, or a craft has been stolen."""

import pytest
from replication.script import LINKS, Script, beside_a_lost_page, forget, with_short_window

from wakemap.lab.dst import toy
from wakemap.lab.dst.answers import answer
from wakemap.lab.dst.checker import Checker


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


def without_a_fine_body(in_range=None):
    """Three disks are lost that had it. `late` is a backup of one of them."""
    s = with_short_window(5, in_range)
    keepers, witness = s.hosts[1:3], s.hosts[3]
    s.on_island(keepers)
    s.stop(s.origin)
    s.partition([*keepers, witness])
    assert s.clock.run_until(lambda: s.counted(witness) == 2, 5)
    s.stop(*keepers)
    s.late = {keepers[0]: s.backup(keepers[0])}
    s.mend()
    s.lose_disks(s.origin, *keepers)
    return s


def is_coarse(s):
    """Every craft's map is, and says so; or none."""
    s.settle(finely=True)
    found = {toy.is_rough(body) for host in s.serving for body in answer(host.craft).mapped}
    assert found == {its.is_coarse for its in readings(s)}
    return found.pop()


def test_a_backup_that_is_in_time_spares_the_map_a_coarse_body():
    s = without_a_fine_body()
    s.put_back(s.late)
    s.wait(60)
    s.end(batches=2)
    assert not is_coarse(s)


@LINKS
@pytest.mark.parametrize("flights", [0, 7])
def test_a_late_one_brings_the_detail_back_with_all_that_was_saved_since(flights, in_range):
    s = without_a_fine_body(in_range)
    s.wait(60)
    s.fly(flights, 2)
    assert is_coarse(s)
    s.put_back(s.late)
    s.wait(60)
    s.end(batches=2 + 2 * flights)
    assert not is_coarse(s)


def test_it_does_so_while_the_craft_goes_on_saving():
    s = without_a_fine_body()
    s.wait(60)
    s.put_back(s.late)
    for _ in range(30):
        s.save(s.origin)
        s.wait(1)
    assert not any(its.is_coarse for its in readings(s))
    s.end(batches=32)
    assert not is_coarse(s)


def test_and_after_the_craft_has_been_retired():
    s = without_a_fine_body()
    s.wait(60)
    s.fly(2, 1)
    s.retire_all([s.origin])
    assert is_coarse(s)
    s.put_back(s.late)
    s.wait(60)
    s.end(batches=4)
    assert not is_coarse(s)


def test_the_map_stays_coarse_and_says_so_once_a_later_boot_s_piece_is_gone():
    s = without_a_fine_body()
    s.wait(60)
    s.fly(3, 1)
    s.wait(40)
    forget(s, "o", s.hosts)
    s.put_back(s.late)
    s.wait(60)
    s.fresh()
    s.end(batches=6)
    assert is_coarse(s)


@LINKS
def test_a_blank_disk_s_saves_stay_counted_when_a_summary_comes_whose_page_is_lost(in_range):
    """They went on from an old summary, which cannot be compared with that one."""
    s = beside_a_lost_page(12, in_range)
    feed = s.fresh(5)
    s.restart(s.origin)
    assert s.decide(feed, 6) == "saved"
    s.fresh(2)
    s.start(*s.away)
    assert s.ready(s.origin, 60) and s.counted(s.origin) == 81
    s.lose_disks(*s.restored)
    s.end(batches=81)
    assert {s.decide(feed, number) for number in range(1, 8)} == {"saved"}
    s.fly(3, 1)
    s.end(batches=85)
    assert {(*host.craft.face.left_out,) for host in s.hosts} == {(0,)}


def test_of_a_smaller_summary_whose_page_is_lost_the_later_boots_are_counted():
    s = beside_a_lost_page(1)
    s.fresh(8)
    s.start(*s.away)
    assert s.ready(s.origin, 60)
    assert (s.counted(s.origin), s.origin.craft.face.left_out) == (1 + 8 + 3, [0])


def test_without_the_piece_of_a_sure_batch_reads_say_so_and_the_craft_that_saved_it_refuses():
    s = beside_a_lost_page(1)
    s.fresh(2)
    s.fly(1, 1)
    for _ in range(2):  # Until the keepers have let the first boot's head go.
        s.wait(10)
        for host in s.restored:
            host.write_checkpoint()
    s.wait(10)
    forget(s, "oh", [s.origin, *s.restored])
    s.start(*s.away)
    s.wait(90)
    assert all(s.read(host) for host in s.away)
    assert {(s.counted(h), h.craft.face.readings[0].leaves_out) for h in s.away} == {(7, True)}
    assert "empty this data folder" in s.origin.craft.face.waiting_for()[0]


def with_a_call_in_doubt():
    """The lost page is of the boot that opened this feed."""
    s = beside_a_lost_page(1)
    assert s.decide(s.feed, 2) == "saved"
    s.fresh(3)
    s.start(*s.away)
    s.wait(60)
    assert [s.counted(host) for host in s.hosts] == [7 + 3] * 6
    return s


def test_a_blank_disk_refuses_reads_if_a_lost_page_may_list_a_batch_that_it_saved_or_not():
    s = with_a_call_in_doubt()
    for _ in range(2):
        assert not s.ready(s.origin, 20)
        assert "empty this data folder" in s.origin.craft.face.waiting_for()[0]
        s.restart(s.origin)
    s.lose_disks(s.origin, *s.restored)
    s.fresh()
    s.end(batches=11)
    assert s.origin.craft.face.left_out == [0]


def test_a_backup_with_that_page_then_has_every_batch_counted_once():
    s = with_a_call_in_doubt()
    s.fly(2, 1)
    s.put_back(s.with_pages)
    s.wait(30)
    s.end(batches=13)
    assert not any(host.craft.face.left_out for host in s.hosts)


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


class _WithoutWitnesses(Checker):
    """It does not hold a lost disk's reads to what craft have that are off."""

    def on_boot(self, host):
        pass


def test_a_keeper_s_second_copy_ends_a_roll_call_only_until_that_keeper_returns():
    """The caller hears the same as if that keeper had been restored, and must then answer."""
    s = Script(5, checker=_WithoutWitnesses)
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

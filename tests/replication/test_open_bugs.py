"""What saving still gets wrong. Each test first checks how wrong, and then fails as expected."""

import pytest
from replication.script import Script
from replication.test_bad_disks import lost_beside_laid_up_craft
from replication.test_links import forget, forked_for_good, with_short_window
from replication.test_pages import beside_a_newcomer, with_few_copies

from wakemap.lab.dst.answers import pages_in
from wakemap.replication.saving import pages


class StillOpen(Exception):
    pass


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=StillOpen)


def expect(holds):
    if not holds:
        raise StillOpen


@known("two empty disks of one craft that hear the same news skip to the same round")
def test_a_disk_that_is_lost_twice_saves_in_no_finished_round_beside_craft_that_were_laid_up():
    before, round_ = lost_beside_laid_up_craft(Script.lose_disks)
    expect(before <= round_)


@known("a page may be needed by a disk that is off, so its last copies are never deleted")
def test_a_craft_s_pages_level_off(monkeypatch):
    monkeypatch.setattr(pages, "_SPARE_PAGES", 2)
    s, sizes = with_short_window(4), []
    for _ in range(2):
        s.fly(10, 1)
        sizes.append(sum(map(len, pages_in(s.origin.disk.records).values())))
    assert sizes[1] - sizes[0] < 10 * 40
    expect(sizes[1] <= sizes[0])


@known("reads stand at an older head while no craft in reach has the pages since")
def test_two_craft_agree_although_one_has_missed_more_than_the_spare_pages(monkeypatch):
    s = beside_a_newcomer(with_few_copies(monkeypatch, 6))
    counts = {s.counted(s.laid_up), s.counted(s.newcomer)}
    s.end(batches=11)
    expect(len(counts) == 1)


@known("a head cannot be compared once every copy of a page is lost")
def test_a_history_is_counted_although_many_bad_disks_have_taken_a_page():
    s = with_short_window(6)
    image, side = s.backup(s.origin), s.hosts[1:3]
    s.on_island(side)
    s.partition(side)
    s.put_back({s.origin: image}, as_images=True)
    s.fly(6, 1)
    s.wait(20)
    forget(s, "p", s.hosts)
    s.mend()
    s.wait(30)
    assert s.read(s.hosts[5])
    assert s.counted(s.hosts[5]) in (7, 8)
    expect(all(s.read(host) and s.counted(host) == 8 for host in s.hosts))


@known("two heads cannot be mended once every copy of a piece is lost")
def test_all_rows_reach_the_map_although_many_bad_disks_have_taken_their_pieces():
    forked_for_good(s := Script(5))
    expect(not s.origin.craft.face.readings[0].unmapped_rows)

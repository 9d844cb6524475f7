"""A station's file of tallies: its drafts, its damage, and what it gives another station."""

import asyncio
import sqlite3
import threading
from contextlib import closing, suppress
from itertools import chain
from random import Random
from types import SimpleNamespace

import pytest
from msgspec import msgpack

from wakemap.history.archive import NAME, Archive
from wakemap.history.rasters import PackedRaster
from wakemap.history.tally import Label, Run, Scope, Span, Tally, decode
from wakemap.node.past.keeping import Keeping
from wakemap.node.past.messages import Cursor, TallyRequest

STREAM = 9 << 16


def tally(first, last, stream=STREAM, size=0):
    runs = (Run(stream, 0, first, last),), (Run(stream, 1, first, last),)
    label = Label(0, 0, Scope(0, 0, 0, 1, 0), *runs, last, {5: (1, 1)})
    return msgpack.encode(Tally(label, (PackedRaster(5, 0, 0.0, 0.0, 0.0, bytes(size), ()),)))


def admitted(archive, *tallies):
    """As a station's ticks do it, through any mending."""
    for _ in range(3):
        with suppress(OSError):
            archive.add(tallies)
            archive.admit(archive.waiting(0))
            entries = sorted(archive.entries(0), key=lambda its: its.brief.first)
            assert all(its.brief.last == archive.read(its.serial).label.last for its in entries)
            return [msgpack.encode(archive.read(its.serial)) for its in entries]
    raise AssertionError("the archive stays damaged")


def test_only_the_longest_draft_stays_in_whatever_order_they_come(tmp_path):
    archive = Archive(tmp_path)
    assert admitted(archive, tally(1, 5), tally(1, 9), tally(1, 7)) == [tally(1, 9)]
    assert admitted(archive, tally(1, 5), tally(10, 12)) == [tally(1, 9), tally(10, 12)]


MONTH = [tally(n, n, size=1100) for n in range(1, 31)]


def a_month(folder):
    with closing(Archive(folder)) as archive:
        admitted(archive, *MONTH)
    return (folder / NAME).read_bytes()


def test_a_bad_block_costs_only_the_tallies_in_it_and_they_can_be_added_again(tmp_path):
    sound = a_month(tmp_path)
    for at in range(0, len(sound), 4096):
        (tmp_path / NAME).write_bytes(sound[:at] + bytes(4096) + sound[at + 4096 :])
        with closing(Archive(tmp_path)) as archive:
            spared = {its for its in MONTH if its not in sound[at : at + 4096]}
            is_root = at < 2 * 4096
            assert is_root or spared == {*chain.from_iterable(archive.contents())}
            assert is_root or spared == {*admitted(archive)}
            assert admitted(archive, *MONTH) == MONTH
    assert (tmp_path / "history.damaged").stat().st_size == len(sound)


@pytest.mark.long
def test_no_flipped_bit_changes_a_tally_or_shuts_one_out(tmp_path):
    sound, random = a_month(tmp_path), Random(260_001)
    for at in random.sample([at for at, byte in enumerate(sound) if byte], 300):
        spoilt = bytearray(sound)
        spoilt[at] ^= 1 << random.randrange(8)
        (tmp_path / NAME).write_bytes(spoilt)
        with closing(Archive(tmp_path)) as archive:
            assert {*admitted(archive)} <= {*MONTH}
            assert admitted(archive, *MONTH) == MONTH


def test_a_brief_that_is_damaged_while_the_station_runs_is_made_again(tmp_path):
    archive = Archive(tmp_path)
    admitted(archive, *MONTH)
    with closing(sqlite3.connect(tmp_path / NAME)) as db, db:
        db.execute("update tallies set brief = (select brief from tallies) where serial = 7")
    assert admitted(archive) == MONTH


def station(folder, **limits):
    return Keeping(SimpleNamespace(me=3, is_station=True), folder, **limits)


def test_a_member_gives_just_the_tallies_that_are_asked_for_a_page_at_a_time(tmp_path):
    keeping, later = station(tmp_path), STREAM + (1 << 16)
    admitted(keeping.archive, *MONTH, tally(1, 4, later), tally(5, 8, later))
    wanted, pages = [Span((STREAM, 3), (STREAM, 7)), Span((STREAM, 30), (later, 2))], []
    while wanted:
        reply = asyncio.run(keeping.answer(TallyRequest(3, b"", Cursor(), wanted=wanted), 2000))
        pages.append([decode(its).label.last[1] for its in reply.tallies])
        wanted = reply.rest
    assert pages == [[3, 4], [5, 6], [7, 30], [4]]


def test_a_page_does_not_end_between_tallies_that_end_together(tmp_path):
    keeping, fork = station(tmp_path), [tally(1, 9, size=3000), tally(4, 9, size=3000)]
    admitted(keeping.archive, *fork)
    request = TallyRequest(3, b"", Cursor(), wanted=[Span((STREAM, 1), (STREAM, 9))])
    assert {*asyncio.run(keeping.answer(request, 2000)).tallies} == {*fork}


def test_a_member_without_room_says_so(tmp_path, caplog):
    keeping = station(tmp_path, least_free_bytes=1 << 60)
    asyncio.run(keeping.check_room())
    assert asyncio.run(keeping.answer(TallyRequest(3, b"", Cursor(), wanted=[]))).is_short_of_room
    assert "so make room" in caplog.text


def test_nobody_waits_for_a_stuck_disk_for_ever(tmp_path):
    keeping, freed = station(tmp_path, stuck_s=0.05), threading.Event()

    async def ask():
        stuck = keeping.in_thread(freed.wait)
        try:
            with pytest.raises(OSError, match="stuck"):
                await keeping.promptly(keeping.archive.crafts)
        finally:
            freed.set()
        await stuck
        assert await keeping.promptly(int) == 0

    asyncio.run(ask())

"""The file of tallies, and a member that is short of room."""

import asyncio
import shutil
from types import SimpleNamespace

import pytest
from msgspec import msgpack

from wakemap.history.archive import NAME, Archive, Cursor
from wakemap.history.tally import Label, Run, Scope, Tally
from wakemap.node.past.keeping import Keeping
from wakemap.node.past.messages import TallyRequest


def tally(first, last, stream=9):
    runs = (Run(stream, 0, first, last),), (Run(stream, 1, first, last),)
    return msgpack.encode(Tally(Label(0, 0, Scope(0, 0, 0, 1, 0), *runs, last, {5: (1, 1)}), ()))


def admitted(archive, *tallies):
    archive.add(tallies)
    archive.admit(archive.waiting(0))
    return archive.page(Cursor()).tallies


def test_only_the_longest_draft_stays_in_whatever_order_they_come(tmp_path):
    archive = Archive(tmp_path)
    assert admitted(archive, tally(1, 5), tally(1, 9), tally(1, 7)) == [tally(1, 9)]
    cursor = archive.page(Cursor()).cursor
    assert admitted(archive, tally(1, 5), tally(10, 12)) == [tally(1, 9), tally(10, 12)]
    assert archive.page(cursor).tallies == [tally(10, 12)]


def test_a_reader_begins_anew_at_an_archive_that_was_rolled_back(tmp_path):
    archive = Archive(tmp_path)
    archive.add([tally(1, 5)])
    shutil.copy(tmp_path / NAME, tmp_path / "image")
    archive.add([tally(6, 9)])
    cursor = archive.page(Cursor()).cursor
    assert not archive.page(cursor).tallies
    archive.close()
    (tmp_path / "image").replace(tmp_path / NAME)
    archive.add([tally(1, 3, stream=10), tally(4, 6, stream=10)])
    assert len(archive.page(cursor).tallies) == 3


def test_a_damaged_file_is_set_aside_and_a_damaged_tally_is_fetched_again(tmp_path):
    (tmp_path / NAME).write_bytes(b"no database" * 100)
    archive = Archive(tmp_path)
    with pytest.raises(OSError, match=NAME):
        archive.add([tally(1, 5)])
    assert len([*tmp_path.glob("history.damaged-*")]) == 1
    archive.add([tally(1, 5)], (3, Cursor(b"its", 7)))
    archive.close()
    spoilt = (tmp_path / NAME).read_bytes().replace(tally(1, 5), tally(1, 6))
    (tmp_path / NAME).write_bytes(spoilt)
    with pytest.raises(OSError, match="damaged"):
        archive.read(1)
    assert (archive.cursors(), admitted(archive, tally(1, 5))) == ({}, [tally(1, 5)])


def test_a_member_without_room_says_so(tmp_path, caplog):
    keeping = Keeping(SimpleNamespace(is_station=True), tmp_path, least_free_bytes=1 << 60)

    async def tended():
        await keeping.check_room()
        return await keeping.answer(TallyRequest(0, b"", Cursor()))

    assert asyncio.run(tended()).is_short_of_room
    assert "so make room" in caplog.text

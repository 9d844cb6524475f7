"""The store on a disk whose reads and writes fail, or whose files are taken away."""

import errno
import os
import shutil
import time
from contextlib import suppress
from pathlib import Path

import pytest

from wakemap.errors import WakemapError
from wakemap.node.storage.place import PlacedStore
from wakemap.node.storage.stamps import Stamp

COMMITS = [{f"held/{i}": bytes([i + 1])} for i in range(6)]
"""Each takes one page of the journal."""
LATER = {"held/later": b"rows"}
PAGE = 4096


def joined(*commits):
    return {key: value for records in commits for key, value in records.items()}


def fail():
    raise OSError(errno.EIO, "Input/output error")


def boot(folder):
    """What it finds, and whether it doubts that. It ends as if it were killed."""
    store = PlacedStore(folder, "me")
    store._close()
    return {k: v for k, v in store.records.items() if k.startswith("held/")}, store.is_copy


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "data"


@pytest.fixture
def store(folder, monkeypatch):
    monkeypatch.setattr("time.sleep", lambda _: None)
    monkeypatch.setattr(Stamp, "dates_reads", lambda _: True)  # However this disk is mounted.
    store = PlacedStore(folder, "me")
    for records in {"state": b"new"}, *COMMITS:
        store.commit(records)
    return store


def spoil(monkeypatch, call, path, page, times=10**6):
    """Makes `os.pread` or `os.pwrite` fail on one page of that very file."""
    real, inode, left = getattr(os, call), path.stat().st_ino, iter(range(times, 0, -1))

    def worn(descriptor, what, at):
        end = at + (what if call == "pread" else len(what))
        if os.fstat(descriptor).st_ino == inode and at <= page * PAGE < end and next(left, 0):
            fail()
        return real(descriptor, what, at)

    monkeypatch.setattr(os, call, worn)


def test_a_commit_that_only_the_page_cache_has_is_not_built_on(store, folder, monkeypatch):
    """As Linux does, the cache keeps the page whose write failed, until it is dropped."""
    journal = folder / "ledger.recent"
    unwritten = {journal.stat().st_ino: journal.stat().st_size}

    def drop(descriptor, *_):
        if at := unwritten.pop(os.fstat(descriptor).st_ino, None):
            os.pwrite(descriptor, bytes(PAGE), at)

    with monkeypatch.context() as failing, pytest.raises(OSError):
        failing.setattr(os, "fdatasync", lambda _: fail())
        store.commit({"held/unconfirmed": b"rows"})
    store._close()
    monkeypatch.setattr(os, "posix_fadvise", drop)
    store = PlacedStore(folder, "me")
    store.commit(LATER)
    store._close()
    assert boot(folder) == (joined(*COMMITS, LATER), False)


@pytest.mark.parametrize("times", [1, 2, 5])
def test_a_read_that_fails_for_a_while_costs_nothing(store, folder, monkeypatch, times):
    store._close()
    spoil(monkeypatch, "pread", folder / "ledger.recent", 2, times)
    assert boot(folder) == (joined(*COMMITS), False)
    assert not [*folder.glob("ledger.damaged*")]


def test_a_disk_that_gives_no_read_at_all_ends_the_boot_and_keeps_all(store, folder, monkeypatch):
    store._close()
    with monkeypatch.context() as away, pytest.raises(WakemapError, match="Input/output error"):
        away.setattr(os, "pread", lambda *_: fail())
        boot(folder)
    assert boot(folder) == (joined(*COMMITS), False)


@pytest.mark.parametrize("page", [0, 1, 2])
@pytest.mark.parametrize("name", ["ledger.db", "ledger.recent"])
def test_an_unreadable_sector_costs_nothing_and_is_set_aside(
    store, folder, monkeypatch, name, page
):
    store._close()
    with open(folder / name, "r+b") as file:  # SQLite does not read through Python.
        os.pwrite(file.fileno(), bytes(PAGE), page * PAGE)
    inode = (folder / name).stat().st_ino
    spoil(monkeypatch, "pread", folder / name, page)
    assert boot(folder) == boot(folder) == (joined(*COMMITS), False)
    assert inode in [path.stat().st_ino for path in folder.glob("ledger.damaged*")]


@pytest.mark.parametrize("page", [0, 3, 5, 6])
def test_without_the_twin_it_leaves_an_old_copy(store, folder, monkeypatch, page):
    store._close()
    (folder / "ledger.recent-twin").unlink()
    os.truncate(journal := folder / "ledger.recent", 10 * PAGE)
    inode = journal.stat().st_ino
    spoil(monkeypatch, "pread", journal, page)
    assert boot(folder) == boot(folder) == (joined(*COMMITS[:page]), True)
    assert (folder / "ledger.damaged.recent").stat().st_ino == inode
    with PlacedStore(folder, "me") as store:
        store.commit(LATER)
    assert boot(folder) == (joined(*COMMITS[:page], LATER), False)


def test_an_unreadable_sector_that_can_hold_no_commit_costs_nothing(store, folder, monkeypatch):
    store._close()
    os.truncate(journal := folder / "ledger.recent", 10 * PAGE)
    spoil(monkeypatch, "pread", journal, 7)
    assert boot(folder) == (joined(*COMMITS), False)


def test_a_sector_that_takes_no_write_costs_a_few_tries(store, folder, monkeypatch):
    spoil(monkeypatch, "pwrite", folder / "ledger.recent", len(COMMITS))
    for _ in range(3):
        with pytest.raises(OSError):
            store.commit(LATER)
    store.commit(LATER)
    store._close()
    assert boot(folder) == (joined(*COMMITS, LATER), False)


@pytest.mark.parametrize("pattern", ["ledger.db", "ledger.recent", "*"])
@pytest.mark.parametrize("then", ["commit", "check", "stop"])
def test_files_that_are_removed_under_it_are_written_anew(store, folder, pattern, then):
    for path in folder.glob(pattern):
        path.unlink()
    if then == "stop":
        store.__exit__()
    else:
        store.commit(LATER) if then == "commit" else store.check(thoroughly=False)
        store._close()
    assert boot(folder)[0] == joined(*COMMITS, LATER if then == "commit" else {})


def test_nothing_is_confirmed_while_its_folder_is_moved_away(store, folder):
    moved = folder.rename(folder.with_name("moved"))
    for _ in range(9):
        with pytest.raises(OSError, match="moved"):
            store.commit(LATER)
    assert not folder.exists()
    moved.rename(folder)
    store.commit(LATER)
    store._close()
    assert boot(folder) == (joined(*COMMITS, LATER), False)


@pytest.mark.parametrize("how", [shutil.move, shutil.copyfile])
def test_another_ledger_that_takes_its_place_is_left_whole(store, folder, how):
    with PlacedStore(true := folder.with_name("true"), "me") as other:
        other.commit(records := {"held/true": b"rows"})
    for path in true.iterdir():
        how(path, folder / path.name)
    for write in [lambda: store.commit(LATER)] * 9 + [lambda: store.write_checkpoint([])]:
        with pytest.raises(OSError, match="replaced"):
            write()
    store.__exit__()
    assert boot(folder) == (records, True)


@pytest.mark.parametrize("name", ["ledger.db", "ledger.recent"])
def test_a_file_that_is_emptied_in_place_is_written_anew(store, folder, name):
    os.truncate(folder / name, 0)
    store.commit(LATER)
    store._close()
    assert boot(folder) == (joined(*COMMITS, LATER), False)


@pytest.mark.parametrize("name", ["ledger.db", "ledger.recent", None])
def test_a_thorough_check_mends_damage_that_no_write_has_met(store, folder, name):
    if name:
        was = (folder / name).stat()
        with open(folder / name, "r+b") as file:
            file.seek(PAGE)
            file.write(bytes(PAGE))
        os.utime(folder / name, ns=(was.st_atime_ns, was.st_mtime_ns))
    store.check(thoroughly=True)
    store.commit(LATER)
    store._close()
    assert store.renewals == bool(name)
    assert boot(folder) == (joined(*COMMITS, LATER), False)


@pytest.mark.parametrize("moves", range(8))
@pytest.mark.parametrize("goes_on", [False, True])
@pytest.mark.parametrize("works", [False, True])
def test_a_renewal_that_fails_loses_nothing(store, folder, monkeypatch, moves, goes_on, works):
    replace, left = Path.replace, iter(range(moves, 0, -1))

    def move(*both):
        if (succeeds := next(left, 0)) or works:
            replace(*both)
        return succeeds or fail()

    (folder / "ledger.recent3").unlink()
    with monkeypatch.context() as failing, suppress(OSError):
        failing.setattr(Path, "replace", move)
        store.check(thoroughly=False)
    if goes_on:
        store.commit(LATER)
    store._close()
    assert boot(folder) == (joined(*COMMITS, LATER if goes_on else {}), False)


def test_old_files_take_nothing_once_a_new_database_may_have_its_name(store, folder, monkeypatch):
    replace = Path.replace
    spoil(monkeypatch, "pwrite", folder / "ledger.recent", len(COMMITS), times=4)
    with monkeypatch.context() as failing:
        failing.setattr(Path, "replace", lambda *both: replace(*both) and fail())
        for _ in range(4):
            with pytest.raises(OSError):
                store.commit(COMMITS[0])
    store.commit(COMMITS[0])
    store.commit(LATER)
    store._close()
    assert boot(folder) == (joined(*COMMITS, LATER), False)


@pytest.mark.parametrize("folder_too", [False, True])
def test_nothing_is_confirmed_after_a_move_to_another_disk(store, folder, folder_too):
    dates = {path: path.stat() for path in folder.iterdir()}
    moved = shutil.copytree(folder, folder.with_name("moved"))
    for path in folder.iterdir():
        was = dates[path]  # Each case has one sign, whether or not this disk dates a read.
        os.utime(path, ns=(was.st_atime_ns + (not folder_too) * 10**9, was.st_mtime_ns))
        path.unlink()
    if folder_too:
        folder.rmdir()
    for _ in range(9):
        with pytest.raises(OSError, match="moved to another disk"):
            store.commit(LATER)
    store.__exit__()
    assert boot(moved) == (joined(*COMMITS), True)


@pytest.mark.parametrize("disk", ["noatime", "relatime"])
def test_nor_after_a_move_whose_reads_the_disk_would_not_date(folder, monkeypatch, disk):
    """`relatime` dates none of what the craft has read since it last wrote."""
    if disk == "noatime":
        monkeypatch.setattr(os, "preadv", lambda *_: 1)
    with PlacedStore(folder, "me") as store:
        store.commit(COMMITS[0])
        time.sleep(0.05)  # Files are dated by a coarse clock.
        store.check(thoroughly=True)
        for path in folder.iterdir():
            if disk == "relatime":
                path.read_bytes()
            path.unlink()
        with pytest.raises(OSError, match="moved to another disk"):
            store.commit(LATER)


@pytest.mark.parametrize("then", ["commit", "stop"])
def test_a_folder_that_is_removed_is_written_anew_and_takes_no_more(store, folder, then):
    shutil.rmtree(folder)
    if then == "stop":
        store.__exit__()
    else:
        with pytest.raises(OSError, match="start this craft again"):
            store.commit(LATER)
        store._close()
    assert boot(folder)[0] == joined(*COMMITS)

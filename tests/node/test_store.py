import os
import shutil
import sqlite3
from contextlib import suppress
from random import Random

import pytest

from wakemap.errors import WakemapError
from wakemap.node.storage import store as module
from wakemap.node.storage.database import Damaged
from wakemap.node.storage.store import Store
from wakemap.replication.state.registers import Whole

RECORDS = {f"kept/{i}": bytes([i]) * 3000 for i in range(6)}


@pytest.fixture
def folder(tmp_path):
    with Store(tmp_path / "data", "me") as store:
        store.commit({"kept/0": b"old"})
        store.commit(RECORDS)
        store.write_checkpoint([Whole(1, 2, 3, b"data")])
    return tmp_path / "data"


def test_it_returns_what_was_committed(folder):
    with Store(folder, "me") as store:
        assert store.records == RECORDS
        assert store.read_checkpoint() == [Whole(1, 2, 3, b"data")]


@pytest.mark.parametrize("has_parity", [False, True])
def test_damage_is_mended_or_gives_a_lost_disk_and_never_a_wrong_record(
    folder, tmp_path, has_parity
):
    if not has_parity:
        (folder / "ledger.parity").unlink()
    random, lost = Random(1), 0
    for trial in range(300):
        copy = shutil.copytree(folder, tmp_path / str(trial))
        data = bytearray((copy / "ledger.db").read_bytes())
        if trial % 10 == 0:
            del data[random.randrange(len(data)) :]
        else:
            data[trial // 2 if trial % 2 else random.randrange(len(data))] ^= random.randrange(
                1, 256
            )
        (copy / "ledger.db").write_bytes(data)
        with Store(copy, "me") as store:
            assert store.records in (RECORDS, {})
            lost += not store.records
            store.commit({"state": b"goes on"})
    assert lost == 0 if has_parity else lost > 50


@pytest.mark.parametrize("pages", [[0], [3, 40, 77], range(50, 82), [5, 37]])
def test_a_large_database_is_mended_unless_a_stripe_has_lost_two_pages(folder, pages):
    with Store(folder, "me") as store:
        store.commit(more := {"large": Random(1).randbytes(400_000)})
    with open(folder / "ledger.db", "r+b") as file:
        for page in pages:
            os.pwrite(file.fileno(), b"?" * 4096, page * 4096)
    for _ in range(2):
        with Store(folder, "me") as store:
            assert store.records == ({} if pages == [5, 37] else RECORDS | more)


def test_rot_under_a_running_craft_is_not_taken_into_the_parity(folder):
    with Store(folder, "me") as store, open(path := folder / "ledger.db", "r+b") as file:
        was = path.stat()
        os.pwrite(file.fileno(), b"?", file.read().index(RECORDS["kept/3"][:100]) + 50)
        os.utime(path, ns=(was.st_atime_ns, was.st_mtime_ns))
        store.commit(more := {"kept/0": b"new"})
    with Store(folder, "me") as store:
        assert store.records == RECORDS | more


def test_a_damaged_checkpoint_is_ignored(folder):
    (folder / "checkpoint").write_bytes((folder / "checkpoint").read_bytes()[:-1] + b"x")
    with Store(folder, "me") as store:
        assert store.read_checkpoint() == []


def test_it_refuses_a_folder_in_use_another_crafts_and_a_newer_format(folder, monkeypatch):
    with Store(folder, "me"), pytest.raises(WakemapError, match="another craft is running"):
        Store(folder, "me")
    with pytest.raises(WakemapError, match="another craft's data"):
        Store(folder, "you")
    monkeypatch.setattr(module, "FORMAT", 0)
    with pytest.raises(WakemapError, match="newer wakemap"):
        Store(folder, "me")


def test_what_a_boot_reads_is_on_disk_before_it_is_used(tmp_path, monkeypatch):
    synced = set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(os.fstat(descriptor).st_ino))
    folder = tmp_path / "new" / "data"
    with Store(folder, "me"):
        needed = folder / "ledger.db", folder / "ledger.recent", folder, folder.parent, tmp_path
        assert synced >= {path.stat().st_ino for path in needed}


@pytest.mark.parametrize("count", [3, 100])
def test_a_commit_that_fails_writes_nothing_and_can_be_repeated(folder, count):
    more = {f"own/{i}": bytes([i]) * 90_000 for i in range(count)}
    with Store(folder, "me") as store:
        (pages,) = store._database._db.execute("PRAGMA page_count").fetchone()
        store._database._db.execute(f"PRAGMA max_page_count = {pages + count}")
        with pytest.raises(sqlite3.OperationalError, match="full"):
            store.commit(more)
        assert (
            len(store._database._db.execute("SELECT * FROM records").fetchall()) == len(RECORDS) + 1
        )
        store._database._db.execute("PRAGMA max_page_count = 100000")
        store.commit(more)
    with Store(folder, "me") as store:
        assert store.records == RECORDS | more


def crashed(folder, copy, *commits, **options):
    """The folder as a power cut after these commits leaves it."""
    with Store(folder, "me", **options) as store:
        for records in commits:
            store.commit(records)
        return shutil.copytree(folder, copy)


def test_a_crash_loses_no_commit_and_revives_none_however_often_the_journal_is_reused(
    folder, tmp_path
):
    random, expected = Random(2), dict(RECORDS)
    for life in range(60):
        sizes = random.choices((0, 10, 4060, 9000, 50_000), (3, 3, 3, 3, 1), k=random.randrange(9))
        commits = [{f"kept/{random.randrange(6)}": random.randbytes(size)} for size in sizes]
        folder = crashed(folder, tmp_path / str(life), *commits, journal_bytes=40_000)
        for records in commits:
            expected |= records
        with Store(shutil.copytree(folder, tmp_path / f"{life}.read"), "me", 40_000) as store:
            assert store.records == {key: value for key, value in expected.items() if value}
        assert (folder / "ledger.recent").stat().st_size <= 40_000


@pytest.mark.parametrize("place", [0, 9, 13, 100, 4500])
def test_a_torn_last_commit_is_dropped_but_an_earlier_one_leaves_an_old_copy(
    folder, tmp_path, place
):
    first, last = {"own/1": b"1" * 5000}, {"own/2": b"2" * 5000, "kept/0": b""}
    whole = crashed(folder, tmp_path / "whole", first, last)
    (whole / "ledger.recent-twin").unlink()
    for start, left in (8192, RECORDS | first), (0, RECORDS):
        copy = shutil.copytree(whole, tmp_path / str(start))
        data = bytearray((copy / "ledger.recent").read_bytes())
        data[start + place] ^= 1
        (copy / "ledger.recent").write_bytes(data)
        with Store(crashed(copy, tmp_path / f"{start}.on", {"state": b"on"}), "me") as store:
            assert store.records == left | {"state": b"on"}
        assert (copy / "restored").exists() == (start == 0)


def test_a_journal_and_its_twin_make_up_for_each_other(folder, tmp_path):
    random, expected = Random(3), dict(RECORDS)
    for life in range(40):
        commits = [{f"{life}/{i}": random.randbytes(random.randrange(1, 12_000))} for i in range(4)]
        folder = crashed(folder, tmp_path / str(life), *commits, journal_bytes=40_000)
        expected |= {key: value for records in commits for key, value in records.items()}
        path = folder / random.choice(["ledger.recent", "ledger.recent-twin"])
        at = random.randrange(len(data := path.read_bytes()))
        path.write_bytes(data[:at] + random.choice([b"", bytes(9000) + data[at + 9000 :]]))
    with Store(folder, "me") as store:
        assert store.records == expected and not (folder / "restored").exists()


def test_the_twin_of_another_history_adds_nothing(folder, tmp_path):
    other = shutil.copytree(folder, tmp_path / "other")
    ours = crashed(folder, tmp_path / "ours", {"own/1": b"a"})
    theirs = crashed(other, tmp_path / "theirs", {"own/1": b"b"}, {"own/2": b"b"})
    shutil.copy(theirs / "ledger.recent-twin", ours)
    with Store(crashed(ours, tmp_path / "again"), "me") as store:
        assert store.records == RECORDS | {"own/1": b"a"}


def test_a_commit_whose_fsync_failed_is_written_again(folder, tmp_path, monkeypatch):
    def fail(descriptor):
        os.ftruncate(descriptor, 0)
        raise OSError

    with Store(folder, "me") as store:
        with monkeypatch.context() as patched, pytest.raises(OSError):
            patched.setattr(os, "fdatasync", fail)
            store.commit({"state": b"new"})
        store.commit({"state": b"new"})
        copy = shutil.copytree(folder, tmp_path / "copy")
    with Store(copy, "me") as store:
        assert store.records == RECORDS | {"state": b"new"}


def test_a_batch_that_two_records_hold_takes_its_pages_once(folder, tmp_path):
    batch = Random(1).randbytes(6000)
    both = {"model/1/0": b"mark" + batch, "heard/0": b"moment" + batch + b"end"}
    copy = crashed(folder, tmp_path / "copy", both)
    assert (copy / "ledger.recent").stat().st_size == 8192
    with Store(copy, "me") as store:
        assert store.records == RECORDS | both


LARGE = {"model/1/state": bytes(300_000)}


@pytest.mark.parametrize("seed", range(6))
def test_short_lived_records_outlast_any_number_of_laps_crashes_and_failures(
    folder, tmp_path, seed
):
    random, expected = Random(seed), dict(RECORDS)
    keys = [f"{kind}/{i}" for kind in ("heard", "kept") for i in range(18)]
    for life in range(25):
        with Store(folder, "me", journal_bytes=20_000) as store:
            assert store.records == {key: value for key, value in expected.items() if value}
            for _ in range(random.randrange(30)):
                sizes = random.choices((0, 10, 3000, 30_000), (5, 5, 5, 1), k=2)
                records = {random.choice(keys): random.randbytes(size) for size in sizes}
                if random.random() < 0.2:
                    store._database._db.execute("PRAGMA query_only = ON")
                    with suppress(Damaged):
                        (store if seed >= 4 else store._database).commit(records)
                    store._database._db.execute("PRAGMA query_only = OFF")
                store.commit(records)
                expected |= records
            if life % 5:
                folder = shutil.copytree(folder, tmp_path / str(life))


def test_a_record_that_is_deleted_within_three_laps_never_reaches_the_database(folder):
    def stored():
        return {key for (key,) in store._database._db.execute("SELECT key FROM records")}

    with Store(folder, "me") as store:
        for lap in range(4):
            assert not any(key.startswith(b"heard") for key in stored())
            store.commit({f"heard/{lap}": b"rows"})
            store.commit(LARGE)
        assert {key for key in stored() if key.startswith(b"heard")} == {b"heard/0"}


@pytest.mark.parametrize("pages_left", [0, 1])
def test_an_earlier_lap_that_has_lost_a_record_costs_only_its_own(folder, tmp_path, pages_left):
    commits = {"heard/0": b"outdated"}, {"heard/0": b"rows"}, LARGE, {"heard/1": b"later"}
    copy = crashed(folder, tmp_path / "copy", *commits)
    os.truncate(copy / "ledger.recent", pages_left * 4096)
    (copy / "ledger.recent-twin").unlink()
    with Store(copy, "me") as store:
        assert store.records == RECORDS | LARGE | commits[-1]
    assert (copy / "restored").exists()

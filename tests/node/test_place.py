"""A craft tells its own data folder from a copy, however that was put back."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from calls import Caller, eventually, rows
from msgspec import msgpack

from wakemap.lab.launcher import LocalFleet
from wakemap.node import kernel
from wakemap.node.storage import place
from wakemap.node.storage.place import RECORD, Place, PlacedStore
from wakemap.node.storage.store import Store


def boot(folder, meanwhile=lambda: None, dies_at=None):
    """Whether it took the folder for a copy. It ends as if it were killed."""
    store = PlacedStore(folder, "fleet/0")
    copied = store.place.is_copy(store.records)
    record = store.place.bind()
    if dies_at != "mark":
        store.commit({RECORD: record})
        if dies_at != "commit":
            store.place.on_bound()
            meanwhile()
            time.sleep(0.02)  # A file's times go in steps.
            store.commit({"last": time.time().hex().encode()})
    store._close()
    return copied


@pytest.mark.parametrize("dies_at", [None, "mark", "commit"])
def test_its_own_folder_is_no_copy_wherever_it_was_killed(tmp_path, dies_at):
    assert not any(boot(tmp_path, dies_at=step) for step in (dies_at, None, dies_at, dies_at, None))
    assert len([*tmp_path.glob("ledger.place-*")]) == 1


def test_a_folder_that_is_renamed_or_copied_from_is_no_copy(tmp_path):
    boot(tmp_path / "a")
    shutil.copytree(tmp_path / "a", tmp_path / "backup")
    assert not boot((tmp_path / "a").rename(tmp_path / "b"))


@pytest.mark.parametrize(
    "command",
    [
        "chown -R $(id -u) .",
        "chmod -R go= .",
        "cp -al . ../links",
        "chmod 600 ledger.db",
        "tar --atime-preserve -cf ../backup.tar .",
    ],
)
def test_a_folder_whose_files_only_changed_hands_is_no_copy(tmp_path, command):
    boot(tmp_path / "data")
    subprocess.run(command, shell=True, cwd=tmp_path / "data", check=True)
    assert not boot(tmp_path / "data")


def test_a_copy_of_an_earlier_boot_is_noticed_although_it_was_written_in_place(tmp_path):
    boot(tmp_path / "data")
    shutil.copytree(tmp_path / "data", tmp_path / "backup")
    boot(tmp_path / "data")
    subprocess.run("cp -r backup/. data", shell=True, cwd=tmp_path, check=True)
    assert boot(tmp_path / "data")


@pytest.mark.parametrize("before", [1, 62, 63, 200])
def test_a_copy_that_lacks_only_the_last_save_is_noticed_in_place(tmp_path, before):
    data = tmp_path / "data"
    store = PlacedStore(data, "fleet/0")
    store.commit({RECORD: store.place.bind()})
    for number in range(before + 1):
        if number == before:
            shutil.copytree(data, tmp_path / "backup")
        store.commit({"floor/1": b"%d" % number})
    store._close()
    assert len([*data.glob("ledger.saved-*")]) <= 64
    subprocess.run("cp -r backup/. data", shell=True, cwd=tmp_path, check=True)
    assert boot(data)
    assert not boot(data)


@pytest.mark.parametrize("keeps_times", [False, True])
def test_a_copy_is_noticed_that_was_written_in_place_and_removed_newer_files(tmp_path, keeps_times):
    """As by `rsync --inplace --delete`, which with `-a` leaves what has not changed."""
    data, backup = tmp_path / "data", tmp_path / "backup"
    store = PlacedStore(data, "fleet/0")
    store.commit({RECORD: store.place.bind()})
    shutil.copytree(data, backup)
    time.sleep(0.02)
    store.commit({"floor/1": b"1"})
    store._close()
    time.sleep(0.02)
    for path in [*data.iterdir()]:
        if not (old := backup / path.name).exists():
            path.unlink()
        elif not keeps_times:
            shutil.copyfile(old, path)
        elif old.stat().st_mtime_ns != path.stat().st_mtime_ns:
            shutil.copy2(old, path)
    assert boot(data)
    assert not boot(data)


def put_back_what_differs(backup, data):
    """As by `rsync -a --inplace`."""
    time.sleep(0.02)
    for old in backup.iterdir():
        if old.read_bytes() != (data / old.name).read_bytes():
            shutil.copy2(old, data / old.name)


@pytest.mark.parametrize("new_lap", [False, True])
@pytest.mark.parametrize("put_back", [False, True])
def test_a_copy_is_noticed_although_a_power_cut_took_the_last_names(
    tmp_path, monkeypatch, new_lap, put_back
):
    data, backup, durable = tmp_path / "data", tmp_path / "backup", set()
    store = PlacedStore(data, "fleet/0")
    store.commit({RECORD: store.place.bind()})
    store.commit({"floor/1": b"1", "heard/0": b"It keeps this lap's journal from the next."})
    shutil.copytree(data, backup)
    durable.update(data.iterdir())
    monkeypatch.setattr(place, "sync", lambda _: durable.update(data.iterdir()))
    if new_lap:
        store.commit({"model/1": os.urandom(1 << 20)})
    store.commit({"floor/1": b"2"})
    store._close()
    for path in {*data.iterdir()} - durable:
        path.unlink()
    monkeypatch.setattr(kernel, "BOOT", kernel.BOOT + 1)
    if put_back:
        put_back_what_differs(backup, data)
    assert boot(data) == put_back
    assert not boot(data)


@pytest.mark.parametrize(
    ("closed", "command"),
    [(True, "tar --atime-preserve -cf ../backup.tar ."), (False, "chown -R $(id -u) .")],
)
def test_a_folder_that_was_only_touched_is_no_copy_after_a_reboot(
    tmp_path, monkeypatch, closed, command
):
    store = PlacedStore(tmp_path / "data", "fleet/0")
    store.commit({RECORD: store.place.bind()})
    store.__exit__() if closed else store._close()
    time.sleep(0.02)
    subprocess.run(command, shell=True, cwd=tmp_path / "data", check=True)
    monkeypatch.setattr(kernel, "BOOT", kernel.BOOT + 1)
    assert not boot(tmp_path / "data")


def test_a_ledger_that_is_migrated_as_it_opens_is_no_copy(tmp_path, monkeypatch):
    with monkeypatch.context() as earlier:
        earlier.setattr("wakemap.node.storage.store.FORMAT", 1)
        earlier.setattr("wakemap.node.storage.store.upgrade.records", lambda records, _: records)
        with Store(tmp_path, "fleet/0") as store:
            store.commit({"state": b"used", "floor/1": msgpack.encode(None)})
    assert not any(boot(tmp_path) for _ in range(2))


def test_an_installed_ledger_of_which_only_sqlites_log_was_written_is_no_copy(tmp_path):
    (tmp_path / "made").touch()
    time.sleep(0.02)
    shutil.copy2(tmp_path / "made", tmp_path / "ledger.db")
    records = {"state": b"used", "last": b"stream"}
    assert Place(tmp_path).is_copy(records)
    (tmp_path / "ledger.db-wal").write_bytes(b"commits")
    assert not Place(tmp_path).is_copy(records)


def test_a_provisioned_folder_may_be_copied_before_its_first_boot(tmp_path):
    with Store(tmp_path / "made", "fleet/0") as store:
        store.commit({"state": b"new"})
    shutil.copytree(tmp_path / "made", tmp_path / "data")
    assert not any(boot(tmp_path / "data") for _ in range(3))


@pytest.mark.parametrize("restored", [False, True])
def test_a_copy_from_an_earlier_release_is_noticed_if_it_kept_its_times(tmp_path, restored):
    with Store(tmp_path / "data", "fleet/0") as store:
        store.commit({"state": b"used", "last": b"stream"})
    time.sleep(0.02)
    shutil.copytree(tmp_path / "data", tmp_path / "copy")
    assert boot(tmp_path / ("copy" if restored else "data")) == restored


@pytest.mark.parametrize(
    "restore",
    [
        "rm -r data; cp -a backup data",
        "tar -C backup -c . | tar -C data -x",
        "rm data/ledger.recent*",
        "touch data/restored",
    ],
)
def test_a_copy_is_noticed_once(tmp_path, restore):
    data = tmp_path / "data"
    boot(data, lambda: shutil.copytree(data, tmp_path / "backup"))
    subprocess.run(restore, shell=True, cwd=tmp_path, check=True)
    assert boot(data, dies_at="mark")
    assert boot(data)
    assert not boot(data)


@pytest.mark.parametrize("fault", ["a copy", "a damaged checkpoint"])
def test_a_craft_that_may_know_less_than_before_awaits_every_craft(tmp_path, fault):
    with LocalFleet(tmp_path / "fleet", 4) as fleet:
        craft, data = Caller(fleet.running), Path(fleet.running.craft[0].data)
        token = craft.save(rows())["token"]
        fleet.kill(3)
        fleet.kill(0)
        if fault == "a copy":
            shutil.copytree(data.rename(tmp_path / "backup"), data)
        else:
            (data / "checkpoint").write_bytes(b"damaged")
        fleet.start(0)
        craft.save(rows())
        eventually(lambda: craft.get("/v1/status")[1].get("waiting_for") == ["craft-003"])
        time.sleep(3)
        assert craft.get("/v1/status")[0] == 503
        fleet.start(3)
        assert craft.status(token)["batches"] == 2


def test_a_copy_of_the_same_boot_is_noticed_although_it_was_written_in_place(tmp_path):
    with LocalFleet(tmp_path / "fleet", 5) as fleet:
        fleet.kill(3)
        fleet.kill(4)
        craft, data = Caller(fleet.running), Path(fleet.running.craft[0].data)
        craft.save(rows())
        fleet.kill(0, signal.SIGSTOP)
        subprocess.run(["cp", "-a", data, tmp_path / "backup"], check=True)
        fleet.kill(0, signal.SIGCONT)
        craft.save(rows())
        for index in range(3):
            fleet.kill(index)
        subprocess.run(["cp", "-r", f"{tmp_path}/backup/.", data], check=True)
        for index in 0, 3, 4:
            fleet.start(index)
        absent = ["craft-001", "craft-002"]
        eventually(lambda: craft.get("/v1/status")[1].get("waiting_for") == absent)
        time.sleep(10)
        assert craft.get("/v1/status")[0] == 503

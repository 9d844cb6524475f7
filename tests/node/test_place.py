"""A craft tells its own data folder from a copy, however that was put back."""

import errno
import os
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import Mock

import pytest
from calls import Caller, eventually, rows
from msgspec import msgpack

from wakemap.lab.launcher import LocalFleet
from wakemap.node.storage import migrate, place
from wakemap.node.storage.place import PlacedStore
from wakemap.node.storage.store import Store


def boot(folder, meanwhile=lambda: None, commits=2):
    """Whether it took the folder for a copy. It ends as if it were killed."""
    store = PlacedStore(folder, "fleet/0")
    for commit in range(commits):
        if commit == 1:
            meanwhile()
        store.commit({"last": time.time().hex().encode()})
    store._close()
    time.sleep(0.02)  # A file's times go in steps.
    return store.is_copy


def sh(command, folder):
    subprocess.run(command, shell=True, cwd=folder, check=True, capture_output=True)


@pytest.mark.parametrize("commits", [0, 1, 2, 70])
def test_its_own_folder_is_no_copy_wherever_it_was_killed(tmp_path, commits):
    assert not any(boot(tmp_path, commits=each) for each in (commits, 2, commits, commits, 2))
    assert len([*tmp_path.glob("ledger.canary-*")]) == 64


def test_nor_if_it_was_killed_before_it_replaced_a_canary(tmp_path, monkeypatch):
    boot(tmp_path)
    with monkeypatch.context() as dying:
        boot(tmp_path, lambda: dying.setattr(PlacedStore, "_replace", lambda *_, **__: None))
    assert not boot(tmp_path)


@pytest.mark.parametrize("commits", [1, 31, 32, 63, 64, 65, 200])
def test_no_commit_names_a_canary_that_a_power_cut_could_take(tmp_path, monkeypatch, commits):
    durable = {}

    def identities():
        return {path: place.Identity.of(path) for path in tmp_path.glob("ledger.canary-*")}

    monkeypatch.setattr(place, "sync", lambda _: durable.update(identities()))
    boot(tmp_path, commits=commits)
    for path, identity in identities().items():
        if durable.get(path) != identity:
            path.unlink()
    assert not boot(tmp_path)


def test_a_disk_that_takes_no_file_for_a_while_makes_no_copy(tmp_path, monkeypatch):
    boot(tmp_path)
    with monkeypatch.context() as full:
        full.setattr(Path, "touch", Mock(side_effect=OSError(errno.ENOSPC, "full")))
        assert not boot(tmp_path, commits=70)
    assert not boot(tmp_path, commits=3)
    assert not boot(tmp_path)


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


@pytest.mark.parametrize("before", [1, 62, 63, 64, 200])
def test_a_copy_that_lacks_only_the_last_save_is_noticed_in_place(tmp_path, before):
    data = tmp_path / "data"
    store = PlacedStore(data, "fleet/0")
    store.commit({"state": b"used"})
    for number in range(before + 1):
        if number == before:
            shutil.copytree(data, tmp_path / "backup")
        store.commit({"floor/1": b"%d" % number})
    store._close()
    subprocess.run("cp -r backup/. data", shell=True, cwd=tmp_path, check=True)
    assert boot(data)
    assert not boot(data)


@pytest.mark.parametrize("keeps_times", [False, True])
def test_a_copy_is_noticed_that_was_written_in_place_and_removed_newer_files(tmp_path, keeps_times):
    """As by `rsync --inplace --delete`, which with `-a` leaves what has not changed."""
    data, backup = tmp_path / "data", tmp_path / "backup"
    store = PlacedStore(data, "fleet/0")
    store.commit({"state": b"used"})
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


@pytest.mark.parametrize("put_back", [False, True])
def test_a_copy_from_just_before_a_power_cut_is_noticed_in_place(tmp_path, monkeypatch, put_back):
    """The cut undoes all that has happened to the canaries' names since the folder was synced."""
    data = tmp_path / "data"
    keep = "rm -rf synced; mkdir synced; ln data/ledger.canary-* synced"
    monkeypatch.setattr(place, "sync", lambda _: sh(keep, tmp_path))
    store = PlacedStore(data, "fleet/0")
    store.commit({"state": b"used"})
    shutil.copytree(data, tmp_path / "backup")
    time.sleep(0.02)
    store.commit({"saved/1": b"1"})
    store._close()
    sh("rm data/ledger.canary-*; ln synced/* data", tmp_path)
    if put_back:
        sh("cp -a backup/. data", tmp_path)
    assert boot(data) == put_back


@pytest.fixture
def card(tmp_path):
    """Gives a function that formats a card, and returns one that mounts it afresh at `card`."""
    card = tmp_path / "card"

    def format_as(mkfs, mount="mount"):
        if os.geteuid() or not all(shutil.which(each.split()[0]) for each in (mkfs, mount)):
            pytest.skip(f"needs root, {mkfs} and {mount}")
        sh(f"mkdir card; truncate -s 128M image; {mkfs} image", tmp_path)
        loop = subprocess.run(["losetup", "-f", "--show", tmp_path / "image"], capture_output=True)
        if loop.returncode:
            pytest.skip("needs a loop device")
        device = loop.stdout.decode().strip()
        cleanup.callback(subprocess.run, ["losetup", "-d", device])
        if subprocess.run([*mount.split(), device, card], capture_output=True).returncode:
            pytest.skip(f"this kernel cannot mount what {mkfs} makes")
        cleanup.callback(subprocess.run, ["umount", "-l", card])
        return lambda: sh(f"umount card; sleep 0.5; {mount} {device} card", tmp_path)

    with ExitStack() as cleanup:
        yield format_as


@pytest.mark.long
@pytest.mark.parametrize(
    "kind",
    [("mkfs.exfat", "mount.exfat-fuse"), ("mkfs.ext4 -I 128",), ("mkfs.btrfs",)],
    ids=["no inode numbers", "no times of birth", "btrfs"],
)
def test_on_any_card_a_reboot_or_a_new_owner_makes_no_copy(card, tmp_path, kind):
    remount, data = card(*kind), tmp_path / "card/data"
    for commits in 2, 40, 2:
        assert not boot(data, commits=commits)
        remount()
        sh("chown -R $(id -u) data; chmod -R go= data; true", data.parent)
    sh("cp -r data backup; sleep 2.1; rm -r data; cp -r backup data", data.parent)
    assert boot(data)


def test_a_btrfs_snapshot_is_noticed(card, tmp_path):
    card("mkfs.btrfs")
    sh("btrfs subvolume create data", top := tmp_path / "card")
    boot(top / "data")
    sh("btrfs subvolume snapshot data snapshot", top)
    assert not boot(top / "data")
    sh("mv data newer; mv snapshot data", top)
    assert boot(top / "data")
    assert not boot(top / "data")


@pytest.mark.parametrize(
    "restore", ["true", "touch data/ledger.saved-8", "cp -a data b; rm -r data; mv b data"]
)
def test_the_marks_of_an_earlier_release_tell_a_copy_once_more_and_then_go(tmp_path, restore):
    data = tmp_path / "data"
    with Store(data, "fleet/0") as store:
        sh("touch ledger.placed ledger.place-ab ledger.saved-7", data)
        found = migrate.ledger_files(data, place.born_ns)
        stamps = {name: (*found[name], 0) for name in ("ledger.db", "ledger.place-ab")}
        store.commit({"state": b"used", "place": msgpack.encode(stamps), "place/turn": b"7"})
    sh(restore, tmp_path)
    assert boot(data) == (restore != "true")
    assert not (boot(data) or migrate.outdated_files(data))


def test_a_ledger_that_is_migrated_as_it_opens_is_no_copy(tmp_path, monkeypatch):
    with monkeypatch.context() as earlier:
        earlier.setattr("wakemap.node.storage.store.FORMAT", 1)
        with Store(tmp_path, "fleet/0") as store:
            store.commit({"state": msgpack.encode({}), "last": msgpack.encode(0)})
    assert not any(boot(tmp_path) for _ in range(2))


def test_a_copy_that_is_killed_as_soon_as_it_is_migrated_stays_one(tmp_path, monkeypatch):
    with monkeypatch.context() as earlier:
        earlier.setattr("wakemap.node.storage.store.FORMAT", 5)
        with Store(tmp_path / "data", "fleet/0") as store:
            store.commit({"state": msgpack.encode({}), "last": msgpack.encode(0)})
    time.sleep(0.02)
    copy = shutil.copytree(tmp_path / "data", tmp_path / "copy")
    assert [boot(copy, commits=commits) for commits in (0, 1, 1)] == [True, True, False]


def test_an_installed_ledger_of_which_only_sqlites_log_was_written_is_no_copy(tmp_path):
    (tmp_path / "made").touch()
    time.sleep(0.02)
    shutil.copy2(tmp_path / "made", tmp_path / "ledger.db")
    records = {"state": b"used", "last": b"stream"}
    assert migrate.is_copy(migrate.ledger_files(tmp_path, place.born_ns), records, False)
    (tmp_path / "ledger.db-wal").write_bytes(b"commits")
    assert not migrate.is_copy(migrate.ledger_files(tmp_path, place.born_ns), records, False)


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
    assert boot(data, commits=0)
    assert boot(data)
    assert not boot(data)


@pytest.mark.long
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


@pytest.mark.long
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

"""`wakemap backup` and `wakemap restore`."""

import asyncio
import shutil
import signal
from pathlib import Path
from random import Random
from unittest.mock import Mock

import pytest
from admin.commands import run
from aiohttp.test_utils import make_mocked_request
from calls import Caller, eventually, rows

from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.cli import backup as backup_command
from wakemap.credentials import Bundle
from wakemap.lab.oracle import Oracle
from wakemap.lab.sim import Pace, Simulation
from wakemap.lab.worlds import make_world
from wakemap.node.api.backups import Backups
from wakemap.node.refusal import Refusal
from wakemap.node.storage import backups
from wakemap.node.storage.place import PlacedStore
from wakemap.node.storage.store import Store
from wakemap.replication import SHELF, STAMPS, Whole
from wakemap.replication.state.links import name_of

RECORDS = {"state": b"kept", "batch/1": b"the rows of a sensor"}
WHOLES = [Whole(key, 1, 7, b"a summary") for key in range(3)]
PAGES = [Random(depth).randbytes(700) for depth in range(600)]
SHELVED = {name_of(b"p", 0, data, depth): data for depth, data in enumerate(PAGES, 1)}


@pytest.fixture
def backup(tmp_path):
    bundle = Bundle.load(Authority.create(tmp_path / "fleet", 3, Area()).bundle_folder(0))
    with Store(tmp_path / "lost", f"{bundle.fleet}/0") as store:
        shelved = SHELVED | {STAMPS + b"stamp": STAMPS}
        store.commit(RECORDS | {SHELF + key.hex(): data for key, data in shelved.items()})
        parts = backups.packed(bundle, 1.7e9, store.committed(), WHOLES, store.shelf)
        (tmp_path / "backup").write_bytes(b"".join(parts))
    return tmp_path / "backup"


def restore(file, fleet, name, data=None):
    data = data or fleet / "data" / name
    return run("restore", file, "--bundle", fleet / "bundles" / name, "--data", data)


def test_a_restored_folder_has_all_and_is_marked(tmp_path, backup):
    done = restore(backup, tmp_path / "fleet", "craft-000", data := tmp_path / "new")
    assert "Restored craft-000 as of 2023-11-14" in done.output
    assert (data / "restored").exists()
    assert not any(path.stat().st_mode & 0o077 for path in (data, *data.iterdir()))
    holder = f"{Bundle.load(tmp_path / 'fleet/bundles/craft-000').fleet}/0"
    with PlacedStore(data, holder) as store:
        assert store.is_copy
        assert (store.records, store.read_checkpoint()) == (RECORDS, WHOLES)
        assert {key: store.shelf.get(key) for key in SHELVED} == SHELVED
        assert store.shelf.get(STAMPS + b"stamp") is None
    assert b"rows of a sensor" not in backup.read_bytes()


@pytest.mark.parametrize(
    "spoil, cause",
    [
        (lambda data: b"", "not a file that `wakemap backup` has made"),
        (lambda data: b"t,x,y\n" * 9, "not a file that `wakemap backup` has made"),
        (lambda data: data[:20], "cut short"),
        (lambda data: data[: len(data) // 2], "cut short"),
        (lambda data: data[:-20], "cut short"),
        (lambda data: data[:-900] + bytes([data[-900] ^ 1]) + data[-899:], "is damaged"),
    ],
)
def test_a_bad_file_restores_nothing(tmp_path, backup, spoil, cause):
    backup.write_bytes(spoil(backup.read_bytes()))
    (empty := tmp_path / "empty").mkdir()
    for data in empty, tmp_path / "new":
        refused = restore(backup, tmp_path / "fleet", "craft-000", data)
        assert (refused.exit_code, cause in refused.output) == (1, True), refused.output
    assert not any(empty.iterdir()) and not (tmp_path / "new").exists()


def test_it_restores_neither_another_craft_nor_over_data(tmp_path, backup):
    fleet, new = tmp_path / "fleet", tmp_path / "new"
    Authority.create(tmp_path / "other", 3, Area())
    before = (fleet / "data/craft-000/ledger.db").read_bytes()
    assert "may be newer than the backup" in restore(backup, fleet, "craft-000").output
    assert "a backup of craft-000, but" in restore(backup, fleet, "craft-001", new).output
    assert "of another fleet" in restore(backup, tmp_path / "other", "craft-000", new).output
    assert (fleet / "data/craft-000/ledger.db").read_bytes() == before
    assert not new.exists()


@pytest.mark.long
def test_a_backup_that_fails_leaves_no_file(make_fleet, tmp_path):
    fleet, file = make_fleet(3), tmp_path / "backup"
    at = "--api", fleet.running.craft[0].api, "--key-file"
    (wrong := tmp_path / "wrong.key").write_text("no key")
    assert "no valid key" in run("backup", file, *at, wrong).output
    assert "exists" in run("backup", wrong, "--fleet", fleet.folder).output
    assert "cannot write" in run("backup", tmp_path / "no/file", "--fleet", fleet.folder).output
    for each in range(3):
        fleet.kill(each)
    assert "no craft answers" in run("backup", file, "--fleet", fleet.folder).output
    fleet.start(0)
    eventually(lambda: "catching up" in run("backup", file, "--fleet", fleet.folder).output)
    assert [*tmp_path.iterdir()] == [wrong]
    fleet.start(1)
    fleet.wait_ready([0])
    assert run("backup", file, *at, fleet.folder / "bundles/craft-000/sensor.key").exit_code == 0
    assert file.stat().st_mode & 0o077 == 0


def lose(fleet, *indices):
    for index in indices:
        fleet.kill(index)
    for index in indices:
        shutil.rmtree(fleet.running.members[index].data)


@pytest.mark.long
def test_backups_under_load_restore_two_craft_with_exact_counts(make_fleet, tmp_path):
    fleet, oracle = make_fleet(5), Oracle()
    world = make_world("lanes", 184_010, fleet.running.area, 5)
    with Simulation(fleet.running, world, Pace(12, load=3), oracle.record) as traffic:
        traffic.start()
        eventually(lambda: traffic.world_seconds > 6)
        for name in "craft-000", "craft-001":
            assert (
                run("backup", tmp_path / name, "--fleet", fleet.folder, "--craft", name).exit_code
                == 0
            )
        eventually(lambda: traffic.world_seconds > 18)
        lose(fleet, 0, 1)
        for index, name in enumerate(("craft-000", "craft-001")):
            assert restore(tmp_path / name, fleet.folder, name).exit_code == 0
            fleet.start(index)
        traffic.wait()
    assert asyncio.run(oracle.check(fleet.running)).problems == []
    assert oracle.batches > 100
    assert Caller(fleet.running).status().get("off_map", {}) == {}


@pytest.mark.long
def test_one_backup_of_a_station_outlives_every_disk(make_fleet, tmp_path):
    fleet, file = make_fleet(3, shore=1), tmp_path / "backup"
    token = ",".join(Caller(fleet.running, each).save(rows(5))["token"] for each in range(3))
    assert Caller(fleet.running, 3).status(token)["measurements"] == 15
    assert "a backup of shore-000" in run("backup", file, "--fleet", fleet.folder).output
    lose(fleet, 0, 1, 2, 3)
    assert restore(file, fleet.folder, "shore-000").exit_code == 0
    for each in 3, 0, 1, 2:
        fleet.start(each)
    token += "," + Caller(fleet.running).save(rows(1))["token"]
    assert [Caller(fleet.running, k).status(token)["measurements"] for k in range(4)] == [16] * 4


@pytest.mark.long
def test_a_restored_craft_answers_no_read_before_it_has_asked_its_keepers(make_fleet, tmp_path):
    fleet, file = make_fleet(4), tmp_path / "backup"
    assert run("backup", file, "--fleet", fleet.folder).exit_code == 0
    craft = Caller(fleet.running)
    craft.save(rows(5))
    fleet.kill(3)
    lose(fleet, 0)
    assert restore(file, fleet.folder, "craft-000").exit_code == 0
    (Path(fleet.running.craft[0].data) / "restored").unlink()  # The ledger tells it too.
    fleet.start(0)
    eventually(lambda: craft.get("/v1/status")[1].get("waiting_for") == ["craft-003"])
    fleet.start(3)
    assert craft.status()["measurements"] == 5


@pytest.mark.parametrize("name", ["history.db", "shelf.db", "events.jsonl", "ledger.recent1"])
def test_it_replaces_no_file_of_a_folder_that_has_lost_its_ledger(tmp_path, backup, name):
    (data := tmp_path / "partly").mkdir()
    (data / name).write_bytes(b"newer")
    refused = restore(backup, tmp_path / "fleet", "craft-000", data)
    assert refused.exit_code == 1 and name in refused.output
    assert {path.name: path.read_bytes() for path in data.iterdir()} == {name: b"newer"}


@pytest.mark.parametrize("is_ended", [False, True], ids=["its name is taken", "SIGTERM"])
def test_a_backup_that_cannot_finish_leaves_its_folder_as_it_is(backup, monkeypatch, is_ended):
    async def fetch(_, draft):
        file.write_bytes(b"another run's")
        if is_ended:
            signal.raise_signal(signal.SIGTERM)
        return draft.write(backup.read_bytes())

    (file := backup.with_name("copies") / "today").parent.mkdir()
    monkeypatch.setattr("wakemap.cli.backup._fetch", fetch)
    assert run("backup", file, "--api", "http://127.0.0.1:1", "--key", "any").exit_code == 1
    assert [path.read_bytes() for path in file.parent.iterdir()] == [b"another run's"]


def test_a_slow_backup_holds_up_no_other_and_a_third_is_refused_at_once(monkeypatch):
    async def scenario():
        began, ended = asyncio.Queue(), asyncio.Event()

        async def parts(_):
            began.put_nowait(None)
            await ended.wait()
            return iter([b"all"])

        monkeypatch.setattr(Backups, "_parts", parts)
        calls = Backups(*[Mock()] * 6)
        sending = [asyncio.create_task(calls.send(make_mocked_request("GET", "/"))) for _ in "ab"]
        async with asyncio.timeout(60):
            await began.get(), await began.get()
            with pytest.raises(Refusal, match="other backups"):
                await calls.send(make_mocked_request("GET", "/"))
        ended.set()
        return [its.status for its in await asyncio.gather(*sending)]

    assert asyncio.run(scenario()) == [200, 200]


@pytest.mark.long
def test_a_backup_goes_on_to_another_craft(make_fleet, tmp_path, monkeypatch):
    async def download(craft, draft):
        if craft.api == fleet.running.craft[0].api:
            draft.write(bytes(1 << 20))
            raise TimeoutError
        await really_download(craft, draft)

    fleet, file, really_download = make_fleet(3), tmp_path / "backup", backup_command._download
    monkeypatch.setattr(backup_command, "_download", download)
    assert "a backup of craft-001" in run("backup", file, "--fleet", fleet.folder).output
    assert restore(file, fleet.folder, "craft-001", tmp_path / "new").exit_code == 0

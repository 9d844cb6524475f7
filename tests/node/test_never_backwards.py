"""What a craft has answered, it still answers after it is killed, with nobody left to ask."""

import json
import os
import shutil
import signal
import subprocess
import sys
from urllib.request import Request, urlopen

import pytest
from calls import Caller, eventually, rows

from wakemap.lab.launcher import LocalFleet


def by_status(craft, batches):
    return eventually(lambda: craft.status()["batches"] == batches)


def by_patterns(craft, batches):
    return eventually(lambda: sum(craft.get("/v1/patterns")[1]["version"].values()) == batches)


def by_watch(craft, batches):
    key = {"Authorization": f"Bearer {craft.running.operator_key}"}
    version = {}
    with urlopen(Request(f"{craft.api}/v1/watch", headers=key), timeout=60) as events:
        while sum(version.values()) < batches:
            if (line := events.readline()).startswith(b"data:"):
                version |= json.loads(line[5:])["version"]


@pytest.mark.long
@pytest.mark.parametrize("read", [by_status, by_patterns, by_watch])
def test_a_killed_craft_answers_no_less_than_before(tmp_path, read):
    with LocalFleet(tmp_path, 5) as fleet:
        fleet.kill(3)
        fleet.kill(4)  # So neither keeps the stream, and this one never hears of it.
        origin, reader = Caller(fleet.running, 0), Caller(fleet.running, 3)
        origin.save(rows())
        fleet.start(3)
        fleet.wait_ready([3])
        for batches in 6, 11:  # The first read takes a checkpoint, and the second a record.
            for _ in range(5):
                origin.save(rows())
            read(reader, batches)
        for craft in 3, 0, 1, 2:
            fleet.kill(craft)
        fleet.start(3)
        fleet.start(4)
        assert reader.status()["batches"] == 11


@pytest.mark.long
def test_a_craft_whose_checkpoint_was_deleted_catches_up_before_it_answers(tmp_path):
    with LocalFleet(tmp_path, 5) as fleet:
        fleet.kill(3)
        fleet.kill(4)
        origin, reader = Caller(fleet.running, 0), Caller(fleet.running, 3)
        token = origin.save(rows())["token"]
        fleet.start(3)
        assert reader.status(token)["batches"] == 1
        for craft in 0, 1, 2:
            fleet.kill(craft)
        fleet.kill(3, signal.SIGTERM)
        os.remove(f"{fleet.running.craft[3].data}/checkpoint")
        fleet.start(3)
        fleet.start(4)
        assert Caller(fleet.running, 4).status()["batches"] == 0
        eventually(lambda: "craft-000" in reader.get("/v1/status")[1].get("waiting_for", ()))
        for craft in 0, 1, 2:
            fleet.start(craft)
        assert reader.status()["batches"] == 1


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root, to mount a small disk")
def test_a_craft_with_a_full_disk_says_so_and_answers_again_once_there_is_room(tmp_path):
    with LocalFleet(tmp_path, 4) as fleet:
        fleet.kill(3)
        craft = fleet.running.craft[3]
        data, first = craft.data, shutil.copytree(craft.data, tmp_path / "first")
        mount = f'mount -t tmpfs -o size=4m none {data} && cp -a {first}/. {data} && exec "$@"'
        with subprocess.Popen(["unshare", "-m", "sh", "-c", mount, "-", *craft.command]) as process:
            try:
                origin, reader = Caller(fleet.running, 0), Caller(fleet.running, 3)
                reader.status(origin.save(rows())["token"])
                ballast = f"/proc/{process.pid}/root{data}/ballast"
                subprocess.run(["dd", "if=/dev/zero", f"of={ballast}"], capture_output=True)

                def refused():
                    status, reply, _ = reader.get("/v1/status", origin.save(rows())["token"])
                    return status == 503 and "disk" in reply["error"]

                eventually(refused)
                eventually(lambda: reader.get("/healthz")[0] == 503)
                assert not os.path.exists(ballast.replace("ballast", "checkpoint.new"))
                os.remove(ballast)
                assert reader.status(origin.save(rows())["token"])
            finally:
                process.kill()


@pytest.mark.long
@pytest.mark.parametrize("rival", [False, True])
def test_a_token_covers_a_discard(tmp_path, tmp_path_factory, rival):
    """With a `rival`, a copy of the folder has discarded another craft on the far side."""
    with LocalFleet(tmp_path, 6, cuttable=True) as fleet:
        near, far = Caller(fleet.running, 0), Caller(fleet.running, 3)
        far.status(near.save(rows())["token"])
        for craft in 3, 4, 5:  # The command would reach them.
            fleet.kill(craft)
        fleet.partition([[0, 1, 2], [3, 4, 5]])
        copy = tmp_path_factory.mktemp("rival") / "fleet"
        shutil.copytree(tmp_path, copy, ignore=shutil.ignore_patterns("data"))
        bundles = shutil.copytree(tmp_path / "bundles", tmp_path / "before")
        command = [sys.executable, "-m", "wakemap", "discard", tmp_path, "craft-000"]
        subprocess.run(command, check=True, capture_output=True)
        shutil.copytree(bundles, tmp_path / "bundles", dirs_exist_ok=True)  # As on the craft.
        token = near.status()["token"]
        for craft in 3, 4, 5:
            fleet.start(craft)
        far.status()
        if rival:
            command[-2:] = copy, "craft-003", "--api", far.api
            subprocess.run(command, check=True, capture_output=True)
        status, reply, _ = far.get("/v1/patterns", token)
        assert status == 503
        assert "a newer roster" in reply["waiting_for"]
        fleet.heal()
        assert far.status(token)


@pytest.mark.long
def test_a_token_outlasts_a_restore_from_copies_that_have_every_batch(make_fleet, tmp_path):
    fleet = make_fleet(3)
    craft, disks = Caller(fleet.running), fleet.folder / "data"
    subprocess.run(
        [sys.executable, "-m", "wakemap", "discard", fleet.folder, "craft-000"], check=True
    )
    craft.save(rows())

    def restart_all(meanwhile):
        for index in range(3):
            fleet.kill(index, signal.SIGTERM)
        meanwhile()
        for index in range(3):
            fleet.start(index)
        craft.status()

    def restore():
        shutil.rmtree(disks)
        shutil.copytree(tmp_path / "copy", disks)

    restart_all(lambda: shutil.copytree(disks, tmp_path / "copy"))
    craft.feed()
    token = craft.status()["token"]
    restart_all(restore)
    assert craft.status(token)["batches"] == 1


@pytest.mark.parametrize("path", ["/v1/grid.csv", "/v1/flows"])
@pytest.mark.long
def test_a_bare_file_says_which_version_it_shows(make_fleet, path):
    craft = Caller(make_fleet(3).running, 0)
    craft.save(rows())
    key = f"Bearer {craft.running.operator_key}"

    def headers(**more):
        sent = {"Authorization": key, "Accept": "application/geo+json, text/csv"} | more
        with urlopen(Request(craft.api + path, headers=sent), timeout=60) as file:
            return file.headers

    def is_the_statuses():
        got, status = headers(**{"Wakemap-Token": ""}), craft.status()
        return (got["Wakemap-Digest"], got["Wakemap-Token"]) == (status["digest"], status["token"])

    eventually(is_the_statuses)
    assert "Wakemap-Token" not in headers()

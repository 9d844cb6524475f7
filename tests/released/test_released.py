"""Every release's fleet folder, as record.py stored it, opens whole in today's code."""

import asyncio
import json
import subprocess
import sys
import tarfile
from pathlib import Path
from unittest.mock import ANY

import aiohttp
import pytest
from calls import Caller, eventually, rows
from released.record import POINT
from released.upgrading import write_off_the_sunk_craft

from wakemap.client import AsyncSensor
from wakemap.lab.launcher import LocalFleet

HERE = Path(__file__).parent


def unpacked(archive, folder):
    with tarfile.open(archive) as files:
        files.extractall(folder, filter="data")
    return folder


def status_as_said(craft, said):
    """A read token of 0.3.0 shortened its streams' names. It is refused, and never misread."""
    if said["token"] != recorded_token("0.3.0"):
        return craft.status(said["token"])
    assert craft.get("/v1/status", said["token"])[0] == 400
    return eventually(lambda: (status := craft.status())["version"] == said["version"] and status)


def recorded_token(release):
    with tarfile.open(HERE / f"{release}.tar.xz") as files:
        said = next(file for file in files if file.name.endswith("said.json"))
        return json.load(files.extractfile(said))["status"]["token"]


@pytest.fixture(params=sorted(HERE.glob("*.tar.xz")), ids=lambda path: path.name)
def folder(request, tmp_path):
    return unpacked(request.param, tmp_path)


@pytest.mark.parametrize(
    ("checkpoints", "restored"),
    [(True, False), (False, False), pytest.param(True, True, marks=pytest.mark.long)],
    ids=["whole", "ledgers alone", "restored"],
)
def test_its_craft_give_the_same_answers_and_go_on(folder, checkpoints, restored):
    for path in () if restored else folder.glob("data/*/ledger.*"):
        path.touch()  # As a craft leaves them. Unpacked, they are a copy.
    said = json.loads((folder / "said.json").read_text())
    for path in () if checkpoints else folder.glob("data/*/checkpoint"):
        path.unlink()
    write_off_the_sunk_craft(folder)
    with LocalFleet(folder) as fleet:
        craft = Caller(fleet.running)
        status = status_as_said(craft, said["status"])
        assert status["version"] == said["status"]["version"]
        assert status["measurements"] == said["status"]["measurements"]
        patterns = craft.get("/v1/patterns")[1]["patterns"]
        assert [p["id"] for p in patterns] == [p["id"] for p in said["patterns"]] != []
        now = {c["pattern"]: (c["vx"], c["vy"]) for c in craft.get(POINT)[1]["candidates"]}
        for then in filter(lambda c: c["weight"] > 0.1, said["candidates"]):
            assert now[then["pattern"]] == pytest.approx((then["vx"], then["vy"]), abs=0.2)
        remarks = {"watch": "assumed", "generation": "0", "measured_for": ANY}
        assert craft.put(said["feed"], 1, rows()) == (200, said["saved"] | remarks)
        token = ",".join(Caller(fleet.running, i).save(rows(5))["token"] for i in range(4))
        assert craft.status(token)["measurements"] == status["measurements"] + 20
        if checkpoints:
            assert_its_authority_adds_a_craft(folder, craft)
    for log in folder.glob("logs/*"):
        assert "ERROR" not in log.read_text()
        assert not checkpoints or "checkpoint" not in log.read_text()


def assert_its_authority_adds_a_craft(folder, craft):
    before = len(craft.get("/v1/fleet")[1]["craft"])
    subprocess.run([sys.executable, "-m", "wakemap", "add", folder], check=True)
    assert len(craft.get("/v1/fleet")[1]["craft"]) == before + 1


@pytest.mark.long
def test_a_restored_fleet_saves_and_says_how_to_end_its_wait_for_the_sunk_craft(tmp_path):
    said = json.loads((unpacked(HERE / "0.8.0.tar.xz", tmp_path) / "said.json").read_text())
    with LocalFleet(tmp_path, idle=True) as fleet:
        fleet.start_all()
        token = (craft := Caller(fleet.running)).save(rows(5))["token"]
        eventually(lambda: craft.get("/v1/status")[1]["waiting_for"] == ["craft-004"])
        assert "retire it with --stolen" in craft.get("/v1/status")[1]["error"]
        write_off_the_sunk_craft(tmp_path, "--api", craft.api)
        assert craft.status(token)["measurements"] == said["status"]["measurements"] + 5


def test_a_call_that_an_earlier_release_called_absent_is_never_counted(tmp_path):
    said = json.loads((unpacked(HERE / "doubts/0.6.0.tar.xz", tmp_path) / "said.json").read_text())
    with LocalFleet(tmp_path) as fleet:
        call = said["absent"]
        craft = Caller(fleet.running, call["craft"])
        for _ in range(2):
            status, reply = craft.put(call["feed"], call["number"], rows())
            assert (status, reply["state"], reply["counted"]) == (410, "unknown", False)
        assert asyncio.run(resumed(fleet.running, call)).state == "saved"
        assert craft.put(call["feed"], call["number"], rows())[0] == 410


async def resumed(running, call):
    """As a sensor does that never got that release's reply."""
    api = running.craft[call["craft"]].api
    async with (
        aiohttp.ClientSession() as http,
        AsyncSensor(http, api, running.sensor_key) as sensor,
    ):
        return await (await sensor.resume(rows(), call["feed"], call["number"]))


@pytest.mark.parametrize("archive", sorted(HERE.glob("doubts/*")), ids=lambda path: path.name)
def test_a_fleet_with_a_batch_and_disks_in_doubt_counts_each_call_once(archive, tmp_path):
    said = json.loads((unpacked(archive, tmp_path) / "said.json").read_text())
    with LocalFleet(tmp_path) as fleet:
        craft, tokens = [Caller(fleet.running, index) for index in range(5)], [said["token"]]
        for call in said["calls"]:
            sensor, batch = craft[call["craft"]], rows(call["rows"])
            status, reply = sensor.put(call["feed"], call["number"], batch)
            assert (status, reply["state"]) == (200, "saved")
            tokens += [reply["token"], call.get("token", "")]
        states = [craft[4].put(feed, 1, rows(1))[1]["state"] for feed in said["feeds"]]
        assert set(states) == {"saved"}
        for reader in craft:
            status = reader.status(",".join(tokens))
            assert status["batches"] == len(said["feeds"]) + len(said["calls"])
            assert status["measurements"] == len(said["feeds"]) + sum(
                c["rows"] for c in said["calls"]
            )

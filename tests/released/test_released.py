"""Every release's fleet folder, as record.py stored it, opens whole in today's code."""

import json
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest
from calls import Caller, rows
from released.record import POINT

from wakemap.lab.launcher import LocalFleet


@pytest.fixture(params=sorted(Path(__file__).parent.glob("*.tar.xz")), ids=lambda path: path.name)
def folder(request, tmp_path):
    with tarfile.open(request.param) as archive:
        archive.extractall(tmp_path, filter="data")
    return tmp_path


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
    with LocalFleet(folder) as fleet:
        craft = Caller(fleet.running)
        status = craft.status(said["status"]["token"])
        assert status["version"] == said["status"]["version"]
        assert status["measurements"] == said["status"]["measurements"]
        patterns = craft.get("/v1/patterns")[1]["patterns"]
        assert [p["id"] for p in patterns] == [p["id"] for p in said["patterns"]] != []
        now = {c["pattern"]: (c["vx"], c["vy"]) for c in craft.get(POINT)[1]["candidates"]}
        for then in filter(lambda c: c["weight"] > 0.1, said["candidates"]):
            assert now[then["pattern"]] == pytest.approx((then["vx"], then["vy"]), abs=0.2)
        assert craft.put(said["feed"], 1, rows()) == (200, said["saved"])
        token = ",".join(Caller(fleet.running, i).save(rows(5))["token"] for i in range(4))
        assert craft.status(token)["measurements"] == status["measurements"] + 20
        if checkpoints:
            assert_its_authority_adds_a_craft(folder, craft)
    for log in folder.glob("logs/*"):
        assert "ERROR" not in log.read_text()
        assert "checkpoint" not in log.read_text()


def assert_its_authority_adds_a_craft(folder, craft):
    before = len(craft.get("/v1/fleet")[1]["craft"])
    subprocess.run([sys.executable, "-m", "wakemap", "add", folder], check=True)
    assert len(craft.get("/v1/fleet")[1]["craft"]) == before + 1

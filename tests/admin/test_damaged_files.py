"""No craft runs from a damaged bundle, and no damaged folder changes a fleet."""

import json
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest
from admin.test_fleet_life import run
from calls import Caller, eventually, rows

from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.credentials import Bundle
from wakemap.errors import WakemapError
from wakemap.lab.launcher import LocalFleet

ONLY_ADDRESSES = {"format", "host", "seeds", "peer_port", "packed_hosts"}


def move_north(path):
    held = json.loads(path.read_text())
    held["area"]["lat"] += 0.1
    path.write_text(json.dumps(held))


def test_a_flipped_bit_is_refused_unless_it_can_change_no_answer(tmp_path):
    folder = Authority.create(tmp_path, 3, Area(5, 60, 9000, 8000), list("abc")).bundle_folder(0)
    sound, text = Bundle.load(folder), (folder / "craft.json").read_bytes()
    sound.check()
    for at in range(len(text)):
        (folder / "craft.json").write_bytes(text[:at] + bytes([text[at] ^ 1]) + text[at + 1 :])
        try:
            (bundle := Bundle.load(folder)).check()
        except WakemapError:
            continue
        for field in set(Bundle.__struct_fields__) - ONLY_ADDRESSES:
            assert getattr(bundle, field) == getattr(sound, field)


@pytest.mark.long
def test_a_craft_names_the_cause(tmp_path):
    authority = Authority.create(tmp_path, 3, Area())
    move_north(authority.bundle_folder(0) / "craft.json")
    node = "node", authority.bundle_folder(0), "--data", authority.data_folder(0)
    ended = subprocess.run(
        [sys.executable, "-m", "wakemap", *node], capture_output=True, timeout=60
    )
    assert (ended.returncode, b"bundle is damaged" in ended.stderr) == (1, True)


@pytest.mark.parametrize("file", ["fleet.json", "bundles/craft-001/craft.json"])
def test_a_damaged_folder_is_refused(tmp_path, file):
    Authority.create(tmp_path, 3, Area())
    move_north(tmp_path / file)
    refused = run("add", tmp_path)
    assert (refused.exit_code, "is damaged" in refused.output) == (1, True)


@pytest.mark.long
def test_a_bundle_of_0_7_0_is_checked_by_the_roster_after_the_upgrade(tmp_path):
    with tarfile.open(Path(__file__).parents[1] / "released/0.7.0.tar.xz") as files:
        files.extractall(tmp_path, filter="data")
    with LocalFleet(tmp_path, idle=True) as fleet:  # As a copy, it awaits a retired craft.
        fleet.start_all()
        sound = (path := tmp_path / "bundles/craft-001/craft.json").read_bytes()
        fleet.kill(1)
        move_north(path)
        fleet.start(1)
        eventually(lambda: Caller(fleet.running, 1).get("/v1/roster")[0] == 200)
        path.write_bytes(sound)  # Only the craft's own copy is damaged.
        assert run("keys", tmp_path, "--api", fleet.running.craft[0].api).exit_code == 0
        eventually(lambda: "bundle is damaged" in (tmp_path / "logs/craft-001.log").read_text())
        assert Caller(fleet.running, 0).save(rows())


@pytest.mark.parametrize("damage", [{"discards": {"craft-000": 1}}, {"retired": [2]}])
def test_a_folder_that_names_the_wrong_craft_is_refused(tmp_path, damage):
    authority, path = Authority.create(tmp_path, 4, Area()), tmp_path / "fleet.json"
    authority.discard({1})
    authority.retire(3)
    authority.save()
    path.write_text(json.dumps(json.loads(path.read_text()) | damage))
    refused = run("keys", tmp_path)
    assert (refused.exit_code, "is damaged" in refused.output) == (1, True)

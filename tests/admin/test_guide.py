"""The deployment guide's own steps are safe."""

import asyncio
import re
import shutil
import sys
import tarfile
from pathlib import Path
from types import SimpleNamespace

import pytest
from admin.test_fleet_life import run

from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.lab.oracle import Oracle

GUIDE = (Path(__file__).parents[2] / "docs/deployment.md").read_text()


def test_a_crafts_archive_is_private_and_has_its_first_data_only_once(tmp_path, monkeypatch):
    Authority.create(tmp_path / "harbour", 3, Area())
    monkeypatch.chdir(tmp_path)
    (step,), has_data = re.findall(r"```sh\nwakemap (pack [^`]*)", GUIDE), []
    assert "cannot write" in run("pack", "harbour", "craft-000", "nowhere/a.tar").output
    for _ in range(2):
        done, archive = run(*step.split()), tmp_path / "craft-000.tar"
        assert archive.stat().st_mode & 0o077 == 0
        assert "exists" in run(*step.split()).output
        with tarfile.open(archive) as files:
            assert {"bundles/craft-000/craft.json", "data/craft-000"} < set(files.getnames())
            has_data.append(any(name.startswith("data/craft-000/") for name in files.getnames()))
        assert ("as after a lost disk" in done.output) != has_data[-1]
        archive.unlink()
    assert has_data == [True, False]


def test_a_pack_that_was_cut_short_is_finished_with_the_first_data(tmp_path, monkeypatch):
    data = Authority.create(tmp_path, 3, Area()).data_folder(0)
    command, rmtree = ("pack", tmp_path, "craft-000", tmp_path / "a.tar"), shutil.rmtree
    with monkeypatch.context() as patch:
        patch.setattr(shutil, "rmtree", lambda folder: rmtree(folder) or sys.exit(1))
        assert run(*command).exit_code == 1
    assert not (tmp_path / "a.tar").exists()
    assert "lost disk" not in run(*command).output
    with tarfile.open(tmp_path / "a.tar") as files:
        assert "data/craft-000/ledger.db" in files.getnames()
    assert not any(data.iterdir()) and not any(tmp_path.glob("*.part"))


@pytest.mark.long
def test_pack_leaves_the_data_of_a_craft_that_was_started_by_hand(make_fleet, tmp_path):
    fleet = make_fleet(3)
    Authority(fleet.folder).list_craft([])  # As if `wakemap node` had started them.
    refused = run("pack", fleet.folder, "craft-000", tmp_path / "a.tar")
    assert (refused.exit_code, "stop that first" in refused.output) == (1, True)
    assert (fleet.folder / "data/craft-000/ledger.db").exists() and not any(tmp_path.iterdir())


def test_sim_asks_before_it_fills_a_deployed_fleets_empty_map(tmp_path, monkeypatch):
    Authority.create(tmp_path, 3, Area(), ["127.0.0.1"] * 3)
    empty = SimpleNamespace(measurements=0)
    monkeypatch.setattr(Oracle, "of_fleet", lambda _: asyncio.sleep(0, empty))
    assert "Nothing was sent" in run("sim", "--fleet", tmp_path, "--seconds", 1).output

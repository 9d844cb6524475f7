"""An authority's folder that is restored from a backup catches up by itself."""

import json
import shutil

import pytest
from calls import Caller, call, eventually
from click.testing import CliRunner

from wakemap.admin.authority import Authority
from wakemap.admin.publish import changing
from wakemap.area import Area
from wakemap.cli import _wakemap
from wakemap.credentials import Bundle
from wakemap.errors import WakemapError
from wakemap.fleet import Running


def run(*arguments):
    result = CliRunner().invoke(_wakemap, list(map(str, arguments)))
    assert result.exit_code == 0, result.output
    return result.output


def test_a_folder_from_before_every_kind_of_change_catches_up_from_the_fleet(make_fleet, tmp_path):
    fleet, backup = make_fleet(4), tmp_path / "backup"
    shutil.copytree(fleet.folder, backup, ignore=shutil.ignore_patterns("data"))
    with changing(fleet.folder, ()) as authority:
        authority.provision(authority.add("tender", "127.9.9.9"))
        authority.retire(3)
        authority.discard({0})
        authority.name_pattern("abcd2345", "Ferry")
        for kind in ("operator", "sensor"):
            authority.add_key(kind)
            authority.drop_old_keys(kind)

    run("keys", backup)
    assert Authority(backup).roster() == authority.roster()
    for name in ("operator.key", "sensor.key", "ca.pem", "browser.pem"):
        assert (backup / name).read_bytes() == (fleet.folder / name).read_bytes()
    assert Running.load(backup).craft[-1].api == "https://127.9.9.9:7400"
    assert not (backup / "data/tender").exists()

    run("add", backup, "--name", "launch")
    run("retire", backup, "tender")
    assert [Bundle.load(backup / "bundles" / n).craft for n in ("tender", "launch")] == [4, 5]
    craft = Caller(Running.load(backup), 1)
    eventually(lambda: craft.status()["retired"] == ["craft-003", "tender"])


def test_a_key_that_cannot_be_found_again_goes_on_working_until_it_is_dropped(make_fleet, tmp_path):
    fleet = make_fleet(3)
    for name in ("fleet.json", "running.json"):
        shutil.copy(fleet.folder / name, tmp_path)
    held = json.loads((fleet.folder / "fleet.json").read_text())
    held["keys"]["operator"].append("drawn-at-random-by-0.2.0")
    (fleet.folder / "fleet.json").write_text(json.dumps(held | {"version": 2}))
    run("keys", fleet.folder)

    def works(key):
        return call(fleet.running.craft[0].api, "GET", "/v1/status", key)[0] == 200

    assert "operator keys that work: 3" in run("keys", tmp_path)
    newest = (tmp_path / "operator.key").read_text().strip()
    keys = [fleet.running.operator_key, "drawn-at-random-by-0.2.0", newest]
    assert list(map(works, keys)) == [True] * 3
    run("keys", tmp_path, "--drop-old", "operator")
    assert list(map(works, keys)) == [False, False, True]


def test_old_secrets_catch_up_from_the_bundles_while_the_fleet_is_down(tmp_path):
    Authority.create(tmp_path, 3, Area())
    old = (tmp_path / "fleet.json").read_bytes()
    run("keys", tmp_path, "--new", "sensor")
    run("add", tmp_path)
    newest = Authority(tmp_path)
    (tmp_path / "fleet.json").write_bytes(old)
    with changing(tmp_path, ()) as restored:
        assert (restored.roster(), restored.key("sensor")) == (
            newest.roster(),
            newest.key("sensor"),
        )


def test_copies_that_diverged_lose_no_retirement_and_never_share_an_id(tmp_path):
    first = Authority.create(tmp_path / "first", 5, Area())
    second = Authority(shutil.copytree(first.folder, tmp_path / "second"))
    first.retire(0)
    second.retire(1)
    second.catch_up([first.signed_roster()])
    assert second.roster().retired == {0, 1}
    assert second.roster().version > first.roster().version
    first.add("tender", None)
    second.add("launch", None)
    with pytest.raises(WakemapError, match="under one id"):
        second.catch_up([first.signed_roster()])

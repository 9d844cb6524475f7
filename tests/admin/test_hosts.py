"""Hosts that are mistyped, or that change."""

import json

import pytest
from admin.test_fleet_life import run
from machines import Machines

from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.lab.launcher import LocalFleet


@pytest.mark.parametrize("host", ["fd07:1:5", "10.7.0", "10.7.0.256", "boat..b", "b" * 64])
def test_a_mistyped_host_is_refused(tmp_path, host):
    Authority.create(tmp_path, 3, Area())
    assert "not a host name" in run("add", tmp_path, "--host", host).output


def test_a_mistyped_host_that_0_7_0_took_can_be_put_right(tmp_path):
    authority = Authority.create(tmp_path, 3, Area())
    authority.move(0, "fd07:1::5")
    authority.save()
    for path in tmp_path / "fleet.json", tmp_path / "running.json":
        path.write_text(path.read_text().replace("1::5", "1:5"))
    assert run("move", tmp_path, "craft-000", "::1").exit_code == 0
    assert [its.api for its in Authority(tmp_path).listed_craft()] == ["https://[::1]:7400"]


@pytest.mark.long
def test_craft_that_have_all_moved_meet_without_their_seeds(tmp_path):
    old, new = ([f"10.7.0.{first + craft}" for craft in range(3)] for first in (1, 11))
    with Machines(tmp_path) as lan:
        for machine, host in enumerate(old):
            lan.address(machine, host)
        lan.init(",".join(old))
        lan.start(0, 1, 2)
        assert lan.joins(*old) == 15
        for process in lan.craft.values():
            process.terminate()
            process.wait()
        with Authority.editing(lan.fleet) as authority:
            for craft, host in enumerate(new):
                lan.sh(craft, "ip address flush scope global")
                lan.address(craft, host)
                authority.move(craft, host)
                authority.write_bundle(craft)
            authority.save()
        for path in lan.fleet.glob("bundles/*/craft.json"):
            path.write_text(json.dumps(json.loads(path.read_text()) | {"seeds": ["10.7.0.9:7403"]}))
        lan.start(0, 1, 2)
        assert lan.joins(*new) == 30


@pytest.mark.long
def test_a_trial_on_this_machine_does_not_answer_for_the_deployed_craft(tmp_path):
    Authority.create(tmp_path, 3, Area(), ["127.0.0.1", "127.0.0.2", "127.0.0.3"])
    with LocalFleet(tmp_path) as trial:
        refused = run("keys", tmp_path, "--new", "operator")
        assert refused.exit_code == 1
        assert "https://127.0.0." in refused.output and "`wakemap up`" in refused.output
        assert run("keys", tmp_path, "--api", trial.running.craft[0].api).exit_code == 0

"""`wakemap status` names a craft that answers no reads, whatever the cause."""

import json
import resource

import pytest
from admin.test_fleet_life import run
from calls import Caller, eventually, rows

from wakemap.client import Operator


@pytest.mark.long
def test_a_craft_whose_disk_is_full_is_not_shown_as_sound(make_fleet):
    fleet = make_fleet(4)
    full = Caller(fleet.running, 3)
    full.status()
    resource.prlimit(fleet.pid(3), resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    token = Caller(fleet.running, 0).save(rows())["token"]
    eventually(lambda: "disk" in full.get("/v1/status", token)[1].get("error", ""))

    def status(*options):
        result = run("status", "--fleet", fleet.folder, *options)
        return result.exit_code == 0 and "disk is slow or full" in result.output and result.output

    assert "craft-003: this craft's disk" in eventually(status)
    assert "craft-003" in json.loads(eventually(lambda: status("--json")))["not_ready"]


@pytest.mark.long
def test_it_says_what_three_bad_disks_have_cost(make_fleet, monkeypatch):
    fleet, status = make_fleet(3), Operator.status
    assert "Off the map" not in run("status", "--fleet", fleet.folder).output
    losses = {"off_map": {"craft-001": 1200}, "coarse": ["craft-002"], "left_out": ["craft-000"]}
    assert not any(map(Caller(fleet.running).status().get, losses))
    monkeypatch.setattr(Operator, "status", lambda operator: status(operator) | losses)
    output = run("status", "--fleet", fleet.folder).output
    assert "1,200 rows of craft-001 count as other" in output
    assert "Some detail of craft-002 was given up" in output
    assert "Batches of craft-000 may be missing" in output

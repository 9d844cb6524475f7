"""`wakemap status` names a craft that answers no reads, whatever the cause."""

import json
import resource

import pytest
from admin.test_fleet_life import run
from calls import Caller, eventually, rows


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

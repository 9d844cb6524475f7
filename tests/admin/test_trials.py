"""`wakemap up` may run a trial from the folder of a fleet that is deployed."""

import pytest
from admin.test_fleet_life import run, save_lane
from calls import Caller, eventually

from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.lab.launcher import LocalFleet


@pytest.mark.long
def test_no_command_for_the_trial_discards_or_retires_a_real_craft(tmp_path):
    Authority.create(tmp_path, 4, Area(), [f"127.9.9.{n}" for n in range(1, 5)])
    with LocalFleet(tmp_path) as trial:
        for command in "discard", "retire":
            refused = run(command, tmp_path, "craft-000", "--api", trial.running.craft[0].api)
            assert (refused.exit_code, "a fleet of its own" in refused.output) == (1, True)
    roster = Authority(tmp_path).roster()
    assert not roster.discards and not roster.retired


@pytest.mark.long
def test_name_looks_for_its_id_in_the_real_fleet(make_fleet, monkeypatch):
    real = make_fleet(3)
    save_lane(craft := Caller(real.running, 0), 3000.0)
    found = eventually(lambda: craft.get("/v1/patterns?period=all")[1].get("patterns"))
    real.kill(2)  # It stands for a trial, which cannot resolve the id.
    trial = real.running.craft[2]
    monkeypatch.setattr(Authority, "listed_craft", lambda _: [trial])
    monkeypatch.setattr(Authority, "stand_ins", lambda _: {trial.api: craft.api})
    assert run("name", real.folder, found[0]["id"], "Ferry").exit_code == 0

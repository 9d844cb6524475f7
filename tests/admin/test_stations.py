"""Shore stations on real craft, and the commands that make them."""

import json
import shlex
import shutil
import signal
import subprocess
import time

import pytest
from admin.commands import run
from calls import Caller, eventually, rows

from wakemap.admin.authority import Authority
from wakemap.credentials import Bundle
from wakemap.fleet import Running


def answered_by(folder):
    return json.loads(run("status", "--fleet", folder, "--json").stdout)["craft"]


@pytest.mark.long
def test_an_empty_station_answers_within_30_s_while_half_of_the_fleet_is_off(make_fleet):
    fleet = make_fleet(6, shore=1)
    tokens = [Caller(fleet.running, each).save(rows(7))["token"] for each in range(6)]
    station, token = Caller(fleet.running, 6), ",".join(tokens)
    eventually(lambda: Caller(fleet.running).get("/v1/status", token)[0] == 200)
    for each in 3, 4, 5, 6:
        fleet.kill(each)
    shutil.rmtree(fleet.running.shore[0].data)
    began_s = time.monotonic()
    fleet.start(6)
    assert station.status()["measurements"] == 42
    assert time.monotonic() - began_s < 30
    assert station.get("/v1/status", token)[0] == 200


@pytest.mark.long
def test_a_station_names_craft_to_a_sensor_and_commands_prefer_it_while_it_runs(make_fleet):
    fleet = make_fleet(3, shore=1)
    listed = json.loads((fleet.folder / "running.json").read_text())
    assert [its["name"] for its in listed["shore"]] == ["shore-000"]
    assert len(listed["craft"]) == 3
    assert listed["shore"][0].keys() == listed["craft"][0].keys()
    craft, station = Caller(fleet.running), Caller(fleet.running, 3)
    status, reply, _ = station.write("POST", "/v1/feeds")
    assert status == 400
    assert "such as craft-000" in reply["error"]
    reply = station.write("PUT", f"/v1/feeds/{craft.feed()}/batches/1", rows())[1]
    assert (reply["state"], "craft-000" in reply["error"]) == ("pending", True)
    (table := fleet.folder / "rows.csv").write_text("t,x,y,vx,vy\n1.7e9,100,100,4,0\n")
    refused = run("feed", table, "--fleet", fleet.folder, "--craft", "shore-000")
    assert "takes no batches; send them to a craft, such as craft-000" in refused.output
    refused = run("feed", table, "--api", station.api, "--key-file", fleet.folder / "sensor.key")
    assert (refused.exit_code, "such as craft-000" in refused.output) == (1, True)
    assert run("feed", table, "--fleet", fleet.folder).exit_code == 0
    eventually(lambda: station.status()["measurements"] == 1)

    assert "at the 4 craft that answer" in run("settle", "--fleet", fleet.folder).output
    assert answered_by(fleet.folder) == "shore-000"
    fleet.kill(3, signal.SIGSTOP)
    assert answered_by(fleet.folder) == "craft-000"
    fleet.kill(0)
    shutil.rmtree(fleet.running.craft[0].data)
    fleet.start(0)
    assert craft.status()["measurements"] == 1


@pytest.mark.long
def test_a_station_is_added_and_retired_while_the_fleet_runs(make_fleet):
    fleet = make_fleet(3)
    Caller(fleet.running).save(rows(5))
    added = run("add", fleet.folder, "--shore", "--name", "tower")
    with subprocess.Popen(shlex.split(added.stdout.splitlines()[-1])) as process:
        try:
            api = f"http://{process.args[process.args.index('--api') + 1]}"
            station = Caller(fleet.running)
            station.api = api
            assert station.status()["measurements"] == 5
            members = Caller(fleet.running).get("/v1/fleet")[1]["craft"]
            assert [its["name"] for its in members if its["station"]] == ["tower"]
            retired = run("retire", fleet.folder, "tower")
            assert "The fleet has 3 craft" in retired.output
            assert "hand" not in retired.output.replace("Hand out", "")
            eventually(lambda: station.get("/healthz")[0] == 503)
        finally:
            process.terminate()


def test_stations_do_not_count_towards_the_least_fleet(tmp_path):
    assert "3 to" in run("init", tmp_path / "small", "--craft", 2, "--shore", 1).output
    folder = tmp_path / "fleet"
    assert run("init", folder, "--craft", 3, "--shore", 2).exit_code == 0
    before = (folder / "fleet.json").read_bytes()
    assert "needs 3 craft" in run("retire", folder, "craft-000").output
    assert "is a station" in run("discard", folder, "shore-000", "--late").output
    assert "has 2 ashore, not 1" in run("up", folder, "--shore", 1).output
    assert (folder / "fleet.json").read_bytes() == before


def test_the_last_hosts_are_the_stations_and_no_craft_seeks_those_first(tmp_path):
    assert "4 hosts for 4 craft and 1 ashore" in (
        run("init", tmp_path, "--hosts", "a,b,c,tower", "--shore", 1, "--craft", 4).output
    )
    assert run("init", tmp_path, "--hosts", "a,b,c,tower", "--shore", 1).exit_code == 0
    running = Running.load(tmp_path)
    assert [its.api for its in running.shore] == ["https://tower:7400"]
    assert len(running.craft) == 3
    seeds = [seed for its in (tmp_path / "bundles").iterdir() for seed in Bundle.load(its).seeds]
    assert {seed.partition(":")[0] for seed in seeds} == {"a", "b", "c"}
    assert not (tmp_path / "bundles/shore-000/sensor.key").exists()


def test_a_restored_folder_learns_that_an_added_member_is_a_station(tmp_path):
    run("init", folder := tmp_path / "fleet")
    shutil.copytree(folder, old := tmp_path / "old")
    run("add", folder, "--shore")
    with Authority.editing(old) as authority:
        authority.catch_up([Authority(folder).signed_roster()])
    assert Authority(old).roster().stations == {3}

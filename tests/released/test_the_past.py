"""The days, events, places, names and spool of every release that had them open whole."""

import json
import time

import pytest
from calls import Caller, eventually
from history.asking import station
from released.record import HEADER, PIPED_VESSELS, ask_for_the_past, feeder, pipe_live_rows
from released.test_released import HERE, unpacked
from released.upgrading import write_off_the_sunk_craft

from wakemap.lab.launcher import LocalFleet

pytestmark = pytest.mark.long


@pytest.fixture(params=["0.9.0"])
def said(request, tmp_path):
    unpacked(HERE / f"{request.param}.tar.xz", tmp_path)
    for path in tmp_path.glob("data/*/ledger.*"):
        path.touch()  # As a craft leaves them. Unpacked, they are a copy.
    write_off_the_sunk_craft(tmp_path)
    return json.loads((tmp_path / "said.json").read_text())


def test_a_station_gets_the_days_that_were_open_or_unfetched(said, tmp_path):
    def passages(days):
        return {its["from"]: its["hours"] * (its["rightward"] + its["leftward"]) for its in days}

    now = ask_for_the_past(tmp_path, said)["days"]
    assert passages(now) == pytest.approx(passages(said["days"]), rel=0.1)


def test_events_places_and_names_stay(said, tmp_path):
    with LocalFleet(tmp_path) as fleet:
        with station(fleet) as operator:
            assert operator.events()[: len(said["events"])] == said["events"]
        for index in range(len(fleet.running.members)):
            (member := Caller(fleet.running, index)).status()
            assert member.get("/v1/places")[1]["features"] == said["places"]["features"]
            assert sorted(member.get("/v1/names")[1]["names"].values()) == ["Ann's lane", "Fairway"]


def test_the_next_feeder_sends_what_the_killed_one_had_not(said, tmp_path):
    every = said["status"]["measurements"] + said["unsent"] + 10 * PIPED_VESSELS
    with LocalFleet(tmp_path) as fleet, feeder(tmp_path) as piping:
        craft = Caller(fleet.running, 3)
        piping.stdin.write(HEADER)
        pipe_live_rows(piping, fleet.running.area, 10, time.time())
        eventually(lambda: craft.status()["measurements"] >= every)
        piping.stdin.close()
        assert (piping.wait(60), craft.status()["measurements"]) == (0, every)

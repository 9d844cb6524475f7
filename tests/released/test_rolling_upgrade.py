"""Real craft and a station of the release before go to this one under load, with a third off."""

import json
import shutil
import signal
import subprocess
from datetime import date
from unittest.mock import Mock

import numpy as np
import pytest
from admin.commands import run
from admin.rolling import agreed, loaded
from calls import Caller, call, eventually
from history.asking import as_sent, send, station, whole
from history.lanes import AN_HOUR, GATE, GRID, MONDAY, scans
from released import previous
from tools import need, need_root

from wakemap.client import body_of
from wakemap.lab.air import Air
from wakemap.lab.launcher import LocalFleet
from wakemap.lab.network import PrivateNetwork

pytestmark = pytest.mark.long
FIRST, SECOND, THIRD, STATION = (0, 3), (1, 4), (2, 5), 6
SCAN_S = 60


def own_day(craft):
    """Each craft watches the lane on a day of its own, so a station shows each one's batches."""
    for batch in scans(GRID.start(MONDAY + craft), 1400, SCAN_S):
        yield json.loads(json.dumps(body_of(batch), default=lambda array: array.tolist()))


def gate(name, lon):
    line = {"type": "LineString", "coordinates": [[lon, 53.7], [lon, 53.8]]}
    return {"type": "Feature", "properties": {"name": name}, "geometry": line}


class Rolling:
    def __init__(self, fleet, load, old):
        self._fleet, self._load = fleet, load
        self._commands = [member.command[:] for member in fleet.running.members]
        self._key = (fleet.folder / "operators/ann.key").read_text().strip()
        self.names, self.gates = {}, []
        for index, member in enumerate(fleet.running.members):
            member.command[: member.command.index("node")] = old
            fleet.start(index)
        fleet.wait_ready()

    def switch_off(self, *indices):
        for index in indices:
            if index != STATION:
                self._load.stop(index)
            self._fleet.kill(index, signal.SIGTERM)

    def start_upgraded(self, *indices):
        for index in indices:
            self._fleet.running.members[index].command[:] = self._commands[index]
            self._fleet.start(index)
        self._load.start(*{*indices} - {STATION})

    def upgrade_in_turn(self, *indices):
        for index in indices:
            self.switch_off(index)
            self.start_upgraded(index)

    def shows_labels(self, index):
        member = Caller(self._fleet.running, index)
        features = member.get("/v1/places")[1].get("features", ())
        shown = member.get("/v1/names")[1].get("names"), {f["properties"]["name"] for f in features}
        return shown == (self.names, {its["properties"]["name"] for its in self.gates})

    def label_at(self, index):
        """Adds a name and a gate."""
        eventually(lambda: self.shows_labels(index), 120)
        api, number = self._fleet.running.members[index].api, len(self.gates)
        self.names[pattern := "abcdefgh"[number] * 8] = f"Lane {number}"
        self.gates.append(gate(f"Gate {number}", -4 + number / 100))
        naming = {"pattern": pattern, "name": self.names[pattern]}
        places = {"type": "FeatureCollection", "features": self.gates}
        eventually(lambda: call(api, "PUT", "/v1/names", self._key, naming)[0] == 200)
        eventually(lambda: call(api, "POST", "/v1/places", self._key, places)[0] == 200)


@pytest.mark.parametrize("links", ["direct", "radio"])
def test_no_batch_day_name_or_place_is_lost(tmp_path, links):
    old, air = previous.command(), None
    if links == "radio":
        need_root()
        need("ip", "nft")
        air = Air(PrivateNetwork.enter(), np.zeros((7, 2)), 1, 0)
    subprocess.run([*old, "init", tmp_path, "--craft=6", "--shore=1"], check=True)
    subprocess.run([*old, "keys", tmp_path, "--add-operator=ann"], check=True)
    with (
        LocalFleet(tmp_path, air=air, idle=True) as fleet,
        loaded(fleet, 1.0, own_day, is_patient=bool(air)) as load,
    ):
        rolling = Rolling(fleet, load, old)
        load.start(*FIRST, *SECOND, *THIRD)
        rolling.label_at(THIRD[0])
        load.await_more(5)
        eventually(lambda: rolling.shows_labels(0))
        rolling.switch_off(*THIRD)
        rolling.upgrade_in_turn(*FIRST)
        rolling.label_at(FIRST[0])
        rolling.label_at(SECOND[0])
        load.await_more(5)
        rolling.upgrade_in_turn(STATION)
        load.await_more(3)
        rolling.upgrade_in_turn(*SECOND)
        upgrade = "upgrade", tmp_path, "--api", fleet.running.craft[SECOND[0]].api
        assert "craft-002" in (refused := run(*upgrade)).output and refused.exit_code

        rolling.start_upgraded(*THIRD)
        rolling.switch_off(*FIRST)
        eventually(lambda: "now writes format" in run(*upgrade).output)
        rolling.label_at(SECOND[1])
        load.await_more(3)
        rolling.start_upgraded(*FIRST)  # They have not heard, and begin in the earlier format.
        load.await_more(3)
        load.stop()

        assert len({*agreed(fleet, load, range(STATION + 1))}) == 1
        eventually(lambda: all(map(rolling.shows_labels, range(STATION + 1))))
        days = [date.fromordinal(MONDAY + craft).isoformat() for craft in range(STATION)]
        with station(fleet) as operator:

            def whole_days():
                told = operator.past_gate(days[0], days[-1], "day", **GATE)
                return not told["missing"] and told["periods"]

            for craft, day in enumerate(eventually(whole_days, 180)):
                hours = len(load.rows[craft]) * SCAN_S / 3600
                assert day["hours"] == pytest.approx(hours, rel=0.05)
                assert day["rightward"] == pytest.approx(AN_HOUR, rel=0.2)
    assert not any("Traceback" in log.read_text() for log in tmp_path.glob("logs/*"))


def test_the_days_that_lay_on_one_disk_get_their_keepers(tmp_path):
    old = previous.command()
    subprocess.run([*old, "init", tmp_path, "--craft=6", "--shore=1"], check=True)
    subprocess.run([*old, "keys", tmp_path, "--add-operator=ann"], check=True)
    with LocalFleet(tmp_path, idle=True) as fleet:
        rolling, members = Rolling(fleet, Mock(), old), fleet.running.members
        tokens = [send(fleet, 0, day=0), send(fleet, 0, day=1), send(fleet, 1, day=2)]
        rolling.upgrade_in_turn(1, 2)
        tokens += send(fleet, 1, day=2, after_s=900), send(fleet, 1, day=3)
        assert as_sent(whole(fleet, token=",".join(tokens)), 0.25, 0.25, 0.5, 0.25)
        refused = run("retire", tmp_path, members[0].name, "--api", members[1].api)
        assert (refused.exit_code, "hands over no past days" in refused.output) == (1, True)
        rolling.upgrade_in_turn(0, 3, 4, 5, STATION)
        upgrade = "upgrade", tmp_path, "--api", members[0].api
        eventually(lambda: "now writes format" in run(*upgrade).output)
        logs = [tmp_path / "logs" / f"{members[craft].name}.log" for craft in (0, 1)]
        eventually(lambda: all("past days are on three disks" in log.read_text() for log in logs))

        rolling.switch_off(0, 1, STATION)
        for index in 0, 1, STATION:
            shutil.rmtree(members[index].data)
        rolling.start_upgraded(0, 1, STATION)
        assert as_sent(whole(fleet, token=",".join(tokens)), 0.25, 0.25, 0.5, 0.25)
    assert not any("dropped a message" in log.read_text() for log in tmp_path.glob("logs/*"))

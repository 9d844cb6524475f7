"""A station of this release beside craft of the one before, and the days that only it has."""

import shutil
import subprocess
from pathlib import Path
from unittest.mock import Mock

import pytest
from admin.commands import run
from calls import eventually
from history.asking import FIRST, LAST, as_sent, send, station, whole
from history.lanes import GATE
from msgspec import msgpack
from released import previous
from released.test_rolling_upgrade import Rolling

from wakemap.lab.launcher import LocalFleet

pytestmark = pytest.mark.long


def test_it_gets_old_crafts_days_again_and_gives_the_fleet_those_that_only_it_has(tmp_path):
    old = previous.command()
    subprocess.run([*old, "init", tmp_path, "--craft=5", "--shore=1"], check=True)
    subprocess.run([*old, "keys", tmp_path, "--add-operator=ann"], check=True)
    with LocalFleet(tmp_path, idle=True) as fleet:
        rolling, members = Rolling(fleet, Mock(), old), fleet.running.members
        tokens = [send(fleet, 0, day=0), send(fleet, 0, day=1), send(fleet, 1, day=2)]
        assert as_sent(whole(fleet, token=",".join(tokens)), 0.25, 0.25, 0.25, 0)
        rolling.switch_off(5)
        shutil.rmtree(members[5].data)
        rolling.start_upgraded(5)
        assert as_sent(whole(fleet, token=",".join(tokens)), 0.25, 0.25, 0.25, 0)

        with station(fleet, token=send(fleet, 1, day=3)) as operator:
            eventually(lambda: not operator.past_gate(FIRST, "2026-01-07", **GATE)["missing"])
            assert operator.past_gate(LAST, LAST, whole=True, **GATE)["hours"] == 0.25

        rolling.switch_off(0, 1)
        shutil.rmtree(members[1].data)
        through = "--api", members[2].api
        assert run("retire", tmp_path, "craft-000", "--stolen", *through).exit_code == 0
        rolling.start_upgraded(1)
        rolling.upgrade_in_turn(2, 3, 4)
        eventually(lambda: "now writes format" in run("upgrade", tmp_path, *through).output)
        deposited = Path(members[5].data, "history.deposited")
        eventually(lambda: msgpack.decode(deposited.read_bytes()[4:]) in ([0, 1], [1, 0]), 120)
        rolling.switch_off(5)
        shutil.rmtree(members[5].data)
        rolling.start_upgraded(5)
        eventually(lambda: as_sent(whole(fleet), 0.25, 0.25, 0.25, 0.25), 120)
    assert not any("Traceback" in log.read_text() for log in tmp_path.glob("logs/*"))

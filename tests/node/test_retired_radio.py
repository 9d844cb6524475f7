"""A retired craft on a radio hands over, but can neither read nor write, even if it stays on."""

import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest
from calls import Caller, eventually, rows

from wakemap.lab.air import Air
from wakemap.lab.launcher import LocalFleet
from wakemap.lab.network import PrivateNetwork

NOT_PERMITTED = 77
STUBBORN = """
from wakemap import cli
from wakemap.replication.craft import Craft
Craft.offer_roster = lambda *_: None
cli.main()
"""


def play(fleet, _):
    *members, stolen = (Caller(fleet.running, index) for index in range(4))
    usual = fleet.running.craft[3].command.copy()

    def restart(command):
        fleet.kill(3)
        fleet.running.craft[3].command[:] = command
        fleet.start(3)

    restart([sys.executable, "-c", STUBBORN, *usual[usual.index("node") :]])
    token = stolen.save(rows(5))["token"]
    assert members[0].status(token)["measurements"] == 5
    feed = stolen.feed()

    retire = "retire", fleet.folder, "craft-003", "--api", members[0].api
    with subprocess.Popen([sys.executable, "-m", "wakemap", *retire]) as command:
        for member in members:
            eventually(lambda member=member: member.status()["retired"])
        assert stolen.write("PUT", f"/v1/feeds/{feed}/batches/1", rows(100))[0] == 503
    assert command.returncode == 0
    token = ",".join(member.save(rows(1))["token"] for member in members)
    time.sleep(3)
    assert [member.status(token)["measurements"] for member in members] == [8] * 3
    assert (stolen.status()["measurements"], stolen.status()["retired"]) == (5, [])

    restart(usual)
    eventually(lambda: "INFO retired" in (fleet.folder / "logs/craft-003.log").read_text())


def return_late(fleet, air):
    hosts = [craft.peer.rpartition(":")[0] for craft in fleet.running.craft]
    air.cut(pair for a in hosts[:3] for b in hosts[3:] for pair in ((a, b), (b, a)))
    eventually(lambda: len(Caller(fleet.running).status()["unreachable"]) == 3)
    Caller(fleet.running).save(rows(5))
    staying, names = Caller(fleet.running, 5), (craft.name for craft in fleet.running.craft[:3])
    retire = "retire", fleet.folder, *names, "--api", staying.api
    subprocess.run([sys.executable, "-m", "wakemap", *retire], check=True)
    assert staying.status()["measurements"] == 0
    for craft in range(3):
        fleet.kill(craft)
        fleet.start(craft)
    air.cut(())
    eventually(lambda: staying.status()["measurements"] == 5)


SCENES = {"it reads nothing and is told why": (play, 4), "it hands over": (return_late, 6)}


@pytest.mark.long
@pytest.mark.parametrize("scene", SCENES)
def test_a_retired_radio(tmp_path, scene):
    done = subprocess.run(
        [sys.executable, __file__, tmp_path, scene],
        env={"PYTHONPATH": str(Path(__file__).parents[1])},
        timeout=280,
    )
    if done.returncode == NOT_PERMITTED:
        pytest.skip("needs nftables, iproute2, and root or user namespaces")
    assert done.returncode == 0


if __name__ == "__main__":  # There is no way back out of the private network.
    if (network := PrivateNetwork.enter()) is None:
        sys.exit(NOT_PERMITTED)
    scene, craft = SCENES[sys.argv[2]]
    air = Air(network, np.zeros((craft, 2)), 1, 0)
    with LocalFleet(sys.argv[1], craft, air=air) as fleet:
        scene(fleet, air)

"""A fault of the core ends the craft wherever it arises, since a restart is always safe."""

import subprocess
import sys

import pytest

FAULTY = """
import runpy, sys
from wakemap.replication import Craft
def fault(*_): raise KeyError("a planted fault")
setattr(Craft, sys.argv.pop(1), fault)
runpy.run_module("wakemap", run_name="__main__")
"""


@pytest.mark.long
@pytest.mark.parametrize("method", ["receive", "take_advanced", "tick"])
def test_a_fault_is_not_taken_for_a_bad_packet(make_fleet, method):
    fleet = make_fleet(3)
    fleet.kill(0)
    command = fleet.running.craft[0].command
    command = [sys.executable, "-c", FAULTY, method, *command[command.index("node") :]]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert ended.returncode and "a planted fault" in ended.stderr
    assert "dropped a message" not in ended.stderr

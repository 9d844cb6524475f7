"""Where the 30 s for agreement are known to be missed."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

AIR_MODEL = Path(__file__).parents[2] / "benchmarks/air_model.py"
pytestmark = pytest.mark.long


@pytest.mark.xfail(reason="a third of all frames collide", raises=AssertionError)
@pytest.mark.parametrize(
    "scenario", ["heal --kbit 500 --kbit-from 25 --stay 4", "empty --kbit 500 --craft 100"]
)
def test_radios_whose_frames_collide_catch_up_in_30_s(scenario, tmp_path):
    command = ["nice", sys.executable, AIR_MODEL, *scenario.split(), "--cache", tmp_path]
    said = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    took = re.search(r"after (\d+) s", said)
    assert took and int(took[1]) <= 30, said


@pytest.mark.xfail(reason="wholes fill the links; --runxfail runs it, for five minutes", run=False)
def test_direct_links_that_are_nearly_full_heal_in_30_s():
    model = AIR_MODEL.with_name("radio_model.py")
    command = [sys.executable, model, "--craft", "120", "--kbit", "60", "--fault", "split"]
    said = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    assert float(re.search(r"healed in ([\d.]+) s", said)[1]) <= 30, said

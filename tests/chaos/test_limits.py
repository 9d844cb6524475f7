"""Channels so full that the 30 s for agreement are known to be missed, or only just kept."""

import re
import subprocess
import sys
from pathlib import Path

import pytest
from open_bugs import known, require

BENCHMARKS = Path(__file__).parents[2] / "benchmarks"
PATROLS = (
    "--kbit 300 --loss 0.1 --motion patrol --world mixed --age 3 --boot 10 --warm-up 25"
    " --kbit-from 25 --up-s 1500 --stay 4 --seed 13"
)
pytestmark = pytest.mark.long


def run(model, *arguments):
    command = ["nice", sys.executable, BENCHMARKS / model, *arguments]
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


@pytest.mark.parametrize(
    "scenario",
    [
        "heal --kbit 500 --kbit-from 25 --stay 4 --tape-s 900",
        "empty --kbit 500 --craft 100 --tape-s 400",
    ],
)
def test_radios_whose_frames_collide_catch_up_in_30_s(scenario, tmp_path):
    said = run("air_model.py", *scenario.split(), "--cache", tmp_path)
    took = re.search(r"after (\d+) s", said)
    assert took and int(took[1]) <= 30, said


def within_30_s(pattern, said, at_worst_s):
    took = re.search(pattern, said)
    print(said)
    require(took and float(took[1]) <= at_worst_s)
    assert float(took[1]) <= 30


@pytest.mark.parametrize("scenario", ["heal", "back"])
def test_300_patrols_on_300_kbit_agree_in_30_s(scenario, tmp_path):
    said = run("air_model.py", *scenario.split(), *PATROLS.split(), "--cache", tmp_path)
    within_30_s(r"identical after (\d+) s", said, at_worst_s=42)


def test_300_patrols_under_a_duty_agree_in_30_s_after_a_power_cut(tmp_path):
    said = run("air_model.py", "cut", "--duty", "0.028", *PATROLS.split(), "--cache", tmp_path)
    took = re.search(r"identical after (\d+) s", said)
    assert took and int(took[1]) <= 30, said


@known("a young stream's leap is mostly new cells, and the border carries each seven times")
def test_300_new_patrols_on_300_kbit_heal_in_30_s(tmp_path):
    young = f"heal {PATROLS} --age 0 --up-s 1 --tape-s 800"
    said = run("air_model.py", *young.split(), "--cache", tmp_path)
    within_30_s(r"identical after (\d+) s", said, at_worst_s=70)


@pytest.mark.parametrize(
    ("craft", "kbit"),
    [
        ("50", "40"),
        pytest.param("120", "60", marks=known("the last few wait for neighbours that are full")),
    ],
)
def test_direct_links_that_are_nearly_full_heal_in_30_s(craft, kbit):
    said = run("radio_model.py", "--craft", craft, "--kbit", kbit, "--fault", "split")
    within_30_s(r"healed in ([\d.]+) s", said, at_worst_s=55)

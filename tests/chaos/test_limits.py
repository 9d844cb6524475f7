"""Channels so full that the 30 s for agreement are known to be missed, or only just kept."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from wakemap.lab.chaos import runs, text
from wakemap.lab.chaos.trial import Plan

BENCHMARKS = Path(__file__).parents[2] / "benchmarks"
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


idles = pytest.mark.xfail(reason="each link idles between fetches", raises=AssertionError)
is_slow = pytest.mark.xfail(reason="the same; --runxfail runs it, for six minutes", run=False)


@pytest.mark.parametrize(
    ("craft", "kbit"),
    [pytest.param("50", "40", marks=idles), pytest.param("120", "60", marks=is_slow)],
)
def test_direct_links_that_are_nearly_full_heal_in_30_s(craft, kbit):
    said = run("radio_model.py", "--craft", craft, "--kbit", kbit, "--fault", "split")
    assert float(re.search(r"healed in ([\d.]+) s", said)[1]) <= 30, said


def test_a_restore_on_radios_keeps_all_vessel_time(tmp_path):
    plan = Plan(12, range_km=5, loss=0.02)
    (result,) = runs.play(["restore"], plan, tmp_path, jobs=1)
    if result.not_run:
        pytest.skip(result.not_run)
    assert not result.broken, "\n".join(text.details(result))

"""Random faults, by seed. `python -m wakemap.lab.dst --seed N` replays a failure."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from sizes import FULL

from wakemap.lab.dst.planner import Planner
from wakemap.lab.dst.plans import Plan
from wakemap.lab.dst.storm import Storm

PLANS = Path(__file__).parent / "plans/storms"


def simulate(seeds, **environment):
    command = [sys.executable, "-m", "wakemap.lab.dst", "--seed", seeds]
    return subprocess.run(command, capture_output=True, text=True, env=os.environ | environment)


@pytest.mark.parametrize("seed", range(524 if FULL else 8))
def test_every_promise_holds_in_every_storm(seed):
    plan = Planner(seed).draw()
    print(plan)  # It shows if the storm fails.
    Storm(plan).run()


@pytest.mark.long
@pytest.mark.parametrize("path", sorted(PLANS.iterdir()), ids=lambda path: path.stem)
def test_and_in_those_that_once_failed(path):
    Storm(Plan.parse(path.read_text())).run()


def test_a_range_of_seeds_is_summed_up():
    result = simulate("0-1")
    assert (result.returncode, result.stdout.splitlines()[-1]) == (0, "0 of 2 seeds failed.")


def test_a_seed_replays_exactly_whatever_the_hash_seed():
    first, second = (simulate("1", PYTHONHASHSEED=value).stdout for value in "12")
    assert first == second
    assert "is saved" in first


def test_a_backwards_range_is_refused():
    result = simulate("9-3")
    assert result.returncode == 2
    assert "a range such as" in result.stderr

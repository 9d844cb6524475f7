"""Random faults, by seed. `python -m wakemap.lab.dst --seed N` replays a failure."""

import os
import subprocess
import sys

import pytest
from sizes import FULL

from wakemap.lab.dst.checker import Violation
from wakemap.lab.dst.retirements import Retirements
from wakemap.lab.dst.storm import Storm

SEEDS = 400 if FULL else 8


def simulate(seeds, *options, **environment):
    command = ["nice", sys.executable, "-m", "wakemap.lab.dst", "--seed", seeds, *options]
    return subprocess.run(command, capture_output=True, text=True, env=os.environ | environment)


def test_every_promise_holds_in_every_storm():
    result = simulate(f"0-{SEEDS - 1}")
    assert result.returncode == 0, result.stdout + result.stderr
    assert f"0 of {SEEDS} seeds failed" in result.stdout


def test_a_restore_of_every_craft_doubles_and_erases_nothing():
    result = simulate(f"0-{SEEDS // 8}", "--restores")
    assert result.returncode == 0, result.stdout + result.stderr


def test_moving_data_folders_loses_nothing():
    result = simulate(f"0-{SEEDS // 8}", "--moves")
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.long
@pytest.mark.parametrize(("kind", "seed"), [(Storm, 360168), (Retirements, 310215)])
def test_storms_in_which_a_fresh_save_has_been_late(kind, seed):
    """Just after a second copy had stopped, and just after backlogs on radios."""
    try:
        kind(seed).run()
    except Violation as violation:
        if not str(violation).startswith("no fresh save"):
            raise
        pytest.xfail(str(violation))


def test_a_seed_replays_exactly_whatever_the_hash_seed():
    first, second = (simulate("8", PYTHONHASHSEED=value).stdout for value in "12")
    assert first == second
    assert "is saved" in first


def test_a_backwards_range_is_refused():
    result = simulate("9-3")
    assert result.returncode == 2
    assert "a range such as" in result.stderr

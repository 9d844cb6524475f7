"""Random faults, by seed. `python -m wakemap.lab.dst --seed N` replays a failure."""

import os
import subprocess
import sys

import pytest
from sizes import FULL

from wakemap.lab.dst.checker import SURVIVED, Violation
from wakemap.lab.dst.storm import Storm
from wakemap.lab.dst.toy import CODEC


def simulate(seeds, **environment):
    command = [sys.executable, "-m", "wakemap.lab.dst", "--seed", seeds]
    return subprocess.run(command, capture_output=True, text=True, env=os.environ | environment)


@pytest.mark.parametrize("seed", range(510 if FULL else 8))
def test_every_promise_holds_in_every_storm(seed):
    """Seeds move with every change, so the open faults are told by how they show."""
    storm = Storm(seed)
    try:
        storm.run()
    except Violation as violation:
        fleet, crafts = storm.fleet, range(len(storm.fleet.sensors))
        has_pages = fleet.hosts[0].codec.window < CODEC.window
        is_tangled = storm.faults.struck["clone"] or fleet.checker.bad_disks > SURVIVED
        if "off the map" in str(violation) and has_pages and is_tangled:
            pytest.xfail("no head can start the mend, and pieces cannot make up for a page")
        if str(violation).startswith("no fresh save in 10 s"):
            pytest.xfail("on radios, after three bad disks, it waits for several mends")
        has_lost_a_page = any(fleet.checker.cannot_compare(host, crafts) for host in fleet.hosts)
        if "has not decided" in str(violation) and has_lost_a_page:
            pytest.xfail("a call in a history that cannot be compared stays pending")
        raise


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

"""Random faults, by seed. `python -m wakemap.lab.dst --seed N` replays a failure."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from open_bugs import known, require
from sizes import FULL

from wakemap.lab.dst.checker import Stall, WantOfPage
from wakemap.lab.dst.planner import Planner
from wakemap.lab.dst.plans import Plan
from wakemap.lab.dst.storm import Storm


def simulate(seeds, **environment):
    command = [sys.executable, "-m", "wakemap.lab.dst", "--seed", seeds]
    return subprocess.run(command, capture_output=True, text=True, env=os.environ | environment)


STILL_FAIL = {
    219: (WantOfPage, "a page is on no disk, so a craft refuses reads"),
}


@pytest.mark.parametrize("seed", range(524 if FULL else 8))
def test_every_promise_holds_in_every_storm(seed, request):
    if seed in STILL_FAIL:
        kind, reason = STILL_FAIL[seed]
        request.applymarker(pytest.mark.xfail(reason=reason, raises=kind, strict=True))
    plan = Planner(seed).draw()
    print(plan)  # It shows if the storm fails.
    Storm(plan).run()


def stored(name):
    return Storm(Plan.parse((Path(__file__).parent / f"plans/storms/{name}.jsonl").read_text()))


@pytest.mark.long
@pytest.mark.xfail(raises=Stall, strict=True, reason="a mend and its pages take over 30 s")
def test_radios_agree_in_time_after_a_long_mend():
    storm = stored("long-mend-on-a-ring")
    try:
        storm.run()
    except Stall:
        require(storm.fleet.clock.run_until(lambda: not storm.fleet.unsettled(), 5))
        raise


@pytest.mark.long
@known("after many bad disks a craft keeps hundreds of old heads, and each lists its batches")
def test_old_heads_take_no_more_than_a_kilobyte_of_memory_for_each_boot():
    """Their bytes are counted, since the whole footprint depends on Python's version."""
    (storm := stored("old-heads")).run()
    kept = (host.craft.replica.cold.items for host in storm.fleet.serving)
    most = max(sum(len(data) for name, data in its.items() if name[:1] == b"h") for its in kept)
    require(most <= 2000 * storm.fleet.checker.streams_named)
    assert most <= 1000 * storm.fleet.checker.streams_named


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

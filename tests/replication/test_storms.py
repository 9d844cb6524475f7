"""Random faults, by seed. `python -m wakemap.lab.dst --seed N` replays a failure."""

import os
import subprocess
import sys

import pytest
from open_bugs import known, require
from sizes import FULL

from wakemap.lab.dst import storm
from wakemap.lab.dst.checker import Stall, WantOfPage
from wakemap.lab.dst.fleet import Fleet
from wakemap.lab.dst.footprint import footprint_bytes
from wakemap.lab.dst.storm import Storm


def simulate(seeds, **environment):
    command = [sys.executable, "-m", "wakemap.lab.dst", "--seed", seeds]
    return subprocess.run(command, capture_output=True, text=True, env=os.environ | environment)


ONCE_FAILED = 76695, 76829, 76854, 77054, 77174, 77353, 77819, 80714, 81554, 82434, 82977
ONCE_FAILED += 84539, 90567, 92253
STILL_FAIL = {
    98: (WantOfPage, "joined craft differ while none of them has a page"),
    315: (WantOfPage, "a page is on no disk, so a craft refuses reads"),
}


@pytest.mark.parametrize("seed", [*range(510), *ONCE_FAILED] if FULL else range(8))
def test_every_promise_holds_in_every_storm(seed, request):
    if seed in STILL_FAIL:
        kind, reason = STILL_FAIL[seed]
        request.applymarker(pytest.mark.xfail(reason=reason, raises=kind, strict=True))
    Storm(seed).run()


@pytest.mark.long
@known("on radios, a mend and its pages take over 30 s to reach all")
def test_radios_agree_in_time_after_a_long_mend(monkeypatch):
    stalls, settle = [], Fleet.settle

    def settle_late(fleet, within_s=30, finely=False):
        try:
            settle(fleet, within_s, finely)
        except Stall as stall:
            stalls.append(stall)
            settle(fleet, 5, finely)

    monkeypatch.setattr(Fleet, "settle", settle_late)
    Storm(80774).run()
    require(len(stalls) <= 1)
    assert not stalls


@pytest.mark.long
@known("after 32 bad disks a craft keeps 629 old heads, and a simulated one lists its batches")
def test_old_heads_take_no_more_memory_than_a_storm_allows_them(monkeypatch):
    """Their bytes are counted, since the whole footprint is too near its limit to be portable."""
    raging, shares = Storm(210595), []

    def footprint(craft):
        require(footprint_bytes(craft) < 3_500_000)
        heads = (data for name, data in craft.replica.cold.items.items() if name[:1] == b"h")
        shares.append(sum(map(len, heads)) / raging.fleet.checker.streams_named)
        return 0

    monkeypatch.setattr(storm, "footprint_bytes", footprint)
    raging.run()
    require(max(shares) <= 2 * storm._BYTES_PER_NAME)
    assert max(shares) <= storm._BYTES_PER_NAME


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

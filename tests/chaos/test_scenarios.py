"""Real craft under faults. Only safety and eventual progress are asserted, never a timing.

With CI=true, every scenario runs on 30 craft, and some on their radios too. Otherwise a few run on
the smallest fleet.
"""

import os
import threading
from dataclasses import replace

import pytest

from wakemap.lab.chaos import runs, text
from wakemap.lab.chaos.scenarios import FEWEST_CRAFT, SCENARIOS
from wakemap.lab.chaos.trial import Plan

FULL = os.environ.get("CI") == "true"
NAMES = list(SCENARIOS) if FULL else ["lost-origin", "old-disk"]
PLAN = Plan(30, restarts=60) if FULL else Plan(FEWEST_CRAFT)
ON_RADIOS = ["bridged", "lost-origin", "retire", "bad-disks-in-power-cut", "mix"] if FULL else []
RADIOS = replace(PLAN, range_km=5, loss=0.02)
CASES = [pytest.param(name, PLAN, id=name) for name in NAMES[::-1]]  # The longest are last.
CASES += [pytest.param(name, RADIOS, id=f"{name}-on-radios") for name in ON_RADIOS]


@pytest.mark.long
@pytest.mark.parametrize(("name", "plan"), CASES)
def test_no_promise_is_broken(name, plan, tmp_path):
    (result,) = runs.play([name], plan, tmp_path, jobs=1)
    if result.not_run:
        pytest.skip(f"{name} {result.not_run}")
    assert not result.broken, "\n".join(text.details(result))
    assert result.saved > PLAN.craft and result.reads > PLAN.craft


def test_a_fleet_whose_faults_someone_else_makes(make_fleet, tmp_path):
    """Two runs, so that the second starts from a fleet that holds data, and loses a craft."""
    fleet = make_fleet(5)

    def faults():
        fleet.kill(0)
        fleet.kill(1)
        fleet.start(1)

    def observe(seconds, lost, on_load):
        path = tmp_path / f"{lost}.gz"
        result = runs.observe(fleet.running, Plan(seconds=seconds), path, lost, on_load)
        assert not result.broken, "\n".join(text.details(result))
        return result

    assert observe(2, 0, lambda: None).saved > 0
    assert observe(5, 1, threading.Timer(3, faults).start).replies["none"] > 0

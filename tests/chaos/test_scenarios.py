"""Real craft under faults. Only safety and eventual progress are asserted, never a timing.

With CI=true, every scenario runs on 30 craft, and some on their radios too. Otherwise a few run on
the smallest fleet.
"""

import threading
from dataclasses import replace

import pytest

from wakemap.lab.chaos import runs, text
from wakemap.lab.chaos.scenarios import FEWEST_CRAFT, SCENARIOS
from wakemap.lab.chaos.trial import Plan

PLAN = Plan(30, restarts=60)
ON_RADIOS = "bridged", "sunk-origin", "retire", "bad-disks-in-power-cut", "mix"
RADIOS = replace(PLAN, range_km=5, loss=0.02)
LONG = {name: (name, PLAN) for name in reversed(SCENARIOS)}  # The longest are last.
LONG |= {f"{name}-on-radios": (name, RADIOS) for name in ON_RADIOS}
LONG["sorties"] = "sorties", replace(RADIOS, craft=12, world="patrol", seconds=10)
CASES = [pytest.param(*case, id=id_, marks=pytest.mark.long) for id_, case in LONG.items()]
CASES += [
    pytest.param("lost-origin", Plan(FEWEST_CRAFT), id="small-lost-origin", marks=pytest.mark.long),
    pytest.param("old-disk", Plan(FEWEST_CRAFT), id="small-old-disk"),
]


@pytest.mark.parametrize(("name", "plan"), CASES)
def test_no_promise_is_broken(name, plan, tmp_path):
    (result,) = runs.play([name], plan, tmp_path, jobs=1)
    if result.not_run:
        pytest.skip(f"{name} {result.not_run}")
    assert not result.broken, "\n".join(text.details(result))
    assert result.saved > plan.craft and result.reads > plan.craft


@pytest.mark.long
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


@pytest.mark.long
def test_a_restore_on_radios_keeps_all_vessel_time(tmp_path):
    plan = Plan(12, range_km=5, loss=0.02)
    (result,) = runs.play(["restore"], plan, tmp_path, jobs=1)
    if result.not_run:
        pytest.skip(result.not_run)
    assert not result.broken, "\n".join(text.details(result))

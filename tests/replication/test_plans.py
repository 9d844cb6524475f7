"""Faults are data, which no change of the core alters."""

import subprocess
import sys
from dataclasses import replace
from functools import partial

import pytest

from wakemap.lab.dst import tangles
from wakemap.lab.dst.checker import Violation
from wakemap.lab.dst.fleet import Fleet
from wakemap.lab.dst.planner import Planner
from wakemap.lab.dst.plans import Plan, Step, shrunk
from wakemap.lab.dst.storm import FIXED, Storm
from wakemap.lab.dst.world import Clock, Network, Weather

SMALL = 3
"""A storm of five craft, with any number of bad disks."""


def simulate(*arguments):
    command = [sys.executable, "-m", "wakemap.lab.dst", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True)


def traced(plan, extra_datagrams):
    """The lines of a storm's trace. Nobody reads those datagrams, but their link draws for them."""
    lines = []
    storm = Storm(plan, lines.append)
    first, second, *_ = storm.fleet.hosts
    network, receive = storm.fleet.network, storm.fleet.network.receivers[second.address]
    network.receivers[second.address] = lambda *_: None
    for _ in range(extra_datagrams):
        network.send(first.me, first.address, second.address, b"")
    storm.fleet.clock.run(0.01)
    network.receivers[second.address] = receive
    storm.run()
    return lines


@pytest.mark.long
@pytest.mark.parametrize("seed", [2, SMALL, 98, 315])
def test_one_more_datagram_changes_no_fault(seed):
    """It changes the rest, so also how long a fleet takes to heal, and when a next round begins."""
    plan = Planner(seed).draw()
    first, second = traced(plan, 0), traced(plan, 1)
    assert first != second

    def faults(lines):
        signs = "the plan:", " gets ", "  cut ", "is retired,", "second copy", "folder moved"
        found = [line for line in lines if any(sign in line for sign in signs)]
        healed = next(i for i, line in enumerate(found) if "lull" in line or "heal" in line)
        return found[:healed], [line[8:] for line in found if "the plan:" in line]

    assert faults(first) == faults(second)
    assert len(faults(first)[1]) == len(plan.steps)


def test_a_link_loses_and_delays_the_same_datagrams_whatever_the_others_carry():
    def arrivals(busy):
        network, came = Network(clock := Clock(1), None), []
        network.set_weather(Weather(loss=0.3, repeats=0.3, stragglers=0.3))
        network.receivers["b"] = lambda _, source, data: came.append((source, data, clock.now))
        for number in range(50):
            for source, target in [("a", "b"), *busy]:
                network.send(0, source, target, bytes([number]))
        clock.run(20)
        return [its for its in came if its[0] == "a"]

    assert arrivals([]) == arrivals([("b", "a"), ("a", "c"), ("c", "b")]) != []


def test_a_craft_boots_with_the_same_generator_whatever_the_fleet_has_done():
    def drawn(batches):
        fleet = Fleet(4)
        for _ in range(batches):
            fleet.save(*fleet.hosts)
        fleet.restart(fleet.hosts[1])
        fleet.restart(fleet.hosts[0])
        return fleet.hosts[0].craft.io.random.getstate()

    assert drawn(0) == drawn(3)


@pytest.mark.parametrize("draw", [lambda seed: Planner(seed).draw(), tangles.draw])
def test_a_plan_s_text_is_the_whole_plan(draw):
    for plan in map(draw, range(30)):
        assert Plan.parse(str(plan)) == plan


@pytest.mark.long
def test_a_stored_plan_replays_as_its_seed_does(tmp_path):
    (path := tmp_path / "plan.jsonl").write_text(simulate("--seed", SMALL, "--print").stdout)
    trace = simulate("--plan", path).stdout
    assert trace == simulate("--seed", SMALL).stdout
    assert "is saved" in trace


def test_a_plan_shrinks_to_the_steps_that_its_failure_needs():
    def run(plan):
        kept = {step.at_s for step in plan.steps}
        if 3 not in kept:
            raise Violation("another fault")
        if 17 in kept:
            raise Violation(f"lost {len(kept)} batches")

    steps = [*map(partial(Step, verb="crash", args=[0]), range(40)), Step(40, "heal", [])]
    plan = Plan({}, steps)
    assert shrunk(plan, run, FIXED) == replace(plan, steps=[steps[3], steps[17], steps[40]])

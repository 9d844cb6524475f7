"""A plan is all that is done to a simulated fleet. It is drawn before any craft runs.

Its text is JSON Lines. The first line describes the fleet. Each other line is a step: its time, a
verb, and that verb's arguments. A plan's time stands still while a step waits for the fleet.
"""

import json
import re
from collections.abc import Callable, Collection
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

from wakemap.lab.dst.world import Clock


class Step(NamedTuple):
    at_s: float
    verb: str
    args: list[Any]


@dataclass(frozen=True, slots=True)
class Plan:
    fleet: dict[str, Any]
    steps: list[Step]

    def __str__(self) -> str:
        lines = self.fleet, *([at_s, verb, *args] for at_s, verb, args in self.steps)
        return "".join(json.dumps(line) + "\n" for line in lines)

    @staticmethod
    def parse(text: str) -> "Plan":
        fleet, *steps = map(json.loads, text.splitlines())
        return Plan(fleet, [Step(at_s, verb, args) for at_s, verb, *args in steps])

    def play(self, clock: Clock, do: Callable[[Step], object]) -> None:
        now_s = 0.0
        for step in self.steps:
            if step.at_s > now_s:
                clock.run(step.at_s - now_s)
                now_s = step.at_s
            do(step)


def shrunk(plan: Plan, run: Callable[[Plan], object], fixed: Collection[str]) -> Plan:
    """Drops ever shorter runs of steps while it fails in the same words, but no `fixed` verb."""

    def failure(steps: list[Step]) -> object:
        try:
            run(replace(plan, steps=steps))
        except Exception as error:
            return type(error), re.findall(r"[a-z]+", str(error))[:5]
        return None

    steps = plan.steps
    wanted, size = failure(steps), len(steps)
    while wanted and (size := size // 2):
        for start in reversed(range(0, len(steps), size)):
            dropped = range(start, start + size)
            fewer = [its for i, its in enumerate(steps) if i not in dropped or its.verb in fixed]
            if len(fewer) < len(steps) and failure(fewer) == wanted:
                steps = fewer
    return replace(plan, steps=steps)

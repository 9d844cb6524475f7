"""A fleet learns an estuary, is cut in two while a new lane appears, and is joined again."""

import asyncio
import math
import os
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
import psutil

from wakemap.area import Area
from wakemap.client import Operator
from wakemap.errors import WakemapError
from wakemap.lab.accuracy.answers import from_operator
from wakemap.lab.accuracy.scoring import Exam, Score
from wakemap.lab.demo_shore import land
from wakemap.lab.launcher import LocalFleet
from wakemap.lab.oracle import Oracle, Verdict
from wakemap.lab.sim import Pace, Simulation
from wakemap.lab.worlds import World, make_world

MIN_CRAFT = 6
"""Each side of the partition needs three to go on saving."""
SEED = 3
_AREA = Area(width_m=26_000, height_m=19_000)
_CRAFT_PER_CORE, _BYTES_PER_CRAFT, _MOST_BY_DEFAULT = 6, 200e6, 108
_CUT_S, _BIRTH_S, _HEAL_S, _END_S = 20, 30, 50, 60
"""The story, in the world's seconds. A slow machine takes longer over each."""


def craft_for_this_machine() -> int:
    cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count()
    fitting = int(psutil.virtual_memory().available / _BYTES_PER_CRAFT)
    return max(MIN_CRAFT, min(_CRAFT_PER_CORE * (cores or 1), fitting, _MOST_BY_DEFAULT))


@dataclass(frozen=True)
class Result:
    oracle: Oracle
    verdict: Verdict
    score: Score
    """The map, held against the hidden fields."""
    lane_apart: tuple[str | None, str | None]
    """The new lane's pattern in the west and in the east, just before the heal."""
    lane_joined: tuple[str | None, str | None]


def demo_world(craft: int, seed: int, moving: bool = False) -> World:
    """The story lasts a minute, so craft that move are fast, see far, and seldom land."""
    spacing_m = math.sqrt(_AREA.width_m * _AREA.height_m / craft)
    patrols = {"motion": "patrol", "craft_m_s": 50, "sight_m": 0.9 * spacing_m, "off": 0.1}
    return make_world(
        "birth",
        seed,
        _AREA,
        craft,
        fields=0,
        lanes=4,
        opposed=1,
        lane_sigma_m=(180, 380),
        vessels=max(25, 500 / craft),
        birth_s=_BIRTH_S,
        **(patrols if moving else {}),
    )


class Demo:
    """As a context manager, it runs the fleet. `say` gets each step of the story."""

    def __init__(
        self, folder: Path, craft: int, seed: int, say: Callable[[str], None], moving: bool = False
    ) -> None:
        self._say = say
        self._old: set[str] = set()
        self._world = demo_world(craft, seed, moving)
        west_to_east = np.argsort(self._world.sectors.centres[:, 0], kind="stable")
        west = self._world.sectors.centres[west_to_east, 0] < _AREA.width_m * 0.499
        cut = int(np.clip(west.sum(), MIN_CRAFT // 2, craft - MIN_CRAFT // 2))
        self._sides = [sorted(side.tolist()) for side in np.split(west_to_east, [cut])]
        coastline = folder / "coastline.geojson"
        coastline.write_bytes(msgspec.json.encode(land(self._world)))
        self.folder = folder / "fleet"
        self._fleet = LocalFleet(
            self.folder, craft, _AREA, cuttable=True, coastline=coastline, shore=1
        )

    def __enter__(self) -> "Demo":
        self._fleet.__enter__()
        return self

    def __exit__(self, *error: object) -> None:
        self._fleet.__exit__(*error)

    @property
    def maps(self) -> list[str]:
        """The map's address at the station, which is in the west, and at a craft in the east."""
        running = self._fleet.running
        both = running.shore[0], running.craft[self._sides[1][0]]
        return [f"{its.api}/#key={running.operator_key}" for its in both]

    def play(self, speed: int = 1) -> Result:
        running, oracle = self._fleet.running, Oracle()
        both = running.shore[0], running.craft[self._sides[1][0]]
        west, east = (Operator(its.api, running.operator_key) for its in both)
        pace = Pace(_END_S // speed, load=speed)
        with west, east, Simulation(running, self._world, pace, oracle.record) as traffic:
            traffic.start()
            vessels = self._world.vessel_counts[:-1].sum()
            self._say(f"{vessels:,} vessels sail lanes that no craft has been told of.")

            _wait(traffic, _CUT_S)
            self._old = {pattern["id"] for pattern in west.patterns()["patterns"]}
            self._say(f"The fleet has learned {len(self._old)} patterns.")
            self._fleet.partition([[*self._sides[0], len(running.craft)], self._sides[1]])
            sizes = [len(side) for side in self._sides]
            self._say(f"PARTITION: {sizes[0]} craft in the west lose {sizes[1]} in the east.")

            _wait(traffic, _BIRTH_S)
            self._say("NEW LANE: vessels take a new route, across both halves.")

            _wait(traffic, _HEAL_S)
            apart = self._new_lane(west, self._sides[0]), self._new_lane(east, self._sides[1])
            for name, side, lane in zip(("west", "east"), (west, east), apart, strict=True):
                counted = side.status()["measurements"]
                learned = f"calls the new lane {lane}" if lane else "does not list the new lane"
                self._say(f"The {name} has counted {counted:,} measurements, and {learned}.")
            self._fleet.heal()
            self._say("HEAL: the links return. Summaries cross; no batch is replayed.")

            traffic.wait()
            self._say("The sensors stop, and the oracle questions every craft.")
            verdict = asyncio.run(oracle.check(running))
            score = Exam(self._world, _END_S).score(from_operator(west))
            joined = self._new_lane(west, self._sides[0]), self._new_lane(east, self._sides[1])
            return Result(oracle, verdict, score, apart, joined)

    def sail_on(self) -> None:
        """Sends the traffic again, until interrupted, so that the map stays live."""
        with Simulation(self._fleet.running, self._world, Pace(), lambda _: None) as traffic:
            traffic.start()
            self._say("The vessels sail on, and the map stays live. Ctrl-C stops the fleet.")
            traffic.wait()

    def _new_lane(self, operator: Operator, side: list[int]) -> str | None:
        """The new pattern, if any, with the lane's true velocity over much of one side."""
        flows, lane = self._world.flows, len(self._world.flows) - 1
        xy = flows.sample(lane, 400, np.random.default_rng(0))
        point, craft = self._world.seeing(xy, _HEAL_S)
        xy = xy[np.unique(point[np.isin(craft, side)])]
        found = operator.velocity(x=xy[:, 0], y=xy[:, 1])
        truth = flows.velocity(lane, xy)[found.point]
        close = np.hypot(found.vx - truth[:, 0], found.vy - truth[:, 1]) < 0.15 * np.hypot(*truth.T)
        votes = Counter(name for name in found.pattern[close] if name and name not in self._old)
        return next((name for name, count in votes.most_common(1) if count > len(xy) / 3), None)


def _wait(traffic: Simulation, until_s: int) -> None:
    while traffic.world_seconds < until_s:
        if traffic.done:
            traffic.wait()
            if traffic.world_seconds < until_s:
                raise WakemapError("The simulated sensors stopped early.")
        time.sleep(0.02)

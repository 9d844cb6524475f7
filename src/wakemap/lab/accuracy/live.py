"""The same trials through real craft: processes, sockets, disks and the HTTP API."""

import asyncio
import contextlib
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from wakemap.area import Area
from wakemap.batch import Batch
from wakemap.client import AsyncSensor, Endpoint, Operator, body_of, session
from wakemap.errors import WakemapError
from wakemap.feeder.watches import Stretch
from wakemap.fleet import Running
from wakemap.lab.accuracy.answers import Source, from_operator
from wakemap.lab.accuracy.birth import BirthWatch
from wakemap.lab.accuracy.report import Report
from wakemap.lab.accuracy.scoring import score_map
from wakemap.lab.accuracy.shares import share_out
from wakemap.lab.launcher import LocalFleet
from wakemap.lab.oracle import Oracle
from wakemap.lab.sim import Pace, Simulation
from wakemap.lab.worlds import World
from wakemap.model import Period

_PATIENCE_S = 600


def run_live(world: World, seconds: int, real_time: bool = False) -> Report:
    """Asks the last craft, in a corner of the area. The network is never cut.

    A birth is timed only in `real_time`: at any other pace, gossip's delay would be distorted.
    """
    oracle, birth = Oracle(), BirthWatch(world)
    with _fleet(world.area, len(world.sectors)) as (running, operator):
        source = from_operator(operator)
        with Simulation(running, world, Pace(seconds, real_time), oracle.record) as simulation:
            simulation.start()
            while not simulation.done:
                if real_time and birth.due(simulation.world_seconds) and birth.is_listed(source):
                    birth.note_listed(simulation.world_seconds + 1)
                time.sleep(0.05)
            simulation.wait()
        if set(oracle.states) - {"saved"}:
            raise WakemapError(f"Not every batch was saved: {dict(oracle.states)}.")
        if problems := asyncio.run(oracle.check(running)).problems:
            raise WakemapError("\n".join(["The fleet's counts or maps are wrong:", *problems]))
        scores = [score_map(world, seconds, source, from_operator(operator, "all"))]
    craft, limit_s = len(world.sectors), birth.limit_s(seconds) if real_time else None
    return Report(world.kind, world.seed, craft, scores, limit_s, birth.listed_after_s)


def learn_live(
    files: Sequence[Batch], area: Area, craft: int, periods: Sequence[Period] = ("all",)
) -> Iterator[Source]:
    """The map of each period after each file, which is shared out as `wakemap feed` does."""
    with _fleet(area, craft) as (running, operator):
        ledger: list[Stretch] = []
        for rows in files:
            _teach(running, operator, share_out(rows, craft, ledger=ledger))
            yield from (from_operator(operator, period) for period in periods)


@contextlib.contextmanager
def taught(rows: Batch, area: Area, craft: int) -> Iterator[Operator]:
    """An operator of a new fleet that has learned these rows."""
    with _fleet(area, craft) as (running, operator):
        _teach(running, operator, share_out(rows, craft))
        yield operator


def _teach(running: Running, operator: Operator, shares: list[list[Batch]]) -> None:
    operator.include(*asyncio.run(_send(running, shares)))
    while operator.status()["holding_back"]:
        time.sleep(0.5)


@contextlib.contextmanager
def _fleet(area: Area, craft: int) -> Iterator[tuple[Running, Operator]]:
    with (
        tempfile.TemporaryDirectory(prefix="wakemap-score-") as folder,
        LocalFleet(Path(folder) / "fleet", craft=craft, area=area) as fleet,
    ):
        running = fleet.running
        with Operator(running.craft[-1].api, running.operator_key, timeout_s=30) as operator:
            yield running, operator


async def _send(running: Running, shares: list[list[Batch]]) -> list[str]:
    """Ends with the order to settle, as `feed` does. Returns the newest token of each stream."""
    tokens: dict[str, str] = {}

    async def send_share(api: str, batches: list[Batch]) -> None:
        async with AsyncSensor(http, api, running.sensor_key) as sensor:
            for batch in batches:
                receipt = await asyncio.wait_for(sensor.submit(body_of(batch)), _PATIENCE_S)
                if receipt.state != "saved":
                    raise WakemapError(f"A batch for {api} was {receipt.state}: {receipt.error}")
                tokens[receipt.stream] = receipt.token

    async with session(running.ca) as http:
        await asyncio.gather(*map(send_share, (craft.api for craft in running.craft), shares))
        await Endpoint(http, running.craft[0].api, running.sensor_key).call("POST", "/v1/settle", 5)
    return list(tokens.values())

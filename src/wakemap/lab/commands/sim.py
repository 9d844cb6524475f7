"""`wakemap sim`: simulated vessels and sensors against a running fleet."""

import asyncio
import signal
import time
from pathlib import Path

import click

from wakemap.cli._options import FOLDER, count
from wakemap.errors import WakemapError
from wakemap.fleet import Running
from wakemap.lab.commands import _world
from wakemap.lab.oracle import Oracle
from wakemap.lab.sim import Pace, Simulation
from wakemap.lab.worlds import make_world

_REPORT_GAP_S = 5


@click.command()
@click.option(
    "--fleet",
    type=FOLDER,
    required=True,
    envvar="WAKEMAP_FLEET",
    metavar="DIR",
    help="The folder of a fleet that `wakemap up` runs. [env: WAKEMAP_FLEET]",
)
@_world.options("lanes")
@count("--seconds", 1, None, "By default, until Ctrl-C.")
@count("--load", 1, 100, "Batches a second from each sensor.", default=1)
@click.option("--fast", is_flag=True, help="Send as fast as the fleet saves.")
@click.option(
    "--check",
    is_flag=True,
    help="Afterwards, fail unless all craft agree and count exactly what was saved. "
    "Nothing else may write to the fleet meanwhile.",
)
@_world.yes
def command(
    fleet: Path,
    world: str,
    seed: int,
    seconds: int | None,
    load: int,
    fast: bool,
    check: bool,
    yes: bool,
) -> None:
    """Send simulated traffic to a running fleet, one sector to each craft.

    The fleet learns it like any other traffic, and keeps it. So this asks first if the fleet holds
    any that is real.
    """
    if fast and load > 1:
        raise click.UsageError("give either --fast or --load")
    running = Running.load(fleet)
    oracle = _world.ask_first(fleet, yes)
    traffic = make_world(world, seed, running.area, len(running.craft))
    with Simulation(running, traffic, Pace(seconds, not fast, load), oracle.record) as sim:
        sim.start()
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        try:
            _follow(sim, oracle)
        except KeyboardInterrupt:
            sim.stop()
        sim.wait()
        _world.note_simulated(fleet, oracle.measurements - oracle.before["measurements"])
        click.echo(_progress(sim, oracle))
    if check:
        verdict = asyncio.run(oracle.check(running))
        if verdict.problems:
            raise WakemapError("The check failed:\n" + "\n".join(verdict.problems))
        click.echo(f"All {verdict.craft} craft count exactly that, and agree on their maps.")
    if unsaved := oracle.states.total() - oracle.states["saved"]:
        raise WakemapError(f"{unsaved:,} batches were not saved. Ask `wakemap status` why.")


def _follow(sim: Simulation, oracle: Oracle) -> None:
    report_s = time.monotonic() + _REPORT_GAP_S
    while not sim.done:
        time.sleep(0.1)
        if time.monotonic() > report_s:
            report_s += _REPORT_GAP_S
            click.echo(_progress(sim, oracle), err=True)


def _progress(sim: Simulation, oracle: Oracle) -> str:
    states = ", ".join(f"{n:,} {state}" for state, n in dict(oracle.states).items())
    rows = oracle.measurements - oracle.before["measurements"]
    return f"{sim.world_seconds} s of traffic, {rows:,} measurements; batches: {states or 'none'}"

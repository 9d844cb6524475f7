"""`wakemap bench`: measures a fleet at full load, and checks every count."""

import contextlib
import functools
import signal
import tempfile
from pathlib import Path
from typing import Any

import click
import msgspec
from click import IntRange

from wakemap.area import Area
from wakemap.cli import _fleet
from wakemap.cli._options import FOLDER, Number, count, duration, raw_frames, share
from wakemap.errors import WakemapError
from wakemap.fleet import Running
from wakemap.lab import bench
from wakemap.lab.air import area_for
from wakemap.lab.bench.plan import ENDINGS
from wakemap.lab.commands import _world

_DEFAULT_CRAFT = 30


@click.command()
@count("--craft", 3, 5000, f"[default: {_DEFAULT_CRAFT}]")
@count("--seconds", 2, 86_400, "Of traffic, with warm-up.", default=60)
@duration(
    "--warm-up", IntRange(0), "Reported as the cold start. [default: a third, at most 60]", None
)
@duration("--ramp", IntRange(0), "Switch the sensors on one by one over this part of the warm-up.")
@_world.options("fields12")
@click.option(
    "--age",
    "age_h",
    type=Number(0, 24 * 31),
    default=0,
    metavar="HOURS",
    help="Measure a fleet that has been in service for this long. Ageing takes about 15 s of one"
    " core for each craft and day, or 40 s if it moves, and is kept in ~/.cache/wakemap.",
)
@click.option(
    "--size-km",
    metavar="W[xH]",
    help="The area's size. [default: 40; with --range-km, as dense as 300 craft in that]",
)
@count("--operators", 0, 1000, "Each asks 5 times a second.", default=20)
@share("--core-share", "Hold the operators' craft to this share of a core, such as 0.2.")
@count("--sample", 1, 200, "Craft whose batches are timed to all others. [default: 30,000 / craft]")
@share("--kill", "Kill this share of the craft halfway through the warm phase.")
@duration("--restart-after", Number(0), "Start the killed craft again.", None)
@click.option(
    "--reach-km",
    type=Number(0, 1000, min_open=True),
    help="A craft reaches only those this near.",
)
@duration(
    "--overload",
    IntRange(0, 3600),
    "Then send ten times the load for this long, and the usual load for 15 s.",
)
@_world.radios
@raw_frames
@click.option(
    "--speed",
    "speed_m_s",
    type=Number(0, 100),
    default=0,
    metavar="M/S",
    help="With --range-km: every craft moves about its sector.",
)
@share("--off", "Keep this share of the craft off, from halfway through the warm-up.")
@duration("--swap-every", IntRange(1), "With --off: one craft returns, and another goes.", 16)
@click.option(
    "--cold-start", is_flag=True, help="Start the traffic and the clock with the craft themselves."
)
@duration(
    "--partition",
    IntRange(0, 86_400),
    "Then part west from east for this long, and go on for 40 s.",
)
@click.option(
    "--ending",
    type=click.Choice(ENDINGS),
    help="As the inputs stop: the --partition heals, all lose power and boot, a quarter land, or"
    " those that are --off return.",
)
@duration(
    "--apart",
    IntRange(0, 3000),
    "With --age: the halves that heal, or the craft that are --off, start with the disks of so long"
    " apart. That saves the wait.",
)
@duration("--every", IntRange(1, 60), "Between a sensor's batches.", 1)
@click.option(
    "--maps/--no-maps",
    default=True,
    help="Once counts and digests agree, also settle, compare the maps and score them.",
)
@click.option(
    "--rivals",
    is_flag=True,
    help="Then send the same traffic raw, by gossip and by NATS; with --range-km, its steps by"
    " flooding and by pull over routed unicast.",
)
@click.option(
    "--fleet", type=FOLDER, metavar="DIR", help="Measure this running fleet, not a new one."
)
@click.option(
    "--keep", type=FOLDER, metavar="DIR", help="Keep the craft's data and logs in a new DIR."
)
@click.option(
    "--json",
    "json_file",
    type=click.Path(dir_okay=False, writable=True, allow_dash=True, path_type=Path),
    is_flag=False,
    flag_value="-",
    metavar="[FILE]",
    help="Write every figure as JSON, to FILE or else to standard output.",
)
@_world.yes
def command(
    craft: int | None,
    seconds: int,
    warm_up_s: int | None,
    size_km: str | None,
    rivals: bool,
    fleet: Path | None,
    keep: Path | None,
    json_file: Path | None,
    yes: bool,
    **options: Any,
) -> None:
    """Measure radio load, freshness, latency, CPU, memory and accuracy at full load.

    It fails if any count is wrong, or if any two craft differ.
    """
    _world.check_radios(options)
    events = "age_h", "ending", "kill", "reach_km", "range_km", "off", "cold_start", "partition_s"
    if fleet and (
        craft or size_km or rivals or keep or any(map(options.get, (*events, "core_share")))
    ):
        raise click.UsageError(
            "--craft, --size-km, --age, --rivals, --keep, radios and faults need a new fleet:"
            " leave out --fleet"
        )
    if keep and keep.exists() and any(keep.iterdir()):
        raise click.UsageError(f"--keep needs a new or empty folder, and {keep} is not empty")
    if json_file and not json_file.parent.is_dir():
        raise click.BadParameter(f"there is no folder {json_file.parent}", param_hint="--json")
    running = Running.load(fleet) if fleet else None
    plan = bench.Plan(
        craft=len(running.craft) if running else craft or _DEFAULT_CRAFT,
        seconds=seconds,
        warm_up_s=min(seconds // 3, 60) if warm_up_s is None else warm_up_s,
        **options,
    )
    say = functools.partial(click.echo, err=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if fleet and running:
        _world.ask_first(fleet, yes)
        report = bench.bench_running(plan, running, say)
        _world.note_simulated(fleet, report.wakemap.measurements)
    else:
        area = _fleet.area(size_km, None) or (area_for(plan.craft) if plan.range_km else Area())
        scratch = functools.partial(tempfile.TemporaryDirectory, prefix="wakemap-bench-")
        with contextlib.nullcontext(str(keep)) if keep else scratch() as folder:
            report = bench.bench_local(plan, area, Path(folder), rivals, say)

    text = f"{bench.details(report)}\n\n{bench.headline(report)}".lstrip()
    click.echo(text, err=str(json_file) == "-")
    if json_file:
        with click.open_file(str(json_file), "wb") as file:
            file.write(msgspec.json.format(msgspec.json.encode(report)) + b"\n")
    if report.problems:
        raise WakemapError("The check failed:\n" + "\n".join(report.problems))

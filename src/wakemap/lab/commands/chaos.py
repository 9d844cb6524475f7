import os
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import click
import msgspec

from wakemap.cli._options import FILE, FOLDER, count
from wakemap.errors import WakemapError
from wakemap.fleet import Running
from wakemap.lab.chaos import runs, text
from wakemap.lab.chaos.scenarios import FEWEST_CRAFT, SCENARIOS
from wakemap.lab.chaos.trial import Plan
from wakemap.lab.commands import _world


def _listing() -> str:
    first_lines = {n: (s.play.__doc__ or "").partition("\n")[0] for n, s in SCENARIOS.items()}
    return "\b\nScenarios:\n" + "\n".join(f"  {n:<23}{line}" for n, line in first_lines.items())


@click.command("chaos", epilog=_listing())
@click.argument("names", metavar="[SCENARIO]...", nargs=-1, type=click.Choice(list(SCENARIOS)))
@count("--craft", FEWEST_CRAFT, None, "The size of each scenario's fleet.", default=Plan.craft)
@count(
    "--seconds",
    1,
    None,
    "Of long-partition, mix, sorties, a round, or a --fleet run.",
    default=Plan.seconds,
)
@count("--restarts", 2, None, "How many the scenario `restarts` makes.", default=Plan.restarts)
@count("--rounds", 1, None, "Of quarter-off, or cuts of many-cuts.", default=Plan.rounds)
@_world.options(Plan.world)
@_world.radios
@count("--jobs", 1, None, "Scenarios at once.  [default: by cores]")
@click.option("--out", type=FOLDER, help="A new folder for records and logs.  [default: temporary]")
@click.option("--fleet", type=FOLDER, help="Load this running fleet, while you make the faults.")
@count(
    "--lost", 0, None, "With --fleet: how many craft may be gone at the end, unretired.", default=0
)
@click.option(
    "--check",
    type=FILE,
    help="Only judge this record.",
)
@_world.yes
def command(
    names: tuple[str, ...],
    jobs: int | None,
    out: Path | None,
    fleet: Path | None,
    lost: int,
    check: Path | None,
    yes: bool,
    **options: Any,
) -> None:
    """Inject faults into real craft under load, and hold what clients saw against each promise.

    With no scenario named, it runs all. It fails if a promise is broken, or if nothing could run.
    Timings are reported against their targets, and do not fail it. A fleet keeps the traffic that
    --fleet sends it, so this asks first if the fleet holds any that is real.
    """
    if sum(map(bool, (names, fleet, check))) > 1:
        raise click.UsageError("give scenarios, --fleet or --check, but only one of them")
    _world.check_radios(options)
    plan = Plan(**options)
    if plan.range_km and (fleet or check):
        raise click.UsageError("--range-km needs a new fleet: leave out --fleet and --check")
    if check:
        return _report([runs.judge(check.parent.name, check)], None)
    if fleet:
        _world.ask_first(fleet, yes)
    folder = _new_folder(out)
    click.echo(f"Records and logs go to {folder}")
    if fleet:
        begun = f"Under load for {plan.seconds} s, or until `kill -USR1 {os.getpid()}`."
        running, path = Running.load(fleet), folder / runs.RECORD_FILE
        result = runs.observe(running, plan, path, lost, lambda: click.echo(begun))
        _world.note_simulated(fleet, result.saved_rows)
        return _report([result], folder)
    _report(runs.play(list(dict.fromkeys(names or SCENARIOS)), plan, folder, jobs), folder)


def _new_folder(out: Path | None) -> Path:
    if out is None:
        return Path(tempfile.mkdtemp(prefix="wakemap-chaos-"))
    try:
        out.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise WakemapError(f"cannot make {out}: {error.strerror}") from error
    if any(out.iterdir()):
        raise WakemapError(f"{out} is not empty; name a new folder")
    return out


def _report(coming: Iterable[runs.Result], folder: Path | None) -> None:
    results = []
    for result in coming:
        results.append(result)
        click.echo("\n".join(text.details(result)))
    if folder:
        (folder / "results.json").write_bytes(msgspec.json.encode(results))
    click.echo("\n" + text.verdict(results))
    if any(result.broken for result in results) or all(result.not_run for result in results):
        raise SystemExit(1)

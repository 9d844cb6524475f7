"""`wakemap score`: how right the map is."""

import ast
import math
import os
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import click
import msgspec
import numpy as np

from wakemap.area import Area
from wakemap.cli._options import FILE, Number, Pair, count, duration
from wakemap.lab.accuracy import ahead, forecasts, gates, holdout, hourly, oddness
from wakemap.lab.accuracy.central import central_rmse
from wakemap.lab.accuracy.live import learn_live, run_live, taught
from wakemap.lab.accuracy.trial import run_offline
from wakemap.lab.commands import _question_scores, _score_text
from wakemap.lab.worlds import KINDS, make_world
from wakemap.tracks import Tracks

_CORES = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count()


def _knobs(_: click.Context, __: click.Parameter, pairs: tuple[str, ...]) -> dict[str, Any]:
    try:
        return {name: ast.literal_eval(value) for name, value in (p.split("=", 1) for p in pairs)}
    except (ValueError, SyntaxError):
        raise click.BadParameter(
            "write NAME=VALUE: fields=8, spread=0.1,0.2 or \"birth='full'\""
        ) from None


@dataclass(frozen=True)
class _Options:
    kinds: tuple[str, ...]
    seeds: tuple[int, ...]
    times_s: tuple[int, ...]
    craft: int
    size_km: float | None
    knobs: dict[str, Any]
    restart_s: int
    file: Path | None
    centre: tuple[float, float] | None
    daily: bool
    ahead: bool
    forecast: bool
    gates: bool
    hours: bool
    step_minutes: int | None
    waterways: tuple[tuple[str, tuple[float, float]], ...]
    fleet: bool
    real_time: bool
    central: bool
    processes: int
    as_json: bool


@click.command(epilog=f"Kinds: {', '.join(KINDS)}.")
@click.argument("kinds", nargs=-1, type=click.Choice(list(KINDS)), metavar="[KIND]...")
@click.option(
    "--seed",
    "seeds",
    type=click.IntRange(0),
    multiple=True,
    help="Repeatable. [default: 0; with --file, 0 to 4]",
)
@click.option(
    "--seconds",
    "times_s",
    type=click.IntRange(10, 86_400),
    multiple=True,
    help="When to score, in the world's time. Repeatable. [default: 300]",
)
@count(
    "--craft", 3, 1000, "[default: 300; --fleet 30; --ahead or --hours 12; --forecast or --gates 9]"
)
@click.option(
    "--size-km",
    type=Number(2, 200),
    help="[default: 40 for a file or 300 craft, and the same sector size for other fleets]",
)
@click.option(
    "--set",
    "knobs",
    multiple=True,
    callback=_knobs,
    metavar="NAME=VALUE",
    help="Change a setting of the world. Repeatable.",
)
@duration(
    "--restart", click.IntRange(0), "Restart each learner from its published summary this often."
)
@click.option(
    "--file",
    type=FILE,
    help="Real traffic instead: learn from 70% of its vessels, and predict the rest.",
)
@click.option(
    "--centre",
    type=Pair(),
    metavar="LON,LAT",
    help="[default: the middle of the file's traffic]",
)
@click.option(
    "--daily", is_flag=True, help="Feed the file a day at a time, and see whether ids last."
)
@click.option(
    "--ahead",
    is_flag=True,
    help="Feed the file in steps, and score the present against the half hour after each.",
)
@click.option(
    "--forecast",
    is_flag=True,
    help="Score real craft's forecasts and oddness, on the vessels of the file that are held out.",
)
@click.option(
    "--gates", is_flag=True, help="Score real craft's gates and zones, by a count of their rows."
)
@click.option(
    "--hours",
    is_flag=True,
    help="Hold out each day of the file in turn, and score `--at` on its hours.",
)
@count("--step-minutes", 1, None, "[default: 180; less for a short file]")
@click.option(
    "--waterway",
    "waterways",
    type=(str, Pair()),
    multiple=True,
    metavar="NAME LON,LAT",
    help="Give the main pattern of each direction of the file's traffic there. Repeatable.",
)
@click.option(
    "--fleet", is_flag=True, help="Start real craft on this machine, and ask through the API."
)
@click.option("--real-time", is_flag=True, help="With --fleet: one second of traffic a second.")
@click.option("--central/--no-central", default=True, help="Also fit the central yardstick.")
@count("--processes", 1, 256, default=_CORES)
@click.option("--json", "as_json", is_flag=True, help="One JSON object a run.")
def command(**given: Any) -> None:
    """Score the map on simulated worlds (by default, one of every kind) or on a file."""
    asks = given["forecast"] or given["gates"]
    in_time = given["ahead"] or given["hours"]
    usual = 9 if asks else 12 if in_time else 30 if given["fleet"] else 300
    given["craft"] = given["craft"] or usual
    options = _Options(**given)
    if asks and any((not options.file, options.ahead, options.daily, options.waterways)):
        raise click.UsageError(
            "--forecast and --gates need --file, and take no --ahead, --daily or --waterway"
        )
    others = asks, options.ahead, options.daily, options.waterways, options.seeds, options.fleet
    if options.hours and (any(others) or not options.file):
        raise click.UsageError("--hours needs --file, and takes no --fleet, --seed or other score")
    if options.fleet and options.restart_s:
        raise click.UsageError("--restart does not go with --fleet; `wakemap chaos` restarts craft")
    if options.real_time and not options.fleet:
        raise click.UsageError("--real-time needs --fleet")
    if options.step_minutes and not options.ahead:
        raise click.UsageError("--step-minutes needs --ahead")
    if options.ahead and any((options.daily, options.waterways, options.seeds)):
        raise click.UsageError("--ahead takes no --daily, --waterway or --seed")
    if options.file:
        if any(
            (options.kinds, options.times_s, options.knobs, options.restart_s, options.real_time)
        ):
            raise click.UsageError(
                "--file takes no KIND, --seconds, --set, --restart or --real-time"
            )
        score = _score_questions if asks else _score_ahead if options.ahead else _score_file
        (_score_hours if options.hours else score)(options.file, options)
    elif options.centre or options.daily or options.waterways or options.ahead:
        raise click.UsageError("--ahead, --centre, --daily or --waterway needs --file")
    else:
        _score_worlds(options)


def _score_worlds(options: _Options) -> None:
    size_m = 1000 * (options.size_km or 40 * math.sqrt(options.craft / 300))
    area, times_s = Area(width_m=size_m, height_m=size_m), sorted(set(options.times_s or [300]))
    if not options.as_json:
        click.echo(_score_text.WORLD_HEADER)
    for kind in options.kinds or KINDS:
        for seed in options.seeds or [0]:
            world = make_world(kind, seed, area, options.craft, **options.knobs)
            if options.fleet:
                if world.recipe.partition_s:
                    click.echo(f"{kind}: with --fleet, the network is not cut.", err=True)
                reports = [run_live(world, seconds, options.real_time) for seconds in times_s]
            else:
                reports = [run_offline(world, times_s, options.processes, options.restart_s)]
            if options.central:
                scores = [score for report in reports for score in report.scores]
                rmse = central_rmse(world, times_s, options.processes)
                for score, value in zip(scores, rmse, strict=True):
                    score.central_rmse_m_s = value
            for report in reports:
                click.echo(
                    (msgspec.json.encode if options.as_json else _score_text.world_lines)(report)
                )


def _score_ahead(path: Path, options: _Options) -> None:
    rows, area = holdout.load(path, 1000 * (options.size_km or 40), options.centre)
    trial = ahead.Trial.of(rows, area, options.step_minutes and 60 * options.step_minutes)
    if options.fleet:
        maps = learn_live(trial.files, area, options.craft, ahead.PERIODS)
    else:
        maps = holdout.learn_offline(trial.files, options.craft, options.processes, ahead.PERIODS)
    steps = list(trial.scores(maps))
    if options.as_json:
        click.echo(msgspec.json.encode({"steps": steps, "summary": ahead.summary(steps)}))
    else:
        click.echo(_score_text.ahead_lines(steps))


def _score_hours(path: Path, options: _Options) -> None:
    rows, _ = holdout.load(path, 1000 * (options.size_km or 40), options.centre)
    if not (score := hourly.score(rows, options.craft, options.processes)):
        raise click.ClickException("--hours needs a file with vessel ids, of three days or more")
    lines = (
        f"{score.days} days, with {score.vessels:.1f} vessels under way on average.\n"
        f"Error in an hour's vessels, RMS: {score.error:.2f} by the hour, and"
        f" {score.long_run_error:.2f} by the long run.\n"
        f"The first over the second: {score.error / max(score.long_run_error, 1e-9):.2f}."
    )
    click.echo(msgspec.json.encode(score) if options.as_json else lines)


def _score_questions(path: Path, options: _Options) -> None:
    rows, area = holdout.load(path, 1000 * (options.size_km or 40), options.centre)
    splits = []
    for seed in options.seeds or range(5):
        training, scores = holdout.Split.of(rows, area, seed).training, dict[str, Any](seed=seed)
        is_known = np.isin(np.asarray(rows.track), np.asarray(training.track))
        known, test = Tracks(training), Tracks(rows[~is_known])
        with taught(training, area, options.craft) as operator:
            if options.forecast:
                scores["forecast"] = forecasts.score(operator, known, test)
                scores["oddness"] = oddness.score(operator, test)
            if options.gates:
                scores["gates"] = gates.gates(operator, known)
                scores["zones"] = gates.zones(operator, known)
        splits.append(scores)
    if options.as_json:
        click.echo(msgspec.json.Encoder().encode_lines(splits), nl=False)
    else:
        _question_scores.print_table(splits)


def _score_file(path: Path, options: _Options) -> None:
    rows, area = holdout.load(path, 1000 * (options.size_km or 40), options.centre)
    splits = [holdout.Split.of(rows, area, seed) for seed in options.seeds or range(5)]
    waterways = {name: np.ravel(area.to_xy(*at)) for name, at in options.waterways}
    scores = []
    for split in splits:
        files = holdout.days(split.training) if options.daily else [split.training]
        if options.fleet:
            sources = learn_live(files, area, options.craft)
        else:
            sources = holdout.learn_offline(files, options.craft, options.processes)
        scores.append(holdout.score_split(split, sources, waterways))
    if options.central:
        click.echo("Tuning the per-cell mixtures...", err=True)
        settings, nats = holdout.best_cells(splits, options.processes)
        for floor, setting in zip(holdout.FLOORS, settings, strict=True):
            click.echo(f"Best with floor {floor:g}: {setting}", err=True)
        for score, values in zip(scores, nats.tolist(), strict=True):
            score.cell_nats = values
    if options.as_json:
        click.echo(msgspec.json.Encoder().encode_lines(scores), nl=False)
    else:
        click.echo(_score_text.holdout_lines(scores))

"""`wakemap export`: the map as a file for other tools."""

import math
import tempfile
from pathlib import Path

import click

from wakemap.cli import _ask, _days
from wakemap.cli._options import Number
from wakemap.export import FORMATS, LAYERS, export, export_past
from wakemap.export.past import PastDensity


@click.command()
@click.argument("file", default="-", type=click.Path(allow_dash=True, path_type=Path))
@click.option(
    "--format",
    "file_format",
    type=click.Choice(FORMATS, case_sensitive=False),
    help="By default, what FILE's ending says.",
)
@click.option(
    "--step-m",
    type=Number(1, math.inf, max_open=True),
    help="Metres between grid points. By default 250 for an area of 40 km, and in proportion.",
)
@click.option("--pattern", multiple=True, metavar="ID", help="Only this pattern. May be repeated.")
@click.option(
    "--layer",
    type=click.Choice(LAYERS),
    default="patterns",
    help="Of GeoJSON: the patterns, or the water by when it was last watched.",
)
@_days.options
@_ask.time_options
@_ask.options("operator")
@click.option("--json", "as_json", is_flag=True, help="Say what was written as JSON.")
def command(
    file: Path,
    file_format: str | None,
    step_m: float | None,
    pattern: tuple[str, ...],
    period: str,
    at: float | None,
    layer: str,
    days: _days.Days | None,
    target: _ask.Target,
    as_json: bool,
) -> None:
    """Write the map to FILE. Without FILE, print the patterns as GeoJSON.

    \b
    .geojson  the patterns, as flow lines
    .nc       the velocity grid, as CF NetCDF
    .csv      the velocity grid, as a table
    .png      a picture of the patterns

    With --from and --to, each format has the density of those days instead.
    """
    if days:
        if pattern or layer != "patterns":
            raise click.UsageError("past days have only density, so no --pattern or --layer")
        with days.operator(target) as operator:
            return _of_days(PastDensity(operator, *days, step_m), file, file_format, as_json)
    with target.operator() as operator:
        if str(file) == "-":
            with tempfile.TemporaryDirectory() as folder:
                file = Path(folder, "export")
                export(operator, file, file_format or "geojson", step_m, pattern, period, at, layer)
                click.echo(file.read_bytes(), nl=False)
            return
        source = export(operator, file, file_format, step_m, pattern, period, at, layer)
    if as_json:
        _ask.print_json({"file": str(file)} | source.facts)
    else:
        click.echo(f"Wrote {file} from {source.credit}.")
        if unwatched := source.unwatched_share:
            click.echo(f"{unwatched:.0%} of the area, with any land, was not watched.")
        _ask.explain_ranges(source.causes)


def _of_days(past: PastDensity, file: Path, file_format: str | None, as_json: bool) -> None:
    reply = past.reply
    if str(file) == "-":
        with tempfile.TemporaryDirectory() as folder:
            export_past(past, draft := Path(folder, "export"), file_format or "geojson")
            click.echo(draft.read_bytes(), nl=False)
    else:
        export_past(past, file, file_format)
        said = f"Wrote {file} for {reply['from']} to {reply['to']} ({reply['time_zone']})."
        facts = {"file": str(file), "missing": reply["missing"]} | _ask.version_of(reply)
        click.echo(_ask.to_json(facts) if as_json else said)
        _ask.explain_ranges(() if as_json else past.causes)
    _days.print_caveats(reply, err=as_json or str(file) == "-")

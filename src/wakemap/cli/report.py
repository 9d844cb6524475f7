"""`wakemap report`: one page about some past days."""

import time
from contextlib import suppress
from datetime import date, timedelta
from pathlib import Path

import click

from wakemap.cli import _ask, _days
from wakemap.client import Operator, Unavailable
from wakemap.errors import WakemapError
from wakemap.export import report
from wakemap.export.past import PastDensity
from wakemap.past_replies import PastCells

_PATIENCE_S, _MOST_DAYS = 5.0, 366


def _when_whole(operator: Operator, first: date | str, last: date | str) -> PastCells:
    """A file that has just been fed takes some seconds to reach a station."""
    with suppress(Unavailable):
        return operator.past_density(first, last, whole=True, columns=1, rows=1)
    return operator.past_density(first, last, columns=1, rows=1)


def _last_week(operator: Operator) -> tuple[str, str]:
    last, until = date.today(), time.monotonic() + _PATIENCE_S
    while True:
        reply = _when_whole(operator, last - timedelta(6), last + timedelta(1))
        if measured := reply.get("measured"):
            asked, last = last, date.fromisoformat(measured[1])
            if asked == last:
                return max(measured[0], str(last - timedelta(6))), measured[1]
        elif time.monotonic() < until:
            time.sleep(0.5)
        else:
            raise WakemapError(f"there is nothing to report: {reply['note']}")


@click.command()
@click.argument("file", metavar="FILE.html", type=click.Path(dir_okay=False, path_type=Path))
@click.option("--from", "first", metavar="DATE", help="The first day, as 2020-12-01.")
@click.option("--to", "last", metavar="DATE", help="The last, which is included.")
@_ask.options("operator")
def command(file: Path, first: str | None, last: str | None, target: _ask.Target) -> None:
    """Write one page with the map, and each named place by day beside the period before.

    Without --from and --to, it has the last seven days that were measured.
    """
    if (first is None) != (last is None):
        raise click.UsageError("give both --from and --to, as 2020-12-01, or neither")
    if file.suffix.lower() not in (".html", ".htm"):
        raise click.UsageError(f"a report is a web page; end {file.name} in .html")
    stations = target.only(target.stations) if target.stations else target
    with stations.operator(_PATIENCE_S) as operator:
        if first is None or last is None:
            first, last = _last_week(operator)
        elif not (reply := _when_whole(operator, first, last))["hours"]:
            raise WakemapError(f"there is nothing to report: {reply['note']}")
        if (date.fromisoformat(last) - date.fromisoformat(first)).days >= _MOST_DAYS:
            raise WakemapError(f"a report holds {_MOST_DAYS} days at most; ask for fewer")
        report.write(operator, past := PastDensity(operator, first, last, None, False, None), file)
    click.echo(f"Wrote {file} for {first} to {last} ({past.reply['time_zone']}).")
    if past.reply["missing"]:
        click.echo("Incomplete: the station may lack rows of some days, which the page marks.")
    _days.print_caveats({**past.reply, "missing": []})

"""What `gate` and `zone` print alike."""

from collections.abc import Sequence
from itertools import starmap

import click
from msgspec.structs import astuple

from wakemap import ranges, replies
from wakemap.area import KNOT_M_S
from wakemap.cli import _ask, _health
from wakemap.client import Operator

_RARE = 0.01
_TOTALS = "All traffic", "  95% margin", "  best guess"


def figure(value: float) -> str:
    return f"{value:,.0f}" if value >= 99.5 else f"{round(value, 3):.3g}"


def _column(value: float, margin: replies.Pair, cause: replies.MarginCause) -> Sequence[str]:
    """A cell for each of `_TOTALS`."""
    if cause:
        return ranges.span(margin), "", figure(value)
    return figure(value), " to ".join(map(figure, margin)), ""


def print_counts(
    operator: Operator,
    reply: replies.Gate | replies.Zone,
    totals: dict[str, tuple[float, replies.Pair, replies.MarginCause]],
) -> None:
    """`totals` have each column's figure, margin and its cause, by its heading."""
    if not reply.watched:
        return click.echo("No sensor has watched this water, so its traffic is not known.")
    names = {each["id"]: each["name"] or "" for each in operator.patterns("all")["patterns"]}
    figures, _, causes = zip(*totals.values(), strict=True)
    lines = zip(_TOTALS, *starmap(_column, totals.values()), strict=True)
    rows: list[Sequence[str]] = [[*line, ""] for line in lines if any(line[1:])]
    for pattern, *own, speed in map(astuple, reply.patterns):
        if sum(own) >= _RARE * sum(figures):
            label = f"{pattern} {names.get(pattern, '')}" if pattern else "(no pattern)"
            rows.append([label, *map(figure, own), f"{speed / KNOT_M_S:.1f} kn"])
    _ask.print_table(["Pattern", *totals, "Speed"], rows, "<>" + ">" * len(totals))
    click.echo(f"Watched for {_health.age(reply.watched_s)} in all.")
    if reply.watched < 0.995:
        share = f"Only {reply.watched:.0%}" if reply.watched >= 0.01 else "Under 1%"
        click.echo(f"{share} of it was watched. The rest may have more traffic.")
    _ask.explain_ranges(causes)
    _ask.say_when(reply.at or None)

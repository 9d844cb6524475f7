"""What `gate` and `zone` print alike."""

from collections.abc import Sequence

import click
from msgspec.structs import astuple

from wakemap import replies
from wakemap.area import KNOT_M_S
from wakemap.cli import _ask
from wakemap.client import Operator

_RARE = 0.01


def _figure(value: float) -> str:
    return f"{value:,.0f}" if value >= 99.5 else f"{round(value, 3):.3g}"


def print_counts(
    operator: Operator,
    reply: replies.Gate | replies.Zone,
    totals: dict[str, tuple[float, replies.Pair]],
) -> None:
    """`totals` have each column's figure and margin, by its heading."""
    if not reply.watched:
        return click.echo("No sensor has watched this water, so its traffic is not known.")
    names = {each["id"]: each["name"] or "" for each in operator.patterns("all")["patterns"]}
    figures, margins = zip(*totals.values(), strict=True)
    rows: list[Sequence[str]] = [
        ["All traffic", *map(_figure, figures), ""],
        ["  95% margin", *(" to ".join(map(_figure, margin)) for margin in margins), ""],
    ]
    for pattern, *own, speed in map(astuple, reply.patterns):
        if sum(own) >= _RARE * sum(figures):
            label = f"{pattern} {names.get(pattern, '')}" if pattern else "(no pattern)"
            rows.append([label, *map(_figure, own), f"{speed / KNOT_M_S:.1f} kn"])
    _ask.print_table(["Pattern", *totals, "Speed"], rows, "<>" + ">" * len(totals))
    if reply.watched < 0.995:
        share = f"Only {reply.watched:.0%}" if reply.watched >= 0.01 else "Under 1%"
        click.echo(f"{share} of it was watched. The rest may have more traffic.")
    _ask.say_when(reply.at or None)

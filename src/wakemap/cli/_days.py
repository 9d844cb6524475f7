"""The options for past days, and what `gate`, `zone` and `export` print of them."""

import functools
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import click

from wakemap import ranges
from wakemap.cli import _ask
from wakemap.cli._counts import figure
from wakemap.cli._options import Command
from wakemap.client import By, Operator
from wakemap.past_replies import lacked_days
from wakemap.replies import MarginCause, Pair

_WHOLE_PATIENCE_S = 70.0
_NAMED = 5

Count = tuple[float, Pair, MarginCause]


class Days(NamedTuple):
    first: str
    last: str
    by: By
    whole: bool

    def operator(self, target: _ask.Target) -> Operator:
        stations = target.only(target.stations) if target.stations else target
        return stations.operator(_WHOLE_PATIENCE_S) if self.whole else stations.operator()


def options(command: Command) -> Command:
    """Passes the command `days`, or None. It goes above `time_options`."""

    @click.option("--from", "first", metavar="DATE", help="The first past day, as 2020-12-01.")
    @click.option("--to", "last", metavar="DATE", help="The last, which is included.")
    @click.option("--by", type=click.Choice(["day", "week", "month"]), help="Also give each one.")
    @click.option("--whole", is_flag=True, help="Wait a minute for what is missing, or else fail.")
    @functools.wraps(command)
    def checked(*, first: str | None, last: str | None, by: By, whole: bool, **rest: Any) -> Any:
        if first is last is by is None and not whole:
            return command(days=None, **rest)
        if first is None or last is None:
            raise click.UsageError("for past days, give both --from and --to, as 2020-12-01")
        if rest["period"] or rest["at"] is not None:
            raise click.UsageError("give --from and --to, or --period, or --at")
        return command(days=Days(first.strip(), last.strip(), by, whole), **rest)

    return checked


def print_days(
    reply: Mapping[str, Any], counts: Mapping[str, Callable[[Mapping[str, Any]], Count]]
) -> None:
    """`counts` picks each column from a period, by its heading."""
    if not reply["hours"]:
        click.echo(f"No traffic is known: {reply['note']}.")
        return print_caveats(reply)
    periods = reply.get("periods", [])
    spans, rows, causes = [*periods, reply] if periods[1:] else [reply], [], []
    for span in spans:
        name = span["from"] + f" to {span['to']}" * (span["to"] != span["from"])
        cells = list[str]()
        for value, margin, cause in (pick(span) for pick in counts.values()):
            wide = ranges.span(margin), f"best guess {figure(value)}"
            shown = wide if cause else (figure(value), " to ".join(map(figure, margin)))
            cells += shown if span["hours"] else ("not watched", "")
            causes += [cause] * bool(span["hours"])
        rows.append([name, *cells, f"{span['hours']:,.1f}", "incomplete" * bool(span["missing"])])
    headings = [word for heading in counts for word in (heading, "95% margin")]
    header = [f"Days ({reply['time_zone']})", *headings, "Hours watched", ""]
    _ask.print_table(header, rows, "<" + ">" * (len(headings) + 1) + "<")
    if reply["watched"] < 0.995:
        click.echo(
            f"Only {reply['watched']:.0%} of it was watched. The rest may have more traffic."
        )
    _ask.explain_ranges(causes)
    return print_caveats(reply)


def print_caveats(reply: Mapping[str, Any], err: bool = False) -> None:
    if missing := reply["missing"]:
        days, craft = lacked_days(missing), sorted({its["craft"] for its in missing})
        click.echo(
            f"Incomplete: the station may lack rows of {_some(craft)}, on {_some(days)}."
            " --whole waits for them.",
            err=err,
        )
    if unheard := sorted({its["craft"] for its in missing if its.get("unheard")}):
        click.echo(
            f"Out of reach: {_some(unheard)}. A day is whole once each craft has been heard since"
            " it ended, or is retired.",
            err=err,
        )
    if short := reply.get("short_of_room"):
        click.echo(f"Running out of disk: {_some(short)}. Make room there.", err=err)


def _some(names: Sequence[str]) -> str:
    return ", ".join(names[:_NAMED]) + f" and {len(names) - _NAMED} more" * (len(names) > _NAMED)

"""`wakemap events`: a station's log."""

import time

import click
import msgspec

from wakemap.cli import _ask
from wakemap.client import Unavailable

_EVERY_S = 2.0


@click.command()
@_ask.options("operator")
@click.option("--since", type=click.IntRange(0), default=0, metavar="ID", help="Only later ones.")
@click.option("--follow", is_flag=True, help="Go on, and print each new one.")
@click.option("--json", "as_json", is_flag=True, help="Print a line of JSON for each.")
def command(target: _ask.Target, since: int, follow: bool, as_json: bool) -> None:
    """List what has changed at the named places and at the sensors, the oldest first."""
    with (target.only(target.stations) if target.stations else target).operator() as operator:
        events, trouble = operator.events(since), ""
        if not (events or follow or as_json):
            click.echo("No event is logged.")
        while True:
            for event in events:
                line = f"{(since := event['id'])}  {_ask.utc(event['t'])} UTC  {event['text']}"
                click.echo(msgspec.json.encode(event).decode() if as_json else line)
            if not follow:
                return
            time.sleep(_EVERY_S)
            try:
                events, trouble = operator.events(since), ""
            except Unavailable as error:
                if not trouble:
                    click.echo(f"Waiting: {error}", err=True)
                events, trouble = [], str(error)

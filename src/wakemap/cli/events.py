"""`wakemap events`: a station's log."""

import time

import click
import msgspec

from wakemap.cli import _ask
from wakemap.client import Unavailable
from wakemap.past_replies import LoggedEvent

_EVERY_S = 2.0


class _Seen:
    """A follower may move to another station, which has the same events under other ids."""

    def __init__(self) -> None:
        self._of_places: set[tuple[str, str, str]] = set()
        self._of_craft: dict[str, LoggedEvent] = {}

    def is_new(self, event: LoggedEvent) -> bool:
        if craft := event.get("craft"):
            last = self._of_craft.get(craft)
            if is_new := not last or (event["t"] >= last["t"] and event["kind"] != last["kind"]):
                self._of_craft[craft] = event
            return is_new
        is_new = (key := (event["place"], event["day"], event["kind"])) not in self._of_places
        self._of_places.add(key)
        return is_new


@click.command()
@_ask.options("operator")
@click.option("--since", type=click.IntRange(0), default=0, metavar="ID", help="Only later ones.")
@click.option("--follow", is_flag=True, help="Go on, and print each new one.")
@click.option("--json", "as_json", is_flag=True, help="Print a line of JSON for each.")
def command(target: _ask.Target, since: int, follow: bool, as_json: bool) -> None:
    """List what has changed at the named places and at the sensors, the oldest first."""
    with (target.only(target.stations) if target.stations else target).operator() as operator:
        every, seen, trouble = operator.events(), _Seen(), ""
        for event in every:
            seen.is_new(event)
        ids = [0, *(event["id"] for event in every)]
        events, since = every[ids.index(since) if since in ids else 0 :], ids[-1]
        if not (events or follow or as_json):
            click.echo("No event is logged.")
        while True:
            for event in events:
                line = f"{event['id']}  {_ask.utc(event['t'])} UTC  {event['text']}"
                click.echo(msgspec.json.encode(event).decode() if as_json else line)
            if not follow:
                return
            time.sleep(_EVERY_S)
            try:
                every, trouble = operator.events(since), ""
                events, since = [*filter(seen.is_new, every)], every[-1]["id"] if every else since
            except Unavailable as error:
                if not trouble:
                    click.echo(f"Waiting: {error}", err=True)
                events, trouble = [], str(error)

"""How the craft fare, in words: from `GET /v1/fleet`."""

from collections.abc import Iterator
from math import inf
from statistics import median
from typing import Any

import click

from wakemap.cli import _ask
from wakemap.client import Operator

_HEADER = ("Craft", "Last news", "Link loss", "Behind", "Sensor", "Receiver last heard")
_SENSOR = {
    "traffic": "sees vessels",
    "quiet": "alive, no vessels to report",
    "silent": "silent",
    "none": "none",
}
_LISTED_IN_FULL = 20
_NAMED = 5
_OLD_NEWS_S = 8  # Two heartbeats have been missed.
_SAVING_WITHIN_S = 120
_WRONG_CLOCK_S = 600  # Well past a feed's wait for its turn, or a short outage's backlog.
_GONE_S = 14 * 86_400
Member = dict[str, Any]


def age(seconds: float) -> str:
    for unit_s, unit in (86_400, "d"), (3600, "h"), (60, "min"):
        if seconds >= 2 * unit_s:
            return f"{seconds // unit_s:.0f} {unit}"
    return f"{seconds:.0f} s"


def add_doubts(operator: Operator, as_json: bool) -> None:
    """Ends an answer with what may be wrong with it. JSON must stay whole, so then on stderr."""
    fleet = operator.read("/v1/fleet")
    for doubt in (*_old_news(fleet), *warnings(fleet["craft"])):
        click.echo(doubt, err=as_json)


def warnings(members: list[Member]) -> Iterator[str]:
    yield from wrong_clocks(members)
    if unsaid := [c["name"] for c in members if c.get("watch_unsaid") and not c["retired"]]:
        yield (
            f"Moving, without saying what was watched: {_some(unsaid)}. Densities are guessed where"
            " no other craft has looked. Send a `watch` with each batch."
        )


def remedies(members: list[Member], recovering: dict[str, list[str]]) -> Iterator[str]:
    """For craft that await others, and for those whose rows ended long before the fleet's."""
    off = {c["name"]: c for c in members if not (c["retired"] or c["reachable"])}
    for name in (name for name, awaited in recovering.items() if off.keys() & awaited):
        yield (
            f"Start the craft that {name} waits for. If its data was lost, it can also answer at"
            f" once as a new craft: wakemap replace DIR {name} FILE.tar"
        )
    newest_t = max((c.get("last_watched") or 0 for c in members), default=0)
    if gone := [n for n, c in off.items() if (c.get("last_watched") or inf) < newest_t - _GONE_S]:
        yield (
            f"Out of reach, and without rows for over {age(_GONE_S)}: {_some(gone)}. Every disk"
            " keeps more until each is back. If one has sunk: wakemap retire DIR NAME --stolen"
        )


def _some(names: list[str]) -> str:
    return ", ".join(names if len(names) <= _NAMED else [*names[:_NAMED], "..."])


def wrong_clocks(members: list[Member]) -> Iterator[str]:
    """Craft whose rows, as they come, are dated unlike most. The asked one's clock breaks ties."""
    saving = [c for c in members if 0 < (c.get("saved_s_ago") or 0) < _SAVING_WITHIN_S]
    lags_s = [craft["data_age_s"] - craft["saved_s_ago"] for craft in saving]
    usual_s = median(lags_s if len(lags_s) % 2 else [*lags_s, 0])
    for craft, lag_s in zip(saving, lags_s, strict=True):
        # While a file is replayed, each craft is at another place in it.
        live = craft["receiver_silent_s"] is not None or abs(usual_s) < _WRONG_CLOCK_S
        if live and abs(lag_s - usual_s) > _WRONG_CLOCK_S:
            way = f"{age(abs(lag_s - usual_s))} {'behind' if lag_s > usual_s else 'ahead of'}"
            yield f"The rows of {craft['name']} are dated {way} the fleet's. Check its clock."


def _old_news(fleet: dict[str, Any]) -> Iterator[str]:
    crafts = (c for c in fleet["craft"] if not (c["retired"] or c.get("station")))
    others = [c for c in crafts if c["name"] != fleet["served_by"]]
    lost = [c for c in others if (c.get("news_age_s") or 0) > _OLD_NEWS_S]
    if not lost:
        return
    ages_s = sorted(craft["news_age_s"] for craft in lost)
    span = age(ages_s[0]) + f" to {age(ages_s[-1])}" * (ages_s[-1] > 2 * ages_s[0])
    names = _some([craft["name"] for craft in lost])
    yield (
        f"{fleet['served_by']} is cut off from {len(lost)} of {len(others)} other craft ({names})."
        f" Its news of them is at least {span} old."
    )


def print_table(members: list[Member]) -> None:
    """Of a large fleet, only the craft that are in trouble, and not merely off."""
    listed = [craft for craft in members if not craft["retired"] and "news_age_s" in craft]
    if len(listed) > _LISTED_IN_FULL:
        listed = [
            c
            for c in listed
            if c["link_loss"]
            or c.get("sensor") == "silent"
            or (c["reachable"] and (c["behind_s"] or c["receiver_silent_s"]))
        ]
        click.echo(f"{'In trouble':<14}{len(listed) or 'none'}; --json has all craft")
    if listed:
        click.echo()
        _ask.print_table(_HEADER, map(_row, listed), "<>>><<")


def _row(craft: Member) -> list[str]:
    news = "never" if craft["news_age_s"] is None else f"{age(craft['news_age_s'])} ago"
    loss = "?" if craft["link_loss"] is None else f"{craft['link_loss']:.0%}"
    if loss == "?" or news == "never" or craft["news_age_s"] > _OLD_NEWS_S:
        return [craft["name"], news, loss, "?", "?", "?"]
    silent_s = craft["receiver_silent_s"]
    heard = f"over {age(silent_s)} ago" if silent_s else "within a minute"
    return [
        craft["name"],
        news,
        loss if craft["link_loss"] else "low",
        f"over {age(craft['behind_s'])}" if craft["behind_s"] else "no",
        "(a station)" if craft.get("station") else _SENSOR.get(craft.get("sensor", ""), "?"),
        "(no live feed)" if silent_s is None else heard,
    ]

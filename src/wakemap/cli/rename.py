"""`wakemap rename`: names a pattern with an operator's own key, and without the fleet's folder."""

import asyncio
from collections.abc import Callable
from pathlib import Path

import click
from msgspec import msgpack

from wakemap import naming, places
from wakemap.cli import _ask, _places
from wakemap.cli._options import FILE
from wakemap.client import ClientError, Endpoint, session
from wakemap.errors import WakemapError

_TIMEOUT_S = 8.0


@click.command()
@_ask.options("operator")
@click.argument("pattern", metavar="ID", required=False)
@click.argument("name", required=False)
@click.option("--remove", is_flag=True, help="Take the pattern's name away.")
@click.option("--places", "file", type=FILE, help="Replace all places by this GeoJSON's.")
def command(
    target: _ask.Target, pattern: str | None, name: str | None, remove: bool, file: Path | None
) -> None:
    """Name a pattern or the places, with a key from `wakemap keys --add-operator`."""
    if file and not (pattern or remove):
        with target.operator() as operator:
            operator.set_places(places.geojson(places.of_geojson(places.load(file))))
            return click.echo(_places.listed(operator.places()))
    if file or pattern is None or (name is None) != remove:
        raise click.UsageError("give ID and either NAME or --remove, or else only --places")
    with target.operator() as operator:
        ids = meant(operator.resolve, [*operator.read("/v1/names")["names"]], pattern, remove)
    for each in ids:
        names = asyncio.run(_put(target, {"pattern": each, "name": name}))
    click.echo(listed(names))


def meant(
    resolve: Callable[[str], str | None], named: list[str], given: str, remove: bool
) -> list[str]:
    """The ids to change. A name stays under the id that it was given to, whatever that merges
    into."""
    found = resolve(given)
    same = [id_ for id_ in named if found and resolve(id_) == found]
    if remove:
        return same or [given]
    if found is None:
        raise WakemapError(f"no pattern has the id {given!r}; `wakemap patterns` lists them")
    return [given] if given == found else [given, *same]  # Another's name would hide an alias's.


def listed(names: dict[str, str]) -> str:
    return "\n".join(f"{id_}  {text}" for id_, text in names.items()) or "No pattern has a name."


async def _put(target: _ask.Target, body: dict[str, str | None]) -> dict[str, str]:
    """At the first craft that confirms it. It names what it replaces, lest it come late."""
    async with session(target.ca) as http:
        for endpoint in (Endpoint(http, api, target.key) for api in target.apis):
            for _ in range(naming.TRIES):
                if (attempt := await endpoint.call("GET", "/v1/names", _TIMEOUT_S)).status != 200:
                    break
                data = msgpack.encode(body | {"if_edits": attempt.reply.get("edits")})
                attempt = await endpoint.call("PUT", "/v1/names", _TIMEOUT_S, data)
                if attempt.status == 200:
                    return dict(attempt.reply["names"])
                if attempt.status not in (409, 503):
                    break
            if 400 <= attempt.status < 500:
                break
    raise ClientError(attempt.error, attempt.status, attempt.reply)

"""`wakemap backup`: a copy of a running craft's data, over its API."""

import asyncio
import signal
from collections import deque
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import IO

import aiohttp
import click
from msgspec import msgpack

from wakemap.cli import _ask
from wakemap.client import Endpoint, session
from wakemap.credentials import sync
from wakemap.errors import WakemapError
from wakemap.node.storage import backups

_SILENCE_S, _TRIES = 60, 3


@click.command("backup")
@click.argument("file", type=click.Path(dir_okay=False, path_type=Path))
@_ask.options("operator")
def command(file: Path, target: _ask.Target) -> None:
    """Copy the data of a running craft or station to a new FILE, for `wakemap restore`.

    Without --craft, it takes a station, or else the first craft that answers. With --api, a
    sensor key works too.
    """
    before = signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the draft goes.
    try:
        if file.exists():
            raise FileExistsError
        with TemporaryDirectory(".part", f"{file.name}.", file.parent) as scratch:
            (draft := Path(scratch) / file.name).touch(0o600)
            with open(draft, "r+b") as opened:
                name = asyncio.run(_fetch(target, opened))
                opened.seek(0)
                deque(backups.sealed_parts(opened), 0)
            sync(draft)
            file.touch(exist_ok=False)  # Of two runs, only one gets the name.
            draft.replace(file)
        sync(file.parent)
    except FileExistsError:
        raise WakemapError(f"{file} exists; choose another name") from None
    except OSError as error:
        raise WakemapError(f"cannot write {file}: {error.strerror}") from error
    finally:
        signal.signal(signal.SIGTERM, before)
    click.echo(f"Wrote {file}, a backup of {name}, in {file.stat().st_size:,} bytes.")


async def _fetch(target: _ask.Target, draft: IO[bytes]) -> str:
    async with session(target.ca) as http:
        health = await target.survey(http, "/healthz", timeout_s=5)
        name = min(health, key=lambda its: (health[its].status != 200, not health[its].status))
        if not health[name].status:
            raise WakemapError(f"no craft answers. {health[name].error}")
        alike = (its for its in health if (its in target.stations) == (name in target.stations))
        failures = []
        for its in [its for its in alike if health[its].status == 200][:_TRIES] or [name]:
            draft.seek(0)
            draft.truncate()
            try:
                await _download(target.endpoint(http, its), draft)
                return its
            except (aiohttp.ClientError, TimeoutError) as error:
                failures.append(f"{its} broke off, so no backup is made: {error}")
            except WakemapError as error:
                failures.append(str(error))
    raise WakemapError(failures[0])


async def _download(craft: Endpoint, draft: IO[bytes]) -> None:
    url, timeout = f"{craft.api}/v1/backup", aiohttp.ClientTimeout(sock_read=_SILENCE_S)
    asked = craft.http.get(url, headers=craft.headers, timeout=timeout, allow_redirects=False)
    async with asked as reply:
        if reply.status != 200:
            is_its_own = reply.content_type.endswith("msgpack")
            why = msgpack.decode(await reply.read())["error"] if is_its_own else reply.reason
            raise WakemapError(f"{craft.api}: {why}")
        async for part in reply.content.iter_any():
            draft.write(part)

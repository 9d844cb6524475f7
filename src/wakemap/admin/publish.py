"""Changes a fleet's roster, and hands it to running craft. Gossip does the rest."""

import asyncio
import logging
from base64 import b64decode
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import msgspec

from wakemap import client
from wakemap.admin.authority import Authority
from wakemap.client import Endpoint
from wakemap.errors import WakemapError
from wakemap.node import moments
from wakemap.replication import Discards

_AT_ONCE = 256
_TIMEOUT_S = 4
_COPIES = 3
_NOBODY_TOLD = "No craft is known to run. If some do, tell one: wakemap keys %s --api URL"

log = logging.getLogger(__name__)


@contextmanager
def changing(folder: Path, apis: Sequence[str]) -> Iterator[Authority]:
    """First catches up with the fleet. Nothing changes if that runs, but is out of reach."""
    with Authority.editing(folder) as authority:
        if apis := apis or [craft.api for craft in authority.listed_craft()]:
            replies = asyncio.run(_ask_all(authority, apis, "GET", None))
            authority.catch_up(b64decode(reply["roster"]) for reply in replies.values())
            apis = list(replies)
        before, signed = authority.roster(), authority.signed_roster()
        yield authority
        if apis and (leaving := authority.roster().retired - before.retired):
            asyncio.run(_hand_over(authority, apis, signed, sorted(leaving)))
        authority.save()
        if not apis:
            log.warning(_NOBODY_TOLD, folder)
            return
        try:
            asyncio.run(_deliver(authority, apis))
        except WakemapError as error:
            raise WakemapError(
                f"the change is recorded in {folder}, but {error}; `wakemap keys` sends it again"
            ) from error


async def _deliver(authority: Authority, apis: Sequence[str]) -> None:
    """A craft may have been out of reach since a discard, and cannot always tell its age."""
    discards, roster = Discards(moments.uptime, moments.place), authority.roster()
    discards.note(roster)
    await _put(authority, apis, roster=authority.signed_roster(), ages_ms=discards.ages_ms(roster))


async def _hand_over(
    authority: Authority, apis: Sequence[str], roster: bytes, leaving: list[int]
) -> None:
    """Nobody listens to a retired craft, and its keepers may be leaving with it. So what it has
    saved goes to others first. A craft that is out of reach, or stolen, is retired all the same."""
    try:
        replies = await _put(authority, apis, roster=roster, leaving=leaving)
        staying = [api for api, reply in replies.items() if reply.get("summaries") is None]
        for reply in replies.values():
            if staying and (summaries := reply.get("summaries")):
                await _put(authority, staying[:_COPIES], roster=roster, summaries=summaries)
    except WakemapError as error:
        log.warning("Their last batches are left to their keepers: %s", error)


async def _put(authority: Authority, apis: Sequence[str], **decree: object) -> dict[str, Any]:
    return await _ask_all(authority, apis, "PUT", msgspec.msgpack.encode(decree))


async def _ask_all(
    authority: Authority, apis: Sequence[str], method: str, body: bytes | None
) -> dict[str, Any]:
    """The replies, by craft. Any craft may be the only one that has the newest roster."""
    turns, key = asyncio.Semaphore(_AT_ONCE), authority.own_key()

    async def ask(endpoint: Endpoint) -> client.Attempt:
        async with turns:
            return await endpoint.call(method, "/v1/roster", _TIMEOUT_S, body)

    async with client.session(authority.ca) as http:
        attempts = await asyncio.gather(*(ask(Endpoint(http, api, key)) for api in apis))
    replies = {attempt.api: attempt.reply for attempt in attempts if attempt.status == 200}
    worst = max(attempts, key=lambda attempt: (attempt.status == 409, attempt.status))
    if not replies or worst.status == 409:
        hint = {401: "it is another fleet's", 405: "upgrade the craft first"}.get(worst.status)
        why = f"{worst.api}: {hint}" if hint else worst.error
        raise WakemapError(f"no craft took the roster ({why})")
    return replies

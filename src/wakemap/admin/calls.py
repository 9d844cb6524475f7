"""The administrator's calls to running craft."""

import asyncio
import time
from base64 import b64encode
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path
from urllib.parse import quote

import msgspec
from aiohttp import ClientSession

from wakemap import client
from wakemap.admin.authority import Authority
from wakemap.client import Attempt, Endpoint
from wakemap.client._window import Window, unanswered
from wakemap.errors import WakemapError
from wakemap.node import challenges
from wakemap.node.inputs import Decree
from wakemap.roster import Confirmation

_PATH = "/v1/roster"
_TIMEOUT_S = 4
_PATIENCE_S = 75
"""While no craft has answered. One whose radio is at its duty must first earn each segment."""
_ASKING_S = 20
"""After this, a craft is not asked if those that have answered hear it."""
_HINTS = {401: "it is another fleet's", 405: "upgrade the craft first"}


class Unreached(WakemapError):
    pass


class Reply(msgspec.Struct):
    """Of either call."""

    roster: str = ""
    craft: int | None = None
    silent: frozenset[int] = frozenset()
    heirs: list[tuple[int, int]] = []
    apis: list[tuple[int, str]] = []
    measurements: list[tuple[int, int]] = []
    formats: list[tuple[int, int, int]] = []
    unaware: frozenset[int] = frozenset()
    generation: int | None = None
    t: float | None = None
    confirmation: Confirmation | None = None
    bequest: list[bytes] | None = None
    after: bytes = b""


class Calls:
    def __init__(self, authority: Authority, ca: Path | None = None) -> None:
        self._authority, self._ca = authority, ca or authority.ca
        self._listed = {its.name: its.api for its in authority.listed_craft()}
        """As the command found them, so with those that it retires."""
        self._timeout_s, self._known = _TIMEOUT_S, authority.signed_roster()
        self._patience_s = 0 if ca else _PATIENCE_S  # Another `ca` is for retired craft.
        self.public: set[str] = set()
        """The craft with certificates that this machine trusts, and `ca` does not."""

    def ask(self, apis: Sequence[str], **decree: object) -> dict[str, Reply]:
        """The replies, by API, to a GET or to this decree. Any may alone have the newest roster."""
        attempts = asyncio.run(self.attempts(apis, **decree))
        worst = max(attempts, key=lambda attempt: (attempt.status == 409, attempt.status))
        if worst.status == 409:
            raise WakemapError(f"no craft took the roster ({worst.error})")
        if not (found := replies(attempts)):
            why = f"{worst.api}: {_HINTS[worst.status]}" if worst.status in _HINTS else worst.error
            if any(map(_untrusted, attempts)):
                why += "; for craft with `--tls FILE`, append its authority to the folder's ca.pem"
            raise Unreached(f"no craft took the roster ({why})")
        return found

    async def attempts(self, apis: Sequence[str], **decree: object) -> list[Attempt]:
        body = msgspec.convert(decree, Decree) if decree else None
        first = await self._call(self._ca, apis, body)
        untrusted = [one.api for one in first if _untrusted(one)]
        again = await self._call(None, untrusted, body) if untrusted else []
        public = {attempt.api: attempt for attempt in again if attempt.status}
        self.public.update(public)
        return [public.get(attempt.api, attempt) for attempt in first]

    async def _call(
        self, ca: Path | None, apis: Sequence[str], decree: Decree | None
    ) -> list[Attempt]:
        window, until = Window(self._timeout_s, self._patience_s), time.monotonic() + _ASKING_S
        heard: set[str | None] = set()

        async def call(api: str, timeout_s: float) -> Attempt:
            if api in heard and time.monotonic() > until:
                return unanswered(api, "it was not asked")
            attempt = await self._signed_call(http, api, decree, timeout_s)
            if attempt.status == 200 and not decree:
                others = self._authority.serving().keys() - attempt.reply.get("silent", ())
                heard.update(self._listed.get(self._authority.name(its)) for its in others)
            return attempt

        async with client.session(ca, protocol=challenges.PROTOCOL) as http:
            attempts = await window.each(apis, call)
        self._timeout_s = max(self._timeout_s, min(round(2 * window.slowest_s), _PATIENCE_S))
        return attempts

    def resolve(self, apis: Sequence[str], pattern: str) -> str | None:
        """As `Operator.resolve` does. Craft of 0.9.0 cannot tell, so among them any id stands."""
        return next(iter(self.ids(apis, pattern)), None)

    def ids(self, apis: Sequence[str], pattern: str) -> list[str]:
        """That of the pattern which has this one, and then its aliases."""

        async def ask(api: str) -> Attempt:
            async with client.session(None if is_public else self._ca) as http:
                path = f"/v1/patterns/{quote(pattern, safe='')}?period=all"
                return await self._signed_call(http, api, None, self._timeout_s, path)

        is_public, trouble = self._authority.has_public_certificates, ""
        for attempt in (asyncio.run(ask(api)) for api in apis):
            if attempt.status in (200, 404):
                found = attempt.reply.get("pattern")
                return [found["id"], *found["aliases"]] if found else []
            trouble = trouble if attempt.status == 401 else attempt.error
        if trouble:
            raise WakemapError(f"no craft can look up the id ({trouble})")
        return [pattern]

    async def _signed_call(
        self,
        http: ClientSession,
        api: str,
        decree: Decree | None,
        timeout_s: float,
        path: str = _PATH,
    ) -> Attempt:
        asked = await Endpoint(http, api, challenges.ASKING).call("GET", _PATH, timeout_s)
        if not isinstance(challenge := asked.reply.get("challenge"), bytes):
            return replace(asked, status=405) if asked.status in (200, 401) else asked
        giver = self._authority.name(challenges.giver(challenge))
        its_api = self._listed.get(giver, asked.api)
        if its_api != asked.api and asked.api in self._listed.values():  # A thief may pass one on.
            why = f"it answers as the craft that running.json lists at {its_api}"
            return replace(asked, status=0, denied=False, reply={"error": why})
        if isinstance(certificate := asked.reply.get("certificate"), bytes):
            self._authority.note_certificate(challenges.giver(challenge), certificate)
        endpoint = Endpoint(http, api, self._authority.prove(challenge, decree))
        if decree:
            return await endpoint.call("PUT", _PATH, timeout_s, msgspec.msgpack.encode(decree))
        endpoint.headers[challenges.HELD_HEADER] = challenges.fingerprint(self._known)
        attempt = await endpoint.call("GET", path, timeout_s)
        if attempt.reply.get("roster") == "":
            attempt.reply["roster"] = b64encode(self._known).decode()
        return attempt


def replies(attempts: Sequence[Attempt]) -> dict[str, Reply]:
    return {one.api: msgspec.convert(one.reply, Reply) for one in attempts if one.status == 200}


def _untrusted(attempt: Attempt) -> bool:
    return attempt.denied and not attempt.status

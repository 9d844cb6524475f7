"""The administrator's calls to running craft."""

import asyncio
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

import msgspec

from wakemap import client
from wakemap.client import Attempt, Endpoint
from wakemap.errors import WakemapError

_AT_ONCE = 256
_TIMEOUT_S = 4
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
    bequest: list[bytes] | None = None


class Calls:
    def __init__(self, key: str, ca: Path) -> None:
        self._key, self._ca = key, ca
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
        body = msgspec.msgpack.encode(decree) if decree else None
        first = await self._call(self._ca, apis, body)
        again = await self._call(None, [one.api for one in first if _untrusted(one)], body)
        public = {attempt.api: attempt for attempt in again if attempt.status}
        self.public.update(public)
        return [public.get(attempt.api, attempt) for attempt in first]

    async def _call(
        self, ca: Path | None, apis: Sequence[str], body: bytes | None
    ) -> list[Attempt]:
        turns = asyncio.Semaphore(_AT_ONCE)

        async def call(endpoint: Endpoint) -> Attempt:
            async with turns:
                one = await endpoint.call("PUT" if body else "GET", "/v1/roster", _TIMEOUT_S, body)
            is_too_old = one.status == 200 and not body and "craft" not in one.reply
            return replace(one, status=405) if is_too_old else one

        async with client.session(ca) as http:
            return await asyncio.gather(*(call(Endpoint(http, api, self._key)) for api in apis))


def replies(attempts: Sequence[Attempt]) -> dict[str, Reply]:
    return {one.api: msgspec.convert(one.reply, Reply) for one in attempts if one.status == 200}


def _untrusted(attempt: Attempt) -> bool:
    return attempt.denied and not attempt.status

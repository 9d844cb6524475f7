"""Keeps a client's key and rows from retired craft, also when its `ca.pem` is out of date.

The fleet's authority names them in its certificate. Each craft serves the newest one without a key,
and it counts only if the authority signed it, so a retired craft can hide news but make up none.

`ca.pem` vouches only for the hosts that the fleet had, lest a browser trust it for every website.
A client uses it for craft alone, so it trusts the fleet's key at any host.
"""

import asyncio
import random
import ssl
import time
from collections.abc import Iterable
from contextlib import suppress
from math import inf
from pathlib import Path
from typing import Any

import aiohttp
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding

from wakemap.credentials import AUTHORITY_TITLE

_ASK_EVERY_S = 20.0
_CRAFT_ASKED = 3
_FIRST_WAIT_S = 1.0
_TIMEOUT = aiohttp.ClientTimeout(total=5)
_LONGEST_BYTES = 1 << 20


class Retired(aiohttp.ClientConnectionError):
    def __str__(self) -> str:
        return "this craft is retired; use another"


def context(authorities: Iterable[x509.Certificate]) -> ssl.SSLContext:
    anchors = (_at_any_host(each).public_bytes(Encoding.DER) for each in authorities)
    return ssl.create_default_context(cadata=b"".join(anchors))


def _at_any_host(authority: x509.Certificate) -> x509.Certificate:
    """TLS checks no signature on what it trusts, so any key may sign this copy."""
    if not authority.subject.rfc4514_string().startswith(f"CN={AUTHORITY_TITLE}"):
        return authority
    valid = authority.not_valid_before_utc, authority.not_valid_after_utc
    copy = x509.CertificateBuilder(
        authority.issuer, authority.subject, authority.public_key(), authority.serial_number, *valid
    )
    for each in authority.extensions:
        if not isinstance(each.value, x509.NameConstraints):
            copy = copy.add_extension(each.value, each.critical)
        elif retired := _retired_in(each.value):
            copy = copy.add_extension(x509.NameConstraints(None, retired), each.critical)
    return copy.sign(ec.generate_private_key(ec.SECP256R1()), SHA256())


def _retired_in(limits: x509.NameConstraints) -> list[x509.DirectoryName]:
    """Each is excluded by its subject, or by the DNS name or mailbox that is the same."""
    excluded = limits.excluded_subtrees or []
    names = [n.value for n in excluded if isinstance(n, x509.DNSName) and n.value[0] != "."]
    names += [n.value.partition("@")[0] for n in excluded if isinstance(n, x509.RFC822Name)]
    subjects = [x509.Name([x509.NameAttribute(x509.OID_COMMON_NAME, name)]) for name in names]
    subjects += [name.value for name in excluded if isinstance(name, x509.DirectoryName)]
    return [*map(x509.DirectoryName, subjects)]


class Connector(aiohttp.TCPConnector):
    def __init__(self, ca: Path) -> None:
        self._ca, self._authorities = ca, x509.load_pem_x509_certificates(ca.read_bytes())
        self._context = context(self._authorities)
        super().__init__(limit=0, ssl=self._context)
        self._retired: set[str] = set()
        self._asked_at = self._wait_until = -inf
        self._asking: asyncio.Task[None] | None = None
        self.apis: set[str] = set()
        """The craft that may be asked."""

    async def connect(self, req: aiohttp.ClientRequest, *more: Any, **named: Any) -> Any:
        if req.is_ssl():
            await self._keep_up()
        connection = await super().connect(req, *more, **named)
        shown = connection.transport and connection.transport.get_extra_info("peercert")
        if shown and any(name in self._retired for (_, name), *_ in shown["subject"]):
            connection.close()
            raise Retired
        return connection

    async def close(self, **options: Any) -> None:  # type: ignore[override]
        if self._asking:
            self._asking.cancel()
            await asyncio.wait([self._asking])
        await super().close(**options)

    async def _keep_up(self) -> None:
        """After a pause, calls wait a moment for the news. Otherwise it comes in the background."""
        now = time.monotonic()
        if (age_s := now - self._asked_at) > _ASK_EVERY_S:
            self._asked_at, self._asking = now, asyncio.create_task(self._ask())
            self._wait_until = now + _FIRST_WAIT_S * (age_s > 2 * _ASK_EVERY_S)
        if self._asking and not self._asking.done() and now < self._wait_until:
            await asyncio.wait([self._asking], timeout=self._wait_until - now)

    async def _ask(self) -> None:
        async def ask(api: str) -> None:
            with suppress(aiohttp.ClientError, OSError):
                async with http.get(
                    f"{api}/ca.pem", ssl=self._context, allow_redirects=False
                ) as reply:
                    if (reply.content_length or inf) < _LONGEST_BYTES:
                        self._learn(await reply.read())

        with suppress(OSError):
            self._learn(self._ca.read_bytes())
        if len(apis := sorted(self.apis)) > 1:
            async with aiohttp.ClientSession(timeout=_TIMEOUT, auto_decompress=False) as http:
                await asyncio.gather(*map(ask, random.sample(apis, min(len(apis), _CRAFT_ASKED))))

    def _learn(self, pem: bytes) -> None:
        for authority in self._authorities:
            with suppress(ValueError, TypeError, InvalidSignature, x509.ExtensionNotFound):
                newer = x509.load_pem_x509_certificate(pem)
                newer.verify_directly_issued_by(authority)
                limits = newer.extensions.get_extension_for_class(x509.NameConstraints).value
                for name in _retired_in(limits):
                    self._retired.update(str(part.value) for part in name.value)

"""Keeps a client's key and rows from retired craft, also when its `ca.pem` is out of date.

Each craft serves the newest certificate of the authority without a key. See `_retirements`.

`ca.pem` vouches only for the hosts that the fleet had, lest a browser trust it for every website.
A client uses it for craft alone, so it trusts the fleet's key at any host.
"""

import asyncio
import random
import ssl
import time
from base64 import b64decode
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from itertools import islice
from math import inf
from pathlib import Path
from typing import Any

import aiohttp
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding
from yarl import URL

from wakemap.client._retirements import Retirements, is_a_fleet, retired_in
from wakemap.credentials import CRAFT_HEADER

_CRAFT_ASKED, _MOST_AT_ONCE = 3, 128
_TIMEOUT = aiohttp.ClientTimeout(total=5)
_LONGEST_BYTES = 1 << 20
_HERE = ".craft.localhost"
"""After a craft's name, it means that craft on this machine, whatever the machine is called."""
_Server = tuple[URL, bytes]
"""An address, and the certificate that it serves."""


@dataclass
class Timing:
    ask_every_s: float = 20.0
    """For news of retirements."""
    first_wait_s: float = 1.0
    """For that news, before the first call after a pause."""
    look_every_s: float = 1.0
    """At the craft of long calls."""


class Retired(aiohttp.ClientConnectionError):
    def __str__(self) -> str:
        return "this craft is retired; use another"


def context(authorities: Iterable[x509.Certificate]) -> ssl.SSLContext:
    return ssl.create_default_context(cadata=_anchors(authorities))


def _anchors(authorities: Iterable[x509.Certificate]) -> bytes:
    return b"".join(_at_any_host(each).public_bytes(Encoding.DER) for each in authorities)


def _at_any_host(authority: x509.Certificate) -> x509.Certificate:
    """TLS checks no signature on what it trusts, so any key may sign this copy."""
    if not is_a_fleet(authority.subject):
        return authority
    valid = authority.not_valid_before_utc, authority.not_valid_after_utc
    copy = x509.CertificateBuilder(
        authority.issuer, authority.subject, authority.public_key(), authority.serial_number, *valid
    )
    for each in authority.extensions:
        if not isinstance(each.value, x509.NameConstraints):
            copy = copy.add_extension(each.value, each.critical)
        elif retired := retired_in(each.value):
            copy = copy.add_extension(x509.NameConstraints(None, retired), each.critical)
    return copy.sign(ec.generate_private_key(ec.SECP256R1()), SHA256())


def _shown(reply: aiohttp.ClientResponse) -> x509.Certificate | None:
    with suppress(ValueError):
        return x509.load_der_x509_certificate(b64decode(reply.headers.get(CRAFT_HEADER, "")))
    return None


class _Resolver(aiohttp.ThreadedResolver):
    """Not every system knows that these names are its own (RFC 6761)."""

    async def resolve(self, host: str, *more: Any, **named: Any) -> Any:
        return await super().resolve("127.0.0.1" if host.endswith(_HERE) else host, *more, **named)


class Connector(aiohttp.TCPConnector):
    def __init__(self, ca: Path | None, timing: Timing | None = None, protocol: str = "") -> None:
        """Without `ca`, it trusts what the system does. Its calls also offer `protocol` by ALPN."""
        authorities = x509.load_pem_x509_certificates(ca.read_bytes()) if ca else []
        self._keys = [its.public_key() for its in authorities]
        self._timing = timing or Timing()
        self._ca, self._retirements = ca, Retirements(authorities)
        self._context: ssl.SSLContext | bool = context(authorities) if ca else True
        own = self._context
        if protocol:
            own = context(authorities) if ca else ssl.create_default_context()
            own.set_alpn_protocols(["http/1.1", protocol])
        super().__init__(limit=0, ssl=own, resolver=_Resolver())
        self._cleared: dict[_Server, object] = {}
        """Those that were not retired, by what was known then."""
        self._checking: dict[_Server, asyncio.Task[None]] = {}
        self._in_use: dict[asyncio.Transport, _Server] = {}
        self._asked_at = self._wait_until = -inf
        self._asking: asyncio.Task[None] | None = None
        self._guarding: asyncio.Task[None] | None = None
        self.apis: set[str] = set()
        """The craft that may be asked."""

    async def connect(self, req: aiohttp.ClientRequest, *more: Any, **named: Any) -> Any:
        if req.is_ssl():
            if req.host.endswith(_HERE):
                req.server_hostname = req.host.removesuffix(_HERE)
            await self._keep_up()
        try:
            connection = await super().connect(req, *more, **named)
        except aiohttp.ClientConnectorCertificateError:
            self._trust_new_authorities()
            raise
        transport = connection.transport
        if transport and (tls := transport.get_extra_info("ssl_object")):
            server = req.url.origin(), tls.getpeercert(binary_form=True)
            try:
                await self._refuse_if_retired(server)
            except BaseException:
                connection.close()
                raise
            self._in_use[transport] = server
            connection.add_callback(lambda: self._in_use.__delitem__(transport))
            if not self._guarding or self._guarding.done():
                self._guarding = asyncio.create_task(self._guard())
        return connection

    def _trust_new_authorities(self) -> None:
        """The next call succeeds if its file has gained one, as when a fleet is made anew."""
        with suppress(OSError, ValueError):
            if self._ca and isinstance(self._context, ssl.SSLContext):
                found = x509.load_pem_x509_certificates(self._ca.read_bytes())
                if new := [its for its in found if its.public_key() not in self._keys]:
                    self._context.load_verify_locations(cadata=_anchors(new))
                    self._retirements.trust(new)
                    self._keys += [its.public_key() for its in new]

    async def close(self, **options: Any) -> None:  # type: ignore[override]
        for task in filter(None, (self._guarding, self._asking, *self._checking.values())):
            task.cancel()
            await asyncio.wait([task])
        await super().close(**options)

    async def _guard(self) -> None:
        """Ends a stream of events, or any long call, once its craft is retired."""
        while self._in_use:
            await asyncio.sleep(self._timing.look_every_s)
            await self._keep_up()
            for transport, server in list(self._in_use.items()):
                try:
                    await self._refuse_if_retired(server)
                except (aiohttp.ClientError, OSError):
                    transport.abort()

    async def _refuse_if_retired(self, server: _Server) -> None:
        """A check outlasts a call that gives up, or no call on a long link would get past it."""
        while (known := self._retirements.known) and self._cleared.get(server) != known:
            if not (check := self._checking.get(server)) or check.done():
                check = self._checking[server] = asyncio.create_task(self._check(server, known))
                check.add_done_callback(lambda own: own.cancelled() or own.exception())  # Unheard.
            await asyncio.shield(check)

    async def _check(self, server: _Server, known: object) -> None:
        origin, served = server[0], x509.load_der_x509_certificate(server[1])
        own = served if is_a_fleet(served.issuer) else await self._certificate_of(origin)
        if self._retirements.refuse(origin.host, served, own):
            raise Retired
        self._cleared[server] = known

    async def _certificate_of(self, origin: URL) -> x509.Certificate | None:
        async with self._session() as http, self._get_ca(http, str(origin)) as reply:
            return _shown(reply)

    def _session(self) -> aiohttp.ClientSession:
        connector = aiohttp.TCPConnector(limit=0, ssl=self._context)
        return aiohttp.ClientSession(connector=connector, timeout=_TIMEOUT, auto_decompress=False)

    def _get_ca(self, http: aiohttp.ClientSession, api: str) -> Any:
        return http.get(f"{api}/ca.pem", allow_redirects=False)

    async def _keep_up(self) -> None:
        """After a pause, calls wait a moment for the news. Otherwise it comes in the background."""
        now, is_idle = time.monotonic(), not self._asking or self._asking.done()
        if is_idle and (age_s := now - self._asked_at) > (every_s := self._timing.ask_every_s):
            self._asked_at, self._asking = now, asyncio.create_task(self._ask())
            self._wait_until = now + self._timing.first_wait_s * (age_s > 2 * every_s)
        if self._asking and not self._asking.done() and now < self._wait_until:
            await asyncio.wait([self._asking], timeout=self._wait_until - now)

    async def _ask(self) -> None:
        """Until a few craft have answered, or all were tried. Each failure widens the search."""

        async def ask(api: str) -> bool:
            with suppress(aiohttp.ClientError, OSError):
                async with self._get_ca(http, api) as reply:
                    if reply.content_length is not None and reply.content_length < _LONGEST_BYTES:
                        self._retirements.learn(await reply.read(), api, _shown(reply))
                    return bool(reply.ok)
            return False

        with suppress(OSError):
            self._retirements.learn(self._ca.read_bytes() if self._ca else b"")
        if len(self.apis) < 2:
            return
        untried = iter(random.sample(sorted(self.apis), len(self.apis)))
        asking, answers = set[asyncio.Task[bool]](), list[bool]()
        async with self._session() as http, asyncio.TaskGroup() as group:
            while (wanted := _CRAFT_ASKED - sum(answers)) > 0:
                width = min(wanted + _CRAFT_ASKED * answers.count(False), _MOST_AT_ONCE)
                more = islice(untried, max(width - len(asking), 0))
                asking |= {group.create_task(ask(api)) for api in more}
                if not asking:
                    break
                done, asking = await asyncio.wait(asking, return_when=asyncio.FIRST_COMPLETED)
                answers += (task.result() for task in done)
            for task in asking:
                task.cancel()

"""Keeps a client's key and rows from retired craft, also when its `ca.pem` is out of date.

The fleet's authority names them in its certificate. Each craft serves the newest one without a key,
and it counts only if the authority signed it, so a retired craft can hide news but make up none.

`ca.pem` vouches only for the hosts that the fleet had, lest a browser trust it for every website.
A client uses it for craft alone, so it trusts the fleet's key at any host.

A craft may serve another authority's certificate, which names only a host. It is then known by the
fleet's certificate that it shows besides. At a host that a retired craft had, it must show one.
"""

import asyncio
import random
import ssl
import time
from base64 import b64decode
from collections.abc import Iterable
from contextlib import suppress
from ipaddress import ip_address
from itertools import islice
from math import inf
from pathlib import Path
from typing import Any

import aiohttp
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding
from yarl import URL

from wakemap.credentials import AUTHORITY_TITLE, CRAFT_HEADER, RETIRED_HOST

_ASK_EVERY_S = 20.0
_CRAFT_ASKED, _MOST_AT_ONCE = 3, 128
_LOOK_EVERY_S = 1.0
_FIRST_WAIT_S = 1.0
_TIMEOUT = aiohttp.ClientTimeout(total=5)
_LONGEST_BYTES = 1 << 20
_Server = tuple[URL, bytes]
"""An address, and the certificate that it serves."""


class Retired(aiohttp.ClientConnectionError):
    def __str__(self) -> str:
        return "this craft is retired; use another"


def context(authorities: Iterable[x509.Certificate]) -> ssl.SSLContext:
    anchors = (_at_any_host(each).public_bytes(Encoding.DER) for each in authorities)
    return ssl.create_default_context(cadata=b"".join(anchors))


def _is_a_fleet(name: x509.Name) -> bool:
    return name.rfc4514_string().startswith(f"CN={AUTHORITY_TITLE}")


def _at_any_host(authority: x509.Certificate) -> x509.Certificate:
    """TLS checks no signature on what it trusts, so any key may sign this copy."""
    if not _is_a_fleet(authority.subject):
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


def _plain(host: object) -> str:
    try:
        return str(ip_address(str(host)))
    except ValueError:
        return str(host).lower().removesuffix(".")


def _hosts(certificate: x509.Certificate) -> set[str]:
    with suppress(x509.ExtensionNotFound):
        names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        return {_plain(n.value) for n in names if isinstance(n, x509.DNSName | x509.IPAddress)}
    return set()


class Connector(aiohttp.TCPConnector):
    def __init__(self, ca: Path) -> None:
        authorities = x509.load_pem_x509_certificates(ca.read_bytes())
        self._ca, self._fleets = ca, [its for its in authorities if _is_a_fleet(its.subject)]
        self._context = context(authorities)
        super().__init__(limit=0, ssl=self._context)
        self._retired: set[x509.Name] = set()
        self._retired_hosts: set[str] = set()
        self._cleared: dict[_Server, tuple[int, int]] = {}
        """Those that were not retired, with how many retired craft and hosts were known then."""
        self._in_use: dict[asyncio.Transport, _Server] = {}
        self._asked_at = self._wait_until = -inf
        self._asking: asyncio.Task[None] | None = None
        self._guarding: asyncio.Task[None] | None = None
        self.apis: set[str] = set()
        """The craft that may be asked."""

    async def connect(self, req: aiohttp.ClientRequest, *more: Any, **named: Any) -> Any:
        if req.is_ssl():
            await self._keep_up()
        connection = await super().connect(req, *more, **named)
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

    async def close(self, **options: Any) -> None:  # type: ignore[override]
        for task in filter(None, (self._guarding, self._asking)):
            task.cancel()
            await asyncio.wait([task])
        await super().close(**options)

    async def _guard(self) -> None:
        """Ends a stream of events, or any long call, once its craft is retired."""
        while self._in_use:
            await asyncio.sleep(_LOOK_EVERY_S)
            await self._keep_up()
            for transport, server in list(self._in_use.items()):
                try:
                    await self._refuse_if_retired(server)
                except (aiohttp.ClientError, OSError):
                    transport.abort()

    async def _refuse_if_retired(self, server: _Server) -> None:
        known = len(self._retired), len(self._retired_hosts)
        if self._cleared.get(server, (0, 0)) == known:
            return
        origin, shown = server[0], x509.load_der_x509_certificate(server[1])
        if _is_a_fleet(shown.issuer):
            if shown.subject in self._retired:
                raise Retired
        else:
            own, hosts = await self._certificate_of(origin), _hosts(shown) | {_plain(origin.host)}
            belongs = own and _hosts(own) & hosts
            if (own and own.subject in self._retired) or (
                self._retired_hosts & hosts and not belongs
            ):
                raise Retired
        self._cleared[server] = known

    async def _certificate_of(self, origin: URL) -> x509.Certificate | None:
        """The fleet's for the craft there, if it shows one."""
        async with self._session() as http, self._get_ca(http, str(origin)) as reply:
            shown = reply.headers.get(CRAFT_HEADER, "")
        with suppress(ValueError):
            if self._is_signed(own := x509.load_der_x509_certificate(b64decode(shown))):
                return own
        return None

    def _session(self) -> aiohttp.ClientSession:
        connector = aiohttp.TCPConnector(limit=0, ssl=self._context)
        return aiohttp.ClientSession(connector=connector, timeout=_TIMEOUT, auto_decompress=False)

    def _get_ca(self, http: aiohttp.ClientSession, api: str) -> Any:
        return http.get(f"{api}/ca.pem", allow_redirects=False)

    async def _keep_up(self) -> None:
        """After a pause, calls wait a moment for the news. Otherwise it comes in the background."""
        now, is_idle = time.monotonic(), not self._asking or self._asking.done()
        if is_idle and (age_s := now - self._asked_at) > _ASK_EVERY_S:
            self._asked_at, self._asking = now, asyncio.create_task(self._ask())
            self._wait_until = now + _FIRST_WAIT_S * (age_s > 2 * _ASK_EVERY_S)
        if self._asking and not self._asking.done() and now < self._wait_until:
            await asyncio.wait([self._asking], timeout=self._wait_until - now)

    async def _ask(self) -> None:
        """Until a few craft have answered, or all were tried. Each failure widens the search."""

        async def ask(api: str) -> bool:
            with suppress(aiohttp.ClientError, OSError):
                async with self._get_ca(http, api) as reply:
                    if (reply.content_length or inf) < _LONGEST_BYTES:
                        self._learn(await reply.read())
                    return bool(reply.ok)
            return False

        with suppress(OSError):
            self._learn(self._ca.read_bytes())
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

    def _is_signed(self, certificate: x509.Certificate) -> bool:
        for authority in self._fleets:
            with suppress(ValueError, TypeError, InvalidSignature):
                certificate.verify_directly_issued_by(authority)
                return True
        return False

    def _learn(self, pem: bytes) -> None:
        with suppress(ValueError, x509.ExtensionNotFound):
            for newer in filter(self._is_signed, x509.load_pem_x509_certificates(pem)):
                limits = newer.extensions.get_extension_for_class(x509.NameConstraints).value
                self._retired.update(name.value for name in _retired_in(limits))
                uris = newer.extensions.get_extension_for_class(x509.IssuerAlternativeName).value
                self._retired_hosts.update(_plain(u.value.removeprefix(RETIRED_HOST)) for u in uris)

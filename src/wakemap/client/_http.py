"""One HTTP exchange with a craft, and the pauses between retries."""

import asyncio
import random
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from os import PathLike
from pathlib import Path
from typing import Any

import aiohttp
import msgspec
import numpy as np
from yarl import URL

from wakemap.client._trust import Connector, Retired
from wakemap.errors import WakemapError

MSGPACK = "application/msgpack"
_EXCLUDED = 48  # X509_V_ERR_EXCLUDED_VIOLATION: `ca.pem` names this craft as retired.


class ClientError(WakemapError):
    """A call that failed. `status` and `reply` are the craft's, if it answered."""

    def __init__(self, message: str, status: int = 0, reply: dict[str, Any] | None = None):
        super().__init__(message)
        self.status = status
        self.reply = reply or {}


class Unavailable(ClientError):
    """No craft could answer in time. The same call may work later."""


@dataclass(frozen=True, slots=True)
class Attempt:
    """A request and what came of it. Times are `time.monotonic()`."""

    api: str
    method: str
    path: str
    started_s: float
    ended_s: float
    status: int
    """0 if there was no reply."""
    reply: dict[str, Any]
    """The decoded body. Without one, `error` says what happened."""
    connected: bool = True
    """False if the craft took no connection. A write was then certainly not sent."""
    denied: bool = False
    """The key or the certificate is wrong, so a retry cannot help."""
    tag: Any = None
    """What the caller gave with the batch."""

    @property
    def error(self) -> str:
        return f"{self.api}: {self.reply.get('error', f'HTTP status {self.status}')}"


def session(ca: str | PathLike[str] | None = None) -> aiohttp.ClientSession:
    """A connection pool for any number of clients. `ca` is the fleet's certificate, for https."""
    try:
        connector = Connector(Path(ca)) if ca else aiohttp.TCPConnector(limit=0)
    except (OSError, ValueError) as error:
        raise ClientError(f"{ca} is not a readable PEM certificate: {error}") from error
    return aiohttp.ClientSession(connector=connector)


def _plain(value: Any) -> Any:
    return np.asarray(value).tolist()


def encode(body: Mapping[str, Any]) -> bytes:
    """MessagePack of columns, which may be lists, arrays or series."""
    return msgspec.msgpack.encode(dict(body), enc_hook=_plain)


def pauses_s(longest_s: float = 0.5) -> Iterator[float]:
    """Growing pauses, jittered so that many clients do not return in step."""
    pause_s = 0.02
    while True:
        yield pause_s * random.uniform(0.5, 1)
        pause_s = min(2 * pause_s, longest_s)


class Endpoint:
    """One craft's API, with the key to it.

    With `reread_key`, a key that the craft turns down is no final answer: it may have been
    rotated, so it is read again for the next call.
    """

    def __init__(
        self,
        http: aiohttp.ClientSession,
        api: str,
        key: str,
        reread_key: Callable[[], str] | None = None,
    ) -> None:
        try:
            url = URL(api)
        except ValueError:
            url = URL()
        if url.scheme not in ("http", "https") or not url.host:
            raise ClientError(f"{api!r} is not an API address: write it as https://HOST:PORT")
        if not _is_key(key):
            raise ClientError("the key is empty, or is more than one line of plain text")
        self.http = http
        self.api = api.rstrip("/")
        self.headers = {"Authorization": f"Bearer {key}", "Accept": MSGPACK}
        self._reread_key = reread_key
        if isinstance(http.connector, Connector) and url.scheme == "https":
            http.connector.apis.add(self.api)

    async def call(
        self,
        method: str,
        path: str,
        timeout_s: float,
        body: bytes | None = None,
        token: str = "",
        tag: Any = None,
    ) -> Attempt:
        """Never raises for a fault of the network or of the craft: the attempt describes it.

        `timeout_s` is for the reply to begin, and for each pause in it: a slow link is no fault.
        """
        headers = self.headers | {"Content-Type": MSGPACK}
        if token:
            headers["Wakemap-Token"] = token
        started_s = time.monotonic()
        status, connected, denied = 0, True, False
        try:
            async with (
                asyncio.timeout(timeout_s) as silence,
                self.http.request(
                    method,
                    self.api + path,
                    data=body,
                    headers=headers,
                    allow_redirects=False,
                    middlewares=(_send_once,) if method == "PUT" else None,
                    timeout=aiohttp.ClientTimeout(),
                ) as response,
            ):
                parts = []
                async for part in response.content.iter_any():
                    silence.reschedule(asyncio.get_running_loop().time() + timeout_s)
                    parts.append(part)
                reply = _decode(b"".join(parts), response)
                status, denied = response.status, response.status in (401, 403)
        except aiohttp.ClientConnectorCertificateError as error:
            fault = error.certificate_error
            connected, denied = False, getattr(fault, "verify_code", 0) != _EXCLUDED
            cause: object = getattr(fault, "verify_message", fault)
            fix = (
                "use the host that it names" if "mismatch" in str(cause) else "give the fleet's CA"
            )
            why = f"its certificate is not trusted ({cause}); {fix}" if denied else str(Retired())
            reply = {"error": why}
        except Retired as error:
            reply, connected = {"error": str(error)}, False
        except aiohttp.ClientConnectorError as error:
            refused = isinstance(error.os_error, ConnectionRefusedError)
            cause = "nothing listens there; is the craft running?" if refused else error.os_error
            reply, connected = {"error": f"cannot connect: {cause}"}, False
        except TimeoutError:
            reply = {"error": f"no reply within {timeout_s:g} s"}
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            reply = {"error": f"no usable reply ({error})"}
        if status == 401 and self._reread_key:
            denied, reply = False, reply | {"state": "refused"}
            with suppress(OSError, WakemapError):  # The file may be half replaced.
                if _is_key(key := self._reread_key()):
                    self.headers["Authorization"] = f"Bearer {key}"
        ended_s = time.monotonic()
        return Attempt(
            self.api, method, path, started_s, ended_s, status, reply, connected, denied, tag
        )


def _is_key(key: str) -> bool:
    return bool(key) and key.isascii() and key.isprintable()


async def _send_once(
    request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """aiohttp silently repeats a PUT whose connection broke, which would hide the doubt."""
    try:
        return await send(request)
    except aiohttp.ClientConnectorError:
        raise
    except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError) as error:
        raise aiohttp.ClientConnectionError(str(error)) from error


def _decode(raw: bytes, response: aiohttp.ClientResponse) -> dict[str, Any]:
    if response.content_type.endswith("msgpack"):
        return msgspec.msgpack.decode(raw, type=dict)
    if response.ok and response.content_type in ("text/csv", "text/plain"):
        return {"text": raw.decode(errors="replace")}
    if response.ok or response.content_type.endswith("json"):
        return msgspec.json.decode(raw, type=dict)
    return {"error": f"HTTP status {response.status} {response.reason}"}

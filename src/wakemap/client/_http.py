"""One HTTP exchange with a craft, and the pauses between retries."""

import asyncio
import random
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Mapping
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from os import PathLike
from pathlib import Path
from typing import Any

import aiohttp
import msgspec
import numpy as np
from numpy.typing import NDArray
from yarl import URL

from wakemap.client._trust import Connector, Retired
from wakemap.client._upload import Upload
from wakemap.errors import WakemapError

MSGPACK = "application/msgpack"
TOKEN_HEADER = "Wakemap-Token"
_SIGNS_OF_LIFE = 36
_LONGEST_TOKEN = 2 << 20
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
    is_foreign: bool = False
    """The reply is an error that no craft gives: a proxy's, say."""

    @property
    def error(self) -> str:
        return f"{self.api}: {self.reply.get('error', f'HTTP status {self.status}')}"


def session(ca: str | PathLike[str] | None = None, *, protocol: str = "") -> aiohttp.ClientSession:
    """A connection pool for any number of clients. `ca` is the fleet's certificate, for https."""
    try:
        connector = Connector(Path(ca) if ca else None, protocol=protocol)
    except (OSError, ValueError) as error:
        raise ClientError(f"{ca} is not a readable PEM certificate: {error}") from error
    return aiohttp.ClientSession(connector=connector)


def in_seconds(times: NDArray[Any]) -> NDArray[np.float64]:
    """Of numpy's durations, or of its dates since 1970."""
    spans = times - np.datetime64(0, "s") if times.dtype.kind == "M" else times
    return spans / np.timedelta64(1, "s")


def _plain(value: Any) -> Any:
    if np.ma.is_masked(value):  # As nulls, which the craft refuses by name.
        return np.ma.array(_plain(value.data), mask=value.mask).tolist()
    array = np.asarray(value)
    return (in_seconds(array) if array.dtype.kind in "mM" else array).tolist()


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
        token: str | None = None,
        tag: Any = None,
        alive: str | None = None,
    ) -> Attempt:
        """Never raises for a fault of the network or of the craft: the attempt describes it.

        `timeout_s` is for each silence, in which no byte moves either way: a slow link is no fault.
        With a `token`, even an empty one, a bare file's reply has a `token` too.
        Until the reply begins, answers at the path `alive` also break a silence, but not for ever.
        """
        headers = self.headers | {"Content-Type": MSGPACK}
        if token is not None:
            headers[TOKEN_HEADER] = token
        started_s = time.monotonic()
        status, connected, denied, is_foreign = 0, True, False, False
        upload = Upload(body or b"")

        def on_progress() -> None:
            if not silence.expired():
                silence.reschedule(asyncio.get_running_loop().time() + timeout_s)

        async def ask_if_alive(where: str) -> None:
            for _ in range(_SIGNS_OF_LIFE):
                await asyncio.sleep(timeout_s / 3)
                if (await self.call("GET", where, timeout_s)).status == 200:
                    on_progress()

        try:
            async with (
                asyncio.timeout(timeout_s) as silence,
                upload.watched(timeout_s / 10, on_progress),
                _meanwhile(ask_if_alive(alive) if alive else None) as stop_asking,
                self.http.request(
                    method,
                    self.api + path,
                    data=None if body is None else upload,
                    headers=headers,
                    allow_redirects=False,
                    middlewares=(_send_once,) if method == "PUT" else None,
                    timeout=aiohttp.ClientTimeout(),
                    max_field_size=_LONGEST_TOKEN,
                ) as response,
            ):
                stop_asking()
                parts = []
                async for part in response.content.iter_any():
                    on_progress()
                    parts.append(part)
                reply = _decode(b"".join(parts), response)
                status, denied = response.status, response.status in (401, 403)
                if is_foreign := not (response.ok or "error" in reply):
                    reply = {"error": f"HTTP status {status} {response.reason}"}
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
        if (status == 401 or (denied and is_foreign)) and self._reread_key:
            denied, reply = False, reply | {"state": "refused"}
            with suppress(OSError, WakemapError):  # The file may be half replaced.
                if _is_key(key := self._reread_key()):
                    self.headers["Authorization"] = f"Bearer {key}"
        call = self.api, method, path, started_s, time.monotonic()
        return Attempt(*call, status, reply, connected, denied, tag, is_foreign)


@asynccontextmanager
async def _meanwhile(work: Coroutine[Any, Any, None] | None) -> AsyncIterator[Callable[[], Any]]:
    stop = asyncio.create_task(work).cancel if work else lambda: None
    try:
        yield stop
    finally:
        stop()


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
        covered = {"token": token} if (token := response.headers.get(TOKEN_HEADER)) else {}
        return {"text": raw.decode(errors="replace"), **covered}
    if response.ok or response.content_type.endswith("json"):
        return msgspec.json.decode(raw, type=dict)
    return {}

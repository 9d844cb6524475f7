"""What all HTTP calls share: keys, queries, the two encodings, and errors."""

import asyncio
import json
import logging
import re
import time
import zlib
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from contextvars import ContextVar
from typing import Any, TypeVar, get_args

import msgspec
from aiohttp import web

from wakemap.credentials import key_hash, operators_name, sensors_craft
from wakemap.model import Period
from wakemap.node.inputs import Positions, Query
from wakemap.node.reading.downloads import CutOffError
from wakemap.node.refusal import Refusal
from wakemap.roster import Roster

MAX_BODY_BYTES = 1 << 20
MAX_URL_BYTES = 64 << 10  # Enough to watch 2,000 streams by name. Libraries cache what they parse.
MAX_TOKEN_BYTES = 2 << 20  # A token of the most streams that a fleet can have takes 1.5 MB.
MAX_HEADER_BYTES = 32 << 10
"""Of all but the tokens. Some headers take a time to parse that grows faster than they do."""
MAX_HEADERS = 128
TOKEN_HEADER = "Wakemap-Token"
ANY_SITE = {"Access-Control-Allow-Origin": "*"}
"""Any site's page may call. It still needs a key, which no browser sends by itself."""
SENSOR, OPERATOR = "sensor", "operator"
ON_KEY: web.AppKey[Callable[[web.Request, str], None]] = web.AppKey("on_key")
"""It is told the kind of each valid key."""
AUTHORITY = web.AppKey("authority", bytes)
"""Its public key."""
INTERNAL = "an internal error; see the craft's log"
MALFORMED = (
    f"this is not HTTP, or its URL exceeds {MAX_URL_BYTES:,} bytes; send less, and use https://"
    " only where the craft does"
)
TOO_MANY_HEADERS = f"the headers exceed {MAX_HEADERS}, or one {MAX_TOKEN_BYTES:,} bytes; send less"
_GZIP_OR_ZLIB = 32 + zlib.MAX_WBITS
_MAX_MEMBERS = 256
_RULED_OUT = re.compile(r";\s*q=0\.?0{0,3}\s*(;|$)")
_MSGPACK = "application/msgpack"
_KEYED_BY: ContextVar[Callable[[], Roster] | None] = ContextVar("keyed_by", default=None)
"""Gives the roster, within a call that an API key has opened."""

Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]
_T = TypeVar("_T")
_Q = TypeVar("_Q", bound=Query)

log = logging.getLogger(__name__)


def accepts(request: web.BaseRequest, word: str, header: str = "Accept") -> bool:
    """Whether one of the header's choices has this word, and is not ruled out by `q=0`."""
    choices = request.headers.get(header, "").lower().split(",")
    return any(word in choice and not _RULED_OUT.search(choice) for choice in choices)


def wants_msgpack(request: web.BaseRequest) -> bool:
    return accepts(request, "msgpack")


def coding(request: web.BaseRequest) -> web.ContentCoding | None:
    known = web.ContentCoding.deflate, web.ContentCoding.gzip
    return next((its for its in known if accepts(request, its.value, "Accept-Encoding")), None)


def compress(request: web.BaseRequest, response: web.StreamResponse) -> None:
    if accepted := coding(request):
        response.enable_compression(accepted)


def encoder(request: web.BaseRequest) -> Callable[[object], bytes]:
    return (msgspec.msgpack if wants_msgpack(request) else msgspec.json).encode


def encode(request: web.BaseRequest, content: object) -> bytes:
    return encoder(request)(content)


def _headers(request: web.BaseRequest) -> dict[str, str]:
    return {
        "Content-Type": _MSGPACK if wants_msgpack(request) else "application/json",
        "Cache-Control": "no-store",
        "X-Content-Type-Options": "nosniff",
    }


def reply(request: web.BaseRequest, content: object, status: int = 200) -> web.Response:
    """`content` may be bytes that `encode` made."""
    headers = _headers(request)
    if status in (429, 503):
        headers["Retry-After"] = "1"
    elif status == 401:
        headers["WWW-Authenticate"] = "Bearer"
    body = content if isinstance(content, bytes) else encode(request, content)
    return web.Response(body=body, status=status, headers=headers)


def streamed(request: web.Request) -> web.StreamResponse:
    response = web.StreamResponse(headers=_headers(request))
    if not wants_msgpack(request):  # Doubles hardly pack.
        compress(request, response)
    return response


async def reply_in_parts(
    request: web.Request, content: object, name: str, length: int, parts: Iterable[list[Any]]
) -> web.StreamResponse:
    """`content`, with `parts` in place of its empty list `name`: only one is encoded at a time."""
    if wants_msgpack(request):
        empty, opening, comma, closing = b"\x90", b"\xdd" + length.to_bytes(4), b"", b""
    else:
        empty, opening, comma, closing = b":[]", b":[", b",", b"]"
    key = encode(request, name)
    head, between = encode(request, content).rpartition(key + empty)[0] + key + opening, b""
    response = streamed(request)
    for part in parts:
        await response.prepare(request)
        await response.write(head + between + comma.join(map(encoder(request), part)))
        head, between = b"", comma
        await asyncio.sleep(0)
    await response.prepare(request)
    await response.write_eof(head + closing + encode(request, content).rpartition(key + empty)[2])
    return response


async def body(request: web.Request) -> bytearray | bytes:
    """Unpacked here, after the key was checked and only up to the limit, and kept nowhere."""
    sent = bytearray()
    try:
        while len(sent) <= MAX_BODY_BYTES and (part := await request.content.readany()):
            sent += part
        check_key_again(request)
        packing = request.headers.get("Content-Encoding", "identity").lower()
        if packing == "identity" or len(sent) > MAX_BODY_BYTES:
            return sent
        return _unpacked(sent)
    except (web.RequestPayloadError, zlib.error):
        raise Refusal(400, "the body is damaged or cut short; send it plain, or as gzip") from None


def _unpacked(packed: bytes | bytearray) -> bytearray:
    """Every member of it, each as far as its checksum."""
    body = bytearray()
    for _ in range(_MAX_MEMBERS):
        member = zlib.decompressobj(_GZIP_OR_ZLIB)
        body += member.decompress(packed, MAX_BODY_BYTES + 1 - len(body))
        if len(body) > MAX_BODY_BYTES:
            return body
        if not member.eof:
            raise zlib.error
        if not (packed := member.unused_data.lstrip(b"\0")):
            return body
    raise Refusal(400, f"the body has over {_MAX_MEMBERS} gzip members; pack it as one")


async def read_body(request: web.Request, kind: type[_T]) -> _T:
    return decoded(request, await body(request), kind)


def decoded(request: web.Request, body: bytes | bytearray, kind: type[_T]) -> _T:
    if len(body) > MAX_BODY_BYTES:
        raise Refusal(413, f"the body exceeds {MAX_BODY_BYTES:,} bytes; send less")
    try:
        if "msgpack" in request.headers.get("Content-Type", "").partition(";")[0].lower():
            return msgspec.msgpack.decode(body, type=kind)
        return msgspec.convert(json.loads(body), kind)  # It reads NaN, so the row can be named.
    except msgspec.ValidationError as error:
        raise Refusal(422, f"the body has the wrong shape: {error}") from None
    except (ValueError, RecursionError, OverflowError) as error:
        raise Refusal(400, f"the body cannot be read as its Content-Type: {error}") from None


def query(request: web.Request, kind: type[_Q], others: Sequence[str] = ()) -> _Q:
    """The call also takes the `others`."""
    known = *kind.__struct_encode_fields__, *others
    given: dict[str, object] = {}
    for name, text in request.query.items():
        if name not in known:
            takes = ", ".join(known) or "none"
            raise Refusal(400, f"unknown query parameter `{name:.100}`; this call takes {takes}")
        try:
            given[name] = float(text) if name in Positions.__struct_fields__ else text
        except ValueError as error:
            raise Refusal(422, f"a coordinate is not a number: {error!s:.100}") from None
    if given.get("period", "all") not in get_args(Period):
        raise Refusal(400, "`period` is `present` or `all`")
    if "at" in given and "period" in given:
        raise Refusal(400, "give `at` or `period`, not both")
    try:
        return msgspec.convert(given, kind, strict=False)
    except msgspec.ValidationError as error:
        raise Refusal(400, f"a query parameter is wrong: {error}") from None


def bearer(request: web.Request) -> str:
    scheme, _, key = request.headers.get("Authorization", "").partition(" ")
    return key.strip() if scheme.lower() == "bearer" else ""


def key_kind(request: web.Request, roster: Roster) -> str | None:
    hashed = key_hash(bearer(request))
    if hashed in roster.sensor_key_hashes:
        return SENSOR
    is_operators = hashed in roster.operator_key_hashes or operator_of(request, roster)
    return OPERATOR if is_operators else None


def operator_of(request: web.Request, roster: Roster) -> str | None:
    """The one whose own key the call has."""
    return operators_name(request.app[AUTHORITY], roster, bearer(request))


def _valid_kind(request: web.Request, roster: Roster) -> str:
    if kind := key_kind(request, roster):
        return kind
    if (craft := sensors_craft(request.app[AUTHORITY], roster, bearer(request))) is None:
        raise Refusal(401, "no valid key; send `Authorization: Bearer KEY`")
    if roster.shuts_out(craft):
        why = f"this is the key of {roster.name(craft)}, which is retired; use a serving craft's"
        raise Refusal(401, why)
    return SENSOR


def keyed(roster: Callable[[], Roster], kinds: tuple[str, ...], handler: Handler) -> Handler:
    async def check(request: web.Request) -> web.StreamResponse:
        request.app[ON_KEY](request, kind := _valid_kind(request, roster()))
        if kind not in kinds:
            raise Refusal(403, f"this call needs the {kinds[0]} key, not the {kind} key")
        outside = _KEYED_BY.set(roster)
        try:
            return await handler(request)
        finally:
            _KEYED_BY.reset(outside)

    return check


def check_key_again(request: web.Request) -> None:
    """After any wait that the caller can prolong, since its key may have been revoked meanwhile."""
    if roster := _KEYED_BY.get():
        _valid_kind(request, roster())


def key_test(request: web.Request) -> Callable[[], bool]:
    """Whether the call's key still works, for an effect that may come after the reply."""
    roster = _KEYED_BY.get()

    def works() -> bool:
        with suppress(Refusal):
            return not roster or bool(_valid_kind(request, roster()))
        return False

    return works


def _check_headers(request: web.Request) -> None:
    if len(request.headers) > MAX_HEADERS:  # aiohttp 3.12.0 does not count them.
        raise Refusal(431, TOO_MANY_HEADERS)
    tokens = sum(map(len, request.headers.getall(TOKEN_HEADER, ())))
    if tokens > MAX_TOKEN_BYTES:
        raise Refusal(431, f"the tokens exceed {MAX_TOKEN_BYTES:,} bytes; send only the newest")
    if sum(len(name) + len(text) for name, text in request.headers.items()) - tokens > (
        MAX_HEADER_BYTES
    ):
        raise Refusal(431, f"the headers exceed {MAX_HEADER_BYTES:,} bytes; send less")


def errors_and_timing(observe: Callable[[str, int, float], None]) -> Any:
    @web.middleware
    async def middleware(request: web.Request, handler: Handler) -> web.StreamResponse:
        began = time.perf_counter()
        try:
            _check_headers(request)
            response = await handler(request)
        except Refusal as refusal:
            response = reply(request, refusal.fields, refusal.status)
        except web.HTTPException as error:
            why = f"{error.reason}: {request.method} {request.path:.200}; see /openapi.json"
            response = reply(request, {"error": why}, error.status)
            if "Allow" in error.headers:
                response.headers["Allow"] = error.headers["Allow"]
        except ConnectionError:
            response = web.Response(status=499)  # The caller left; nobody will see this.
        except CutOffError:
            raise  # The connection must break.
        except Exception:
            log.exception("%s %.200s failed", request.method, request.path)
            if request.writer.output_size:  # Too late for an error: the connection must break.
                raise
            response = reply(request, {"error": INTERNAL}, 500)
        route = request.match_info.route.resource
        observe(route.canonical if route else "", response.status, time.perf_counter() - began)
        return response

    return middleware

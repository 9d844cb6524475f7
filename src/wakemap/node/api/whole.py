"""Replies that are made in one piece. A large one is sent as its caller takes it, and counts until
then, so that slow callers cannot fill the craft with them."""

import asyncio
import zlib
from functools import lru_cache, wraps
from typing import cast

from aiohttp import web
from aiohttp.typedefs import Handler

from wakemap.node.api import http
from wakemap.node.reading.downloads import MOST_UNSENT_BYTES, Downloads, Portions

_PART_BYTES = 1 << 16
_BUFFERS_BYTES = 384 << 10
"""Of the compressor and the connection."""
_AT_ONCE_BYTES = 1 << 19
"""So much is compressed in one step, which takes about as long as a fold."""


def _packed(body: bytes, coding: web.ContentCoding) -> bytes:
    return zlib.compress(body, wbits=zlib.MAX_WBITS + 16 * (coding is web.ContentCoding.gzip))


def sent(handler: Handler, compressed: bool = True) -> Handler:
    downloads = Downloads(MOST_UNSENT_BYTES // 2)  # Each call has its own, and keeps no other out.
    shared = lru_cache(2)(_packed)  # Callers that share a snapshot get the same bytes.

    @wraps(handler)
    async def serve(request: web.Request) -> web.StreamResponse:
        whole = await handler(request)
        if not isinstance(whole, web.Response):
            return whole
        coding = http.coding(request) if compressed else None
        if coding and (whole.content_length or 0) <= _AT_ONCE_BYTES:
            whole.headers["Content-Encoding"] = coding.value
            whole.body, coding = shared(cast(bytes, whole.body), coding), None
        if (whole.content_length or 0) <= _PART_BYTES:
            return whole

        async def cut(parts: Portions[bytes]) -> None:
            body, whole.body = cast(bytes, whole.body), None
            parts += (body[at : at + _PART_BYTES] for at in range(0, len(body), _PART_BYTES))
            parts.append(b"")  # It stands for the buffers, and is never taken.

        response = web.StreamResponse(status=whole.status, headers=whole.headers)
        if coding:
            response.enable_compression(coding)
        response.content_length = whole.content_length
        async with downloads.solved(cut, lambda part: len(part) or _BUFFERS_BYTES, True) as made:
            await response.prepare(request)
            while len(made[1]) > 1 and request.method != "HEAD":
                await response.write(made[1].popleft())
                await asyncio.sleep(0)
            await response.write_eof()
        return response

    return serve

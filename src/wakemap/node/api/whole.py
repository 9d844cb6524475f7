"""Replies that are made in one piece. A large one is sent as its caller takes it, and counts until
then, so that slow callers cannot fill the craft with them."""

import asyncio
from functools import wraps
from typing import cast

from aiohttp import web
from aiohttp.typedefs import Handler

from wakemap.node.api import http
from wakemap.node.reading.downloads import MOST_UNSENT_BYTES, Downloads, Portions

_PART_BYTES = 1 << 16
_BUFFERS_BYTES = 384 << 10
"""Of the compressor and the connection."""


def sent(handler: Handler, compressed: bool = True) -> Handler:
    downloads = Downloads(MOST_UNSENT_BYTES // 2)  # Each call has its own, and keeps no other out.

    @wraps(handler)
    async def serve(request: web.Request) -> web.StreamResponse:
        whole = await handler(request)
        if not isinstance(whole, web.Response) or (whole.content_length or 0) <= _PART_BYTES:
            return packed(request, whole)

        async def cut(parts: Portions[bytes]) -> None:
            body, whole.body = cast(bytes, whole.body), None
            parts += (body[at : at + _PART_BYTES] for at in range(0, len(body), _PART_BYTES))
            parts.append(b"")  # It stands for the buffers, and is never taken.

        response = packed(request, web.StreamResponse(status=whole.status, headers=whole.headers))
        response.content_length = whole.content_length
        async with downloads.solved(cut, lambda part: len(part) or _BUFFERS_BYTES, True) as made:
            await response.prepare(request)
            while len(made[1]) > 1 and request.method != "HEAD":
                await response.write(made[1].popleft())
                await asyncio.sleep(0)
            await response.write_eof()
        return response

    def packed(request: web.Request, response: web.StreamResponse) -> web.StreamResponse:
        if compressed:
            http.compress(request, response)
        return response

    return serve

"""The files that were fed to this craft, so that a sender with another ledger can be told.

The marks are advice to senders. They are not replicated: a sender leaves one at every craft.
"""

import asyncio
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec import Meta, Struct

from wakemap.credentials import write_private
from wakemap.node.api.http import read_body, reply

_REMEMBERED = 2000


class Mark(Struct):
    """`digest` stands for the file's rows. `saved` is false until all of them are."""

    digest: int
    first_t: float
    last_t: float
    rows: Annotated[int, Meta(ge=1, lt=1 << 48)]
    sender: Annotated[str, Meta(max_length=300)]
    saved: bool = False


class Marks(Struct):
    files: list[Mark]


class Files:
    def __init__(self, folder: Path) -> None:
        self._path = folder / "files.msgpack"
        self._turn = asyncio.Lock()

    async def mark(self, request: web.Request) -> web.Response:
        """Note that a file is being fed, or has been. Gives the files noted within its hours."""
        mark = await read_body(request, Mark)
        async with self._turn:
            marks = await asyncio.to_thread(self._keep, mark)
        within = [m for m in marks if mark.first_t <= m.first_t and m.last_t <= mark.last_t]
        return reply(request, Marks(within))

    def _keep(self, mark: Mark) -> list[Mark]:
        """The first sender of a file stays its sender, until any has saved it."""
        marks = {}
        with suppress(OSError, msgspec.DecodeError):
            held = msgspec.msgpack.decode(self._path.read_bytes(), type=list[Mark])
            marks = {one.digest: one for one in held[-_REMEMBERED:]}
        if mark.saved or mark.digest not in marks:
            marks[mark.digest] = mark
            with suppress(OSError):  # The other craft have the mark too.
                write_private(self._path, msgspec.msgpack.encode(list(marks.values())))
        return list(marks.values())

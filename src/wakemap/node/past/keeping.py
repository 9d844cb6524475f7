"""Hands tallies to stations: a craft those of its core, and a station those of its archive."""

import asyncio
import logging
import shutil
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

from wakemap.history import tally
from wakemap.history.archive import PAGE_BYTES, Archive
from wakemap.history.tally import Label
from wakemap.node.past.holdings import Holdings
from wakemap.node.past.messages import TallyReply, TallyRequest

_LEAST_FREE_BYTES = 256 << 20
"""Twice what the ledger's journals may need."""
_T = TypeVar("_T")

log = logging.getLogger(__name__)


class Keeping:
    def __init__(
        self, holdings: Holdings, folder: Path, least_free_bytes: int = _LEAST_FREE_BYTES
    ) -> None:
        self.holdings, self.folder, self._least_free_bytes = holdings, folder, least_free_bytes
        self.archive = Archive(folder)
        self._thread = ThreadPoolExecutor(1, "history")
        self.is_short_of_room = False

    async def in_thread(self, work: Callable[..., _T], *given: Any) -> _T:
        """The archive's."""
        return await asyncio.get_running_loop().run_in_executor(self._thread, work, *given)

    async def check_room(self) -> None:
        with suppress(OSError):
            free = (await self.in_thread(shutil.disk_usage, self.folder)).free
            was_short, self.is_short_of_room = self.is_short_of_room, free < self._least_free_bytes
            if self.is_short_of_room and not was_short:
                why = "its disk has only %d MB left. It drops none of its past days, so make room"
                log.warning(why, free // 10**6)

    async def answer(self, request: TallyRequest, most_bytes: int = PAGE_BYTES) -> TallyReply:
        held = self.holdings
        if held.is_station:
            page = await self.in_thread(self.archive.page, request.after, most_bytes)
        else:
            page = held.page(request.after, most_bytes)
        labels, tallies = list[Label](), page.tallies
        if request.only_labels:
            labels, tallies = (
                held.labels(held.me) + [tally.decode(its).label for its in tallies],
                [],
            )
        elif request.with_drafts and not page.has_more:
            tallies = tallies + held.drafts()
        is_short = self.is_short_of_room
        return TallyReply(request.nonce, page.cursor, page.has_more, tallies, labels, is_short)

"""Moves a craft's sealed tallies from its ledger to its archive, and hands tallies to stations."""

import asyncio
import logging
import shutil
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

from wakemap.history import Recorder, tally
from wakemap.history.archive import PAGE_BYTES, Archive
from wakemap.node.past.messages import TallyReply, TallyRequest

_LEAST_FREE_BYTES = 256 << 20
"""Twice what the ledger's journals may need."""
_T = TypeVar("_T")

log = logging.getLogger(__name__)


class Keeping:
    def __init__(
        self, recorder: Recorder, folder: Path, least_free_bytes: int = _LEAST_FREE_BYTES
    ) -> None:
        self._recorder, self.folder, self._least_free_bytes = recorder, folder, least_free_bytes
        self.archive = Archive(folder)
        self._thread = ThreadPoolExecutor(1, "history")
        self._is_failing = False
        self.is_short_of_room = False

    async def in_thread(self, work: Callable[..., _T], *given: Any) -> _T:
        """The archive's."""
        return await asyncio.get_running_loop().run_in_executor(self._thread, work, *given)

    async def store(self) -> None:
        """If the archive takes none, they stay in the ledger."""
        if not (sealed := dict(self._recorder.sealed)):
            return
        try:
            await self.in_thread(self.archive.add, sealed.values())
        except OSError as error:
            if not self._is_failing:
                log.error("cannot store its past days (%s); keeping them in the ledger", error)
            self._is_failing = True
            return
        self._is_failing = False
        for key in sealed:
            self._recorder.release(key)

    async def check_room(self) -> None:
        with suppress(OSError):
            free = (await self.in_thread(shutil.disk_usage, self.folder)).free
            was_short, self.is_short_of_room = self.is_short_of_room, free < self._least_free_bytes
            if self.is_short_of_room and not was_short:
                why = "its disk has only %d MB left. It drops none of its past days, so make room"
                log.warning(why, free // 10**6)

    async def answer(self, request: TallyRequest, most_bytes: int = PAGE_BYTES) -> TallyReply:
        """A tally moves from the recorder to the archive, so they are read in that order."""
        recorder = self._recorder
        labels = recorder.labels() if request.only_labels else []
        tallies = [*recorder.sealed.values(), *(recorder.drafts() if request.with_drafts else ())]
        page = await self.in_thread(self.archive.page, request.after, most_bytes)
        tallies = page.tallies if page.has_more else page.tallies + tallies
        if request.only_labels:
            labels, tallies = labels + [tally.decode(its).label for its in tallies], []
        is_short = self.is_short_of_room or self._is_failing
        return TallyReply(request.nonce, page.cursor, page.has_more, tallies, labels, is_short)

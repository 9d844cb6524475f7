"""Sends a copy of all that this craft stores, while it goes on saving."""

import asyncio
import time
from collections.abc import Iterator
from pathlib import Path

from aiohttp import web

from wakemap.credentials import Bundle
from wakemap.history.archive import Archive
from wakemap.node.driver import Driver
from wakemap.node.past import event_log
from wakemap.node.past.station import Station
from wakemap.node.reading.admission import Admission
from wakemap.node.refusal import Refusal
from wakemap.node.storage import backups
from wakemap.node.storage.store import Store

MEDIA_TYPE = "application/octet-stream"
_DISK_WAIT_S = 10.0
_AT_ONCE = 2  # Each holds a checkpoint in memory.
_SHARE_BYTES = 1 << 18


def _share(parts: Iterator[bytes]) -> bytearray:
    share = bytearray()
    while len(share) < _SHARE_BYTES and (part := next(parts, b"")):
        share += part
    return share


class Backups:
    def __init__(
        self,
        bundle: Bundle,
        driver: Driver,
        store: Store,
        admission: Admission,
        folder: Path,
        station: Station,
    ) -> None:
        self._folder, self._station = folder, station
        self._bundle, self._driver, self._store, self._admission = bundle, driver, store, admission
        self._room = asyncio.Semaphore(_AT_ONCE)

    async def send(self, request: web.Request) -> web.StreamResponse:
        """A backup, with all that the craft counts now. Only its own bundle opens it."""
        if self._room.locked():
            why = "this craft is sending other backups; back up another, or retry later"
            raise Refusal(503, why, waiting_for=[])
        async with self._room:
            self._admission.require_ready()
            parts = await self._parts()
            response = web.StreamResponse(headers={"Content-Type": MEDIA_TYPE})
            await response.prepare(request)
            while share := await asyncio.to_thread(_share, parts):
                await response.write(share)
            await response.write_eof()
        return response

    async def _parts(self) -> Iterator[bytes]:
        """The ledger is no older than the checkpoint, so it has the pages of all its heads."""
        await self._station.check()
        durable, t = asyncio.Event(), time.time()
        with self._driver as core:
            pack = core.checkpoint()
            core.io.when_durable(durable.set)
        try:
            async with asyncio.timeout(_DISK_WAIT_S):
                await durable.wait()
        except TimeoutError:
            raise Refusal(
                503, "this craft's disk is slow or full; back up another", waiting_for=[]
            ) from None
        records, wholes = self._store.committed(), await asyncio.to_thread(pack)
        tallies = Archive(self._folder).contents()
        events = await asyncio.to_thread(event_log.contents, self._folder)
        return backups.packed(self._bundle, t, records, wholes, self._store.shelf, tallies, events)

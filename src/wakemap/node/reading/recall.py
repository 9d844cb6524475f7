"""Holds each answer back until the craft's disk has all that it shows, so that no read after a
restart goes back behind it. `replication.state.heard` has the rule."""

import asyncio
from typing import TypeVar

from wakemap.node.driver import Driver
from wakemap.node.reading.views import Answer, Brief, Views
from wakemap.node.refusal import Refusal

_PATIENCE_S = 4.0
"""A client waits five seconds, and should hear the cause."""
_WHY = (
    "this craft's disk is slow or full, so a restart could take its answer back; ask another craft"
)
_T = TypeVar("_T")


class Recall:
    def __init__(self, driver: Driver, views: Views) -> None:
        self._driver, self._views = driver, views
        self._progress = asyncio.Event()

    def on_kept(self) -> None:
        self._progress.set()
        self._progress.clear()
        self._views.wake_watchers()

    def keep(self) -> int:
        """Has all that the craft knows now put on its disk. `has` tells when it is."""
        self._driver.keep(changes := self._driver.craft.changes)
        return changes

    def has(self, changes: int) -> bool:
        return self._driver.kept >= changes

    async def wait(self, changes: int) -> None:
        try:
            async with asyncio.timeout(_PATIENCE_S * self._driver.clock.slowness):
                while not self._driver.keep(changes):
                    if self._driver.disk_fails:
                        raise TimeoutError
                    await self._progress.wait()
        except TimeoutError:
            raise Refusal(503, _WHY, waiting_for=[]) from None

    async def require_disk(self) -> None:
        """Refuses while writes fail, unless the disk lacks nothing."""
        if self._driver.disk_fails:
            await self.wait(self._driver.craft.changes)

    async def with_map(self, answer: Answer[_T], brief: Brief | None = None) -> _T:
        """As that of `Views`."""
        self._driver.keep(self._views.shared().changes)  # The disk works while the map is fused.
        changes, answered = await self._views.with_map(
            lambda snapshot, fused: (snapshot.changes, answer(snapshot, fused)), brief
        )
        await self.wait(changes)
        return answered

"""The tallies that this member's core holds, of its own craft and of others. All are saved."""

import asyncio
import logging
import sqlite3
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from operator import itemgetter
from pathlib import Path

from wakemap.history import Recorder, drafts, tally
from wakemap.history.archive import NAME, Archive
from wakemap.history.recorder import OPEN
from wakemap.history.tally import Label, Position
from wakemap.node.driver import Driver
from wakemap.replication import craft_of, owner
from wakemap.roster import FORMAT

_RETRY_S = 1.0
_Found = tuple[Position, Position, Callable[[], bytes | None]]

log = logging.getLogger(__name__)


class Holdings:
    def __init__(
        self,
        driver: Driver,
        recorder: Recorder,
        records: Mapping[str, bytes],
        restored: asyncio.Event,
    ) -> None:
        """`records` are the ledger's as this boot found them. The recorder is being `restored`."""
        self.me, self.is_station = driver.craft.me, driver.craft.is_station
        self._restored = restored
        self._driver, self._craft, self._recorder = driver, driver.craft, recorder
        self._bounds: dict[bytes, tuple[Position, Position]] = {}
        self._unmoved = {k: v for k, v in records.items() if k.startswith("tally/") and k != OPEN}

    def held(self, first: Position, last: Position) -> Iterator[bytes]:
        """Those of one craft that reach into that span, in the order of their last positions."""
        craft, found = owner(first[0]), list[_Found]()
        for name in self._craft.tallies():
            if craft_of(name) == craft and (bounds := self._bounds_of(name)):
                found.append((*bounds, partial(self._craft.tally, name)))
        for draft in (draft for its, draft in self._craft.drafts() if its == craft):
            for index, label in enumerate(_labels(draft)):
                found.append((label.first, label.last, partial(self._packed, draft, index)))
        reads = (
            its[2] for its in sorted(found, key=itemgetter(1)) if its[0] <= last and its[1] >= first
        )
        return filter(None, (read() for read in reads))

    def _bounds_of(self, name: bytes) -> tuple[Position, Position] | None:
        if name not in self._bounds and (data := self._craft.tally(name)):
            self._bounds[name] = (label := tally.decode(data).label).first, label.last
        return self._bounds.get(name)

    def _packed(self, draft: bytes, index: int) -> bytes:
        return self._recorder.tallies(draft)[index]

    def keep(self, tallies: Iterable[bytes]) -> None:
        """The core then gets them onto three craft's disks."""
        with self._driver as core:
            for data in tallies:
                core.tallies.keep(tally.decode(data).label.craft, data)

    def unsafe(self) -> int:
        """How many are not known to be on three yet."""
        with self._driver as core:
            return core.tallies.short()

    async def take_over(self, folder: Path) -> None:
        """What release 0.9.0 has left on a craft's disk alone. Its last batch may not be saved."""
        if not self.is_station and (folder / NAME).exists():
            await self._empty(folder)
        await self._restored.wait()
        recorder = self._recorder
        while recorder.has_no_draft and not self._craft.reflects(dict([recorder.reached])):
            await asyncio.sleep(_RETRY_S)
        for key in self._unmoved:
            self._driver.write(key, b"")
        self.keep([*self._unmoved.values(), *(recorder.seal() if recorder.has_no_draft else ())])
        self._unmoved = {}
        if self._craft.roster.format < FORMAT or self.unsafe():
            while self._craft.roster.format < FORMAT or self.unsafe():
                await asyncio.sleep(_RETRY_S)
            log.info("its past days are on three disks")

    async def _empty(self, folder: Path) -> None:
        while True:
            try:
                pages = Archive(folder).contents()
                while (some := await asyncio.to_thread(next, pages, None)) is not None:
                    self.keep(some)
                with self._driver as core:
                    core.io.when_durable((done := asyncio.Event()).set)
                await done.wait()
                return (folder / NAME).unlink()
            except (OSError, sqlite3.Error) as error:
                log.warning("cannot take its past days from %s (%s); trying on", NAME, error)
                await asyncio.sleep(60 * _RETRY_S)


def _labels(draft: bytes) -> Iterable[Label]:
    return drafts.read(draft).now.labels().values()

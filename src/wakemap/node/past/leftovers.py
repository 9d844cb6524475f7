"""Puts the tallies that only stations have on three craft's disks, once the fleet has format 9.

Before that, a tally lay on its own craft's disk alone, and went with it. The summary dates no
batch of that time, which tells those tallies from the later ones.
"""

import asyncio
import logging
from contextlib import suppress

from msgspec import msgpack

from wakemap.credentials import write_private
from wakemap.damage import Damaged, unchecked
from wakemap.history import tally
from wakemap.history.tally import Runs, Span, united, without
from wakemap.node.past.gathering import Gathering
from wakemap.node.past.keeping import Keeping
from wakemap.node.past.stock import Stock
from wakemap.node.storage.database import checked
from wakemap.replication import Face

FIRST_DATED_FORMAT = 9
_NAME, _EVERY_S = "history.deposited", 5.0

log = logging.getLogger(__name__)


class Leftovers:
    def __init__(self, craft: Face, keeping: Keeping, stock: Stock, gathering: Gathering) -> None:
        self._craft, self._keeping, self._stock, self._gathering = craft, keeping, stock, gathering

    async def run(self) -> None:
        keeping, done, new = self._keeping, set[int](), set[int]()
        with suppress(OSError, Damaged):
            kept = await keeping.in_thread((path := keeping.folder / _NAME).read_bytes)
            done = msgpack.decode(unchecked(kept), type=set[int])
        while True:
            await asyncio.sleep(_EVERY_S)
            if self._craft.ready and self._craft.roster.format >= FIRST_DATED_FORMAT:
                with suppress(OSError):  # The station logs what ails its disk.
                    for member in sorted(self._stock.accounts.keys() - done - new):
                        new.update([member] * await self._deposit(member))
                    if new and not keeping.holdings.unsafe():
                        await keeping.in_thread(write_private, path, checked(done | new))
                        done, new = done | new, set()

    async def _deposit(self, member: int) -> bool:
        """Whether it could tell which that craft lacks. Only a direct link has room to ask."""
        craft, keeping = self._craft, self._keeping
        is_retired = member in craft.roster.retired
        if not (is_retired or self._gathering.reaches(member)):
            return False
        counts, dates = craft.counts_since(member, 0), craft.dates(member, 0)
        if not (counts and dates):
            return False
        ends = (
            (stream, dates[stream][0][0] - 1 if dates[stream] else n)
            for stream, n in counts.items()
        )
        if not (last := max((end for end in ends if end[1]), default=None)):
            return True
        span = Span((member, 0), last)
        if (
            labels := [] if is_retired else await self._gathering.labels_of(member, [span])
        ) is None:
            return False
        held = united(run for label in labels for run in label.positions)
        if lacked := await keeping.in_thread(self._beyond, span, held):
            name = craft.roster.name(member)
            log.info("giving the fleet %d tallies of %s that only stations have", len(lacked), name)
            keeping.holdings.keep(lacked)
        return True

    def _beyond(self, span: Span, held: Runs) -> list[bytes]:
        near = self._keeping.archive.near(span)
        return [its for its in near if without(tally.decode(its).label.positions, held)]

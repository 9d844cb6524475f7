"""Takes a file to a fleet.

1. The ledger knows which rows it has sent, and sends only the rest.
2. A batch that a restore has taken is sent again under its old call.
3. Rows in the hours and the water of another ledger's file refuse the file. Where the fleet does
   not know of that yet, they count twice, as does the time watched, which keeps densities right.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass
from functools import partial
from itertools import count
from pathlib import Path
from typing import Any, TypeVar

import aiohttp
import numpy as np
import shapely

from wakemap.batch import Batch, Disc, Watch
from wakemap.client import ClientError, Target, Unavailable, body_of
from wakemap.errors import WakemapError
from wakemap.feeder import ledger as ledgers
from wakemap.feeder import watches
from wakemap.feeder.audit import audit
from wakemap.feeder.courier import Courier, Fleet, Tally
from wakemap.feeder.ledger import History, Ledger
from wakemap.feeder.parcel import Parcel
from wakemap.feeder.watches import Stated, Stretch
from wakemap.readers.files import Reading
from wakemap.readers.reports import Mask
from wakemap.readers.sectors import Rows, Sectors

_T = TypeVar("_T")
_AUDITS = 5
_SAMPLED, _ASKED_CRAFT = 1000, 8
_SAME_WATCH = 0.1
"""With this share of its hours and water stated by other files, a radar is another sensor."""


@dataclass(frozen=True, slots=True)
class FileDelivery:
    state_dir: Path
    source: str
    tally: Tally
    again: bool = False
    """Send the rows that were saved before too, so that they count twice."""
    patience_s: float = 900.0
    on_tick: Callable[[], Any] = lambda: None
    as_new: bool = False
    """Send every row that is not known to be saved, though another ledger may have sent it."""
    range_m: float | None = None

    async def find(self, http: aiohttp.ClientSession, target: Target) -> Fleet:
        return await self._patiently(partial(Fleet.find, http, target))

    async def run(self, http: aiohttp.ClientSession, fleet: Fleet, reading: Reading) -> None:
        """Returns when nothing is waiting, or nothing has settled for `patience_s`."""
        rows, tally = reading.with_own_targets().in_area(fleet.area), self.tally
        tally.outside = int(np.count_nonzero(fleet.area.distance_m(rows.x, rows.y)))
        with Ledger(self.state_dir, fleet.id, self.source) as ledger:
            with ledger.transaction():
                past = ledger.history(reading, self.again, self.as_new)
            await self._audit(http, fleet, ledger, reading, past)
            if past.fresh.any() and not (self.again or self.as_new):
                own = {"sources": ledger.sources(), "own_past": ledger.has_unsaid_past(reading)}
                await self._patiently(
                    partial(_refuse_if_covered, http, fleet, rows[past.fresh], own)
                )
            with ledger.transaction():
                past = ledger.history(reading, self.again, self.as_new)
                parcels = [
                    *_lost(reading, rows, past),
                    *self._new(fleet, ledger, reading, rows, past),
                ]
                ledger.begin(reading, self.again, parcels)
            tally.earlier, tally.outcomes["unknown"] = (
                int(past.saved.sum()),
                int(past.unknown.sum()),
            )
            parcels += past.parcels
            tally.total = tally.earlier + tally.outcomes["unknown"] + sum(map(len, parcels))
            if await self._send(http, fleet, ledger, parcels):
                await ledger.flush()
                is_whole = not (tally.outcomes["unknown"] or tally.outcomes["invalid"])
                ledger.finish(reading, self.again, is_whole)
            if parcels:
                working = sorted(fleet.reached, key=lambda craft: craft not in tally.craft)
                await fleet.target.renewed().order_settling(http, working)

    async def _audit(
        self,
        http: aiohttp.ClientSession,
        fleet: Fleet,
        ledger: Ledger,
        reading: Reading,
        past: History,
    ) -> None:
        for _ in range(_AUDITS):
            found = await audit(http, fleet, ledger, past.calls)
            if found.untold.isdisjoint(fleet.reached):  # Just after a restore, they soon decide.
                break
            await asyncio.sleep(1)
        notes, silent = reading.skipped.notes, min(found.untold, default="")
        if found.lost and silent:
            raise WakemapError(
                "this ledger has saved some of these rows, but the fleet does not know of that, as "
                f"after a restore from older copies. {silent} has yet to tell which are lost: run "
                "this again with every craft up, and give all that the earlier runs had"
            )
        if silent:
            notes["untold"] = (
                f"{silent} is away, and could not confirm its batches of an earlier run. If the "
                "fleet was restored since, run this again with every craft up."
            )
        if found.lost:
            ledger.note_lost(found.lost)
            notes["restored"] = (
                "The fleet has lost rows of this file that it had saved, as in a restore from "
                "older copies. They are sent again."
            )

    def _new(
        self, fleet: Fleet, ledger: Ledger, reading: Reading, rows: Batch, past: History
    ) -> Iterator[Parcel]:
        # Cut on all the rows, so that a second run gives each craft the same water.
        craft, sectors = list(fleet.target.craft), Sectors.balanced(rows, len(fleet.target.craft))
        t, lon, lat = reading.positions.T
        fixes, kinds = np.c_[t, *fleet.area.to_xy(lon, lat)], np.asarray(reading.reports.ais)
        for is_ais in np.unique(kinds).tolist():
            its = rows[among := np.flatnonzero(kinds == is_ais)]
            watched = watches.stretches(its, fixes, None if is_ais else self.range_m, fleet.area)
            source = self._source(ledger, past, watched, is_ais)
            before = ledgers.stated([*past.during, *past.calls], source)
            stated = Stated(before + _unsaid(its, past.unsaid[among], sectors))
            watch = Watch(0, 0, Disc(0, 0, 1), source, is_ais)
            made = watches.batches(its, past.fresh[among], watched, sectors, stated, watch)
            for sector, chosen, batch in made:
                yield _parcel(craft[sector], reading, among[chosen], body_of(batch))

    def _source(self, ledger: Ledger, past: History, watched: list[Stretch], is_ais: bool) -> str:
        """A ledger's AIS files are one sensor's, each with some of the vessels. A radar of the same
        hours and water as another sees the same vessels anew, and so does a file fed `again`."""
        own, sample = {call.id for call in past.calls}, watched[:: len(watched) // 50 + 1]
        others, seconds = [c for c in past.during if c.id not in own], [s[1] - s[0] for s in sample]
        for layer in count():
            source = f"file {ledger.id:x} {'ais' if is_ais else 'radar'} {layer}"
            stated = Stated(ledgers.stated(others, source))
            shares = [stated.share(its.water, (its.from_t + its.until_t) / 2) for its in sample]
            if (is_ais and not self.again) or np.average(shares, weights=seconds) < _SAME_WATCH:
                break
        return source

    async def _send(
        self, http: aiohttp.ClientSession, fleet: Fleet, ledger: Ledger, parcels: list[Parcel]
    ) -> bool:
        async with Courier(http, fleet, self.tally) as courier:
            courier.send(ledger, parcels)
            waiting, moved_s = courier.batches, time.monotonic()
            while waiting and time.monotonic() - moved_s < self.patience_s:
                await asyncio.sleep(0.05)
                courier.check()
                self.on_tick()
                if courier.batches != waiting:
                    waiting, moved_s = courier.batches, time.monotonic()
            self.tally.gave_up = bool(waiting)
        return not waiting

    async def _patiently(self, attempt: Callable[[], Awaitable[_T]]) -> _T:
        deadline_s = time.monotonic() + self.patience_s
        while True:
            try:
                result, self.tally.trouble = await attempt(), ""
            except Unavailable as error:
                if time.monotonic() >= deadline_s:
                    raise
                self.tally.trouble = str(error)
            self.on_tick()
            if not self.tally.trouble:
                return result
            await asyncio.sleep(0.25)


def _parcel(craft: str, reading: Reading, chosen: Rows, body: dict[str, Any]) -> Parcel:
    return Parcel(craft, body, reading.fingerprints[chosen], reading.keys[chosen])


def _lost(reading: Reading, rows: Batch, past: History) -> Iterator[Parcel]:
    """Rows of such a batch that this file lacks are fresh from now on."""
    for call, chosen in past.lost:
        body = body_of(rows[chosen]) | ({"watch": call.said} if call.watch else {})
        parcel = _parcel(call.craft, reading, chosen, body)
        parcel.id, parcel.api, parcel.feed, parcel.number = (
            call.id,
            call.api,
            call.feed,
            call.number,
        )
        yield parcel


def _unsaid(rows: Batch, unsaid: Mask, sectors: Sectors) -> list[Stretch]:
    """The craft took batches without a watch to have watched their sector meanwhile."""
    shares = sectors.share(rows.x, rows.y, np.flatnonzero(unsaid))
    return [
        Stretch(rows.t[unsaid][0], rows.t[share[-1]], shapely.box(*box))
        for share, box in zip(shares, sectors.boxes(), strict=True)
        if len(share)
    ]


async def _refuse_if_covered(
    http: aiohttp.ClientSession, fleet: Fleet, rows: Batch, own: dict[str, Any]
) -> None:
    """It asks about rows that are evenly spread in number and in time, and those at both ends."""
    evenly = np.linspace(0, len(rows) - 1, _SAMPLED).astype(int)
    in_time = rows.t.searchsorted(np.linspace(rows.t[0], rows.t[-1], _SAMPLED))
    ends = np.geomspace(1, len(rows), _SAMPLED // 4).astype(int)
    rows = rows[
        np.unique(np.r_[evenly, in_time, ends - 1, len(rows) - ends].clip(0, len(rows) - 1))
    ]
    target = fleet.target.renewed()
    asked = fleet.reached[:: len(fleet.reached) // _ASKED_CRAFT + 1]
    body = {"t": rows.t, "x": rows.x, "y": rows.y} | own
    for craft in asked, target.craft:
        polled = list(
            (await target.only(craft).poll(http, "/v1/covered", 15, "POST", body)).values()
        )
        if answers := [attempt.reply["rows"] for attempt in polled if attempt.status == 200]:
            break
    else:
        failure = ClientError if all(a.status in (403, 404) for a in polled) else Unavailable
        raise failure(f"cannot learn whether this file was fed before. {polled[0].error}")
    if covered := sorted({row for answer in answers for row in answer}):
        first, last = np.rint(rows.t[[covered[0], covered[-1]]]).astype("datetime64[s]")
        raise WakemapError(
            f"another account or machine has fed a file of the same water, from {first} to {last} "
            "UTC, so these rows may count twice: feed this file there, or give --as-new if they "
            "are other rows"
        )

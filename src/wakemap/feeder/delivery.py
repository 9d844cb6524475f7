"""Takes a file to a fleet.

1. The ledger knows which rows it has sent, and sends only the rest.
2. A batch of the file that the fleet does not show is sent again, under its old call.
3. Rows in the hours and the water of another ledger's file refuse the file. Where the fleet does
   not know of that yet, they count twice, as does the time watched, which keeps densities right.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import closing
from dataclasses import dataclass
from functools import partial
from itertools import count
from pathlib import Path
from typing import Any, TypeVar

import aiohttp
import numpy as np

from wakemap.batch import Batch, Disc, Watch
from wakemap.client import ClientError, Target, Unavailable, body_of, repeat
from wakemap.errors import WakemapError
from wakemap.feeder import watches
from wakemap.feeder.courier import Courier, Tally
from wakemap.feeder.fleet import TIMEOUT_S, Fleet
from wakemap.feeder.ledger import Call, History, Ledger, stated_by
from wakemap.feeder.outbox import explained
from wakemap.feeder.parcel import Parcel
from wakemap.readers.files import Reading
from wakemap.readers.sectors import Sectors

_T = TypeVar("_T")
_SAMPLED, _ASKED_CRAFT = 1000, 8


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

    async def run(self, fleet: Fleet, reading: Reading) -> None:
        """Returns when nothing is waiting, or nothing has settled for `patience_s`."""
        rows, tally = reading.with_own_targets().in_area(fleet.area), self.tally
        tally.outside = int(np.count_nonzero(fleet.area.distance_m(rows.x, rows.y)))
        open_ledger = partial(asyncio.to_thread, Ledger, self.state_dir, fleet.id)
        with closing(await self._patiently(open_ledger)) as ledger:
            with explained(ledger.path):
                past = ledger.history(reading, Path(self.source).name, self.again, self.as_new)
            if past.fresh.any() and not (self.again or self.as_new):
                own = {"sources": ledger.sources(), "own_past": ledger.has_unsaid_past(reading)}
                await self._patiently(partial(_refuse_if_covered, fleet, rows[past.fresh], own))
            parcels = await self._in_doubt(fleet, ledger, rows, past)
            parcels += self._new(fleet, ledger, reading, rows, past)
            tally.total = tally.earlier + tally.outcomes["unknown"] + sum(map(len, parcels))
            ledger.begin(reading, self.again)
            if await self._send(fleet, ledger, parcels):
                await ledger.flush()
                is_whole = not (tally.outcomes["unknown"] or tally.outcomes["invalid"])
                ledger.finish(reading, self.again, is_whole)
        if parcels:
            working = sorted(fleet.reached, key=lambda craft: craft not in tally.craft)
            await fleet.target.renewed().order_settling(fleet.http, working)

    async def _in_doubt(
        self, fleet: Fleet, ledger: Ledger, rows: Batch, past: History
    ) -> list[Parcel]:
        """The batches of earlier runs that are to be repeated. It tallies the rest."""
        lost = await _lost(fleet, ledger, past.calls)
        doubted = [c for c in past.calls if c.state in ("planned", "sent") or c.id in lost]
        settled = ~past.fresh & ~past.rows_in(doubted)
        unknown = settled & past.rows_in(call for call in past.calls if call.state == "unknown")
        self.tally.outcomes["unknown"] = int(unknown.sum())
        self.tally.earlier = int((settled & ~unknown).sum())
        return [ledger.to_repeat(call, rows, past.calls[call], self.as_new) for call in doubted]

    def _new(
        self, fleet: Fleet, ledger: Ledger, reading: Reading, rows: Batch, past: History
    ) -> Iterator[Parcel]:
        # Cut on all the rows, so that a second run gives each craft the same water.
        craft, sectors = list(fleet.target.craft), Sectors.balanced(rows, len(fleet.target.craft))
        t, lon, lat = reading.positions.T
        fixes, kinds = np.c_[t, *fleet.area.to_xy(lon, lat)], np.asarray(reading.reports.ais)
        for is_ais in np.unique(kinds).tolist():
            its = rows[among := np.flatnonzero(kinds == is_ais)]
            source = self._source(kind := f"{ledger.name} {'ais' if is_ais else 'radar'}", past)
            near, range_m = ledger.near(source, its.t[0]), None if is_ais else self.range_m
            before = ledger.rows_before(source, its.t[0])
            fresh_t = its.t[past.fresh[among]].min(initial=np.inf)
            watched = watches.stretches(its, fixes, range_m, fleet.area, near, before, fresh_t)
            own = [call for call in past.calls if call.source.startswith(kind) or not call.watch]
            stated = stated_by(own + [call for call in past.during if call.source == source])
            watch = Watch(0, 0, Disc(0, 0, 1), source, is_ais)
            its = Batch.joined([part.columns() for part in (its, *ledger.other_rows(source, past))])
            fresh = np.pad(past.fresh[among], (0, len(its) - len(among)))
            made = watches.batches(its, fresh, watched, sectors, stated, watch)
            for sector, chosen, batch in made:
                names = reading.fingerprints[among[chosen]], reading.keys[among[chosen]]
                prints, keys = (each.astype("<u8").tobytes() for each in names)
                yield Parcel(craft[sector], body_of(batch), prints, keys, ledger.version)

    def _source(self, kind: str, past: History) -> str:
        """A ledger's AIS files are one sensor's, each with some of the vessels. A radar of the same
        hours as another sees the same vessels anew, and so does a file fed `again`."""
        is_apart = self.again or kind.endswith("radar")
        taken = {call.source for call in past.during if is_apart and call not in past.calls}
        return next(name for layer in count() if (name := f"{kind} {layer}") not in taken)

    async def _send(self, fleet: Fleet, ledger: Ledger, parcels: list[Parcel]) -> bool:
        async with Courier(fleet, self.tally) as courier:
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
                return result
            except Unavailable as error:
                if time.monotonic() >= deadline_s:
                    raise
                self.tally.trouble = str(error)
            self.on_tick()
            await asyncio.sleep(0.25)


async def _lost(fleet: Fleet, ledger: Ledger, calls: Iterable[Call]) -> set[int]:
    """The ids of the saved batches that the fleet does not show, as after a restore."""

    async def of_craft(craft: str, calls: list[Call]) -> list[int]:
        tokens = await _tokens(fleet, ledger, craft, calls)
        counted = await fleet.counted(craft, list({*filter(None, tokens.values())})) | {""}
        return [call.id for call in calls if tokens.get(call.id) not in counted]

    saved = defaultdict[str, list[Call]](list)
    for call in calls:
        if call.state == "saved" and call.feed:
            saved[call.craft if call.craft in fleet.reached else fleet.reached[0]].append(call)
    return set().union(*await asyncio.gather(*map(of_craft, saved, saved.values())))


async def _tokens(fleet: Fleet, ledger: Ledger, craft: str, calls: list[Call]) -> dict[int, str]:
    """Earlier releases kept none. A call without rows only asks, and its token serves for all that
    its feed saved before. One that is too old to tell is older than any copy, and needs none."""
    tokens, of_feed = {c.id: c.token for c in calls if c.token is not None}, dict[object, str]()
    for call in sorted((c for c in calls if c.token is None), key=lambda call: -call.number):
        if call.feed not in of_feed:
            said = await repeat(fleet.endpoint(craft), {}, call.feed or "", call.number, TIMEOUT_S)
            if said.state not in ("saved", "unknown"):
                continue
            of_feed[call.feed] = said.token
        tokens[call.id] = of_feed[call.feed]
        ledger.note_token(call, tokens[call.id])
    return tokens


async def _refuse_if_covered(fleet: Fleet, rows: Batch, own: dict[str, Any]) -> None:
    """It asks about rows that are evenly spread in number and in time, and those at both ends."""
    evenly = np.linspace(0, len(rows) - 1, _SAMPLED).astype(int)
    in_time = rows.t.searchsorted(np.linspace(rows.t[0], rows.t[-1], _SAMPLED))
    ends = np.geomspace(1, len(rows), _SAMPLED // 4).astype(int)
    sample = np.r_[evenly, in_time, ends - 1, len(rows) - ends]
    rows = rows[np.unique(sample.clip(0, len(rows) - 1))]
    asked = fleet.reached[:: len(fleet.reached) // _ASKED_CRAFT + 1]
    body = {"t": rows.t, "x": rows.x, "y": rows.y} | own
    for craft in asked, fleet.target.craft:
        polled = list((await fleet.poll(craft, "/v1/covered", body)).values())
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

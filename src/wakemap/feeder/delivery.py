"""Takes a file to a fleet.

1. The ledger knows which rows it has sent, and sends only the rest.
2. A batch that the fleet does not show is sent again, under its old call, if it holds rows of the
   file or has stated their hours.
3. Rows in the hours and the water of another ledger's file refuse the file (see `coverage`).
   Such files take turns (see `turn`).
4. A batch that was discarded stays off the map, and its watch stands for no fresh row.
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
from wakemap.client import Target, Unavailable, body_of, repeat
from wakemap.errors import WakemapError
from wakemap.feeder import coverage, watches
from wakemap.feeder.courier import Courier, Gate, Tally
from wakemap.feeder.fleet import TIMEOUT_S, Fleet
from wakemap.feeder.ledger import Call, History, Ledger, stated_by
from wakemap.feeder.outbox import explained
from wakemap.feeder.parcel import Parcel
from wakemap.feeder.turn import Turn
from wakemap.readers.files import Reading
from wakemap.readers.sectors import Sectors

_T = TypeVar("_T")
_UNHEARD = (
    "{} of the fleet's craft are out of reach. If another account or machine has fed these rows "
    "there, they will count twice."
)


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
    is_whole: bool = True
    """Otherwise it is what a pipe has given so far, and the same run will bring more."""

    async def find(self, http: aiohttp.ClientSession, target: Target) -> Fleet:
        return await self._patiently(partial(Fleet.find, http, target))

    async def run(self, fleet: Fleet, reading: Reading) -> None:
        """Returns when nothing is waiting, or nothing has settled for `patience_s`."""
        rows, tally = reading.with_own_targets().in_area(fleet.area), self.tally
        tally.outside = int(np.count_nonzero(fleet.area.distance_m(rows.x, rows.y)))
        open_ledger = partial(asyncio.to_thread, Ledger, self.state_dir, fleet.id)
        with closing(await self._patiently(open_ledger)) as ledger:
            async with Turn(fleet, ledger, rows, tally) as turn:
                await self._deliver(fleet, ledger, reading, rows, turn)
        if self.is_whole and (tally.craft or tally.gave_up):
            working = sorted(fleet.reached, key=lambda craft: craft not in tally.craft)
            await fleet.target.renewed().order_settling(fleet.http, working)

    async def _deliver(
        self, fleet: Fleet, ledger: Ledger, reading: Reading, rows: Batch, turn: Turn
    ) -> None:
        async def take_turn() -> None:
            has_turn = await turn.take()
            if not (self.again or self.as_new):
                is_ais = np.asarray(reading.reports.ais)
                if unheard := await coverage.refuse_if_covered(
                    fleet, ledger, rows, is_ais, past, doubted
                ):
                    reading.skipped.notes["unheard"] = _UNHEARD.format(unheard)
                if not has_turn and (doubted or past.fresh.any()):
                    raise Unavailable("another account or machine feeds a file of the same hours")

        async def hold_turn(*_: object) -> None:
            async with holding:
                if turn.has_lapsed and not (self.again or self.as_new or refusals):
                    await ledger.in_thread(ledger.bring_up_to_date, past, reading)
                    try:
                        await self._patiently(take_turn)
                    except WakemapError as error:
                        refusals.append(error)
                if refusals:
                    raise refusals[0]

        holding, refusals = asyncio.Lock(), list[WakemapError]()
        tally = self.tally
        with explained(ledger.path):
            past = ledger.history(reading, rows, Path(self.source).name, self.again, self.as_new)
        unsent = {c for c in past.during if c.state == "planned" and c not in past.calls}
        past = past.without(unsent)
        relied_on = [c for c in past.relied_on(rows.t) if c.watch or c in past.calls]
        doubted = await self._in_doubt(fleet, ledger, past, relied_on)
        await self._patiently(take_turn)
        asked = list({*doubted, *relied_on})
        gone = await self._patiently(partial(coverage.discarded, fleet, ledger, asked))
        parcels, mapped = [], past.without(gone)
        for call in doubted:
            its = past.calls.get(call, np.zeros(0, int))
            parcel = ledger.to_repeat(call, rows, its, self.as_new)
            parcels.append(parcel.only_counted() if call in gone else parcel)
        parcels += self._new(fleet, ledger, reading, rows, mapped)
        tally.total = tally.earlier + tally.outcomes["unknown"] + sum(map(len, parcels))
        ledger.begin(reading, self.again)
        if await self._send(fleet, ledger, parcels, hold_turn):
            await ledger.flush()
            all_saved = not (tally.outcomes["unknown"] or tally.outcomes["invalid"])
            ledger.finish(reading, self.again and self.is_whole, all_saved)

    async def _in_doubt(
        self, fleet: Fleet, ledger: Ledger, past: History, relied_on: list[Call]
    ) -> list[Call]:
        """The batches of earlier runs that are to be repeated. It tallies the rest."""
        lost = await _lost(fleet, ledger, calls := list(dict.fromkeys([*past.calls, *relied_on])))
        doubted = [call for call in calls if call.state in ("planned", "sent") or call.id in lost]
        settled = ~past.fresh & ~past.rows_in(call for call in doubted if call in past.calls)
        unknown = settled & past.rows_in(call for call in past.calls if call.state == "unknown")
        self.tally.outcomes["unknown"] = int(unknown.sum())
        self.tally.earlier += int((settled & ~unknown).sum())
        return doubted

    def _new(
        self,
        fleet: Fleet,
        ledger: Ledger,
        reading: Reading,
        rows: Batch,
        past: History,
    ) -> Iterator[Parcel]:
        # Cut on all the rows, so that a second run gives each craft the same water.
        craft, sectors = list(fleet.target.craft), Sectors.balanced(rows, len(fleet.target.craft))
        t, lon, lat = reading.positions.T
        fixes, kinds = np.c_[t, *fleet.area.to_xy(lon, lat)], np.asarray(reading.reports.ais)
        for is_ais in np.unique(kinds).tolist():
            among = np.flatnonzero(kinds == is_ais)
            its = rows if len(among) == len(rows) else rows[among]
            source = self._source(kind := f"{ledger.name} {'ais' if is_ais else 'radar'}", past)
            near, range_m = ledger.near(source, its.t[0]), None if is_ais else self.range_m
            before = ledger.rows_before(source, its.t[0])
            fresh_t = its.t[past.fresh[among]].min(initial=np.inf)
            watched = watches.stretches(
                its, fixes, range_m, fleet.area, near, before, fresh_t, not is_ais
            )
            own = [call for call in past.calls if call.source.startswith(kind) or not call.watch]
            own += [call for call in past.during if call.source == source]
            stated = stated_by(own)
            watch = Watch(0, 0, Disc(0, 0, 1), source, is_ais)
            if saved := [*ledger.other_rows(source, past)]:
                its = Batch.joined([part.columns() for part in (its, *saved)])
            fresh = np.pad(past.fresh[among], (0, len(its) - len(among)))
            made = watches.batches(its, fresh, watched, sectors, stated, watch)
            for sector, chosen, batch in made:
                names = reading.fingerprints[among[chosen]], reading.keys[among[chosen]]
                prints, keys = (each.astype("<u8").tobytes() for each in names)
                yield Parcel(craft[sector], body_of(batch), prints, keys, ledger.version)

    def _source(self, kind: str, past: History) -> str:
        """A ledger's AIS files are one sensor's, each with some of the vessels. A radar of the same
        hours as another sees the same vessels anew."""
        is_apart = kind.endswith("radar")
        taken = {call.source for call in past.during if is_apart and call not in past.calls}
        return next(name for layer in count() if (name := f"{kind} {layer}") not in taken)

    async def _send(self, fleet: Fleet, ledger: Ledger, parcels: list[Parcel], gate: Gate) -> bool:
        async with Courier(fleet, self.tally, gate=gate) as courier:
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

"""Takes a file to a fleet. No row goes out before most craft have a claim to it on disk."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import filterfalse
from pathlib import Path
from typing import Any, TypeVar

import aiohttp
import msgspec
import numpy as np
from msgspec.structs import replace

from wakemap.client import ClientError, Target, Unavailable
from wakemap.errors import WakemapError
from wakemap.feeder import file_marks
from wakemap.feeder.audit import Audit, audit
from wakemap.feeder.courier import Courier, Fleet, Tally
from wakemap.feeder.ledger import History, Ledger
from wakemap.feeder.outbox import Parcel
from wakemap.node.api.files import ASKING_S, Marks
from wakemap.node.fed.marks import Mark, joined
from wakemap.readers.files import Reading
from wakemap.readers.sectors import Sectors

_T = TypeVar("_T")
_AUDITS = 5
_LAST_WORD_S = 30.0
"""How long it tries to tell the fleet that a claim has ended."""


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

    async def find(self, http: aiohttp.ClientSession, target: Target) -> Fleet:
        return await self._patiently(partial(Fleet.find, http, target), self.patience_s)

    async def run(self, http: aiohttp.ClientSession, fleet: Fleet, reading: Reading) -> None:
        """Returns when nothing is waiting, or nothing has settled for `patience_s`."""
        with Ledger(self.state_dir, fleet.id, self.source) as ledger:
            post, mark = _Post(http, fleet), file_marks.new_mark(reading, ledger.sender, ledger.id)
            mark = replace(mark, anyway=self.again or self.as_new)
            marks = await post.look(mark)
            try:
                found = await self._audit(http, fleet, ledger, reading, marks)
                with ledger.transaction():  # Most refusals come here, and leave no claim behind.
                    past = self._history(ledger, reading, marks)
                doubted = found.lost or self._are_forgotten(past.runs, marks)
                if self.again or past.fresh.any() or doubted or self._unknown(past.runs, marks):
                    ledger.claim(mark, self.again)
                    marks = await self._patiently(partial(post.leave, mark), self.patience_s)
                else:
                    ledger.claim(mark, again=False)
                earlier = [other for other in marks if not ledger.is_idle(other) or other.rank > 1]
                self._take_back(ledger, reading, found, past.runs, earlier)
                if post.agreed:  # Craft of earlier releases may know nothing of any run.
                    ledger.drop_notes(self._unknown(past.runs, marks))
                parcels = self._plan(ledger, fleet, reading, marks)
            except Unavailable:
                await post.tell(replace(mark, withdrawn=True))
                raise
            except WakemapError:
                for idle in filter(ledger.is_idle, marks):
                    if not idle.rank:
                        await self._end(post, replace(idle, withdrawn=True))
                raise
            await self._send(http, fleet, ledger, parcels)
            if not self.tally.waiting:
                unsure = self.tally.outcomes["unknown"] + self.tally.outcomes["invalid"]
                others = [other for other in marks if other.claim != mark.claim]
                replaces = file_marks.earlier_versions(reading, others)
                mark = replace(mark, saved=not unsure, unsure=unsure, replaces=replaces)
                if parcels or others != marks or _outcome(mark) not in map(_outcome, marks):
                    await self._end(post, mark)
                if _outcome(mark) in map(_outcome, post.agreed):
                    ledger.note_end(mark)
            if parcels:
                working = sorted(fleet.reached, key=lambda craft: craft not in self.tally.craft)
                await fleet.target.renewed().order_settling(http, working)
            if self.again and not self.tally.waiting:
                ledger.finish_again(reading)

    async def _audit(
        self,
        http: aiohttp.ClientSession,
        fleet: Fleet,
        ledger: Ledger,
        reading: Reading,
        marks: list[Mark],
    ) -> Audit:
        with ledger.transaction():
            past = ledger.history(reading, self.again, as_new=True)
        sound = list(filterfalse(ledger.has_disproved, marks))
        doubted = {
            run.claim
            for run in past.runs
            if not file_marks.has_ended(run, marks if run.rank else sound)
        }
        for _ in range(_AUDITS):
            found = await audit(http, fleet, past.calls, doubted)
            if found.pending.isdisjoint(fleet.reached):  # Just after a restore, they soon decide.
                break
            await asyncio.sleep(1)
        return found

    def _take_back(
        self, ledger: Ledger, reading: Reading, found: Audit, runs: list[Mark], marks: list[Mark]
    ) -> None:
        """At any sign of a restore, a call is saved only if a craft says so."""
        cut_short = found.unheard_of and any(not run.rank for run in runs)
        restored = found.lost or cut_short or self._are_forgotten(runs, marks)
        if restored and (found.pending or found.unknown):
            raise WakemapError(found.refusal())
        if found.lost:
            ledger.forget(found.lost)
            reading.skipped.notes["restored"] = (
                "The fleet has lost rows of this file that it had saved, as in a restore from "
                "older copies. They are sent again."
            )

    def _history(self, ledger: Ledger, reading: Reading, marks: Iterable[Mark]) -> History:
        past = ledger.history(reading, self.again, self.as_new)
        if not self.again:
            marks = filterfalse(ledger.has_disproved, marks)
            past.saved |= file_marks.saved_elsewhere(
                reading, marks, past.fresh, lambda mark: self.as_new or ledger.made(mark)
            )
        return past

    def _are_forgotten(self, runs: list[Mark], marks: list[Mark]) -> bool:
        return not (self.again or self.as_new) and file_marks.are_forgotten(runs, marks)

    def _unknown(self, runs: list[Mark], marks: list[Mark]) -> list[Mark]:
        """Those that the craft know nothing of. What they took on trust may be lost with them."""
        claims = {mark.claim for mark in marks}
        unknown = (
            run for run in runs if run.claim not in claims and not (self.again or self.as_new)
        )
        return [run for run in unknown if not file_marks.has_ended(run, marks)]

    def _plan(
        self, ledger: Ledger, fleet: Fleet, reading: Reading, marks: list[Mark]
    ) -> list[Parcel]:
        rows, tally = reading.with_own_targets().in_area(fleet.area), self.tally
        tally.outside = int(np.count_nonzero(fleet.area.distance_m(rows.x, rows.y)))
        # Cut on all the rows, so that a second run gives each craft the same water.
        sectors = Sectors.balanced(rows, len(fleet.target.craft))
        with ledger.transaction():
            past = self._history(ledger, reading, marks)
            if self._are_forgotten([run for run in past.runs if run.rank], marks):
                raise WakemapError(Audit().refusal())
            ledger.note_saved(reading, past.saved & ~past.keyed)
            shares = sectors.share(rows.x, rows.y, np.flatnonzero(past.fresh))
            ledger.plan(
                parcels := fleet.parcels(rows, shares, (reading.fingerprints, reading.keys))
            )
        tally.earlier = int(past.saved.sum())
        tally.outcomes["unknown"] = int(past.unknown.sum())
        parcels = past.parcels + parcels
        tally.total = tally.earlier + tally.outcomes["unknown"] + sum(map(len, parcels))
        return parcels

    async def _send(
        self, http: aiohttp.ClientSession, fleet: Fleet, ledger: Ledger, parcels: list[Parcel]
    ) -> None:
        async with Courier(http, fleet, self.tally) as courier:
            courier.send(ledger, parcels)
            waiting, moved_s = self.tally.waiting, time.monotonic()
            while waiting and time.monotonic() - moved_s < self.patience_s:
                await asyncio.sleep(0.05)
                courier.check()
                self.on_tick()
                if self.tally.waiting != waiting:
                    waiting, moved_s = self.tally.waiting, time.monotonic()

    async def _end(self, post: "_Post", mark: Mark) -> None:
        """If it fails, other ledgers are refused until this one is run again."""
        with suppress(ClientError):
            await self._patiently(partial(post.leave, mark), min(self.patience_s, _LAST_WORD_S))

    async def _patiently(self, attempt: Callable[[], Awaitable[_T]], patience_s: float) -> _T:
        deadline_s = time.monotonic() + patience_s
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


def _outcome(mark: Mark) -> tuple[object, ...]:
    return mark.digest, mark.ending, mark.rank


class _Post:
    """The calls of `POST /v1/files`. Each gives the marks that may concern the file."""

    def __init__(self, http: aiohttp.ClientSession, fleet: Fleet) -> None:
        self._http, self._target, self._reached = http, fleet.target, list(fleet.reached)
        self.agreed: list[Mark] = []
        """Those that most craft were last said to have."""

    async def look(self, mark: Mark) -> list[Mark]:
        """At whatever answers, and without leaving it. It proves nothing to be new."""
        return await self.tell(replace(mark, rows=0))

    async def leave(self, mark: Mark) -> list[Mark]:
        """Raises `Unavailable` unless enough craft have it, and have said what else they have."""
        endpoint = self._target.renewed().endpoint(self._http, self._reached[0])
        body = msgspec.msgpack.encode(replace(mark, witnessed=True))
        attempt = await endpoint.call("POST", "/v1/files", ASKING_S + 5, body)
        if attempt.status not in (200, 404):  # Craft of 0.2.0 have no marks.
            self._reached += [craft for craft in self._target.craft if craft not in self._reached]
            self._reached.append(self._reached.pop(0))
            failure = ClientError if attempt.denied and len(self._reached) == 1 else Unavailable
            raise failure(f"cannot learn whether this file was fed before. {attempt.error}")
        if attempt.reply.get("witnessed"):
            marks = _marks(attempt.reply)
            self.agreed = marks if attempt.reply.get("agreed") else []
            return marks
        return await self.tell(mark, len(self._reached))  # Up to 0.5.0, each craft kept its own.

    async def tell(self, mark: Mark, craft: int = 3) -> list[Mark]:
        target = self._target.renewed().only(self._reached[:craft])
        body = msgspec.to_builtins(mark, builtin_types=[bytes])
        polled = await target.poll(self._http, "/v1/files", 5, "POST", body)
        self._reached.sort(key=lambda craft: craft in polled and polled[craft].status != 200)
        return joined(mark for attempt in polled.values() for mark in _marks(attempt.reply))


def _marks(reply: dict[str, Any]) -> list[Mark]:
    return msgspec.convert({"files": reply.get("files", [])}, Marks).files

"""A station's past: it keeps that current, and answers from it."""

import asyncio
import logging
import time
from collections.abc import Iterator, Sequence
from functools import lru_cache, partial
from itertools import compress
from math import inf
from typing import Any, NamedTuple

import numpy as np

from wakemap.history import Grid, accounts, summaries
from wakemap.history.accounts import Account
from wakemap.history.missing import UNHEARD_ROWS, Lacking
from wakemap.history.past import Past, Told
from wakemap.history.places import Place
from wakemap.node.past.absences import Absences
from wakemap.node.past.gathering import Gathering
from wakemap.node.past.keeping import Keeping
from wakemap.node.past.leftovers import FIRST_DATED_FORMAT, Leftovers
from wakemap.node.past.stock import Stock
from wakemap.node.refusal import Refusal
from wakemap.replication import Face

_TICK_S, _TABLES_EVERY_S = 1.0, 10.0
_CHECK_EVERY_S, _REFETCH_TICKS = 86_400.0, 30
_TURN_S = 0.02
"""For so long, a question has the archive's thread before the next one does."""

log = logging.getLogger(__name__)


class Question(NamedTuple):
    """What some days lack, as of one opening of the archive. Whatever is read of them from then on
    lacks no more."""

    lacking: Lacking
    opening: int


class Station:
    def __init__(
        self,
        craft: Face,
        grid: Grid,
        keeping: Keeping,
        past: Past,
        stock: Stock,
        gathering: Gathering,
    ) -> None:
        self._craft, self.grid, self._keeping, self._past = craft, grid, keeping, past
        self._stock, self._gathering = stock, gathering
        self._describe = lru_cache(1024)(partial(summaries.describe, grid))
        self._absences = Absences(craft, grid, keeping.folder, self._describe)
        self._unmade: set[tuple[int, int]] = set()
        self._tables_at, self._trouble = -inf, ""

    @property
    def days(self) -> list[int]:
        """All that it has a tally of, in order."""
        return self._past.days

    async def run(self) -> None:
        leftovers = Leftovers(self._craft, self._keeping, self._stock, self._gathering)
        await asyncio.gather(self._keep_current(), self._keep_checking(), leftovers.run())

    async def _keep_checking(self) -> None:
        while True:
            await asyncio.sleep(_CHECK_EVERY_S)
            await self.check()

    async def _keep_current(self) -> None:
        while True:
            try:
                await self._tend()
                self._trouble = ""
            except (OSError, Refusal) as error:
                if not self._trouble:
                    log.error("cannot keep the past (%s); trying on", error)
                self._trouble = str(error) or "its disk is slow or full"
            except Exception:  # The map goes on, and answers say what the past lacks.
                log.exception("keeping the past has failed")
            await asyncio.sleep(_TICK_S)

    async def _tend(self) -> None:
        """The tables come first, since they give way if the disk is full."""
        in_thread, generations = self._keeping.in_thread, self._craft.roster.generations()
        if is_due := (now := time.monotonic()) >= self._tables_at:
            await in_thread(self._past.make_room)
        await self._stock.update()
        self._gathering.fetch_what_is_due()
        await in_thread(self._absences.keep)
        if self._craft.ready:
            self._absences.note(self._stock.accounts)
        if is_due:
            was, self._unmade = self._unmade, {*await in_thread(self._past.unmade, generations)}
            ended = (day for day, _ in was & self._unmade if day < self.grid.day(time.time()))
            for day in sorted(ended, reverse=True):  # They have ceased to change.
                await in_thread(self._past.make, day, generations)
                if time.monotonic() > now + _TICK_S:
                    return
            self._tables_at = now + _TABLES_EVERY_S

    async def check(self) -> None:
        """Returns once its tallies are sound. It waits a while for any that it must fetch again."""
        stock, archive, had = self._stock, self._keeping.archive, self._stock.accounts
        opening = stock.opening
        try:
            for craft in had:
                await self._keeping.promptly(archive.check, craft)
        except OSError:
            for _ in range(_REFETCH_TICKS):
                await asyncio.sleep(_TICK_S)
                now = {key: its.positions for key, its in stock.accounts.items()}
                is_back = all(now.get(key, 0) >= its.positions for key, its in had.items())
                if stock.opening > opening and is_back:
                    return

    async def question(self, days: range, asks_craft: bool = True) -> Question:
        craft, stock, roster = self._craft, self._stock, self._craft.roster
        if (opening := stock.opening) != self._keeping.archive.openings:
            raise OSError(self._trouble or "it is checking its tallies")
        readings, unheard = dict(craft.readings), self._absences.first_days(stock.accounts)
        own = {k: stock.accounts.get(k) or Account(roster.generation(k)) for k in readings}
        dated = {key: stock.lacks(key).dated for key in own if stock.is_behind(key)}
        is_undated = asks_craft and roster.format < FIRST_DATED_FORMAT
        labels = await self._gathering.labels(dated) if is_undated else []

        def lacking() -> Lacking:
            crafts, describe = sorted({*own, *unheard}), self._describe
            rows = np.full((len(crafts), len(days)), -1)
            for key, its in zip(crafts, rows, strict=True):
                if key in own:
                    shown = [label for label in labels if label.craft == key]
                    news = () if shown else dated.get(key, ())
                    its[:] = accounts.missing(own[key], readings[key], describe, shown, days, news)
                after = its[max(unheard.get(key, days.stop) - days.start, 0) :]
                after[:] = after.clip(0) + UNHEARD_ROWS
            lacks = rows.max(axis=1) >= 0
            return Lacking([*map(roster.name, compress(crafts, lacks))], days, rows[lacks])

        return Question(await self._keeping.promptly(lacking), opening)

    async def answer(
        self, question: Question, place: Place, periods: Sequence[range]
    ) -> tuple[dict[str, Any], list[dict[str, Any]]]:
        """The fields of a reply, from `from` and `to` to `missing`: for all its days, and for each
        of the spans that they are cut into. Raises OSError if the disk fails."""
        promptly = self._keeping.promptly
        await promptly(self._past.accounts, self._craft.roster.generations())
        steps = self._past.asking(place, periods)
        while not (told := await promptly(_turn, steps)):
            pass
        if question.opening != self._keeping.archive.openings:
            raise OSError("it is checking its tallies")
        return await asyncio.to_thread(question.lacking.replies, told.whole, periods, told.periods)


def _turn(steps: Iterator[Told | None]) -> Told | None:
    until = time.monotonic() + _TURN_S
    return next(told for told in steps if told or time.monotonic() > until)

"""What a live feed knows of discards, and which craft's discards may take its rows.

It measures for the first craft that it was given, while that answers at all, and for a stand-in
only while that alone answers. If none does, it stays with the last.
"""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

from wakemap.client import later_generation
from wakemap.feeder.ages import uptime_s
from wakemap.feeder.backlog import Backlog
from wakemap.feeder.courier import Courier
from wakemap.feeder.fleet import Fleet
from wakemap.feeder.memo import Memo
from wakemap.feeder.parcel import GUESSED_S, Parcel

_ASK_EVERY_S = 2.0


def recall(memo: Memo, backlog: Backlog) -> None:
    if memo.generation:
        backlog.learn(memo.generation, at_s=-GUESSED_S)
    if memo.craft:
        backlog.measure_for(*memo.craft, at_s=-GUESSED_S)


class Discards:
    def __init__(
        self, fleet: Fleet, own: Backlog, memo: Memo, remember: Callable[[], Awaitable[None]]
    ) -> None:
        self._fleet, self._own, self._memo, self._remember = fleet, own, memo, remember
        self._first, self._is_first_away = next(iter(fleet.target.craft)), False
        self._generations = dict([memo.craft] if memo.craft else [])
        """The last that each craft gave, by its number. It tells a stand-in of a discard."""

    async def hear(self, craft: str, reply: dict[str, Any]) -> None:
        """Of `/v1/water`, whose `name` begins with the craft's number in every release."""
        if not (said := reply.get("generation")):
            return
        memo, number = self._memo, int(reply["name"].split()[0])
        before = memo.generation, memo.craft
        self._note(number, said)
        if craft == self._first or self._is_first_away:
            memo.craft = number, self._generations[number]
            memo.generation = later_generation(memo.generation, said)
        else:  # Of two that are as late, it keeps that of the craft which it measures for.
            memo.generation = later_generation(said, memo.generation)
        if memo.generation and memo.generation != before[0]:
            self._own.learn(memo.generation, uptime_s())
        if memo.craft and memo.craft != before[1]:
            self._own.measure_for(*memo.craft, uptime_s())
        if before != (memo.generation, memo.craft):
            await self._remember()

    async def follow_first(
        self, courier: Courier, source: str, news: Callable[[], dict[str, Any]]
    ) -> None:
        """It is asked anyway while it can save."""
        while True:
            self._is_first_away &= courier.able[0] != self._first
            if courier.able[0] != self._first:
                asked = news() | {"source": source}
                [attempt] = (await self._fleet.poll([self._first], "/v1/water", asked)).values()
                self._is_first_away = attempt.status != 200
                await self.hear(self._first, attempt.reply)
            await asyncio.sleep(_ASK_EVERY_S)

    def inherit(self, backlog: Backlog) -> None:
        for _, craft, generation in backlog.label.crafts if backlog.label else ():
            self._note(craft, generation)

    def _note(self, craft: int, said: str) -> None:
        self._generations[craft] = later_generation(self._generations.get(craft), said) or said

    def measured_for(self, backlog: Backlog, parcel: Parcel) -> dict[str, Any] | None:
        """Rows from before any craft had answered are of the first that did. So are those of
        release 0.9.0, if this feed has the same craft."""
        label, own = backlog.label, self._own.label
        crafts = label and own and (label.crafts or own.crafts * (label.apis == own.apis))
        if (craft := parcel.body.get("measured_for")) is None and crafts:
            craft = crafts[0][1]
        if craft is None:
            return None
        return {"craft": craft, "generation": self._generations.get(craft, "0")}

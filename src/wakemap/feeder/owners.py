"""Asks a craft which water other feeds own, and tells it how this feed fares.

No two clocks are compared. An owner is known to have run until about when its count of batches was
last seen to rise.
"""

import math
from typing import Any

import msgspec
import numpy as np

from wakemap.feeder import hearing
from wakemap.feeder.ages import uptime_s
from wakemap.feeder.fleet import Fleet
from wakemap.feeder.ownership import Owner

_TIMEOUT_S = 15.0
_FORGOTTEN_S = 600.0


class _Said(msgspec.Struct):
    name: str
    stream: str
    batches: int
    listened_s: int
    tag: int
    column: list[int] = []
    row: list[int] = []
    grades: list[int] = []


class _Reply(msgspec.Struct):
    name: str
    craft: int
    owners: list[_Said]


class Owners:
    def __init__(self, fleet: Fleet, source: str) -> None:
        self._fleet, self._source = fleet, source
        self._known: dict[tuple[str, str], tuple[_Said, Owner]] = {}
        self._asked_s = -math.inf
        self.name, self.craft = source, 1
        """What other feeds know this one as, and the size of the fleet."""

    @property
    def all(self) -> list[Owner]:
        return [owner for _, owner in self._known.values()]

    async def ask(self, craft: str, news: dict[str, Any]) -> None:
        """Without an answer, the owners fall silent."""
        waters = {said.tag: owner.grades for said, owner in self._known.values()}
        body, asked_s = news | {"source": self._source, "known": list(waters)}, uptime_s()
        attempt = (await self._fleet.poll([craft], "/v1/water", _TIMEOUT_S, body))[craft]
        if attempt.status != 200:
            return
        reply = msgspec.convert(attempt.reply, _Reply)
        self.name, self.craft = reply.name, reply.craft
        for said in reply.owners:
            squares = hearing.numbers(np.array(said.column), np.array(said.row)).tolist()
            grades = waters.get(said.tag) or dict(zip(squares, said.grades, strict=True))
            key, from_s, until_s = (said.name, said.stream), math.inf, asked_s
            if key in self._known:
                before, (*_, from_s, until_s) = self._known[key]
                if said.batches != before.batches:
                    unbroken = from_s if said.listened_s >= before.listened_s else math.inf
                    from_s, until_s = min(unbroken, asked_s - said.listened_s), self._asked_s
            self._known[key] = said, Owner(said.name, grades, from_s, until_s)
        listed, self._asked_s = {(said.name, said.stream) for said in reply.owners}, asked_s
        self._known = {
            key: its
            for key, its in self._known.items()
            if key in listed or asked_s - its[1].until_s < _FORGOTTEN_S
        }

"""Asks a craft which water other feeds own, and tells it how this feed fares.

An owner is known by its own saved watches alone, since its craft's batches may be a radar's or a
file's. No two clocks need agree: its clock is set against this feed's uptime by the watch that
took least long to become known here. The first two that are seen may both be from before a
power cut, so it vouches for nothing until a third has come.
"""

import math
from typing import Any, NamedTuple

import numpy as np

from wakemap.feeder import hearing
from wakemap.feeder.ages import uptime_s
from wakemap.feeder.fleet import Fleet
from wakemap.feeder.ownership import Owner

_KEPT_S = 600.0
_UNSTATED_S = 30.0
"""A craft spreads its count of batches at once, and what they watched at its next review."""
_DRIFT_S = 1.0
"""Between two clocks, from one review to the next."""


class _Known(NamedTuple):
    said: dict[str, Any]
    owner: Owner
    advances: int = 0


class Owners:
    def __init__(self, fleet: Fleet, source: str) -> None:
        self._fleet, self._source = fleet, source
        self._known: dict[tuple[str, str], _Known] = {}
        self._asked_s, self.all = -math.inf, list[Owner]()
        self._numbers: dict[str, int] = {}
        self.name, self.craft = source, 1
        """What other feeds know this one as, and the size of the fleet."""
        self.generation: str | None = None
        """As the craft last replied it."""

    def besides(self, sources: set[str]) -> list[Owner]:
        """An ended feed's last claim is not to hold up its own backlog."""
        endings = tuple(f" {self._numbers.get(source)}" for source in sources)
        return [its for its in self.all if not its.name.endswith(endings)]

    async def ask(self, craft: str, news: dict[str, Any]) -> None:
        """Without an answer, the owners fall silent."""
        waters = {said["tag"]: owner.grades for said, owner, _ in self._known.values()}
        body, asked_s = news | {"source": self._source, "known": list(waters)}, uptime_s()
        attempt = (await self._fleet.poll([craft], "/v1/water", body))[craft]
        if attempt.status != 200 or "owners" not in attempt.reply:
            return
        self.name, self.craft, known = attempt.reply["name"], attempt.reply["craft"], self._known
        self._known = {key: it for key, it in known.items() if asked_s - it[1].until_s < _KEPT_S}
        self._numbers = attempt.reply.get("numbers", {})
        self.generation = attempt.reply.get("generation") or None
        for said in attempt.reply["owners"]:
            if (grades := waters.get(said["tag"])) is None:
                squares = hearing.numbers(np.array(said["column"]), np.array(said["row"]))
                grades = dict(zip(squares.tolist(), said["grades"], strict=True))
            key = said["name"], said["stream"]
            owner = Owner(key[0], grades, math.inf, asked_s, asked_s, said.get("is_alone", False))
            advances = 0
            if before := known.get(key):
                owner = self._followed(before, said, owner)
                advances = before.advances + (said.get("until_t") != before.said.get("until_t"))
            self._known[key] = _Known(said, owner, advances)
        self._asked_s = asked_s
        self.all = [
            owner if advances > 1 else owner._replace(from_s=math.inf)
            for _, owner, advances in self._known.values()
        ]

    def _followed(self, before: _Known, said: dict[str, Any], new: Owner) -> Owner:
        """`new` is as if it were first seen now."""
        _, _, from_s, stated_s, until_s, _ = before.owner
        if later_s := said.get("until_t", 0) - before.said.get("until_t", 0):
            now_s = min(new.stated_s, stated_s + later_s + _DRIFT_S if later_s > 0 else math.inf)
            began_s = now_s - said["listened_s"]
            from_s, stated_s = min(began_s, from_s if began_s < stated_s else math.inf), now_s
        if said["batches"] != before.said["batches"]:
            until_s = min(self._asked_s, stated_s + _UNSTATED_S)
        return new._replace(from_s=from_s, stated_s=stated_s, until_s=until_s)

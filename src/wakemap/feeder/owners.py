"""Asks a craft which water other feeds own, and tells it how this feed fares.

An owner is known by its own saved watches alone, since its craft's batches may be a radar's or a
file's. No two clocks need agree: its clock is set against this feed's uptime by the watch that
took least long to become known here. The first that are seen may all be from before a power cut,
and come one by one as craft boot. So it vouches for nothing until its watch has advanced twice, and
an advance counts only if it is no such late news.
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
_SPREAD_S = 10.0
"""For a count of batches to reach every craft."""
_DRIFT_S = 1.0
"""Between two clocks, from one review to the next."""


class _Known(NamedTuple):
    said: dict[str, Any]
    owner: Owner
    first_s: float
    first_t: float
    """When it was first seen, and the end of its watch then."""
    counted_s: float = -math.inf
    """When its count of batches last changed."""
    advances: int = 0

    def then(self, said: dict[str, Any], owner: Owner, now_s: float) -> "_Known":
        """A watch is late news if its batches were known before it could have ended, or if it comes
        long after that."""
        until_t, before = said.get("until_t", 0), self.said
        counted_s = now_s if said["batches"] != before["batches"] else self.counted_s
        is_news = counted_s - self.first_s >= min(until_t - self.first_t - _DRIFT_S, _SPREAD_S)
        is_news &= now_s - owner.stated_s < 2 * _SPREAD_S
        advances = self.advances + (is_news and until_t != before.get("until_t", 0))
        return self._replace(said=said, owner=owner, counted_s=counted_s, advances=advances)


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
        waters = {it.said["tag"]: it.owner.grades for it in self._known.values()}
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
            if before := known.get(key):
                owner = self._followed(before, said, owner)
                self._known[key] = before.then(said, owner, uptime_s())
            else:
                self._known[key] = _Known(said, owner, asked_s, said.get("until_t", 0))
        self._asked_s = asked_s
        self.all = [
            it.owner if it.advances > 1 else it.owner._replace(from_s=math.inf)
            for it in self._known.values()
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

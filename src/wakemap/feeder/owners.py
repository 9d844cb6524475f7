"""Asks a craft which water other feeds own, and tells it how this feed fares.

No two clocks are compared. An owner is known to have run until about when its count of batches was
last seen to rise.
"""

import math
from typing import Any

import numpy as np

from wakemap.feeder import hearing
from wakemap.feeder.ages import uptime_s
from wakemap.feeder.fleet import Fleet
from wakemap.feeder.ownership import Owner

_KEPT_S = 600.0


class Owners:
    def __init__(self, fleet: Fleet, source: str) -> None:
        self._fleet, self._source = fleet, source
        self._known: dict[tuple[str, str], tuple[dict[str, Any], Owner]] = {}
        self._asked_s, self.all = -math.inf, list[Owner]()
        self.name, self.craft = source, 1
        """What other feeds know this one as, and the size of the fleet."""

    async def ask(self, craft: str, news: dict[str, Any]) -> None:
        """Without an answer, the owners fall silent."""
        waters = {said["tag"]: owner.grades for said, owner in self._known.values()}
        body, asked_s = news | {"source": self._source, "known": list(waters)}, uptime_s()
        attempt = (await self._fleet.poll([craft], "/v1/water", body))[craft]
        if attempt.status != 200:
            return
        self.name, self.craft, known = attempt.reply["name"], attempt.reply["craft"], self._known
        self._known = {key: it for key, it in known.items() if asked_s - it[1].until_s < _KEPT_S}
        for said in attempt.reply["owners"]:
            if (grades := waters.get(said["tag"])) is None:
                squares = hearing.numbers(np.array(said["column"]), np.array(said["row"]))
                grades = dict(zip(squares.tolist(), said["grades"], strict=True))
            key, from_s, until_s = (said["name"], said["stream"]), math.inf, asked_s
            if key in known:
                before, (*_, from_s, until_s) = known[key]
                if said["batches"] != before["batches"]:
                    unbroken = from_s if said["listened_s"] >= before["listened_s"] else math.inf
                    from_s, until_s = min(unbroken, asked_s - said["listened_s"]), self._asked_s
            self._known[key] = said, Owner(said["name"], grades, from_s, until_s)
        self._asked_s, self.all = asked_s, [owner for _, owner in self._known.values()]

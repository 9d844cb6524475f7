"""Asks a craft which water other feeds own, and tells it how this feed fares.

An owner is known by its own saved watches alone, since its craft's batches may be a radar's or a
file's. A watch ended no later than it became known here. But it may be old news, as after a power
cut, so an owner vouches only up to a time that it is *sure* to have reached:

1. By the clocks, if they date its watch within `_SPREAD_S` before the arrivals do. Old news fails
   this test, and so does a wrong clock.
2. Without any clock, `_LATE_S` before its watch advanced, if it had been in reach for that long.
   All older news had come by then.
"""

import math
import time
from typing import Any, NamedTuple

import numpy as np

from wakemap.feeder import hearing
from wakemap.feeder.ages import uptime_s
from wakemap.feeder.fleet import Fleet
from wakemap.feeder.ownership import Owner
from wakemap.feeder.parcel import OWNS_S

_KEPT_S = 600.0
_UNSTATED_S = 30.0
"""A craft spreads its count of batches at once, and what they watched at its next review."""
_LATE_S = OWNS_S + _UNSTATED_S
"""From the end of a watch that owns water until it is known to all in reach."""
_SPREAD_S, _STEADY_S = 10.0, 5.0
_DRIFT_S = 1.0
"""Between two clocks, from one review to the next. A watch's end is also rounded down to it."""


class _Known(NamedTuple):
    said: dict[str, Any]
    owner: Owner
    asked_s: float
    """When it was last listed."""
    reached_s: float
    """Since when every reply has listed it."""
    counted_s: float
    steady_s: float
    """When its count of batches last rose, and since when that has never paused for `_STEADY_S`."""


class Owners:
    def __init__(self, fleet: Fleet, source: str) -> None:
        self._fleet, self._source = fleet, source
        self._known: dict[tuple[str, str], _Known] = {}
        self._asked_s, self.all = -math.inf, list[Owner]()
        self._numbers: dict[str, int] = {}
        self.name, self.craft = source, 1
        """What other feeds know this one as, and the size of the fleet."""

    def besides(self, sources: set[str]) -> list[Owner]:
        """An ended feed's last claim is not to hold up its own backlog."""
        endings = tuple(f" {self._numbers.get(source)}" for source in sources)
        return [its for its in self.all if not its.name.endswith(endings)]

    async def ask(self, craft: str, news: dict[str, Any]) -> dict[str, Any]:
        """Returns the reply. Without one, the owners fall silent."""
        waters = {it.said["tag"]: it.owner.grades for it in self._known.values()}
        body, asked_s = news | {"source": self._source, "known": list(waters)}, uptime_s()
        attempt = (await self._fleet.poll([craft], "/v1/water", body))[craft]
        last_s, self._asked_s = self._asked_s, asked_s
        if attempt.status != 200 or "owners" not in attempt.reply:
            return {}
        self.name, self.craft, known = attempt.reply["name"], attempt.reply["craft"], self._known
        self._known = {key: it for key, it in known.items() if asked_s - it[1].until_s < _KEPT_S}
        self._numbers = attempt.reply.get("numbers", {})
        for said in attempt.reply["owners"]:
            if (grades := waters.get(said["tag"])) is None:
                squares = hearing.numbers(np.array(said["column"]), np.array(said["row"]))
                grades = dict(zip(squares.tolist(), said["grades"], strict=True))
            key, began_s = (said["name"], said["stream"]), uptime_s() - said["listened_s"]
            owner = Owner(key[0], grades, began_s, asked_s, asked_s, sure_s=-math.inf)
            new = _Known(said, owner, asked_s, asked_s, -math.inf, math.inf)
            if before := known.get(key):
                stayed = before.asked_s == last_s and asked_s - last_s < _SPREAD_S
                new = _followed(before if stayed else before._replace(reached_s=asked_s), new)
            self._known[key] = new._replace(owner=_by_the_clocks(new))
        self.all = [
            it.owner if it.owner.sure_s > -math.inf else it.owner._replace(from_s=math.inf)
            for it in self._known.values()
        ]
        return attempt.reply


def _followed(before: _Known, new: _Known) -> _Known:
    """`new` is as if it were first seen now."""
    _, _, from_s, stated_s, until_s, _, sure_s = before.owner
    said, counted_s, steady_s = new.said, before.counted_s, before.steady_s
    if later_s := said.get("until_t", 0) - before.said.get("until_t", 0):
        stated_s = min(new.asked_s, stated_s + later_s + _DRIFT_S if later_s > 0 else math.inf)
        is_unbroken = 0 < later_s <= said["listened_s"]
        from_s = min(stated_s - said["listened_s"], from_s if is_unbroken else math.inf)
        if later_s > 0 and before.asked_s - before.reached_s >= _LATE_S:
            sure_s = max(sure_s, before.asked_s - _LATE_S)
    if said["batches"] != before.said["batches"]:
        until_s = min(before.asked_s, stated_s + _UNSTATED_S)
        steady_s = steady_s if new.asked_s - counted_s <= _STEADY_S else before.asked_s
        counted_s = new.asked_s
    owner = new.owner._replace(from_s=from_s, stated_s=stated_s, until_s=until_s, sure_s=sure_s)
    return _Known(said, owner, new.asked_s, before.reached_s, counted_s, steady_s)


def _by_the_clocks(known: _Known) -> Owner:
    """Rule 1. Its batches since that watch count too, if they are its own and have not paused."""
    owner, ended_s = known.owner, uptime_s() - time.time() + known.said.get("until_t", 0)
    if -2 * _DRIFT_S <= owner.stated_s - ended_s <= _SPREAD_S:
        stated_s = min(owner.stated_s, ended_s + _DRIFT_S)
        owner = owner._replace(stated_s=stated_s, sure_s=max(owner.sure_s, stated_s))
    is_alone = known.said.get("is_alone", False) and known.steady_s <= owner.stated_s
    return owner._replace(is_alone=is_alone)

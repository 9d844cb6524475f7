"""Answers for many points. They are solved before any is sent, so a slow caller holds no map."""

import asyncio
from collections import defaultdict, deque
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Any

from wakemap import model
from wakemap.area import Floats
from wakemap.node.inputs import MapQuery
from wakemap.node.reading import answers
from wakemap.node.reading.held import Maps
from wakemap.node.reading.views import Snapshot, Views
from wakemap.node.refusal import Refusal

_FEW_POINTS = 500
"""So many are one job, and wait for no other download."""
_GAUSSIANS_AT_ONCE = 20_000
"""Solving more points together is faster, but takes memory."""
_MOST_UNSENT_BYTES = 48 << 20
"""Ten answers for 10,000 points of twelve candidates each."""
_LONGEST_PAUSE_S = 600.0
_FAIR_S = 600.0
"""A download that is too slow to end within this gives way, when another needs the room."""


class Portions(deque[answers.Rounded]):
    limit: asyncio.Timeout
    due_at = 0.0
    """When the next must be taken, to end within `_FAIR_S`."""
    share_s = 0.0

    def __init__(self) -> None:
        super().__init__()
        self.water = defaultdict[str, list[Any]](list)
        """`answers.water`, of all the points."""

    def popleft(self) -> answers.Rounded:
        """A caller that still takes portions is slow, and not gone."""
        self.limit.reschedule(asyncio.get_running_loop().time() + _LONGEST_PAUSE_S)
        self.due_at += self.share_s
        return super().popleft()


Solved = tuple[dict[str, Any], Portions]


class Downloads:
    def __init__(self, views: Views) -> None:
        self._views = views
        self._solving = asyncio.Lock()
        self._unsent: dict[int, Portions] = {}

    @asynccontextmanager
    async def solved(
        self, maps: Maps, query: MapQuery, x: Floats, y: Floats, step: int
    ) -> AsyncIterator[Solved]:
        """A read's fields, and portions of `step` points, which the caller takes as it sends."""
        portions = Portions()

        def solve_some(snapshot: Snapshot, fused: model.FleetMap) -> dict[str, Any]:
            fleet_map, start, size = query.view(fused), step * len(portions), _FEW_POINTS
            if portions:
                size = _GAUSSIANS_AT_ONCE * start // sum(map(_gaussians, portions))
            stop = start + step * (size // step + 1)
            found = fleet_map.velocity(x[start:stop], y[start:stop])
            for first in range(0, count := len(found.density), step):
                portions.append(
                    answers.rounded(found, fleet_map.ids, first, min(first + step, count))
                )
            for name, values in answers.water(fleet_map, x[start:stop], y[start:stop]).items():
                portions.water[name] += values
            return snapshot.fields | query.fields()

        async def solve_many() -> dict[str, Any]:
            async with self._solving:
                self._make_room()
                fused = await maps.with_map(lambda *both: both)
                while step * len(portions) < len(x):  # Other reads get their turn in between.
                    await self._views.in_worker(lambda: solve_some(*fused))
                return fused[0].fields | query.fields()

        try:
            async with asyncio.timeout(_LONGEST_PAUSE_S) as portions.limit:
                few = len(x) <= _FEW_POINTS
                fields = await (maps.with_map(solve_some) if few else solve_many())
                portions.share_s = _FAIR_S / (len(portions) + 1)
                portions.due_at = asyncio.get_running_loop().time() + portions.share_s
                self._unsent[id(portions)] = portions
                yield fields, portions
        finally:
            self._unsent.pop(id(portions), None)

    def _make_room(self) -> None:
        while sum(map(_bytes, self._unsent.values())) > _MOST_UNSENT_BYTES:
            slowest = min(self._unsent.values(), key=lambda portions: portions.due_at)
            if slowest.due_at > asyncio.get_running_loop().time():
                why = "too many large answers are being sent; retry later, or ask another craft"
                raise Refusal(429, why)
            if not self._unsent.pop(id(slowest)).limit.expired():
                slowest.limit.reschedule(0)


def _gaussians(each: answers.Rounded) -> int:
    """Empty water counts as a few, since the next points may be busy."""
    return max(len(each.candidates) + len(each.parts), 12 * len(each.densities))


def _bytes(portions: Portions) -> int:
    return sum(each.candidates.nbytes + each.parts.nbytes for each in portions)

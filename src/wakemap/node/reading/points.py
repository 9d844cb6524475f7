"""Solves many points a few at a time, into portions that can be sent one by one."""

from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager, nullcontext
from functools import partial
from typing import Any

from wakemap.area import Floats
from wakemap.model import FleetMap
from wakemap.node.inputs import MapQuery
from wakemap.node.reading import answers
from wakemap.node.reading.downloads import Downloads, Portions
from wakemap.node.reading.held import Maps
from wakemap.node.reading.lines import SHORT_JOBS, Line
from wakemap.node.reading.snapshots import Snapshot
from wakemap.node.reading.views import Views

_CHEAP_POINTS = 20
"""So many wait in no line."""
_FEW_POINTS = 500
"""So many are one job."""
_GAUSSIANS_AT_ONCE = 20_000
"""Solving more points together is faster, but takes memory."""

Water = dict[str, list[Any]]
_Whole = tuple[dict[str, Any], Water]
"""A read's fields, and what is known of the water at all its points."""
_Portions = Portions[answers.Rounded]


class Points:
    def __init__(self, views: Views, downloads: Downloads) -> None:
        self._views, self._downloads = views, downloads
        self._of_few = Line(downloads.turn_s, SHORT_JOBS)

    def solved(
        self,
        maps: Maps,
        query: MapQuery,
        x: Floats,
        y: Floats,
        step: int,
        of_cells: Callable[[FleetMap], Awaitable[Water]] | None = None,
    ) -> AbstractAsyncContextManager[tuple[_Whole, _Portions]]:
        """In portions of `step` points. A grid's water is that `of_cells`, from the same map."""
        water: Water = defaultdict(list)

        def solve_some(
            portions: _Portions, snapshot: Snapshot, fused: FleetMap
        ) -> tuple[Snapshot, FleetMap]:
            fleet_map, start, size = query.view(fused), step * len(portions), _FEW_POINTS
            if portions:
                size = _GAUSSIANS_AT_ONCE * start // sum(map(_gaussians, portions))
            stop = start + step * (size // step + 1)
            found = fleet_map.velocity(x[start:stop], y[start:stop])
            for first in range(0, count := len(found.density), step):
                last = min(first + step, count)
                portions.append(answers.rounded(found, fleet_map.ids, first, last))
            if not of_cells:
                its = answers.water(fleet_map, x[start:stop], y[start:stop], found.density)
                for name, values in its.items():
                    water[name] += values
            return snapshot, fused

        async def solve(portions: _Portions) -> _Whole:
            is_modest = _CHEAP_POINTS < len(x) <= _FEW_POINTS
            async with self._of_few.turn(maps) if is_modest else nullcontext():
                snapshot, fused = await maps.with_map(partial(solve_some, portions))
            while step * len(portions) < len(x):  # Other reads get their turn in between.
                await self._views.in_worker(partial(solve_some, portions, snapshot, fused))
            if of_cells:
                fleet_map = await self._views.in_worker(partial(query.view, fused))
                water.update(await of_cells(fleet_map))
            return snapshot.fields | query.fields(), water

        return self._downloads.solved(solve, _bytes, len(x) > _FEW_POINTS)


def _gaussians(each: answers.Rounded) -> int:
    """Empty water counts as a few, since the next points may be busy."""
    return max(len(each.candidates) + len(each.parts), 12 * len(each.densities))


def _bytes(each: answers.Rounded) -> int:
    return each.candidates.nbytes + each.parts.nbytes

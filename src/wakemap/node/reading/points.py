"""Solves many points a few at a time, into portions that can be sent one by one."""

from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager, nullcontext
from functools import partial
from typing import Any

import numpy as np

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
_STRIPS = 3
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
        # Points that lie together share their cells. A grid's do already.
        order = None if of_cells or len(x) <= _FEW_POINTS else _by_place(x, y)
        if order is not None:
            x, y = x[order], y[order]

        def solve_some(
            portions: _Portions, snapshot: Snapshot, fused: FleetMap
        ) -> tuple[Snapshot, FleetMap]:
            fleet_map, start, size = query.view(fused), _points(portions), _FEW_POINTS
            if portions:
                size = _GAUSSIANS_AT_ONCE * start // sum(map(_gaussians, portions))
            stop = start + step * (size // step + 1)
            found = fleet_map.velocity(x[start:stop], y[start:stop])
            count = len(found.density)
            for first in range(0, count, each := step if order is None else count):
                last = min(first + each, count)
                portions.append(answers.rounded(found, fleet_map.ids, first, last))
            if not of_cells:
                its = answers.water(fleet_map, x[start:stop], y[start:stop], found.density)
                for name, values in its.items():
                    water[name] += values
            return snapshot, fused

        def put_back(portions: _Portions, places: answers.Ints) -> None:
            whole = answers.joined(portions)
            portions.clear()
            portions.extend(whole.take(places[at : at + step]) for at in range(0, len(x), step))
            for name, values in water.items():
                water[name] = list(map(values.__getitem__, places.tolist()))

        async def solve(portions: _Portions) -> _Whole:
            is_modest = _CHEAP_POINTS < len(x) <= _FEW_POINTS
            async with self._of_few.turn(maps) if is_modest else nullcontext():
                snapshot, fused = await maps.with_map(partial(solve_some, portions))
            while _points(portions) < len(x):  # Other reads get their turn in between.
                await self._views.in_worker(partial(solve_some, portions, snapshot, fused))
            if order is not None:
                await self._views.in_worker(partial(put_back, portions, order.argsort()))
            if of_cells:
                fleet_map = await self._views.in_worker(partial(query.view, fused))
                water.update(await of_cells(fleet_map))
            return snapshot.fields | query.fields(), water

        return self._downloads.solved(solve, _bytes, len(x) > _FEW_POINTS)


def _by_place(x: Floats, y: Floats) -> answers.Ints:
    """Up and down some strips that each hold as many points."""
    strip = x.argsort(kind="stable").argsort() * _STRIPS // len(x)
    return np.lexsort((np.where(strip % 2, -y, y), strip))


def _points(portions: _Portions) -> int:
    return sum(len(each.densities) for each in portions)


def _gaussians(each: answers.Rounded) -> int:
    """Empty water counts as a few, since the next points may be busy."""
    return max(len(each.candidates) + len(each.parts), 12 * len(each.densities))


def _bytes(each: answers.Rounded) -> int:
    return each.candidates.nbytes + each.parts.nbytes

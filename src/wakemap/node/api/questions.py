"""The calls that ask about vessels, a line or a polygon: their bodies, and their handlers."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from functools import partial
from itertools import pairwise
from typing import Any, TypeVar
from weakref import WeakKeyDictionary

import shapely
from aiohttp import web
from msgspec import Raw

from wakemap import questions, replies
from wakemap.area import Area, Floats
from wakemap.model import FleetMap
from wakemap.node import inputs
from wakemap.node.api import http
from wakemap.node.api.reads import Reads
from wakemap.node.inputs import MapQuery, Positions
from wakemap.node.reading.downloads import Portions
from wakemap.node.reading.lines import SHORT_JOBS
from wakemap.node.refusal import Refusal
from wakemap.node.writing import batches
from wakemap.places import MOST_POINTS_OF
from wakemap.tracks import FARTHEST_S, MAX_TIMES, MAX_VESSELS, SECONDS, Tracks
from wakemap.velocities import MAX_POINTS

_MAX_LINE_POINTS, _MAX_CORNERS = MOST_POINTS_OF["gate"], MOST_POINTS_OF["zone"]
_VESSELS_AT_ONCE = 100
"""Other reads get their turn in between."""
_PLACES_AT_ONCE = 500
"""A forecast takes 50 kB for each vessel and time, while it is made."""
_FEW_VESSELS = 10
"""So many wait for no large answer, and are sent at a time."""

Names = list[int | str]
_Body = TypeVar("_Body")


class Vessels(Positions):
    """Some vessels' last reports, as a batch's columns and in any order: up to 10,000 rows of
    1,000 vessels. Without `track`, each row is a vessel, and `t` may be left out."""

    vx: list[float]
    vy: list[float]
    t: list[float] | None = None
    track: Names | None = None


class Outlook(Vessels):
    """As for `/v1/match`, with 1 to 20 rising `seconds` after each last report, up to 1,200."""

    seconds: tuple[float, ...] = SECONDS


@contextmanager
def _as_400() -> Iterator[None]:
    """These calls answer a wrong value with 400, where a batch gets 422."""
    try:
        yield
    except Refusal as refusal:
        refusal.status = 400 if refusal.status == 422 else refusal.status
        raise


class Questions:
    def __init__(self, area: Area, reads: Reads, job_s: float = 0.25) -> None:
        """After `job_s`, a gate's job takes no further step."""
        self._area, self._reads, self._job_s = area, reads, job_s
        self._made = WeakKeyDictionary[FleetMap, dict[type, Any]]()
        self._counting, self._of_few = reads.line(), reads.line(SHORT_JOBS)

    async def forecast(self, request: web.Request) -> web.StreamResponse:
        """Where some vessels will be."""
        query, body = await self._given(request, Outlook)
        seconds = body.seconds
        rising = all(a < b <= FARTHEST_S for a, b in pairwise([0, *seconds]))
        if not (rising and 1 <= len(seconds) <= MAX_TIMES):
            why = f"give 1 to {MAX_TIMES} rising `seconds`, above 0 and up to {FARTHEST_S}"
            raise Refusal(400, why)
        names, tracks = self._tracks(request, body)
        del body  # Its lists take 2 MB, and a crowd may wait.

        def answer(fleet_map: FleetMap, some: slice) -> list[replies.Forecast]:
            sea = self._once(questions.Sea, fleet_map)
            return questions.forecast(sea, self._area, names[some], tracks[some], seconds)

        whole = partial(replies.Forecasts, seconds=list(seconds))
        at_once = min(_VESSELS_AT_ONCE, _PLACES_AT_ONCE // len(seconds))
        return await self._in_parts(request, query, len(names), answer, whole, at_once)

    async def match(self, request: web.Request) -> web.StreamResponse:
        """Which pattern each of some vessels follows, and how odd it is."""
        query, body = await self._given(request, Vessels)
        names, tracks = self._tracks(request, body)
        del body

        def answer(fleet_map: FleetMap, some: slice) -> list[replies.Match]:
            passes = self._once(questions.Passes, fleet_map)
            return questions.match(fleet_map, passes, names[some], tracks[some])

        return await self._in_parts(request, query, len(names), answer, replies.Matches)

    async def gate(self, request: web.Request) -> web.Response:
        """How many vessels an hour cross a line of 2 to 32 points."""
        query, body = await self._given(request, Positions)
        line = self.line(body)
        north = self._area.true_north(*shapely.get_coordinates(line.centroid).T).item()
        async with self._reads.turn(request, query) as maps, self._counting.turn(maps):
            snapshot, fleet_map = await maps.with_map(lambda its, fused: (its, query.view(fused)))
            steps = questions.gate_in_steps(fleet_map, line, north)
            while not (found := await self._reads.in_worker(partial(_some_of, steps, self._job_s))):
                pass  # Other reads get their turn in between.
        return http.reply(request, replies.Gate(**snapshot.fields | query.fields(), **found))

    async def zone(self, request: web.Request) -> web.Response:
        """How many vessels are under way in a polygon of 3 to 256 corners."""
        query, body = await self._given(request, Positions)
        water = self.polygon(body)

        def answer(fields: dict[str, Any], fleet_map: FleetMap, _: object) -> replies.Zone:
            return replies.Zone(**fields, **questions.zone(fleet_map, water))

        return await self._reads.from_map(request, query, answer, self._counting)

    def line(self, body: Positions) -> shapely.LineString:
        if not 2 <= len(points := self._points(body)) <= _MAX_LINE_POINTS:
            raise Refusal(400, f"a line has 2 to {_MAX_LINE_POINTS} points, not {len(points)}")
        if (line := shapely.LineString(points)).length < 1:
            raise Refusal(400, "the line is under a metre long; give points that differ")
        return line

    @_as_400()
    def polygon(self, body: Positions) -> shapely.Polygon:
        return batches.polygon(self._points(body), _MAX_CORNERS)

    async def _given(self, request: web.Request, kind: type[_Body]) -> tuple[MapQuery, _Body]:
        return http.query(request, MapQuery), await self._reads.body(request, kind)

    @_as_400()
    def _points(self, body: Positions) -> list[tuple[float, float]]:
        x, y = batches.placed(inputs.columns_of(body, MAX_POINTS), self._area)
        return list(zip(x.tolist(), y.tolist(), strict=True))

    @_as_400()
    def _tracks(self, request: web.Request, body: Vessels) -> tuple[Names, Floats]:
        if body.t is None and body.track is not None:
            raise Refusal(400, "rows with a `track` need a `t`, to tell which is the last")
        columns = {name: getattr(body, name) for name in Vessels.__struct_fields__}
        columns["t"] = [0] * len(body.vx) if body.t is None else body.t
        tracks = Tracks(batches.checked(batches.Rows(**columns), self._area, MAX_POINTS))
        if len(first := tracks.first_rows.tolist()) > MAX_VESSELS:
            raise Refusal(413, f"{len(first):,} vessels; send at most {MAX_VESSELS:,} in one call")
        names = [body.track[row] for row in first] if body.track else first
        _require_echo(request, first, names)
        return names, tracks.up_to(tracks.last_rows)

    def _once(self, kind: type, fleet_map: FleetMap) -> Any:
        """What is made of a map's cells lasts as long as the map."""
        made = self._made.setdefault(fleet_map, {})
        return made[kind] if kind in made else made.setdefault(kind, kind(fleet_map.cells))

    async def _in_parts(
        self,
        request: web.Request,
        query: MapQuery,
        count: int,
        answer: Callable[[FleetMap, slice], list[Any]],
        whole: Callable[..., replies.MapRead],
        at_once: int = _VESSELS_AT_ONCE,
    ) -> web.StreamResponse:
        def encoded(fleet_map: FleetMap, some: slice) -> list[Raw]:
            return [Raw(http.encode(request, each)) for each in answer(fleet_map, some)]

        async def solve_in_turn(parts: Portions[list[Raw]]) -> dict[str, Any]:
            async with nullcontext() if is_large else self._of_few.turn(maps):
                return await solve(parts)

        async def solve(parts: Portions[list[Raw]]) -> dict[str, Any]:
            snapshot, fleet_map = await maps.with_map(lambda its, fused: (its, query.view(fused)))
            for first in range(0, count, at_once):
                some = slice(first, first + at_once)
                found = await self._reads.in_worker(partial(encoded, fleet_map, some))
                parts += (
                    found[at : at + _FEW_VESSELS] for at in range(0, len(found), _FEW_VESSELS)
                )
            return snapshot.fields | query.fields()

        is_large = count > _FEW_VESSELS
        async with (
            self._reads.turn(request, query) as maps,
            self._reads.downloads.solved(solve_in_turn, _bytes, is_large) as (fields, parts),
        ):
            lists, empty = (parts.popleft() for _ in range(len(parts))), whole(**fields, vessels=[])
            return await http.reply_in_parts(request, empty, "vessels", count, lists)


def _some_of(steps: Iterator[dict[str, Any]], job_s: float) -> dict[str, Any]:
    until_s = time.monotonic() + job_s
    return next(found for found in steps if found or time.monotonic() >= until_s)


def _bytes(vessels: list[Raw]) -> int:
    return sum(map(len, vessels))


def _require_echo(request: web.Request, rows: list[int], tracks: Names) -> None:
    for row, track in zip(rows, tracks, strict=True):
        try:
            http.encode(request, track)
        except (UnicodeError, OverflowError):
            why = "has a `track` that the reply cannot hold; give 64 bits, or valid Unicode"
            raise Refusal(400, f"row {row} {why}") from None

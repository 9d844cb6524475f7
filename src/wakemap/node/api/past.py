"""The calls about past days, which a station answers, and the call by which it fetches them."""

import asyncio
import logging
import re
import time
from bisect import bisect_right
from collections.abc import AsyncIterator, Awaitable, Callable
from datetime import date
from functools import partial, wraps
from itertools import count, groupby
from typing import Annotated, Any, Literal

from aiohttp import web
from msgspec import Meta, field

from wakemap import gis
from wakemap.credentials import Bundle
from wakemap.history import places
from wakemap.node import inputs
from wakemap.node.api import http
from wakemap.node.api.questions import Questions
from wakemap.node.past import messages
from wakemap.node.past.gathering import Gathering
from wakemap.node.past.keeping import Keeping
from wakemap.node.past.relaying import Relaying
from wakemap.node.past.station import Station
from wakemap.node.reading.admission import Admission
from wakemap.node.reading.recall import Recall
from wakemap.node.reading.views import Views
from wakemap.node.refusal import Refusal
from wakemap.replication import Face

_MOST_DAYS, _MOST_CELLS, _MOST_WAITING = 3660, 400_000, 64
_MOST_LOAD, _LIGHT = 2.0, 0.05
"""The largest question weighs 1. Those that are not light may weigh so much together."""
_TICK_S, _ROOM_EVERY_TICKS = 1.0, 60
_Day = Annotated[str, Meta(description="At a station: a day of the fleet, as 2020-12-01.")]
_PERIODS: dict[str | None, Callable[[date], object]] = {
    None: lambda _: None,
    "day": lambda day: day,
    "week": lambda day: day.isocalendar()[:2],
    "month": lambda day: day.replace(day=1),
}

log = logging.getLogger(__name__)


class DaysQuery(inputs.Query):
    first: _Day = field(default="", name="from")
    last: _Day = field(default="", name="to")
    by: Literal["day", "week", "month"] | None = None
    whole: Annotated[bool, Meta(description="503 while anything is `missing`.")] = False

    def periods(self) -> list[range]:
        first, last = _day("from", self.first), _day("to", self.last)
        if last < first:
            raise Refusal(400, f"`to` is {self.last}, which is before `from`; swap them")
        if last - first >= _MOST_DAYS:
            raise Refusal(400, f"that is {last - first + 1:,} days; ask for {_MOST_DAYS:,} at most")
        parts = groupby(
            range(first, last + 1), lambda day: _PERIODS[self.by](date.fromordinal(day))
        )
        return [range(days[0], days[-1] + 1) for days in (list(part) for _, part in parts)]


def _day(name: str, text: str) -> int:
    if not text:
        raise Refusal(400, f"`{name}` is missing; give both `from` and `to`, as 2020-12-01")
    if not re.fullmatch(r"\d{4}-\d\d-\d\d", text):
        why = (
            f"`{name}` is {text!a:.40}, which is no date; write year, month and day, as 2020-12-01"
        )
        raise Refusal(400, why)
    try:
        return date.fromisoformat(text).toordinal()
    except ValueError as error:
        raise Refusal(400, f"`{name}` is {text}, which is no date: {error}") from None


def require_a_station(craft: Face, does: str) -> None:
    if not craft.is_station:
        roster = craft.roster
        stations = [*map(roster.name, sorted(roster.stations - roster.retired))]
        remedy = "this fleet has none; make one with `wakemap add DIR --shore`"
        remedy = f"ask {' or '.join(stations)}" if stations else remedy
        raise Refusal(400, f"only a shore station {does}: {remedy}", stations=stations)


_OF_DAYS = DaysQuery.__struct_encode_fields__
_Placed = Callable[[], places.Place]


class PastCalls:
    def __init__(
        self,
        bundle: Bundle,
        craft: Face,
        keeping: Keeping,
        station: Station,
        gathering: Gathering,
        relaying: Relaying,
        questions: Questions,
        reading: tuple[Admission, Views, Recall],
    ) -> None:
        self._bundle, self._craft, self._questions = bundle, craft, questions
        self._keeping, self._gathering, self._grid = keeping, gathering, station.grid
        self._admission, self._views, self._recall = reading
        self._station, self._relaying, self._waiting, self._load = station, relaying, 0, 0.0

    async def running(self, _: web.Application) -> AsyncIterator[None]:
        """For as long as the API is served."""
        keeping = self._keeping
        own = (
            self._station.run()
            if self._craft.is_station
            else keeping.holdings.take_over(keeping.folder)
        )
        tasks = [*map(asyncio.create_task, (self._tend(), own))]
        yield
        for task in tasks:
            task.cancel()
        await self._gathering.close()

    async def _tend(self) -> None:
        for tick in count():
            try:
                if not tick % _ROOM_EVERY_TICKS:
                    await self._keeping.check_room()
                await self._relaying.tend()
            except Exception:  # The map goes on, and answers say what the past lacks.
                log.exception("keeping the past has failed")
            await asyncio.sleep(_TICK_S)

    async def tallies(self, request: web.Request) -> web.Response:
        """A member's tallies. Only a station can write the body, or read the reply."""
        roster = self._craft.roster
        try:
            sent = bytes(await http.body(request))
            asker, asked = messages.opened(self._bundle, sent, messages.TallyRequest)
        except ValueError:
            raise Refusal(401, "only this fleet's stations make this call") from None
        if asker not in roster.stations - roster.retired or asked.to != self._craft.me:
            raise Refusal(401, "this is not from a station that serves, or not for this craft")
        try:
            reply = await self._keeping.answer(asked)
        except OSError as error:
            raise Refusal(503, f"this craft cannot read its past days: {error}") from None
        body = messages.sealed(self._bundle, reply, sent * (roster.format >= messages.PRIVATE_FROM))
        return web.Response(body=body, content_type=messages.MEDIA_TYPE)

    def beside(
        self, usual: http.Handler, dated: Callable[[web.Request], Awaitable[dict[str, Any]]]
    ) -> http.Handler:
        """A call goes to `dated` if it has any parameter of past days."""

        @wraps(usual)
        async def serve(request: web.Request) -> web.StreamResponse:
            if request.query.keys().isdisjoint(_OF_DAYS):
                return await usual(request)
            require_a_station(self._craft, "answers for past days")
            for name in request.query.keys() & {"period", "at", "hold", "patterns"}:
                raise Refusal(
                    400, f"`{name}` is not for past days; leave it out, or `from` and `to`"
                )
            if self._waiting >= _MOST_WAITING:
                raise Refusal(429, "too many questions about the past are waiting; retry later")
            self._waiting += 1
            try:
                return http.reply(request, await dated(request))
            finally:
                self._waiting -= 1

        return serve

    async def gate(self, request: web.Request) -> dict[str, Any]:
        query, body = (
            http.query(request, DaysQuery),
            await http.read_body(request, inputs.Positions),
        )
        return await self._answer(
            request, query, partial(places.GateLine, self._grid, self._questions.line(body))
        )

    async def zone(self, request: web.Request) -> dict[str, Any]:
        query, body = (
            http.query(request, DaysQuery),
            await http.read_body(request, inputs.Positions),
        )
        return await self._answer(
            request, query, partial(places.ZoneWater, self._grid, self._questions.polygon(body))
        )

    async def density(self, request: web.Request) -> dict[str, Any]:
        of_cells = [name for name in inputs.DensityQuery.__struct_fields__ if name in request.query]
        cells = http.query(request, inputs.DensityQuery, _OF_DAYS)
        query, box = http.query(request, DaysQuery, of_cells), cells.box(self._grid.area)
        if (total := cells.columns * cells.rows * len(query.periods())) > _MOST_CELLS:
            why = f"that is {total:,} cells in all periods; ask for {_MOST_CELLS:,} at most"
            raise Refusal(400, why)
        lon, lat = gis.centres(box, cells.columns, cells.rows)
        axes = {"lon": gis.unwrap(lon, 0).round(7).tolist(), "lat": lat.round(7).tolist()}
        placed = partial(places.DensityCells, self._grid, box, cells.columns, cells.rows)
        return await self._answer(request, query, placed, total) | axes

    async def _answer(
        self, request: web.Request, query: DaysQuery, placed: _Placed, cells: int = 0
    ) -> dict[str, Any]:
        periods = query.periods()
        days = range(periods[0].start, periods[-1].stop)
        await self._admission.admit(",".join(request.headers.getall(http.TOKEN_HEADER, ())))
        weight = max(len(days) / _MOST_DAYS, cells / _MOST_CELLS)
        if weight > _LIGHT and self._load + weight > _MOST_LOAD:
            raise Refusal(429, "too many long questions about the past are waiting; retry later")
        self._load += weight
        snapshot = self._views.snapshot()
        try:
            question = await self._station.question(days)
            lacked = question.lacking.craft or snapshot.fields.get("left_out", [])
            if query.whole and lacked:
                why = f"this station may lack some of these days from {len(lacked)} craft, such as"
                why += f" {lacked[0]}; retry, or leave out `whole` to see what is missing"
                raise Refusal(503, why, waiting_for=lacked)
            place = await asyncio.to_thread(placed)
            whole, each = await self._station.answer(question, place, periods)
        except OSError as error:
            why = f"this station cannot read its past ({error}); retry, or ask another"
            raise Refusal(503, why, waiting_for=[]) from None
        finally:
            self._load -= weight
        await self._recall.wait(snapshot.changes)
        known = self._station.days  # A row of next year must not become the last week.
        past = known[: bisect_right(known, self._grid.day(time.time()))] or known
        more = {
            "periods": query.by and each,
            "measured": [str(date.fromordinal(day)) for day in past[:1] + past[-1:]],
            "note": "" if whole["hours"] else _why_empty(known, days, bool(whole["missing"])),
            "short_of_room": [*map(self._craft.roster.name, self._gathering.short_of_room)],
        }
        fields = snapshot.fields | {"time_zone": self._grid.time_zone} | whole
        return fields | {name: value for name, value in more.items() if value}


def _why_empty(known: list[int], asked: range, lacks: bool) -> str:
    if lacks:
        return "this station lacks whatever was measured here on these days; see what is missing"
    if any(day in asked for day in known):
        return "no sensor watched this water on these days, or it lies outside the fleet's area"
    if not known:
        return "the fleet has no past yet, or all of it was discarded"
    first, last = (date.fromordinal(known[end]) for end in (0, -1))
    return f"nothing was measured on these days; the fleet's past runs from {first} to {last}"

"""A station's log of events, as a call and as a metric."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import suppress
from typing import Annotated, get_args

from aiohttp import web
from msgspec import Meta
from prometheus_client.core import GaugeMetricFamily

from wakemap.node import inputs
from wakemap.node.api import http
from wakemap.node.api.past import require_a_station
from wakemap.node.past.event_log import EventLog
from wakemap.node.past.noticing import Noticing
from wakemap.node.refusal import Refusal
from wakemap.past_replies import EventKind, LoggedEvents
from wakemap.replication import Face

_MOST_EVENTS, _RECENT_S = 1000, 86_400


class EventsQuery(inputs.Query):
    since: Annotated[
        int, Meta(ge=0, description="Only those after the one of this id, if it is here.")
    ] = 0


class EventCalls:
    def __init__(self, craft: Face, events: EventLog, noticing: Noticing) -> None:
        self._craft, self._log, self._noticing = craft, events, noticing

    async def running(self, _: web.Application) -> AsyncIterator[None]:
        """For as long as the API is served."""
        task = asyncio.create_task(self._noticing.run()) if self._craft.is_station else None
        yield
        if task:
            task.cancel()

    async def events(self, request: web.Request) -> web.Response:
        """Up to 1,000 of a station's events, the oldest first."""
        query = http.query(request, EventsQuery)
        require_a_station(self._craft, "keeps the events")
        try:
            events = self._log.since(query.since, _MOST_EVENTS)
        except OSError as error:
            raise Refusal(503, f"this station cannot read its events: {error}") from None
        return http.reply(request, LoggedEvents(events=events))

    def metric(self) -> GaugeMetricFamily:
        meaning = "At a station, 1 for the last event of a place or a craft, for a day"
        gauge = GaugeMetricFamily("wakemap_recent_event", meaning, labels=["kind", "about"])
        for kind in get_args(EventKind):
            gauge.add_metric([kind, ""], 0)
        with suppress(OSError):
            recent = (its for its in self._log.all() if -1 < time.time() - its["t"] < _RECENT_S)
            last = {(its.get("place"), its.get("craft")): its["kind"] for its in recent}
            for (place, craft), kind in last.items():
                gauge.add_metric([kind, place or craft or ""], 1)
        return gauge

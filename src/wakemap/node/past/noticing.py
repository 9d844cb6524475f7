"""A station notices what has changed at the named places and at the sensors, and logs it."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from datetime import date
from math import inf

from wakemap import changes, places
from wakemap.changes import Change, Traffic
from wakemap.history.places import GateLine, Place, ZoneWater
from wakemap.node.past.event_log import EventLog
from wakemap.node.past.station import Station
from wakemap.node.reading import sensing
from wakemap.past_replies import LoggedEvent
from wakemap.replication import Face

_LOGGED_DAYS = 28
_READ_DAYS = _LOGGED_DAYS + 14 * changes.WEEKS
"""The first weeks only give like weekdays, and the next tell whether a change had begun before."""
_SILENT_S = 300.0
_LEAST_PAUSE_S, _MOST_PAUSE_S, _PAUSE_FOR_WORK = 5.0, 600.0, 30
_WORDS = {
    "stopped": "traffic has stopped, or nearly",
    "closed": "the lane has closed, after days of next to no traffic",
    "opened": "the lane has opened",
    "leapt": "traffic has leapt",
}

log = logging.getLogger(__name__)


def _of_change(place: places.Place, change: Change) -> LoggedEvent:
    day, hours, value = change.day["from"], change.day["hours"], Traffic.of(change.day).value
    had = f"{value:.2f} vessels under way, against {change.usual:.2f}"
    if place.kind == "gate":
        had = f"{value * hours:,.0f} passages in {hours:.0f} h, against {change.usual * hours:,.0f}"
    text = f"{place.name}: {_WORDS[change.kind]}. {date.fromisoformat(day):%A} {day} had {had}"
    text += " on like weekdays."
    return LoggedEvent(id=0, t=0, kind=change.kind, text=text, place=place.name, day=day)


class Noticing:
    def __init__(
        self, craft: Face, station: Station, sensors: sensing.Sensing, events: EventLog
    ) -> None:
        self._craft, self._station, self._sensors, self._log = craft, station, sensors, events
        self._away_at: dict[int, float] = {}

    async def run(self) -> None:
        await asyncio.gather(self._repeat(self.look_at_places), self._repeat(self.look_at_sensors))

    async def _repeat(self, look: Callable[[], Awaitable[None]]) -> None:
        while True:
            began = time.process_time()
            try:
                if self._craft.ready:
                    await look()
            except OSError:  # The station logs what ails its disk.
                pass
            except Exception:  # The map goes on, and the next look finds the same.
                log.exception("looking for events has failed")
            pause_s = _PAUSE_FOR_WORK * (time.process_time() - began)
            await asyncio.sleep(min(max(pause_s, _LEAST_PAUSE_S), _MOST_PAUSE_S))

    async def look_at_places(self) -> None:
        """At the newest days that have ended, whenever their rows came."""
        station, grid, found = self._station, self._station.grid, list[LoggedEvent]()
        named, today = places.of_roster(self._craft.roster), grid.day(time.time())
        if not (named and (last := max((day for day in station.days if day < today), default=0))):
            return
        question = await station.question(range(last + 1 - _READ_DAYS, last + 1), asks_craft=False)
        days = [range(day, day + 1) for day in question.lacking.days]
        for place in named:
            kind: Callable[..., Place] = GateLine if place.kind == "gate" else ZoneWater
            water = await asyncio.to_thread(kind, grid, place.shape(grid.area))
            _, periods = await station.answer(question, water, days)
            recent = periods[-_LOGGED_DAYS]["from"]
            told = (its for its in changes.changes(periods) if its.day["from"] >= recent)
            found += (_of_change(place, change) for change in told)
        logged = {(its.get("place"), its.get("day"), its["kind"]) for its in self._log.all()}
        for event in sorted(found, key=lambda its: its["day"]):
            if (event["place"], event["day"], event["kind"]) not in logged:
                await self._log.add(event)

    async def look_at_sensors(self) -> None:
        """Of the craft in reach. The time for which one was off to recharge is no silence."""
        craft, last = self._craft, {its.get("craft"): its["kind"] for its in self._log.all()}
        away = {*craft.silent(), *craft.roster.retired}
        self._away_at |= dict.fromkeys(away & craft.readings.keys(), craft.now)
        for member, silences in sorted(self._sensors.silences().items()):
            name, state = craft.roster.name(member), sensing.state(silences, member not in away)
            silent_s, back_s = min(silences).seconds, craft.age_s(self._away_at.get(member, -inf))
            if last.get(name) == "silent" and state in ("traffic", "quiet"):
                text = f"{name}: its sensors report again."
                await self._log.add(LoggedEvent(id=0, t=0, kind="heard", text=text, craft=name))
            elif last.get(name) != "silent" == state and min(silent_s, back_s) >= _SILENT_S:
                text = f"{name}: its sensors are silent, so it watches no water."
                await self._log.add(LoggedEvent(id=0, t=0, kind="silent", text=text, craft=name))

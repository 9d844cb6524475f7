"""The craft that a client may talk to, and the key to them."""

import asyncio
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field, replace
from operator import attrgetter
from pathlib import Path
from typing import Any, Literal, Self

import aiohttp
import msgspec

from wakemap.area import Area
from wakemap.client._http import Attempt, ClientError, Endpoint, Unavailable, encode
from wakemap.client._trust import Timing
from wakemap.client._window import Window
from wakemap.errors import WakemapError
from wakemap.fleet import Running, takes_no_batches

Role = Literal["sensor", "operator"]
_AT_ONCE_S = 0.5


class _Greeting(msgspec.Struct, frozen=True):
    fleet: str
    area: Area


@dataclass(frozen=True, slots=True)
class Target:
    craft: dict[str, str]
    """API addresses by name. A craft known only by its address has that for a name."""
    key: str = field(repr=False)
    ca: Path | None = None
    fleet: Path | None = None
    area: Area | None = None
    reread_key: Callable[[], str] | None = None
    """Gives the key as its file has it now, if it came from one."""
    stations: tuple[str, ...] = ()
    """Those of `craft` that are known to be."""

    @property
    def apis(self) -> list[str]:
        return list(self.craft.values())

    @classmethod
    def of_fleet(
        cls, folder: Path, role: Role, craft: str | None = None, sends: bool = True
    ) -> Self:
        """All the craft, or the one named, of the fleet that runs in `folder`.

        Only a sensor that `sends` batches gets no stations.
        """
        running = Running.load(folder)
        stations = tuple(one.name for one in running.shore if craft in (None, one.name))
        sends = sends and role == "sensor"
        if sends and craft in stations:
            raise ClientError(takes_no_batches(craft, [one.name for one in running.craft]))
        listed = running.craft if sends else running.members
        apis = {one.name: one.api for one in listed if craft in (None, one.name)}
        if craft is not None and not apis:
            raise ClientError(
                f"{folder} has no {craft}, or has retired it; its running.json lists the craft"
            )
        key_of, ca = attrgetter(f"{role}_key"), Path(running.ca) if running.ca else None
        found = cls(
            apis, key_of(running), ca, folder, running.area, lambda: key_of(Running.load(folder))
        )
        return replace(found, stations=stations if role == "operator" else ())

    def only(self, names: Iterable[str]) -> Self:
        return replace(self, craft={name: self.craft[name] for name in names})

    def endpoint(self, http: aiohttp.ClientSession, craft: str) -> Endpoint:
        return Endpoint(http, self.craft[craft], self.key, self.reread_key)

    def renewed(self) -> Self:
        """With the key that its file has now."""
        with suppress(OSError, WakemapError):
            return replace(self, key=(self.reread_key and self.reread_key()) or self.key)
        return self

    async def poll(
        self,
        http: aiohttp.ClientSession,
        path: str,
        timeout_s: float,
        method: str = "GET",
        body: Mapping[str, Any] | None = None,
    ) -> dict[str, Attempt]:
        """One call at every craft at once."""
        data = None if body is None else encode(body)
        calls = [Endpoint(http, a, self.key).call(method, path, timeout_s, data) for a in self.apis]
        return dict(zip(self.craft, await asyncio.gather(*calls), strict=True))

    async def survey(
        self, http: aiohttp.ClientSession, path: str, timeout_s: float
    ) -> dict[str, Attempt]:
        """Likewise a GET, but no faster than the link allows, so it may take longer."""
        endpoints = {api: Endpoint(http, api, self.key) for api in self.apis}
        attempts = await Window(timeout_s).each(
            self.apis, lambda api, silence_s: endpoints[api].call("GET", path, silence_s)
        )
        return dict(zip(self.craft, attempts, strict=True))

    async def with_stations_first(self, http: aiohttp.ClientSession) -> Self:
        """Only those that answer at once, so that one which is off holds nobody up."""
        news_s = Timing.first_wait_s * (len(self.stations) > 1)  # A first call may await any.
        health = await self.only(self.stations).poll(http, "/healthz", _AT_ONCE_S + news_s)
        return self.only([*(name for name in health if health[name].status == 200), *self.craft])

    async def order_settling(self, http: aiohttp.ClientSession, craft: Iterable[str]) -> None:
        """Through the first of these that takes the order. It passes that on to all."""
        for name in craft:
            if (await self.endpoint(http, name).call("POST", "/v1/settle", 5)).status == 202:
                return

    async def greet(
        self, http: aiohttp.ClientSession, timeout_s: float = 5
    ) -> tuple[str, Area, list[str]]:
        """The fleet's id and area, and the names of the craft that answer a sensor.

        Raises `Unavailable` if none does, or if the key is wrong and its file may yet be mended.
        """
        polled = await self.poll(http, "/v1/area", timeout_s)
        attempts = sorted(polled.values(), key=lambda attempt: not attempt.status)
        answers = {name: a for name, a in polled.items() if a.status == 200}
        for answer in answers.values():
            if why := answer.reply.get("no_batches"):
                raise ClientError(f"{answer.api}: {why}")
        if not answers:
            if wrong := [a for a in attempts if a.denied or a.status in (400, 404)]:
                rotated = wrong[0].status == 401 and self.reread_key
                failure = Unavailable if rotated else ClientError
                raise failure(wrong[0].error, wrong[0].status, wrong[0].reply)
            raise Unavailable(f"no craft answers. {attempts[0].error}")
        try:
            fleets = {msgspec.convert(answer.reply, _Greeting) for answer in answers.values()}
        except msgspec.ValidationError as error:
            raise ClientError(f"this is not a craft's API: {error}") from error
        if len(fleets) > 1:
            raise ClientError("these craft belong to different fleets")
        greeting = fleets.pop()
        return greeting.fleet, greeting.area, list(answers)

"""What an export asks of a craft. All of it comes from one map, which the craft holds."""

from dataclasses import fields, replace
from typing import Any
from urllib.parse import quote, urlencode

import msgspec
import numpy as np

from wakemap.area import Area, Floats
from wakemap.client import ClientError, Operator, Velocities
from wakemap.errors import WakemapError
from wakemap.gis import Grid, axes, unwrap

_POINTS_AT_ONCE = 2000
"""In a real harbour their answer takes 100 MB once it is decoded."""


class Source:
    """A craft's map, or the part of it that the patterns of `pattern_ids` make.

    Any call may raise a `ClientError` of status 410, if the craft has let go of that map.
    """

    def __init__(
        self, operator: Operator, step_m: float | None, pattern_ids: tuple[str, ...], period: str
    ) -> None:
        self._operator = operator
        self._step_m = step_m
        self.period = period
        status = operator.status()
        self.area = msgspec.convert(status["area"], Area)
        self._hold = "new"
        self._listing = listing = self._read("/v1/patterns", "all")
        self._hold = listing["digest"]
        self.facts = {"craft": status["craft"]} | {
            fact: listing[fact] for fact in ("measurements", "version", "token", "digest")
        }
        self._chosen = set(map(self._resolve, pattern_ids))

    def _read(self, path: str, period: str, body: dict[str, Floats] | None = None) -> Any:
        query = urlencode({"period": period, "hold": self._hold})
        return self._operator.read(f"{path}?{query}", body)

    def _resolve(self, name: str) -> str:
        try:
            found = self._read(f"/v1/patterns/{quote(name, safe='')}", "all")["pattern"]
        except ClientError as error:
            if error.status == 404:
                why = f"there is no pattern {name!r}; see `wakemap patterns`"
                raise WakemapError(why) from None
            raise
        if found["state"] == "unlisted":
            raise WakemapError(f"{name!r} no longer passes for a pattern; see `wakemap patterns`")
        return str(found["id"])

    @property
    def credit(self) -> str:
        seen = f"{self.facts['measurements']:,} measurements, as seen by {self.facts['craft']}"
        return f"{seen} ({'all traffic so far' if self.period == 'all' else 'the present'})"

    def patterns(self) -> dict[str, dict[str, Any]]:
        """By id, dormant ones too."""
        return {pattern["id"]: pattern for pattern in self._listing["patterns"]}

    def flows(self) -> dict[str, Any]:
        flows = self._read("/v1/flows", self.period)["flows"]
        if self._chosen:
            flows["features"] = [f for f in flows["features"] if f["id"] in self._chosen]
        return flows

    def coastline(self) -> dict[str, Any] | None:
        try:
            return self._operator.read("/v1/coastline")
        except ClientError as error:
            if error.status == 404:
                return None
            raise

    def grid(self) -> Grid:
        lon, lat = axes(self.area, self._step_m)
        every_lon, every_lat = (each.ravel() for each in np.meshgrid(unwrap(lon, 0), lat))
        firsts = range(0, every_lon.size, _POINTS_AT_ONCE)
        pages = [self._page(first, every_lon, every_lat) for first in firsts]
        columns = map(np.concatenate, zip(*pages, strict=True))
        return Grid(lon, lat, Velocities((len(lat), len(lon)), *columns))

    def _page(self, first: int, lon: Floats, lat: Floats) -> list[Any]:
        """The chosen candidates' columns. No file has `parts`, which take most of the memory."""
        span = slice(first, first + _POINTS_AT_ONCE)
        reply = self._read("/v1/velocity", self.period, {"lon": lon[span], "lat": lat[span]})
        found = Velocities.of((len(reply["points"]),), reply["points"], reply["densities"])
        found = replace(found, point=found.point + first, parts=np.full_like(found.parts, None))
        keep = np.array([not self._chosen or name in self._chosen for name in found.pattern], bool)
        return [getattr(found, field.name)[keep] for field in fields(found)[1:]]

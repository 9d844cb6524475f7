"""What an export asks of a craft. All of it comes from one map, which the craft holds."""

from dataclasses import fields, replace
from datetime import UTC, datetime
from typing import Any
from urllib.parse import quote, urlencode

import msgspec
import numpy as np

from wakemap.area import Area, Floats
from wakemap.client import ClientError, Densities, Operator, Velocities
from wakemap.errors import WakemapError
from wakemap.gis import Box, Grid, axes, bounds, unwrap
from wakemap.velocities import MAX_CELLS_ACROSS

_POINTS_AT_ONCE = 2000
"""In a real harbour their answer takes 100 MB once it is decoded."""
_EVER = {"period": "all"}


class Source:
    """A craft's map, or the part of it that the patterns of `pattern_ids` make.

    Any call may raise a `ClientError` of status 410, if the craft has let go of that map.
    """

    def __init__(
        self,
        operator: Operator,
        step_m: float | None,
        pattern_ids: tuple[str, ...],
        period: str,
        at: float | None = None,
    ) -> None:
        self._operator = operator
        self._step_m = step_m
        self.period, self.at = period, at
        self._when: dict[str, Any] = {"period": period} if at is None else {"at": at}
        status = operator.status()
        self.area = msgspec.convert(status["area"], Area)
        self._hold = "new"
        self._listing = listing = self._read("/v1/patterns", _EVER)
        self._hold = listing["digest"]
        self.facts = {"craft": status["craft"]} | {
            fact: listing[fact] for fact in ("measurements", "version", "token", "digest")
        }
        self._chosen = set(map(self._resolve, pattern_ids))
        self._area_water = self.water(bounds(self.area), 50)

    def _read(self, path: str, query: dict[str, Any], body: dict[str, Floats] | None = None) -> Any:
        return self._operator.read(f"{path}?{urlencode(query | {'hold': self._hold})}", body)

    def _resolve(self, name: str) -> str:
        try:
            found = self._read(f"/v1/patterns/{quote(name, safe='')}", _EVER)["pattern"]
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
        if self.at is not None:
            return f"{seen} (as usual on a {datetime.fromtimestamp(self.at, UTC):%A at %H:%M} UTC)"
        return f"{seen} ({'all traffic so far' if self.period == 'all' else 'the present'})"

    def patterns(self) -> dict[str, dict[str, Any]]:
        """By id, dormant ones too."""
        return {pattern["id"]: pattern for pattern in self._listing["patterns"]}

    def flows(self) -> dict[str, Any]:
        flows = self._read("/v1/flows", self._when)["flows"]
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

    @property
    def unwatched_share(self) -> float:
        """Of the area, land included. Rounded to hundredths."""
        return round(float(np.mean(self._area_water.watched_s == 0)), 2)

    @property
    def box(self) -> Box:
        """Around the grid: the area, and the patterns that reach beyond it."""
        lon, lat = self._axes(None)
        half_lon, half_lat = (lon[1] - lon[0]) / 2, (lat[1] - lat[0]) / 2
        return lon[0] - half_lon, lat[0] - half_lat, lon[-1] + half_lon, lat[-1] + half_lat

    def water(self, box: Box, cells: int = MAX_CELLS_ACROSS) -> Densities:
        """Of so many cells each way, by rows from the south."""
        edges = dict(zip(("west", "south", "east", "north"), map(float, box), strict=True))
        reply = self._read("/v1/density", self._when | edges | {"columns": cells, "rows": cells})
        return Densities.of((cells, cells), [reply])

    def grid(self) -> Grid:
        lon, lat = self._axes(self._step_m)
        every_lon, every_lat = (each.ravel() for each in np.meshgrid(unwrap(lon, 0), lat))
        firsts, shape = range(0, every_lon.size, _POINTS_AT_ONCE), (len(lat), len(lon))
        pages = [self._page(first, every_lon, every_lat) for first in firsts]
        densities = Densities.of(shape, [reply for reply, _ in pages])
        columns = map(np.concatenate, zip(*(columns for _, columns in pages), strict=True))
        return Grid(lon, lat, Velocities(shape, densities, *columns))

    def _axes(self, step_m: float | None) -> tuple[Floats, Floats]:
        return axes(self.area, step_m, [pattern["extent"] for pattern in self.patterns().values()])

    def _page(self, first: int, lon: Floats, lat: Floats) -> tuple[dict[str, Any], list[Any]]:
        """The reply without its candidates, and the chosen ones' columns. No file has `parts`,
        which take most of the memory."""
        span = slice(first, first + _POINTS_AT_ONCE)
        reply = self._read("/v1/velocity", self._when, {"lon": lon[span], "lat": lat[span]})
        found = Velocities.of((len(reply["points"]),), [reply])
        found = replace(found, point=found.point + first, parts=np.full_like(found.parts, None))
        keep = np.array([not self._chosen or name in self._chosen for name in found.pattern], bool)
        del reply["points"]
        return reply, [getattr(found, field.name)[keep] for field in fields(found)[2:]]

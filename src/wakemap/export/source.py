"""What an export asks of a craft."""

from dataclasses import fields
from typing import Any

import msgspec
import numpy as np

from wakemap.area import Area
from wakemap.client import ClientError, Operator, Velocities
from wakemap.errors import WakemapError
from wakemap.gis import Grid, axes, unwrap


class Source:
    """A craft's map, or the part of it that the patterns of `pattern_ids` make."""

    def __init__(
        self, operator: Operator, step_m: float | None, pattern_ids: tuple[str, ...], period: str
    ) -> None:
        self._operator = operator
        self._step_m = step_m
        self.period = period
        self.status = operator.status()
        self.area = msgspec.convert(self.status["area"], Area)
        self._chosen = set(map(self._resolve, pattern_ids))

    def _resolve(self, name: str) -> str:
        if (found := self._operator.resolve(name)) is None:
            raise WakemapError(f"there is no pattern {name!r}; see `wakemap patterns`")
        return found

    @property
    def credit(self) -> str:
        seen = f"{self.status['measurements']:,} measurements, as seen by {self.status['craft']}"
        return f"{seen} ({'all traffic so far' if self.period == 'all' else 'the present'})"

    def patterns(self) -> dict[str, dict[str, Any]]:
        """By id, dormant ones too."""
        return {pattern["id"]: pattern for pattern in self._operator.patterns("all")["patterns"]}

    def flows(self) -> dict[str, Any]:
        flows = self._operator.flows(self.period)["flows"]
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
        found = self._operator.velocity(self.period, lon=unwrap(lon, 0), lat=lat[:, None])
        if self._chosen:
            keep = np.array([name in self._chosen for name in found.pattern], bool)
            kept = (getattr(found, field.name)[keep] for field in fields(found)[1:])
            found = Velocities(found.shape, *kept)
        return Grid(lon, lat, found)

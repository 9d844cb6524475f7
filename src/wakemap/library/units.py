"""Between a user's metres and seconds, and those of the harbour that the model was made for."""

from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from msgspec import structs

from wakemap import model
from wakemap.area import MARGIN_M, MAX_SPEED_M_S, Area
from wakemap.batch import Batch, Disc, Polygon, Squares, Watch
from wakemap.errors import WakemapError
from wakemap.node.inputs import require

LEAST_SCALE = 0.001
"""At this, the year 2100 is still a time that the model can hold."""
_SPEED_POWER = 1 / 3
"""At a scale of 0.01, a walker becomes a vessel at 12 knots. See journal/the-library.md."""


@dataclass(frozen=True)
class Units:
    """What the model's metre, metre a second and second each are to the user."""

    metre: float

    @property
    def speed(self) -> float:
        return float(self.metre**_SPEED_POWER)

    @property
    def second(self) -> float:
        return self.metre / self.speed

    def batch(self, rows: Batch) -> Batch:
        """For the model, which has no clock here, and so no use for ages."""
        x, y = rows.x / self.metre, rows.y / self.metre
        vx, vy = rows.vx / self.speed, rows.vy / self.speed
        why = f"at a `scale` of {self.metre:g}"
        far_m, fast_m_s = MARGIN_M * self.metre, MAX_SPEED_M_S * self.speed
        require(Area().distance_m(x, y) <= MARGIN_M, f"lies over {far_m:g} m from the area, {why}")
        require(np.hypot(vx, vy) <= MAX_SPEED_M_S, f"moves faster than {fast_m_s:.3g} m/s, {why}")
        seconds = None if rows.seconds is None else rows.seconds / self.second
        watch = rows.watch and self._watch(rows.watch)
        return Batch(rows.t / self.second, x, y, vx, vy, rows.track, watch, seconds=seconds)

    def _watch(self, watch: Watch) -> Watch:
        water = watch.water
        if not isinstance(water, Squares):
            lengths = (np.divide(its, self.metre).tolist() for its in structs.astuple(water))
            water = Disc(*lengths) if isinstance(water, Disc) else Polygon(*map(tuple, lengths))
        elif self.metre != 1:
            raise WakemapError("with a `scale`, give the `watch` as a disc or a `polygon`")
        t, seconds = watch.t / self.second, watch.seconds / self.second
        return Watch(t, seconds, water, watch.source, watch.ais)

    def pattern(self, found: model.Pattern) -> model.Pattern:
        return structs.replace(
            found,
            extent=tuple(edge * self.metre for edge in found.extent),
            closed=found.closed and tuple(edge * self.metre for edge in found.closed),
            speed_m_s=round(found.speed_m_s * self.speed, 3),
            first_seen=found.first_seen * self.second,
            last_seen=found.last_seen * self.second,
        )

    def candidates(self, found: model.Candidates) -> model.Candidates:
        speed, parts = self.speed, found.parts
        return replace(
            found,
            mean=found.mean * speed,
            cov=found.cov * speed**2,
            mean_cov=found.mean_cov * speed**2,
            parts=replace(parts, mean=parts.mean * speed, cov=parts.cov * speed**2),
            density=found.density / self.metre**2,
        )

    def water(self, said: dict[str, list[Any]]) -> dict[str, Any]:
        """The lists of `answers.water`."""
        factors = dict.fromkeys(("watched_s", "last_watched", "last_watched_margins"), self.second)
        factors["density_margins"] = self.metre**-2
        return said | {name: np.array(said[name], float) * by for name, by in factors.items()}

"""What a user can ask of a map, whether it is in this process or behind a craft's API."""

from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Protocol

import numpy as np

from wakemap.area import Floats
from wakemap.lab.worlds.flows import Ints
from wakemap.library import likelihood
from wakemap.model import Parts, Period

if TYPE_CHECKING:
    from wakemap.client import Operator
    from wakemap.model import FleetMap


@dataclass(frozen=True)
class Answers:
    """The listed patterns' ids, and the candidates for some points, a row each."""

    ids: list[str]
    point: Ints
    pattern: Ints
    """An index into `ids`, or -1 for traffic that fits no pattern."""
    weight: Floats
    mean: Floats
    cov: Floats
    mean_cov: Floats
    parts: Parts | None = None
    density: Floats = field(default_factory=lambda: np.zeros(0))
    """For each point."""
    vessels: float = 0
    """On all the listed patterns."""

    def log_densities(self, velocity: Floats) -> Floats:
        """For each candidate, log(weight * the density of its point's velocity)."""
        return likelihood.log_densities(self, self.parts, velocity[self.point])


class Source(Protocol):
    def __call__(self, xy: Floats) -> Answers: ...


def from_map(fleet_map: "FleetMap") -> Source:
    def ask(xy: Floats) -> Answers:
        found = fleet_map.velocity(xy[:, 0].copy(), xy[:, 1].copy())
        ids = [pattern.id for pattern in fleet_map.patterns]
        vessels = sum(pattern.vessels for pattern in fleet_map.patterns)
        columns = found.point, found.pattern, found.weight, found.mean, found.cov, found.mean_cov
        return Answers(ids, *columns, found.parts, found.density, vessels)

    return ask


def from_operator(operator: "Operator", period: Period = "present") -> Source:
    """A pattern that is unlisted between the two calls counts as no pattern."""

    def ask(xy: Floats) -> Answers:
        found = operator.velocity(period=period, x=xy[:, 0], y=xy[:, 1])
        patterns = operator.patterns(period)["patterns"]
        ids = [pattern["id"] for pattern in patterns]
        index = {name: i for i, name in enumerate(ids)}
        pattern = np.array([index.get(name, -1) for name in found.pattern], dtype=np.int64)
        mean = np.column_stack([found.vx, found.vy])
        listed = [(at, part) for at, parts in enumerate(found.parts) for part in parts or ()]
        parts = Parts(
            np.array([at for at, _ in listed], int),
            np.array([part["weight"] for _, part in listed]),
            np.reshape([(part["vx"], part["vy"]) for _, part in listed], (-1, 2)),
            np.reshape([part["cov"] for _, part in listed], (-1, 2, 2)),
        )
        columns = found.point, pattern, found.weight, mean, found.cov, found.mean_cov
        density = np.zeros(len(xy))
        density[found.point] = np.nan_to_num(found.density)
        return Answers(
            ids, *columns, parts, density, sum(pattern["vessels"] for pattern in patterns)
        )

    return ask

"""Vessels under way. One that ends its voyage is replaced by a new one at the flow's entry."""

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.lab.worlds.flows import Flows, Ints

SPEED_LAWS = ("normal", "skewed", "uniform")
TIDE_S, TIDE_M = 3 * 3600, 400_000
"""Its period and wavelength. It is four times as quick as the real one, to keep runs short."""


def _speed_factors(law: str, spread: Floats, rng: np.random.Generator) -> Floats:
    """Each vessel's own speed as a multiple of its pattern's: mean 1, deviation `spread`."""
    count = len(spread)
    if law == "skewed":
        unit = (rng.gamma(6, size=count) - 6) / np.sqrt(6)
    elif law == "uniform":
        unit = rng.uniform(-np.sqrt(3), np.sqrt(3), count)
    else:
        unit = rng.standard_normal(count)
    return np.maximum(1 + spread * unit, 0.25)


def tide_factors(tide: float, now_s: float, xy: Floats) -> Floats:
    return 1 + tide * np.sin(2 * np.pi * (now_s / TIDE_S - xy[:, :1] / TIDE_M))


class Vessels:
    """A vessel keeps its own speed factor for life, and weaves slowly about its course.

    `weave` is the standard deviation of that sideways velocity, as a fraction of the mean speed,
    and `sheer` that of a further one which it keeps for life.
    A `tide` changes all speeds by up to that share, as a wave that runs east.
    """

    def __init__(
        self,
        flows: Flows,
        counts: Ints,
        speed_law: str,
        weave: float,
        sheer: float,
        tide: float,
        rng: np.random.Generator,
    ) -> None:
        self._flows, self._weave, self._rng = flows, weave, rng
        self._tide = tide
        self.pattern = np.repeat(np.arange(len(flows)), counts)
        count = len(self.pattern)
        self.id = np.arange(count)
        self.xy = np.concatenate([flows.sample(k, int(n), rng) for k, n in enumerate(counts)])
        gradual = flows.gradual[self.pattern]
        self._enter(gradual)
        wait_s = gradual * rng.random(count) * flows.transit_s[self.pattern]
        self.starts_s = flows.born_s[self.pattern] + wait_s
        self._factor = _speed_factors(speed_law, flows.spread[self.pattern], rng)
        self._phase = rng.uniform(0, 2 * np.pi, count)
        self._rad_s = 2 * np.pi / rng.uniform(60, 300, count)
        self._sheer = rng.normal(0, sheer, count) if sheer else 0
        self.now_s = 0.0
        self.velocity = self._own_velocity(flows.velocity(self.pattern, self.xy))
        self._previous = self.velocity

    @property
    def under_way(self) -> NDArray[np.bool_]:
        return self.starts_s <= self.now_s

    def advance(self, step_s: float) -> None:
        # Two-step Adams-Bashforth: Euler's method would carry vessels to the outside of bends.
        step = step_s * (1.5 * self.velocity - 0.5 * self._previous)
        self.xy = self.xy + step * self.under_way[:, None]
        self.now_s += step_s
        mean, sailing = self._flows.steer(self.pattern, self.xy)
        ended = ~sailing
        self._enter(ended)
        self.id = self.id + ended * len(self.id)
        mean[ended] = self._flows.velocity(self.pattern[ended], self.xy[ended])
        self._previous, self.velocity = self.velocity, self._own_velocity(mean)
        self._previous[ended] = self.velocity[ended]

    def _enter(self, which: NDArray[np.bool_]) -> None:
        entry = self._rng.integers(self._flows.entries.shape[1], size=which.sum())
        self.xy[which] = self._flows.entries[self.pattern[which], entry]

    def _own_velocity(self, mean: Floats) -> Floats:
        mean = mean * tide_factors(self._tide, self.now_s, self.xy)
        sideways = self._weave * np.sqrt(2) * np.sin(self._phase + self._rad_s * self.now_s)
        sideways += self._sheer
        return self._factor[:, None] * mean + sideways[:, None] * mean[:, ::-1] * (-1, 1)

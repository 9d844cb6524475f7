"""Traffic over days or years: vessels on arcs, reported seldom and with ids, as AIS gives them."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from wakemap.area import Floats
from wakemap.batch import MAX_ROWS, Batch

HOUR_S = 3600


@dataclass(frozen=True)
class Arc:
    """A lane. Positions are complex: x + iy in metres. Angles are radians from east."""

    middle: complex
    course: float
    length_m: float = 4000.0
    turn: float = 0.0
    """From end to end."""
    speed_m_s: float = 6.0
    width_m: float = 80.0
    vessels_an_hour: float = 600.0

    def at(self, along_m: Floats) -> tuple[np.ndarray, np.ndarray]:
        """The centre line and its direction, so far from the middle."""
        angle = self.turn * along_m / self.length_m
        chord = along_m * np.sinc(angle / (2 * np.pi)) * np.exp(1j * (self.course + angle / 2))
        return self.middle + chord, np.exp(1j * (self.course + angle))

    def voyages(self, rng: np.random.Generator, span_s: float, every_s: float) -> Floats:
        """Rows of t, x, y, vx, vy, vessel, for those that set out within `span_s`.

        Each holds a course off the lane's by Student's t, of 5 degrees of freedom and 1.5 degrees.
        """
        size = rng.poisson(self.vessels_an_hour * span_s / HOUR_S), 1
        speed = self.speed_m_s * rng.normal(1, 0.06, size)
        offset = np.exp(1j * np.radians(1.5) * rng.standard_t(5, size))
        steps = np.arange(int(1.4 * self.length_m / self.speed_m_s / every_s) + 1)
        sailed_s = every_s * (rng.random(size) + steps)
        along_m = speed * sailed_s * offset.real - self.length_m / 2
        centre, ahead = self.at(along_m)
        place = centre + 1j * ahead * (rng.normal(0, self.width_m, size) + along_m * offset.imag)
        velocity, t = speed * ahead * offset, rng.uniform(0, span_s, size) + sailed_s
        vessel = np.broadcast_to(rng.integers(1 << 50, size=size), t.shape)
        rows = np.stack([t, place.real, place.imag, velocity.real, velocity.imag, vessel], axis=-1)
        rows[..., 1:5] += rng.normal(0, (5, 5, 0.1, 0.1), (*t.shape, 4))
        return rows[np.abs(along_m) < self.length_m / 2]


def random_arc(rng: np.random.Generator, size_m: float, vessels_an_hour: float) -> Arc:
    """One that stays within a square of this size."""
    middle = complex(*rng.uniform(0.3, 0.7, 2)) * size_m
    course, turn, speed = rng.uniform((0, -0.8, 3), (2 * np.pi, 0.8, 12))
    return Arc(middle, course, 0.5 * size_m, turn, speed, vessels_an_hour=vessels_an_hour)


def batches(
    arcs: Sequence[Arc], rng: np.random.Generator, start_t: float, span_s: float, every_s: float
) -> Iterator[Batch]:
    """Full batches, in order of time, of the vessels that set out within `span_s`."""
    rows = np.concatenate([arc.voyages(rng, span_s, every_s) for arc in arcs])
    t, x, y, vx, vy, vessel = rows[rows[:, 0].argsort()].T
    whole = Batch(start_t + t, x, y, vx, vy, vessel.astype(np.int64))
    for first in range(0, len(t), MAX_ROWS):
        yield whole[first : first + MAX_ROWS]

"""Days of AIS reports from an invented estuary: winding channels, tugs, and ferries that stop.

Unlike a `World`, it has no true patterns. It is scored as a real file is, by its voyages.
"""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray
from scipy.ndimage import gaussian_filter1d

from wakemap.area import Floats
from wakemap.batch import Batch

Line = NDArray[np.complex128]
START_T = 1_767_600_000.0
_STEP_M, _REPORT_S, _DAY_S = 50.0, 60.0, 86_400


class Estuary:
    """A tree of channels: points `_STEP_M` apart, each with the next one towards the sea."""

    def __init__(self, seed: int) -> None:
        self._rng = rng = np.random.default_rng([seed, 7])
        self._points, self._seaward, self._width_m = [20_000 + 4000j], [-1], [600.0]
        self._dig(0, np.pi / 2, 26_000, 400)
        bay = (np.arange(len(self._points)) - rng.uniform(150, 300)) / 60
        self._width_m = list(self._width_m + 1200 * np.exp(-bay * bay))
        for side in rng.permutation([-1, -1, -1, 1, 1, 1]):
            mouth, heading = int(rng.integers(100, 450)), np.pi / 2 + side * rng.uniform(0.2, 1.6)
            self._dig(mouth, heading, rng.uniform(3000, 13_000), rng.uniform(100, 300))

    def reports(self, days: int) -> Batch:
        tracks = [*self._tugs(days), *self._ferries(days)]
        table = np.vstack([np.column_stack([z, np.full(len(z), i)]) for i, z in enumerate(tracks)])
        table = table[table[:, 0] < days * _DAY_S]
        t, x, y, vx, vy, vessel = table[np.argsort(table[:, 0])].T.copy()
        return Batch(START_T + t, x, y, vx, vy, vessel.astype(np.int64))

    def _dig(self, mouth: int, heading: float, length_m: float, width_m: float) -> None:
        steps = int(length_m / _STEP_M)
        bends = gaussian_filter1d(self._rng.normal(0, 5, steps), 25)
        self._seaward += [mouth, *range(len(self._points), len(self._points) + steps - 1)]
        self._points += list(self._points[mouth] + np.cumsum(np.exp(1j * (heading + bends))) * 50)
        self._width_m += [width_m] * steps

    def _way(self, start: int, end: int) -> list[int]:
        ways = [start], [end]
        for way in ways:
            while way[-1] > 0:
                way.append(self._seaward[way[-1]])
        shared = len(set(ways[0]) & set(ways[1]))
        return ways[0][: len(ways[0]) - shared + 1] + ways[1][::-1][shared:]

    def _sail(self, start: int, end: int, speed_m_s: float, t: float) -> Floats:
        """(t, x, y, vx, vy) from one berth to another. Berths are on the bank."""
        rng, way = self._rng, self._way(start, end)
        line = gaussian_filter1d(np.array(self._points)[way], 6, mode="nearest")
        port = 1j * np.gradient(line) / (abs(np.gradient(line)) + 1e-9)
        width_m, run = np.array(self._width_m)[way], np.arange(len(way))
        wander = gaussian_filter1d(rng.normal(0, 2.5, len(way)), 30) + rng.normal(-0.2, 0.2)
        line += gaussian_filter1d(port * width_m * wander, 6, mode="nearest")
        for berth, edge, distance in (start, 0, run), (end, -1, run[::-1]):
            bank = self._points[berth] + self._width_m[berth] * np.exp(2.4j * berth)
            line += (bank - line[edge]) * np.exp(-distance / 8)
        speed = speed_m_s * np.sqrt(np.minimum((np.minimum(run, run[::-1]) + 0.1) / 10, 1))
        speed *= 1 + gaussian_filter1d(rng.normal(0, 1.4, len(way)), 20).clip(-0.5)
        times = t + np.cumsum(abs(np.gradient(line)) / speed)
        due = np.arange(times[0] + rng.uniform(0, 30), times[-1], _REPORT_S)
        at, velocity = (np.interp(due, times, z) for z in (line, np.gradient(line, times)))
        under_way = np.column_stack([due, at.real, at.imag, velocity.real, velocity.imag])
        under_way[:, 1:] += rng.normal(0, (5, 5, 0.15, 0.15), (len(due), 4))
        return np.vstack([under_way, (times[-1] + 30, line[-1].real, line[-1].imag, 0, 0)])

    def _tugs(self, days: int) -> Iterator[Floats]:
        rng = self._rng
        berths = np.append(np.unique(rng.integers(1, len(self._points) // 20, 20)) * 20, 0)
        for _ in range(50):
            speed = rng.uniform(2, 6) if rng.random() < 0.8 else rng.uniform(6, 14)
            legs, t, here = list[Floats](), rng.uniform(0, _DAY_S), rng.choice(berths)
            while not legs or t < days * _DAY_S:
                there = rng.choice(berths[berths != here])
                legs.append(self._sail(here, there, speed * rng.uniform(0.8, 1.2), t))
                t, here = legs[-1][-1, 0] + rng.exponential(_DAY_S / 2), there
            yield np.vstack(legs)

    def _ferries(self, days: int) -> Iterator[Floats]:
        rng = self._rng
        for _ in range(9):
            way: list[int] = []
            while len(way) < 30:
                way = self._way(*rng.integers(len(self._points), size=2))[: rng.integers(30, 300)]
            stops = [way[int(at)] for at in np.linspace(0, len(way) - 1, 2 + len(way) // 80)]
            stops, speed = stops + stops[-2:0:-1], rng.uniform(7, 13)
            for _ in range(rng.integers(1, 4)):
                legs: list[Floats] = []
                t = rng.uniform(0, 3600)
                while t < days * _DAY_S:
                    start, end = (stops[(len(legs) + k) % len(stops)] for k in (0, 1))
                    legs.append(self._sail(start, end, speed * rng.uniform(0.8, 1.2), t))
                    t = legs[-1][-1, 0] + rng.uniform(120, 900)
                    t += _DAY_S / 2 * (t % _DAY_S > _DAY_S / 2)
                yield np.vstack(legs)

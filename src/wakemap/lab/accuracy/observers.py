"""Ordinary ways to observe a `Harbour`: of any kind, pace, water, movement, shift and order."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from wakemap.area import Floats
from wakemap.batch import MAX_ROWS, SQUARE_M, Batch, Disc, Polygon, Squares, Watch, Water
from wakemap.lab.accuracy.timetables import DAY_S, HOUR_S, MIDDLE, Harbour

CRAFT = "craft-0", "craft-1", "craft-2"
_DOCK, _BEAT_M, _PATROL_M_S = 8000 + 8000j, 2500, 2.0
_CORNERS = np.array([-1 - 1j, 1 - 1j, 1 + 1j, -1 + 1j])


@dataclass(frozen=True)
class Observer:
    craft: str
    source: str
    kind: str
    shape: str
    movement: str
    order: str
    centre: complex
    range_m: float
    every_s: float
    batch_s: float
    detects: float
    hours: tuple[int, int]
    """Its shift's first hour of the day, and how many it has."""

    @classmethod
    def drawn(cls, rng: np.random.Generator, harbour: Harbour, source: str) -> "Observer":
        def one(*of: Any) -> Any:
            return of[rng.integers(len(of))]

        kind, days = one("radar", "radar", "no ids", "ais"), harbour.lasts_days
        every_s = one(30, 60, 60, 180) if days else one(2, 5, 10, 30, 60)
        movement = one("stands", "stands", "drifts", "patrols", "docks")
        first = int(rng.integers(24) if days else harbour.start_t // HOUR_S + rng.integers(2))
        shift = first, int(rng.integers(6, 14) if days else rng.integers(1, 4))
        return cls(
            craft=one(*CRAFT),
            source=source,
            kind=kind,
            shape=one("disc", "squares") if kind == "ais" else one("disc", "disc", "polygon"),
            movement=movement,
            order=one("in order", "in order", "overtaken", "backlog"),
            centre=MIDDLE + complex(*rng.normal(0, 700, 2)),
            range_m=one(1500, 2500, 4500),
            every_s=every_s,
            batch_s=every_s * max(360 // every_s if days else one(20, 60) // every_s, 1),
            detects=one(1, 1, 0.9),
            hours=shift if movement == "docks" or rng.random() < 0.3 else (0, 24),
        )

    def sees(self, t: Floats, z: Any) -> NDArray[np.bool_]:
        """Whether each place is in the water of the batch that has each time."""
        end_t = np.ceil(t / self.batch_s) * self.batch_s
        if self.shape == "squares":
            z = SQUARE_M * (z.real // SQUARE_M + 0.5 + 1j * (z.imag // SQUARE_M + 0.5))
        away = z - self._place(end_t)
        off_m = np.maximum(abs(away.real), abs(away.imag)) if self.shape == "polygon" else abs(away)
        return np.asarray((off_m < self.range_m) & self._is_on(end_t))

    def batches(self, rng: np.random.Generator, harbour: Harbour) -> list[tuple[float, Batch]]:
        """Each with the time at which it reaches its craft."""
        rows, found = harbour.reports(rng, self.every_s, self.kind != "ais"), []
        rows = rows[self.sees(rows[:, 0], rows[:, 1] + 1j * rows[:, 2])]
        rows = rows[rng.random(len(rows)) < self.detects]
        cut_t = rng.uniform(harbour.start_t, harbour.end_t)
        for t in np.arange(
            harbour.start_t + self.batch_s, harbour.end_t + 1, self.batch_s
        ).tolist():
            if not self._is_on(t):
                continue
            watch = Watch(t, self.batch_s, self._water(t), self.source, self.kind == "ais")
            own = rows[slice(*rows[:, 0].searchsorted([t - self.batch_s, t], "right"))]
            if self.order == "overtaken":
                t += rng.uniform(0, 3 * self.batch_s)
            elif self.order == "backlog" and cut_t < t < cut_t + HOUR_S / 2:
                t += HOUR_S / 2
            for part in np.array_split(own, len(own) // MAX_ROWS + 1):
                ids = None if self.kind == "no ids" else part[:, 5].astype(np.int64)
                when, x, y, vx, vy = part.T[:5].copy()
                found.append((t, Batch(when, x, y, vx, vy, ids, watch)))
        return found

    def _on_shift(self, t: Any) -> Any:
        return (t - 1 - self.hours[0] * HOUR_S) % DAY_S < self.hours[1] * HOUR_S

    def _is_on(self, t: Any) -> Any:
        return self._on_shift(t) | (self.movement == "docks")

    def _place(self, t: Any) -> Any:
        if self.movement == "docks":
            return np.where(self._on_shift(t), self.centre, _DOCK)
        radius_m = {"stands": 0, "drifts": 4, "patrols": _BEAT_M}[self.movement]
        return self.centre + radius_m * np.exp(1j * t * _PATROL_M_S / (radius_m or 1))

    def _water(self, t: float) -> Water:
        centre = complex(self._place(t))
        if self.shape == "disc":
            return Disc(centre.real, centre.imag, self.range_m)
        if self.shape == "polygon":
            corners = centre + self.range_m * _CORNERS
            return Polygon(tuple(corners.real.tolist()), tuple(corners.imag.tolist()))
        column, row = np.indices((32, 32))
        near = abs(SQUARE_M * (column + 0.5 + 1j * (row + 0.5)) - centre) < self.range_m
        return Squares(tuple(column[near].tolist()), tuple(row[near].tolist()))

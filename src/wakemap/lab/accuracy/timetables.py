"""Straight lanes with timetables, and moored vessels, whose true counts are known at any time."""

from dataclasses import dataclass

import numpy as np

from wakemap.area import Floats

MONDAY_T, HOUR_S, DAY_S = 1_767_571_200, 3600, 86_400
MIDDLE = 20_000 + 20_000j
ASIDE_M = 50
"""The deviation of a lane's vessels from its middle."""
_HOUR = np.arange(24)
_TIMETABLES = {
    "steady": np.ones(24),
    "by day": 0.1 + 0.9 * ((_HOUR >= 6) & (_HOUR < 20)),
    "by night": 1.0 * ((_HOUR < 5) | (_HOUR >= 21)),
    "rushes": 0.3 + 0.7 * np.isin(_HOUR, (7, 8, 9, 16, 17, 18)),
}


@dataclass(frozen=True)
class Lane:
    """Places are x + iy."""

    start: complex
    way: complex
    length_m: float
    left_t: Floats
    speed: Floats
    aside_m: Floats

    @classmethod
    def drawn(cls, rng: np.random.Generator, middle: complex, span: tuple[float, float]) -> "Lane":
        way, length_m = (
            rng.choice([-1, 1]) * np.exp(1j * rng.uniform(-0.15, 0.15)),
            rng.uniform(3500, 6000),
        )
        hours = np.arange(span[0] // HOUR_S - 1, span[1] // HOUR_S + 2).astype(int)
        due = (rng.uniform(12, 45) * _TIMETABLES[rng.choice(list(_TIMETABLES))])[
            hours % 24
        ].cumsum()
        turns = np.arange(int(due[-2])) + rng.random(int(due[-2]))
        left_t = np.interp(turns, np.append(0, due[:-1]), hours * HOUR_S)
        speed = rng.uniform(4, 9) * rng.normal(1, 0.05, len(turns))
        return cls(
            middle - way * length_m / 2,
            way,
            length_m,
            left_t,
            speed,
            rng.normal(0, ASIDE_M, len(turns)),
        )

    def passing_t(self, along_m: float) -> Floats:
        return self.left_t + along_m / self.speed


@dataclass(frozen=True)
class Harbour:
    start_t: float
    end_t: float
    lanes: list[Lane]
    moored: list[complex]

    @classmethod
    def drawn(cls, rng: np.random.Generator) -> "Harbour":
        """Of a few hours, or of a few days."""
        start_t = float(MONDAY_T + HOUR_S * rng.integers(168))
        hours = rng.integers(2, 7) if rng.random() < 0.5 else 24 * rng.integers(2, 6)
        span = start_t, start_t + HOUR_S * float(hours)
        lanes = [
            Lane.drawn(rng, MIDDLE + 1600j * k, span) for k in (0, -1, 1)[: rng.integers(2, 4)]
        ]
        berths = rng.random((rng.choice([0, 10, 30]), 2)) @ (800, 200j)
        return cls(*span, lanes, (MIDDLE - 400 + 700j + berths).tolist())

    @property
    def lasts_days(self) -> bool:
        return self.end_t - self.start_t >= DAY_S

    def reports(self, rng: np.random.Generator, every_s: float, in_scans: bool) -> Floats:
        """Rows of t, x, y, vx, vy and vessel, in order. Unless they come in scans, each vessel has
        a phase of its own, and moored ones report every three minutes."""
        found, first = [], 0
        for lane in self.lanes:
            count = len(lane.left_t)
            phase_s = (
                (self.start_t - lane.left_t) % every_s
                if in_scans
                else rng.uniform(0, every_s, count)
            )
            age_s = phase_s[:, None] + np.arange(
                0, lane.length_m / lane.speed.min(initial=9), every_s
            )
            vessel, _ = held = (age_s * lane.speed[:, None] < lane.length_m).nonzero()
            place = lane.start + lane.way * (
                age_s[held] * lane.speed[vessel] + 1j * lane.aside_m[vessel]
            )
            found.append(
                [
                    lane.left_t[vessel] + age_s[held],
                    place,
                    lane.way * lane.speed[vessel],
                    first + vessel,
                ]
            )
            first += count
        for number, berth in enumerate(self.moored, first):
            began_t = self.start_t + (0 if in_scans else rng.uniform(0, 180))
            t = np.arange(began_t, self.end_t, every_s if in_scans else 180)
            found.append(list(np.broadcast_arrays(t, berth, 0, number)))
        t, z, v, number = np.hstack(found)
        rows = np.transpose([t.real.round(3), z.real, z.imag, v.real, v.imag, number.real])
        rows += rng.normal(0, (0, 4, 4, 0.1, 0.1, 0), rows.shape)
        return np.asarray(rows[rows[:, 0].argsort(kind="stable")])

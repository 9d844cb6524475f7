"""What a craft's sensor makes of the vessels in its sector."""

from dataclasses import dataclass, replace

import numpy as np

from wakemap.area import Floats
from wakemap.batch import MAX_ROWS, Batch
from wakemap.lab.worlds.flows import Ints

AT_REST = -1
"""The label of a row from a moored or anchored vessel. Patterns are labelled 0, 1, 2..."""
CLUTTER = -2
"""The label of a false return."""


@dataclass(frozen=True)
class Sensor:
    salt: int
    """Makes track ids mean something only within this craft."""
    noise_m_s: float
    noise_m: float
    bias_m_s: Floats
    clock_s: float
    report_hz: float | None
    """Reports per vessel. None fills every batch, however many vessels there are."""
    tracks: bool
    track_life_s: float
    """A track is lost this often, and picked up again under a new id."""
    clutter_hz: float
    clutter_xy: Floats
    """The places that false returns come from."""

    def within(self, place: Floats, sight_m: float) -> "Sensor":
        """The same on a craft that moves, with only the reflectors that are in sight."""
        near = np.hypot(*(self.clutter_xy - place).T) < sight_m
        return self if near.all() else replace(self, clutter_xy=self.clutter_xy[near])

    def measure(self, states: Floats, rng: np.random.Generator) -> Floats:
        """Noisy copies of rows of x, y, vx, vy."""
        noise = (self.noise_m, self.noise_m, self.noise_m_s, self.noise_m_s)
        return states + rng.standard_normal(states.shape) * noise + (0, 0, *self.bias_m_s)

    def scan(
        self,
        states: Floats,
        ids: Ints,
        labels: Ints,
        second: int,
        start_t: float,
        rng: np.random.Generator,
    ) -> tuple[Batch, Ints]:
        """One second's batch and its true labels, given the vessels in sight as it begins."""
        false = min(rng.poisson(self.clutter_hz), MAX_ROWS // 2) if len(self.clutter_xy) else 0
        count = MAX_ROWS - false if len(ids) else 0
        if self.report_hz is not None:
            count = min(count, rng.poisson(self.report_hz * len(ids)))
        seen = np.resize(rng.permutation(len(ids)), count)
        rows, ids, labels = states[seen], ids[seen], labels[seen]
        ids = ids + ((second + ids * 37.3) // self.track_life_s).astype(np.int64) * 1_000_003
        if false:
            ghosts = np.column_stack(
                [
                    rng.choice(self.clutter_xy, false) + rng.normal(0, 40, (false, 2)),
                    rng.normal(0, 5, (false, 2)),
                ]
            )
            order = rng.permutation(count + false)
            rows = np.concatenate([rows, ghosts])[order]
            ids = np.concatenate([ids, rng.integers(1 << 31, size=false)])[order]
            labels = np.concatenate([labels, np.full(false, CLUTTER)])[order]
        offset_s = (np.arange(len(rows)) + rng.random()) / max(len(rows), 1)
        rows[:, :2] += rows[:, 2:] * offset_s[:, None]
        x, y, vx, vy = np.ascontiguousarray(self.measure(rows, rng).T)
        track = (ids * 48_271 + self.salt) % ((1 << 31) - 1) if self.tracks else None
        return Batch(start_t + second + self.clock_s + offset_s, x, y, vx, vy, track), labels

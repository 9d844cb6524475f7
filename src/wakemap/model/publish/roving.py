"""Tells whether a caller that says nothing moves, and what it has then watched.

It moves if the centre of its latest rows keeps shifting, by more than chance or their own
velocities explain, while their spread stays the same. It has then watched the discs around them.
"""

import math

import msgspec
import numpy as np

from wakemap.area import Floats
from wakemap.batch import Batch
from wakemap.model.publish import stays
from wakemap.model.publish.merging import Kept
from wakemap.model.settings import present as settings


class _Window(msgspec.Struct, array_like=True):
    start: float
    end: float
    sums: Floats = msgspec.field(default_factory=lambda: np.zeros(6))
    """Of w times 1, x, y, vx, vy, and x x + y y."""
    edges: Floats = msgspec.field(default_factory=lambda: np.full(4, -np.inf))
    """The greatest x, y, -x and -y."""

    @property
    def vessels(self) -> float:
        return float(self.sums[0]) / (self.end - self.start)

    @property
    def variance(self) -> float:
        _, x, y, _, _, squares = self.sums / self.sums[0]
        return float(squares - x * x - y * y) + 1e4

    def stay(self) -> stays.Table:
        """Few vessels do not reach to the edge of what was in sight."""
        half = (self.edges[:2] + self.edges[2:]) / 2
        radius = max(*half, min(math.hypot(*half), math.sqrt(2 * self.variance)), settings.SHIFT_M)
        radius *= 1 + 1 / (self.vessels + 2)
        x, y = self.edges[:2] - half
        return stays.one(self.start, self.end, sensor=stays.ASSUMED, x=x, y=y, rx=radius, ry=radius)

    def has_shifted_from(self, then: "_Window") -> bool:
        now, was = self.sums / self.sums[0], then.sums / then.sums[0]
        shift = now[1:3] - was[1:3]
        unsailed = shift - (now[3:5] + was[3:5]) / 2 * (self.end - then.end)
        chance = self.variance / self.vessels + then.variance / then.vessels
        far = shift @ shift > max(settings.SHIFT_CHANCE * chance, settings.SHIFT_M**2)
        alike = 0.4 < self.variance / then.variance < 2.5
        return bool(far and alike and 4 * unsailed @ unsailed > shift @ shift)


class Roving(msgspec.Struct):
    moved: bool = False
    """Whether a body has said so, and has thus only these stays."""
    kept: Kept = msgspec.field(default_factory=Kept)
    window: _Window | None = None
    anchor: _Window | None = None
    """Where its rows lay after their last shift."""
    shifts: float = 0.0
    """How often they have shifted, less one for each SHIFT_S."""

    @property
    def moves(self) -> bool:
        """What chance has shown at a sensor that stands is soon forgotten."""
        return self.moved or self.shifts > settings.SHIFTS

    def follow(self, batch: Batch, seconds: Floats, usual_s: float) -> None:
        """A window stays open until later rows come, since another sensor may yet add to it."""
        first_t, last_t, x, y = float(batch.t.min()), float(batch.t.max()), batch.x, batch.y
        window, slack_s = self.window, settings.WINDOW_S + usual_s
        full = window and window.end - window.start >= max(settings.WINDOW_S, 2 * usual_s)
        if window and full and not window.start <= (first_t + last_t) / 2 <= window.end:
            self.kept.extend(window.stay())
            self._judge(window)
            window = _Window(window.end, window.end)
        if window is None or not window.start - slack_s <= first_t <= window.end + slack_s:
            window = _Window(first_t - min(usual_s, settings.SLACK_S), first_t)
        self.window, window.end = window, max(window.end, last_t)
        window.sums += (
            np.array([np.ones(len(x)), x, y, batch.vx, batch.vy, x * x + y * y]) @ seconds
        )
        window.edges = np.maximum(window.edges, [x.max(), y.max(), -x.min(), -y.min()])

    def _judge(self, window: _Window) -> None:
        length_s = window.end - window.start
        if window.vessels < settings.SHIFT_VESSELS or length_s > settings.GAP_S:
            return
        change = -length_s / settings.SHIFT_S
        if self.anchor and window.end <= self.anchor.end:  # A second sensor, which trails.
            change -= 1
        if self.anchor is None or not 0 < window.end - self.anchor.end < settings.EPISODE_S:
            self.anchor = window
        elif window.has_shifted_from(self.anchor):
            self.anchor, change = window, change + 1
        self.shifts = max(self.shifts + change, 0.0)

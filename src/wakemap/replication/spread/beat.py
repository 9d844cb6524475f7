"""When a craft's frames go: on a beat of its own, and between beats for what cannot wait."""

from math import inf
from random import Random

from wakemap.replication.spread.airtime import LOSSY_FROM, Airtime

USUAL = 0.25, 4
"""A period, and the beats from one vector to the next: whole seconds, in which most counts rise
alike. An acknowledgement waits for a beat, so a longer period would take saves over 400 ms."""
LOSSY = 0.2, 5
"""There nothing goes between beats, since every added frame may collide."""
CROWDED = 0.5, 4
"""Among many, some neighbour's frame is always about to come."""
JAMMED = 1 / 3, 6
"""A long frame gets through only if no hidden sender has a beat meanwhile."""
CROWDED_FROM = 27
STRAY = 0.25
"""Of a period. Else two senders who cannot hear each other could collide for minutes on end."""
SPARED_S = 0.08
"""A beat that follows another frame so closely is left out."""


class Beat:
    def __init__(self, now: float, random: Random) -> None:
        self._random, self.period_s = random, USUAL[0]
        self.due_at = self._beat_at = self._grid_at = now + random.random() * self.period_s
        self._added_at = -inf
        self._beats = 0
        self.lossy = False

    def hurry(self, at: float, unless_by: float, even_if_lossy: bool = False) -> None:
        """Adds a frame, unless a beat comes by then."""
        if self._beat_at <= unless_by or (self.lossy and not even_if_lossy):
            self._added_at = -inf
        else:
            self.due_at = min(self.due_at, at)

    def strike(self, now: float, neighbours: int, airtime: Airtime) -> bool | None:
        """None if no frame is due; else whether the vector goes in it."""
        if now < self.due_at:
            return None
        if now < self._beat_at:
            self.due_at, self._added_at = self._beat_at, now
            return False
        self.lossy = airtime.loss > LOSSY_FROM
        pace = JAMMED if airtime.jammed else LOSSY if self.lossy else USUAL
        self.period_s, beats = CROWDED if neighbours >= CROWDED_FROM else pace
        self._grid_at = max(self._grid_at + self.period_s, now)
        self.due_at = self._beat_at = self._grid_at + STRAY * self.period_s * self._random.random()
        self._beats = (self._beats + 1) % beats
        spared = self._beats and now - self._added_at < SPARED_S
        return None if spared else not self._beats

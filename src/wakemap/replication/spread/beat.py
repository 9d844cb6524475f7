"""When a craft's frames go: on a beat of its own, and between beats for what cannot wait.

Where craft take `turns`, the beat is the start of its turn, and next to nothing goes between.
"""

from math import inf
from random import Random

from wakemap.replication.spread.turns import CYCLE_S, Turns

USUAL = CYCLE_S, 4
"""A period, and the beats from one vector to the next: whole seconds, in which most counts rise
alike."""
LOSSY = 0.2, 5
"""Without turns. There too nothing goes between beats, since every added frame may collide."""
CROWDED = 2 * CYCLE_S, 4
"""Among many, some neighbour's frame is always about to come."""
LOSSY_FROM = 0.08  # Between the 2% of a sound radio and the sixth that hidden senders spoil.
CROWDED_FROM = 27  # Neighbours. Of 300 craft, the busiest has 18 at 5 km, and 41 at 8 km.
STRAY = 0.25
"""Of a period. Without turns, two hidden senders could else collide for minutes on end."""
SPARED_S = 0.08
"""A beat that follows another frame so closely is left out."""


class Beat:
    def __init__(self, now: float, random: Random, turns: Turns) -> None:
        self._random, self._turns, self.period_s = random, turns, CYCLE_S
        self.due_at = self._beat_at = self._grid_at = turns.after(now)
        self._added_at = -inf
        self._beats, self._lossy = 0, False
        self.room = inf
        """The bytes of air time for the frames that are due. Out of turn, 0."""

    def hurry(self, at: float, unless_by: float, anyway: bool = False) -> None:
        """Adds a frame, unless a beat comes by then."""
        if self._beat_at <= unless_by or ((self._turns.kept or self._lossy) and not anyway):
            self._added_at = -inf
        else:
            self.due_at = min(self.due_at, at)

    def strike(self, now: float, neighbours: int, loss: float) -> bool | None:
        """None if no frame is due; else whether the vector goes in it."""
        turns, random = self._turns, self._random.random
        if now < self.due_at:
            return None
        if now < self._beat_at:
            self.due_at = self._beat_at
            self.room, self._added_at = (0, -inf) if turns.kept else (inf, now)
            return False
        self.room = turns.room(now - self._beat_at) if turns.kept else inf
        self._lossy = loss > LOSSY_FROM and not turns.kept
        self.period_s, beats = (
            CROWDED if neighbours >= CROWDED_FROM else LOSSY if self._lossy else USUAL
        )
        self._beats = (self._beats + 1) % beats
        unlisted = not self._beats and turns.review(now, loss)
        if turns.kept:
            self._beat_at = self._grid_at = turns.after(now + self.period_s - CYCLE_S / 2)
        else:
            self._grid_at = max(self._grid_at + self.period_s, now)
            self._beat_at = self._grid_at + STRAY * self.period_s * random()
        self.due_at = now + (self._beat_at - now) * random() if unlisted else self._beat_at
        spared = self._beats and now - self._added_at < SPARED_S
        return None if spared else not self._beats

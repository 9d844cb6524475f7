"""What one link loses, from the gaps in its datagrams' counters. No I/O."""

from dataclasses import dataclass
from math import inf

LONGEST_GAP = 64
"""A longer one is an outage, and no loss. At 85% loss, one gap in 30,000 is longer."""
_KEPT = 0.7  # At each review, so that a mended link looks sound within half a minute.
_FEWEST = 8  # Datagrams, for a share to mean anything.
_REPORT_LASTS_S = 25.0


@dataclass(slots=True)
class Losses:
    taken: float = 0.0
    missed: float = 0.0
    reported: tuple[float, float] = (0.0, -inf)
    """What the other end says that it misses, and when it said so."""

    def review(self) -> float | None:
        """The share of the other end's datagrams that has been lost of late."""
        taken, missed = self.taken, max(self.missed, 0.0)
        self.taken, self.missed = _KEPT * taken, _KEPT * missed
        return missed / (taken + missed) if taken + missed >= _FEWEST else None

    def outward(self, now: float) -> float:
        return self.reported[0] if now - self.reported[1] < _REPORT_LASTS_S else 0.0

"""What one link loses, from the gaps in its datagrams' counters. No I/O."""

from dataclasses import dataclass
from math import inf

LONGEST_GAP = 64
"""A longer one is an outage, and no loss. At 85% loss, one gap in 30,000 is longer."""
_KEPT = 0.7  # At each review, so that a mended link looks sound within half a minute.
_FEWEST = 8  # Datagrams, for a share to mean anything.
_SILENT_REVIEWS = 6  # A gap shows only when it ends. For so long, a silence may be one.
_REPORT_LASTS_S = 25.0


@dataclass(slots=True)
class Losses:
    taken: float = 0.0
    missed: float = 0.0
    reported: tuple[float, float] = (0.0, -inf)
    """What the other end says that it misses, and when it said so."""
    reviewed: float = 0.0
    """What the last review left of `taken`."""
    silent_reviews: int = 0

    def review(self) -> float | None:
        """The share of the other end's datagrams that has been lost of late."""
        taken, missed = self.taken, max(self.missed, 0.0)
        self.silent_reviews = (self.silent_reviews + 1) * (taken == self.reviewed)
        if not 0 < self.silent_reviews <= _SILENT_REVIEWS:
            self.taken, self.missed = _KEPT * taken, _KEPT * missed
        self.reviewed = self.taken
        return missed / (taken + missed) if taken + missed >= _FEWEST else None

    def outward(self, now: float) -> float:
        return self.reported[0] if now - self.reported[1] < _REPORT_LASTS_S else 0.0

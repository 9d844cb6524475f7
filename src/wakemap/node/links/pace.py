"""A limit on how often something is done: a token bucket, kept as one time."""

from math import inf


class Pace:
    def __init__(self, per_s: float, burst: float) -> None:
        self._gap_s, self._credit_s, self._due = 1 / per_s, (burst - 0.999) / per_s, -inf

    def allows(self, now: float) -> bool:
        return self._due <= now + self._credit_s

    def take(self, now: float, count: int = 1) -> bool:
        """It may take more than is left. The debt then delays what follows."""
        if allowed := self.allows(now):
            self._due = max(self._due, now) + count * self._gap_s
        return allowed

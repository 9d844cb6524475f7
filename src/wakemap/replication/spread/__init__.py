"""How published registers reach every craft. Each way reads and feeds the one replica."""

from collections.abc import Callable
from typing import Protocol

from wakemap.replication import wire

OnExchanged = Callable[[wire.Extent, float], None]
"""Told how much this craft now has of what another had, and at what time the other had it."""


class Spread(Protocol):
    @property
    def due_at(self) -> float:
        """When `tick` is next needed."""

    def tick(self, caught_up: bool, ready: bool) -> None: ...

"""Makes files of the same hours and water take turns, so that the later can be held against the
earlier's watch, which shows only after a review. Turns are not kept on disk, nor passed on.

The copies of a backlog take turns too. Their calls carry the turn's *ticket*, which is void once
another feeder has had the turn, or the craft has restarted."""

import secrets
import time
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field
from typing import Annotated

from msgspec import Meta, Struct

TICKET_HEADER = "Wakemap-Turn"
_MOST = 1000
_REMEMBERED_S = 600.0
"""A turn that has lapsed keeps its ticket for so long, if nobody else wants it."""
_Corner = tuple[float, float, float]


class Turn(Struct):
    """A feeder wants to send rows between the `least` and the `most` t, x and y, for `seconds` from
    now. That replaces its last turn."""

    feeder: Annotated[str, Meta(max_length=64)]
    least: _Corner
    most: _Corner
    seconds: Annotated[float, Meta(ge=0, le=120)]

    def meets(self, other: "Turn") -> bool:
        sides = zip(self.least, self.most, other.least, other.most, strict=True)
        return all(max(a, c) <= min(b, d) for a, b, c, d in sides)


@dataclass(slots=True)
class Held:
    """No other feeder gets it while a call that came under it may yet be counted."""

    turn: Turn
    until_s: float = 0.0
    ticket: str = field(default_factory=lambda: secrets.token_hex(8))
    unanswered: int = 0
    pending: dict[Hashable, Callable[[], bool]] = field(default_factory=dict)
    """By call, whether it still is."""

    def lasts(self, at_s: float) -> bool:
        for call, still in [*self.pending.items()]:
            if not still():
                del self.pending[call]
        return bool(self.until_s > at_s or self.unanswered or self.pending)


class Turns:
    def __init__(self) -> None:
        self._held: dict[str, Held] = {}
        """By feeder."""

    def take(self, turn: Turn) -> str:
        """Its ticket, or nothing if another feeder has it."""
        now, own = time.monotonic(), self._held.pop(turn.feeder, None) or Held(turn)
        since_s = now - _REMEMBERED_S * (len(self._held) < _MOST)
        self._held = {
            feeder: its
            for feeder, its in self._held.items()
            if its.lasts(now if turn.meets(its.turn) else since_s)
        }
        if len(self._held) >= _MOST or any(turn.meets(its.turn) for its in self._held.values()):
            return ""
        own.turn, own.until_s, self._held[turn.feeder] = turn, now + turn.seconds, own
        return own.ticket

    def of(self, ticket: str) -> Held | None:
        return next((its for its in self._held.values() if its.ticket == ticket), None)

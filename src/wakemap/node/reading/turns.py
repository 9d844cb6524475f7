"""Makes files of the same hours and water take turns, so that the later can be held against the
earlier's watch, which shows only after a review. Turns are not kept on disk, nor passed on."""

import time
from typing import Annotated

from msgspec import Meta, Struct

_MOST = 1000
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


class Turns:
    def __init__(self) -> None:
        self._held: list[tuple[float, Turn]] = []

    def take(self, turn: Turn) -> bool:
        now = time.monotonic()
        self._held = [(s, its) for s, its in self._held if s > now and its.feeder != turn.feeder]
        if len(self._held) >= _MOST or any(turn.meets(its) for _, its in self._held):
            return False
        self._held.append((now + turn.seconds, turn))
        return True

"""What a sensor knows of discards. Rows that state it need no clock to be dated against one."""

import math
import time
from collections.abc import Mapping
from typing import Any


def later_generation(known: str | None, replied: str | None) -> str | None:
    """Of the `generation` that a sensor holds, and that of a reply, the one to hold from now on.
    A craft that was restored may know less than its sensor."""
    if known is None or replied is None:
        return known or replied
    return max(replied, known, key=lambda text: int(text.partition(".")[0]))


class Generation:
    def __init__(self) -> None:
        self._text: str | None = None
        self._since_s = math.inf
        self._crafts: dict[int, tuple[float, Any]] = {}
        """Each that has had the sensor's address, since when, and its last `measured_for`."""

    def hear(self, reply: Mapping[str, Any]) -> None:
        now_s = time.monotonic()
        if (text := later_generation(self._text, reply.get("generation"))) != self._text:
            self._text, self._since_s = text, now_s
        if its := reply.get("measured_for"):
            self._crafts[its["craft"]] = self._crafts.get(its["craft"], (now_s,))[0], its

    def as_of(self, ago_s: float) -> dict[str, Any]:
        """What a batch of that age states. That is no generation if it has changed since."""
        then_s = time.monotonic() - ago_s
        crafts = [{"measured_for": its} for s, its in self._crafts.values() if s <= then_s]
        stated = {"generation": self._text} if self._since_s <= then_s else {}
        return stated | (crafts[-1] if crafts else {})
